//! Declines the online flows that a paced attachment of this relay cannot carry within their bounds.
//!
//! Only the relay knows its attachments, and only the leader can refuse an open, since an earlier
//! attempt may have been granted. So the relay marks the put or its reply to the installation.
//! A flow that stays although it does not fit, such as one from before the attachment, gets more frames.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use flatwire_model::{EndpointId, FlowClass, FlowId, FlowSpec, FrameDirections, FrameLoad, Grant};

use crate::messages::{Instruction, OperationToken};

/// The part of [`FrameLimit::bytes_per_ms`] that flows other than trips may take. It is 90% of the frames.
const UNRESERVED_PERCENT: u64 = 96;

/// The capacity of one paced attachment.
#[derive(Clone, Debug)]
pub struct FrameLimit {
    /// The endpoints that have attached through it.
    pub endpoints: BTreeSet<EndpointId>,
    /// That of its circuits.
    pub load: FrameLoad,
    /// What its frames carry beside their guaranteed share.
    pub bytes_per_ms: FrameDirections<u64>,
}

/// What keeps a booking.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Owner {
    Put(OperationToken),
    Flow(FlowId),
}

/// The source and the name of a flow. A put, its flow and a replacement share one booking.
type FlowKey = (EndpointId, String);

#[derive(Default)]
pub(crate) struct FrameAdmission {
    /// Their loads include `bookings`.
    limits: Vec<FrameLimit>,
    bookings: BTreeMap<FlowKey, (Owner, FlowSpec)>,
    keys: BTreeMap<Owner, FlowKey>,
    /// The installed flows that did not fit at their installation, and that the leader will abort. They have no booking.
    declined_flows: BTreeMap<FlowId, Arc<Grant>>,
    /// Whether the latest result of [`Self::take_required_rates`] had a rate above its limit.
    is_overbooked: bool,
    /// Whether a further call may have such a rate, or may be the first without one.
    is_report_due: bool,
}

impl FrameAdmission {
    pub(crate) fn set_limits(&mut self, mut limits: Vec<FrameLimit>) {
        for FrameLimit { endpoints, load, .. } in &mut limits {
            for ((_, name), (_, spec)) in &self.bookings {
                load.add_flow(name, spec, spec.into(), |id| endpoints.contains(id));
            }
        }
        self.limits = limits;
        self.is_report_due = true;
    }

    /// Returns whether `spec` fits. If so, and its name has no booking, it has one until the result of `token`.
    pub(crate) fn admit_put(&mut self, token: OperationToken, name: &str, spec: &FlowSpec) -> bool {
        let (key, owner) = ((spec.source, name.to_owned()), Owner::Put(token));
        let previous = self.bookings.get(&key).map(|(_, previous)| previous);
        let is_admitted = replace_load(&mut self.limits, name, previous, Some(spec));
        if is_admitted && previous.is_none() {
            self.keys.insert(owner, key.clone());
            self.bookings.insert(key, (owner, spec.clone()));
        } else {
            replace_load(&mut self.limits, name, Some(spec), previous);
        }
        is_admitted
    }

    pub(crate) fn finish_put(&mut self, token: OperationToken) {
        self.release_booking(Owner::Put(token));
    }

    /// Books an installed flow, unless it does not fit and the leader will abort it.
    pub(crate) fn handle_instruction(&mut self, instruction: &Instruction) {
        let flow = instruction.get_flow();
        match instruction {
            _ if flow.is_circuit() => {}
            Instruction::Install { .. } if self.keys.contains_key(&Owner::Flow(flow)) => {}
            Instruction::Install { grant, is_ingress_enabled } => {
                if *is_ingress_enabled || grant.version > 1 {
                    self.declined_flows.remove(&flow);
                    self.book_flow(grant, false);
                } else if !self.is_declined(flow) {
                    self.book_flow(grant, true);
                }
            }
            Instruction::Remove(_) => {
                self.declined_flows.remove(&flow);
                self.release_booking(Owner::Flow(flow));
                self.is_report_due |= self.is_overbooked;
            }
        }
    }

    fn book_flow(&mut self, grant: &Arc<Grant>, may_decline: bool) {
        let Grant { flow, name, spec, .. } = &**grant;
        let (key, owner) = ((spec.source, name.clone()), Owner::Flow(*flow));
        let previous = self.bookings.get(&key);
        // The leader aborts no replacement.
        let may_decline = may_decline && !matches!(previous, Some((Owner::Flow(_), _)));
        let previous = previous.map(|(_, previous)| previous);
        let is_admitted = replace_load(&mut self.limits, name, previous, Some(spec));
        if !is_admitted && may_decline {
            replace_load(&mut self.limits, name, Some(spec), previous);
            self.declined_flows.insert(*flow, grant.clone());
        } else {
            self.is_report_due |= !is_admitted;
            self.keys.insert(owner, key.clone());
            self.bookings.insert(key, (owner, spec.clone()));
        }
    }

    pub(crate) fn is_declined(&self, flow: FlowId) -> bool {
        self.declined_flows.contains_key(&flow)
    }

    /// Records that the leader learns of none of the declined flows, so they stay.
    pub(crate) fn keep_declined_flows(&mut self) {
        for grant in std::mem::take(&mut self.declined_flows).into_values() {
            self.book_flow(&grant, false);
        }
    }

    /// Returns what each attachment must carry, if that may have changed to or from a rate above its limit.
    pub(crate) fn take_required_rates(&mut self) -> Option<Vec<FrameDirections<u64>>> {
        std::mem::take(&mut self.is_report_due).then_some(())?;
        let rates =
            Vec::from_iter(self.limits.iter().map(|limit| limit.load.compute_bytes_per_ms()));
        self.is_overbooked = (rates.iter().zip(&self.limits))
            .any(|(rates, limit)| rates.exceeds_limit(limit.bytes_per_ms));
        Some(rates)
    }

    fn release_booking(&mut self, owner: Owner) {
        if let Some(key) = self.keys.remove(&owner)
            && self.bookings.get(&key).is_some_and(|(current, _)| *current == owner)
            && let Some((_, spec)) = self.bookings.remove(&key)
        {
            replace_load(&mut self.limits, &key.1, Some(&spec), None);
        }
    }
}

/// Replaces `old` by `new` in each load. Returns `false` if an item that `new` can delay then needs a rate above
/// the limit, unless `new` asks for no more than `old`.
fn replace_load(
    limits: &mut [FrameLimit],
    name: &str,
    old: Option<&FlowSpec>,
    new: Option<&FlowSpec>,
) -> bool {
    let is_trip = new.is_some_and(|spec| spec.class == FlowClass::Trip);
    let percent = if is_trip { 100 } else { UNRESERVED_PERCENT };
    let mut is_admitted = true;
    for FrameLimit { endpoints, load, bytes_per_ms } in limits {
        let is_served = |id: &EndpointId| endpoints.contains(id);
        let mut added = FrameLoad::default();
        new.into_iter().for_each(|spec| added.add_flow(name, spec, spec.into(), is_served));
        let mut limit = bytes_per_ms.map_values(|rate| rate * percent / 100);
        if let Some(spec) = old {
            if new.is_some_and(|new| spec.covers(new)) {
                limit = limit.select_maxima(load.compute_affected_bytes_per_ms(&added));
            }
            load.subtract_flow(name, spec, spec.into(), is_served);
        }
        new.into_iter().for_each(|spec| load.add_flow(name, spec, spec.into(), is_served));
        is_admitted &= !load.compute_affected_bytes_per_ms(&added).exceeds_limit(limit);
    }
    is_admitted
}

#[cfg(test)]
mod tests {
    use flatwire_model::{NS_PER_MS, NS_PER_S, Protection};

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

    fn create_limits(endpoint: EndpointId) -> Vec<FrameLimit> {
        let bytes_per_ms = FrameDirections { to_relay: 1_000, to_proxy: 1_000 };
        vec![FrameLimit { endpoints: [endpoint].into(), load: FrameLoad::default(), bytes_per_ms }]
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
        admission.handle_instruction(&create_installation(7, "first", alarm.clone()));
        (0..4).for_each(|token| admission.finish_put(OperationToken(token)));
        assert!(!admission.is_declined(FlowId(7)));
        assert!(!admission.admit_put(OperationToken(4), "second", &alarm));
        admission.handle_instruction(&Instruction::Remove(FlowId(7)));
        assert_eq!(admission.limits[0].load, FrameLoad::default());
        assert!(admission.keys.is_empty() && admission.bookings.is_empty());
    }

    #[test]
    fn flows_from_before_an_attachment_count_and_a_replacement_takes_the_booking_of_its_name() {
        let mut admission = FrameAdmission::default();
        let alarm = create_spec(FlowClass::Alarm, 50);
        admission.handle_instruction(&create_installation(1, "first", alarm.clone()));
        admission.set_limits(create_limits(EndpointId(1)));
        let larger = create_spec(FlowClass::Alarm, 80);
        admission.handle_instruction(&create_installation(2, "first", larger));
        admission.handle_instruction(&Instruction::Remove(FlowId(1)));
        admission.handle_instruction(&create_installation(3, "second", alarm));
        assert_eq!([2, 3].map(|flow| admission.is_declined(FlowId(flow))), [false, true]);
        assert_eq!(admission.take_required_rates().unwrap()[0].to_proxy, 800);
        assert_eq!(admission.take_required_rates(), None);
        admission.keep_declined_flows();
        assert_eq!(admission.take_required_rates().unwrap()[0].to_proxy, 1_300);
        admission.handle_instruction(&Instruction::Remove(FlowId(3)));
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
            admission.handle_instruction(&create_installation(flow, &flow.to_string(), spec));
        }
        assert_eq!([0, 1, 2].map(|flow| admission.is_declined(FlowId(flow))), [true, true, false]);
    }

    #[test]
    fn flow_that_stays_above_the_limit_hides_no_need_of_a_later_one() {
        let mut admission = FrameAdmission::default();
        let burst = create_spec(FlowClass::Alarm, 500);
        admission.handle_instruction(&create_installation(0, "burst", burst));
        admission.set_limits(create_limits(EndpointId(0)));
        let small = FlowSpec { deadline_ns: NS_PER_S, ..create_spec(FlowClass::Telemetry, 1) };
        let large = FlowSpec { message_interval_ns: NS_PER_MS / 15, ..small.clone() };
        assert!(!admission.admit_put(OperationToken(0), "large", &large));
        assert!(admission.admit_put(OperationToken(1), "small", &small));
    }
}
