//! Derives events from the requests, events and instructions that pass through the driver.

mod circuits;
mod egress;
mod ingress;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use flatwire_control::messages::Instruction;
use flatwire_flow::api::{ClientRequest, FlowOperation, OperationReply, RelayEvent, RequestId};
use flatwire_flow::probe::is_probe;
use flatwire_management::{FailedFlow, FailureKind, RECENT_FAILURE_WINDOW_NS, TripCounters};
use flatwire_model::{
    ClusterVersion, EndpointId, FlowClass, FlowId, Grant, LinkId, MAX_NAME_BYTES, NS_PER_S,
    Network, RelayId,
};
use flatwire_node::ConnectionId;
use jiff::Timestamp;
use rustc_hash::{FxHashMap, FxHashSet};

use self::ingress::SentTrip;
use super::circuit_states::CircuitStates;
use super::early_acknowledgements::EarlyAcknowledgements;
use super::entry::{Entry, EventKind, EventStream, Fields};
use super::recent_failures::RecentFailures;
use super::recorded_legs::{RecordedLegs, SentKey};
use super::repeats::RepeatCounter;
use super::trip::{FailureCause, Trip};
use super::writer::EntryQueue;
use crate::failed_logins::lock_failed_logins;

/// How long after its bound a trip waits for its outcome.
const OUTCOME_TIMEOUT_NS: u64 = NS_PER_S;
/// The calls of `handle_tick` in [`OUTCOME_TIMEOUT_NS`].
const TIMEOUT_TICK_COUNT: usize = 10;
/// Most rejections of one flow between two calls of `expire_trips`, so a flood cannot fill the record.
const MAX_REJECTION_COUNT: u32 = 16;
const MAX_DETAIL_BYTES: usize = 1_024;

/// A message's flow, destination and sequence number.
type TripKey = (FlowId, EndpointId, u64);

struct PendingTrip {
    trip: Arc<Trip>,
    /// The cause to record if no outcome arrives.
    timeout_cause: FailureCause,
}

struct Client {
    endpoint: EndpointId,
    /// Whether the client sends `ReportOutcome`, as every library that confirms pauses does.
    reports_outcomes: bool,
    is_gateway: bool,
    /// The flow name of each unanswered `Open`.
    opens: BTreeMap<RequestId, String>,
    /// When another session took each flow that this client has not claimed again.
    fence_times_ns: BTreeMap<FlowId, u64>,
}

pub(crate) struct Recorder {
    pub(crate) trip_counters: TripCounters,
    pub(crate) refused_flow_count: u64,
    queue: EntryQueue,
    relay: RelayId,
    network: Arc<Network>,
    grants: FxHashMap<FlowId, Arc<Grant>>,
    /// Spares the messages of other classes a lookup in `grants`.
    trip_flows: FxHashSet<FlowId>,
    clients: FxHashMap<ConnectionId, Client>,
    sent_trips: BTreeMap<SentKey, SentTrip>,
    recorded_legs: RecordedLegs,
    received_trips: BTreeMap<TripKey, PendingTrip>,
    /// Includes the flows in `received_trips`.
    received_trip_flows: FxHashSet<FlowId>,
    early_acknowledgements: EarlyAcknowledgements,
    /// The received trips that have an outcome, with the time until which the edge may pass on a
    /// further copy.
    acknowledged_trips: FxHashMap<TripKey, u64>,
    /// Keyed by source and name.
    rejection_counts: FxHashMap<(EndpointId, String), u32>,
    /// The trips that the core has not answered yet, with their sequence numbers.
    submitted_trips: BTreeMap<(FlowId, u64), Arc<Trip>>,
    /// The same for the gateways' probes, which have no rows, with the times at which they expire.
    submitted_probes: FxHashMap<(FlowId, u64), u64>,
    repeats: RepeatCounter,
    circuits: CircuitStates,
    recent_failures: RecentFailures,
    /// Whether `recent_failures` includes those of earlier runs.
    has_stored_failures: bool,
    /// The times of the latest [`TIMEOUT_TICK_COUNT`] ticks.
    tick_times_ns: VecDeque<u64>,
}

impl Recorder {
    /// The interval between two calls of [`Self::handle_tick`].
    pub(crate) const TICK_INTERVAL: Duration =
        Duration::from_nanos(OUTCOME_TIMEOUT_NS / TIMEOUT_TICK_COUNT as u64);

    pub(crate) fn new(
        now_ns: u64,
        queue: EntryQueue,
        relay: RelayId,
        network: Arc<Network>,
    ) -> Self {
        let mut recorder = Self {
            trip_counters: TripCounters::default(),
            refused_flow_count: 0,
            queue,
            relay,
            network,
            grants: FxHashMap::default(),
            trip_flows: FxHashSet::default(),
            clients: FxHashMap::default(),
            sent_trips: BTreeMap::new(),
            recorded_legs: RecordedLegs::default(),
            received_trips: BTreeMap::new(),
            received_trip_flows: FxHashSet::default(),
            early_acknowledgements: EarlyAcknowledgements::default(),
            acknowledged_trips: FxHashMap::default(),
            rejection_counts: FxHashMap::default(),
            submitted_trips: BTreeMap::new(),
            submitted_probes: FxHashMap::default(),
            repeats: RepeatCounter::default(),
            circuits: CircuitStates::default(),
            recent_failures: RecentFailures::default(),
            has_stored_failures: false,
            tick_times_ns: VecDeque::new(),
        };
        recorder.record_change(EventKind::NetworkApplied, "relay started");
        recorder.circuits.handle_network(now_ns, &recorder.network, relay);
        recorder
    }

    pub(crate) fn handle_network(&mut self, now_ns: u64, network: Arc<Network>) {
        let previous = std::mem::replace(&mut self.network, network);
        self.record_change(EventKind::NetworkApplied, "");
        self.record_service_moves(&previous);
        self.circuits.handle_network(now_ns, &self.network, self.relay);
        self.store_circuit_rows();
    }

    /// Has the writer pad each of its rounds to `byte_count`, unless that is 0.
    pub(crate) fn set_padded_bytes(&self, byte_count: u32) {
        self.queue.padded_bytes.store(byte_count, Ordering::Relaxed);
    }

    /// Formats one queued event. Returns whether there was one.
    pub(crate) fn format_row(&self) -> bool {
        self.queue.format_row()
    }

    /// Adds an event to [`EventStream::Changes`].
    pub(crate) fn record_change(&self, event: EventKind, detail: &str) {
        let detail = truncate_text(detail, MAX_DETAIL_BYTES);
        self.push_entry(EventStream::Changes, event, Fields { detail, ..Fields::default() });
    }

    /// Stores the failed logins that are due at `now_ns`.
    pub(crate) fn record_failed_logins(&self, now_ns: u64) {
        // Release 0.10.0 takes a row of another kind for damage.
        let event = match self.network.cluster_version {
            ClusterVersion::V1 => EventKind::OperatorCommand,
            _ => EventKind::LoginFailed,
        };
        let rows = lock_failed_logins().take_rows(now_ns);
        rows.iter().for_each(|detail| self.record_change(event, detail));
    }

    pub(crate) fn handle_instruction(&mut self, now_ns: u64, instruction: Instruction) {
        let (event, grant) = match instruction {
            Instruction::Install { grant, .. } => {
                self.trip_flows.extend((grant.spec.class == FlowClass::Trip).then_some(grant.flow));
                self.circuits.handle_grant(now_ns, &grant);
                self.store_circuit_rows();
                let previous = self.grants.insert(grant.flow, grant.clone());
                let is_new = previous.is_none_or(|previous| previous.version != grant.version);
                (EventKind::Installed, is_new.then_some(grant))
            }
            Instruction::Remove(flow) => {
                self.trip_flows.remove(&flow);
                let grant = self.grants.remove(&flow);
                if let Some(grant) = &grant {
                    self.circuits.handle_routes(now_ns, grant, None);
                    self.store_circuit_rows();
                }
                (EventKind::Removed, grant)
            }
        };
        if grant.is_some() {
            self.push_entry(EventStream::Admissions, event, Fields { grant, ..Fields::default() });
        }
    }

    /// Takes each request that the driver has authorized.
    pub(crate) fn handle_request(
        &mut self,
        now_ns: u64,
        connection: ConnectionId,
        request: &ClientRequest,
    ) {
        match (request, self.clients.get_mut(&connection)) {
            (ClientRequest::Attach { endpoint, confirms_pauses, is_gateway, .. }, None) => {
                let client = self.network.find_endpoint(endpoint).map(|endpoint| Client {
                    endpoint,
                    reports_outcomes: *confirms_pauses,
                    is_gateway: *is_gateway,
                    opens: BTreeMap::new(),
                    fence_times_ns: BTreeMap::new(),
                });
                self.clients.extend(client.map(|client| (connection, client)));
            }
            (
                ClientRequest::Operation { request, operation: FlowOperation::Put(put) },
                Some(client),
            ) if put.change.get_spec().is_some() => {
                client.opens.insert(*request, truncate_text(&put.name, MAX_NAME_BYTES));
            }
            (ClientRequest::Send(message), Some(&mut Client { endpoint, is_gateway, .. })) => {
                let key = (message.flow, message.sequence);
                match self.find_outgoing_grant(endpoint, message.flow) {
                    Some(grant)
                        if self.is_probe(is_gateway, &message.payload)
                            || self.is_for_partner(connection, message.flow, message.origin_ns) =>
                    {
                        self.submitted_probes.insert(key, now_ns + grant.bound_ns);
                    }
                    Some(grant) => {
                        let trip = self.classify_trip(
                            Trip::new(now_ns, grant, message.origin_ns, &message.payload),
                            None,
                        );
                        self.submitted_trips.insert(key, trip);
                    }
                    None => {}
                }
            }
            (
                ClientRequest::ReportRejection { flow, origin_ns, payload, rejection },
                Some(&mut Client { endpoint, is_gateway, .. }),
            ) => {
                if let Some(grant) = self.find_outgoing_grant(endpoint, *flow)
                    && !self.is_probe(is_gateway, payload)
                    && !self.is_for_partner(connection, *flow, *origin_ns)
                {
                    let trip =
                        self.classify_trip(Trip::new(now_ns, grant, *origin_ns, payload), None);
                    let cause = FailureCause::RejectedBySender(*rejection);
                    let fields = Fields { cause: Some(cause), ..describe_trip(trip, None) };
                    self.record_rejection(now_ns, fields, FailureKind::Unsent);
                }
            }
            (ClientRequest::ReportOutcome(report), Some(&mut Client { endpoint, .. })) => {
                self.handle_outcome_report(now_ns, endpoint, report);
            }
            (
                ClientRequest::ReportCircuit { sent_ns, report },
                Some(&mut Client { endpoint, .. }),
            ) => {
                let grant = report.flow.and_then(|flow| self.grants.get(&flow)).map(Arc::as_ref);
                self.circuits.handle_report(
                    now_ns,
                    (connection, endpoint),
                    *sent_ns,
                    report,
                    grant,
                );
                self.store_circuit_rows();
            }
            (
                ClientRequest::Claim { flow, .. },
                Some(&mut Client { endpoint, is_gateway: false, .. }),
            ) => {
                if let Some(grant) =
                    self.grants.get(flow).filter(|grant| grant.spec.source == endpoint)
                {
                    self.circuits.handle_application(now_ns, grant);
                    self.store_circuit_rows();
                }
            }
            (ClientRequest::Acknowledge(ranges), Some(&mut Client { endpoint, .. })) => {
                for range in ranges {
                    if self.trip_flows.contains(&range.flow)
                        || self.received_trip_flows.contains(&range.flow)
                    {
                        self.handle_acknowledgement(now_ns, endpoint, range);
                    }
                }
            }
            _ => {}
        }
    }

    /// Returns whether a gateway has read a packet that arrived after its partner took `flow`, as
    /// after a stall. The partner has read it too, so it is not this client's trip.
    fn is_for_partner(&self, connection: ConnectionId, flow: FlowId, origin_ns: u64) -> bool {
        self.clients.get(&connection).is_some_and(|client| {
            client.is_gateway
                && client.fence_times_ns.get(&flow).is_some_and(|&time_ns| origin_ns >= time_ns)
        })
    }

    pub(crate) fn handle_disconnect(&mut self, connection: ConnectionId) {
        self.clients.remove(&connection);
    }

    pub(crate) fn handle_event(
        &mut self,
        now_ns: u64,
        connection: ConnectionId,
        event: &RelayEvent,
    ) {
        match *event {
            RelayEvent::Accepted { flow, sequence } => {
                self.handle_answer(now_ns, connection, flow, sequence, Ok(()))
            }
            RelayEvent::Rejected { flow, sequence, rejection } => {
                self.handle_answer(now_ns, connection, flow, sequence, Err(rejection))
            }
            RelayEvent::Receipt { .. } => self.handle_receipt(now_ns, event),
            RelayEvent::SenderFenced { flow, .. } => {
                if let Some(client) = self.clients.get_mut(&connection) {
                    client.fence_times_ns.entry(flow).or_insert(now_ns);
                }
            }
            RelayEvent::Claimed { flow, .. } => {
                if let Some(client) = self.clients.get_mut(&connection) {
                    client.fence_times_ns.remove(&flow);
                }
            }
            RelayEvent::Deliver(ref message) => {
                if let Some(grant) = self.find_trip_grant(message.flow)
                    && let Some(&Client { endpoint, is_gateway, .. }) =
                        self.clients.get(&connection)
                    && !self.is_probe(is_gateway, &message.payload)
                {
                    let trip = Trip::new(now_ns, grant, message.origin_ns, &message.payload);
                    let trip = self.classify_trip(trip, Some(endpoint));
                    self.handle_delivery((message.flow, endpoint, message.sequence), trip);
                }
            }
            RelayEvent::Reply { request, ref reply } => {
                self.handle_reply(connection, request, reply)
            }
            _ => {}
        }
    }

    /// Notes that the event loop runs. A timeout also lasts [`TIMEOUT_TICK_COUNT`] ticks, and a stall
    /// counts as one, so the outcomes that arrived during a stall are read before their trips expire.
    pub(crate) fn handle_tick(&mut self, now_ns: u64) {
        if self.tick_times_ns.len() == TIMEOUT_TICK_COUNT {
            self.tick_times_ns.pop_front();
        }
        self.tick_times_ns.push_back(now_ns);
        self.circuits.advance_time(now_ns);
        if let Some((failures, names)) = self.queue.take_earlier_runs() {
            self.recent_failures.prepend(failures);
            self.circuits.restore_names(now_ns, names, self.grants.values().map(Arc::as_ref));
            self.has_stored_failures = true;
        }
        self.store_circuit_rows();
    }

    /// Records the trips whose outcome is overdue, and the rejections that were only counted.
    pub(crate) fn expire_trips(&mut self, now_ns: u64, down_links: &Arc<[LinkId]>) {
        self.queue.check_progress();
        let oldest_tick_ns = self.tick_times_ns.front().copied().unwrap_or(now_ns);
        let cutoff_ns = now_ns.saturating_sub(OUTCOME_TIMEOUT_NS).min(oldest_tick_ns);
        let has_timed_out =
            |trip: &Trip| trip.origin_ns + trip.arrival_age_ns + trip.grant.bound_ns < cutoff_ns;
        let is_overdue = |_: &TripKey, pending: &mut PendingTrip| has_timed_out(&pending.trip);
        let overdue = self.sent_trips.extract_if(.., |_, sent| has_timed_out(&sent.trip));
        for (key, sent) in Vec::from_iter(overdue) {
            self.record_timeout(now_ns, key, sent, down_links);
        }
        // These count as no failure, since the receiver may have answered only its other home.
        for (key, pending) in Vec::from_iter(self.received_trips.extract_if(.., is_overdue)) {
            let fields = describe_failure(key, pending.trip, pending.timeout_cause);
            let fields = self.count_failure(now_ns, fields, FailureKind::Nothing);
            self.push_trip_entry(EventKind::Unconfirmed, fields);
        }
        self.submitted_trips.retain(|_, trip| !has_timed_out(trip));
        self.submitted_probes.retain(|_, expiry_ns| *expiry_ns >= cutoff_ns);
        for (event, fields) in self.repeats.poll_summaries(now_ns) {
            self.push_entry(EventStream::Trips, event, fields);
        }
        self.circuits.expire_reports(now_ns, cutoff_ns);
        self.store_circuit_rows();
        self.recent_failures.remove_expired(now_ns);
        self.early_acknowledgements.remove_expired(now_ns);
        self.acknowledged_trips.retain(|_, expiry_ns| now_ns <= *expiry_ns);
        self.received_trip_flows = self.received_trips.keys().map(|&(flow, ..)| flow).collect();
        self.record_counted_rejections();
    }

    /// Records what a stop of the relay would otherwise omit without a trace.
    pub(crate) fn record_stop(&mut self) {
        self.record_counted_rejections();
        for (event, fields) in self.repeats.take_summaries() {
            self.push_entry(EventStream::Trips, event, fields);
        }
        let fields =
            Fields { age_ns: Some(0), detail: "the relay stopped".into(), ..Fields::default() };
        self.push_entry(EventStream::Circuits, EventKind::Gap, fields);
        if let pending_count @ 1.. = self.sent_trips.len() + self.received_trips.len() {
            let detail = format!("the relay stopped before it knew {pending_count} outcomes");
            self.push_entry(
                EventStream::Trips,
                EventKind::Gap,
                Fields { detail, ..Fields::default() },
            );
        }
    }

    fn record_counted_rejections(&mut self) {
        for (flow, count) in std::mem::take(&mut self.rejection_counts) {
            if count > MAX_REJECTION_COUNT {
                let detail = format!("{} more messages", count - MAX_REJECTION_COUNT);
                self.push_entry(
                    EventStream::Trips,
                    EventKind::Rejected,
                    Fields { request: Some(flow), detail, ..Fields::default() },
                );
            }
        }
    }

    pub(crate) fn list_failed_flows(&self, now_ns: u64) -> Vec<FailedFlow> {
        self.recent_failures.list_flows(now_ns)
    }

    pub(crate) fn omits_failed_flows(&self) -> bool {
        self.recent_failures.omits_flows()
    }

    /// Returns whether [`Self::list_failed_flows`] may lack failures. Only a home relay has any.
    pub(crate) fn has_failure_gap(&self, now_ns: u64) -> bool {
        (!self.has_stored_failures
            || self.recent_failures.has_gap(now_ns)
            || now_ns < self.circuits.failure_gap_expiry_ns)
            && self.network.endpoints.iter().any(|entry| entry.home_relays.contains(&self.relay))
    }

    /// Returns whether the window of recent failures includes a time in which the relay was stopped.
    pub(crate) fn has_restarted(&self, now_ns: u64) -> bool {
        now_ns < self.recent_failures.restart_expiry_ns
    }

    fn handle_reply(
        &mut self,
        connection: ConnectionId,
        request: RequestId,
        reply: &OperationReply,
    ) {
        let client = self.clients.get_mut(&connection);
        let request =
            client.and_then(|client| Some((client.endpoint, client.opens.remove(&request)?)));
        if let (Some(_), OperationReply::Refused(refusal)) = (&request, reply) {
            self.refused_flow_count += 1;
            let detail = truncate_text(&refusal.to_string(), MAX_DETAIL_BYTES);
            self.push_entry(
                EventStream::Admissions,
                EventKind::Refused,
                Fields { request, detail, ..Fields::default() },
            );
        }
    }

    /// Returns the grant of `flow` while it is installed on this relay.
    pub(crate) fn find_grant(&self, flow: FlowId) -> Option<&Grant> {
        self.grants.get(&flow).map(Arc::as_ref)
    }

    fn find_trip_grant(&self, flow: FlowId) -> Option<Arc<Grant>> {
        self.grants.get(self.trip_flows.get(&flow)?).cloned()
    }

    fn record_failure(&mut self, now_ns: u64, key: TripKey, trip: Arc<Trip>, cause: FailureCause) {
        let fields = describe_failure(key, trip, cause);
        let fields = self.count_failure(now_ns, fields, FailureKind::Failed);
        self.record_outcome(EventKind::NotDelivered, fields);
    }

    /// Counts the trip in `fields` as `kind`, unless another of its destinations has failed or it is a
    /// repeat. Returns the fields for its row, from which a later run counts it in the same way.
    fn count_failure(&mut self, now_ns: u64, fields: Fields, kind: FailureKind) -> Fields {
        let is_counted = kind != FailureKind::Nothing
            && fields
                .trip
                .as_ref()
                .is_none_or(|trip| !trip.has_failed.swap(true, Ordering::Relaxed));
        if is_counted
            && !fields.is_repeat()
            && let Some(flow) = fields.find_flow()
        {
            let expiry_ns = now_ns + RECENT_FAILURE_WINDOW_NS;
            self.recent_failures.count_failure(expiry_ns, flow, kind, fields.sequence);
        }
        Fields { counted_as: Some(if is_counted { kind } else { FailureKind::Nothing }), ..fields }
    }

    fn record_outcome(&mut self, event: EventKind, fields: Fields) {
        self.count_outcome(event, &fields);
        self.push_trip_entry(event, fields);
    }

    /// A repeat that fails is no failed trip: the first frame of its state has had its own outcome.
    fn count_outcome(&mut self, event: EventKind, fields: &Fields) {
        if !fields.is_repeat() || matches!(event, EventKind::Confirmed | EventKind::Delivered) {
            self.trip_counters.count_event(event);
        }
    }

    /// A gateway of release 0.10.0 does not state that it is one.
    fn is_probe(&self, is_gateway: bool, payload: &[u8]) -> bool {
        is_probe(is_gateway || self.network.cluster_version < ClusterVersion::V2, payload)
    }

    fn classify_trip(&mut self, mut trip: Trip, destination: Option<EndpointId>) -> Arc<Trip> {
        self.repeats.classify_trip(&mut trip, destination);
        Arc::new(trip)
    }

    /// Stores or counts the event of one trip.
    fn push_trip_entry(&mut self, event: EventKind, fields: Fields) {
        for fields in self.repeats.filter_event(event, fields).into_iter().flatten() {
            self.push_entry(EventStream::Trips, event, fields);
        }
    }

    fn push_entry(&self, stream: EventStream, event: EventKind, fields: Fields) {
        self.queue.push_entry(
            stream,
            Entry { time: Timestamp::now(), network: self.network.clone(), event, fields },
        );
    }
}

fn describe_trip(trip: Arc<Trip>, sequence: Option<u64>) -> Fields {
    let (grant, age_ns) = (Some(trip.grant.clone()), Some(trip.arrival_age_ns));
    Fields { grant, sequence, age_ns, trip: Some(trip), ..Fields::default() }
}

fn describe_outcome(key: TripKey, trip: Arc<Trip>, age_ns: Option<u64>) -> Fields {
    let (_, destination, sequence) = key;
    Fields { destination: Some(destination), age_ns, ..describe_trip(trip, Some(sequence)) }
}

fn describe_failure(key: TripKey, trip: Arc<Trip>, cause: FailureCause) -> Fields {
    let age_ns = Some(trip.arrival_age_ns);
    Fields { cause: Some(cause), ..describe_outcome(key, trip, age_ns) }
}

fn truncate_text(text: &str, max_bytes: usize) -> String {
    text[..text.floor_char_boundary(max_bytes)].to_owned()
}

#[cfg(test)]
mod tests;
