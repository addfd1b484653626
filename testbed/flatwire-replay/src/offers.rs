//! Submits messages to the client library.
//!
//! If the driver offers one message late and the next on time, it breaks a traffic contract that
//! the scenario keeps. It then holds the next one back until the contract allows it, which shows
//! in the history as a late offer.

use bytes::Bytes;
use flatwire_flow::api::Rejection;
use flatwire_model::NS_PER_MS;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::endpoint::{Endpoint, OutstandingMessage};
use crate::flows::{FlowPhase, record_rejection};
use crate::observation::ObservationKind;
use crate::replay::Context;

/// A driver that was later than this is a stalled application, whose backlog the library rejects.
const MAX_HOLD_NS: u64 = 100 * NS_PER_MS;

#[derive(Clone, Copy)]
pub(crate) struct Offer {
    pub scheduled_ns: u64,
    pub message_index: u32,
}

/// The offers of one flow that wait for its traffic contract.
pub(crate) struct HeldOffers {
    pub release_ns: u64,
    offers: Vec<Offer>,
}

impl Endpoint {
    pub(crate) fn offer_message(&mut self, now_ns: u64, offer: Offer, context: &mut Context) {
        let Offer { scheduled_ns, message_index } = offer;
        let message = context.scenario.messages[message_index as usize];
        let flow_index = message.flow_index;
        if let Some(held) = self.held_offers.get_mut(&flow_index) {
            return held.offers.push(offer);
        }
        let payload = create_payload(message_index, message.size_bytes);
        let crc32 = crc32fast::hash(&payload);
        let result = match context.flow_phases[flow_index as usize] {
            FlowPhase::Open(flow) => {
                self.core.send(now_ns, flow, payload).map(|sequence| (flow, sequence))
            }
            _ => Err(Rejection::NotOpen),
        };
        let spec = &context.get_flow(flow_index).spec;
        let remaining_leg_count = spec.destinations.len();
        let full_ns = context.bucket_full_ns[flow_index as usize]
            .max(scheduled_ns)
            .saturating_add(spec.message_interval_ns);
        let is_conforming = full_ns - scheduled_ns
            <= spec
                .message_interval_ns
                .saturating_mul(spec.burst_messages.into())
                .saturating_add(NS_PER_MS);
        let delay_ns = now_ns.saturating_sub(scheduled_ns);
        if result == Err(Rejection::RateExceeded)
            && is_conforming
            && delay_ns < MAX_HOLD_NS.min(context.max_offer_delay_ns)
        {
            self.held_offers.insert(
                flow_index,
                HeldOffers { release_ns: now_ns + NS_PER_MS, offers: vec![offer] },
            );
            return;
        }
        let sequence = result.ok().map(|(_, sequence)| sequence);
        context
            .record(now_ns, ObservationKind::Offered { message_index, crc32, delay_ns, sequence });
        context.progress.offered_count += 1;
        context.max_offer_delay_ns = context.max_offer_delay_ns.max(delay_ns);
        match result {
            Ok(key) => {
                context.bucket_full_ns[flow_index as usize] = full_ns;
                self.outstanding_messages
                    .insert(key, OutstandingMessage { message_index, remaining_leg_count });
            }
            Err(rejection) => record_rejection(now_ns, message_index, rejection, context),
        }
    }

    pub(crate) fn release_held_offers(&mut self, now_ns: u64, context: &mut Context) {
        let due =
            Vec::from_iter(self.held_offers.extract_if(.., |_, held| held.release_ns <= now_ns));
        for offer in due.into_iter().flat_map(|(_, held)| held.offers) {
            self.offer_message(now_ns, offer, context);
            self.drain_core(now_ns, context);
        }
    }
}

fn create_payload(message_index: u32, size_bytes: u32) -> Bytes {
    let mut payload = vec![0_u8; size_bytes as usize];
    ChaCha8Rng::seed_from_u64(message_index.into()).fill(&mut payload[..]);
    payload.into()
}
