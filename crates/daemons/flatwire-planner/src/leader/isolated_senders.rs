//! The senders whose only home is out of service.
//!
//! That home's last report names them. The other home reports only differences from a home that it reaches,
//! so the leader polls it until the sender arrives there.

use std::collections::BTreeMap;

use flatwire_admission::Outages;
use flatwire_control::messages::{ClientKey, Presence};
use flatwire_model::{FlowId, RelayId};

struct IsolatedSender {
    /// The home that is out of service.
    home: RelayId,
    /// Whether the other home has had the sender since then. `None` until it has answered.
    has_moved: Option<bool>,
}

#[derive(Default)]
pub(super) struct IsolatedSenders(BTreeMap<FlowId, IsolatedSender>);

impl IsolatedSenders {
    /// Records that the sender of `flow` reached only `home`. Returns whether the other home needs a query.
    pub(super) fn insert_sender(&mut self, flow: FlowId, home: RelayId) -> bool {
        let sender = self.0.entry(flow).or_insert(IsolatedSender { home, has_moved: None });
        sender.has_moved != Some(true)
    }

    /// Takes the answer of `relay` to any query for clients.
    pub(super) fn handle_answer(&mut self, relay: RelayId, presences: &[(ClientKey, Presence)]) {
        for (client, presence) in presences {
            if let ClientKey::Sender(flow) = client
                && let Some(sender) = self.0.get_mut(flow).filter(|sender| sender.home != relay)
            {
                sender.has_moved = sender.has_moved.max(Some(presence.is_live()));
            }
        }
    }

    /// Returns whether the other home has answered, and has not had the sender of `flow`.
    pub(super) fn is_isolated(&self, flow: FlowId) -> bool {
        self.0.get(&flow).is_some_and(|sender| sender.has_moved == Some(false))
    }

    /// Removes the senders whose home has returned to service.
    pub(super) fn remove_reconnected(&mut self, outages: &Outages) {
        self.0.retain(|_, sender| outages.relays.contains(&sender.home));
    }
}
