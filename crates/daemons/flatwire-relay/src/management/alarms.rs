//! The alarms that gateways have left at this relay.

use std::collections::BTreeMap;
use std::ops::Range;

use flatwire_management::{GatewayAlarms, MAX_ALARM_TEXT_BYTES, MAX_GATEWAY_ALARM_COUNT};
use flatwire_model::{EndpointId, NS_PER_MS, NS_PER_S};

/// The last list of a gateway that has stopped stays for longer than a console takes to poll the largest grid.
const RETENTION_NS: u64 = 300 * NS_PER_S;
/// For a list without a summary, whose alarms end only with it. A gateway repeats its list every 5 s.
const SHORT_RETENTION_NS: u64 = 15 * NS_PER_S;
/// How long a gateway without summaries takes to find the faults that held at its start.
const SETTLING_NS: u64 = 15 * NS_PER_S;
/// That of the empty list which stands for such a gateway. The identifier of a real run is random.
const PLACEHOLDER_RUN_ID: u64 = 0;
/// A pair, and the runs before their restarts.
const MAX_RUN_COUNT: usize = 4;

struct StoredList {
    list: GatewayAlarms,
    digest: u64,
    arrival_ns: u64,
    expiry_ns: u64,
}

/// The lists that this relay offers to the consoles.
#[derive(Default)]
pub struct AlarmTable {
    /// The latest of each endpoint is last.
    lists: BTreeMap<EndpointId, Vec<StoredList>>,
    /// The first and the latest time of the uninterrupted polls of each endpoint's gateways without summaries.
    poll_times_ns: BTreeMap<EndpointId, Range<u64>>,
}

impl AlarmTable {
    /// Replaces the list of the same run.
    pub fn store_list(&mut self, now_ns: u64, endpoint: EndpointId, mut list: GatewayAlarms) {
        list.alarms.truncate(MAX_GATEWAY_ALARM_COUNT);
        list.summary.take_if(|summary| summary.active_ids.len() > MAX_GATEWAY_ALARM_COUNT);
        for alarm in &mut list.alarms {
            for text in [&mut alarm.kind, &mut alarm.service, &mut alarm.device, &mut alarm.detail]
            {
                *text = text[..text.floor_char_boundary(MAX_ALARM_TEXT_BYTES)].to_owned();
            }
        }
        let runs = self.lists.entry(endpoint).or_default();
        runs.retain(|stored| stored.list.run_id != list.run_id);
        let expiry_ns =
            now_ns + if list.summary.is_some() { RETENTION_NS } else { SHORT_RETENTION_NS };
        runs.push(StoredList {
            digest: list.compute_digest(),
            list,
            arrival_ns: now_ns,
            expiry_ns,
        });
        runs.drain(..runs.len().saturating_sub(MAX_RUN_COUNT));
    }

    /// Takes a poll of a gateway of release 0.13.0 or earlier, which sends no list while it has no alarms.
    /// Once it has settled, an empty list shows that it runs, and the runs that it has followed lose their
    /// summaries and states. Their failed trips and ended alarms stay, since a console may not have read them.
    pub fn record_poll_without_summary(&mut self, now_ns: u64, endpoint: EndpointId, name: &str) {
        let times_ns = self.poll_times_ns.entry(endpoint).or_insert(now_ns..now_ns);
        let is_continued = now_ns < times_ns.end + SHORT_RETENTION_NS;
        let start_ns = if is_continued { times_ns.start } else { now_ns };
        *times_ns = start_ns..now_ns;
        if now_ns < start_ns + SETTLING_NS {
            return;
        }
        for StoredList { list, digest, arrival_ns, .. } in self.lists.entry(endpoint).or_default() {
            if *arrival_ns <= start_ns && list.summary.take().is_some() {
                list.alarms.retain(|alarm| alarm.is_failed_trip || !alarm.is_active);
                list.alarms.iter_mut().for_each(|alarm| alarm.is_active = false);
                *digest = list.compute_digest();
            }
        }
        let (run_id, alarms) = (PLACEHOLDER_RUN_ID, Vec::new());
        let list = GatewayAlarms { endpoint: name.to_owned(), run_id, alarms, summary: None };
        self.store_list(now_ns, endpoint, list);
    }

    fn iter_lists(&self, now_ns: u64) -> impl Iterator<Item = &StoredList> {
        self.lists.values().flatten().filter(move |stored| now_ns < stored.expiry_ns)
    }

    /// See [`flatwire_management::RelayReport::alarm_digest`].
    pub fn compute_digest(&self, now_ns: u64) -> u64 {
        self.iter_lists(now_ns).map(|stored| stored.digest).fold(0, u64::wrapping_add)
    }

    /// Returns every list, with [`MAX_GATEWAY_ALARM_COUNT`] alarms in all. They are selected by
    /// priority, and within a priority from each list in turn.
    pub fn list_alarms(&self, now_ns: u64) -> Vec<GatewayAlarms> {
        let (mut lists, mut entries) = (Vec::new(), Vec::new());
        for (list_index, StoredList { list, arrival_ns, .. }) in self.iter_lists(now_ns).enumerate()
        {
            let stored_ms = (now_ns - arrival_ns) / NS_PER_MS;
            let mut summary = list.summary.clone();
            if let Some(summary) = &mut summary {
                summary.age_ms = summary.age_ms.saturating_add(stored_ms);
            }
            let (endpoint, run_id) = (list.endpoint.clone(), list.run_id);
            lists.push(GatewayAlarms { endpoint, run_id, alarms: Vec::new(), summary });
            let mut priority_counts = BTreeMap::<_, usize>::new();
            entries.extend(list.alarms.iter().map(|alarm| {
                let priority = alarm.get_priority();
                let count = priority_counts.entry(priority).or_default();
                *count += 1;
                ((priority, *count), list_index, stored_ms, alarm)
            }));
        }
        entries.sort_by_key(|&(rank, ..)| rank);
        for &(_, list_index, stored_ms, alarm) in entries.iter().take(MAX_GATEWAY_ALARM_COUNT) {
            let mut alarm = alarm.clone();
            alarm.age_ms = alarm.age_ms.saturating_add(stored_ms);
            lists[list_index].alarms.push(alarm);
        }
        lists
    }
}
