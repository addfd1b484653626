//! Turns the gateways' lists into notifications.
//!
//! An alarm ends only when its gateway says so, or when a later run of that gateway has had the time to find the fault again.
//! Release 0.13.0 and earlier ones show neither, so with those an alarm also ends when no home lists it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use flatwire_flow::alarm::{OVERFLOW_ALARM_KIND, is_same_device};
use flatwire_management::{GatewayAlarm, GatewayAlarms};
use flatwire_model::{ClusterVersion, EndpointId, RelayId};
use rangemap::RangeInclusiveSet;
use tokio::time::Instant;

use super::conditions::{Condition, Key, select_severity};
use super::tracker::{RETENTION_DURATION, Tracker};
use super::{Severity, create_event};
use crate::store::Store;

/// The gateway's kinds that say that a circuit has an outage.
const CIRCUIT_KINDS: [&str; 2] = ["flow_down", "peer_lost"];
/// One that has lasted this long is passed on, although no relay has reported an outage.
const CIRCUIT_REPORT_TIMEOUT: Duration = Duration::from_secs(90);
/// The most by which a gateway and the console differ in the time at which they see a flow's removal.
const REMOVAL_TOLERANCE: Duration = Duration::from_secs(3);
/// By this uptime, a relay has the list of each running gateway, which repeats it every 5 s.
const MIN_RELAY_UPTIME_NS: u64 = 15 * flatwire_model::NS_PER_S;
/// The kind that is about a device, so that both gateways of a pair see the same fault.
const DEVICE_KIND: &str = "device_silent";

/// A gateway's endpoint and its `run_id`.
pub(super) type RunId = (EndpointId, u64);
/// A run and the identifier of one of its alarms.
pub(super) type OccurrenceId = (RunId, u64);
/// The alarms of all lists, each with its start.
type Occurrences<'a> = BTreeMap<OccurrenceId, (Instant, &'a GatewayAlarm)>;

/// What tells the runs of one endpoint apart.
#[derive(Clone, Copy)]
struct RunIdentity {
    start: Instant,
    partner: Option<SocketAddr>,
}

/// All that the lists of one run have shown. The sets only grow, so an outdated list changes nothing.
#[derive(Default)]
struct Run {
    /// `None` if no list has had a summary.
    identity: Option<RunIdentity>,
    is_settled: bool,
    /// Whether a later run has taken its position.
    is_replaced: bool,
    /// Whether such a run has settled.
    is_obsolete: bool,
    /// Whether no home has its summary, and a program without summaries serves its endpoint.
    is_downgraded: bool,
    last_id: u64,
    ended_ids: RangeInclusiveSet<u64>,
    /// Those that have been listed or have ended.
    known_ids: RangeInclusiveSet<u64>,
    /// Those that need no further `raised`.
    handled_ids: RangeInclusiveSet<u64>,
    /// Those that were cleared only because no home listed them. They are raised again if one does.
    unlisted_ids: BTreeSet<u64>,
    /// The last time at which it had a list or an open alarm.
    use_time: Option<Instant>,
}

impl Run {
    fn has_ended(&self, id: u64) -> bool {
        self.is_obsolete || self.ended_ids.contains(&id)
    }

    fn has_unknown_alarms(&self) -> bool {
        !self.is_replaced
            && !self.is_downgraded
            && self.last_id > 0
            && self.known_ids.gaps(&(1..=self.last_id)).next().is_some()
    }

    /// Takes the summary of `list`, whose ages refer to `time`. Returns the number of alarms that have ended without being listed.
    fn add_summary(&mut self, time: Instant, list: &GatewayAlarms) -> u64 {
        let Some(summary) = &list.summary else { return 0 };
        let start = subtract_age(time, summary.age_ms);
        self.identity = Some(RunIdentity { start, partner: summary.partner });
        self.is_settled |= summary.is_settled;
        self.last_id = self.last_id.max(summary.last_id);
        let active_ranges = summary.active_ids.iter().filter(|range| !range.is_empty());
        let active_ids = RangeInclusiveSet::from_iter(active_ranges.cloned());
        let (ids, mut lost_count) = (1..=summary.last_id, 0);
        for range in active_ids.gaps(&ids).filter(|range| !range.is_empty()) {
            lost_count +=
                self.known_ids.gaps(&range).map(|gap| gap.end() - gap.start() + 1).sum::<u64>();
            self.known_ids.insert(range.clone());
            self.ended_ids.insert(range);
        }
        lost_count
    }
}

/// The occurrence with which an open alarm ends. It can be of a later run than the one that raised it.
struct Source {
    id: OccurrenceId,
    alarm: GatewayAlarm,
    /// The partner's occurrence for the same device, if one poll has shown both. It must end too.
    partner_id: Option<OccurrenceId>,
}

#[derive(Default)]
pub(super) struct GatewayRecords {
    runs: BTreeMap<RunId, Run>,
    /// By the occurrence that raised the alarm.
    sources: BTreeMap<OccurrenceId, Source>,
}

fn subtract_age(time: Instant, age_ms: u64) -> Instant {
    time.checked_sub(Duration::from_millis(age_ms)).unwrap_or(time)
}

/// Returns whether `later_runs` leave no position for `run`. An endpoint has one gateway, or the two of a pair.
fn is_replaced_by(run: RunIdentity, later_runs: impl Iterator<Item = RunIdentity>) -> bool {
    let partners = BTreeSet::from_iter(later_runs.map(|later| later.partner));
    partners.len() > 1 || partners.contains(&None) || partners.contains(&run.partner)
}

/// Returns whether the flow that `alarm` of the gateway `endpoint` names was removed at `start`. Its routes
/// end just before the gateway drops its services.
fn is_due_to_removal(
    store: &Store,
    endpoint: EndpointId,
    alarm: &GatewayAlarm,
    start: Instant,
) -> bool {
    let time = store.removed_flows.get(&(endpoint, alarm.service.clone()));
    time.is_some_and(|&time| time.max(start) - time.min(start) <= REMOVAL_TOLERANCE)
}

/// Returns whether no home of the run's endpoint has its summary, although one shows that it or a gateway has
/// a release without summaries.
fn is_downgraded(store: &Store, (endpoint, run_id): RunId) -> bool {
    let (endpoint, mut has_earlier_release) = (store.network.get_endpoint(endpoint), false);
    for &home in &endpoint.home_relays {
        let (Some(report), entry) = (store.get_report(home), &store.relays[home.to_index()]) else {
            continue;
        };
        let lists = entry.alarms.iter().flat_map(|(_, lists)| lists);
        let mut lists = lists.filter(|list| list.endpoint == endpoint.name);
        if lists.clone().any(|list| list.run_id == run_id && list.summary.is_some()) {
            return false;
        }
        let release = store.get_relay_release(home);
        has_earlier_release |= report.status.uptime_ns >= MIN_RELAY_UPTIME_NS
            && report.alarm_digest == entry.alarm_digest
            && (lists.any(|list| list.summary.is_none())
                || release
                    .is_some_and(|release| release.latest_cluster_version < ClusterVersion::V5));
    }
    has_earlier_release
}

impl GatewayRecords {
    fn update_replacements(&mut self) {
        let runs =
            self.runs.iter().filter_map(|(&id, run)| Some((id, run.identity?, run.is_settled)));
        let runs = Vec::from_iter(runs);
        for siblings in runs.chunk_by(|first, second| first.0.0 == second.0.0) {
            for &(id, identity, _) in siblings {
                let later_runs = siblings.iter().filter(|later| later.1.start > identity.start);
                let settled_runs = later_runs.clone().filter(|later| later.2);
                let run = self.runs.get_mut(&id).expect("the identifier is a key");
                run.is_replaced |= is_replaced_by(identity, later_runs.map(|later| later.1));
                run.is_obsolete |= is_replaced_by(identity, settled_runs.map(|later| later.1));
            }
        }
    }

    /// Lets `alarm` continue the open alarms that other runs have raised for the same fault. Returns whether there is one.
    fn continue_alarms(&mut self, id: OccurrenceId, alarm: &GatewayAlarm) -> bool {
        let ((endpoint, _), _) = id;
        let sources = self.sources.range_mut(((endpoint, 0), 0)..=((endpoint, u64::MAX), u64::MAX));
        let mut is_continued = false;
        for source in sources.map(|(_, source)| source).filter(|source| source.id.0 != id.0) {
            if (&source.alarm.kind, &source.alarm.service) == (&alarm.kind, &alarm.service)
                && is_same_device(&source.alarm.device, &alarm.device)
                && !alarm.is_failed_trip
                && (alarm.kind == DEVICE_KIND || self.runs[&source.id.0].is_replaced)
            {
                (source.id, is_continued) = (id, true);
            }
        }
        is_continued
    }

    /// Adds `alarm` to the open one that the other gateway of a pair has for the same device. Returns whether there is one.
    fn join_partner_alarm(&mut self, id: OccurrenceId, alarm: &GatewayAlarm) -> bool {
        let ((endpoint, _), _) = id;
        let sources = self.sources.range_mut(((endpoint, 0), 0)..=((endpoint, u64::MAX), u64::MAX));
        let source = sources.map(|(_, source)| source).find(
            |Source { id: other_id, alarm: other, partner_id }| {
                (other_id.0 != id.0 && partner_id.is_none())
                    && (&other.kind, &other.service, &other.device)
                        == (&alarm.kind, &alarm.service, &alarm.device)
            },
        );
        source.map(|source| source.partner_id = Some(id)).is_some()
    }
}

impl Tracker {
    /// An alarm that has come and gone between two polls gets both notifications.
    pub(super) fn update_gateway_alarms(&mut self, store: &Store, now: Instant) {
        let (occurrences, reported_ids) = self.merge_lists(store, now);
        self.gateways.update_replacements();
        for (&id, run) in &mut self.gateways.runs {
            run.is_downgraded = is_downgraded(store, id);
        }
        let mut new_occurrences =
            Vec::from_iter(occurrences.into_iter().filter_map(|(id, (start, alarm))| {
                let run = &self.gateways.runs[&id.0];
                let is_active = !run.is_replaced && !run.has_ended(id.1);
                (!run.handled_ids.contains(&id.1)).then_some((id, start, alarm, is_active))
            }));
        new_occurrences.retain(|&(id, _, alarm, is_active)| {
            let is_continuation = is_active && self.gateways.continue_alarms(id, alarm);
            if is_continuation {
                self.mark_handled(id);
            }
            !is_continuation
        });
        self.clear_ended_alarms(store, &reported_ids);
        for (id, start, alarm, is_active) in new_occurrences {
            let is_circuit_kind = CIRCUIT_KINDS.contains(&&*alarm.kind);
            match is_active {
                _ if is_circuit_kind && self.has_had_outage(store, id.0.0, alarm, start) => {}
                true if is_circuit_kind && now < start + CIRCUIT_REPORT_TIMEOUT => continue,
                true if alarm.kind == DEVICE_KIND
                    && self.gateways.join_partner_alarm(id, alarm) => {}
                true => self.raise_gateway_alarm(store, id, alarm),
                // An earlier run of the console has reported what ended before this one started.
                false if start < self.start => {}
                false if is_circuit_kind && is_due_to_removal(store, id.0.0, alarm, start) => {}
                false if is_circuit_kind => {
                    self.report_short_outage(store, id.0.0, alarm, (start, now))
                }
                false => {
                    self.raise_gateway_alarm(store, id, alarm);
                    self.clear_gateway_alarm(id);
                }
            }
            self.mark_handled(id);
        }
        self.update_overflow_alarms(store);
        let GatewayRecords { runs, sources } = &mut self.gateways;
        for (run_id, _) in
            sources.values().flat_map(|source| source.partner_id.into_iter().chain([source.id]))
        {
            runs.entry(run_id).or_default().use_time = Some(now);
        }
        runs.retain(|_, run| {
            run.has_unknown_alarms()
                || run.use_time.is_some_and(|time| now < time + RETENTION_DURATION)
        });
    }

    /// Adds the stored lists to the runs. Returns their alarms, and those that the relays with a fresh report list.
    fn merge_lists<'a>(
        &mut self,
        store: &'a Store,
        now: Instant,
    ) -> (Occurrences<'a>, BTreeSet<OccurrenceId>) {
        let mut lists = Vec::new();
        for (index, entry) in store.relays.iter().enumerate() {
            let Some((time, relay_lists)) = &entry.alarms else { continue };
            let report = store.get_report(RelayId::from_index(index));
            let is_current = report.is_some_and(|report| report.alarm_digest == entry.alarm_digest);
            lists.extend(relay_lists.iter().filter_map(|list| {
                Some((
                    (store.network.find_endpoint(&list.endpoint)?, list.run_id),
                    *time,
                    (report.is_some(), is_current),
                    list,
                ))
            }));
        }
        lists.sort_by_key(|&(_, time, ..)| time);
        let (mut occurrences, mut reported_ids) = (Occurrences::new(), BTreeSet::new());
        for &(run_id, time, (is_fresh, is_current), list) in &lists {
            let run = self.gateways.runs.entry(run_id).or_default();
            run.use_time = Some(now);
            for alarm in &list.alarms {
                let id = alarm.id;
                occurrences.insert((run_id, id), (subtract_age(time, alarm.age_ms), alarm));
                reported_ids.extend(is_fresh.then_some((run_id, id)));
                if is_current && alarm.is_active && run.unlisted_ids.remove(&id) {
                    run.handled_ids.remove(id..=id);
                }
                run.known_ids.insert(id..=id);
                run.ended_ids.extend((!alarm.is_active).then_some(id..=id));
            }
        }
        for (run_id, time, _, list) in lists {
            let run = self.gateways.runs.entry(run_id).or_default();
            let is_first_summary = run.identity.is_none();
            let lost_count = run.add_summary(time, list);
            let precedes_console = run.identity.is_some_and(|identity| identity.start < self.start);
            if lost_count > 0 && !(is_first_summary && precedes_console) {
                let detail = format!(
                    "{lost_count} alarms ended before the console read them; the gateway's own log has them"
                );
                self.notifications.push(create_event("alarms_lost", &list.endpoint, detail));
            }
        }
        (occurrences, reported_ids)
    }

    fn mark_handled(&mut self, (run_id, id): OccurrenceId) {
        self.gateways.runs.entry(run_id).or_default().handled_ids.insert(id..=id);
    }

    fn clear_ended_alarms(&mut self, store: &Store, reported_ids: &BTreeSet<OccurrenceId>) {
        let mut ended_ids = Vec::new();
        for (&first_id, source) in &mut self.gateways.sources {
            let has_ended = |(run_id, id): OccurrenceId| {
                let run = &self.gateways.runs[&run_id];
                run.has_ended(id)
                    || (run.identity.is_none() || run.is_downgraded)
                        && !reported_ids.contains(&(run_id, id))
            };
            if let Some(partner_id) = source.partner_id.take_if(|_| has_ended(source.id)) {
                source.id = partner_id;
            }
            let (run_id @ (endpoint, _), id) = source.id;
            let run = self.gateways.runs.get_mut(&run_id).expect("an open alarm keeps its run");
            if run.has_ended(id) || store.is_endpoint_removed(endpoint) {
                ended_ids.push(first_id);
            // Without a summary, there is no other sign of a gateway's restart.
            } else if (run.identity.is_none() || run.is_downgraded)
                && !reported_ids.contains(&source.id)
                && store.iter_home_reports(endpoint).next().is_some()
            {
                run.unlisted_ids.insert(id);
                ended_ids.push(first_id);
            }
        }
        ended_ids.into_iter().for_each(|id| self.clear_gateway_alarm(id));
    }

    /// Raises the alarm of a cut list for the runs whose lists only the relays have cut.
    fn update_overflow_alarms(&mut self, store: &Store) {
        let sources = self.gateways.sources.values();
        let overflows = sources.filter(|source| source.alarm.kind == OVERFLOW_ALARM_KIND);
        let announced_runs = BTreeSet::from_iter(overflows.map(|source| source.id.0));
        let states = self.gateways.runs.iter().map(|(&id, run)| (id, run.has_unknown_alarms()));
        for (id, has_unknown_alarms) in Vec::from_iter(states) {
            if !has_unknown_alarms || store.is_endpoint_removed(id.0) {
                self.clear_alarm(&Key::Overflow(id));
            } else if !announced_runs.contains(&id) {
                let detail =
                    "its relays have no room for all; the gateway's own log has the others";
                self.raise_alarm(
                    store,
                    &Key::Overflow(id),
                    &Condition::new(Severity::Critical, detail),
                );
            }
        }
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
        let severity = if alarm.is_warning() { Severity::Warning } else { Severity::Critical };
        let detail = match &*alarm.device {
            "" => alarm.detail.clone(),
            device => format!("{device}: {}", alarm.detail),
        };
        let key = Key::Gateway(id);
        let (_, source, _) = key.describe(store);
        self.insert_alarm(&key, (&alarm.kind, source, alarm.service.clone()), severity, detail);
        self.gateways.sources.insert(id, Source { id, alarm: alarm.clone(), partner_id: None });
    }

    fn clear_gateway_alarm(&mut self, id: OccurrenceId) {
        self.gateways.sources.remove(&id);
        self.clear_alarm(&Key::Gateway(id));
    }
}
