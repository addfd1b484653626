//! The latest log records of this process, kept for the control center to fetch inside cells.

use std::collections::VecDeque;
use std::io;
use std::sync::{LazyLock, Mutex, MutexGuard, PoisonError};

use flatwire_management::{LogCursor, LogPage};

const MAX_RECORD_COUNT: usize = 1_024;
/// Longer records are truncated.
const MAX_RECORD_BYTES: usize = 512;
/// A page must cross a line of 64 kbit/s within the timeout of its query.
const MAX_PAGE_RECORD_COUNT: usize = 16;

#[derive(Default)]
struct RecentLog {
    first: LogCursor,
    records: VecDeque<String>,
}

impl RecentLog {
    fn append_record(&mut self, bytes: &[u8]) {
        if self.records.len() == MAX_RECORD_COUNT {
            self.records.pop_front();
            self.first.record_index += 1;
        }
        let text = String::from_utf8_lossy(&bytes[..bytes.len().min(MAX_RECORD_BYTES)]);
        self.records.push_back(text.trim_end().to_owned());
    }

    fn read_page(&self, cursor: LogCursor) -> LogPage {
        let first_index = self.first.record_index;
        let requested_index =
            if cursor.boot_id == self.first.boot_id { cursor.record_index } else { 0 };
        let offset = requested_index.saturating_sub(first_index).min(self.records.len() as u64);
        let records: Vec<_> =
            self.records.range(offset as usize..).take(MAX_PAGE_RECORD_COUNT).cloned().collect();
        LogPage {
            dropped_count: first_index.saturating_sub(requested_index),
            next: LogCursor {
                record_index: first_index + offset + records.len() as u64,
                ..self.first
            },
            records,
        }
    }
}

fn lock_log() -> MutexGuard<'static, RecentLog> {
    static LOG: LazyLock<Mutex<RecentLog>> = LazyLock::new(|| {
        let mut log = RecentLog::default();
        log.first.boot_id.copy_from_slice(&flatwire_crypto::generate_seed()[..8]);
        Mutex::new(log)
    });
    LOG.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Returns the records from `cursor` on. A cursor of an earlier boot reads from the start.
pub(crate) fn read_log_page(cursor: LogCursor) -> LogPage {
    lock_log().read_page(cursor)
}

/// Stores each non-empty write as one record.
pub(crate) struct RecentLogWriter;

impl io::Write for RecentLogWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if !bytes.is_empty() {
            lock_log().append_record(bytes);
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_continue_at_the_cursor_and_count_dropped_records() {
        let mut log = RecentLog::default();
        (0..MAX_RECORD_COUNT + 5)
            .for_each(|index| log.append_record(format!("{index}\n").as_bytes()));
        let first = log.read_page(LogCursor { boot_id: [1; 8], record_index: 99 });
        assert_eq!((first.dropped_count, &*first.records[0]), (5, "5"));
        let second = log.read_page(first.next);
        assert_eq!((second.dropped_count, &*second.records[0]), (0, "21"));
    }
}
