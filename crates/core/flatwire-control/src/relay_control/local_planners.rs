//! What a relay knows of the planners that it hosts: their watermarks, and whether they have stopped.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_model::{
    ClusterVersion, ControlDatagram, ControlPriority, NS_PER_MS, NS_PER_S, Network, NodeId,
    PlannerId,
};

use crate::Transport;
use crate::messages::{PlannerRequest, encode};

/// How long a planner whose socket has closed has to answer on another one.
const PROBE_TIMEOUT_NS: u64 = 5 * NS_PER_MS;
/// A later hint would gain nothing over the election timeout.
const HINT_TIMEOUT_NS: u64 = NS_PER_S / 2;

#[derive(Default)]
pub(super) struct LocalPlanners {
    /// The latest watermark of each, which outlasts that planner's restart.
    pub watermarks: BTreeMap<NodeId, ControlDatagram>,
    /// The planners whose socket has closed since their latest watermark.
    stopped: BTreeSet<NodeId>,
    /// The planners that have had a socket, and have none now.
    pub closed_sockets: BTreeSet<PlannerId>,
    /// The time at which each probe ends.
    probes: BTreeMap<PlannerId, u64>,
}

impl LocalPlanners {
    pub(super) fn store_watermark(&mut self, datagram: ControlDatagram) {
        self.stopped.remove(&datagram.source);
        self.watermarks.insert(datagram.source, datagram);
    }

    /// Returns the last watermark of `planner` if it has stopped, or else no bytes.
    pub(super) fn get_final_watermark(&self, planner: PlannerId) -> Vec<u8> {
        let stopped = self.stopped.get(&NodeId::Planner(planner));
        let watermark = stopped.and_then(|planner| self.watermarks.get(planner));
        watermark.map_or_else(Vec::new, |datagram| datagram.payload.clone())
    }

    /// Probes `planner`, which saves the others a query of its watermark. A watermark precedes its answer.
    pub(super) fn handle_disconnect(
        &mut self,
        now_ns: u64,
        planner: PlannerId,
        transport: &mut Transport,
    ) {
        let (peer, body) = (NodeId::Planner(planner), encode(&PlannerRequest::Status));
        self.stopped.insert(peer);
        self.probes.entry(planner).or_insert(now_ns + PROBE_TIMEOUT_NS);
        transport.send_request(now_ns, peer, ControlPriority::Consensus, body, PROBE_TIMEOUT_NS);
    }

    /// Reports the outcome of each probe that has ended to the other planners of `network`.
    pub(super) fn send_due_hints(
        &mut self,
        now_ns: u64,
        network: &Network,
        transport: &mut Transport,
    ) {
        for (planner, _) in
            Vec::from_iter(self.probes.extract_if(.., |_, end_ns| *end_ns <= now_ns))
        {
            let final_watermark = self.get_final_watermark(planner);
            let is_stopped =
                !final_watermark.is_empty() && network.cluster_version >= ClusterVersion::V2;
            let body = encode(&match is_stopped {
                true => PlannerRequest::Stopped { planner, final_watermark },
                false => PlannerRequest::Disconnected(planner),
            });
            let planners = (0..network.planners.len()).map(PlannerId::from_index);
            for peer in planners.filter(|peer| *peer != planner).map(NodeId::Planner) {
                let priority = ControlPriority::Consensus;
                transport.send_request(now_ns, peer, priority, body.clone(), HINT_TIMEOUT_NS);
            }
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<u64> {
        self.probes.values().copied().min()
    }
}
