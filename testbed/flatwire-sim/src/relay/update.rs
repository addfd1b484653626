//! Applies a later network version to a running relay, and relays the operator's requests.

use std::sync::Arc;

use flatwire_control::messages::{PlannerReply, PlannerRequest, decode, encode};
use flatwire_control::operator::{OperatorReply, OperatorRequest};
use flatwire_crypto::PrivateKey;
use flatwire_model::{NS_PER_S, Network, PlannerId};
use flatwire_node::{Query, QueryId, QueryReply};
use flatwire_proto::ForwarderCommand;

use super::RelayHost;
use crate::checks::schedule::ScheduleMonitor;

impl RelayHost {
    /// Sends `request` to `planner`. Returns `None` unless the relay is running.
    pub(crate) fn call_planner(
        &mut self,
        now_ns: u64,
        planner: PlannerId,
        request: &OperatorRequest,
    ) -> Option<QueryId> {
        let process = self.process.as_mut().filter(|_| self.resume_ns <= Some(now_ns))?;
        let (local_ns, request) =
            (self.clock.to_local_ns(now_ns), PlannerRequest::Operator(encode(request)));
        let query = process.core.start_query(
            local_ns,
            Query::Planner { planner: Some(planner), request, timeout_ns: 2 * NS_PER_S },
        );
        (process.operator_call, process.timeout_ns) = (Some((query, None)), local_ns);
        self.request_wake(now_ns);
        Some(query)
    }

    /// Returns `None` while `query` is pending, and `Some(None)` if it ended without an answer.
    pub(crate) fn get_reply(&self, query: QueryId) -> Option<Option<OperatorReply>> {
        match self.process.as_ref().and_then(|process| process.operator_call.as_ref()) {
            Some((id, None)) if *id == query => None,
            Some((_, Some(Some(QueryReply::Planner(PlannerReply::Operator(body)))))) => {
                Some(decode(body))
            }
            _ => Some(None),
        }
    }

    pub(crate) fn apply_network(
        &mut self,
        now_ns: u64,
        network: Arc<Network>,
        private_key: Option<PrivateKey>,
    ) {
        let Some(process) = &mut self.process else { return };
        self.network = network.clone();
        let local_ns = self.clock.to_local_ns(now_ns);
        for (monitor, &direction) in
            process.monitors.iter_mut().zip(&network.get_relay(self.id).ports)
        {
            *monitor = ScheduleMonitor::new(network.get_schedule(direction));
        }
        process.forwarder.handle_command(local_ns, ForwarderCommand::SetNetwork(network.clone()));
        if let Some(private_key) = private_key {
            self.private_key = private_key.clone();
            process.core.set_private_key(private_key);
        }
        process.core.handle_network(local_ns, network);
        process.core.confirm_network();
        process.timeout_ns = local_ns;
        self.request_wake(now_ns);
    }
}
