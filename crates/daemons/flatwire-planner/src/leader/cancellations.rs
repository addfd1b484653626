//! Keeps the cancellations of one endpoint from making its other puts stale without end.
//!
//! After a cancellation that has interrupted a put, the next one waits long enough for that put's repetition.
//! That is safe, since the network can delay any put too.

use std::collections::BTreeMap;

use flatwire_model::{EndpointId, NS_PER_S};

use super::operations::PutRequest;

/// The time for the searches and commits of the repeated puts.
const MIN_INTERVAL_NS: u64 = NS_PER_S;
/// Adds the paths of the stale answer, the repetition, the installation and the grant.
const ROUND_TRIP_COUNT: u64 = 3;

struct Cancellation {
    expected_revision: u64,
    end_ns: u64,
    has_interrupted_put: bool,
    /// The puts that ask for the next cancellation.
    held_puts: Vec<PutRequest>,
}

/// The latest cancellation of each endpoint, until its interval ends.
#[derive(Default)]
pub(super) struct Cancellations(BTreeMap<EndpointId, Cancellation>);

impl Cancellations {
    /// Holds `request`, which asks for a cancellation, or else records that and returns it.
    pub(super) fn hold_if_early(
        &mut self,
        now_ns: u64,
        request: PutRequest,
        round_trip_ns: u64,
    ) -> Option<PutRequest> {
        let (source, expected_revision) = (request.key.0, request.put.expected.revision);
        match self.0.get_mut(&source) {
            // The same cancellation has not been committed yet.
            Some(latest) if expected_revision <= latest.expected_revision => {}
            Some(latest) if latest.has_interrupted_put => {
                latest.held_puts.push(request);
                return None;
            }
            _ => {
                let cancellation = Cancellation {
                    expected_revision,
                    end_ns: now_ns + MIN_INTERVAL_NS + ROUND_TRIP_COUNT * round_trip_ns,
                    has_interrupted_put: false,
                    held_puts: Vec::new(),
                };
                self.0.insert(source, cancellation);
            }
        }
        Some(request)
    }

    /// Records that a put of `source` which asked for no cancellation must be repeated.
    pub(super) fn record_interruption(&mut self, source: EndpointId) {
        self.0.entry(source).and_modify(|latest| latest.has_interrupted_put = true);
    }

    /// Ends the intervals that have passed, and returns the puts that waited for them.
    pub(super) fn remove_expired(&mut self, now_ns: u64) -> Vec<PutRequest> {
        let expired = self.0.extract_if(.., |_, latest| latest.end_ns <= now_ns);
        expired.flat_map(|(_, latest)| latest.held_puts).collect()
    }

    pub(super) fn poll_timeout(&self) -> Option<u64> {
        self.0.values().map(|latest| latest.end_ns).min()
    }
}
