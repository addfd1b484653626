//! The alarms that hold or have just ended, which the gateway leaves at its home relays for the consoles.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use flatwire_flow::alarm::{AlarmPriority, OVERFLOW_ALARM_KIND, RunSummary, is_same_device};
use flatwire_management::{
    GatewayAlarm, GatewayAlarms, MAX_ALARM_TEXT_BYTES, MAX_GATEWAY_ALARM_COUNT,
};

use crate::alarm::AlarmKind;

/// An alarm about a message or an attempt holds until it has not recurred for this long.
const EVENT_HOLD_DURATION: Duration = Duration::from_secs(60);
/// An ended alarm stays listed for longer than a console takes to poll the largest grid.
const RETENTION_DURATION: Duration = Duration::from_secs(300);
/// Limits the memory that frames with ever new source addresses take. Failed trips are exempt.
const MAX_OCCURRENCE_COUNT: usize = 16_384;
/// The room in a list for failed trips, for the other active alarms and for the other ended ones.
/// No group takes another's, and one entry is left for the overflow.
const GROUP_CAPACITIES: [usize; 3] = [128, 63, 64];

/// What the list needs to know about a service or flow.
#[derive(Clone, Copy, Debug)]
pub struct AlarmSubject {
    /// Whether a lost message is a failed trip.
    pub carries_trips: bool,
    /// The longest time from the opening of its socket to the alarm for a device that is silent throughout.
    pub detection_duration: Duration,
}

/// Identifies a run of a gateway to the consoles.
#[derive(Clone, Debug)]
pub struct GatewayRun {
    /// See [`GatewayAlarms::endpoint`].
    pub endpoint: String,
    /// See [`GatewayAlarms::run_id`].
    pub id: u64,
    /// See [`RunSummary::partner`].
    pub partner: Option<SocketAddr>,
    /// The start of the process.
    pub start: Instant,
}

/// The service, the kind and, for a state, the device.
type Key = (String, AlarmKind, String);

struct Occurrence {
    service: String,
    kind: AlarmKind,
    device: String,
    detail: String,
    start: Instant,
    /// `None` while a state is known to hold.
    end: Option<Instant>,
}

impl Occurrence {
    fn is_active(&self, now: Instant) -> bool {
        self.end.is_none_or(|end| now < end)
    }

    fn end_by(&mut self, time: Instant) {
        self.end = Some(self.end.map_or(time, |end| end.min(time)));
    }
}

/// The alarms of one run. It reads no clock.
#[derive(Default)]
pub struct AlarmList {
    /// By identifier. More than a list has, so that an alarm past its limit is reported once there is room.
    occurrences: BTreeMap<u64, Occurrence>,
    /// The occurrences that may be active. Only a silent group or publisher can have several.
    open_ids: BTreeMap<Key, Vec<u64>>,
    /// The silent devices whose service has closed its socket. Its next socket may find them still silent.
    unwatched_keys: BTreeMap<String, Vec<Key>>,
    subjects: HashMap<String, AlarmSubject>,
    /// When the run has found each fault that held at its start. `None` before the first table of services.
    settling_time: Option<Instant>,
    last_id: u64,
    /// The identifier and start of the alarm that stands for those past the limit.
    overflow: Option<(u64, Instant)>,
}

impl AlarmList {
    /// Takes the services and flows by name, and returns the previous ones.
    pub fn replace_subjects(
        &mut self,
        now: Instant,
        subjects: HashMap<String, AlarmSubject>,
    ) -> HashMap<String, AlarmSubject> {
        self.settling_time.get_or_insert_with(|| {
            let durations = subjects.values().map(|subject| subject.detection_duration);
            now + durations.max().unwrap_or_default()
        });
        std::mem::replace(&mut self.subjects, subjects)
    }

    /// Takes an event of the gateway's log, which can raise, prolong or end alarms.
    pub fn add_alarm(
        &mut self,
        now: Instant,
        service: &str,
        kind: AlarmKind,
        device: &str,
        detail: &str,
    ) {
        use AlarmKind::*;
        let cleared_kinds: &[_] = match kind {
            DeviceFound => &[DeviceSilent],
            LanUp => &[LanDown],
            PeerFound => &[PeerLost],
            PartnerFound => &[PartnerLost],
            FlowProtected | FlowDegraded => &[FlowDown, FlowUnavailable],
            Active => &[],
            Standby => {
                let occurrences = self.occurrences.values_mut();
                let states = occurrences.filter(|state| matches!(state.kind, FlowDown | PeerLost));
                return states.for_each(|state| state.end_by(now));
            }
            DeviceSilent | LanDown | PeerLost | PartnerLost | FlowDown => {
                let key = (service.into(), kind, device.into());
                if kind == DeviceSilent {
                    self.resume_watching(&key);
                }
                return self.raise_alarm(now, key, device, detail, None);
            }
            _ => {
                let (key, end) = ((service.into(), kind, String::new()), now + EVENT_HOLD_DURATION);
                return self.raise_alarm(now, key, device, detail, Some(end));
            }
        };
        for &cleared_kind in cleared_kinds {
            let has_device = matches!(cleared_kind, DeviceSilent | PeerLost);
            let keys = self.list_open_keys(service, cleared_kind, has_device.then_some(device));
            keys.iter().for_each(|key| self.end_alarm(now, key));
        }
    }

    fn raise_alarm(
        &mut self,
        now: Instant,
        key: Key,
        device: &str,
        detail: &str,
        end: Option<Instant>,
    ) {
        let mut is_open = false;
        for id in self.open_ids.get(&key).into_iter().flatten() {
            if let Some(open) = self.occurrences.get_mut(id).filter(|open| open.is_active(now)) {
                (open.end, is_open) = (end, true);
            }
        }
        let is_full = self.occurrences.len() >= MAX_OCCURRENCE_COUNT;
        if is_open || (is_full && !self.is_failed_trip(&key.0, key.1)) {
            return;
        }
        let detail = detail[..detail.floor_char_boundary(MAX_ALARM_TEXT_BYTES)].into();
        let (service, kind, device) = (key.0.clone(), key.1, device.into());
        self.last_id += 1;
        self.occurrences
            .insert(self.last_id, Occurrence { service, kind, device, detail, start: now, end });
        self.open_ids.insert(key, vec![self.last_id]);
    }

    fn is_failed_trip(&self, service: &str, kind: AlarmKind) -> bool {
        use AlarmKind::*;
        matches!(kind, MessageRejected | MessageFailed | MessageUnexpected | DeviceError)
            && (service.is_empty()
                || self.subjects.get(service).is_some_and(|subject| subject.carries_trips))
    }

    /// Returns the keys of the open alarms of `kind` for one `device` of `service`, or for all.
    fn list_open_keys(&self, service: &str, kind: AlarmKind, device: Option<&str>) -> Vec<Key> {
        let first_key = (service.to_owned(), kind, device.unwrap_or_default().to_owned());
        let keys = self.open_ids.range(first_key..).map(|(key, _)| key).take_while(|key| {
            (&*key.0, key.1) == (service, kind) && device.is_none_or(|device| key.2 == device)
        });
        keys.cloned().collect()
    }

    fn end_alarm(&mut self, now: Instant, key: &Key) {
        for id in self.open_ids.remove(key).into_iter().flatten() {
            self.occurrences.entry(id).and_modify(|occurrence| occurrence.end_by(now));
        }
    }

    fn set_end(&mut self, now: Instant, key: &Key, end: Instant) {
        for id in self.open_ids.get(key).into_iter().flatten() {
            if let Some(open) = self.occurrences.get_mut(id).filter(|open| open.is_active(now)) {
                open.end = Some(end);
            }
        }
    }

    /// Takes that the gateway no longer watches the state `kind` of `service`. That is no evidence that a
    /// silent device is back, so its alarm ends only if a new socket has had the time to raise it, and has not.
    pub fn stop_watching(&mut self, now: Instant, service: &str, kind: AlarmKind) {
        let keys = self.list_open_keys(service, kind, None);
        match self.subjects.get(service).filter(|_| kind == AlarmKind::DeviceSilent) {
            Some(&AlarmSubject { detection_duration, .. }) if !keys.is_empty() => {
                keys.iter().for_each(|key| self.set_end(now, key, now + detection_duration));
                self.unwatched_keys.insert(service.to_owned(), keys);
            }
            _ => keys.iter().for_each(|key| self.end_alarm(now, key)),
        }
    }

    /// Moves the alarms that the one for `key` continues to that key.
    fn resume_watching(&mut self, key: &Key) {
        let Some(keys) = self.unwatched_keys.get_mut(&key.0) else { return };
        let earlier_keys = keys.extract_if(.., |earlier| is_same_device(&earlier.2, &key.2));
        let ids = earlier_keys.filter_map(|earlier| self.open_ids.remove(&earlier)).flatten();
        let ids = Vec::from_iter(ids);
        self.open_ids.entry(key.clone()).or_default().extend(ids);
    }

    /// A service without its LAN has no socket, and one that was removed has no devices.
    fn update_unwatched_alarms(&mut self, now: Instant) {
        for (service, mut keys) in std::mem::take(&mut self.unwatched_keys) {
            let lacks_lan = !self.list_open_keys(&service, AlarmKind::LanDown, None).is_empty();
            keys.retain(|key| self.open_ids.contains_key(key));
            match self.subjects.get(&service) {
                None => keys.iter().for_each(|key| self.end_alarm(now, key)),
                Some(&AlarmSubject { detection_duration, .. }) if lacks_lan => {
                    keys.iter().for_each(|key| self.set_end(now, key, now + detection_duration))
                }
                Some(_) => {}
            }
            self.unwatched_keys.extend((!keys.is_empty()).then_some((service, keys)));
        }
    }

    /// Returns the list for the relays: by priority, and within each the latest first, so that no older alarm hides a new one.
    pub fn list_alarms(&mut self, now: Instant, run: &GatewayRun) -> GatewayAlarms {
        self.update_unwatched_alarms(now);
        self.occurrences.retain(|_, occurrence| {
            occurrence.end.is_none_or(|end| now < end + RETENTION_DURATION)
        });
        let mut ranks = Vec::from_iter(self.occurrences.iter().map(|(&id, occurrence)| {
            let Occurrence { service, kind, .. } = occurrence;
            let (is_failed_trip, is_active) =
                (self.is_failed_trip(service, *kind), occurrence.is_active(now));
            (AlarmPriority::new(kind.into(), is_failed_trip, is_active), Reverse(id), is_active)
        }));
        ranks.sort_unstable();
        let (mut alarms, mut capacities, mut is_overflow) = (Vec::new(), GROUP_CAPACITIES, false);
        for (priority, Reverse(id), is_active) in ranks {
            let is_failed_trip = priority == AlarmPriority::FailedTrip;
            let capacity =
                &mut capacities[if is_failed_trip { 0 } else { 2 - usize::from(is_active) }];
            if *capacity > 0 {
                *capacity -= 1;
                let Occurrence { service, kind, device, detail, start, .. } =
                    &self.occurrences[&id];
                alarms.push(GatewayAlarm {
                    id,
                    kind: kind.to_string(),
                    service: service.clone(),
                    device: device.clone(),
                    detail: detail.clone(),
                    age_ms: (now - *start).as_millis() as u64,
                    is_active,
                    is_failed_trip,
                });
            } else if is_active {
                is_overflow = true;
            } else {
                self.occurrences.remove(&id);
            }
        }
        self.open_ids.retain(|_, ids| {
            ids.retain(|id| self.occurrences.get(id).is_some_and(|open| open.is_active(now)));
            !ids.is_empty()
        });
        alarms.splice(..0, self.update_overflow(now, is_overflow));
        let summary = RunSummary {
            last_id: self.last_id,
            active_ids: self.list_active_ids(now),
            age_ms: (now - run.start).as_millis() as u64,
            is_settled: self.settling_time.is_some_and(|time| time <= now),
            partner: run.partner,
        };
        GatewayAlarms {
            endpoint: run.endpoint.clone(),
            run_id: run.id,
            alarms,
            summary: Some(summary),
        }
    }

    /// Returns the alarm that stands for the active ones that the list omits.
    fn update_overflow(&mut self, now: Instant, is_overflow: bool) -> Option<GatewayAlarm> {
        self.last_id += u64::from(is_overflow && self.overflow.is_none());
        self.overflow = is_overflow.then(|| self.overflow.unwrap_or((self.last_id, now)));
        self.overflow.map(|(id, start)| GatewayAlarm {
            id,
            kind: OVERFLOW_ALARM_KIND.into(),
            service: String::new(),
            device: String::new(),
            detail: "the gateway's own log has the others".into(),
            age_ms: (now - start).as_millis() as u64,
            is_active: true,
            is_failed_trip: false,
        })
    }

    /// Past their limit, the oldest ranges become one, so the alarms between them end only later.
    fn list_active_ids(&self, now: Instant) -> Vec<RangeInclusive<u64>> {
        let active = self.occurrences.iter().filter(|(_, occurrence)| occurrence.is_active(now));
        let mut ids =
            Vec::from_iter(active.map(|(&id, _)| id).chain(self.overflow.map(|(id, _)| id)));
        ids.sort();
        let runs = ids.chunk_by(|previous, id| previous + 1 == *id);
        let mut ranges = Vec::from_iter(runs.map(|run| run[0]..=run[run.len() - 1]));
        if let excess_count @ 1.. = ranges.len().saturating_sub(MAX_GATEWAY_ALARM_COUNT) {
            ranges.drain(..excess_count);
            ranges[0] = ids[0]..=*ranges[0].end();
        }
        ranges
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_list(list: &mut AlarmList, now: Instant) -> GatewayAlarms {
        list.list_alarms(
            now,
            &GatewayRun { endpoint: String::new(), id: 0, partner: None, start: now },
        )
    }

    fn list_states(list: &mut AlarmList, now: Instant) -> Vec<(u64, bool)> {
        create_list(list, now).alarms.iter().map(|alarm| (alarm.id, alarm.is_active)).collect()
    }

    #[test]
    fn state_ends_with_its_counterpart_and_an_event_a_minute_after_the_last() {
        let (mut list, start) = (AlarmList::default(), Instant::now());
        let to_time = |time_s| start + Duration::from_secs(time_s);
        for device in ["a", "ab"] {
            list.add_alarm(start, "trip", AlarmKind::DeviceSilent, device, "");
        }
        for time_s in [0, 30] {
            list.add_alarm(
                to_time(time_s),
                "trip",
                AlarmKind::MessageFailed,
                &time_s.to_string(),
                "",
            );
        }
        list.add_alarm(to_time(40), "trip", AlarmKind::DeviceFound, "a", "");
        assert_eq!(list_states(&mut list, to_time(89)), [(3, true), (2, true), (1, false)]);
        assert_eq!(list_states(&mut list, to_time(90)), [(2, true), (3, false), (1, false)]);
        assert_eq!(list_states(&mut list, to_time(390)), [(2, true)]);
    }

    #[test]
    fn alarm_past_the_limit_is_listed_once_there_is_room() {
        let (mut list, now) = (AlarmList::default(), Instant::now());
        (0..100).for_each(|index| {
            list.add_alarm(now, &format!("rtu-{index}"), AlarmKind::LanDown, "", "")
        });
        let alarms = create_list(&mut list, now).alarms;
        assert_eq!((alarms.len(), &*alarms[0].kind), (64, "too_many_alarms"));
        (1..100).for_each(|index| {
            list.add_alarm(now, &format!("rtu-{index}"), AlarmKind::LanUp, "", "")
        });
        assert_eq!(list_states(&mut list, now)[..2], [(1, true), (100, false)]);
    }

    #[test]
    fn summary_covers_every_active_alarm_within_its_limit() {
        let (mut list, now) = (AlarmList::default(), Instant::now());
        for id in 1..=2_000 {
            list.add_alarm(now, &id.to_string(), AlarmKind::LanDown, "", "");
            if id % 2 == 0 {
                list.add_alarm(now, &id.to_string(), AlarmKind::LanUp, "", "");
            }
        }
        let ranges = create_list(&mut list, now).summary.unwrap().active_ids;
        let is_covered = |id| ranges.iter().any(|range| range.contains(&id));
        assert_eq!(ranges.len(), MAX_GATEWAY_ALARM_COUNT);
        assert!((1..2_000).step_by(2).all(is_covered) && !is_covered(1_998));
    }
}
