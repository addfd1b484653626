//! Converts the faults of a run to the intervals in which each element was impaired.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::ops::Range;

use super::input::{Fault, Scenario};
use super::intervals::{IntervalSet, has_overlap};
use super::report::RelayOutage;
use super::routes::Topology;

/// Largest clock rate error under which a relay still owes its bound.
const MAX_DRIFT_PPM: f64 = 100.0;
/// Largest loss rate at which two routes together still owe a delivery.
const MAX_LIGHT_LOSS_RATE: f64 = 1e-3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Element {
    Relay(usize),
    Link(usize),
    /// The round trip of a link, as a probe outside the overlay measured it. It excuses no miss.
    RoundTrip(usize),
    Endpoint(usize),
    /// A majority of the planners.
    Quorum,
}

impl Element {
    fn is_in_network(self) -> bool {
        matches!(self, Self::Relay(_) | Self::Link(_))
    }
}

/// A cause of impairment. `sender` is the relay at which a link direction starts.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Cause {
    Crash,
    Cut {
        group: String,
    },
    Pause,
    /// An endpoint runs but has no connection to its relays.
    Disconnection,
    Drift,
    Latency {
        sender: usize,
    },
    Loss {
        sender: usize,
    },
    LightLoss {
        sender: usize,
    },
}

pub(super) struct Impairment {
    pub cause: Cause,
    pub time_ns: Range<u64>,
}

type ElementIntervals = BTreeMap<Element, IntervalSet>;

fn iter_overlapping(
    intervals: &ElementIntervals,
    time_ns: &Range<u64>,
) -> impl Iterator<Item = Element> {
    intervals.iter().filter(|(_, set)| set.has_overlap(time_ns)).map(|(element, _)| *element)
}

/// The faults of a run, on the history's clock.
#[derive(Default)]
pub(super) struct FaultTimeline {
    impairments: BTreeMap<Element, Vec<Impairment>>,
    /// The index in `impairments` of each one that has not ended.
    open_impairments: BTreeMap<(Element, Cause), usize>,
    /// The union of each element's `impairments`.
    impaired_times: ElementIntervals,
    /// Each fault of a relay or link in time order, with the relay if it is the crash of just one.
    pub network_changes: Vec<(u64, Option<usize>)>,
    /// The times of crashes, restarts, cuts and restorations, in order.
    topology_changes_ns: Vec<u64>,
    /// When a relay or link was impaired but possibly in service, light loss apart.
    partial_failures: ElementIntervals,
    light_losses: ElementIntervals,
    /// The times of relay crashes, site crashes and cuts, in order.
    pub crash_times_ns: Vec<u64>,
    pub first_planner_fault_ns: Option<u64>,
    /// The first fault that harms a planner, unlike a recovery or a copy of its disk.
    pub first_planner_outage_ns: Option<u64>,
    /// The planners that are known to be crashed (`true`) or partitioned (`false`).
    failed_planners: BTreeSet<(usize, bool)>,
}

impl FaultTimeline {
    pub(crate) fn new(
        topology: &Topology<'_>,
        rows: &[(u64, String)],
        replay_start_ns: u64,
    ) -> Self {
        let mut timeline = Self::default();
        for (index, link) in topology.scenario.links.iter().enumerate() {
            for sender in link.relays {
                timeline.set_loss_rate(index, sender, link.loss_rate, 0);
            }
        }
        for fault in merge_faults(&topology.scenario.faults, rows, replay_start_ns) {
            if fault.action.contains("planner") {
                timeline.apply_planner_fault(&topology.scenario.planners, &fault);
            } else if fault.action.contains("endpoint") {
                let mut endpoints = topology.scenario.endpoints.iter();
                if let Some(index) = endpoints.position(|endpoint| endpoint.name == fault.target) {
                    timeline.add_interruption(Element::Endpoint(index), &fault);
                }
            } else {
                timeline.apply_network_fault(topology, &fault);
            }
        }
        timeline.partial_failures = timeline.merge_impairments(|element, cause| {
            element.is_in_network()
                && matches!(
                    cause,
                    Cause::Pause | Cause::Drift | Cause::Latency { .. } | Cause::Loss { .. }
                )
        });
        timeline.impaired_times = timeline.merge_impairments(|_, _| true);
        timeline.light_losses =
            timeline.merge_impairments(|_, cause| matches!(cause, Cause::LightLoss { .. }));
        timeline
    }

    pub(crate) fn get_impairments(&self, element: Element) -> &[Impairment] {
        self.impairments.get(&element).map_or(&[], Vec::as_slice)
    }

    /// Returns whether `element` was impaired at any time in `time_ns`.
    pub(crate) fn is_impaired(&self, element: Element, time_ns: &Range<u64>) -> bool {
        self.impaired_times.get(&element).is_some_and(|set| set.has_overlap(time_ns))
    }

    /// Returns whether `element` was paused at any time in `time_ns`.
    pub(crate) fn is_paused(&self, element: Element, time_ns: &Range<u64>) -> bool {
        let mut impairments = self.get_impairments(element).iter();
        impairments.any(|other| other.cause == Cause::Pause && has_overlap(&other.time_ns, time_ns))
    }

    /// Returns whether any relay or link was paused, drifting, slow or lossy in `time_ns`.
    pub(crate) fn has_partial_failure(&self, time_ns: &Range<u64>) -> bool {
        self.iter_partial_failures(time_ns).chain(self.iter_light_losses(time_ns)).next().is_some()
    }

    /// Iterates over the relays and links that were paused, drifting, slow or lossy in `time_ns`,
    /// light loss apart.
    pub(crate) fn iter_partial_failures(
        &self,
        time_ns: &Range<u64>,
    ) -> impl Iterator<Item = Element> {
        iter_overlapping(&self.partial_failures, time_ns)
    }

    /// Iterates over the links that had any loss in `time_ns`.
    pub(crate) fn iter_light_losses(&self, time_ns: &Range<u64>) -> impl Iterator<Item = Element> {
        iter_overlapping(&self.light_losses, time_ns)
    }

    /// Returns whether a relay crashed or restarted, or a link was cut or restored, in `time_ns`.
    pub(crate) fn has_topology_change(&self, time_ns: &Range<u64>) -> bool {
        let index = self.topology_changes_ns.partition_point(|&ns| ns < time_ns.start);
        self.topology_changes_ns.get(index).is_some_and(|&ns| ns <= time_ns.end)
    }

    /// Lists the intervals in which a relay was crashed or paused.
    pub(crate) fn list_relay_outages(&self, scenario: &Scenario) -> Vec<RelayOutage> {
        let outages = scenario.relays.iter().enumerate().flat_map(|(index, relay)| {
            (self.get_impairments(Element::Relay(index)).iter())
                .filter(|impairment| matches!(impairment.cause, Cause::Crash | Cause::Pause))
                .map(|impairment| RelayOutage {
                    relay: relay.name.clone(),
                    time_ns: impairment.time_ns.clone(),
                })
        });
        outages.collect()
    }

    fn set_impaired(&mut self, element: Element, cause: Cause, is_impaired: bool, time_ns: u64) {
        let impairments = self.impairments.entry(element).or_default();
        match (self.open_impairments.entry((element, cause.clone())), is_impaired) {
            (Entry::Vacant(entry), true) => {
                entry.insert(impairments.len());
                impairments.push(Impairment { cause, time_ns: time_ns..u64::MAX });
            }
            (Entry::Occupied(entry), false) => impairments[entry.remove()].time_ns.end = time_ns,
            _ => {}
        }
    }

    fn add_interruption(&mut self, element: Element, fault: &Fault) {
        let time_ns = fault.time_ns..fault.time_ns.saturating_add((fault.value * 1e6) as u64);
        let impairments = self.impairments.entry(element).or_default();
        let cause =
            if fault.action.starts_with("pause") { Cause::Pause } else { Cause::Disconnection };
        impairments.push(Impairment { cause, time_ns });
    }

    fn set_loss_rate(&mut self, link: usize, sender: usize, loss_rate: f64, time_ns: u64) {
        let link = Element::Link(link);
        self.set_impaired(link, Cause::LightLoss { sender }, loss_rate > 0.0, time_ns);
        self.set_impaired(link, Cause::Loss { sender }, loss_rate > MAX_LIGHT_LOSS_RATE, time_ns);
    }

    fn apply_network_fault(&mut self, topology: &Topology<'_>, fault: &Fault) {
        let Fault { time_ns, ref target, value, .. } = *fault;
        let (scenario, action) = (topology.scenario, fault.action.as_str());
        let is_crash = matches!(action, "crash_relay" | "crash_site" | "cut_group");
        let relay = topology.find_relay(target);
        let direction = topology.parse_path(target).filter(|path| path.links.len() == 1);
        self.network_changes.push((time_ns, relay.filter(|_| action == "crash_relay")));
        self.crash_times_ns.extend(is_crash.then_some(time_ns));
        let is_recovery = matches!(action, "restart_relay" | "restart_site" | "restore_group");
        self.topology_changes_ns.extend((is_crash || is_recovery).then_some(time_ns));
        match (action, relay.map(Element::Relay), direction) {
            ("crash_relay" | "restart_relay", Some(relay), _) => {
                self.set_crashed(relay, is_crash, time_ns);
            }
            ("pause_relay_ms", Some(relay), _) => self.add_interruption(relay, fault),
            ("set_clock_drift_ppm", Some(relay), _) => {
                self.set_impaired(relay, Cause::Drift, value.abs() > MAX_DRIFT_PPM, time_ns);
            }
            ("crash_site" | "restart_site", ..) => {
                let relays = scenario.relays.iter().enumerate();
                for (index, _) in relays.filter(|(_, relay)| relay.site == *target) {
                    self.set_crashed(Element::Relay(index), is_crash, time_ns);
                }
                self.apply_planner_fault(&scenario.planners, fault);
            }
            ("cut_group" | "restore_group", ..) => {
                let links = scenario.links.iter().enumerate();
                for (index, _) in links.filter(|(_, link)| link.shared_risk_groups.contains(target))
                {
                    let cause = Cause::Cut { group: target.clone() };
                    self.set_impaired(Element::Link(index), cause, is_crash, time_ns);
                }
            }
            ("set_loss_rate", _, Some(path)) => {
                self.set_loss_rate(path.links[0], path.relays[0], value, time_ns);
            }
            ("set_latency_ms", _, Some(path)) => {
                let is_slow = (value * 1e6).round() as u64 > path.propagation_ns;
                let cause = Cause::Latency { sender: path.relays[0] };
                self.set_impaired(Element::Link(path.links[0]), cause, is_slow, time_ns);
            }
            ("high_latency_ms", _, Some(path)) => {
                self.network_changes.pop();
                self.add_interruption(Element::RoundTrip(path.links[0]), fault);
            }
            // Any other action, such as a step of the wall clock, excuses nothing.
            _ => drop(self.network_changes.pop()),
        }
    }

    /// Records a crash, or a restart, which also stops a relay that is running.
    fn set_crashed(&mut self, relay: Element, is_crashed: bool, time_ns: u64) {
        self.set_impaired(relay, Cause::Crash, true, time_ns);
        self.set_impaired(relay, Cause::Crash, is_crashed, time_ns);
    }

    /// The leader's identity is unknown, so its failure counts for no planner and its recovery for
    /// every planner.
    fn apply_planner_fault(&mut self, planners: &[String], fault: &Fault) {
        let action = fault.action.as_str();
        let is_failure = matches!(action, "crash_planner" | "partition_planner" | "crash_site");
        let is_crash = !matches!(action, "partition_planner" | "heal_planner");
        for (index, name) in planners.iter().enumerate() {
            let is_selected = fault.target == "all" || fault.target == *name;
            if is_selected || fault.target == "leader" {
                self.first_planner_fault_ns.get_or_insert(fault.time_ns);
                if is_failure
                    || matches!(action, "pause_planner_ms" | "wipe_planner" | "revert_planner_disk")
                {
                    self.first_planner_outage_ns.get_or_insert(fault.time_ns);
                }
                if !is_failure {
                    self.failed_planners.remove(&(index, is_crash));
                } else if is_selected {
                    self.failed_planners.insert((index, is_crash));
                }
            }
        }
        let failed = BTreeSet::from_iter(self.failed_planners.iter().map(|(index, _)| index));
        let has_quorum = planners.len() - failed.len() > planners.len() / 2;
        self.set_impaired(Element::Quorum, Cause::Crash, !has_quorum, fault.time_ns);
    }

    /// Returns the times of the selected impairments, for each element that has any.
    fn merge_impairments(&self, is_selected: fn(Element, &Cause) -> bool) -> ElementIntervals {
        let sets = self.impairments.iter().map(|(&element, impairments)| {
            let selected = impairments.iter().filter(|other| is_selected(element, &other.cause));
            (element, IntervalSet::from_iter(selected.map(|other| other.time_ns.clone())))
        });
        sets.filter(|(_, set)| !set.is_empty()).collect()
    }
}

/// Returns the faults in time order. A planned fault takes the time of its `fault` row, if it has
/// one. A row that matches no planned fault is a fault that was injected from outside.
fn merge_faults(planned: &[Fault], rows: &[(u64, String)], replay_start_ns: u64) -> Vec<Fault> {
    // A row is listed under each of its prefixes that ends with a word.
    let mut row_indices: HashMap<&str, VecDeque<usize>> = HashMap::new();
    for (index, (_, detail)) in rows.iter().enumerate() {
        for end in detail.match_indices(' ').map(|(end, _)| end).chain([detail.len()]) {
            row_indices.entry(&detail[..end]).or_default().push_back(index);
        }
    }
    let mut rows = Vec::from_iter(rows.iter().map(Some));
    let mut faults = Vec::from_iter(planned.iter().map(|fault| {
        let mut indices = row_indices.get_mut(&*format!("{} {}", fault.action, fault.target));
        let row = std::iter::from_fn(|| indices.as_mut()?.pop_front())
            .find_map(|index| rows[index].take());
        let time_ns = row.map_or(replay_start_ns + fault.time_ns, |(time_ns, _)| *time_ns);
        Fault { time_ns, ..fault.clone() }
    }));
    faults.extend(rows.into_iter().flatten().filter_map(|(time_ns, detail)| {
        let (action, rest) = detail.split_once(' ')?;
        let has_value = action.starts_with("set_") || action.ends_with("_ms");
        let (target, value) = if has_value { rest.rsplit_once(' ')? } else { (rest, "0") };
        let (action, target) = (action.to_owned(), target.to_owned());
        Some(Fault { time_ns: *time_ns, action, target, value: value.parse().ok()? })
    }));
    faults.sort_by_key(|fault| fault.time_ns);
    faults
}
