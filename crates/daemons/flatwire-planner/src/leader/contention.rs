//! Keeps the puts of one process from making those of a more distant process stale without end.
//!
//! A change that is stale again after its client has learned a revision reserves its name. The name's other
//! puts then wait for its next attempt. That is safe, since the network can delay any put too.
//! Attempts are matched by their change, because not every client sends a request identifier.

use std::collections::{BTreeMap, VecDeque};

use flatwire_model::{FlowChange, NS_PER_S};

use super::Context;
use super::operations::{PutRequest, defer_put};
use crate::ledger::FlowKey;

/// Ends the reservation of a client that has stopped.
const RESERVATION_TIMEOUT_NS: u64 = NS_PER_S;
/// How long the stale attempts of a name are remembered.
const ATTEMPT_RETENTION_NS: u64 = 5 * NS_PER_S;

struct NameReservation {
    change: FlowChange,
    deadline_ns: u64,
    deferred: Vec<PutRequest>,
}

#[derive(Default)]
pub(super) struct Contention {
    /// Each change that awaits a retry, with the expected revision of its latest stale attempt.
    stale_attempts: BTreeMap<FlowKey, Vec<(FlowChange, u64)>>,
    /// The keys of `stale_attempts`, each after the time at which it expires.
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
            Vec::new()
        });
        match attempts.iter_mut().find(|(change, _)| *change == put.change) {
            None => attempts.push((put.change.clone(), put.expected.revision)),
            Some((_, revision)) if *revision < put.expected.revision => {
                *revision = put.expected.revision;
                self.reserve_name(context, request);
            }
            Some(_) => {}
        }
    }

    /// Starts or extends the reservation for `request`, if a write of its name has made it stale.
    pub(super) fn reserve_name(&mut self, context: &Context, request: &PutRequest) {
        if is_overtaken(context, request) {
            let (change, deferred) = (request.put.change.clone(), Vec::new());
            let reservation = NameReservation { change, deadline_ns: 0, deferred };
            self.reservations.entry(request.key.clone()).or_insert(reservation).deadline_ns =
                context.now_ns + RESERVATION_TIMEOUT_NS;
        }
    }

    /// Holds `request` if its name is reserved for another change. Otherwise returns it.
    pub(super) fn defer_if_reserved(&mut self, request: PutRequest) -> Option<PutRequest> {
        match self.reservations.get_mut(&request.key) {
            Some(reservation) if reservation.change != request.put.change => {
                defer_put(&mut reservation.deferred, request);
                None
            }
            _ => Some(request),
        }
    }

    /// Ends any reservation for `request`, which is not stale, and returns the puts that waited for it.
    pub(super) fn release_name(&mut self, request: &PutRequest) -> Vec<PutRequest> {
        if let Some(attempts) = self.stale_attempts.get_mut(&request.key) {
            attempts.retain(|(change, _)| *change != request.put.change);
        }
        let reservation = self.reservations.remove(&request.key);
        reservation.map(|reservation| reservation.deferred).unwrap_or_default()
    }

    /// Removes what has expired, and returns the puts that waited for an expired reservation.
    pub(super) fn remove_expired(&mut self, now_ns: u64) -> Vec<PutRequest> {
        while let Some((_, key)) = self.expiry_queue.pop_front_if(|entry| entry.0 <= now_ns) {
            self.stale_attempts.remove(&key);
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
