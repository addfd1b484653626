//! Checks the admission and the state changes of one flow.

use super::faults::{Cause, Element, FaultTimeline};
use super::input::{Event, Flow, Protection};
use super::owed::{CONVERGENCE_NS, LegSurvival};
use super::records::{FlowRecord, Grant, HistoryAuditor};
use super::statistics::Statistics;
use super::violation::{ViolationKind, Violations};

/// One flow with the context that its checks need.
pub(super) struct FlowAudit<'a> {
    pub auditor: &'a HistoryAuditor<'a>,
    pub timeline: &'a FaultTimeline,
    pub replay_start_ns: u64,
    pub flow: &'a Flow,
    pub record: &'a FlowRecord,
}

impl FlowAudit<'_> {
    /// Returns the last state that the sender saw before `time_ns`.
    pub(crate) fn get_state(&self, time_ns: u64) -> Event {
        let changes = &self.record.state_changes;
        let count = changes.partition_point(|(change_ns, _)| *change_ns < time_ns);
        changes[..count].last().map_or(Event::Protected, |(_, state)| *state)
    }

    /// Returns one entry for each destination, or none if the flow was not admitted.
    pub(crate) fn analyze_legs(&self) -> Vec<LegSurvival<'_>> {
        let Some(grant) = &self.record.grant else { return Vec::new() };
        (0..grant.legs.len()).map(|index| LegSurvival::new(self, grant, index)).collect()
    }

    /// Returns whether all home relays of the source, or of a destination, were crashed at `time_ns`.
    pub(crate) fn has_lost_all_homes(&self, time_ns: u64) -> bool {
        let is_crashed = |&relay: &usize| {
            let mut impairments = self.timeline.get_impairments(Element::Relay(relay)).iter();
            impairments.any(|other| other.cause == Cause::Crash && other.time_ns.contains(&time_ns))
        };
        let mut endpoints = std::iter::once(&self.flow.source).chain(&self.flow.destinations);
        endpoints
            .any(|&index| self.auditor.scenario.endpoints[index].home_relays.iter().all(is_crashed))
    }

    pub(crate) fn check_flow(&self, violations: &mut Violations, statistics: &mut Statistics<'_>) {
        let FlowRecord { requested_ns, decided_ns, is_refused, ref grant, .. } = *self.record;
        let name = &self.flow.name;
        if !self.record.has_admission_row {
            violations.add(ViolationKind::MissingAdmission, || format!("flow {name}"));
        }
        let latency_ns =
            (self.flow.open_time_ns > 0).then(|| decided_ns.saturating_sub(requested_ns));
        statistics.refusal_latencies_ns.extend(latency_ns.filter(|_| is_refused));
        statistics.setup_latencies_ns.extend(latency_ns.filter(|_| grant.is_some()));
        let class = statistics.get_class_mut(&self.flow.class);
        class.report.flow_count += 1;
        class.report.refused_flow_count += u64::from(is_refused);
        let Some(grant) = grant else { return };
        class.report.admitted_flow_count += 1;
        if grant.protection == Protection::Full {
            let is_lost = self.get_state(u64::MAX) != Event::Protected;
            let was_restored = self.iter_restoration_times_ns().next().is_some();
            class.report.fully_protected_flow_count += 1;
            class.report.lost_protection_flow_count += u64::from(is_lost || was_restored);
            class.report.permanently_lost_protection_flow_count += u64::from(is_lost);
        }
        if class.report.admitted_flow_count == 1 || grant.bound_ns < class.report.min_bound_ns {
            class.report.min_bound_ns = grant.bound_ns;
        }
        class.report.max_bound_ns = class.report.max_bound_ns.max(grant.bound_ns);
        class.restoration_times_ns.extend(self.iter_restoration_times_ns());

        let final_state = self.flow.close_time_ns.is_none().then(|| self.get_state(u64::MAX));
        class.report.unrestored_flow_count +=
            u64::from(final_state.is_some_and(|state| state != Event::Protected));
        class.report.down_flow_count +=
            u64::from(final_state == Some(Event::Down) && !self.has_lost_all_homes(u64::MAX - 1));
        if final_state == Some(Event::Down)
            && let Some(&(down_ns, _)) = self.record.state_changes.last()
            && self.analyze_legs().iter().all(|leg| leg.has_usable_route(down_ns))
        {
            violations.add(ViolationKind::DroppedFlow, || {
                let down_s = down_ns.saturating_sub(self.replay_start_ns) as f64 / 1e9;
                format!("flow {name} ended down, from {down_s:.3} s on")
            });
        }
        if self.lacks_protection(grant) && !self.was_rerouted_before_answer() {
            violations.add(ViolationKind::RoutesNotDisjoint, || {
                format!(
                    "the paths {} of flow {name} lack protection {:?}; its state was {:?}",
                    self.format_paths(grant),
                    grant.protection,
                    self.get_state(decided_ns.saturating_add(1))
                )
            });
        }
        let mut outages = self.timeline.get_impairments(Element::Quorum).iter();
        if outages
            .any(|outage| outage.time_ns.start < requested_ns && decided_ns < outage.time_ns.end)
        {
            violations.add(ViolationKind::MinorityGrant, || {
                format!("flow {name} was granted at {decided_ns} ns")
            });
        }
    }

    fn format_paths(&self, grant: &Grant) -> String {
        let get_name = |&relay: &usize| &*self.auditor.scenario.relays[relay].name;
        let paths = grant.legs.iter().flat_map(|leg| &leg.paths);
        Vec::from_iter(paths.map(|path| Vec::from_iter(path.relays.iter().map(get_name)).join(">")))
            .join("|")
    }

    fn lacks_protection(&self, grant: &Grant) -> bool {
        let mut legs = grant.legs.iter().filter(|leg| !leg.paths.is_empty());
        grant.protection != Protection::None
            && legs.any(|leg| {
                !leg.is_protected || leg.unused_homes.iter().any(|&home| self.was_available(home))
            })
    }

    /// Returns whether a fault changed the routes between the grant and its answer. The state that
    /// came with the answer then supersedes the paths. The repair of a circuit can precede the first
    /// recorded fault, so a state that reports the lack of protection suffices there.
    fn was_rerouted_before_answer(&self) -> bool {
        let FlowRecord { decided_ns, first_reroute_ns, .. } = *self.record;
        let first_change = self.timeline.network_changes.first();
        let is_reported = self.get_state(decided_ns.saturating_add(1)) != Event::Protected;
        first_reroute_ns == Some(decided_ns)
            && (first_change.is_some_and(|(time_ns, _)| *time_ns < decided_ns)
                || self.flow.is_standing && is_reported)
    }

    /// Returns whether `relay` and all its links worked while the flow was being admitted.
    fn was_available(&self, relay: usize) -> bool {
        let time_ns =
            self.record.requested_ns.saturating_sub(CONVERGENCE_NS)..self.record.decided_ns;
        let links = self.auditor.scenario.links.iter().enumerate();
        let links = links
            .filter(|(_, link)| link.relays.contains(&relay))
            .map(|(index, _)| Element::Link(index));
        links
            .chain([Element::Relay(relay)])
            .all(|element| !self.timeline.is_impaired(element, &time_ns))
    }

    fn iter_restoration_times_ns(&self) -> impl Iterator<Item = u64> {
        let mut failure_ns = None;
        // A flow can be briefly `down` while it opens, which is no failure.
        let changes = self.record.state_changes.iter();
        changes.filter(|change| change.0 >= self.replay_start_ns).filter_map(
            move |&(time_ns, state)| {
                if state == Event::Protected {
                    return failure_ns.take().map(|failure_ns| time_ns.saturating_sub(failure_ns));
                }
                let changes = &self.timeline.network_changes;
                let last_fault =
                    changes[..changes.partition_point(|change| change.0 <= time_ns)].last();
                let cause = last_fault.filter(|(fault_ns, _)| time_ns - fault_ns < CONVERGENCE_NS);
                failure_ns.get_or_insert(cause.map_or(time_ns, |(fault_ns, _)| *fault_ns));
                None
            },
        )
    }
}
