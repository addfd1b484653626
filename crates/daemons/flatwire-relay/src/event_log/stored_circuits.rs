//! Reads from the event log which circuits a gateway supervised in the relay's earlier runs.

use std::path::Path;

use flatwire_management::{CircuitState, LOOKBACK_DURATION, UNSUPERVISED_CAUSE};
use flatwire_model::{EndpointId, Network};
use jiff::Timestamp;
use rustc_hash::{FxHashMap, FxHashSet};

use super::entry::EventStream;
use super::query::{EventQuery, find_start_cursor, read_event_page};
use super::segments::{get_stream_directory, list_segments};

/// The names of circuits, by their source.
pub(super) type CircuitNames = FxHashMap<EndpointId, FxHashSet<String>>;

/// Returns the circuits whose last row is about a gateway, and calls `report_progress` after each segment.
pub(super) fn read_supervised_circuits(
    state_directory: &Path,
    network: &Network,
    report_progress: impl Fn(),
) -> anyhow::Result<CircuitNames> {
    let (stream, mut circuits) = (EventStream::Circuits, CircuitNames::default());
    let segments = list_segments(&get_stream_directory(state_directory, stream))?;
    let Some((_, path)) = segments.into_iter().last() else { return Ok(circuits) };
    let since =
        Timestamp::try_from(path.metadata()?.modified()?)?.checked_sub(LOOKBACK_DURATION)?;
    let mut next = find_start_cursor(state_directory, stream, since)?;
    while let Some(cursor) = next {
        let query = EventQuery { cursor, ..EventQuery::new(stream) };
        let page = read_event_page(state_directory, &query, usize::MAX)?;
        for row in page.rows {
            let source = row.source.and_then(|name| network.find_endpoint(&name));
            let Some((source, name)) = source.zip(row.flow) else { continue };
            let names = circuits.entry(source).or_default();
            match row.state != Some(CircuitState::Closed) && row.detail != UNSUPERVISED_CAUSE {
                true => names.insert(name),
                false => names.remove(&name),
            };
        }
        next = page.next;
        report_progress();
    }
    Ok(circuits)
}
