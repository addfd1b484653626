//! The failed logins that await their rows in the event log. A flood of them must not evict its other changes.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use flatwire_model::NS_PER_S;

/// A failure has a row at once, and its repetitions have one at the end of this interval.
const SUMMARY_INTERVAL_NS: u64 = 600 * NS_PER_S;
/// Most different failures in an interval. Further ones are only counted.
const MAX_CAUSE_COUNT: usize = 16;

static FAILED_LOGINS: Mutex<FailedLogins> = Mutex::new(FailedLogins::new());

pub(crate) struct FailedLogins {
    /// The repetitions of each cause in this interval.
    repeat_counts: BTreeMap<String, u64>,
    other_count: u64,
    rows: Vec<String>,
    summary_ns: u64,
}

/// Locks the failures of this process.
pub(crate) fn lock_failed_logins() -> MutexGuard<'static, FailedLogins> {
    FAILED_LOGINS.lock().expect("no thread panics while it holds the failed logins")
}

impl FailedLogins {
    const fn new() -> Self {
        Self { repeat_counts: BTreeMap::new(), other_count: 0, rows: Vec::new(), summary_ns: 0 }
    }

    pub(crate) fn add_failure(&mut self, cause: &str) {
        if let Some(count) = self.repeat_counts.get_mut(cause) {
            *count += 1;
        } else if self.repeat_counts.len() < MAX_CAUSE_COUNT {
            self.repeat_counts.insert(cause.to_owned(), 0);
            self.rows.push(cause.to_owned());
        } else {
            self.other_count += 1;
        }
    }

    /// Returns the texts of the rows that are due. With `u64::MAX`, all are.
    pub(crate) fn take_rows(&mut self, now_ns: u64) -> Vec<String> {
        if now_ns.saturating_sub(self.summary_ns) >= SUMMARY_INTERVAL_NS {
            self.summary_ns = now_ns;
            let others = ("further failures".to_owned(), std::mem::take(&mut self.other_count));
            let counts = std::mem::take(&mut self.repeat_counts).into_iter().chain([others]);
            self.rows.extend(
                counts
                    .filter(|(_, count)| *count > 0)
                    .map(|(cause, count)| format!("{count} more: {cause}")),
            );
        }
        std::mem::take(&mut self.rows)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flood_has_few_rows_which_count_every_failure() {
        let mut logins = FailedLogins::new();
        (0..1_000).for_each(|index| logins.add_failure(&format!("user {}", index % 20)));
        assert_eq!(logins.take_rows(NS_PER_S).len(), MAX_CAUSE_COUNT);
        let rows = logins.take_rows(SUMMARY_INTERVAL_NS);
        assert_eq!(
            [&rows[0], &rows[MAX_CAUSE_COUNT]],
            ["49 more: user 0", "200 more: further failures"]
        );
        logins.add_failure("user 19");
        assert_eq!(logins.take_rows(SUMMARY_INTERVAL_NS), ["user 19"]);
    }
}
