//! The alarms that hold or have just ended, which the gateway leaves at its home relays for the consoles.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use flatwire_management::{
    GatewayAlarm, GatewayAlarms, MAX_ALARM_TEXT_BYTES, MAX_GATEWAY_ALARM_COUNT, ManagementClient,
};

use crate::alarm::{AlarmKind, Alarms};

/// An alarm about a message or an attempt holds until it has not recurred for this long.
const EVENT_HOLD_DURATION: Duration = Duration::from_secs(60);
/// An ended alarm stays listed for longer than a console takes to poll the largest grid.
const RETENTION_DURATION: Duration = Duration::from_secs(300);
/// Limits the memory that frames with ever new source addresses take.
const MAX_OCCURRENCE_COUNT: usize = 16_384;
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const REPEAT_INTERVAL: Duration = Duration::from_secs(5);

/// The service, the kind and, for a state, the device.
type Key = (String, AlarmKind, String);

struct Occurrence {
    id: u64,
    device: String,
    detail: String,
    start: Instant,
    /// `None` until a state is cleared.
    end: Option<Instant>,
}

impl Occurrence {
    fn is_active(&self, now: Instant) -> bool {
        self.end.is_none_or(|end| now < end)
    }
}

#[derive(Default)]
pub(crate) struct AlarmList {
    /// More than the list, so that an alarm past its limit is reported once there is room.
    occurrences: BTreeMap<Key, Occurrence>,
    next_id: u64,
    /// The identifier and start of the alarm that stands for those past the limit.
    overflow: Option<(u64, Instant)>,
}

impl AlarmList {
    pub(crate) fn add_alarm(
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
                let states = self
                    .occurrences
                    .iter_mut()
                    .filter(|((_, kind, _), _)| matches!(kind, FlowDown | PeerLost));
                return states.for_each(|(_, state)| state.end = state.end.or(Some(now)));
            }
            DeviceSilent | LanDown | PeerLost | PartnerLost | FlowDown => {
                return self.raise_alarm(
                    now,
                    (service.into(), kind, device.into()),
                    device,
                    detail,
                    None,
                );
            }
            _ => {
                let end = Some(now + EVENT_HOLD_DURATION);
                return self.raise_alarm(
                    now,
                    (service.into(), kind, String::new()),
                    device,
                    detail,
                    end,
                );
            }
        };
        for &cleared_kind in cleared_kinds {
            let has_device = matches!(cleared_kind, DeviceSilent | PeerLost);
            self.clear_alarms(now, service, cleared_kind, has_device.then_some(device));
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
        let is_full = self.occurrences.len() >= MAX_OCCURRENCE_COUNT;
        match self.occurrences.get_mut(&key).filter(|occurrence| occurrence.is_active(now)) {
            Some(occurrence) => occurrence.end = end,
            None if is_full => {}
            None => {
                self.next_id += 1;
                let detail = detail[..detail.floor_char_boundary(MAX_ALARM_TEXT_BYTES)].into();
                self.occurrences.insert(
                    key,
                    Occurrence { id: self.next_id, device: device.into(), detail, start: now, end },
                );
            }
        }
    }

    /// Ends the alarms of `kind` for one `device` of `service`, or for all.
    pub(crate) fn clear_alarms(
        &mut self,
        now: Instant,
        service: &str,
        kind: AlarmKind,
        device: Option<&str>,
    ) {
        let occurrences = self
            .occurrences
            .range_mut((service.to_owned(), kind, device.unwrap_or_default().to_owned())..);
        let occurrences = occurrences.take_while(|(key, _)| {
            (&*key.0, key.1) == (service, kind) && device.is_none_or(|device| key.2 == device)
        });
        occurrences.for_each(|(_, occurrence)| {
            occurrence.end = Some(occurrence.end.map_or(now, |end| end.min(now)))
        });
    }

    /// Returns the active alarms, the oldest first, and then the ended ones, the latest first.
    pub(crate) fn list_alarms(&mut self, now: Instant) -> Vec<GatewayAlarm> {
        self.occurrences.retain(|_, occurrence| {
            occurrence.end.is_none_or(|end| now < end + RETENTION_DURATION)
        });
        let mut entries = Vec::from_iter(&self.occurrences);
        entries.sort_unstable_by_key(|(_, occurrence)| match occurrence.is_active(now) {
            true => occurrence.id,
            false => !occurrence.id,
        });
        let is_overflow = entries
            .get(MAX_GATEWAY_ALARM_COUNT - 1)
            .is_some_and(|(_, occurrence)| occurrence.is_active(now));
        self.next_id += u64::from(is_overflow && self.overflow.is_none());
        self.overflow = is_overflow.then(|| self.overflow.unwrap_or((self.next_id, now)));
        let overflow = self.overflow.map(|(id, start)| GatewayAlarm {
            id,
            kind: "too_many_alarms".into(),
            service: String::new(),
            device: String::new(),
            detail: "the gateway's own log has the others".into(),
            age_ms: (now - start).as_millis() as u64,
            is_active: true,
        });
        let alarms = entries.into_iter().take(MAX_GATEWAY_ALARM_COUNT - 1).map(
            |((service, kind, _), occurrence)| GatewayAlarm {
                id: occurrence.id,
                kind: kind.to_string(),
                service: service.clone(),
                device: occurrence.device.clone(),
                detail: occurrence.detail.clone(),
                age_ms: (now - occurrence.start).as_millis() as u64,
                is_active: occurrence.is_active(now),
            },
        );
        overflow.into_iter().chain(alarms).collect()
    }
}

/// Keeps the list at `home` current. Never returns.
pub(crate) async fn store_alarms(
    home: ManagementClient,
    endpoint: String,
    run_id: u64,
    alarms: Arc<Alarms>,
) {
    let (mut stored_states, mut store_time) = (Vec::new(), Instant::now());
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let alarms = alarms.list_alarms();
        let states = Vec::from_iter(alarms.iter().map(|alarm| (alarm.id, alarm.is_active)));
        if states != stored_states
            || (!states.is_empty() && store_time.elapsed() >= REPEAT_INTERVAL)
        {
            // The repetition makes up for a failure. A relay of release 0.10.0 refuses each.
            let _ = home
                .store_alarms(GatewayAlarms { endpoint: endpoint.clone(), run_id, alarms })
                .await;
            (stored_states, store_time) = (states, Instant::now());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_states(list: &mut AlarmList, now: Instant) -> Vec<(u64, bool)> {
        list.list_alarms(now).iter().map(|alarm| (alarm.id, alarm.is_active)).collect()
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
        assert_eq!(list_states(&mut list, to_time(89)), [(2, true), (3, true), (1, false)]);
        assert_eq!(list_states(&mut list, to_time(90)), [(2, true), (3, false), (1, false)]);
        assert_eq!(list_states(&mut list, to_time(390)), [(2, true)]);
    }

    #[test]
    fn alarm_past_the_limit_is_listed_once_there_is_room() {
        let (mut list, now) = (AlarmList::default(), Instant::now());
        (0..100).for_each(|index| {
            list.add_alarm(now, &format!("rtu-{index}"), AlarmKind::LanDown, "", "")
        });
        let alarms = list.list_alarms(now);
        assert_eq!((alarms.len(), &*alarms[0].kind), (MAX_GATEWAY_ALARM_COUNT, "too_many_alarms"));
        (0..99).for_each(|index| {
            list.add_alarm(now, &format!("rtu-{index}"), AlarmKind::LanUp, "", "")
        });
        assert_eq!(list_states(&mut list, now)[..2], [(100, true), (99, false)]);
    }
}
