//! The schedule of each direction: from `schedule.csv`, else from the previous version. An
//! unrelated edit of the inventory therefore changes no schedule.

use std::path::Path;

use anyhow::anyhow;
use flatwire_admission::split_oversized_cells;
use flatwire_inventory::FileError;
use flatwire_inventory::table::read_table;
use flatwire_model::{DirectedLinkId, MAX_CELL_BYTES, MIN_CELL_BYTES, Network, Schedule};

use crate::DeploymentInventory;
use crate::merge::find_same_direction;
use crate::nodes::resolve_relay;

/// Applies the optional table at `path` to `network`. Returns whether it lists each direction.
pub(crate) fn read_schedules(path: &Path, network: &mut Network) -> Result<Vec<bool>, FileError> {
    let mut is_scheduled = vec![false; network.iter_directions().len()];
    if !path.exists() {
        return Ok(is_scheduled);
    }
    read_table(path, &["a", "b", "cell_bytes", "period_us", "cells_per_slot"], |row| {
        let direction = network
            .find_direction(resolve_relay(row, "a", network)?, resolve_relay(row, "b", network)?);
        let direction = direction.ok_or_else(|| row.create_error("links.csv has no such link"))?;
        if std::mem::replace(&mut is_scheduled[direction.to_index()], true) {
            return Err(row.create_error("an earlier row has the same direction"));
        }
        let schedule = Schedule {
            cell_bytes: row
                .get_integer("cell_bytes", MIN_CELL_BYTES.into()..=MAX_CELL_BYTES.into())?
                as u16,
            period_us: row.get_integer("period_us", 100..=50_000)? as u32,
            cells_per_slot: row.get_integer("cells_per_slot", 1..=1_024)? as u16,
        };
        network
            .get_link(direction)
            .check_cell_size(schedule)
            .map_err(|cause| row.create_error(cause))?;
        network.set_schedule(direction, schedule);
        check_capacity(network, direction).map_err(|cause| row.create_error(cause))
    })?;
    Ok(is_scheduled)
}

/// Gives the directions that `schedule.csv` omits their schedules of `previous`, where it has them.
pub(crate) fn keep_schedules(
    inventory: &mut DeploymentInventory,
    previous: &Network,
) -> anyhow::Result<()> {
    let network = &mut inventory.network;
    for direction in
        network.iter_directions().filter(|direction| !inventory.is_scheduled[direction.to_index()])
    {
        if let Some(previous_direction) = find_same_direction(previous, network, direction) {
            let schedule = previous.get_schedule(previous_direction);
            network.set_schedule(
                direction,
                split_oversized_cells(network.get_link(direction), schedule),
            );
            check_capacity(network, direction)
                .map_err(|cause| anyhow!("{cause}; give a new schedule in schedule.csv"))?;
        }
    }
    Ok(())
}

fn check_capacity(network: &Network, direction: DirectedLinkId) -> Result<(), String> {
    let (wire_bps, capacity_bps) =
        (network.get_schedule(direction).wire_bps(), network.get_link(direction).capacity_bps);
    if wire_bps > capacity_bps {
        let link = network.format_direction(direction);
        return Err(format!(
            "the schedule of {link} takes {wire_bps} bit/s, above capacity_bps {capacity_bps}"
        ));
    }
    Ok(())
}
