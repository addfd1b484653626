//! Turns the faults of the store into notifications.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use flatwire_management::GatewayAlarm;
use flatwire_model::EndpointId;
use jiff::Timestamp;
use tokio::time::Instant;

use super::conditions::{Assessment, Condition, Key, OccurrenceId, select_severity};
use super::{Action, Alarm, Notification, Severity};
use crate::store::Store;

/// The gateway's kinds that say that a circuit has an outage.
const CIRCUIT_KINDS: [&str; 2] = ["flow_down", "peer_lost"];
const WARNING_KINDS: [&str; 4] =
    ["message_throttled", "flow_outdated", "flow_undersized", "partner_lost"];
/// A gateway raises such an alarm within this time of the start of an outage.
const DETECTION_DURATION: Duration = Duration::from_secs(3);
/// One that has lasted this long is passed on, although no relay has reported an outage.
const CIRCUIT_REPORT_TIMEOUT: Duration = Duration::from_secs(90);
/// Exceeds the time for which gateways list an ended alarm, and relays a failed trip.
const RETENTION_DURATION: Duration = Duration::from_secs(20 * 60);

pub(super) struct Tracker {
    start: Instant,
    next_id: u32,
    alarms: BTreeMap<Key, Alarm>,
    /// The latest time at which each circuit had an alarm, by name and source.
    outage_times: BTreeMap<(String, EndpointId), Instant>,
    /// The gateways' alarms that need no further notification, and when each was last listed.
    finished_occurrences: BTreeMap<OccurrenceId, Instant>,
    notifications: Vec<Notification>,
}

impl Tracker {
    pub(super) fn new() -> Self {
        let (alarms, outage_times, finished_occurrences, notifications) = Default::default();
        Self {
            start: Instant::now(),
            next_id: 0,
            alarms,
            outage_times,
            finished_occurrences,
            notifications,
        }
    }

    /// Returns the alarms that hold, the most severe and then the latest first.
    pub(super) fn list_alarms(&self) -> Vec<Alarm> {
        let mut alarms = Vec::from_iter(self.alarms.values().cloned());
        alarms.sort_by_key(|alarm| (alarm.severity, !alarm.id));
        alarms
    }

    /// Returns the changes since the previous call.
    pub(super) fn update_alarms(&mut self, store: &Store) -> Vec<Notification> {
        let (assessment, now) = (Assessment::new(store), Instant::now());
        for (key, condition) in &assessment.conditions {
            // The alarm of the circuit covers the trips that fail in its outage.
            let is_covered = matches!(key, Key::FailedTrips(source, name) if self.outage_times.contains_key(&(name.clone(), *source)));
            if !is_covered {
                self.raise_alarm(store, key, condition);
            }
            self.note_outage(key, now);
        }
        let active_occurrences = self.update_gateway_alarms(store, now);
        for key in Vec::from_iter(self.alarms.keys().cloned()) {
            self.note_outage(&key, now);
            if !active_occurrences.contains(&key)
                && (!key.exists(store) || assessment.has_ended(&key))
            {
                self.clear_alarm(&key);
            }
        }
        self.outage_times.retain(|_, time| now < *time + RETENTION_DURATION);
        self.finished_occurrences.retain(|_, time| now < *time + RETENTION_DURATION);
        std::mem::take(&mut self.notifications)
    }

    fn note_outage(&mut self, key: &Key, now: Instant) {
        if let Key::Circuit(source, name) = key {
            self.outage_times.insert((name.clone(), *source), now);
        }
    }

    /// Returns the keys of those that hold. One that has come and gone between two polls gets both notifications.
    fn update_gateway_alarms(&mut self, store: &Store, now: Instant) -> BTreeSet<Key> {
        let mut active_keys = BTreeSet::new();
        for (id, (start, alarm)) in store.list_gateway_alarms() {
            let key = Key::Gateway(id);
            if let Some(time) = self.finished_occurrences.get_mut(&id) {
                *time = now;
                continue;
            }
            let is_circuit_kind = CIRCUIT_KINDS.contains(&&*alarm.kind);
            let is_new = !self.alarms.contains_key(&key);
            if is_new && is_circuit_kind && self.has_had_outage(store, id.0, alarm, start) {
                self.finished_occurrences.insert(id, now);
            } else if alarm.is_active {
                if !is_circuit_kind || now >= start + CIRCUIT_REPORT_TIMEOUT {
                    self.raise_gateway_alarm(store, &key, alarm);
                    active_keys.insert(key);
                }
            } else {
                self.finished_occurrences.insert(id, now);
                // An earlier run of the console has reported what ended before this one started.
                if is_new && start >= self.start && is_circuit_kind {
                    self.report_short_outage(store, id.0, alarm, now);
                } else if is_new && start >= self.start {
                    self.raise_gateway_alarm(store, &key, alarm);
                }
                self.clear_alarm(&key);
            }
        }
        active_keys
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
        sources.any(|source| {
            self.outage_times
                .get(&(alarm.service.clone(), source))
                .is_some_and(|&time| time + DETECTION_DURATION >= start)
        })
    }

    fn report_short_outage(
        &mut self,
        store: &Store,
        endpoint: EndpointId,
        alarm: &GatewayAlarm,
        now: Instant,
    ) {
        let mut sources = [endpoint].into_iter().chain(store.network.find_endpoint(&alarm.device));
        let flow = sources.find_map(|source| {
            Some((source, store.service_flows.get(&(source, alarm.service.clone()))?.0))
        });
        let (source, class) = flow.unzip();
        let key = Key::Circuit(source.unwrap_or(endpoint), alarm.service.clone());
        let detail = format!("{}: {}", alarm.kind, alarm.detail);
        self.raise_alarm(store, &key, &Condition { severity: select_severity(class), detail });
        self.clear_alarm(&key);
        self.note_outage(&key, now);
    }

    fn raise_gateway_alarm(&mut self, store: &Store, key: &Key, alarm: &GatewayAlarm) {
        let severity = if WARNING_KINDS.contains(&&*alarm.kind) {
            Severity::Warning
        } else {
            Severity::Critical
        };
        let detail = match &*alarm.device {
            "" => alarm.detail.clone(),
            device => format!("{device}: {}", alarm.detail),
        };
        let (_, source, _) = key.describe(store);
        self.insert_alarm(
            key,
            (&alarm.kind, source, alarm.service.clone()),
            &Condition { severity, detail },
        );
    }

    fn raise_alarm(&mut self, store: &Store, key: &Key, condition: &Condition) {
        if self.alarms.contains_key(key) {
            return;
        }
        let services = match key {
            Key::Circuit(source, name) => store.describe_services(*source, name),
            _ => None,
        };
        let detail = services.map_or(condition.detail.clone(), |names| {
            format!("{} (services: {names})", condition.detail)
        });
        self.insert_alarm(key, key.describe(store), &Condition { detail, ..*condition });
    }

    fn insert_alarm(
        &mut self,
        key: &Key,
        (kind, source, subject): (&str, String, String),
        condition: &Condition,
    ) {
        if !self.alarms.contains_key(key) {
            self.next_id = self.next_id.wrapping_add(1);
            let (id, time, severity, detail) =
                (self.next_id, Timestamp::now(), condition.severity, condition.detail.clone());
            let alarm =
                Alarm { id, time, severity, kind: kind.to_owned(), source, subject, detail };
            self.notifications.push((Action::Raised, alarm.clone()));
            self.alarms.insert(key.clone(), alarm);
        }
    }

    fn clear_alarm(&mut self, key: &Key) {
        let alarm = self.alarms.remove(key).map(|alarm| Alarm { time: Timestamp::now(), ..alarm });
        self.notifications.extend(alarm.map(|alarm| (Action::Cleared, alarm)));
    }
}
