//! The schedule of each direction: from `schedule.csv`, else from the previous version. An
//! unrelated edit of the inventory therefore changes no schedule.

use std::path::Path;

use anyhow::{anyhow, ensure};
use flatwire_inventory::FileError;
use flatwire_inventory::table::read_table;
use flatwire_model::timing::{HopTiming, SEND_JITTER_NS};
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
            network.set_schedule(direction, previous.get_schedule(previous_direction));
            check_capacity(network, direction)
                .map_err(|cause| anyhow!("{cause}; give a new schedule in schedule.csv"))?;
        }
    }
    Ok(())
}

/// Returns the time from the first cell of a slot to its last, behind the line.
fn compute_slot_span_ns(network: &Network, direction: DirectedLinkId) -> u64 {
    let slot_ns = HopTiming::new(network, direction).serialization_ns;
    slot_ns - slot_ns / u64::from(network.get_schedule(direction).cells_per_slot)
}

/// Refuses a slot whose last cell cannot be on time. Returns a warning for each that `previous`
/// already had, so that an urgent change, such as a revocation, needs no new plan.
pub(crate) fn check_slot_lengths(
    inventory: &DeploymentInventory,
    previous: &Network,
) -> anyhow::Result<Vec<String>> {
    let (network, mut warnings) = (&inventory.network, Vec::new());
    for direction in network.iter_directions() {
        let span_ns = compute_slot_span_ns(network, direction);
        if span_ns <= SEND_JITTER_NS {
            continue;
        }
        let message = format!(
            "the last cell of each slot of {} leaves its line {} us after the first, but must be within 1 ms of the slot time; give fewer cells_per_slot and a shorter period_us in schedule.csv",
            network.format_direction(direction),
            span_ns.div_ceil(1_000)
        );
        let previous_direction = find_same_direction(previous, network, direction);
        ensure!(
            previous_direction
                .is_some_and(|other| compute_slot_span_ns(previous, other) >= span_ns),
            message
        );
        warnings.push(message);
    }
    Ok(warnings)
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
