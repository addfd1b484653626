//! The flows that a row of `services.csv` has used, from the [`EventStream::Changes`] of its gateways' home relays.

use std::collections::{BTreeMap, BTreeSet};

use jiff::Timestamp;

use crate::{EventKind, EventPage, EventQuery, EventStream, LOOKBACK_DURATION};

/// Precedes the name of a flow in the `detail` of a row, whose own `flow` is the name of a service.
pub const EARLIER_FLOW_PREFIX: &str = "this service no longer uses flow ";

/// A time in which a service used one flow name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FlowPeriod {
    /// Inclusive.
    pub since: Timestamp,
    /// Exclusive.
    pub until: Timestamp,
    /// The name of the flow.
    pub flow: String,
    /// The endpoints that sent on it.
    pub sources: BTreeSet<String>,
}

/// The flows that one service has left.
#[derive(Debug, Default)]
pub struct ServiceHistory {
    /// By the network version that ended the period, and the flow. `since` is not set yet.
    periods: BTreeMap<(u64, String), FlowPeriod>,
}

impl ServiceHistory {
    /// Reads what one relay has recorded about `service` from `since` on.
    pub async fn fetch<E, F: Future<Output = Result<EventPage, E>>>(
        service: &str,
        since: Option<Timestamp>,
        fetch_page: impl Fn(EventQuery) -> F,
    ) -> Result<Self, E> {
        // Of two homes that have recorded one change, the earlier may have done so before `since`.
        let since = since.and_then(|since| since.checked_sub(LOOKBACK_DURATION).ok());
        let (mut history, mut next) = (Self::default(), Some(Default::default()));
        while let Some(cursor) = next {
            let (flow, query) = (Some(service.to_owned()), EventQuery::new(EventStream::Changes));
            let page = fetch_page(EventQuery { since, flow, cursor, ..query }).await?;
            for row in page.rows.into_iter().filter(|row| row.event == EventKind::NetworkApplied) {
                if let Some(flow) = row.detail.strip_prefix(EARLIER_FLOW_PREFIX) {
                    let (flow, sources) = (flow.to_owned(), row.source.into_iter().collect());
                    let period = FlowPeriod { since: row.time, until: row.time, flow, sources };
                    history.add_period(row.network_version, period);
                }
            }
            next = page.next;
        }
        Ok(history)
    }

    /// A relay that was stopped applies a version late, so the earliest time holds.
    fn add_period(&mut self, version: u64, period: FlowPeriod) {
        let merged = self.periods.entry((version, period.flow.clone())).or_insert(period.clone());
        merged.until = merged.until.min(period.until);
        merged.sources.extend(period.sources);
    }

    /// Adds what another relay has recorded.
    pub fn merge(&mut self, other: Self) {
        for ((version, _), period) in other.periods {
            self.add_period(version, period);
        }
    }

    /// Returns consecutive periods from the earliest time on. The last is that of `service`, if that exists now.
    pub fn list_periods(self, service: Option<&flatwire_model::Service>) -> Vec<FlowPeriod> {
        let mut periods = Vec::from_iter(self.periods.into_values());
        periods.sort_by_key(|period| period.until);
        periods.extend(service.map(|service| FlowPeriod {
            since: Timestamp::MIN,
            until: Timestamp::MAX,
            flow: service.flow.clone(),
            sources: service.iter_senders().map(str::to_owned).collect(),
        }));
        let mut since = Timestamp::MIN;
        for period in &mut periods {
            period.since = std::mem::replace(&mut since, period.until);
        }
        periods
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::EventRow;

    #[tokio::test]
    async fn each_flow_lasts_until_the_first_home_has_left_it() {
        let to_time = |second| Timestamp::from_second(second).unwrap();
        let mut history = ServiceHistory::default();
        for changes in
            [[(10, 2, "first"), (50, 3, "second")], [(40, 2, "first"), (49, 3, "second")]]
        {
            let fetch_page = |_| async move {
                let rows = changes.map(|(time_s, network_version, flow)| EventRow {
                    time: to_time(time_s),
                    event: EventKind::NetworkApplied,
                    network_version,
                    detail: format!("{EARLIER_FLOW_PREFIX}{flow}"),
                    ..EventRow::default()
                });
                Ok::<_, ()>(EventPage { rows: rows.into(), ..EventPage::default() })
            };
            history.merge(ServiceHistory::fetch("line-7", None, fetch_page).await.unwrap());
        }
        let periods = history.list_periods(None);
        assert_eq!(
            Vec::from_iter(periods.iter().map(|period| (
                period.since,
                period.until,
                &*period.flow
            ))),
            [(Timestamp::MIN, to_time(10), "first"), (to_time(10), to_time(49), "second")]
        );
    }
}
