//! The route searches for opens, repairs and moves.

mod outdated_bound;

use std::cell::Cell;
use std::sync::Arc;

use flatwire_admission::{
    ClientHomes, Ledger, MoveCandidates, Outages, Placement, Purpose, Repair, SoleHome,
    check_changed_bound, find_fallback_repair, find_home_move, find_idle_repair, find_moves,
    find_placement_from, find_planned_repair, find_repair_for_clients, keeps_homes_in_service,
    needs_client_homes, needs_repair, reuse_routes, try_find_placement,
};
use flatwire_model::{
    Circuit, DirectedLinkId, FlowClass, FlowSpec, FlowState, Grant, Leg, Refusal, Route,
    assess_flow,
};

use self::outdated_bound::search_within_present_delay;
use super::claims::{
    find_claimed_repair, find_complete_return, find_interrupting_repair, obstructs_return,
    search_within_claim,
};
use super::release::{LINK_OUTAGE_TIMEOUT_NS, find_release};
use super::route_cache::CachedRoutes;
use crate::ledger::{Standing, has_same_links};

/// An open that awaits its route search.
#[derive(Clone)]
pub(super) struct QueuedOpen {
    pub name: String,
    pub spec: FlowSpec,
    /// One for each client that reaches only one of its two homes.
    pub sole_homes: Vec<SoleHome>,
    pub arrival_ns: u64,
    /// Whether other flows were rerouted for it, so that it waits for their old routes' release.
    pub has_moved_flows: bool,
    /// Whether it is a replacement whose relays have yet to test it against their proxies.
    pub is_frame_check_due: bool,
}

pub(super) enum SearchTask {
    /// With earlier routes that may fit.
    Open(QueuedOpen, Option<Arc<CachedRoutes>>),
    Repair(RepairTask),
}

/// A flow that needs new routes.
pub(super) struct RepairTask {
    pub grant: Arc<Grant>,
    pub clients: ClientHomes,
    /// Set if a relay has reported that the working routes do not serve these clients.
    pub unserved_clients: Option<ClientHomes>,
    /// Decides whether a leg may run on one route between other homes than its working ones.
    pub reduction_clients: ClientHomes,
    pub standing: Standing,
    /// Set if the flow has precomputed routes.
    pub circuit: Option<Box<Circuit>>,
    /// Former routes of `grant` that may still carry messages under larger budgets.
    pub unsettled_routes: Vec<Route>,
    /// The time since the first search failed, if this is a retry.
    pub wait_ns: Option<u64>,
    /// False while the reserved share of each link is kept for trips that wait for a route.
    pub may_use_reserve: bool,
}

/// Why a flow has no repair.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RepairFailure {
    /// A later search may succeed.
    Capacity,
    /// Even idle links offer no route within the bound, until the outages change.
    Topology,
    /// A later search may succeed once a client reaches its other home.
    SoleHome,
    /// The repair leaves a leg one route, whose homes are not known to serve the clients.
    Reduction,
    /// Like `Capacity`, for a trip that may fit once other flows have left this link.
    FullLink(DirectedLinkId),
}

/// A search for reroutes that free capacity.
pub(super) enum MoveTask {
    /// For an open that would otherwise get `refusal`.
    Open { open: QueuedOpen, refusal: Refusal, candidates: Option<MoveCandidates> },
    /// For an admitted trip, whose repair is searched again when the moved flows release their routes.
    Repair { grant: Arc<Grant>, candidates: MoveCandidates },
}

pub(super) enum SearchResult {
    Placed(QueuedOpen, Placement),
    Refused(QueuedOpen, Refusal),
    /// No reroutes free capacity for the open.
    Unmovable(QueuedOpen, Refusal),
    Repaired(Arc<Grant>, Repair),
    Unrepaired(Arc<Grant>, RepairFailure),
    /// A flow lacks protection and capacity, and has no claim, as in a ledger of an earlier release.
    Unclaimed(MissingRoutes),
}

/// The routes that a flow would get on idle links.
#[derive(Clone)]
pub(super) struct MissingRoutes {
    pub grant: Arc<Grant>,
    pub routes: Vec<Route>,
    /// Where `routes` did not fit. New flows leave them capacity only there.
    pub full_directions: Vec<DirectedLinkId>,
}

impl MoveTask {
    pub(crate) fn search_moves(
        self,
        ledger: &mut Ledger,
        outages: &Outages,
        results: &mut Vec<SearchResult>,
    ) {
        let (moves, open_result) = match self {
            Self::Open { open, refusal, candidates } => {
                let moves = candidates
                    .and_then(|candidates| find_moves(ledger, outages, &open.spec, &candidates));
                let result = match moves {
                    Some(_) => {
                        SearchResult::Refused(QueuedOpen { has_moved_flows: true, ..open }, refusal)
                    }
                    None => SearchResult::Unmovable(open, refusal),
                };
                (moves, Some(result))
            }
            Self::Repair { grant, candidates } => {
                (candidates.find_moves_for_repair(ledger, outages, &grant), None)
            }
        };
        let reroutes = (moves.into_iter().flatten())
            .map(|(grant, repair)| SearchResult::from_repair(grant, &Standing::default(), repair));
        results.extend(reroutes.filter(|reroute| reroute.book_routes(ledger).is_ok()));
        results.extend(open_result);
    }
}

impl RepairTask {
    /// Returns `repair` if messages on `unsettled_routes` keep their bound beside its routes. They have
    /// all arrived or expired one bound after its installation.
    fn check_unsettled_routes(&self, ledger: &Ledger, repair: Repair) -> Option<Repair> {
        if self.unsettled_routes.is_empty() {
            return Some(repair);
        }
        let mut joint = Grant { legs: repair.legs.clone(), ..Grant::clone(&self.grant) };
        for (leg, old_leg) in joint.legs.iter_mut().zip(&self.grant.legs) {
            let is_in_leg =
                |old: &&Route| old_leg.routes.iter().any(|route| has_same_links(route, old));
            leg.routes.extend(self.unsettled_routes.iter().filter(is_in_leg).cloned());
        }
        check_changed_bound((ledger.network(), &self.grant), (ledger.network(), &joint)).ok()?;
        Some(Repair { settle_ns: joint.bound_ns, ..repair })
    }

    fn search_routes(&self, ledger: &Ledger, outages: &Outages) -> SearchResult {
        let Self { grant, clients, standing, circuit, wait_ns, may_use_reserve, .. } = self;
        let network = ledger.network();
        // Further searches must not delay the first of other flows.
        let has_time = wait_ns.is_some() || grant.spec.class == FlowClass::Trip;
        let find_planned = |may_change_homes: bool| {
            find_planned_repair(ledger, outages, grant, circuit.as_ref()?, |legs: [&Leg; 2]| {
                clients.allows_replacement(network, outages, grant, legs)
                    && (may_change_homes || keeps_homes_in_service(network, outages, grant, legs))
            })
        };
        let serves_clients = |grant: &Grant, repair: &Repair| {
            (grant.legs.iter().zip(&repair.legs))
                .all(|(old, new)| clients.allows_replacement(network, outages, grant, [old, new]))
        };
        let find_routes = |ledger: &Ledger, grant: &Grant, _: &[Route]| {
            let search = |outages: &Outages| {
                search_within_present_delay(network, grant, |grant| {
                    find_repair_for_clients(ledger, outages, grant, clients, *may_use_reserve)
                })
            };
            let is_complete = |repair: &Repair| {
                !needs_repair(
                    network,
                    outages,
                    &Grant { legs: repair.legs.clone(), ..grant.clone() },
                )
            };
            let repair = search(outages)?;
            let stable =
                outages.exclude_flapping_links(network, &grant.spec, &grant.legs, &repair.added);
            stable.and_then(|stable| search(&stable)).filter(is_complete).or(Some(repair))
        };
        let mut repair = find_planned(*clients == ClientHomes::UNRESTRICTED)
            .or_else(|| {
                // A search could find the single route again that the flow has dropped for its claimed ones.
                let search = |ledger: &Ledger, grant: &Grant, claimed: &[Route]| {
                    find_complete_return(ledger, outages, grant, claimed)
                };
                let has_empty_leg = grant.legs.iter().any(|leg| leg.routes.is_empty());
                has_empty_leg.then(|| search_within_claim(ledger, outages, grant, search))?
            })
            .or_else(|| find_routes(ledger, grant, &[]))
            .or_else(|| search_within_claim(ledger, outages, grant, find_routes))
            .or_else(|| find_planned(true))
            .or_else(|| find_fallback_repair(network, outages, grant, circuit.as_ref()?))
            .or_else(|| {
                let unserved = self.unserved_clients.as_ref().filter(|_| *may_use_reserve)?;
                find_home_move(ledger, outages, grant, unserved)
            });
        let (mut missing_routes, mut full_direction) = (Vec::new(), None);
        let is_reduction_withheld = Cell::new(false);
        let allows_reduction = |legs: [&Leg; 2]| {
            let is_allowed =
                self.reduction_clients.allows_reduction(network, outages, &grant.spec, legs);
            is_reduction_withheld.update(|is_withheld| is_withheld || !is_allowed);
            is_allowed
        };
        if repair.is_none() && has_time {
            let search_idle = |grant: &Grant| find_idle_repair(ledger, outages, grant);
            let Some(idle_repair) = search_within_present_delay(network, grant, search_idle) else {
                return SearchResult::Unrepaired(grant.clone(), RepairFailure::Topology);
            };
            // Other flows move only once the trip's own routes may be dropped.
            if grant.spec.class == FlowClass::Trip && *wait_ns >= Some(LINK_OUTAGE_TIMEOUT_NS) {
                full_direction = ledger.list_full_directions(&grant.spec, &idle_repair.added).pop();
            }
            if !ledger.has_claim(grant.flow)
                && !standing.has_routes()
                && assess_flow(network, grant, |_| true).state != FlowState::Protected
            {
                missing_routes = idle_repair.added;
            }
            // Dropping a standing route frees nothing.
            if *may_use_reserve && !standing.has_routes() {
                let is_allowed = |grant: &Grant, repair: &Repair| {
                    *clients == ClientHomes::Unknown || serves_clients(grant, repair)
                };
                let (wait_ns, is_deferred) =
                    (wait_ns.unwrap_or(0), ledger.has_deferred_routes(grant.flow));
                let search = |ledger: &Ledger, grant: &Grant, claimed: &[Route]| {
                    let serves_leg = |repair: &Repair| is_allowed(grant, repair);
                    find_claimed_repair(ledger, outages, grant, claimed, wait_ns, allows_reduction)
                        .filter(serves_leg)
                        .or_else(|| {
                            find_release(
                                ledger,
                                outages,
                                grant,
                                wait_ns,
                                is_deferred,
                                allows_reduction,
                            )
                            .filter(serves_leg)
                        })
                        .or_else(|| {
                            let may_interrupt =
                                !claimed.is_empty() && !is_deferred && !is_reduction_withheld.get();
                            may_interrupt.then(|| {
                                find_interrupting_repair(ledger, outages, grant, claimed, wait_ns)
                                    .filter(serves_leg)
                            })?
                        })
                };
                repair = match ledger.has_claim(grant.flow) {
                    true => search_within_claim(ledger, outages, grant, search),
                    false => search(ledger, grant, &[]),
                };
            }
        }
        if *clients == ClientHomes::Unknown && needs_client_homes(network, outages, grant) {
            // The homes have not answered in time. The retry waits for them.
            repair = repair.filter(|repair| serves_clients(grant, repair));
        }
        let repair = repair.filter(|repair| !obstructs_return(ledger, outages, grant.flow, repair));
        match repair.and_then(|repair| self.check_unsettled_routes(ledger, repair)) {
            Some(repair) => SearchResult::from_repair(grant.clone(), standing, repair),
            None if is_reduction_withheld.get() => {
                SearchResult::Unrepaired(grant.clone(), RepairFailure::Reduction)
            }
            None if matches!(clients, ClientHomes::Known(homes) if !homes.is_empty())
                && needs_client_homes(network, outages, grant) =>
            {
                SearchResult::Unrepaired(grant.clone(), RepairFailure::SoleHome)
            }
            None if missing_routes.is_empty() => {
                let failure =
                    full_direction.map_or(RepairFailure::Capacity, RepairFailure::FullLink);
                SearchResult::Unrepaired(grant.clone(), failure)
            }
            None => SearchResult::Unclaimed(MissingRoutes {
                grant: grant.clone(),
                full_directions: ledger.list_full_directions(&grant.spec, &missing_routes),
                routes: missing_routes,
            }),
        }
    }
}

impl SearchTask {
    /// Returns the class of an open. Repairs have none.
    pub(crate) fn get_open_class(&self) -> Option<FlowClass> {
        if let Self::Open(open, _) = self { Some(open.spec.class) } else { None }
    }

    pub(crate) fn is_trip(&self) -> bool {
        FlowClass::Trip
            == match self {
                Self::Open(open, _) => open.spec.class,
                Self::Repair(task) => task.grant.spec.class,
            }
    }

    /// Returns whether this repairs a flow other than a trip, for which an earlier search has failed.
    pub(crate) fn is_deferrable_retry(&self) -> bool {
        !self.is_trip() && matches!(self, Self::Repair(RepairTask { wait_ns: Some(_), .. }))
    }

    pub(crate) fn has_cached_routes(&self) -> bool {
        matches!(self, Self::Open(_, Some(_)))
    }

    /// Books an open on its cached routes, if it has some and they fit.
    pub(crate) fn book_cached_routes(
        &self,
        ledger: &mut Ledger,
        outages: &Outages,
    ) -> Option<SearchResult> {
        let Self::Open(open, Some(cached)) = self else { return None };
        let clients = ClientHomes::Known(open.sole_homes.clone());
        let placement =
            reuse_routes(ledger, outages, &open.spec, &clients, cached.take_routes(ledger)?)?;
        let result = SearchResult::Placed(open.clone(), placement);
        result.book_routes(ledger).is_ok().then_some(result)
    }

    pub(crate) fn search_routes(&self, ledger: &Ledger, outages: &Outages) -> SearchResult {
        match self {
            Self::Open(open, _) => {
                let clients = ClientHomes::Known(open.sole_homes.clone());
                match find_placement_from(ledger, outages, &open.spec, &clients) {
                    Ok(placement) => {
                        let (network, routes) = (ledger.network(), placement.iter_routes());
                        let stable =
                            outages.exclude_flapping_links(network, &open.spec, &[], routes);
                        let detour = stable.and_then(|stable| {
                            try_find_placement(ledger, &stable, &open.spec, &clients)
                        });
                        SearchResult::Placed(open.clone(), detour.unwrap_or(placement))
                    }
                    Err(refusal) => self.create_failure(refusal),
                }
            }
            Self::Repair(task) => task.search_routes(ledger, outages),
        }
    }

    /// Books `candidate`, which was found on a snapshot, or searches again if it no longer fits.
    pub(crate) fn book_candidate(
        &self,
        ledger: &mut Ledger,
        outages: &Outages,
        candidate: SearchResult,
    ) -> SearchResult {
        if candidate.book_routes(ledger).is_ok() {
            return candidate;
        }
        let result = self.search_routes(ledger, outages);
        result.book_routes(ledger).map_or_else(|refusal| self.create_failure(refusal), |()| result)
    }

    fn create_failure(&self, refusal: Refusal) -> SearchResult {
        match self {
            Self::Open(open, _) => SearchResult::Refused(open.clone(), refusal),
            Self::Repair(task) => {
                SearchResult::Unrepaired(task.grant.clone(), RepairFailure::Capacity)
            }
        }
    }
}

impl SearchResult {
    /// A repair can replace a route by an equal one. The applied ledger neither books nor releases
    /// that route, so the speculative ledger must not book it either.
    fn from_repair(grant: Arc<Grant>, standing: &Standing, mut repair: Repair) -> Self {
        if repair.legs == grant.legs {
            return Self::Unrepaired(grant, RepairFailure::Capacity);
        }
        repair.added = standing.list_added_routes(&grant, &repair.legs);
        Self::Repaired(grant, repair)
    }

    pub(crate) fn book_routes(&self, ledger: &mut Ledger) -> Result<(), Refusal> {
        match self {
            Self::Placed(open, placement) => {
                let routes = placement.legs.iter().flat_map(|leg| &leg.routes);
                ledger.book_routes(&open.spec, routes, Purpose::Setup)
            }
            Self::Repaired(grant, repair) => ledger.book_repair(grant, repair),
            Self::Refused(..)
            | Self::Unmovable(..)
            | Self::Unrepaired(..)
            | Self::Unclaimed(..) => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use flatwire_admission::{check_bound, find_placement, find_repair};
    use flatwire_model::{FlowId, NS_PER_MS, Protection, RelayId};

    use super::super::job::tests::create_mesh;
    use super::*;

    #[test]
    fn repair_without_the_answers_of_the_homes_keeps_each_working_route() {
        let (mut network, spec) = create_mesh();
        for (endpoint, home) in Arc::make_mut(&mut network).endpoints.iter_mut().zip([2, 3]) {
            endpoint.home_relays.push(RelayId(home));
        }
        let ledger = Ledger::new(network.clone());
        let placement = find_placement(&ledger, &Outages::default(), &spec).unwrap();
        let mut grant = placement.into_grant(FlowId(1), String::new(), spec);
        // Both routes end at one home while the other is down, beside a standby route.
        let failed = &grant.legs[0].routes[0];
        let (egress, direction) = (failed.egress, failed.paths[0].hops[0].direction);
        let mut outages = Outages::default();
        outages.relays.insert(egress);
        outages.recent_relays.insert(egress);
        outages.directions.extend(
            network.get_relay(egress).ports.iter().flat_map(|&port| [port, port.to_reverse()]),
        );
        grant.legs = find_repair(&ledger, &outages, &grant).unwrap().legs;
        assert_eq!(grant.legs[0].routes.len(), 3);
        // That home returns without the link of the standby route.
        let outages = Outages {
            directions: [direction, direction.to_reverse()].into(),
            ..Outages::default()
        };
        for (clients, is_repaired) in
            [(ClientHomes::UNRESTRICTED, true), (ClientHomes::Unknown, false)]
        {
            let task = RepairTask {
                grant: Arc::new(grant.clone()),
                clients,
                unserved_clients: None,
                reduction_clients: ClientHomes::Unknown,
                standing: Standing::default(),
                circuit: None,
                unsettled_routes: Vec::new(),
                wait_ns: None,
                may_use_reserve: true,
            };
            let result = task.search_routes(&ledger, &outages);
            assert_eq!(matches!(result, SearchResult::Repaired(..)), is_repaired);
        }
    }

    #[test]
    fn flow_without_time_for_the_reverse_cells_gets_an_equal_path() {
        for protection in [Protection::None, Protection::Full] {
            let (network, spec) = create_mesh();
            let (ledger, mut spec) = (
                Ledger::new(network.clone()),
                FlowSpec {
                    protection,
                    class: FlowClass::Trip,
                    max_message_bytes: 32,
                    burst_messages: 1,
                    ..spec
                },
            );
            // The first link joins the two home relays.
            let mut outages = Outages::default();
            outages.directions.extend(network.iter_directions().take(2));
            spec.deadline_ns = NS_PER_MS;
            let placement = loop {
                match find_placement(&ledger, &outages, &spec) {
                    Ok(placement) => break placement,
                    Err(_) => spec.deadline_ns += NS_PER_MS / 100,
                }
            };
            let mut grant = placement.into_grant(FlowId(1), String::new(), spec);
            let refusal = check_bound(&network, &Grant { bound_ns: 0, ..grant.clone() });
            let Err(Refusal::Deadline { least_feasible_ns }) = refusal else { unreachable!() };
            (grant.bound_ns, grant.spec.deadline_ns) = (least_feasible_ns, least_feasible_ns);
            outages.directions.insert(grant.legs[0].routes[0].paths[0].hops[0].direction);
            assert_eq!(find_repair(&ledger, &outages, &grant), None);
            let task = RepairTask {
                grant: Arc::new(grant.clone()),
                clients: ClientHomes::Unknown,
                unserved_clients: None,
                reduction_clients: ClientHomes::Unknown,
                standing: Standing::default(),
                circuit: None,
                unsettled_routes: Vec::new(),
                wait_ns: None,
                may_use_reserve: true,
            };
            let SearchResult::Repaired(_, repair) = task.search_routes(&ledger, &outages) else {
                panic!("the flow with protection {protection} has no repair")
            };
            let repaired = Grant { legs: repair.legs, ..grant.clone() };
            assert!(!needs_repair(&network, &outages, &repaired));
            assert_eq!(check_changed_bound((&network, &grant), (&network, &repaired)), Ok(()));
        }
    }
}
