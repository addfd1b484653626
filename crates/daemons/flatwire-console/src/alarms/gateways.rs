//! Turns the gateways' lists into notifications.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use flatwire_management::GatewayAlarm;
use flatwire_model::{EndpointId, RelayId};
use tokio::time::Instant;

use super::Severity;
use super::conditions::{Condition, Key, select_severity};
use super::tracker::{RETENTION_DURATION, Tracker};
use crate::store::Store;

/// The gateway's kinds that say that a circuit has an outage.
const CIRCUIT_KINDS: [&str; 2] = ["flow_down", "peer_lost"];
/// One that has lasted this long is passed on, although no relay has reported an outage.
const CIRCUIT_REPORT_TIMEOUT: Duration = Duration::from_secs(90);
const WARNING_KINDS: [&str; 4] =
    ["message_throttled", "flow_outdated", "flow_undersized", "partner_lost"];

/// A gateway's endpoint and its `run_id`.
pub(super) type RunId = (EndpointId, u64);
/// A run and the identifier of one of its alarms.
pub(super) type OccurrenceId = (RunId, u64);

#[derive(Default)]
pub(super) struct GatewayRecords {
    open_ids: BTreeSet<OccurrenceId>,
    /// The alarms that need no further notification, and when each was last listed.
    finished_ids: BTreeMap<OccurrenceId, Instant>,
}

impl Store {
    /// Merges the lists of the relays that report. Returns each alarm with its start.
    fn list_gateway_alarms(&self) -> BTreeMap<OccurrenceId, (Instant, &GatewayAlarm)> {
        let mut alarms = BTreeMap::<_, (Instant, &GatewayAlarm)>::new();
        let relays = self
            .relays
            .iter()
            .enumerate()
            .filter(|&(index, _)| self.get_report(RelayId::from_index(index)).is_some());
        for (time, lists) in relays.filter_map(|(_, entry)| entry.alarms.as_ref()) {
            for list in lists {
                let Some(endpoint) = self.network.find_endpoint(&list.endpoint) else { continue };
                for alarm in &list.alarms {
                    let start =
                        time.checked_sub(Duration::from_millis(alarm.age_ms)).unwrap_or(*time);
                    let merged =
                        alarms.entry(((endpoint, list.run_id), alarm.id)).or_insert((start, alarm));
                    // An occurrence never becomes active again.
                    if !alarm.is_active {
                        merged.1 = alarm;
                    }
                }
            }
        }
        alarms
    }
}

impl Tracker {
    /// An alarm that has come and gone between two polls gets both notifications.
    pub(super) fn update_gateway_alarms(&mut self, store: &Store, now: Instant) {
        let mut active_ids = BTreeSet::new();
        for (id, (start, alarm)) in store.list_gateway_alarms() {
            if let Some(time) = self.gateways.finished_ids.get_mut(&id) {
                *time = now;
                continue;
            }
            let is_circuit_kind = CIRCUIT_KINDS.contains(&&*alarm.kind);
            let is_new = !self.gateways.open_ids.contains(&id);
            if is_new && is_circuit_kind && self.has_had_outage(store, id.0.0, alarm, start) {
                self.gateways.finished_ids.insert(id, now);
            } else if alarm.is_active {
                if is_new && (!is_circuit_kind || now >= start + CIRCUIT_REPORT_TIMEOUT) {
                    self.raise_gateway_alarm(store, id, alarm);
                }
                active_ids.insert(id);
            } else {
                self.gateways.finished_ids.insert(id, now);
                // An earlier run of the console has reported what ended before this one started.
                if is_new && start >= self.start && is_circuit_kind {
                    self.report_short_outage(store, id.0.0, alarm, (start, now));
                } else if is_new && start >= self.start {
                    self.raise_gateway_alarm(store, id, alarm);
                }
                self.clear_gateway_alarm(id);
            }
        }
        for id @ ((endpoint, _), _) in &self.gateways.open_ids - &active_ids {
            if store.is_endpoint_removed(endpoint)
                || store.iter_home_reports(endpoint).next().is_some()
            {
                self.clear_gateway_alarm(id);
            }
        }
        self.gateways.finished_ids.retain(|_, time| now < *time + RETENTION_DURATION);
    }

    /// Returns whether the flow that `alarm` of the gateway `endpoint` names has had an alarm since `start`.
    fn has_had_outage(
        &self,
        store: &Store,
        endpoint: EndpointId,
        alarm: &GatewayAlarm,
        start: Instant,
    ) -> bool {
        let mut sources = [endpoint].into_iter().chain(store.network.find_endpoint(&alarm.device));
        sources.any(|source| self.has_outage_since(source, &alarm.service, start))
    }

    fn report_short_outage(
        &mut self,
        store: &Store,
        endpoint: EndpointId,
        alarm: &GatewayAlarm,
        (start, now): (Instant, Instant),
    ) {
        let mut sources = [endpoint].into_iter().chain(store.network.find_endpoint(&alarm.device));
        let flow = sources.find_map(|source| {
            Some((source, store.service_flows.get(&(source, alarm.service.clone()))?.0))
        });
        let (source, class) = flow.unzip();
        let key = Key::Circuit(source.unwrap_or(endpoint), alarm.service.clone());
        let detail = format!("{}: {}", alarm.kind, alarm.detail);
        self.raise_alarm(store, &key, &Condition::new(select_severity(class), &detail));
        self.clear_alarm(&key);
        self.note_outage(&key, start, now);
    }

    fn raise_gateway_alarm(&mut self, store: &Store, id: OccurrenceId, alarm: &GatewayAlarm) {
        if store.is_endpoint_removed(id.0.0) {
            return;
        }
        let severity = if WARNING_KINDS.contains(&&*alarm.kind) {
            Severity::Warning
        } else {
            Severity::Critical
        };
        let detail = match &*alarm.device {
            "" => alarm.detail.clone(),
            device => format!("{device}: {}", alarm.detail),
        };
        let key = Key::Gateway(id);
        let (_, source, _) = key.describe(store);
        self.insert_alarm(&key, (&alarm.kind, source, alarm.service.clone()), severity, detail);
        self.gateways.open_ids.insert(id);
    }

    fn clear_gateway_alarm(&mut self, id: OccurrenceId) {
        self.gateways.open_ids.remove(&id);
        self.clear_alarm(&Key::Gateway(id));
    }
}
