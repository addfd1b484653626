//! How long a record in progress can delay records with earlier deadlines.

use flatwire_model::budget::BUDGET_COUNT;

/// The budgets and record sizes of the paths that are booked on one link direction.
#[derive(Clone, Debug, Default)]
pub(crate) struct RecordSizes {
    /// The number of paths with each budget index and record size, sorted by these.
    path_counts: Vec<((u8, u16), u32)>,
}

impl RecordSizes {
    /// Adds a path, and keeps `blocking_bytes` equal to [`Self::compute_blocking_bytes`].
    pub(crate) fn add_path(
        &mut self,
        budget_index: usize,
        record_bytes: u64,
        blocking_bytes: &mut [u16; BUDGET_COUNT],
    ) {
        match self.find_entry(budget_index, record_bytes) {
            Ok(index) => self.path_counts[index].1 += 1,
            Err(index) => {
                self.path_counts.insert(index, ((budget_index as u8, record_bytes as u16), 1));
                for bytes in &mut blocking_bytes[..budget_index] {
                    *bytes = (*bytes).max(record_bytes as u16 - 1);
                }
            }
        }
    }

    /// Undoes [`Self::add_path`].
    pub(crate) fn remove_path(
        &mut self,
        budget_index: usize,
        record_bytes: u64,
        blocking_bytes: &mut [u16; BUDGET_COUNT],
    ) {
        let index =
            self.find_entry(budget_index, record_bytes).expect("released demand was not booked");
        self.path_counts[index].1 -= 1;
        if self.path_counts[index].1 == 0 {
            self.path_counts.remove(index);
            // A larger record that blocks the last of these intervals blocks the earlier ones too.
            if blocking_bytes[..budget_index].last() == Some(&(record_bytes as u16 - 1)) {
                *blocking_bytes = self.compute_blocking_bytes();
            }
        }
        debug_assert_eq!(*blocking_bytes, self.compute_blocking_bytes());
    }

    /// Returns, for each grid interval, all but one byte of the largest record whose budget exceeds
    /// it. A path with a smaller budget blocks by no more than its own demand, which is then absent.
    fn compute_blocking_bytes(&self) -> [u16; BUDGET_COUNT] {
        let mut blocking_bytes = [0; BUDGET_COUNT];
        for &((budget_index, record_bytes), _) in &self.path_counts {
            // The largest record of each budget comes last.
            if let Some(index) = usize::from(budget_index).checked_sub(1) {
                blocking_bytes[index] = record_bytes - 1;
            }
        }
        for index in (0..BUDGET_COUNT - 1).rev() {
            blocking_bytes[index] = blocking_bytes[index].max(blocking_bytes[index + 1]);
        }
        blocking_bytes
    }

    fn find_entry(&self, budget_index: usize, record_bytes: u64) -> Result<usize, usize> {
        let key = (budget_index as u8, record_bytes as u16);
        self.path_counts.binary_search_by_key(&key, |entry| entry.0)
    }
}
