//! Rate-limited, non-blocking logging to standard error.

use std::collections::HashMap;
use std::sync::Mutex;

use flatwire_model::{NS_PER_S, TokenBucket};
use flatwire_sys::clock::read_unslewed_time_ns;
use tracing::callsite::Identifier;
use tracing::{Event, Subscriber};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::{Format, Writer};
use tracing_subscriber::fmt::writer::MakeWriterExt;
use tracing_subscriber::fmt::{FmtContext, FormatEvent, FormatFields};
use tracing_subscriber::registry::LookupSpan;

use crate::recent_log::RecentLogWriter;

/// Lines that one log statement may write at once.
const BURST_LINE_COUNT: u32 = 64;
/// After its burst, a log statement writes one line in this time.
const LINE_INTERVAL_NS: u64 = 10 * NS_PER_S;
const DEFAULT_FILTER: &str = "info,openraft=warn";
const QUEUE_LINE_COUNT: usize = 1_024;

/// Starts logging at the level in `FLATWIRE_LOG`, by default `info`. A separate thread writes the
/// lines, so a blocked standard error delays no message. Dropping the result flushes them.
pub fn start_logging() -> WorkerGuard {
    let (writer, guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(QUEUE_LINE_COUNT)
        .finish(std::io::stderr());
    let filter = EnvFilter::new(std::env::var("FLATWIRE_LOG").as_deref().unwrap_or(DEFAULT_FILTER));
    let subscriber = tracing_subscriber::fmt().with_env_filter(filter).with_ansi(false);
    subscriber
        .with_writer(writer.and(|| RecentLogWriter))
        .event_format(RateLimitedFormat::default())
        .init();
    guard
}

#[derive(Default)]
struct RateLimitedFormat(Mutex<HashMap<Identifier, LineLimit>>);

impl<S, N> FormatEvent<S, N> for RateLimitedFormat
where
    S: Subscriber + for<'a> LookupSpan<'a>,
    N: for<'a> FormatFields<'a> + 'static,
{
    fn format_event(
        &self,
        context: &FmtContext<'_, S, N>,
        mut writer: Writer<'_>,
        event: &Event<'_>,
    ) -> std::fmt::Result {
        let now_ns = read_unslewed_time_ns();
        let mut buckets = self.0.lock().map_err(|_| std::fmt::Error)?;
        let bucket = buckets.entry(event.metadata().callsite()).or_insert(LineLimit::new());
        let Some(suppressed_count) = bucket.take_token(now_ns) else { return Ok(()) };
        drop(buckets);
        Format::default().with_target(false).format_event(context, writer.by_ref(), event)?;
        if suppressed_count > 0 {
            writeln!(writer, "  ({suppressed_count} similar lines were suppressed)")?;
        }
        Ok(())
    }
}

struct LineLimit {
    bucket: TokenBucket,
    suppressed_count: u64,
}

impl LineLimit {
    fn new() -> Self {
        Self {
            bucket: TokenBucket::new(BURST_LINE_COUNT, LINE_INTERVAL_NS, 0),
            suppressed_count: 0,
        }
    }

    /// Returns the number of lines suppressed since the last token, or `None` if there is no token.
    fn take_token(&mut self, now_ns: u64) -> Option<u64> {
        if !self.bucket.try_take_token(now_ns) {
            self.suppressed_count += 1;
            return None;
        }
        Some(std::mem::take(&mut self.suppressed_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hour_of_flooding_writes_few_lines_and_counts_the_rest() {
        let mut bucket = LineLimit::new();
        let times = (0..=360_000).map(|index| index * NS_PER_S / 100);
        let suppressed_counts: Vec<u64> =
            times.filter_map(|now_ns| bucket.take_token(now_ns)).collect();
        assert_eq!(suppressed_counts.len(), 64 + 360);
        assert_eq!(suppressed_counts.iter().sum::<u64>(), 360_001 - 64 - 360);
    }
}
