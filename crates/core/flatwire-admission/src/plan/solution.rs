//! The result of one round, and how two results compare.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use flatwire_model::{Circuit, FlowClass, Network};

use super::booking::Booking;
use super::flows::{Role, find_served_site};
use super::hosts::raise_host_limits;
use super::online::replay_setups;
use super::optimizer::Optimizer;
use super::periods::BASE_PERIOD_US;
use super::problem::Problem;
use super::{Outcome, Plan, PlanError, RestorationGap, is_link_limit};
use crate::demand::Traffic;
use crate::ledger::Ledger;
use crate::price::Pricing;
use crate::reserve::compute_reserves;
use crate::search::Placement;
use crate::topology::is_leased;

/// How much a solution admits. Larger is better, and earlier fields matter more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Admissions {
    /// See [`Problem::check_transition`].
    pub transition_checks: [bool; 2],
    /// The flows that the previous plan admitted too: those that stay open, and all. A short-lived
    /// flow's outcome is that of one replay, so no number of them outweighs a permanent flow.
    pub kept_counts: [usize; 2],
    pub trip_count: usize,
    /// The sites that have at least one alarm flow.
    pub alarm_site_count: usize,
    pub alarm_count: usize,
    pub flow_count: usize,
}

/// Schedules, with routes that pass the admission test together.
#[derive(Clone)]
pub(super) struct Solution {
    pub network: Network,
    pub bookings: Vec<Booking>,
    /// By forecast index: the bookings of the standing flows, and a replay of the others.
    pub outcomes: BTreeMap<usize, Outcome>,
    pub gaps: Vec<RestorationGap>,
    pub admissions: Admissions,
    /// The directions that lack capacity for the receipts of kept circuits, which need not pass that test.
    pub receipt_shortfall_count: usize,
}

impl Solution {
    /// Books the flows of `optimizer`. The online flows have no outcomes until [`Self::replay_requests`].
    pub(crate) fn new(optimizer: &mut Optimizer) -> Result<Self, PlanError> {
        let problem = optimizer.problem;
        let (network, bookings, gaps, receipt_shortfall_count) = optimizer.book_flows()?;
        let outcomes = BTreeMap::from_iter(bookings.iter().filter_map(|booking| {
            let spec = &problem.forecast[booking.forecast_index].spec;
            // A trip must not depend on the order of the requests, so it needs room of its own.
            let is_refused_trip = booking.role == Role::Online
                && spec.class == FlowClass::Trip
                && booking.legs.is_err();
            (booking.role == Role::Standing || is_refused_trip).then(|| {
                let bound_ns = Traffic::new(spec, 1).bound_ns;
                (
                    booking.forecast_index,
                    booking.legs.clone().map(|legs| Placement { bound_ns, legs }),
                )
            })
        }));
        let admissions = problem.count_admissions(&network, &outcomes);
        Ok(Self { network, bookings, outcomes, gaps, admissions, receipt_shortfall_count })
    }

    /// Admits the online flows at `requests` that have no outcome yet, as a planner would.
    pub(crate) fn replay_requests(&mut self, problem: &Problem, requests: &[usize]) {
        let Self { network, bookings, outcomes, .. } = self;
        let requests =
            Vec::from_iter(requests.iter().copied().filter(|index| !outcomes.contains_key(index)));
        if requests.is_empty() {
            return;
        }
        let circuits = bookings.iter().filter(|booking| booking.role == Role::Standing).filter_map(
            |booking| {
                Some((
                    &problem.forecast[booking.forecast_index].spec,
                    booking.legs.as_ref().ok()?,
                    &booking.replacements,
                ))
            },
        );
        let pricing = Pricing::new(network, circuits.clone().next().is_some());
        let mut ledger = Ledger::with_pricing(Arc::new(network.clone()), pricing);
        ledger.receipt_loads.build_trees(network);
        // The network does not list the new circuits yet.
        ledger.topology.reserves.get_or_init(|| {
            compute_reserves(
                circuits
                    .clone()
                    .map(|(spec, _, replacements)| (spec.clone(), replacements.clone())),
            )
        });
        for (spec, legs, _) in circuits {
            (ledger.overbook_routes(spec, legs.iter().flat_map(|leg| &leg.routes)))
                .expect("the routes were booked on the same links");
        }
        let report = |count| problem.report_progress("replaying setups", count, requests.len());
        outcomes.extend(replay_setups(ledger, problem.forecast, &requests, report));
        // Only the circuits decide those checks.
        self.admissions = problem.count_outcomes(self.admissions.transition_checks, outcomes);
    }

    /// Iterates over the forecast indices of the flows that are refused for a link.
    pub(crate) fn iter_refused(&self) -> impl Iterator<Item = usize> {
        let is_refused = |outcome: &Outcome| outcome.as_ref().is_err_and(is_link_limit);
        self.outcomes.iter().filter(move |entry| is_refused(entry.1)).map(|entry| *entry.0)
    }

    pub(crate) fn is_admitted(&self, forecast_index: usize) -> bool {
        self.outcomes.get(&forecast_index).is_some_and(Result::is_ok)
    }

    pub(crate) fn admits_all(&self) -> bool {
        self.iter_refused().next().is_none()
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.admits_all()
            && self.receipt_shortfall_count == 0
            && self.count_missing_replacements() == 0
    }

    fn count_missing_replacements(&self) -> usize {
        self.gaps.iter().map(|gap| gap.capacity_limited_count).sum()
    }

    /// Returns the one that admits more, or else has no period below the base period, more capacity for
    /// receipts, more replacement routes or less leased cover.
    pub(crate) fn select_better(self, other: Self) -> Self {
        let [rank, other_rank] = [&self, &other].map(|solution| {
            let network = &solution.network;
            let leased = network.iter_directions().filter(|&id| is_leased(network, id));
            let cover_bps: u64 = leased.map(|id| network.get_schedule(id).wire_bps()).sum();
            let shortfalls =
                (solution.receipt_shortfall_count, solution.count_missing_replacements());
            let mut schedules = network.links.iter().flat_map(|link| link.schedules);
            let has_short_period = schedules.any(|schedule| schedule.period_us < BASE_PERIOD_US);
            (solution.admissions, Reverse((has_short_period, shortfalls, cover_bps)))
        });
        if other_rank > rank { other } else { self }
    }

    pub(crate) fn into_plan(mut self, problem: &Problem) -> Plan {
        self.bookings.sort_by_key(|booking| booking.forecast_index);
        let standing = self.bookings.into_iter().filter(|booking| booking.role == Role::Standing);
        self.network.circuits.set_circuits(standing.filter_map(|booking| {
            let flow = &problem.forecast[booking.forecast_index];
            Some(Circuit {
                legs: booking.legs.ok()?,
                name: flow.name.clone(),
                spec: flow.spec.clone(),
                bound_ns: Traffic::new(&flow.spec, 1).bound_ns,
                replacements: booking.replacements,
            })
        }));
        let outcomes = problem.forecast.iter().enumerate().map(|(index, flow)| {
            let outcome = self.outcomes.remove(&index);
            outcome.unwrap_or_else(|| Err(problem.finder.explain_refusal(&flow.spec)))
        });
        let outcomes = outcomes.collect();
        if problem.options.may_raise_host_limits {
            raise_host_limits(&mut self.network);
        }
        let host_pool = problem.options.host_pool.clone();
        Plan { outcomes, network: self.network, restoration_gaps: self.gaps, host_pool }
    }
}

impl Problem<'_> {
    pub(crate) fn count_admissions(
        &self,
        planned: &Network,
        outcomes: &BTreeMap<usize, Outcome>,
    ) -> Admissions {
        self.count_outcomes(self.check_transition(planned, outcomes), outcomes)
    }

    fn count_outcomes(
        &self,
        transition_checks: [bool; 2],
        outcomes: &BTreeMap<usize, Outcome>,
    ) -> Admissions {
        let admitted = outcomes.iter().filter(|entry| entry.1.is_ok()).map(|entry| *entry.0);
        let iter_specs = |class| {
            let specs = admitted.clone().map(|index| &self.forecast[index].spec);
            specs.filter(move |spec| spec.class == class)
        };
        let alarm_sites =
            iter_specs(FlowClass::Alarm).map(|spec| find_served_site(self.network, spec));
        let kept = admitted.clone().filter(|index| self.kept_indices.contains(index));
        let permanent = kept.clone().filter(|&index| self.forecast[index].close_ns.is_none());
        Admissions {
            transition_checks,
            kept_counts: [permanent.count(), kept.count()],
            trip_count: iter_specs(FlowClass::Trip).count(),
            alarm_site_count: BTreeSet::from_iter(alarm_sites).len(),
            alarm_count: iter_specs(FlowClass::Alarm).count(),
            flow_count: admitted.count(),
        }
    }
}
