//! An ingress's table of what egresses state about their receivers, and must repeat.

use std::collections::BTreeMap;

use flatwire_flow::timers::{ADVERTISEMENT_INTERVAL_NS, ADVERTISEMENT_LIFETIME_NS};
use flatwire_model::{EndpointId, RelayId};

#[derive(Default)]
pub(crate) struct AdvertisedReceivers<T> {
    /// By endpoint and egress, each with its expiry.
    sessions: BTreeMap<(EndpointId, RelayId), (T, u64)>,
    expiry_check_ns: u64,
}

impl<T: Copy + PartialEq> AdvertisedReceivers<T> {
    /// Applies the advertisements and withdrawals of `egress`. Returns whether a session has changed.
    pub(crate) fn update_sessions(
        &mut self,
        now_ns: u64,
        egress: RelayId,
        sessions: impl IntoIterator<Item = (EndpointId, Option<T>)>,
    ) -> bool {
        let mut has_changed = false;
        for (endpoint, session) in sessions {
            let previous = match session {
                Some(session) => self
                    .sessions
                    .insert((endpoint, egress), (session, now_ns + ADVERTISEMENT_LIFETIME_NS)),
                None => self.sessions.remove(&(endpoint, egress)),
            };
            has_changed |= previous.map(|(previous, _)| previous) != session;
        }
        has_changed
    }

    pub(crate) fn get_session(&self, endpoint: EndpointId, egress: RelayId) -> Option<T> {
        self.sessions.get(&(endpoint, egress)).map(|&(session, _)| session)
    }

    /// Removes the advertisements of `egress`, which has restarted and cannot withdraw them.
    pub(crate) fn remove_egress(&mut self, egress: RelayId) {
        self.sessions.retain(|&(_, relay), _| relay != egress);
    }

    /// Returns whether an advertisement has expired.
    pub(crate) fn remove_expired(&mut self, now_ns: u64) -> bool {
        if now_ns < self.expiry_check_ns {
            return false;
        }
        self.expiry_check_ns = now_ns + ADVERTISEMENT_INTERVAL_NS;
        self.sessions.extract_if(.., |_, (_, expiry_ns)| *expiry_ns <= now_ns).count() > 0
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        (!self.sessions.is_empty()).then_some(self.expiry_check_ns)
    }
}
