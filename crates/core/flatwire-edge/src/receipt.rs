//! Receipts from an egress to an ingress, merged into ranges and batched for each peer.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_control::PeerBody;
use flatwire_control::messages::encode;
use flatwire_flow::api::Verdict;
use flatwire_model::{FlowId, NS_PER_MS, RelayId};

use crate::EdgeOutput;
use crate::context::Context;
use crate::peer::{PeerMessage, WireReceipt};

/// How long the first receipt after an idle period waits for others from the same burst.
const HOLD_NS: u64 = 5 * NS_PER_MS;
/// Least time between two batches to one peer.
const BATCH_INTERVAL_NS: u64 = 100 * NS_PER_MS;
/// The same while earlier batches are unacknowledged. The receipts of a flow merge meanwhile, so
/// their rate on a slow path follows the number of flows and not that of messages.
const BACKLOG_INTERVAL_NS: u64 = 500 * NS_PER_MS;
/// Most receipts in one batch, which the ingress processes in one call. Without a backlog, a full
/// batch is sent at once.
const MAX_BATCH_RECEIPT_COUNT: usize = 512;
const VERDICTS: [Verdict; 3] = [Verdict::Delivered, Verdict::NotDelivered, Verdict::Discarded];

/// One verdict for `count` consecutive messages of one leg.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Receipt {
    pub flow: FlowId,
    pub leg_index: u8,
    pub verdict: Verdict,
    /// The low 32 bits of the first sequence number.
    pub first_sequence: u32,
    pub count: u32,
}

fn merge_receipts(mut receipts: Vec<Receipt>) -> Vec<Receipt> {
    receipts.sort_unstable();
    receipts.dedup_by(|next, range| {
        let offset = next.first_sequence.wrapping_sub(range.first_sequence);
        let is_adjacent = (next.flow, next.leg_index, next.verdict)
            == (range.flow, range.leg_index, range.verdict)
            && offset <= range.count;
        if is_adjacent {
            range.count = range.count.max(offset.saturating_add(next.count));
        }
        is_adjacent
    });
    receipts
}

/// `receipts` are in order of their flows.
fn encode_batch(receipts: &[Receipt]) -> Vec<WireReceipt> {
    let mut previous_flow = 0;
    let encode_receipt = |receipt: &Receipt| -> WireReceipt {
        let flow_delta = receipt.flow.0 - std::mem::replace(&mut previous_flow, receipt.flow.0);
        (
            flow_delta,
            receipt.leg_index << 2 | receipt.verdict as u8,
            receipt.first_sequence.to_be_bytes(),
            receipt.count,
        )
    };
    receipts.iter().map(encode_receipt).collect()
}

/// Returns `None` if `batch` is malformed.
pub(crate) fn decode_batch(batch: Vec<WireReceipt>) -> Option<Vec<Receipt>> {
    let mut flow = 0u64;
    let decode_receipt = |(flow_delta, kind, sequence, count): WireReceipt| {
        flow = flow.checked_add(flow_delta)?;
        let verdict = *VERDICTS.get(usize::from(kind & 3))?;
        Some(Receipt {
            flow: FlowId(flow),
            leg_index: kind >> 2,
            verdict,
            first_sequence: u32::from_be_bytes(sequence),
            count,
        })
    };
    batch.into_iter().map(decode_receipt).collect()
}

#[derive(Default)]
struct Batch {
    receipts: Vec<Receipt>,
    /// The time of the first of `receipts`.
    first_ns: u64,
    flushed_ns: Option<u64>,
    has_backlog: bool,
}

impl Batch {
    fn compute_timeout_ns(&self) -> Option<u64> {
        let interval_ns = if self.has_backlog { BACKLOG_INTERVAL_NS } else { BATCH_INTERVAL_NS };
        let earliest_ns = self.flushed_ns.map_or(0, |flushed_ns| flushed_ns + interval_ns);
        (!self.receipts.is_empty()).then(|| earliest_ns.max(self.first_ns + HOLD_NS))
    }
}

#[derive(Default)]
pub(crate) struct ReceiptBatcher {
    batches: BTreeMap<RelayId, Batch>,
    timeouts: BTreeSet<(u64, RelayId)>,
}

impl ReceiptBatcher {
    pub(crate) fn push(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        peer: RelayId,
        receipt: Receipt,
    ) {
        let batch = self.batches.entry(peer).or_default();
        batch.receipts.push(receipt);
        if batch.receipts.len() == 1 {
            batch.first_ns = now_ns;
            self.timeouts.extend(batch.compute_timeout_ns().map(|time_ns| (time_ns, peer)));
        }
        if batch.receipts.len() >= MAX_BATCH_RECEIPT_COUNT && !batch.has_backlog {
            self.flush(context, now_ns, peer);
        }
    }

    pub(crate) fn set_backlog(&mut self, peer: RelayId, has_backlog: bool) {
        let batch = self.batches.entry(peer).or_default();
        if let Some(time_ns) = batch.compute_timeout_ns() {
            self.timeouts.remove(&(time_ns, peer));
        }
        batch.has_backlog = has_backlog;
        self.timeouts.extend(batch.compute_timeout_ns().map(|time_ns| (time_ns, peer)));
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context, now_ns: u64) {
        while self.poll_timeout().is_some_and(|timeout_ns| timeout_ns <= now_ns)
            && let Some((_, peer)) = self.timeouts.pop_first()
        {
            self.flush(context, now_ns, peer);
        }
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        self.timeouts.first().map(|(timeout_ns, _)| *timeout_ns)
    }

    fn flush(&mut self, context: &mut Context, now_ns: u64, peer: RelayId) {
        let Some(batch) = self.batches.get_mut(&peer) else { return };
        let Some(time_ns) = batch.compute_timeout_ns() else { return };
        self.timeouts.remove(&(time_ns, peer));
        batch.flushed_ns = Some(now_ns);
        let receipts = merge_receipts(std::mem::take(&mut batch.receipts));
        for receipts in receipts.chunks(MAX_BATCH_RECEIPT_COUNT) {
            let body = encode(&PeerMessage::Receipts(encode_batch(receipts)));
            context.counters.sent_receipt_bytes += body.len() as u64;
            context
                .outputs
                .push_back(EdgeOutput::PeerMessage { peer, body: PeerBody::Message(body) });
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn expand_ranges(receipts: &[Receipt]) -> BTreeSet<Receipt> {
        let expand_range = |&range: &Receipt| {
            (0..range.count).map(move |offset| Receipt {
                first_sequence: range.first_sequence.wrapping_add(offset),
                count: 1,
                ..range
            })
        };
        receipts.iter().flat_map(expand_range).collect()
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]
        #[test]
        fn merging_preserves_every_verdict(fields in prop::collection::vec((0u64..3, 0u8..2, 0usize..3, -10i32..10, 1u32..5), 0..60)) {
            let receipts: Vec<Receipt> = fields.into_iter().map(|(flow, leg_index, verdict, first, count)| {
                Receipt { flow: FlowId(flow), leg_index, verdict: VERDICTS[verdict], first_sequence: first as u32, count }
            }).collect();
            let decoded = decode_batch(encode_batch(&merge_receipts(receipts.clone()))).unwrap();
            prop_assert_eq!(expand_ranges(&decoded), expand_ranges(&receipts));
        }
    }
}
