//! Keeps the rows of the histories that browsers show, so that a refresh fetches only the new ones.

use std::collections::HashMap;
use std::time::Duration;

use flatwire_management::{EventPage, EventQuery, EventRow, RelayHistory};
use jiff::{SignedDuration, Timestamp};
use parking_lot::Mutex;
use tokio::time::Instant;

/// The rows of a history that no browser has shown for this long are dropped.
const RETENTION_DURATION: Duration = Duration::from_secs(60);
const MAX_HISTORY_COUNT: usize = 64;
/// The rows of this long before the end of the previous read are read again, in case the relay's clock was set back.
const OVERLAP_DURATION: SignedDuration = SignedDuration::from_secs(5);

#[derive(Clone)]
struct StoredRows {
    rows: Vec<EventRow>,
    /// The relay had stored every row before this time.
    end: Timestamp,
    fetch_time: Instant,
}

/// By the names of the relay and of the flow.
#[derive(Default)]
pub(super) struct HistoryCache(Mutex<HashMap<(String, String), StoredRows>>);

impl HistoryCache {
    /// Like [`RelayHistory::fetch`] up to the present. `fetch_page` queries `relay`.
    pub(super) async fn fetch_history<F: Future<Output = anyhow::Result<EventPage>>>(
        &self,
        (relay, flow): (&str, &str),
        (since, now): (Timestamp, Timestamp),
        fetch_page: impl Fn(EventQuery) -> F,
    ) -> anyhow::Result<RelayHistory> {
        let (key, fetch_page) = (&(relay.to_owned(), flow.to_owned()), &fetch_page);
        let fetch_all = |query| self.fetch_rows(key, query, fetch_page);
        RelayHistory::fetch(since, now, Some(flow.to_owned()), fetch_all).await
    }

    /// Returns all rows of `query` as one page.
    async fn fetch_rows<F: Future<Output = anyhow::Result<EventPage>>>(
        &self,
        key: &(String, String),
        mut query: EventQuery,
        fetch_page: &impl Fn(EventQuery) -> F,
    ) -> anyhow::Result<EventPage> {
        let stored = {
            let mut histories = self.0.lock();
            histories.retain(|_, stored| stored.fetch_time.elapsed() < RETENTION_DURATION);
            histories.get(key).cloned()
        };
        let previous_end = stored.as_ref().map(|stored| stored.end);
        let (first_time, resume_time) =
            (query.since, previous_end.map(|end| end - OVERLAP_DURATION));
        let mut rows = stored.map_or(Vec::new(), |stored| stored.rows);
        rows.retain(|row| (first_time..resume_time).contains(&Some(row.time)));
        query.since = resume_time.or(first_time);
        let stored_until = loop {
            let page = fetch_page(query.clone()).await?;
            rows.extend(page.rows.into_iter().filter(|row| Some(row.time) >= resume_time));
            match page.next {
                Some(cursor) => query.cursor = cursor,
                None => break page.stored_until,
            }
        };
        let mut histories = self.0.lock();
        histories.remove(key);
        // After a longer step back of the relay's clock, the next refresh reads every row.
        if let Some(end) = stored_until.filter(|&end| Some(end) >= previous_end)
            && histories.len() < MAX_HISTORY_COUNT
        {
            histories.insert(
                key.clone(),
                StoredRows { rows: rows.clone(), end, fetch_time: Instant::now() },
            );
        }
        Ok(EventPage { rows, next: None, stored_until })
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use flatwire_management::{CircuitState, EventKind};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn refresh_fetches_only_the_latest_rows_and_has_the_same_history() {
        let to_time = |second| Timestamp::from_second(second).unwrap();
        let (cache, row_count) = (HistoryCache::default(), Cell::new(0));
        for (end_s, expected_count) in [(600, 60), (603, 1), (625, 3)] {
            let fetch_page = async |query: EventQuery| {
                let rows = (0..end_s).step_by(10).map(|second| EventRow {
                    time: to_time(second),
                    event: EventKind::CircuitState,
                    source: Some("west".into()),
                    flow: Some("trip".into()),
                    age_us: Some(0),
                    state: Some(
                        [CircuitState::Healthy, CircuitState::Down][second as usize / 10 % 2],
                    ),
                    ..EventRow::default()
                });
                let rows = Vec::from_iter(rows.filter(|row| Some(row.time) >= query.since));
                row_count.set(rows.len());
                anyhow::Ok(EventPage { rows, next: None, stored_until: Some(to_time(end_s)) })
            };
            let (since, now) = (to_time(0), to_time(end_s));
            let history = cache.fetch_history(("relay", "trip"), (since, now), fetch_page).await;
            assert_eq!(row_count.get(), expected_count);
            let expected = RelayHistory::fetch(since, now, None, fetch_page).await;
            assert_eq!(history.unwrap().timelines, expected.unwrap().timelines);
        }
    }
}
