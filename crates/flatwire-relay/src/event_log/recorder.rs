//! Derives events from the requests, events and instructions that pass through the driver.

use std::collections::BTreeMap;
use std::sync::Arc;

use flatwire_control::messages::Instruction;
use flatwire_flow::api::{
    Acknowledgement, ClientRequest, FlowOperation, OperationReply, RelayEvent, RequestId, Verdict,
};
use flatwire_model::{EndpointId, FlowClass, FlowId, Grant, MAX_NAME_BYTES, NS_PER_S, Network};
use flatwire_node::ConnectionId;
use jiff::Timestamp;
use rustc_hash::{FxHashMap, FxHashSet};

use super::early_acknowledgements::EarlyAcknowledgements;
use super::entry::{Entry, EventKind, EventStream, Fields};
use super::writer::EntryQueue;
use crate::TripCounters;

/// How long after its bound a trip waits for its outcome.
const OUTCOME_TIMEOUT_NS: u64 = NS_PER_S;
/// Most rejections of one flow between two calls of `expire_trips`, so a flood cannot fill the record.
const MAX_REJECTION_COUNT: u32 = 16;
const MAX_DETAIL_BYTES: usize = 1_024;

/// A message's flow, destination and sequence number.
type TripKey = (FlowId, EndpointId, u64);

struct PendingTrip {
    grant: Arc<Grant>,
    origin_ns: u64,
}

struct Client {
    endpoint: EndpointId,
    /// The flow name of each unanswered `Open`.
    opens: BTreeMap<RequestId, String>,
}

pub struct Recorder {
    pub(crate) trip_counters: TripCounters,
    queue: EntryQueue,
    network: Arc<Network>,
    grants: FxHashMap<FlowId, Arc<Grant>>,
    /// Spares the messages of other classes a lookup in `grants`.
    trip_flows: FxHashSet<FlowId>,
    clients: FxHashMap<ConnectionId, Client>,
    sent_trips: BTreeMap<TripKey, PendingTrip>,
    received_trips: BTreeMap<TripKey, PendingTrip>,
    /// Includes the flows in `received_trips`.
    received_trip_flows: FxHashSet<FlowId>,
    early_acknowledgements: EarlyAcknowledgements,
    rejection_counts: FxHashMap<FlowId, u32>,
}

impl Recorder {
    pub fn new(queue: EntryQueue, network: Arc<Network>) -> Self {
        let recorder = Self {
            trip_counters: TripCounters::default(),
            queue,
            network,
            grants: FxHashMap::default(),
            trip_flows: FxHashSet::default(),
            clients: FxHashMap::default(),
            sent_trips: BTreeMap::new(),
            received_trips: BTreeMap::new(),
            received_trip_flows: FxHashSet::default(),
            early_acknowledgements: EarlyAcknowledgements::default(),
            rejection_counts: FxHashMap::default(),
        };
        recorder.record_change(EventKind::NetworkApplied, "relay started");
        recorder
    }

    pub fn handle_network(&mut self, network: Arc<Network>) {
        self.network = network;
        self.record_change(EventKind::NetworkApplied, "");
    }

    /// Adds an event to [`EventStream::Changes`].
    pub fn record_change(&self, event: EventKind, detail: &str) {
        let detail = truncate_text(detail, MAX_DETAIL_BYTES);
        self.push_entry(EventStream::Changes, event, Fields { detail, ..Fields::default() });
    }

    pub fn handle_instruction(&mut self, instruction: Instruction) {
        let (event, grant) = match instruction {
            Instruction::Install { grant, .. } => {
                self.trip_flows.extend((grant.spec.class == FlowClass::Trip).then_some(grant.flow));
                let previous = self.grants.insert(grant.flow, grant.clone());
                let is_new = previous.is_none_or(|previous| previous.version != grant.version);
                (EventKind::Installed, is_new.then_some(grant))
            }
            Instruction::Remove(flow) => {
                self.trip_flows.remove(&flow);
                (EventKind::Removed, self.grants.remove(&flow))
            }
        };
        if grant.is_some() {
            self.push_entry(EventStream::Admissions, event, Fields { grant, ..Fields::default() });
        }
    }

    /// Takes each request that the driver has authorized.
    pub fn handle_request(
        &mut self,
        now_ns: u64,
        connection: ConnectionId,
        request: &ClientRequest,
    ) {
        match (request, self.clients.get_mut(&connection)) {
            (ClientRequest::Attach { endpoint, .. }, None) => {
                let client = self
                    .network
                    .find_endpoint(endpoint)
                    .map(|endpoint| Client { endpoint, opens: BTreeMap::new() });
                self.clients.extend(client.map(|client| (connection, client)));
            }
            (
                ClientRequest::Operation { request, operation: FlowOperation::Open { name, .. } },
                Some(client),
            ) => {
                client.opens.insert(*request, truncate_text(name, MAX_NAME_BYTES));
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

    pub fn handle_disconnect(&mut self, connection: ConnectionId) {
        self.clients.remove(&connection);
    }

    pub fn handle_event(&mut self, now_ns: u64, connection: ConnectionId, event: &RelayEvent) {
        match *event {
            RelayEvent::Accepted { flow, sequence } => {
                self.handle_acceptance(now_ns, flow, sequence)
            }
            RelayEvent::Rejected { flow, sequence, rejection } => {
                let Some(grant) = self.find_trip_grant(flow) else { return };
                self.trip_counters.count_event(EventKind::Rejected);
                let count = self.rejection_counts.entry(flow).or_default();
                *count += 1;
                if *count <= MAX_REJECTION_COUNT {
                    let fields = Fields {
                        detail: rejection.to_string(),
                        ..describe_message(grant, sequence)
                    };
                    self.push_entry(EventStream::Trips, EventKind::Rejected, fields);
                }
            }
            RelayEvent::Receipt { .. } => self.handle_receipt(event),
            RelayEvent::Deliver(ref message) => {
                if let Some(grant) = self.find_trip_grant(message.flow)
                    && let Some(client) = self.clients.get(&connection)
                {
                    let key = (message.flow, client.endpoint, message.sequence);
                    let trip = PendingTrip { grant, origin_ns: message.origin_ns };
                    self.handle_delivery(now_ns, key, trip);
                }
            }
            RelayEvent::Reply { request, ref reply } => {
                self.handle_reply(connection, request, reply)
            }
            _ => {}
        }
    }

    /// Records the trips whose outcome is overdue, and the rejections that were only counted.
    pub fn expire_trips(&mut self, now_ns: u64) {
        let is_overdue = |_: &TripKey, trip: &mut PendingTrip| {
            trip.origin_ns + trip.grant.bound_ns + OUTCOME_TIMEOUT_NS < now_ns
        };
        let trips = self
            .sent_trips
            .extract_if(.., is_overdue)
            .chain(self.received_trips.extract_if(.., is_overdue));
        for (key, trip) in trips.collect::<Vec<_>>() {
            self.record_outcome(EventKind::Unconfirmed, key, trip.grant, None);
        }
        self.early_acknowledgements.remove_expired(now_ns);
        self.received_trip_flows = self.received_trips.keys().map(|&(flow, ..)| flow).collect();
        for (flow, count) in std::mem::take(&mut self.rejection_counts) {
            if count > MAX_REJECTION_COUNT {
                let detail = format!("{} more messages", count - MAX_REJECTION_COUNT);
                self.push_entry(
                    EventStream::Trips,
                    EventKind::Rejected,
                    Fields { grant: self.find_trip_grant(flow), detail, ..Fields::default() },
                );
            }
        }
    }

    fn handle_acceptance(&mut self, now_ns: u64, flow: FlowId, sequence: u64) {
        let Some(grant) = self.find_trip_grant(flow) else { return };
        for leg in &grant.legs {
            self.sent_trips.insert(
                (flow, leg.destination, sequence),
                PendingTrip { grant: grant.clone(), origin_ns: now_ns },
            );
        }
        self.push_entry(EventStream::Trips, EventKind::Accepted, describe_message(grant, sequence));
    }

    /// Takes a [`RelayEvent::Receipt`], whether or not its sender is still connected.
    pub fn handle_receipt(&mut self, event: &RelayEvent) {
        let &RelayEvent::Receipt { flow, sequence, leg_index, verdict } = event else { return };
        let Some(grant) = self.find_trip_grant(flow) else { return };
        let event = match verdict {
            Verdict::Delivered => EventKind::Confirmed,
            // The copy that the other ingress sent may still be delivered.
            Verdict::Discarded
                if self.network.get_endpoint(grant.spec.source).home_relays.len() > 1 =>
            {
                return;
            }
            Verdict::NotDelivered | Verdict::Discarded => EventKind::NotDelivered,
        };
        let key = (flow, grant.spec.destinations[usize::from(leg_index)], sequence);
        if self.sent_trips.remove(&key).is_some() {
            self.record_outcome(event, key, grant, None);
        }
    }

    fn handle_delivery(&mut self, now_ns: u64, key: TripKey, trip: PendingTrip) {
        if let Some(range) = self.early_acknowledgements.find_range(key) {
            return self.record_acknowledgement(range.arrival_ns, key, trip, range.is_delivered);
        }
        self.trip_counters.count_arrival(&trip.grant, now_ns.saturating_sub(trip.origin_ns));
        self.received_trip_flows.insert(key.0);
        self.received_trips.insert(key, trip);
    }

    fn handle_acknowledgement(
        &mut self,
        now_ns: u64,
        endpoint: EndpointId,
        range: &Acknowledgement,
    ) {
        let end_sequence = range.first_sequence.saturating_add(range.count.into());
        let keys =
            (range.flow, endpoint, range.first_sequence)..(range.flow, endpoint, end_sequence);
        let trips: Vec<_> = self.received_trips.extract_if(keys, |_, _| true).collect();
        if trips.len() < range.count as usize
            && let Some(grant) = self.find_trip_grant(range.flow)
        {
            let expiry_ns = now_ns + grant.bound_ns + OUTCOME_TIMEOUT_NS;
            self.early_acknowledgements.insert_range(now_ns, expiry_ns, endpoint, range);
        }
        for (key, trip) in trips {
            self.record_acknowledgement(now_ns, key, trip, range.is_delivered);
        }
    }

    fn record_acknowledgement(
        &mut self,
        arrival_ns: u64,
        key: TripKey,
        trip: PendingTrip,
        is_delivered: bool,
    ) {
        let event = if is_delivered { EventKind::Delivered } else { EventKind::NotDelivered };
        // The application took the message before its acknowledgement arrived, and within the bound.
        let age_ns = arrival_ns.saturating_sub(trip.origin_ns).min(trip.grant.bound_ns);
        self.record_outcome(event, key, trip.grant, is_delivered.then_some(age_ns));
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
            let detail = truncate_text(&refusal.to_string(), MAX_DETAIL_BYTES);
            self.push_entry(
                EventStream::Admissions,
                EventKind::Refused,
                Fields { request, detail, ..Fields::default() },
            );
        }
    }

    fn find_trip_grant(&self, flow: FlowId) -> Option<Arc<Grant>> {
        self.grants.get(self.trip_flows.get(&flow)?).cloned()
    }

    fn record_outcome(
        &mut self,
        event: EventKind,
        (_, destination, sequence): TripKey,
        grant: Arc<Grant>,
        age_ns: Option<u64>,
    ) {
        self.trip_counters.count_event(event);
        let fields =
            Fields { destination: Some(destination), age_ns, ..describe_message(grant, sequence) };
        self.push_entry(EventStream::Trips, event, fields);
    }

    fn push_entry(&self, stream: EventStream, event: EventKind, fields: Fields) {
        self.queue.push_entry(
            stream,
            Entry { time: Timestamp::now(), network: self.network.clone(), event, fields },
        );
    }
}

fn describe_message(grant: Arc<Grant>, sequence: u64) -> Fields {
    Fields { grant: Some(grant), sequence: Some(sequence), ..Fields::default() }
}

fn truncate_text(text: &str, max_bytes: usize) -> String {
    text[..text.floor_char_boundary(max_bytes)].to_owned()
}

#[cfg(test)]
mod tests;
