//! The labels and the priority queue of an A* run. The runs of one search reuse their memory.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use flatwire_model::{DirectedLinkId, RelayId};

/// The cheapest known path to one relay.
#[derive(Clone, Copy)]
pub(super) struct Label {
    pub cost: u64,
    pub delay_ns: u64,
    pub arrival: Option<DirectedLinkId>,
    pub is_settled: bool,
}

const UNREACHED: Label = Label { cost: u64::MAX, delay_ns: 0, arrival: None, is_settled: false };

pub(super) struct Frontier {
    /// The index of each relay's label. Relays that the run has not reached share the first label.
    label_indices: Vec<u32>,
    labels: Vec<Label>,
    /// The estimated total cost in the high bits and the relay in the low bits, which compares
    /// faster than a tuple.
    queue: BinaryHeap<Reverse<u128>>,
}

impl Frontier {
    pub(crate) fn new(relay_count: usize) -> Self {
        Self {
            label_indices: vec![0; relay_count],
            labels: Vec::with_capacity(128),
            queue: BinaryHeap::with_capacity(64),
        }
    }

    /// Prepares a run.
    pub(crate) fn clear(&mut self) {
        self.label_indices.fill(0);
        self.labels.clear();
        self.labels.push(UNREACHED);
        self.queue.clear();
    }

    #[inline]
    pub(crate) fn get_label(&self, relay: RelayId) -> &Label {
        &self.labels[self.label_indices[usize::from(relay.0)] as usize]
    }

    /// Records a cheaper path to `relay`, through which a target costs about `total_cost`.
    #[inline]
    pub(crate) fn push_label(&mut self, relay: RelayId, label: Label, total_cost: u64) {
        self.label_indices[usize::from(relay.0)] = self.labels.len() as u32;
        self.labels.push(label);
        self.queue.push(Reverse(u128::from(total_cost) << 64 | u128::from(relay.0)));
    }

    /// Settles the next relay through which a target may cost less than `cost_limit`.
    #[inline]
    pub(crate) fn pop_below(&mut self, cost_limit: u64) -> Option<(RelayId, Label)> {
        loop {
            let Reverse(key) = self.queue.pop().filter(|key| key.0 >> 64 < cost_limit.into())?;
            let relay = RelayId(key as u16);
            let label = &mut self.labels[self.label_indices[usize::from(relay.0)] as usize];
            if !std::mem::replace(&mut label.is_settled, true) {
                return Some((relay, *label));
            }
        }
    }
}
