//! One flow at a home relay of its source: readiness, policing and shaping.

use std::sync::Arc;

use flatwire_flow::api::{
    AdvertisedReceiver, IngressStatus, Message, Rejection, RouteHealth, Verdict,
};
use flatwire_flow::{prefetch_shared, prefetch_value};
use flatwire_model::envelope::compute_policed_interval_ns;
use flatwire_model::timing::INGRESS_ALLOWANCE_NS;
use flatwire_model::{
    CopyPriority, FlowHealth, FlowState, Grant, NS_PER_MS, NS_PER_US, RelayId, Route, assess_flow,
    is_route_intact,
};

use super::ClaimKey;
use super::copies::{SpareCopies, SpareCopy, select_copies};
use super::fallback::Fallback;
use super::rate_limiter::RateLimiter;
use super::route::{LocalFragment, LocalRoute};
use super::summary::GrantSummary;
use crate::context::Context;
use crate::identity::FlowIdentity;
use crate::peer::{AdvertisedSession, FlowLeg};
use crate::receipt::Receipt;

/// Allowance for a record to reach the pacer.
const HANDOFF_NS: u64 = 250 * NS_PER_US;
/// The previous boot may have emptied a circuit's bucket, so a restart waits for its refill, up to this long.
const MAX_REFILL_WAIT_NS: u64 = 750 * NS_PER_MS;
/// Most time by which a record leaves ahead of its nominal arrival, if its flow has `is_lead_limited`.
const MAX_LEAD_NS: u64 = 500 * NS_PER_MS;
/// Covers the policing tolerance, and a change of the first link's clock mapping at a restart.
const RESTART_MARGIN_NS: u64 = 50 * NS_PER_MS;

pub(super) struct IngressFlow {
    /// The version that `routes` refers to.
    pub grant: Arc<Grant>,
    pub summary: Arc<GrantSummary>,
    pub claim_key: ClaimKey,
    pub is_enabled: bool,
    /// The flow's state at the latest change of its grant, the network or the link state.
    pub state: FlowState,
    /// The state in the latest [`crate::EdgeOutput::CircuitRoutes`] since the flow was opened.
    pub logged_state: Option<FlowState>,
    /// Set once the flow is removed: the time until which it is kept for its outcomes.
    pub deletion_ns: Option<u64>,
    /// The time by which the records of this relay's previous boot have drained.
    pub drained_ns: u64,
    /// The time from which a burst conforms to the booked demand, whatever the previous boot has sent.
    pub ready_ns: u64,
    /// Whether `ready_ns` can precede `drained_ns`, which relies on [`MAX_LEAD_NS`] in the previous boot.
    is_lead_limited: bool,
    pub rate_limiter: RateLimiter,
    pub routes: Vec<LocalRoute>,
    copies: SpareCopies,
    /// The advertised receivers that `routes` and `copies` reach, in order of preference.
    pub receivers: Box<[AdvertisedReceiver]>,
    /// As in [`RouteHealth`].
    default_receivers: Box<[AdvertisedReceiver]>,
    /// The legs with two egresses whose latest receipt on a route from here was `Discarded`.
    discarding_leg_mask: u64,
    /// Whether the latest message had `is_sole_home`.
    is_sole_home: bool,
    /// Whether an egress was starting at the latest installation. The leader then registers that one too.
    awaits_egress: bool,
    /// Set while the leader has moved a circuit off its own routes.
    fallback: Option<Box<Fallback>>,
    /// The cached result of `Network::permits_bulk`.
    pub permits_bulk: Option<bool>,
}

impl IngressFlow {
    pub(crate) fn new(context: &Context, grant: Arc<Grant>) -> Self {
        let interval_ns = compute_policed_interval_ns(grant.spec.message_interval_ns);
        let refill_ns = interval_ns.saturating_mul(grant.spec.burst_messages.into());
        let max_wait_ns = if grant.flow.is_circuit() { MAX_REFILL_WAIT_NS } else { 0 };
        let restart_delay_ns = grant.bound_ns.max(refill_ns.min(max_wait_ns));
        let conforming_delay_ns = refill_ns.saturating_add(MAX_LEAD_NS + RESTART_MARGIN_NS);
        // A restart also resets the round robin among the paths of a split route.
        let path_count = grant.iter_routes().map(|route| route.paths.len()).max().unwrap_or(0);
        let ready_delay_ns =
            conforming_delay_ns.saturating_add(interval_ns.saturating_mul(path_count as u64));
        let add_boot_time =
            |delay_ns| if context.is_registered { 0 } else { context.boot_ns + delay_ns };
        Self {
            is_enabled: false,
            state: FlowState::Protected,
            logged_state: None,
            deletion_ns: None,
            drained_ns: add_boot_time(restart_delay_ns),
            ready_ns: add_boot_time(restart_delay_ns.min(ready_delay_ns)),
            is_lead_limited: conforming_delay_ns < restart_delay_ns,
            rate_limiter: RateLimiter::new(grant.spec.burst_messages, interval_ns, grant.bound_ns),
            routes: Vec::new(),
            copies: SpareCopies::new(),
            receivers: Box::default(),
            default_receivers: Box::default(),
            discarding_leg_mask: 0,
            is_sole_home: false,
            awaits_egress: false,
            fallback: None,
            permits_bulk: None,
            summary: Arc::new(GrantSummary::new(context, &grant)),
            claim_key: (grant.flow, grant.spec.source),
            grant,
        }
    }

    pub(crate) fn install_grant(&mut self, context: &Context, grant: Arc<Grant>) {
        self.awaits_egress = true;
        self.fallback = Fallback::new(context, &grant).map(Box::new);
        self.replace_routes(context, grant);
        self.update_state(context);
    }

    /// Starts the legs that `next`, for which this relay only prepares, moves here from the other home.
    /// Homes that both keep a route are switched in one stage, so the other may stop first.
    pub(crate) fn add_gained_legs(&mut self, context: &Context, next: &Grant) {
        let current = self.fallback.as_ref().map_or(&self.grant, |fallback| &fallback.instructed);
        if !context.is_registered || next.version <= current.version || next.legs.len() < 2 {
            return;
        }
        let mut grant = Grant::clone(current);
        let is_local = |route: &Route| route.ingress == context.relay;
        for (leg, next_leg) in grant.legs.iter_mut().zip(&next.legs) {
            if matches!(&next_leg.routes[..], [route] if is_local(route))
                && !leg.routes.iter().any(is_local)
            {
                leg.clone_from(next_leg);
            }
        }
        if grant != **current {
            self.install_grant(context, Arc::new(grant));
        }
    }

    pub(crate) fn handle_registration(&mut self, context: &Context) {
        if self.fallback.is_none() {
            self.fallback = Fallback::new(context, &self.grant).map(Box::new);
        }
    }

    /// Applies a new network description.
    pub(crate) fn handle_network(&mut self, context: &Context) {
        self.permits_bulk = None;
        let outdated = self.fallback.take_if(|fallback| !fallback.is_current(context));
        let grant = outdated.map_or_else(|| self.grant.clone(), |fallback| fallback.instructed);
        self.replace_routes(context, grant);
        self.update_state(context);
    }

    /// Requests the keys that the flow's present and fallback routes lack, and returns whether there are any.
    pub(crate) fn request_keys(&self, context: &mut Context) -> bool {
        match &self.fallback {
            Some(fallback) => fallback.request_keys(context),
            None => context.request_keys(&self.grant),
        }
    }

    fn replace_routes(&mut self, context: &Context, grant: Arc<Grant>) {
        let mut routes = LocalRoute::build_all(context, &grant);
        for route in &mut routes {
            self.routes
                .iter()
                .for_each(|previous| route.inherit_state(&grant, previous, &self.grant));
        }
        self.summary = Arc::new(GrantSummary::new(context, &grant));
        (self.grant, self.routes) = (grant, routes);
    }

    /// Derives the routes in use, the state and the spare copies from the link state and the keys.
    pub(crate) fn update_state(&mut self, context: &Context) {
        let selected = self.fallback.as_ref().map(|fallback| fallback.select_grant(context));
        if let Some(grant) = selected.filter(|grant| *grant != self.grant) {
            self.replace_routes(context, grant);
        }
        self.awaits_egress &= self
            .grant
            .iter_routes()
            .any(|route| context.is_egress_starting(self.grant.flow, route));
        self.state = context.assess_flow(&self.grant).state;
        self.update_copies(context);
        self.routes.iter_mut().for_each(|route| route.observe_other_home(context, &self.grant));
        self.receivers = self.list_receivers(context);
        self.default_receivers = (0..self.grant.legs.len())
            .filter_map(|leg_index| self.find_default_receiver(context, leg_index))
            .collect();
    }

    /// Needs no advertisement and no link state from after this relay's restart, since a failed home gives no key.
    fn find_default_receiver(
        &self,
        context: &Context,
        leg_index: usize,
    ) -> Option<AdvertisedReceiver> {
        let &[first, second] = context.get_home_relays(self.grant.legs[leg_index].destination)
        else {
            return None;
        };
        self.routes.iter().find(|route| route.leg_index == leg_index)?;
        let can_seal = |home| home == context.relay || context.keys.can_seal(home);
        // A home without links may only have stalled, so it counts unless the other has just restarted.
        let can_reach = |home, other| {
            can_seal(home)
                && (context.has_link_in_service(home)
                    || context.has_key(other)
                    || !context.has_key(home)
                    || !can_seal(other))
        };
        let egress = match (can_reach(first, second), can_reach(second, first)) {
            (true, true) => AdvertisedReceiver::ANY_HOME,
            (true, false) => first,
            (false, true) => second,
            (false, false) => return None,
        };
        Some(AdvertisedReceiver::from_egress(leg_index as u8, egress))
    }

    /// Returns the receivers that a message names if no other ingress has it.
    pub(crate) fn select_receivers(&self) -> Box<[AdvertisedReceiver]> {
        let [advertised, defaults] =
            [&self.receivers, &self.default_receivers].map(|receivers| receivers.iter().copied());
        AdvertisedReceiver::select_receivers(advertised, defaults)
    }

    fn list_receivers(&self, context: &Context) -> Box<[AdvertisedReceiver]> {
        let grant = &*self.grant;
        let routes = self.routes.iter().map(|route| (route.leg_index, route.egress, Some(route)));
        let can_deliver = |copy: &&SpareCopy| {
            let mut routes = grant.legs[copy.leg_index].routes.iter();
            copy.header.priority != CopyPriority::Optional
                && !routes.any(|route| {
                    route.egress == copy.header.egress
                        && context.is_egress_starting(grant.flow, route)
                })
        };
        let copies = self
            .copies
            .iter()
            .filter(can_deliver)
            .map(|copy| (copy.leg_index, copy.header.egress, None));
        AdvertisedReceiver::sort_by_preference(routes.chain(copies).filter_map(
            |(leg_index, egress, route)| {
                let destination = grant.legs[leg_index].destination;
                let awaits_advertisement = route.is_some_and(|route| !route.has_seen_other_home)
                    && context.has_key(egress);
                let AdvertisedSession { is_live, is_confirmed, generation, session } = context
                    .advertised_receivers
                    .get_session(destination, egress)
                    .or(awaits_advertisement.then(AdvertisedSession::default))?;
                let egress = if is_confirmed { AdvertisedReceiver::ANY_HOME } else { egress };
                let (leg_index, has_route) = (leg_index as u8, route.is_some());
                route
                    .is_none_or(|route| context.is_route_up(grant.flow, route.get_route(grant)))
                    .then_some(AdvertisedReceiver {
                        leg_index,
                        is_live,
                        has_route,
                        generation,
                        session,
                        egress,
                    })
            },
        ))
    }

    /// Starts or stops spare copies to the leg's other egress. A route's egress discards messages if
    /// the receiver is attached only to the other one, whose route may start at a home without the sender.
    pub(crate) fn handle_receipt(&mut self, context: &Context, egress: RelayId, receipt: Receipt) {
        let (leg_index, is_discarded) =
            (usize::from(receipt.leg_index), receipt.verdict == Verdict::Discarded);
        if !is_discarded && self.discarding_leg_mask == 0
            || !self.has_local_route(leg_index, egress)
        {
            return;
        }
        let needs_copies = is_discarded && self.has_remote_egress(leg_index);
        let mask =
            self.discarding_leg_mask & !(1 << leg_index) | u64::from(needs_copies) << leg_index;
        if std::mem::replace(&mut self.discarding_leg_mask, mask) != mask {
            self.update_copies(context);
        }
    }

    fn update_copies(&mut self, context: &Context) {
        let legs = (0..self.grant.legs.len())
            .filter(|&leg_index| self.is_sole_home && self.has_remote_egress(leg_index));
        let leg_mask = legs.fold(self.discarding_leg_mask, |mask, leg_index| mask | 1 << leg_index);
        self.copies = select_copies(context, &self.grant, self.state, leg_mask);
    }

    /// Iterates over the leg and the egress of each local route.
    pub(crate) fn iter_egress_legs(&self) -> impl Iterator<Item = (FlowLeg, RelayId)> {
        self.routes.iter().map(|route| ((self.grant.flow, route.leg_index as u8), route.egress))
    }

    fn has_local_route(&self, leg_index: usize, egress: RelayId) -> bool {
        self.routes.iter().any(|route| (route.leg_index, route.egress) == (leg_index, egress))
    }

    /// Returns whether only the other home has a route to one of the leg's egresses.
    fn has_remote_egress(&self, leg_index: usize) -> bool {
        let mut routes = self.grant.legs[leg_index].routes.iter();
        routes.any(|route| !self.has_local_route(leg_index, route.egress))
    }

    /// A sender that states no `identity` accepts any.
    pub(crate) fn has_identity(&self, identity: Option<FlowIdentity>) -> bool {
        identity.is_none_or(|identity| identity == self.summary.identity)
    }

    pub(crate) fn is_open(&self) -> bool {
        self.is_enabled && self.deletion_ns.is_none()
    }

    pub(crate) fn prefetch_routes(&self) {
        prefetch_shared(&self.summary);
        prefetch_value(&self.routes[..]);
    }

    /// Returns the routes and copies that lead to a destination that `message` excludes, or to another
    /// home than the one that it names, as a mask of `GrantSummary::compute_route_mask`.
    pub(crate) fn compute_rival_mask(&self, message: &Message) -> u64 {
        let is_rival = |leg_index: u8, egress| {
            message.excluded_leg_mask & 1_u32 << leg_index != 0
                || message.find_named_home(leg_index).is_some_and(|home| home != egress)
        };
        self.summary.select_routes(is_rival)
    }

    /// Returns whether a message that names no home reaches only unconfirmed receivers on a leg.
    pub(crate) fn requires_named_home(&self, context: &Context, leg_index: u8) -> bool {
        let is_listed = |egress| self.iter_live_egresses(leg_index).any(|other| other == egress);
        self.iter_live_egresses(leg_index).next().is_some()
            && !is_listed(AdvertisedReceiver::ANY_HOME)
            && self.routes.iter().filter(|route| route.leg_index == usize::from(leg_index)).all(
                |route| {
                    is_listed(route.egress)
                        || !context.is_route_up(self.grant.flow, route.get_route(&self.grant))
                },
            )
    }

    fn iter_live_egresses(&self, leg_index: u8) -> impl Iterator<Item = RelayId> {
        let receivers = self.receivers.iter();
        receivers
            .filter(move |receiver| receiver.leg_index == leg_index && receiver.is_live)
            .map(|receiver| receiver.egress)
    }

    /// Polices `message` and sends it on every local route, then as spare copies, except those in
    /// `rival_mask`. Returns the mask of those that carry it.
    pub(crate) fn send_message(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        message: &Message,
        rival_mask: u64,
        local_fragments: &mut Vec<LocalFragment>,
    ) -> Result<u64, Rejection> {
        // A sender may have waited for its token after the origin.
        let arrival_ns = self.rate_limiter.admit_message(
            context.pause_totals,
            message.origin_ns..=now_ns,
            (message.origin_ns + INGRESS_ALLOWANCE_NS)
                .max(context.slot_times.find_earliest_start_ns(now_ns + HANDOFF_NS)),
        );
        let arrival_ns = arrival_ns.ok_or(Rejection::RateExceeded)?;
        for route in &self.routes {
            context.request_key(route.egress);
        }
        let release_ns = Some(arrival_ns.saturating_sub(MAX_LEAD_NS))
            .filter(|&release_ns| self.is_lead_limited && release_ns > now_ns);
        // The records of a path stay in order.
        context.release_records(now_ns);
        let is_carried =
            self.routes.iter().any(|route| route.can_carry_message(context, &self.grant));
        let mut route_mask = 0;
        for (index, route) in self.routes.iter_mut().enumerate() {
            if is_carried
                && rival_mask & 1 << index == 0
                && route
                    .send_message(
                        context,
                        &self.summary,
                        message,
                        arrival_ns,
                        release_ns,
                        local_fragments,
                    )
                    .is_some()
            {
                route_mask |= 1 << index;
            }
            route.advance_path();
        }
        let is_unrouted =
            |copy: &SpareCopy| self.routes.iter().all(|route| route.leg_index != copy.leg_index);
        if route_mask == 0
            && !(is_carried && rival_mask != 0)
            && !self.copies.iter().any(is_unrouted)
        {
            return Err(Rejection::NoRoute);
        }
        if std::mem::replace(&mut self.is_sole_home, message.is_sole_home) != message.is_sole_home {
            self.update_copies(context);
        }
        for copy in &self.copies {
            route_mask |= copy.send_message(context, now_ns, &self.summary, message, rival_mask);
        }
        if route_mask == 0 { Err(Rejection::NoRoute) } else { Ok(route_mask) }
    }

    /// `find_restriction` returns the only egress that the messages of a leg may use, if there is one.
    pub(crate) fn compute_status(
        &self,
        context: &Context,
        now_ns: u64,
        find_restriction: impl Fn(u8) -> Option<RelayId>,
    ) -> IngressStatus {
        match self.check_readiness(context, now_ns) {
            Ok(()) => IngressStatus::Accepting(self.compute_health(context, find_restriction)),
            Err(_) if self.deletion_ns.is_some() => IngressStatus::Absent,
            Err(_) => IngressStatus::Starting,
        }
    }

    fn compute_health(
        &self,
        context: &Context,
        find_restriction: impl Fn(u8) -> Option<RelayId>,
    ) -> RouteHealth {
        let (network, grant) = (&*context.network, &*self.grant);
        let is_local = |route: &Route| route.ingress == context.relay;
        let lacks_key = |route: &Route| is_local(route) && !context.has_key(route.egress);
        let is_usable =
            |route: &Route| context.is_route_in_service(grant, route) && !lacks_key(route);
        let degraded = FlowHealth { state: FlowState::Degraded, ..FlowHealth::DOWN };
        let mut health = RouteHealth {
            version: grant.version,
            has_keys: true,
            flow_health: assess_flow(network, grant, is_usable),
            local_health: assess_flow(network, grant, |route| is_local(route) && is_usable(route)),
            local_route_counts: vec![0; grant.legs.len()],
            remote_route_counts: vec![0; grant.legs.len()],
            receivers: self.receivers.clone(),
            default_receivers: self.default_receivers.clone(),
        };
        for (leg_index, leg) in grant.legs.iter().enumerate() {
            let endpoints = [grant.spec.source, leg.destination];
            let mut live_egresses = self.iter_live_egresses(leg_index as u8);
            let sole_egress = find_restriction(leg_index as u8)
                .or_else(|| live_egresses.find(|&egress| egress != AdvertisedReceiver::ANY_HOME));
            for route in
                leg.routes.iter().filter(|route| is_route_intact(network, endpoints, route))
            {
                let is_up = context.is_route_up(grant.flow, route);
                if is_up && sole_egress.is_some_and(|egress| egress != route.egress) {
                    // No message is delivered over both this route and those to `sole_egress`.
                    health.flow_health = health.flow_health.combine_worst(degraded);
                    if is_local(route) {
                        health.local_health = health.local_health.combine_worst(degraded);
                    }
                }
                if is_local(route) {
                    health.has_keys &= !(context.starting_timeout_ns.is_some()
                        && (self.awaits_egress || context.is_listed_circuit(grant.flow))
                        && context.is_egress_starting(grant.flow, route)
                        || is_up && lacks_key(route));
                    health.local_route_counts[leg_index] += u8::from(is_usable(route));
                } else {
                    health.remote_route_counts[leg_index] += u8::from(is_usable(route));
                }
            }
        }
        health
    }

    pub(crate) fn check_readiness(&self, context: &Context, now_ns: u64) -> Result<(), Rejection> {
        let runs_without_planner = self.claim_key.0.is_circuit() && self.is_open();
        if !context.is_registered && !runs_without_planner {
            Err(Rejection::AwaitingPlanner)
        } else if !self.is_open() {
            Err(Rejection::NotOpen)
        } else if now_ns < self.ready_ns {
            Err(Rejection::Draining)
        } else {
            Ok(())
        }
    }

    pub(crate) fn check_message(&self, now_ns: u64, message: &Message) -> Result<(), Rejection> {
        if message.payload.len() > self.summary.max_message_bytes {
            Err(Rejection::TooLarge)
        } else if message.origin_ns + self.summary.bound_ns <= now_ns {
            Err(Rejection::Expired)
        } else {
            Ok(())
        }
    }
}
