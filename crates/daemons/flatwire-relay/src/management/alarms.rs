//! The alarms that gateways have left at this relay.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use flatwire_management::{GatewayAlarms, MAX_ALARM_TEXT_BYTES, MAX_GATEWAY_ALARM_COUNT};
use flatwire_model::{EndpointId, NS_PER_MS, NS_PER_S};
use rustc_hash::FxBuildHasher;

/// A gateway repeats its list every 5 s.
const RETENTION_NS: u64 = 15 * NS_PER_S;
/// A pair, and the runs before their restarts.
const MAX_RUN_COUNT: usize = 4;
/// A reply must cross a line of 64 kbit/s within the timeout of its query.
const MAX_REPLY_ALARM_COUNT: usize = 4 * MAX_GATEWAY_ALARM_COUNT;

/// The lists of each endpoint with their arrival times, the latest last.
#[derive(Default)]
pub(crate) struct AlarmTable(BTreeMap<EndpointId, Vec<(u64, GatewayAlarms)>>);

impl AlarmTable {
    pub(crate) fn store_list(
        &mut self,
        now_ns: u64,
        endpoint: EndpointId,
        mut list: GatewayAlarms,
    ) {
        list.alarms.truncate(MAX_GATEWAY_ALARM_COUNT);
        for alarm in &mut list.alarms {
            for text in [&mut alarm.kind, &mut alarm.service, &mut alarm.device, &mut alarm.detail]
            {
                *text = text[..text.floor_char_boundary(MAX_ALARM_TEXT_BYTES)].to_owned();
            }
        }
        let runs = self.0.entry(endpoint).or_default();
        runs.retain(|(_, other)| other.run_id != list.run_id);
        runs.push((now_ns, list));
        runs.drain(..runs.len().saturating_sub(MAX_RUN_COUNT));
    }

    fn iter_lists(&self, now_ns: u64) -> impl Iterator<Item = &(u64, GatewayAlarms)> {
        self.0.values().flatten().filter(move |(arrival_ns, _)| now_ns < arrival_ns + RETENTION_NS)
    }

    /// See [`flatwire_management::RelayReport::alarm_digest`].
    pub(crate) fn compute_digest(&self, now_ns: u64) -> u64 {
        let hashes = self.iter_lists(now_ns).flat_map(|(_, list)| {
            list.alarms
                .iter()
                .map(|alarm| FxBuildHasher.hash_one((list.run_id, alarm.id, alarm.is_active)))
        });
        hashes.fold(0, u64::wrapping_add)
    }

    /// Each list starts with its active alarms, and gets an equal share of the reply.
    pub(crate) fn list_alarms(&self, now_ns: u64) -> Vec<GatewayAlarms> {
        let lists =
            Vec::from_iter(self.iter_lists(now_ns).filter(|(_, list)| !list.alarms.is_empty()));
        let describe_list = |(arrival_ns, list): &&(u64, GatewayAlarms)| {
            let mut list = list.clone();
            list.alarms.truncate((MAX_REPLY_ALARM_COUNT / lists.len()).max(1));
            for alarm in &mut list.alarms {
                alarm.age_ms = alarm.age_ms.saturating_add((now_ns - arrival_ns) / NS_PER_MS);
            }
            list
        };
        lists.iter().map(describe_list).collect()
    }
}
