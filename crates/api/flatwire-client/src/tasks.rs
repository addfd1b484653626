//! A client's background tasks: one for each home relay, and one for the core's timer.

use std::sync::Arc;
use std::time::Duration;

use flatwire_sys::clock::read_unslewed_time_ns;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::sync::CancellationToken;

use crate::error::ConnectError;
use crate::state::{Connection, Shared};
use crate::{EventStream, RelayChannel};

const ATTACH_TIMEOUT: Duration = Duration::from_secs(3);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);
const REFUSED_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const REFUSED_BACKOFF_DIVISOR: u32 = 16;

/// Most events that one stream handles before the application gets a turn to take its messages.
const MAX_TURN_EVENT_COUNT: usize = 256;

/// Keeps a stream to one home relay open until the client is closed.
pub(crate) async fn maintain_connection(
    shared: Arc<Shared>,
    home_index: usize,
    channel: RelayChannel,
) {
    let reconnect_forever = async {
        let mut first_refusal = None;
        while !shared.closed.is_cancelled() {
            let start = Instant::now();
            let error = run_connection(&shared, home_index, &channel).await;
            let is_refused = shared.update_state(|state, _| {
                let error = state.homes[home_index].error.get_or_insert(error);
                matches!(error, ConnectError::Refused { .. })
            });
            // A restarted relay refuses an endpoint until it has fetched the current network
            // version, so the interval grows with the duration of the refusals.
            first_refusal = is_refused.then(|| first_refusal.unwrap_or(start));
            let refused_duration = start - first_refusal.unwrap_or(start);
            let interval = (refused_duration / REFUSED_BACKOFF_DIVISOR)
                .clamp(RECONNECT_INTERVAL, REFUSED_RETRY_INTERVAL);
            // The interval counts from the previous attempt, so an established stream is replaced
            // at once. Jitter spreads the reconnects of a restarted relay's endpoints.
            let delay = sleep_until(start + interval.mul_f64(rand::random_range(0.5..1.5)));
            shared.closed.run_until_cancelled(delay).await;
        }
    };
    let expire_close_timeout = async {
        shared.closed.cancelled().await;
        sleep(CLOSE_TIMEOUT).await;
    };
    tokio::select! {
        () = reconnect_forever => {}
        () = expire_close_timeout => {}
    }
}

/// Opens one stream and serves it. Returns the reason why it ended.
async fn run_connection(
    shared: &Shared,
    home_index: usize,
    channel: &RelayChannel,
) -> ConnectError {
    let create_timeout_error = || ConnectError::Unreachable {
        address: channel.get_address().to_owned(),
        cause: "no answer within the timeout".to_owned(),
    };
    let result = timeout(ATTACH_TIMEOUT, channel.open_stream()).await;
    let result = result.unwrap_or_else(|_| Err(create_timeout_error()));
    let reconnect = CancellationToken::new();
    let events = shared.update_state(|state, now_ns| {
        state.homes[home_index].error = result.as_ref().err().cloned();
        let (requests, events) =
            result.inspect_err(|_| state.core.handle_disconnected(now_ns, home_index))?;
        if !shared.closed.is_cancelled() {
            let reconnect_guard = reconnect.clone().drop_guard();
            state.homes[home_index].connection = Some(Connection { requests, reconnect_guard });
            state.core.handle_connected(now_ns, home_index);
        }
        Ok(events)
    });
    match events {
        Ok(events) => {
            let error =
                reconnect.run_until_cancelled(forward_events(shared, home_index, events)).await;
            shared.update_state(|state, now_ns| state.disconnect_home(now_ns, home_index));
            error.unwrap_or_else(create_timeout_error)
        }
        Err(error) => error,
    }
}

async fn forward_events(
    shared: &Shared,
    home_index: usize,
    mut events: EventStream,
) -> ConnectError {
    let mut turn_event_count = 0;
    loop {
        if turn_event_count >= MAX_TURN_EVENT_COUNT {
            turn_event_count = 0;
            tokio::task::yield_now().await;
        }
        match events.receive_batch().await.inspect(|batch| turn_event_count += batch.len()) {
            Ok(batch) => shared.update_state(|state, now_ns| {
                if state.homes[home_index].connection.is_some() {
                    state.core.prefetch_events(&batch);
                    batch
                        .into_iter()
                        .for_each(|event| state.core.handle_relay_event(now_ns, home_index, event));
                }
            }),
            Err(error) => return error,
        }
    }
}

/// Calls the core at its timeouts until the client is closed.
pub(crate) async fn run_timer(shared: Arc<Shared>) {
    while !shared.closed.is_cancelled() {
        let timer_ns = shared.update_state(|state, now_ns| {
            // The runtime runs this client's tasks, so `receive` need not yield to it.
            state.turn_end_ns = None;
            if state.core.poll_timeout().is_some_and(|timeout_ns| timeout_ns <= now_ns) {
                state.core.handle_timeout(now_ns);
            }
            state.timer_ns = state.core.poll_timeout().unwrap_or(u64::MAX);
            state.timer_ns
        });
        let remaining_ns = timer_ns.saturating_sub(read_unslewed_time_ns());
        // A time daemon can slow tokio's clock by a tenth, so a long wait takes several steps.
        let delay = Duration::from_nanos(remaining_ns - remaining_ns / 8);
        shared.closed.run_until_cancelled(timeout(delay, shared.timer_changed.notified())).await;
    }
}
