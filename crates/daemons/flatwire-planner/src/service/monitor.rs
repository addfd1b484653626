//! Serves the console's read-only queries.

use flatwire_control::monitor::{
    Connectivity, FlowDetail, LinkReservation, MAX_RESERVATION_COUNT, MAX_SCANNED_FLOW_COUNT,
    MonitorReply, MonitorRequest,
};
use flatwire_model::NodeId;

use super::Service;
use crate::leader::{Context, Leader};
use crate::ledger::{FlowPhase, FlowRecord};

impl Service {
    pub(super) fn answer_monitor_request(
        &self,
        context: &Context,
        leader: &Leader,
        request: &MonitorRequest,
    ) -> MonitorReply {
        let (Context { state, outages, .. }, resources) = (context, &self.resources);
        let is_active = |record: &&FlowRecord| record.phase == FlowPhase::Active;
        let network = state.get_network();
        let down_links = outages.directions.iter().map(|direction| direction.to_link());
        let local_relay = network.get_host_relay(NodeId::Planner(resources.id));
        let observer =
            self.link_state.report.as_ref().map_or(local_relay, |report| report.observer);
        let mut connectivity = Connectivity::new(network, observer, down_links.collect());
        match request {
            MonitorRequest::ScanFlows(scan) => {
                let iter_grants = || {
                    state
                        .iter_flows_after(scan.cursor)
                        .filter(is_active)
                        .map(|record| &*record.grant)
                };
                connectivity.sole_homes =
                    leader.select_sole_homes(context, iter_grants().take(MAX_SCANNED_FLOW_COUNT));
                MonitorReply::Flows(scan.scan_grants(network, iter_grants(), &connectivity).into())
            }
            MonitorRequest::GetFlow(flow) => {
                let record = state.get_flow(*flow).filter(is_active);
                connectivity.sole_homes =
                    leader.select_sole_homes(context, record.map(|record| &*record.grant));
                MonitorReply::Flow(
                    record.map(|record| FlowDetail::new(network, &record.grant, &connectivity)),
                )
            }
            MonitorRequest::GetActivities => {
                MonitorReply::Activities(resources.id, resources.recorder.get_report())
            }
            MonitorRequest::ListReservations { first_index } => {
                let links = state.get_links();
                let directions = network.iter_directions().skip(*first_index);
                let reservations = directions.map(|direction| LinkReservation {
                    utilization_permille: (links.compute_utilization(direction) * 1e3).ceil()
                        as u16,
                    bytes_per_second: links.get_booked_bytes_per_second(direction),
                });
                MonitorReply::Reservations(reservations.take(MAX_RESERVATION_COUNT).collect())
            }
        }
    }
}
