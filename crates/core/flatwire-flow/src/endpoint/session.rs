//! One sender session: its claims at the home relays, its policer and the flow's state.

use std::sync::Arc;

use flatwire_model::timing::{CLOCK_DRIFT_PPM, POLICING_TOLERANCE_NS};
use flatwire_model::{FlowHealth, FlowId, FlowState, NS_PER_S, Protection, TokenBucket};
use smallvec::SmallVec;

use super::MAX_HOME_COUNT;
use super::home::Context;
use super::operation::SessionStart;
use super::rank::LocalRank;
use crate::api::{
    AdvertisedReceiver, ClientRequest, FlowInfo, IngressStatus, RequestId, RouteHealth,
};
use crate::clock::ClockOffset;
use crate::timers::{
    DEGRADED_START_TIMEOUT_NS, DOWN_START_TIMEOUT_NS, FORWARDING_TIMEOUT_NS,
    PARTIAL_START_TIMEOUT_NS, SESSION_MARGIN_NS, START_TIMEOUT_NS,
};

/// The burst, and the rate per second, of a flow's `ClientRequest::ReportRejection`.
const MAX_REPORT_COUNT: u32 = 128;

#[derive(Debug)]
pub(super) enum Phase {
    /// These opens complete when the session becomes active, which is due at `timeout_ns`.
    Starting {
        requests: Vec<SessionStart>,
        timeout_ns: u64,
    },
    Active,
    Fenced,
}

#[derive(Debug)]
pub(super) struct Session {
    /// Its `spec` covers that of every open which has returned one of `handles`.
    pub info: Arc<FlowInfo>,
    /// The shortest bound that one of those opens has reported.
    pub reported_bound_ns: u64,
    pub phase: Phase,
    /// The identifiers by which the application knows the session: those that its opens have returned.
    pub handles: SmallVec<[FlowId; 1]>,
    /// The flow of this name on which the session ran before, or runs until it is active here.
    pub predecessor: Option<FlowId>,
    /// The flow of this name on which the session is starting, and will continue.
    pub successor: Option<FlowId>,
    /// A circuit that has replaced the flow, until the session has started there.
    pub replacement: Option<Box<FlowInfo>>,
    pub rank: LocalRank,
    /// Also identifies the session.
    pub first_sequence: u64,
    pub next_sequence: u64,
    pub policer: TokenBucket,
    /// Limits the reports of rejected trips.
    pub report_policer: TokenBucket,
    pub reported_health: FlowHealth,
    /// The highest grant version that a home has reported.
    grant_version: u32,
    /// Each home's latest status on its current connection.
    pub statuses: [Option<IngressStatus>; MAX_HOME_COUNT],
    /// Whether each home has had the flow, on any connection.
    pub was_installed: [bool; MAX_HOME_COUNT],
    /// Whether each home has answered the claim with the present rank, or the other one was asked to tell it.
    pub knows_claim: [bool; MAX_HOME_COUNT],
    /// Whether that other home has yet to report `ClaimForwarded` to the starting session.
    awaits_forwarding: bool,
    /// The latest time at which a home that the client does not reach may have served an earlier session.
    fenced_ns: u64,
    /// Set during a fault: the time of the next request that it calls for.
    pub next_retry_ns: Option<u64>,
    /// The latest result of [`Self::is_probably_closed`]. The planners are asked at once when it turns true.
    pub was_probably_closed: bool,
    /// Whether this core's close of the flow awaits its answer.
    pub is_closing: bool,
    /// The time after which no message of an earlier session can be delivered.
    pub drained_ns: u64,
    /// The largest bound of the name's other flows on which an earlier session may have sent, or 0.
    pub predecessor_bound_ns: u64,
    pub started_ns: u64,
    /// The latest attach that was requested while the flow was down. It shares this session's fence.
    pub resuming_request: Option<RequestId>,
    /// The latest origin of a message.
    pub last_origin_ns: u64,
    /// When the starting session first had a route to each destination.
    routed_ns: Option<u64>,
}

/// Returns the policer's interval. The application may pace itself by another clock than this one.
fn compute_interval_ns(info: &FlowInfo) -> u64 {
    let interval_ns = info.spec.message_interval_ns;
    interval_ns - interval_ns / (1_000_000 / (2 * CLOCK_DRIFT_PPM))
}

fn create_policer(info: &FlowInfo) -> TokenBucket {
    TokenBucket::new(info.spec.burst_messages, compute_interval_ns(info), POLICING_TOLERANCE_NS)
}

/// Returns the number of routes in service.
fn count_routes(health: &RouteHealth) -> usize {
    health
        .local_route_counts
        .iter()
        .chain(&health.remote_route_counts)
        .copied()
        .map(usize::from)
        .sum()
}

/// Combines the views of two homes that each have a route in service to some destination.
fn combine_views(first: &RouteHealth, second: &RouteHealth) -> FlowHealth {
    let (older, newer) =
        if first.version <= second.version { (first, second) } else { (second, first) };
    let mut route_counts = older.local_route_counts.iter().zip(&newer.local_route_counts);
    // A home that is cut off has an outdated view of the other's routes, and misses repairs.
    if route_counts.any(|counts| counts == (&0, &0)) {
        FlowHealth::DOWN
    } else if older.version < newer.version && older.flow_health.state == FlowState::Down {
        newer.flow_health
    } else {
        older.flow_health.combine_worst(newer.flow_health)
    }
}

impl Session {
    pub(crate) fn new(now_ns: u64, info: Arc<FlowInfo>, rank: LocalRank) -> Self {
        let first_sequence = rank.get_first_sequence();
        Self {
            policer: create_policer(&info),
            report_policer: TokenBucket::new(
                MAX_REPORT_COUNT,
                NS_PER_S / MAX_REPORT_COUNT as u64,
                0,
            ),
            reported_health: FlowHealth { state: FlowState::Protected, ..info.health },
            handles: SmallVec::new(),
            predecessor: None,
            successor: None,
            replacement: None,
            predecessor_bound_ns: 0,
            info,
            reported_bound_ns: u64::MAX,
            phase: Phase::Starting { requests: Vec::new(), timeout_ns: now_ns },
            rank,
            first_sequence,
            next_sequence: first_sequence,
            grant_version: 1,
            statuses: Default::default(),
            was_installed: Default::default(),
            knows_claim: Default::default(),
            awaits_forwarding: false,
            fenced_ns: 0,
            next_retry_ns: None,
            was_probably_closed: false,
            is_closing: false,
            drained_ns: now_ns,
            started_ns: now_ns,
            resuming_request: None,
            last_origin_ns: 0,
            routed_ns: None,
        }
    }

    /// Adds what an open has reported to the session's contract. The opens of one circuit can differ.
    pub(crate) fn extend_contract(&mut self, now_ns: u64, opened: &FlowInfo) {
        self.reported_bound_ns = self.reported_bound_ns.min(opened.bound_ns);
        if !self.info.spec.covers(&opened.spec) {
            Arc::make_mut(&mut self.info).spec.extend_to_cover(&opened.spec);
            self.policer.set_parameters(now_ns, &create_policer(&self.info));
        }
    }

    /// Returns whether `flow` provides everything that the session's opens have reported.
    pub(crate) fn is_covered_by(&self, flow: &FlowInfo) -> bool {
        flow.spec.covers(&self.info.spec) && flow.bound_ns <= self.reported_bound_ns
    }

    pub(crate) fn send_claim(
        &mut self,
        context: &mut Context,
        home_index: usize,
        offset: ClockOffset,
    ) {
        let (flow, rank) = (self.info.flow, self.rank.to_relay_rank(offset));
        let names = std::iter::once(&self.info.name).chain(&self.info.spec.destinations);
        let is_sole_home = (0..context.homes.len()).any(|index| {
            index != home_index
                && !(context.is_responsive(index) && context.get_offset(index).is_some())
        });
        self.knows_claim[1 - home_index] |= is_sole_home;
        // A core that already was the sender of the name has no predecessor to wait for.
        let awaits_forwarding = is_sole_home
            && matches!(self.phase, Phase::Starting { .. })
            && self.predecessor.is_none();
        self.awaits_forwarding |= awaits_forwarding;
        let request = ClientRequest::Claim {
            flow,
            rank,
            names: names.cloned().collect(),
            is_sole_home,
            names_receivers: true,
            awaits_forwarding,
        };
        context.send_flow_request(home_index, self.info.spec.class, request);
    }

    pub(crate) fn handle_claim_forwarded(&mut self, now_ns: u64, is_acknowledged: bool) {
        self.awaits_forwarding = false;
        if is_acknowledged {
            self.fenced_ns = now_ns;
        }
    }

    /// Returns the token of message `sequence`, as far as the later messages certainly leave room for it.
    pub(crate) fn refund_token(&mut self, sequence: u64) {
        if (self.first_sequence..self.next_sequence).contains(&sequence) {
            let (later_count, interval_ns) =
                (self.next_sequence - sequence - 1, compute_interval_ns(&self.info));
            let min_full_ns =
                self.last_origin_ns.saturating_add(interval_ns.saturating_mul(later_count));
            let full_ns = self.policer.get_full_ns();
            self.policer = create_policer(&self.info);
            self.policer
                .delay_refill(full_ns.saturating_sub(interval_ns).max(min_full_ns).min(full_ns));
        }
    }

    /// Returns the time at which the session becomes active unless a home reports something new.
    pub(crate) fn compute_start_ns(&mut self, context: &Context, now_ns: u64) -> u64 {
        self.compute_routed_ns(context, now_ns).max(self.compute_ordered_ns(context))
    }

    /// Returns the time at which the starting session stops waiting for its homes and routes.
    fn compute_routed_ns(&mut self, context: &Context, now_ns: u64) -> u64 {
        let statuses = &self.statuses[..context.homes.len()];
        let state = self.compute_health(context).state;
        let is_settled = statuses.iter().enumerate().all(|(home_index, status)| match status {
            None => context.is_unreachable(home_index) || context.is_silent(home_index),
            Some(IngressStatus::Accepting(health)) => health.has_keys,
            Some(IngressStatus::Starting) => false,
            // The installation may still be on its way to this home.
            Some(IngressStatus::Absent) => state == FlowState::Protected,
        });
        match state {
            FlowState::Down if !is_settled || statuses.iter().all(Option::is_none) => {
                self.started_ns + START_TIMEOUT_NS
            }
            FlowState::Down => self.started_ns + DOWN_START_TIMEOUT_NS,
            _ if !is_settled => self.started_ns + PARTIAL_START_TIMEOUT_NS,
            FlowState::Degraded if self.lacks_first_routes(context) => {
                *self.routed_ns.get_or_insert(now_ns) + DEGRADED_START_TIMEOUT_NS
            }
            _ => self.started_ns,
        }
    }

    /// Returns the time after which no message of an earlier session of the name can be delivered.
    fn compute_ordered_ns(&self, context: &Context) -> u64 {
        let has_all_answers = self.statuses[..context.homes.len()].iter().all(Option::is_some);
        let own_bound_ns = if self.has_sole_ingress(context) { 0 } else { self.info.bound_ns };
        let bound_ns = own_bound_ns.max(self.predecessor_bound_ns);
        if has_all_answers || bound_ns == 0 || self.predecessor.is_some() {
            return self.drained_ns;
        }
        // The home that has not answered may serve an earlier session until it gets the forwarded claim.
        let expiry_ns = self.started_ns.max(self.fenced_ns) + bound_ns + SESSION_MARGIN_NS;
        let forwarding_ns = if self.awaits_forwarding { FORWARDING_TIMEOUT_NS } else { 0 };
        self.drained_ns.max(expiry_ns).max(self.started_ns + forwarding_ns)
    }

    /// Returns whether a home has reported a later grant version since the last call.
    pub(crate) fn update_grant_version(&mut self) -> bool {
        let previous_version = self.grant_version;
        for status in &self.statuses {
            if let Some(IngressStatus::Accepting(health)) = status {
                self.grant_version = self.grant_version.max(health.version);
            }
        }
        self.grant_version > previous_version
    }

    /// Repeats the claim at a home that must pass it on, since the other has failed without an answer.
    pub(crate) fn repeat_unanswered_claim(&mut self, context: &mut Context) {
        for (home_index, offset) in context.iter_attached() {
            if !self.knows_claim[1 - home_index] && context.is_sole_home(home_index) {
                self.send_claim(context, home_index, offset);
            }
        }
    }

    /// Returns the only home that the client reaches, if the flow has no protection and must be moved there.
    pub(crate) fn find_required_home(&self, context: &Context) -> Option<usize> {
        let needs_request = |health: &RouteHealth| health.local_route_counts.contains(&0);
        context.iter_attached().map(|(index, _)| index).find(|&home_index| {
            self.info.spec.protection == Protection::None
                && context.is_sole_home(home_index)
                && self.get_health(context, home_index).is_some_and(needs_request)
        })
    }

    /// Returns whether no home has the flow, or it is no circuit and [`Self::is_removed`].
    pub(crate) fn is_probably_closed(&self, context: &Context) -> bool {
        self.is_absent_at_all_homes(context)
            || !self.info.flow.is_circuit() && self.is_removed(context)
    }

    /// Returns whether no home has the flow, or one has removed it and the other has no route for it.
    /// A change of homes can do that to a flow that is still open, so only the ledger ends a session.
    pub(crate) fn is_removed(&self, context: &Context) -> bool {
        self.is_absent_at_all_homes(context)
            || (0..MAX_HOME_COUNT).any(|index| self.is_removed_at(index))
                && self.compute_health(context).state == FlowState::Down
    }

    /// Returns whether a home has had the flow and lacks it. It then deletes the claim with the flow.
    pub(crate) fn is_removed_at(&self, home_index: usize) -> bool {
        self.is_absent(home_index) && self.was_installed[home_index]
    }

    /// Returns whether a home is attached, and each such home would reject a message as `NotOpen`.
    pub(crate) fn is_absent_at_attached_homes(&self, context: &Context) -> bool {
        (0..MAX_HOME_COUNT).any(|index| self.is_absent(index))
            && context.iter_attached().all(|(index, _)| self.is_absent(index))
    }

    fn is_absent_at_all_homes(&self, context: &Context) -> bool {
        (0..context.homes.len()).all(|index| self.is_absent(index))
    }

    fn is_absent(&self, home_index: usize) -> bool {
        self.statuses[home_index] == Some(IngressStatus::Absent)
    }

    /// Combines the views of the homes that can carry a message. A paused relay cannot report its
    /// own failure, so the worse view applies.
    pub(crate) fn compute_health(&self, context: &Context) -> FlowHealth {
        let mut views = (0..MAX_HOME_COUNT)
            .filter_map(|home_index| self.get_health(context, home_index))
            .filter(|health| health.local_route_counts.iter().any(|&count| count > 0));
        let health = match (views.next(), views.next()) {
            (Some(first), Some(second)) => match combine_views(first, second) {
                FlowHealth::DOWN if self.serves_all_legs([first, second]) => {
                    let is_unprotected = self.info.spec.protection == Protection::None;
                    let state =
                        if is_unprotected { FlowState::Protected } else { FlowState::Degraded };
                    FlowHealth { state, ..FlowHealth::DOWN }
                }
                health => health,
            },
            (Some(only), None) => only.local_health,
            (None, _) => FlowHealth::DOWN,
        };
        // The routes to all but one receiver, or all but the named home, of a destination carry nothing.
        let has_rivals = self.list_receivers(context).array_windows().any(|[first, second]| {
            first.leg_index == second.leg_index
                && second.is_live
                && first.egress != second.egress
                && (first.session != second.session || first.egress != AdvertisedReceiver::ANY_HOME)
        });
        let degraded = FlowHealth { state: FlowState::Degraded, ..FlowHealth::DOWN };
        if has_rivals { health.combine_worst(degraded) } else { health }
    }

    /// Returns whether each destination has a route in both `views`, or one inside a home. The other
    /// home counts that as failed once its relay has lost all links.
    fn serves_all_legs(&self, views: [&RouteHealth; 2]) -> bool {
        self.info.spec.destinations.iter().enumerate().all(|(leg_index, destination)| {
            let has_route = |counts: &[u8]| counts.get(leg_index) > Some(&0);
            let is_internal = self.info.routes.iter().any(|route| {
                route.destination == *destination && route.paths.iter().all(|path| path.len() == 1)
            });
            views.iter().any(|view| has_route(&view.local_route_counts))
                && views.iter().all(|view| {
                    is_internal
                        || has_route(&view.local_route_counts)
                        || has_route(&view.remote_route_counts)
                })
        })
    }

    /// Returns the receivers that the next message names. A silent home may still pass it on.
    pub(crate) fn select_receivers(&self, context: &Context) -> Box<[AdvertisedReceiver]> {
        let defaults = self.statuses.iter().flat_map(|status| match status {
            Some(IngressStatus::Accepting(health)) => &health.default_receivers[..],
            _ => &[],
        });
        AdvertisedReceiver::select_receivers(
            self.list_receivers(context).into_iter(),
            defaults.copied(),
        )
    }

    /// Returns whether one of the homes is unreachable, silent or not ready for the flow.
    pub(crate) fn lacks_home(&self, context: &Context) -> bool {
        (0..context.homes.len()).any(|index| self.get_health(context, index).is_none())
    }

    fn list_receivers(&self, context: &Context) -> Box<[AdvertisedReceiver]> {
        let views = (0..MAX_HOME_COUNT).filter_map(|index| self.get_health(context, index));
        AdvertisedReceiver::sort_by_preference(views.flat_map(|health| &health.receivers).copied())
    }

    /// Returns whether every home has the first version of the grant, which the planner routed over
    /// links in service, and yet reports one of its routes out of service.
    fn lacks_first_routes(&self, context: &Context) -> bool {
        let count_home_routes = |home_index| {
            self.get_health(context, home_index)
                .filter(|health| health.version == 1)
                .map(count_routes)
        };
        let counts: Option<Vec<_>> = (0..context.homes.len()).map(count_home_routes).collect();
        counts.is_some_and(|counts| counts.iter().any(|&count| count < self.info.routes.len()))
    }

    /// Returns whether one home that has answered is the ingress of every route that the flow ever had.
    fn has_sole_ingress(&self, context: &Context) -> bool {
        if self.info.flow.is_circuit() {
            // A restarted relay runs version 1 of a circuit, whatever routes it has had since.
            return false;
        }
        (0..MAX_HOME_COUNT).filter_map(|home_index| self.get_health(context, home_index)).any(
            |health| {
                let route_count: usize =
                    health.local_route_counts.iter().copied().map(usize::from).sum();
                health.version == 1 && route_count == self.info.routes.len()
            },
        )
    }

    fn get_health(&self, context: &Context, home_index: usize) -> Option<&RouteHealth> {
        match &self.statuses[home_index] {
            Some(IngressStatus::Accepting(health)) if context.is_responsive(home_index) => {
                Some(health)
            }
            _ => None,
        }
    }
}
