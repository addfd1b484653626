//! Polls the reachable relays, the least recently queried first.

use std::time::Duration;

use flatwire_control::messages::encode;
use flatwire_management::RelayReport;
use futures_util::{StreamExt, stream};
use tokio::time::{Instant, sleep};

use super::{Context, MAX_AGE_CYCLE_COUNT};
use crate::Overlay;
use crate::rate_limit::QUERY_OVERHEAD_BYTES;
use crate::store::Store;

pub(crate) const IDLE_INTERVAL: Duration = Duration::from_millis(100);
/// Least time between two queries of a relay whose links do not change.
const MIN_QUERY_INTERVAL: Duration = Duration::from_secs(5);
const MAX_CONCURRENT_QUERY_COUNT: usize = 32;
/// The assumed size of a relay's first report, and of each link in it.
const ESTIMATED_SECTION_BYTES: usize = 64;

pub(crate) async fn poll_relays(context: &Context<impl Overlay>) {
    let queries = stream::repeat(()).then(|()| schedule_query(context));
    queries
        .for_each_concurrent(MAX_CONCURRENT_QUERY_COUNT, |query| run_query(context, query))
        .await;
}

struct Query {
    relay_index: usize,
    relay_name: String,
    /// Charged before the query starts, so that concurrent replies do not exceed the rate.
    estimated_bytes: usize,
}

async fn schedule_query(context: &Context<impl Overlay>) -> Query {
    loop {
        let query = select_query(&mut context.store.write());
        if let Some(query) = query {
            context.limits.relays.acquire_bytes(query.estimated_bytes).await;
            return query;
        }
        sleep(IDLE_INTERVAL).await;
    }
}

fn select_query(store: &mut Store) -> Option<Query> {
    let is_connected = store.is_connected();
    let entries = store.relays.iter_mut().enumerate().filter(|(_, entry)| entry.is_reachable);
    let (relay_index, entry) = entries.min_by_key(|(_, entry)| entry.query_time)?;
    if !is_connected || entry.query_time.is_some_and(|time| time.elapsed() < MIN_QUERY_INTERVAL) {
        return None;
    }
    entry.query_time = Some(Instant::now());
    let relay_name = store.network.relays[relay_index].name.clone();
    Some(Query { relay_index, relay_name, estimated_bytes: estimate_bytes(store, relay_index) })
}

fn estimate_bytes(store: &Store, relay_index: usize) -> usize {
    let section_count = store.network.relays[relay_index].ports.len() + 1;
    let report_bytes = store.relays[relay_index].report_bytes;
    QUERY_OVERHEAD_BYTES + report_bytes.unwrap_or(section_count * ESTIMATED_SECTION_BYTES)
}

async fn run_query(context: &Context<impl Overlay>, query: Query) {
    update_report(context, &query).await;
    update_alarms(context, &query).await;
}

/// Fetches the alarms of the relay's gateways if its report shows a change. After a failure, the next report does again.
async fn update_alarms(context: &Context<impl Overlay>, query: &Query) {
    let digest = context.store.read().relays.get(query.relay_index).and_then(|entry| {
        Some(entry.report.get_fresh()?.alarm_digest).filter(|&digest| digest != entry.alarm_digest)
    });
    let Some(digest) = digest else { return };
    let result =
        context.limits.relays.run_query(context.overlay.fetch_alarms(&query.relay_name)).await;
    if let (Ok(lists), Some(entry)) =
        (result, context.store.write().relays.get_mut(query.relay_index))
    {
        (entry.alarm_digest, entry.alarms) = (digest, Some((Instant::now(), lists)));
    }
}

async fn update_report(context: &Context<impl Overlay>, query: &Query) {
    let limiter = &context.limits.relays;
    let result = context.overlay.fetch_report(&query.relay_name).await;
    let report_bytes = result.as_ref().ok().map(|report| encode(report).len());
    let actual_bytes = QUERY_OVERHEAD_BYTES + report_bytes.unwrap_or(0);
    limiter.charge_bytes(actual_bytes.saturating_sub(query.estimated_bytes));

    // The first cycle only collects the reports.
    if record_report(context, query.relay_index, result, report_bytes) {
        let release =
            limiter.run_query(context.overlay.fetch_relay_release(&query.relay_name)).await;
        if let Some(entry) = context.store.write().relays.get_mut(query.relay_index) {
            entry.release = release.ok().map(|release| (release, Instant::now()));
        }
    }
}

/// Returns whether the relay has answered for the second time or later, and its release is unknown.
fn record_report(
    context: &Context<impl Overlay>,
    relay_index: usize,
    result: anyhow::Result<RelayReport>,
    report_bytes: Option<usize>,
) -> bool {
    let (mut store, limiter) = (context.store.write(), &context.limits.relays);
    let cycle_bytes = (0..store.relays.len()).map(|index| estimate_bytes(&store, index)).sum();
    let cycle_duration = limiter.compute_transfer_time(cycle_bytes).max(MIN_QUERY_INTERVAL);
    let Some(entry) = store.relays.get_mut(relay_index) else { return false };
    let uptime = result.as_ref().ok().map(|report| Duration::from_nanos(report.status.uptime_ns));
    entry.release.take_if(|(_, time)| uptime.is_some_and(|uptime| uptime < time.elapsed()));
    let lacks_release = uptime.is_some() && entry.report_bytes.is_some() && entry.release.is_none();
    entry.report_bytes = report_bytes.or(entry.report_bytes);
    if let Ok(report) = &result {
        entry.failures.add_report(report);
    }
    entry.report.record_result(result, cycle_duration * MAX_AGE_CYCLE_COUNT);
    lacks_release
}
