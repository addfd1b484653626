//! Reads `schedule.csv`.

use std::path::Path;

use flatwire_model::{DirectedLinkId, MAX_CELL_BYTES, MIN_CELL_BYTES, Network, Schedule};

use crate::FileError;
use crate::table::{Row, read_table};

const COLUMNS: [&str; 5] = ["a", "b", "cell_bytes", "period_us", "cells_per_slot"];

fn parse_schedule(row: &Row<'_>) -> Result<Schedule, FileError> {
    let cell_range = MIN_CELL_BYTES.into()..=MAX_CELL_BYTES.into();
    Ok(Schedule {
        cell_bytes: row.get_integer("cell_bytes", cell_range)? as u16,
        period_us: row.get_integer("period_us", 1..=u32::MAX.into())? as u32,
        cells_per_slot: row.get_integer("cells_per_slot", 1..=u16::MAX.into())? as u16,
    })
}

/// Reads schedules, each of which must fit a link of `network`.
pub fn read_schedule_file(
    path: &Path,
    network: &Network,
) -> Result<Vec<(DirectedLinkId, Schedule)>, FileError> {
    read_table(path, &COLUMNS, |row| {
        let find_relay = |column| {
            row.resolve_name("relay", row.get_text(column)?, |name| network.find_relay(name))
        };
        let direction = network.find_direction(find_relay("a")?, find_relay("b")?);
        let direction = direction.ok_or_else(|| row.create_error("relays a and b have no link"))?;
        let schedule = parse_schedule(row)?;
        network
            .get_link(direction)
            .check_cell_size(schedule)
            .map_err(|cause| row.create_error(cause))?;
        let (wire_bps, capacity_bps) =
            (schedule.wire_bps(), network.get_link(direction).capacity_bps);
        if wire_bps > capacity_bps {
            return Err(row.create_error(format!(
                "the schedule takes {wire_bps} bit/s, more than capacity_bps {capacity_bps}"
            )));
        }
        Ok((direction, schedule))
    })
}

/// Reads the schedules of an earlier plan, without those of links that `network` no longer has.
pub(crate) fn read_previous_schedules(
    path: &Path,
    network: &Network,
) -> Result<Vec<(DirectedLinkId, Schedule)>, FileError> {
    let rows = read_table(path, &COLUMNS, |row| {
        let ends =
            network.find_relay(row.get_text("a")?).zip(network.find_relay(row.get_text("b")?));
        Ok(ends.and_then(|(a, b)| network.find_direction(a, b)).zip(Some(parse_schedule(row)?)))
    })?;
    Ok(rows.into_iter().flatten().collect())
}
