//! The opens and moves that give a flow a route between the only homes that its clients reach.

use std::collections::{BTreeMap, VecDeque};

use flatwire_admission::{ClientHomes, SoleHome, validate_spec};
use flatwire_control::messages::{ClientKey, OperationResult, Presence};
use flatwire_model::{ClusterVersion, FlowId, NS_PER_MS, Protection, RelayId};

use super::search::QueuedOpen;
use super::{Context, Leader, Requester};

/// An open is searched after this time, also if a home of a destination has not answered.
const PRESENCE_TIMEOUT_NS: u64 = 500 * NS_PER_MS;

/// A home repeats `Operation::MoveFlow` each second, so a report outlasts one lost repetition.
const REPORT_LIFETIME_NS: u64 = 2_500 * NS_PER_MS;

/// The homes that the requests for moves have named, for the states of flows that the leader reports.
#[derive(Default)]
pub(crate) struct HomeReports {
    /// The only home of each client, and the expiry of that report.
    homes: BTreeMap<ClientKey, (RelayId, u64)>,
    next_pruning_ns: u64,
}

impl HomeReports {
    fn add_report(&mut self, now_ns: u64, client: ClientKey, home: RelayId) {
        if self.next_pruning_ns <= now_ns {
            self.next_pruning_ns = now_ns + REPORT_LIFETIME_NS;
            self.homes.retain(|_, (_, expiry_ns)| *expiry_ns > now_ns);
        }
        self.homes.insert(client, (home, now_ns + REPORT_LIFETIME_NS));
    }

    /// Returns false if every report has expired.
    pub(super) fn has_report(&self, now_ns: u64) -> bool {
        !self.homes.is_empty() && now_ns < self.next_pruning_ns + REPORT_LIFETIME_NS
    }

    pub(super) fn find_sole_home(&self, now_ns: u64, client: ClientKey) -> Option<RelayId> {
        let &(home, expiry_ns) = self.homes.get(&client)?;
        (expiry_ns > now_ns).then_some(home)
    }
}

/// The opens without protection that wait for the homes of their receivers, in the order of arrival.
#[derive(Default)]
pub(super) struct UnplacedOpens(VecDeque<QueuedOpen>);

impl UnplacedOpens {
    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        self.0.front().map(|open| open.arrival_ns + PRESENCE_TIMEOUT_NS)
    }
}

impl Leader {
    /// Queues `open` for its search. Without protection, it first waits for the homes of its receivers.
    pub(super) fn queue_open(&mut self, context: &Context, mut open: QueuedOpen) {
        if open.spec.protection == Protection::None
            && validate_spec(context.state.get_network(), &open.spec).is_ok()
        {
            match self.repairs.presence.request_client_homes(context, &open.spec, None) {
                Some(ClientHomes::Known(homes)) => open.sole_homes.extend(homes),
                _ => return self.unplaced_opens.0.push_back(open),
            }
        }
        self.sequencer.push_open(open);
    }

    pub(super) fn expire_unplaced_opens(&mut self, context: &Context) {
        let has_expired =
            |open: &mut QueuedOpen| open.arrival_ns + PRESENCE_TIMEOUT_NS <= context.now_ns;
        while let Some(open) = self.unplaced_opens.0.pop_front_if(has_expired) {
            self.sequencer.push_open(open);
        }
    }

    /// Takes the result of an [`Output::QueryClients`](super::Output::QueryClients).
    pub(crate) fn handle_client_presence(
        &mut self,
        context: &Context,
        relay: RelayId,
        answer: Vec<Presence>,
    ) {
        let presences = self.repairs.presence.handle_answer(context.now_ns, relay, answer);
        self.isolated_senders.handle_answer(relay, &presences);
        for open in std::mem::take(&mut self.unplaced_opens.0) {
            self.queue_open(context, open);
        }
    }

    /// Serves `Operation::MoveFlow`.
    pub(super) fn move_flow(
        &mut self,
        context: &Context,
        requester: Requester,
        flow: FlowId,
        home: SoleHome,
    ) {
        let endpoint = context.state.get_network().endpoints.get(home.endpoint.to_index());
        if endpoint.is_some_and(|endpoint| endpoint.home_relays.contains(&requester.relay))
            && let Some(record) = context.state.get_flow(flow)
        {
            let client =
                match home.endpoint == record.grant.spec.source && home.relay == requester.relay {
                    true => ClientKey::Sender(flow),
                    false => ClientKey::Receiver(home.endpoint),
                };
            // This report outlasts its cause. From cluster version 4 on, the homes' own reports replace it.
            // Every client lacks a home that is down, which must not count after that home's return.
            let mut homes = endpoint.into_iter().flat_map(|endpoint| &endpoint.home_relays);
            if context.state.get_committed_network().cluster_version < ClusterVersion::V4
                && homes.all(|home| !context.outages.relays.contains(home))
            {
                self.home_reports.add_report(context.now_ns, client, home.relay);
            }
            self.repairs.request_home_move(context, record, Some(home));
        }
        self.outbox.queue_result(requester, OperationResult::Closed { was_open: false }, None);
    }
}
