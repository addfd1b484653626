//! The metrics that come from the relays' reports.

use std::fmt;

use flatwire_management::{RelayStatus, TripCounters};
use flatwire_model::RelayId;
use flatwire_proto::LinkStatistics;

use super::{FamilyWriter, Labels};
use crate::store::Store;

/// Name, help text and accessor. The accessor of a name that ends in `_seconds` returns nanoseconds.
type Metric<T> = (&'static str, &'static str, fn(&T) -> u64);

const RELAY_METRICS: &[Metric<RelayStatus>] = &[
    ("uptime_seconds", "Time since the relay started.", |relay| relay.uptime_ns),
    ("network_version", "Network version in effect.", |relay| relay.network_version),
    ("faults", "Failed resources of the host.", |relay| relay.faults.len() as u64),
    ("clients", "Attached clients.", |relay| relay.edge.connection_count as u64),
    ("ingress_flows", "Flows that start here.", |relay| relay.edge.ingress_flow_count as u64),
    ("egress_flows", "Flows that end here.", |relay| relay.edge.egress_flow_count as u64),
    ("accepted_messages_total", "Messages accepted from senders.", |relay| {
        relay.edge.counters.accepted_message_count
    }),
    ("rejected_messages_total", "Messages rejected at the ingress.", |relay| {
        relay.edge.counters.rejected_message_count
    }),
    ("delivered_messages_total", "Messages passed to receivers.", |relay| {
        relay.edge.counters.delivered_message_count
    }),
    (
        "discarded_messages_total",
        "Messages that were late at the egress, or lacked a receiver or a fragment.",
        |relay| relay.edge.counters.discarded_message_count,
    ),
    ("late_messages_total", "Discarded messages that were past their bound on arrival.", |relay| {
        relay.edge.counters.late_message_count
    }),
    (
        "receiver_failed_messages_total",
        "Messages that never reached their receiver, or expired in it.",
        |relay| relay.edge.counters.receiver_failed_message_count,
    ),
    ("invalid_fragments_total", "Malformed, replayed or forged fragments.", |relay| {
        relay.edge.counters.invalid_fragment_count
    }),
];

const TRIP_METRICS: &[Metric<TripCounters>] = &[
    ("confirmed_total", "Trips confirmed at this ingress.", |trips| trips.confirmed_count),
    ("delivered_total", "Trips delivered at this egress.", |trips| trips.delivered_count),
    ("rejected_total", "Trips rejected at this ingress.", |trips| trips.rejected_count),
    ("not_delivered_total", "Trips known to be undelivered.", |trips| trips.not_delivered_count),
    ("unconfirmed_total", "Trips with no outcome at this relay.", |trips| trips.unconfirmed_count),
    ("slow_total", "Trips that arrived after 75% of their bound.", |trips| trips.slow_count),
];

const LINK_METRICS: &[Metric<LinkStatistics>] = &[
    ("round_trip_seconds", "Least round trip; 0 if unknown.", |link| link.round_trip_ns),
    ("floor_latency_seconds", "Measured floor latency; 0 if unknown.", |link| {
        link.floor_latency_ns
    }),
    ("received_copies_total", "Spare copies received.", |link| link.received_copies),
    ("dropped_copies_total", "Spare copies that found no padding.", |link| link.dropped_copies),
    ("delayed_cells_total", "Received cells above the latency limit.", |link| link.delayed_cells),
    ("sent_cells_total", "Cells sent to the neighbor.", |link| link.sent_cells),
    ("received_cells_total", "Cells received from the neighbor.", |link| link.received_cells),
    ("lost_cells_total", "Cells of the neighbor that did not arrive.", |link| link.lost_cells),
    ("rejected_cells_total", "Datagrams that failed authentication.", |link| link.rejected_cells),
    ("late_slots_total", "Slots sent over 1 ms late, or skipped.", |link| {
        link.late_slots + link.skipped_slots
    }),
    ("guaranteed_bytes_total", "Bytes of flow records sent.", |link| link.guaranteed_bytes),
    ("control_bytes_total", "Bytes of control records sent.", |link| link.control_bytes),
    ("dropped_records_total", "Records that expired or overflowed.", |link| link.dropped_records),
];

pub(crate) fn write_reports(writer: &mut FamilyWriter, store: &Store) -> fmt::Result {
    let mut refusals = Vec::new();
    let (mut relays, mut trips, mut links) = (Vec::new(), Vec::new(), Vec::new());
    for report in
        (0..store.relays.len()).filter_map(|index| store.get_report(RelayId::from_index(index)))
    {
        let label = ("relay", &*report.status.name);
        relays.push((vec![label], &report.status));
        trips.push((vec![label], &report.trips));
        refusals.push((vec![label], report.refused_flow_count as f64));
        for link in &report.status.links {
            links.push((vec![label, ("neighbor", &link.neighbor)], &link.statistics));
        }
    }
    write_metrics(writer, "relay", RELAY_METRICS, &relays)?;
    writer.write_family(
        "relay_refused_flows_total",
        "Requests for a flow that were refused.",
        refusals,
    )?;
    write_metrics(writer, "trips", TRIP_METRICS, &trips)?;
    write_metrics(writer, "link", LINK_METRICS, &links)
}

fn write_metrics<T>(
    writer: &mut FamilyWriter,
    prefix: &str,
    metrics: &[Metric<T>],
    sources: &[(Labels, &T)],
) -> fmt::Result {
    metrics.iter().try_for_each(|(name, help, get_value)| {
        let divisor = if name.ends_with("_seconds") { 1e9 } else { 1.0 };
        let series = sources
            .iter()
            .map(|(labels, source)| (labels.clone(), get_value(source) as f64 / divisor));
        writer.write_family(&format!("{prefix}_{name}"), help, series)
    })
}
