//! Tells the ingresses about each receiver that reaches only its other home, for the states of their flows.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_flow::timers::ADVERTISEMENT_INTERVAL_NS;
use flatwire_model::{EndpointId, RelayId};

use super::Egress;
use crate::context::Context;
use crate::peer::PeerMessage;

#[derive(Default)]
pub(super) struct MissingReceiverNotices {
    /// The ingresses in reach that have been told of each receiver.
    notices: BTreeSet<(RelayId, EndpointId)>,
    refresh_ns: u64,
}

impl Egress {
    /// Advertises the missing receivers of `endpoints`, and withdraws all others. Returns whether those
    /// of this relay's own ingress have changed.
    pub(crate) fn advertise_missing_receivers(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        endpoints: &[EndpointId],
    ) -> bool {
        let state = &mut self.missing_receiver_notices;
        let mut previous = std::mem::take(&mut state.notices);
        let is_refresh_due = state.refresh_ns <= now_ns;
        if is_refresh_due {
            state.refresh_ns = now_ns + ADVERTISEMENT_INTERVAL_NS;
        }
        let mut changes = BTreeMap::<_, Vec<_>>::new();
        for &endpoint in endpoints {
            for &ingress in self.advertisements.ingresses.get(&endpoint).into_iter().flatten() {
                let is_known = previous.remove(&(ingress, endpoint));
                if context.can_reach_relay(ingress) {
                    state.notices.insert((ingress, endpoint));
                    // A restarted ingress has lost the notice.
                    if !is_known || is_refresh_due || context.is_starting(ingress) {
                        changes.entry(ingress).or_default().push((endpoint, true));
                    }
                }
            }
        }
        for (ingress, endpoint) in previous {
            changes.entry(ingress).or_default().push((endpoint, false));
        }
        let local_changes = changes.remove(&context.relay).unwrap_or_default();
        context.send_lists(changes, PeerMessage::MissingReceivers);
        context.update_missing_receivers(now_ns, context.relay, local_changes)
    }
}
