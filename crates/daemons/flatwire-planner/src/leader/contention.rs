//! Keeps the puts of one process from making those of a more distant process stale without end.
//!
//! A change that is stale again after its client has learned a revision reserves its name. The name's other
//! puts then wait for its next attempt. That is safe, since the network can delay any put too.
//! Attempts are matched by their request identifier, and else by their change, because not every client sends one.

use std::collections::{BTreeMap, VecDeque};

use flatwire_control::OPERATION_TIMEOUT_NS;
use flatwire_model::{FlowChange, FlowPut, NS_PER_S};

use super::Context;
use super::operations::{PutRequest, defer_put};
use crate::ledger::FlowKey;

/// Ends the reservation of a client that has stopped. A slower client gets twice its round trip.
const MIN_RESERVATION_TIMEOUT_NS: u64 = NS_PER_S;
/// How long the stale attempts of a name are remembered after the latest.
const ATTEMPT_RETENTION_NS: u64 = 2 * OPERATION_TIMEOUT_NS;
/// Most stale attempts that are remembered for one name. The oldest is forgotten first.
const MAX_ATTEMPT_COUNT: usize = 64;

struct NameReservation {
    change: FlowChange,
    /// Set if the attempts have had the same identifier. Other requests for `change` then wait too.
    request_id: Option<u64>,
    deadline_ns: u64,
    deferred: Vec<PutRequest>,
}

impl NameReservation {
    fn is_held_by(&self, put: &FlowPut) -> bool {
        self.change == put.change && self.request_id.is_none_or(|id| put.request_id == Some(id))
    }
}

/// The latest stale attempt of a request that awaits a retry.
struct StaleAttempt {
    /// `None` once an attempt with this change was not stale, which may have been the retry.
    change: Option<FlowChange>,
    request_id: Option<u64>,
    expected_revision: u64,
    time_ns: u64,
}

#[derive(Default)]
pub(super) struct Contention {
    /// In the order of their arrival.
    stale_attempts: BTreeMap<FlowKey, VecDeque<StaleAttempt>>,
    /// The keys of `stale_attempts`, each after the time at which it is checked for expiry.
    expiry_queue: VecDeque<(u64, FlowKey)>,
    reservations: BTreeMap<FlowKey, NameReservation>,
}

impl Contention {
    /// Reserves the name of the stale `request` if an earlier attempt was stale at a lower revision.
    pub(super) fn record_stale_attempt(&mut self, context: &Context, request: &PutRequest) {
        let PutRequest { key, put, .. } = request;
        if !is_overtaken(context, request) {
            return;
        }
        let attempts = self.stale_attempts.entry(key.clone()).or_insert_with(|| {
            self.expiry_queue.push_back((context.now_ns + ATTEMPT_RETENTION_NS, key.clone()));
            VecDeque::new()
        });
        let same_request = attempts.iter().position(|earlier| earlier.request_id == put.request_id);
        let earlier = match same_request {
            Some(index) => attempts.get(index),
            None => attempts.iter().rfind(|earlier| earlier.change.as_ref() == Some(&put.change)),
        };
        let earlier = earlier.map(|earlier| (earlier.expected_revision, earlier.time_ns));
        if let Some(index) = same_request.or((attempts.len() == MAX_ATTEMPT_COUNT).then_some(0)) {
            attempts.remove(index);
        }
        attempts.push_back(StaleAttempt {
            change: Some(put.change.clone()),
            request_id: put.request_id,
            expected_revision: put.expected.revision,
            time_ns: context.now_ns,
        });
        if let Some((revision, time_ns)) = earlier
            && revision < put.expected.revision
        {
            let request_id = same_request.and(put.request_id);
            self.start_reservation(context, request, request_id, context.now_ns - time_ns);
        }
    }

    /// Starts or extends the reservation for `request`, if a write of its name has made it stale.
    pub(super) fn reserve_name(&mut self, context: &Context, request: &PutRequest) {
        if is_overtaken(context, request) {
            self.start_reservation(context, request, None, 0);
        }
    }

    fn start_reservation(
        &mut self,
        context: &Context,
        request: &PutRequest,
        request_id: Option<u64>,
        round_trip_ns: u64,
    ) {
        let (change, deferred) = (request.put.change.clone(), Vec::new());
        let reservation = NameReservation { change, request_id, deadline_ns: 0, deferred };
        let reservation = self.reservations.entry(request.key.clone()).or_insert(reservation);
        reservation.request_id = reservation.request_id.or(request_id);
        let timeout_ns =
            (2 * round_trip_ns).clamp(MIN_RESERVATION_TIMEOUT_NS, OPERATION_TIMEOUT_NS);
        reservation.deadline_ns = context.now_ns + timeout_ns;
    }

    /// Holds `request` if its name is reserved for another. Otherwise returns it.
    pub(super) fn defer_if_reserved(&mut self, request: PutRequest) -> Option<PutRequest> {
        match self.reservations.get_mut(&request.key) {
            Some(reservation) if !reservation.is_held_by(&request.put) => {
                defer_put(&mut reservation.deferred, request);
                None
            }
            _ => Some(request),
        }
    }

    /// Ends any reservation for `request`, which is not stale, and returns the puts that waited for it.
    pub(super) fn release_name(&mut self, request: &PutRequest) -> Vec<PutRequest> {
        if let Some(attempts) = self.stale_attempts.get_mut(&request.key) {
            attempts.retain(|attempt| attempt.request_id != request.put.request_id);
            for attempt in attempts {
                attempt.change.take_if(|change| *change == request.put.change);
            }
        }
        let reservation = self.reservations.remove(&request.key);
        reservation.map(|reservation| reservation.deferred).unwrap_or_default()
    }

    /// Removes what has expired, and returns the puts that waited for an expired reservation.
    pub(super) fn remove_expired(&mut self, now_ns: u64) -> Vec<PutRequest> {
        while let Some((_, key)) = self.expiry_queue.pop_front_if(|entry| entry.0 <= now_ns) {
            let latest = self.stale_attempts[&key].back();
            if latest.is_some_and(|attempt| now_ns < attempt.time_ns + ATTEMPT_RETENTION_NS) {
                self.expiry_queue.push_back((now_ns + ATTEMPT_RETENTION_NS, key));
            } else {
                self.stale_attempts.remove(&key);
            }
        }
        let expired =
            self.reservations.extract_if(.., |_, reservation| reservation.deadline_ns <= now_ns);
        expired.flat_map(|(_, reservation)| reservation.deferred).collect()
    }

    pub(super) fn poll_timeout(&self) -> Option<u64> {
        self.reservations.values().map(|reservation| reservation.deadline_ns).min()
    }
}

/// Returns false for a put that is stale only by its endpoint's floor, which no reservation prevents.
fn is_overtaken(context: &Context, request: &PutRequest) -> bool {
    context.state.get_written_revision(&request.key) > request.put.expected.revision
}
