//! An open-loop storm of short-lived flows, half of which race for the slow link.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use flatwire_client::{Client, FlowClass, FlowOptions, Outcome, Protection};
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::admission::clients::Clients;
use crate::admission::network::{CONTENDED_ENDPOINT, CONTENDED_SCHEDULE, format_substation};
use crate::admission::samples::{OpenOutcome, OpenSummary, Sample, summarize_samples, to_ms};

pub(crate) const SETUPS_PER_SECOND: u32 = 2_000;
/// One trip is opened over the slow link for this many other setups.
const SETUPS_PER_TRIP: usize = 100;
const FLOW_LIFETIME: Duration = Duration::from_millis(500);
const CONTENDED_DEADLINE: Duration = Duration::from_millis(100);
const CONTENDED_MESSAGE_BYTES: u32 = 250;

/// The results of one storm. Latencies count from the time at which an open was due.
#[derive(Debug, Serialize)]
pub struct StormReport {
    /// The opens that make up the storm.
    pub setups: OpenSummary,
    /// The opens of trip flows during the storm.
    pub trips: OpenSummary,
    /// The granted trip flows whose first message, sent at once, was confirmed.
    pub confirmed_trip_count: usize,
    /// The longest time in which no open was granted.
    pub longest_gap_ms: f64,
    /// The peak payload that the slow link's granted flows could send at once, over the bytes that
    /// the link sends within their deadline. A value above 1 proves a double booking.
    pub contended_link_peak_load: f64,
}

#[derive(Default)]
struct Counters {
    contended_flow_count: AtomicUsize,
    peak_contended_flow_count: AtomicUsize,
    confirmed_trip_count: AtomicUsize,
}

struct Setup {
    client: Client,
    name: String,
    options: FlowOptions,
    due: Instant,
}

/// Runs a storm for `duration`, and waits until its flows are closed. `prefix` starts their names.
pub(crate) async fn run_storm(
    clients: &Clients,
    prefix: &str,
    setups_per_second: u32,
    duration: Duration,
) -> anyhow::Result<StormReport> {
    let (start, counters) = (Instant::now(), Arc::new(Counters::default()));
    let (mut setups, mut trips) = (JoinSet::new(), JoinSet::new());
    let offsets = (0..).map(|index| Duration::from_secs(index) / setups_per_second);
    for (index, offset) in offsets.take_while(|offset| *offset < duration).enumerate() {
        let due = start + offset;
        sleep_until(due).await;
        let (client, options) = match index % 2 {
            0 => clients.select_request(index / 2),
            _ => (clients.contended.clone(), create_contended_options(FlowClass::Control)),
        };
        setups.spawn(run_setup(
            Setup { client, name: format!("{prefix}-{index}"), options, due },
            counters.clone(),
        ));
        if index % SETUPS_PER_TRIP == 0 {
            let (client, options) =
                (clients.contended.clone(), create_contended_options(FlowClass::Trip));
            trips.spawn(run_setup(
                Setup { client, name: format!("{prefix}-trip-{index}"), options, due },
                counters.clone(),
            ));
        }
    }
    let (setups, longest_gap) = summarize_setups(setups).await?;
    let (trips, _) = summarize_setups(trips).await?;
    let supply_bytes = CONTENDED_SCHEDULE.cells_per_second()
        * f64::from(CONTENDED_SCHEDULE.cell_bytes)
        * CONTENDED_DEADLINE.as_secs_f64();
    let peak_flow_count = counters.peak_contended_flow_count.load(Ordering::Relaxed);
    Ok(StormReport {
        setups,
        trips,
        confirmed_trip_count: counters.confirmed_trip_count.load(Ordering::Relaxed),
        longest_gap_ms: to_ms(longest_gap),
        contended_link_peak_load: peak_flow_count as f64 * f64::from(CONTENDED_MESSAGE_BYTES)
            / supply_bytes,
    })
}

fn create_contended_options(class: FlowClass) -> FlowOptions {
    let defaults = FlowOptions::new(class, [format_substation(0)]);
    FlowOptions {
        deadline: if class == FlowClass::Trip { defaults.deadline } else { CONTENDED_DEADLINE },
        max_message_bytes: CONTENDED_MESSAGE_BYTES,
        burst_messages: 1,
        peak_messages_per_second: 1.0,
        protection: Protection::None,
        ..defaults
    }
}

/// Opens a flow, holds it and closes it. Returns the sample and the time of the answer.
async fn run_setup(setup: Setup, counters: Arc<Counters>) -> anyhow::Result<(Sample, Instant)> {
    let Setup { client, name, options, due } = setup;
    let is_trip = options.class == FlowClass::Trip;
    let result = client.open_flow(&name, options).await;
    let sample = Sample::new(&result, due.elapsed());
    if let Ok(flow) = &result {
        let increment = usize::from(client.get_endpoint() == CONTENDED_ENDPOINT);
        let flow_count =
            counters.contended_flow_count.fetch_add(increment, Ordering::Relaxed) + increment;
        counters.peak_contended_flow_count.fetch_max(flow_count, Ordering::Relaxed);
        if is_trip
            && flow
                .send_and_wait("OPEN")
                .await
                .is_ok_and(|outcomes| outcomes[0] == Outcome::Confirmed)
        {
            counters.confirmed_trip_count.fetch_add(1, Ordering::Relaxed);
        }
        sleep(FLOW_LIFETIME).await;
        counters.contended_flow_count.fetch_sub(increment, Ordering::Relaxed);
    }
    if matches!(sample.outcome, OpenOutcome::Granted | OpenOutcome::Unanswered) {
        client.close_flow(&name).await?;
    }
    Ok((sample, due + sample.latency))
}

/// Returns the summary of `tasks` and the longest time between two consecutive grants.
async fn summarize_setups(
    tasks: JoinSet<anyhow::Result<(Sample, Instant)>>,
) -> anyhow::Result<(OpenSummary, Duration)> {
    let answers = tasks.join_all().await.into_iter().collect::<anyhow::Result<Vec<_>>>()?;
    let grants = answers.iter().filter(|(sample, _)| sample.outcome == OpenOutcome::Granted);
    let mut grant_times: Vec<_> = grants.map(|(_, time)| *time).collect();
    grant_times.sort_unstable();
    let longest_gap = grant_times.windows(2).map(|pair| pair[1] - pair[0]).max();
    let samples: Vec<_> = answers.iter().map(|(sample, _)| *sample).collect();
    Ok((summarize_samples(&samples), longest_gap.unwrap_or_default()))
}
