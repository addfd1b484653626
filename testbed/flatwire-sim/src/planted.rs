//! Defects that the simulator injects between components, to show that its checks detect them.
//! The production crates have no switch for any of them.

use flatwire_flow::api::{ClientRequest, FlowOperation, RelayEvent};
use flatwire_model::{FlowChange, FlowPut, InboundRecord, NS_PER_MS, Network, OutboundRecord};
use flatwire_proto::ForwarderEvent;

/// A defect to inject.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PlantedBug {
    /// The planners assume twice the real link supply
    Overbooking,
    /// Ingresses start a whole burst at once instead of spacing it
    NoSpacing,
    /// Ingresses drop the copies that leave on port 1
    MissingRoute,
    /// Egresses treat every record as fresh
    AgeReset,
    /// Egresses drop the last byte of each message
    Truncation,
    /// Relays ignore requests to close a flow
    LostClose,
    /// Planner disks acknowledge a sync without persisting anything
    IgnoredSync,
    /// Each record that an ingress sends delays its next slot by 1 ms
    LoadDependentSlots,
    /// Relays ignore the shared-risk groups that a later version adds
    StaleGroups,
}

impl PlantedBug {
    pub(crate) fn alter_planner_network(self, network: &mut Network) {
        if self == Self::Overbooking {
            for link in &mut network.links {
                link.capacity_bps *= 2;
                link.schedules.iter_mut().for_each(|schedule| schedule.cells_per_slot *= 2);
            }
        }
    }

    pub(crate) fn alter_relay_network(self, current: &Network, next: &mut Network) {
        if self == Self::StaleGroups {
            for (old, new) in current.links.iter().zip(&mut next.links) {
                new.shared_risk_groups.clone_from(&old.shared_risk_groups);
            }
        }
    }

    /// Returns whether `record` is still sent.
    pub(crate) fn alter_record(
        self,
        record: &mut OutboundRecord,
        now_ns: u64,
        slot_delay_ns: &mut u64,
    ) -> bool {
        let OutboundRecord::Guaranteed { path, nominal_start_ns, .. } = record else { return true };
        match self {
            Self::NoSpacing => *nominal_start_ns = now_ns + NS_PER_MS,
            Self::LoadDependentSlots => *slot_delay_ns += NS_PER_MS,
            _ => {}
        }
        self != Self::MissingRoute || path[0].port.0 != 1
    }

    pub(crate) fn alter_forwarder_event(self, event: &mut ForwarderEvent, now_ns: u64) {
        if let (
            Self::AgeReset,
            ForwarderEvent::Record(InboundRecord::Guaranteed { origin_ns, .. }),
        ) = (self, event)
        {
            *origin_ns = now_ns;
        }
    }

    pub(crate) fn alter_client_event(self, event: &mut RelayEvent) {
        if let (Self::Truncation, RelayEvent::Deliver(message)) = (self, event) {
            message.payload.truncate(message.payload.len().saturating_sub(1));
        }
    }

    pub(crate) fn drops_request(self, request: &ClientRequest) -> bool {
        self == Self::LostClose
            && matches!(
                request,
                ClientRequest::Operation {
                    operation: FlowOperation::Put(FlowPut { change: FlowChange::Close(_), .. }),
                    ..
                }
            )
    }
}
