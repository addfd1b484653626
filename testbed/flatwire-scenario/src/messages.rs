//! `messages.csv`.

use std::collections::HashMap;
use std::path::Path;

use flatwire_inventory::MAX_SCENARIO_MESSAGE_BYTES;

use crate::table::{read_table, write_table};
use crate::time::{MAX_TIME_S, convert_to_ns, convert_to_seconds};
use crate::{FileError, Flow};

const MESSAGE_COLUMNS: [&str; 3] = ["time_s", "flow", "bytes"];

/// A row of `messages.csv`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Message {
    /// Counts from the start of the replay.
    pub time_ns: u64,
    /// The index in [`Scenario::flows`](crate::Scenario::flows).
    pub flow_index: u32,
    /// The size of the payload.
    pub size_bytes: u32,
}

pub(crate) fn read_messages(path: &Path, flows: &[Flow]) -> Result<Vec<Message>, FileError> {
    let flow_indices: HashMap<&str, u32> =
        flows.iter().map(|flow| flow.name.as_str()).zip(0..).collect();
    read_table(path, &MESSAGE_COLUMNS, |row| {
        Ok(Message {
            time_ns: convert_to_ns(row.get_number("time_s", 0.0..=MAX_TIME_S)?),
            flow_index: row.resolve_name("flow", row.get_text("flow")?, |name| {
                flow_indices.get(name).copied()
            })?,
            size_bytes: row.get_integer("bytes", 0..=MAX_SCENARIO_MESSAGE_BYTES)? as u32,
        })
    })
}

pub(crate) fn write_messages(
    path: &Path,
    flows: &[Flow],
    messages: &[Message],
) -> Result<(), FileError> {
    let rows = messages.iter().map(|message| {
        (
            convert_to_seconds(message.time_ns),
            &flows[message.flow_index as usize].name,
            message.size_bytes,
        )
    });
    write_table(path, &MESSAGE_COLUMNS, rows)
}
