//! Books online flows in the frames of this relay's paced attachments, and declines those that do not fit.
//!
//! Only the relay knows its attachments, and only the leader can refuse an open, since an earlier
//! attempt may have been granted. So the relay marks the put or its reply to the installation.
//! A flow that stays although it does not fit, as when its client moves to a smaller proxy, has no booking.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use flatwire_admission::{compute_frame_slack_ns, compute_min_frame_slack_ns};
use flatwire_model::{
    ClusterVersion, EndpointId, FlowClass, FlowId, FlowSpec, FrameDeadline, FrameDirections,
    FrameLoad, Grant, Network,
};

use crate::messages::{Instruction, OperationToken};

/// The part of [`FrameLimit::bytes_per_ms`] that new flows other than trips may take. It is 90% of the frames.
const UNRESERVED_PERCENT: u64 = 96;

/// The capacity of one paced attachment.
#[derive(Clone, Debug)]
pub struct FrameLimit {
    /// The endpoints whose flows it must carry.
    pub endpoints: BTreeSet<EndpointId>,
    /// Those of `endpoints` that have not attached yet.
    pub expected_endpoints: BTreeSet<EndpointId>,
    /// That of its circuits.
    pub load: FrameLoad,
    /// What its frames carry beside their guaranteed share.
    pub bytes_per_ms: FrameDirections<u64>,
}

impl FrameLimit {
    fn is_attached(&self, endpoint: &EndpointId) -> bool {
        self.endpoints.contains(endpoint) && !self.expected_endpoints.contains(endpoint)
    }
}

/// What keeps a booking.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Owner {
    Put(OperationToken),
    Flow(FlowId),
}

/// The source and the name of a flow. A put, its flow and a replacement share one booking.
type FlowKey = (EndpointId, String);

/// What a flow takes of the frames.
type Terms<'a> = (&'a FlowSpec, FrameDeadline);

struct Booking {
    owner: Owner,
    spec: FlowSpec,
    /// The deadline with which the frames keep the flow's bound.
    required_deadline: FrameDeadline,
    /// The deadline in the loads: the required one, or the latest one if only that fits. `None` if neither does.
    deadline: Option<FrameDeadline>,
}

impl Booking {
    fn get_terms(&self) -> Option<Terms<'_>> {
        Some((&self.spec, self.deadline?))
    }

    /// Changes the deadline if the flow fits with `deadline`, and returns whether it does.
    fn try_set_deadline(
        &mut self,
        limits: &mut [FrameLimit],
        name: &str,
        deadline: FrameDeadline,
    ) -> bool {
        let is_set = self.deadline == Some(deadline)
            || try_replace_load(limits, name, self.get_terms(), (&self.spec, deadline), 100);
        self.deadline = if is_set { Some(deadline) } else { self.deadline };
        is_set
    }

    /// Books the flow with the better deadline that fits, and returns whether it has a booking.
    fn fit_deadline(&mut self, limits: &mut [FrameLimit], name: &str) -> bool {
        self.try_set_deadline(limits, name, self.required_deadline)
            || self.deadline.is_some()
            || self.try_set_deadline(limits, name, (&self.spec).into())
    }
}

/// Returns the deadline with which the frames keep the bound of `grant`. The routes of a leader before cluster
/// version 5 leave no time for them, and a few windows that short would fill the frames. So a flow that
/// `may_be_untested` keeps the longest window if its routes leave less than the search now does.
fn derive_deadline(
    network: &Network,
    Grant { spec, legs, .. }: &Grant,
    may_be_untested: bool,
) -> FrameDeadline {
    if network.cluster_version < ClusterVersion::V5 {
        return spec.into();
    }
    let slack_ns = compute_frame_slack_ns(network, spec, legs);
    // `slack_ns` lacks the clocks' drift, which is below a thousandth.
    match may_be_untested && slack_ns + slack_ns / 1_000 < compute_min_frame_slack_ns(spec) {
        true => spec.into(),
        false => FrameDeadline::from_slack(spec, slack_ns),
    }
}

#[derive(Default)]
pub(crate) struct FrameAdmission {
    /// Their loads include `bookings`.
    limits: Vec<FrameLimit>,
    bookings: BTreeMap<FlowKey, Booking>,
    keys: BTreeMap<Owner, FlowKey>,
    /// The keys of the `bookings` without a deadline.
    unbooked_keys: BTreeSet<FlowKey>,
    /// The installed flows that did not fit at their installation, and that the leader will abort. They have no booking.
    declined_flows: BTreeMap<FlowId, (Arc<Grant>, FrameDeadline)>,
    /// Whether the limits or `unbooked_keys` have changed since [`Self::take_required_rates`].
    is_report_due: bool,
    /// Whether the relay is still reading the flows from before its boot.
    is_reading_flows: bool,
}

impl FrameAdmission {
    /// Creates the state of a relay that has yet to read its flows.
    pub(crate) fn for_boot() -> Self {
        Self { is_reading_flows: true, ..Self::default() }
    }

    /// Records that the relay has read all flows from before its boot.
    pub(crate) fn finish_reading(&mut self) {
        self.is_reading_flows = false;
    }

    pub(crate) fn set_limits(&mut self, mut limits: Vec<FrameLimit>) {
        self.limits.clone_from(&limits);
        self.is_report_due = true;
        for ((_, name), booking) in &self.bookings {
            update_loads(&mut self.limits, name, None, booking.get_terms());
        }
        let fits = |limit: &FrameLimit| {
            !limit.load.compute_bytes_per_ms().exceeds_limit(limit.bytes_per_ms)
        };
        if self.unbooked_keys.is_empty() && self.limits.iter().all(fits) {
            return;
        }
        // As many flows as possible get a booking, before any gets a shorter window.
        let mut bookings = Vec::from_iter(&mut self.bookings);
        bookings.sort_by_cached_key(|(_, Booking { spec, owner, .. })| {
            let mut endpoints = spec.destinations.iter().chain([&spec.source]);
            let is_attached = endpoints.any(|id| limits.iter().any(|limit| limit.is_attached(id)));
            (!is_attached, matches!(owner, Owner::Put(_)), spec.class, *owner)
        });
        for ((_, name), booking) in &mut bookings {
            booking.deadline = None;
            booking.try_set_deadline(&mut limits, name, (&booking.spec).into());
        }
        self.unbooked_keys.clear();
        for (key, booking) in bookings {
            if !booking.fit_deadline(&mut limits, &key.1) {
                self.unbooked_keys.insert(key.clone());
            }
        }
        self.limits = limits;
    }

    /// Adds the flows of `endpoints` to `load`, each with its latest deadline.
    pub(crate) fn add_flows(&self, load: &mut FrameLoad, endpoints: &BTreeSet<EndpointId>) {
        for ((_, name), Booking { spec, .. }) in &self.bookings {
            load.add_flow(name, spec, spec.into(), |id| endpoints.contains(id));
        }
    }

    /// Returns the deadline by which the frames serve the messages of the installed `grant`.
    pub(crate) fn get_deadline(&self, grant: &Grant) -> FrameDeadline {
        if grant.flow.is_circuit() {
            return (&grant.spec).into();
        }
        let booking =
            self.keys.get(&Owner::Flow(grant.flow)).and_then(|key| self.bookings.get(key));
        booking.and_then(|booking| booking.deadline).unwrap_or(FrameDeadline::UNBOOKED)
    }

    /// Returns whether a new flow with `terms` fits in place of the booking of `key`.
    fn has_capacity(&mut self, key: &FlowKey, terms: Terms) -> bool {
        let previous = self.bookings.get(key).and_then(Booking::get_terms);
        let is_exempt = terms.0.class == FlowClass::Trip
            || self.bookings.get(key).is_some_and(|previous| {
                previous.spec.covers(terms.0)
                    && (matches!(previous.owner, Owner::Flow(_))
                        || previous.deadline == Some(terms.1))
            });
        let percent = if is_exempt { 100 } else { UNRESERVED_PERCENT };
        let has_capacity = try_replace_load(&mut self.limits, &key.1, previous, terms, percent);
        if has_capacity {
            update_loads(&mut self.limits, &key.1, Some(terms), previous);
        }
        has_capacity
    }

    /// Returns whether `spec` can fit. If so, and its name has no booking, it has one until the result of `token`.
    pub(crate) fn admit_put(&mut self, token: OperationToken, name: &str, spec: &FlowSpec) -> bool {
        let key = (spec.source, name.to_owned());
        let is_admitted = self.has_capacity(&key, (spec, spec.into()));
        if is_admitted && !self.bookings.contains_key(&key) {
            self.insert_booking(key, Owner::Put(token), spec, spec.into());
        }
        is_admitted
    }

    /// Returns whether the flow `name` can be replaced by one of `spec` whose routes leave `slack_ns`.
    pub(crate) fn admit_replacement(
        &mut self,
        name: String,
        spec: &FlowSpec,
        slack_ns: u64,
    ) -> bool {
        self.has_capacity(&(spec.source, name), (spec, FrameDeadline::from_slack(spec, slack_ns)))
    }

    pub(crate) fn finish_put(&mut self, token: OperationToken) {
        self.release_booking(Owner::Put(token));
    }

    /// Books an installed flow, unless it does not fit and the leader will abort it.
    pub(crate) fn handle_instruction(&mut self, network: &Network, instruction: &Instruction) {
        let flow = instruction.get_flow();
        if flow.is_circuit() {
            return;
        }
        let Instruction::Install { grant, is_ingress_enabled } = instruction else {
            self.declined_flows.remove(&flow);
            return self.release_booking(Owner::Flow(flow));
        };
        let (key, owner) = ((grant.spec.source, grant.name.clone()), Owner::Flow(flow));
        let may_be_untested = match self.bookings.get(&key) {
            Some(booking) if booking.owner == owner => {
                booking.required_deadline == (&grant.spec).into()
            }
            Some(_) => false,
            None => self.is_reading_flows,
        };
        let deadline = derive_deadline(network, grant, may_be_untested);
        if self.keys.contains_key(&owner) {
            // New routes may leave another time.
            if let Some(booking) =
                self.bookings.get_mut(&key).filter(|booking| booking.owner == owner)
                && std::mem::replace(&mut booking.required_deadline, deadline) != deadline
                && booking.deadline.is_some()
            {
                booking.fit_deadline(&mut self.limits, &key.1);
            }
            return;
        }
        // The leader aborts no replacement.
        let may_decline = !is_ingress_enabled
            && grant.version == 1
            && self
                .bookings
                .get(&key)
                .is_none_or(|previous| matches!(previous.owner, Owner::Put(_)));
        if may_decline
            && (self.is_declined(flow) || !self.has_capacity(&key, (&grant.spec, deadline)))
        {
            self.declined_flows.insert(flow, (grant.clone(), deadline));
        } else {
            self.declined_flows.remove(&flow);
            self.insert_booking(key, owner, &grant.spec, deadline);
        }
    }

    fn insert_booking(
        &mut self,
        key: FlowKey,
        owner: Owner,
        spec: &FlowSpec,
        required_deadline: FrameDeadline,
    ) {
        self.remove_booking(&key);
        let mut booking = Booking { owner, spec: spec.clone(), required_deadline, deadline: None };
        if !booking.fit_deadline(&mut self.limits, &key.1) {
            self.is_report_due |= self.unbooked_keys.insert(key.clone());
        }
        self.keys.insert(owner, key.clone());
        self.bookings.insert(key, booking);
    }

    fn remove_booking(&mut self, key: &FlowKey) {
        if let Some(booking) = self.bookings.remove(key) {
            update_loads(&mut self.limits, &key.1, booking.get_terms(), None);
            self.is_report_due |= self.unbooked_keys.remove(key);
        }
    }

    pub(crate) fn is_declined(&self, flow: FlowId) -> bool {
        self.declined_flows.contains_key(&flow)
    }

    /// Records that the leader learns of none of the declined flows, so they stay.
    pub(crate) fn keep_declined_flows(&mut self) {
        for (flow, (grant, deadline)) in std::mem::take(&mut self.declined_flows) {
            let key = (grant.spec.source, grant.name.clone());
            self.insert_booking(key, Owner::Flow(flow), &grant.spec, deadline);
        }
    }

    /// Returns what each attachment would need for its circuits, its bookings and the unbooked flows of its attached
    /// endpoints, if that may have changed to or from a rate above its limit.
    pub(crate) fn take_required_rates(&mut self) -> Option<Vec<FrameDirections<u64>>> {
        std::mem::take(&mut self.is_report_due).then_some(())?;
        let compute_rates = |limit: &FrameLimit| {
            let mut load = limit.load.clone();
            for key in &self.unbooked_keys {
                let spec = &self.bookings[key].spec;
                load.add_flow(&key.1, spec, spec.into(), |id| limit.is_attached(id));
            }
            load.compute_bytes_per_ms()
        };
        Some(self.limits.iter().map(compute_rates).collect())
    }

    fn release_booking(&mut self, owner: Owner) {
        let Some(key) = self.keys.remove(&owner) else { return };
        if self.bookings.get(&key).is_some_and(|booking| booking.owner == owner) {
            self.remove_booking(&key);
            while let Some(key) = self.unbooked_keys.first()
                && let Some(booking) = self.bookings.get_mut(key)
                && booking.fit_deadline(&mut self.limits, &key.1)
            {
                self.unbooked_keys.pop_first();
                self.is_report_due = true;
            }
        }
    }
}

/// Replaces `old` by `new` in each load.
fn update_loads(limits: &mut [FrameLimit], name: &str, old: Option<Terms>, new: Option<Terms>) {
    for FrameLimit { endpoints, load, .. } in limits {
        let is_served = |id: &EndpointId| endpoints.contains(id);
        if let Some((spec, deadline)) = old {
            load.subtract_flow(name, spec, deadline, is_served);
        }
        if let Some((spec, deadline)) = new {
            load.add_flow(name, spec, deadline, is_served);
        }
    }
}

/// Replaces `old` by `new` in each load, unless an item that `new` can delay would then need more than `percent`
/// of a limit. Returns whether it has.
fn try_replace_load(
    limits: &mut [FrameLimit],
    name: &str,
    old: Option<Terms>,
    new: Terms,
    percent: u64,
) -> bool {
    update_loads(limits, name, old, Some(new));
    let is_admitted = limits.iter().all(|FrameLimit { endpoints, load, bytes_per_ms, .. }| {
        let mut added = FrameLoad::default();
        added.add_flow(name, new.0, new.1, |id| endpoints.contains(id));
        let limit = bytes_per_ms.map_values(|rate| rate * percent / 100);
        !load.compute_affected_bytes_per_ms(&added).exceeds_limit(limit)
    });
    if !is_admitted {
        update_loads(limits, name, Some(new), old);
    }
    is_admitted
}

#[cfg(test)]
mod tests {
    use flatwire_model::{
        BudgetIndex, Hop, Leg, Link, NS_PER_MS, NS_PER_S, Path, Protection, Route, Site,
    };

    use super::*;

    /// Returns a flow that needs `burst_messages` times 10 bytes a millisecond.
    fn create_spec(class: FlowClass, burst_messages: u32) -> FlowSpec {
        FlowSpec {
            source: EndpointId(0),
            destinations: vec![EndpointId(1)],
            class,
            deadline_ns: 20 * NS_PER_MS,
            max_message_bytes: 44,
            burst_messages,
            message_interval_ns: NS_PER_S,
            protection: Protection::None,
        }
    }

    fn create_installation(flow: u64, name: &str, spec: FlowSpec) -> Instruction {
        let (flow, name, legs) = (FlowId(flow), name.to_owned(), Vec::new());
        let grant = Grant { flow, version: 1, name, bound_ns: spec.deadline_ns, spec, legs };
        Instruction::Install { grant: Arc::new(grant), is_ingress_enabled: false }
    }

    fn create_network(cluster_version: ClusterVersion) -> Network {
        let mut network = Network::default();
        network.cluster_version = cluster_version;
        network
    }

    fn create_limits(endpoint: EndpointId) -> Vec<FrameLimit> {
        let bytes_per_ms = FrameDirections { to_relay: 1_000, to_proxy: 1_000 };
        let (expected_endpoints, load) = Default::default();
        vec![FrameLimit { endpoints: [endpoint].into(), expected_endpoints, load, bytes_per_ms }]
    }

    #[test]
    fn concurrent_puts_share_the_limit_and_leave_a_reserve_for_trips() {
        let mut admission = FrameAdmission::default();
        admission.set_limits(create_limits(EndpointId(0)));
        let (alarm, trip) = (create_spec(FlowClass::Alarm, 50), create_spec(FlowClass::Trip, 49));
        assert!(admission.admit_put(OperationToken(0), "first", &alarm));
        assert!(admission.admit_put(OperationToken(1), "first", &alarm));
        assert!(!admission.admit_put(OperationToken(2), "second", &alarm));
        assert!(admission.admit_put(OperationToken(3), "trip", &trip));
        admission.handle_instruction(
            &create_network(ClusterVersion::V4),
            &create_installation(7, "first", alarm.clone()),
        );
        (0..4).for_each(|token| admission.finish_put(OperationToken(token)));
        assert!(!admission.is_declined(FlowId(7)));
        assert!(!admission.admit_put(OperationToken(4), "second", &alarm));
        admission.handle_instruction(
            &create_network(ClusterVersion::V4),
            &Instruction::Remove(FlowId(7)),
        );
        assert_eq!(admission.limits[0].load, FrameLoad::default());
        assert!(admission.keys.is_empty() && admission.bookings.is_empty());
    }

    #[test]
    fn flows_from_before_an_attachment_count_and_a_replacement_takes_the_booking_of_its_name() {
        let mut admission = FrameAdmission::default();
        let alarm = create_spec(FlowClass::Alarm, 50);
        admission.handle_instruction(
            &create_network(ClusterVersion::V4),
            &create_installation(1, "first", alarm.clone()),
        );
        admission.set_limits(create_limits(EndpointId(1)));
        let larger = create_spec(FlowClass::Alarm, 80);
        admission.handle_instruction(
            &create_network(ClusterVersion::V4),
            &create_installation(2, "first", larger),
        );
        admission.handle_instruction(
            &create_network(ClusterVersion::V4),
            &Instruction::Remove(FlowId(1)),
        );
        admission.handle_instruction(
            &create_network(ClusterVersion::V4),
            &create_installation(3, "second", alarm),
        );
        assert_eq!([2, 3].map(|flow| admission.is_declined(FlowId(flow))), [false, true]);
        assert_eq!(admission.take_required_rates().unwrap()[0].to_proxy, 800);
        assert_eq!(admission.take_required_rates(), None);
        admission.keep_declined_flows();
        assert_eq!(admission.take_required_rates().unwrap()[0].to_proxy, 1_300);
        admission.handle_instruction(
            &create_network(ClusterVersion::V4),
            &Instruction::Remove(FlowId(3)),
        );
        assert_eq!(admission.take_required_rates().unwrap()[0].to_proxy, 800);
    }

    #[test]
    fn declined_flow_neither_hides_the_need_of_another_nor_takes_its_room() {
        let mut admission = FrameAdmission::default();
        admission.set_limits(create_limits(EndpointId(1)));
        let stream = FlowSpec {
            deadline_ns: NS_PER_S,
            message_interval_ns: NS_PER_MS / 15,
            ..create_spec(FlowClass::Telemetry, 1)
        };
        let specs = [create_spec(FlowClass::Alarm, 500), stream, create_spec(FlowClass::Trip, 4)];
        for (flow, spec) in (0..).zip(specs) {
            admission.handle_instruction(
                &create_network(ClusterVersion::V4),
                &create_installation(flow, &flow.to_string(), spec),
            );
        }
        assert_eq!([0, 1, 2].map(|flow| admission.is_declined(FlowId(flow))), [true, true, false]);
    }

    #[test]
    fn flow_that_stays_above_the_limit_hides_no_need_of_a_later_one() {
        let mut admission = FrameAdmission::default();
        let burst = create_spec(FlowClass::Alarm, 500);
        admission.handle_instruction(
            &create_network(ClusterVersion::V4),
            &create_installation(0, "burst", burst),
        );
        admission.set_limits(create_limits(EndpointId(0)));
        let small = FlowSpec { deadline_ns: NS_PER_S, ..create_spec(FlowClass::Telemetry, 1) };
        let large = FlowSpec { message_interval_ns: NS_PER_MS / 15, ..small.clone() };
        assert!(!admission.admit_put(OperationToken(0), "large", &large));
        assert!(admission.admit_put(OperationToken(1), "small", &small));
    }

    fn get_grant(installation: &Instruction) -> &Grant {
        let Instruction::Install { grant, .. } = installation else { panic!("{installation:?}") };
        grant
    }

    /// Returns a network of cluster version 5 with one link of `latency_ms`, and a leg over it.
    fn create_leg(latency_ms: u64) -> (Network, Leg) {
        let mut network = create_network(ClusterVersion::V5);
        let site = Site { name: "site".into(), is_control_center: true, x_km: 0.0, y_km: 0.0 };
        let site = network.add_site(site).unwrap();
        let relays @ [ingress, egress] =
            ["a", "b"].map(|name| network.add_relay(name, site).unwrap());
        let link = network.add_link(Link::new(relays, latency_ms * NS_PER_MS, NS_PER_S)).unwrap();
        let hop = Hop { direction: link.to_directions()[0], budget: BudgetIndex(3) };
        let paths = vec![Path { hops: vec![hop], spacing_ns: 0 }];
        let routes = vec![Route { ingress, egress, paths }];
        (network, Leg { destination: EndpointId(1), routes })
    }

    #[test]
    fn flows_from_before_cluster_version_5_leave_capacity_for_new_ones() {
        let (mut network, leg) = create_leg(5);
        let create_trip = |flow: u64| {
            let installation =
                create_installation(flow, &flow.to_string(), create_spec(FlowClass::Trip, 10));
            Arc::new(Grant { legs: vec![leg.clone()], ..get_grant(&installation).clone() })
        };
        let grants = Vec::from_iter((0..6).map(create_trip));
        for is_restarted in [false, true] {
            let mut admission = FrameAdmission::for_boot();
            admission.set_limits(create_limits(EndpointId(1)));
            if !is_restarted {
                admission.finish_reading();
            }
            let versions = [ClusterVersion::V4, ClusterVersion::V5];
            for &version in &versions[usize::from(is_restarted)..] {
                network.cluster_version = version;
                for grant in grants.iter().cloned() {
                    let installation = Instruction::Install { grant, is_ingress_enabled: true };
                    admission.handle_instruction(&network, &installation);
                }
            }
            for grant in &grants {
                assert_eq!(admission.get_deadline(grant), (&grant.spec).into(), "{is_restarted}");
            }
            assert!(admission.admit_put(OperationToken(0), "new", &grants[0].spec));
        }
    }

    #[test]
    fn flow_is_declined_if_its_routes_leave_too_little_of_its_bound_for_the_frames() {
        for (latency_ms, is_declined) in [(0, false), (10, true)] {
            let (network, leg) = create_leg(latency_ms);
            let installation = create_installation(1, "burst", create_spec(FlowClass::Alarm, 70));
            let grant = Arc::new(Grant { legs: vec![leg], ..get_grant(&installation).clone() });
            let slack_ns = compute_frame_slack_ns(&network, &grant.spec, &grant.legs);
            for endpoint in [0, 1].map(EndpointId) {
                let mut admission = FrameAdmission::default();
                admission.set_limits(create_limits(endpoint));
                assert_eq!(
                    admission.admit_replacement("burst".into(), &grant.spec, slack_ns),
                    !is_declined
                );
                let installation =
                    Instruction::Install { grant: grant.clone(), is_ingress_enabled: false };
                admission.handle_instruction(&network, &installation);
                assert_eq!(admission.is_declined(grant.flow), is_declined);
                // An earlier leader's flow stays, with the longest window.
                admission.keep_declined_flows();
                assert_eq!(admission.get_deadline(&grant) == (&grant.spec).into(), is_declined);
            }
        }
    }

    #[test]
    fn flow_that_stays_without_room_takes_none_from_a_trip_and_is_booked_once_it_fits() {
        let (mut admission, network) =
            (FrameAdmission::default(), create_network(ClusterVersion::V4));
        let alarm = create_installation(1, "alarm", create_spec(FlowClass::Alarm, 80));
        let trip = create_installation(2, "trip", create_spec(FlowClass::Trip, 50));
        [&alarm, &trip].iter().for_each(|flow| admission.handle_instruction(&network, flow));
        let is_booked = |admission: &FrameAdmission, installation| {
            admission.get_deadline(get_grant(installation)) != FrameDeadline::UNBOOKED
        };
        for (expected_endpoints, expected_rate) in
            [([EndpointId(1)].into(), 500), ([].into(), 1_300)]
        {
            let limit = create_limits(EndpointId(1)).remove(0);
            admission.set_limits(vec![FrameLimit { expected_endpoints, ..limit }]);
            assert_eq!([&alarm, &trip].map(|flow| is_booked(&admission, flow)), [false, true]);
            assert_eq!(
                admission.take_required_rates().unwrap()[0].to_proxy / 10,
                expected_rate / 10
            );
        }
        admission.handle_instruction(&network, &Instruction::Remove(FlowId(2)));
        assert!(is_booked(&admission, &alarm));
        assert_eq!(admission.take_required_rates().unwrap()[0].to_proxy, 800);
    }
}
