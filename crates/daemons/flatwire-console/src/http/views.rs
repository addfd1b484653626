//! The JSON documents that are served from the store. Array indices are identifiers.

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use flatwire_management::RECENT_FAILURE_WINDOW_NS;
use flatwire_model::{HealthLabel, LinkId, NS_PER_S, PlannerId, RelayId};
use serde_json::{Value, json};

use crate::health::FLOW_CLASSES;
use crate::store::SharedStore;

/// Returns what changes only with the network version.
pub(crate) async fn get_topology(State(store): State<SharedStore>) -> Json<Value> {
    let network = store.read().network.clone();
    let relays =
        network.relays.iter().map(|relay| json!({ "name": relay.name, "site": relay.site }));
    let links = network.links.iter().map(|link| {
        let [first_site, second_site] = link.relays.map(|relay| network.get_relay(relay).site);
        let is_leased = first_site != second_site;
        json!({
            "relays": link.relays,
            "is_leased": is_leased,
            "capacity_bps": link.capacity_bps,
            "cover_bps": link.schedules.map(|schedule| schedule.wire_bps()),
            "latency_ns": link.latency_ns,
            "shared_risk_groups": link.shared_risk_groups,
        })
    });
    Json(json!({
        "version": network.version,
        "sites": network.sites,
        "relays": Value::from_iter(relays),
        "links": Value::from_iter(links),
    }))
}

/// Returns the state of every element. An unknown quantity is `null`.
pub(crate) async fn get_overview(State(store): State<SharedStore>) -> Json<Value> {
    let store = store.read();
    let network = &store.network;
    let relays =
        (0..network.relays.len()).map(|index| store.get_relay_health(RelayId::from_index(index)));
    let links =
        (0..network.links.len()).map(|index| store.get_link_health(LinkId::from_index(index)));
    let reservations = network.iter_directions().map(|direction| {
        let reservation = store.get_reservation(direction)?;
        Some((f64::from(reservation.utilization_permille) / 1e3, reservation.bytes_per_second * 8))
    });
    let planners = network.planners.iter().enumerate().map(|(index, planner)| {
        let id = PlannerId::from_index(index);
        json!({
            "name": planner.name,
            "relay": planner.relay,
            "state": store.get_planner_health(id),
            "status": store.get_planner_status(id),
            "release": store.get_planner_release(id).map(ToString::to_string),
        })
    });
    let flow_counts = store.get_flow_counts().map(|counts| {
        Value::from_iter(FLOW_CLASSES.iter().zip(counts).map(|(class, counts)| {
            let counts = HealthLabel::ALL.iter().zip(counts);
            let fields = counts.map(|(label, count)| (label.to_string(), json!(count)));
            Value::from_iter(fields.chain([("class".to_owned(), json!(class))]))
        }))
    });
    let fault_counts = (0..network.relays.len())
        .map(RelayId::from_index)
        .map(|relay| store.get_report(relay).map_or(0, |report| report.status.faults.len()));
    let admission_stop = store.diagnose_admission_stop();
    let admission_stop =
        admission_stop.map(|stop| json!({ "cause": stop.cause, "remedy": stop.remedy }));
    Json(json!({
        "network_version": network.version,
        "local_relay": store.local_relay,
        "is_connected": store.is_connected(),
        "connection_error": store.down_links.error,
        "relay_states": Vec::from_iter(relays),
        "link_states": Vec::from_iter(links),
        "reservations": Vec::from_iter(reservations),
        "planners": Value::from_iter(planners),
        "flow_counts": flow_counts,
        "failed_flows": store.list_flow_failures(),
        "unavailable_circuits": store.list_unavailable_circuits(),
        "omits_failed_flows": store.omits_flow_failures(),
        "event_log_gap_count": store.count_event_log_gaps(),
        "failure_window_s": RECENT_FAILURE_WINDOW_NS / NS_PER_S,
        "host_fault_counts": Vec::from_iter(fault_counts),
        "isolation": store.find_isolation(),
        "admission_stop": admission_stop,
    }))
}

/// Returns the alarms that hold.
pub(crate) async fn get_alarms(State(store): State<SharedStore>) -> Json<Value> {
    Json(json!(store.read().alarms))
}

/// Returns the relay's report, if it is fresh.
pub(crate) async fn get_relay(
    State(store): State<SharedStore>,
    Path(relay): Path<RelayId>,
) -> Result<Json<Value>, (StatusCode, String)> {
    let store = store.read();
    let entry = store.relays.get(relay.to_index());
    let entry = entry.ok_or_else(|| (StatusCode::NOT_FOUND, format!("unknown relay {relay}")))?;
    Ok(Json(json!({
        "age_s": entry.report.get_age().map(|age| age.as_secs_f64()),
        "error": entry.report.error,
        "report": store.get_report(relay),
        "release": store.get_relay_release(relay).map(ToString::to_string),
    })))
}
