//! Decides whether a delivery was owed, that is, whether a route is known to have survived.

use std::ops::Range;

use super::NS_PER_S;
use super::faults::{Cause, Element};
use super::flows::FlowAudit;
use super::input::{Event, Protection};
use super::records::Grant;
use super::routes::Path;

/// Time within which link state, flow state and client connections reflect a fault or its end.
pub(super) const CONVERGENCE_NS: u64 = NS_PER_S;

/// What is known about the routes from a flow's source to one destination.
pub(super) struct LegSurvival<'a> {
    audit: &'a FlowAudit<'a>,
    grant: &'a Grant,
    paths: &'a [Path],
    endpoints: [usize; 2],
    /// Until this time, a route of `admissions.csv` had met no fault, nor had its replacement.
    pub intact_until_ns: u64,
}

impl<'a> LegSurvival<'a> {
    pub(crate) fn new(audit: &'a FlowAudit<'a>, grant: &'a Grant, leg_index: usize) -> Self {
        let leg = &grant.legs[leg_index];
        let iter_failures_ns = |counts_light_loss| {
            leg.paths.iter().map(move |path| find_first_failure_ns(audit, path, counts_light_loss))
        };
        let one_route_ns = iter_failures_ns(true).max().filter(|_| leg.is_unsplit);
        let all_paths_ns = iter_failures_ns(grant.protection == Protection::None).min();
        Self {
            audit,
            grant,
            paths: &leg.paths,
            endpoints: [audit.flow.source, audit.flow.destinations[leg_index]],
            intact_until_ns: one_route_ns
                .max(all_paths_ns)
                .unwrap_or(0)
                .min(find_reroute_limit_ns(audit, grant)),
        }
    }

    /// Returns whether a message that was offered at `offered_ns` had to arrive within the bound.
    pub(crate) fn is_owed(&self, offered_ns: u64) -> bool {
        let end_ns =
            offered_ns.saturating_add(self.grant.bound_ns + self.audit.auditor.clock_error_ns);
        let window_ns = offered_ns.saturating_sub(CONVERGENCE_NS)..end_ns;
        let is_impaired =
            |&index: &usize| self.audit.timeline.is_impaired(Element::Endpoint(index), &window_ns);
        !self.endpoints.iter().any(is_impaired)
            && (end_ns < self.intact_until_ns || self.has_replacement_route(offered_ns, &window_ns))
    }

    /// Returns whether a route was intact to the end, and had no link that the relays had to take
    /// out of service for its latency at `time_ns`.
    pub(crate) fn has_usable_route(&self, time_ns: u64) -> bool {
        let window_ns = time_ns.saturating_sub(CONVERGENCE_NS)..time_ns;
        let is_slow =
            |&link: &usize| self.audit.timeline.is_impaired(Element::RoundTrip(link), &window_ns);
        self.intact_until_ns == u64::MAX
            && self.paths.iter().any(|path| {
                find_first_failure_ns(self.audit, path, false) == u64::MAX
                    && !path.links.iter().any(is_slow)
            })
    }

    /// Clients do not see replacement routes, but the state that was reported to the sender implies one.
    fn has_replacement_route(&self, offered_ns: u64, window_ns: &Range<u64>) -> bool {
        let FlowAudit { timeline, auditor, .. } = self.audit;
        if timeline.has_partial_failure(window_ns) {
            return self.survives_partial_failures(offered_ns, window_ns);
        }
        let changes = &timeline.network_changes;
        let [start, end] = [window_ns.start, window_ns.end]
            .map(|limit_ns| changes.partition_point(|(time_ns, _)| *time_ns < limit_ns));
        match changes[start..end] {
            [] => self.audit.get_state(offered_ns) != Event::Down,
            [(crash_ns, Some(relay))] => {
                let has_other_home =
                    |&index: &usize| auditor.scenario.endpoints[index].home_relays != [relay];
                self.grant.protection != Protection::None
                    && self.audit.record.decided_ns < crash_ns
                    && self.audit.get_state(crash_ns.min(offered_ns)) == Event::Protected
                    && self.endpoints.iter().all(has_other_home)
                    && changes[..start]
                        .last()
                        .is_none_or(|last| last.0 + CONVERGENCE_NS <= crash_ns)
            }
            _ => false,
        }
    }

    /// Whatever the routes of a protected flow are, one of them avoids a single impaired relay or
    /// link, and the two together survive light loss on any number of links.
    fn survives_partial_failures(&self, offered_ns: u64, window_ns: &Range<u64>) -> bool {
        let FlowAudit { timeline, auditor, .. } = self.audit;
        let is_only_failure = |element: Element| {
            (timeline.iter_partial_failures(window_ns))
                .chain(timeline.iter_light_losses(window_ns))
                .all(|other| other == element)
        };
        let has_working_home = |&index: &usize| {
            let mut homes = auditor.scenario.endpoints[index].home_relays.iter();
            homes.any(|&home| !timeline.is_impaired(Element::Relay(home), window_ns))
        };
        self.grant.protection != Protection::None
            && self.audit.get_state(offered_ns) == Event::Protected
            && !timeline.has_topology_change(window_ns)
            && timeline.iter_partial_failures(window_ns).next().is_none_or(is_only_failure)
            && self.endpoints.iter().all(has_working_home)
    }
}

/// Returns when `path` was first impaired, ignoring what had converged before the flow's request.
fn find_first_failure_ns(audit: &FlowAudit<'_>, path: &Path, counts_light_loss: bool) -> u64 {
    let since_ns = audit.record.requested_ns.saturating_sub(CONVERGENCE_NS);
    let relays = path.relays.iter().copied().map(Element::Relay);
    relays
        .chain(path.links.iter().copied().map(Element::Link))
        .flat_map(|element| audit.timeline.get_impairments(element))
        .filter(|impairment| impairment.time_ns.end >= since_ns)
        .filter(|impairment| {
            counts_light_loss || !matches!(impairment.cause, Cause::LightLoss { .. })
        })
        .map(|impairment| impairment.time_ns.start)
        .min()
        .unwrap_or(u64::MAX)
}

/// Returns the earliest time at which a fault can have met a route that replaced a working one.
/// The first fault of the flow's own routes does not count, since the planner routed around it.
fn find_reroute_limit_ns(audit: &FlowAudit<'_>, grant: &Grant) -> u64 {
    let Some(reroute_ns) = audit.record.first_reroute_ns else { return u64::MAX };
    let window_ns = reroute_ns.saturating_sub(CONVERGENCE_NS)..reroute_ns;
    if audit.timeline.has_partial_failure(&window_ns) {
        return reroute_ns;
    }
    let paths = grant.legs.iter().flat_map(|leg| &leg.paths);
    let cause_ns = paths.map(|path| find_first_failure_ns(audit, path, true)).min();
    let mut faults_ns = audit.timeline.network_changes.iter().map(|(time_ns, _)| *time_ns);
    let is_other = |&time_ns: &u64| {
        time_ns >= reroute_ns || time_ns >= window_ns.start && Some(time_ns) != cause_ns
    };
    faults_ns.find(is_other).map_or(u64::MAX, |time_ns| time_ns.max(reroute_ns))
}
