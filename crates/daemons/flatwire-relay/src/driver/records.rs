//! The guaranteed records that wait behind the trips.

use flatwire_edge::WaitLimit;
use flatwire_flow::PREFETCH_BATCH_SIZE;
use flatwire_model::AgeExcess;

use super::deadline_queue::DeadlineQueue;

/// The initial capacity of a batch for each of its records.
const TYPICAL_BODY_BYTES: usize = 192;

/// Up to [`PREFETCH_BATCH_SIZE`] records, without the padding that they have in the pacer's ring.
pub(crate) struct RecordBatch {
    bodies: Vec<u8>,
    /// `origin_ns`, `age_excess` and the body length of each record.
    headers: Vec<(u64, AgeExcess, usize)>,
}

impl RecordBatch {
    fn new() -> Self {
        Self {
            bodies: Vec::with_capacity(PREFETCH_BATCH_SIZE * TYPICAL_BODY_BYTES),
            headers: Vec::with_capacity(PREFETCH_BATCH_SIZE),
        }
    }

    /// Iterates over `origin_ns`, `age_excess` and the body of each record.
    pub(crate) fn iter_records(&self) -> impl Iterator<Item = (u64, AgeExcess, &[u8])> {
        let mut bodies = &self.bodies[..];
        self.headers.iter().map_while(move |&(origin_ns, age_excess, length)| {
            Some((origin_ns, age_excess, bodies.split_off(..length)?))
        })
    }
}

/// Batches of records with equal wait limits. A batch has the deadline of its first record.
#[derive(Default)]
pub(crate) struct RecordQueue {
    batches: DeadlineQueue<RecordBatch>,
    spare_batch: Option<RecordBatch>,
    /// The sum of the clock's pauses. A waiting record has its origin plus the sum at its arrival.
    total_pause_ns: u64,
}

impl RecordQueue {
    /// Returns the number of records, rounded up to whole batches.
    pub(crate) fn estimate_record_count(&self) -> usize {
        self.batches.count_items() * PREFETCH_BATCH_SIZE
    }

    pub(crate) fn push_record(
        &mut self,
        origin_ns: u64,
        age_excess: AgeExcess,
        limit: WaitLimit,
        body: &[u8],
    ) {
        let batch = match self.batches.get_last_mut(limit.to_ns()) {
            Some(batch) if batch.headers.len() < PREFETCH_BATCH_SIZE => batch,
            _ => self.batches.push_item(
                origin_ns,
                limit.to_ns(),
                self.spare_batch.take().unwrap_or_else(RecordBatch::new),
            ),
        };
        batch.bodies.extend_from_slice(body);
        batch.headers.push((origin_ns + self.total_pause_ns, age_excess, body.len()));
    }

    /// Adds `length_ns` to the age of each waiting record.
    pub(crate) fn add_pause(&mut self, length_ns: u64) {
        self.total_pause_ns += length_ns;
    }

    pub(crate) fn pop_batch(&mut self) -> Option<RecordBatch> {
        let mut batch = self.batches.pop_item()?;
        for (origin_ns, ..) in &mut batch.headers {
            *origin_ns = origin_ns.saturating_sub(self.total_pause_ns);
        }
        Some(batch)
    }

    /// Keeps the memory of `batch` for the next records.
    pub(crate) fn recycle_batch(&mut self, mut batch: RecordBatch) {
        batch.bodies.clear();
        batch.headers.clear();
        self.spare_batch = Some(batch);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_ages_only_the_records_that_wait() {
        let mut queue = RecordQueue::default();
        queue.push_record(100, AgeExcess::NONE, WaitLimit::MAX, &[]);
        queue.add_pause(30);
        queue.push_record(100, AgeExcess::NONE, WaitLimit::MAX, &[]);
        let batch = queue.pop_batch().unwrap();
        assert!(batch.iter_records().map(|(origin_ns, ..)| origin_ns).eq([70, 100]));
    }

    #[test]
    fn records_keep_their_order_and_content_across_recycled_batches() {
        let expected = Vec::from_iter((0..150_u8).map(|index| {
            (u64::from(index), AgeExcess::from_ns(u64::from(index % 3)), vec![index; index.into()])
        }));
        let mut queue = RecordQueue::default();
        for _ in 0..2 {
            expected.iter().for_each(|(origin_ns, age_excess, body)| {
                queue.push_record(*origin_ns, *age_excess, WaitLimit::MAX, body)
            });
            let mut records = Vec::new();
            while let Some(batch) = queue.pop_batch() {
                records.extend(
                    batch.iter_records().map(|(origin_ns, age_excess, body)| {
                        (origin_ns, age_excess, body.to_vec())
                    }),
                );
                queue.recycle_batch(batch);
            }
            assert_eq!(records, expected);
        }
    }
}
