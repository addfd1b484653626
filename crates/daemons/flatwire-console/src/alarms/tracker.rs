//! Turns the faults of the store into notifications.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use flatwire_model::EndpointId;
use jiff::Timestamp;
use tokio::time::Instant;

use super::conditions::{Assessment, Condition, Key};
use super::gateways::GatewayRecords;
use super::{Action, Alarm, Notification, Severity};
use crate::store::Store;

/// The longest time from the start of an outage to its detection by a gateway, a relay or the link state.
const DETECTION_DURATION: Duration = Duration::from_secs(3);
/// Exceeds the time for which gateways list an ended alarm, and relays a failed trip.
pub(super) const RETENTION_DURATION: Duration = Duration::from_secs(20 * 60);

pub(super) struct Tracker {
    pub start: Instant,
    next_id: u32,
    alarms: BTreeMap<Key, Alarm>,
    /// The recent outages of each circuit that have had an alarm, by source and name. The latest is last.
    outages: BTreeMap<(EndpointId, String), Vec<RangeInclusive<Instant>>>,
    /// The open alarms of circuits that stand for the fault of a single service, and so for no cut.
    service_outages: BTreeSet<Key>,
    pub gateways: GatewayRecords,
    pub notifications: Vec<Notification>,
}

impl Tracker {
    pub(super) fn new() -> Self {
        let (alarms, outages, service_outages, gateways, notifications) = Default::default();
        let start = Instant::now();
        Self { start, next_id: 0, alarms, outages, service_outages, gateways, notifications }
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
        for key in Vec::from_iter(self.alarms.keys().cloned()) {
            self.note_outage(&key, now, now);
        }
        for (key, condition) in &assessment.conditions {
            let time = now.checked_sub(condition.age).unwrap_or(now);
            let is_covered = match key {
                Key::Circuit(source, name) => {
                    self.note_outage(key, time, now);
                    if !assessment.conditions.contains_key(&Key::FlowFault(*source, name.clone())) {
                        self.service_outages.insert(key.clone());
                    }
                    false
                }
                Key::FlowFault(source, name) => {
                    !self.service_outages.contains(&Key::Circuit(*source, name.clone()))
                }
                Key::FailedTrips(source, name) => {
                    self.list_outages(*source, name).iter().any(|outage| {
                        *outage.start() <= time + DETECTION_DURATION && time <= *outage.end()
                    })
                }
                _ => false,
            };
            if !is_covered {
                self.raise_alarm(store, key, condition);
            }
        }
        for key in Vec::from_iter(self.alarms.keys().cloned()) {
            if !key.exists(store) || assessment.has_ended(&key) {
                self.clear_alarm(&key);
            }
        }
        self.update_gateway_alarms(store, now);
        self.outages.retain(|_, outages| {
            outages.retain(|outage| now < *outage.end() + RETENTION_DURATION);
            !outages.is_empty()
        });
        std::mem::take(&mut self.notifications)
    }

    fn list_outages(&self, source: EndpointId, name: &str) -> &[RangeInclusive<Instant>] {
        self.outages.get(&(source, name.to_owned())).map_or(&[], Vec::as_slice)
    }

    /// Returns whether the circuit has had an alarm for an outage that was detected at `time`, or for a later one.
    pub(super) fn has_outage_since(&self, source: EndpointId, name: &str, time: Instant) -> bool {
        let latest = self.list_outages(source, name).last();
        latest.is_some_and(|outage| time <= *outage.end() + DETECTION_DURATION)
    }

    /// If `key` is that of a circuit, extends the outage of its open alarm to `now`, or else adds one from `start`.
    pub(super) fn note_outage(&mut self, key: &Key, start: Instant, now: Instant) {
        if let Key::Circuit(source, name) = key {
            let outages = self.outages.entry((*source, name.clone())).or_default();
            let current = outages.pop_if(|_| self.alarms.contains_key(key));
            outages.push(current.map_or(start, |outage| *outage.start())..=now);
        }
    }

    pub(super) fn raise_alarm(&mut self, store: &Store, key: &Key, condition: &Condition) {
        if self.alarms.contains_key(key) {
            return;
        }
        let services = match key {
            Key::Circuit(source, name) | Key::FlowFault(source, name) => {
                store.describe_services(*source, name)
            }
            _ => None,
        };
        let detail = services.map_or(condition.detail.clone(), |names| {
            format!("{} (services: {names})", condition.detail)
        });
        self.insert_alarm(key, key.describe(store), condition.severity, detail);
    }

    pub(super) fn insert_alarm(
        &mut self,
        key: &Key,
        (kind, source, subject): (&str, String, String),
        severity: Severity,
        detail: String,
    ) {
        self.next_id = self.next_id.wrapping_add(1);
        let (id, time) = (self.next_id, Timestamp::now());
        let alarm = Alarm { id, time, severity, kind: kind.to_owned(), source, subject, detail };
        self.notifications.push((Action::Raised, alarm.clone()));
        self.alarms.insert(key.clone(), alarm);
    }

    pub(super) fn clear_alarm(&mut self, key: &Key) {
        self.service_outages.remove(key);
        let alarm = self.alarms.remove(key).map(|alarm| Alarm { time: Timestamp::now(), ..alarm });
        self.notifications.extend(alarm.map(|alarm| (Action::Cleared, alarm)));
    }
}
