//! The files of a recording. Each is an xz stream of rows, with a little-endian `i32` for each slot.

use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::path::{Path, PathBuf};

use flatwire_text::FileError;
use lzma_rust2::{XzOptions, XzReader, XzWriter};

use crate::ladder::{CLIENT_HOST, RELAY_HOST_COUNT, list_neighbors};

/// The time between two slots of a recording.
pub const SLOT_PERIOD_US: i64 = 1_000;
/// Holds 15 minutes of the host with the most neighbors.
const MAX_FILE_BYTES: u64 = 48 << 20;
const COMPRESSION_PRESET: u32 = 3;

/// What became of the cells of one neighbor, indexed by the neighbor's slot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InboundCells {
    /// The index of the neighbor.
    pub sender: usize,
    /// The local slot that read the cell, or -1 if it was lost.
    pub read_slots: Vec<i32>,
    /// The kernel's arrival time on the local clock, less the slot time on the neighbor's clock.
    pub arrivals_us: Vec<i32>,
}

/// What one host recorded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HostRecording {
    /// By how much each slot's wake-up followed the slot time.
    pub lateness_us: Vec<i32>,
    /// In the order of [`list_neighbors`].
    pub inbound: Vec<InboundCells>,
}

fn get_host_file(directory: &Path, host: usize) -> PathBuf {
    directory.join(if host == CLIENT_HOST { "client.xz".into() } else { format!("host{host}.xz") })
}

fn get_client_link_file(directory: &Path, host: usize) -> PathBuf {
    directory.join(format!("host{host}-client.xz"))
}

fn read_rows(path: &Path, row_count: usize) -> Result<Vec<Vec<i32>>, FileError> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| {
            XzReader::new(BufReader::new(file), true)
                .take(MAX_FILE_BYTES + 1)
                .read_to_end(&mut bytes)
        })
        .map_err(|error| FileError::new(path, error))?;
    if bytes.len() as u64 > MAX_FILE_BYTES {
        return Err(FileError::new(path, format!("expands to more than {MAX_FILE_BYTES} bytes")));
    } else if bytes.is_empty() || bytes.len() % (row_count * size_of::<i32>()) != 0 {
        let cause = format!("{} bytes are not {row_count} rows of 32-bit values", bytes.len());
        return Err(FileError::new(path, cause));
    }
    let decode_row =
        |row: &[u8]| row.as_chunks().0.iter().copied().map(i32::from_le_bytes).collect();
    Ok(bytes.chunks(bytes.len() / row_count).map(decode_row).collect())
}

fn write_rows<'a>(path: &Path, rows: impl Iterator<Item = &'a Vec<i32>>) -> Result<(), FileError> {
    let bytes = Vec::from_iter(rows.flatten().flat_map(|value| value.to_le_bytes()));
    let write_file = || -> io::Result<()> {
        let mut writer = XzWriter::new(Vec::new(), XzOptions::with_preset(COMPRESSION_PRESET))?;
        writer.write_all(&bytes)?;
        std::fs::write(path, writer.finish()?)
    };
    write_file().map_err(|error| FileError::new(path, error))
}

impl HostRecording {
    /// Writes the files of `host` to `directory`.
    pub fn write(&self, directory: &Path, host: usize) -> Result<(), FileError> {
        let iter_rows = |is_from_client: bool| {
            (self.inbound.iter())
                .filter(move |cells| (cells.sender == CLIENT_HOST) == is_from_client)
                .flat_map(|cells| [&cells.read_slots, &cells.arrivals_us])
        };
        if iter_rows(true).next().is_some() {
            write_rows(&get_client_link_file(directory, host), iter_rows(true))?;
        }
        let rows = std::iter::once(&self.lateness_us).chain(iter_rows(false));
        write_rows(&get_host_file(directory, host), rows)
    }

    fn read(directory: &Path, host: usize, has_client_host: bool) -> Result<Self, FileError> {
        let neighbors = list_neighbors(host, has_client_host);
        let row_count = 1 + 2 * list_neighbors(host, false).len();
        let mut rows = read_rows(&get_host_file(directory, host), row_count)?;
        if neighbors.contains(&CLIENT_HOST) {
            rows.extend(read_rows(&get_client_link_file(directory, host), 2)?);
        }
        let mut rows = rows.into_iter();
        let mut take_row = || rows.next().expect("there are two rows for each neighbor");
        let lateness_us = take_row();
        let inbound = neighbors.into_iter().map(|sender| InboundCells {
            sender,
            read_slots: take_row(),
            arrivals_us: take_row(),
        });
        Ok(Self { lateness_us, inbound: inbound.collect() })
    }

    /// Reads every host of `directory`. The client host is the last, if it was recorded.
    pub fn read_all(directory: &Path) -> Result<Vec<Self>, FileError> {
        let has_client_host = get_host_file(directory, CLIENT_HOST).exists();
        let hosts: Vec<_> = (0..RELAY_HOST_COUNT + usize::from(has_client_host))
            .map(|host| Self::read(directory, host, has_client_host))
            .collect::<Result<_, _>>()?;
        let slot_count = hosts[0].lateness_us.len();
        for (host, recording) in hosts.iter().enumerate() {
            recording
                .check_rows(slot_count)
                .map_err(|cause| FileError::new(&get_host_file(directory, host), cause))?;
        }
        Ok(hosts)
    }

    fn check_rows(&self, slot_count: usize) -> Result<(), String> {
        for InboundCells { sender, read_slots, .. } in &self.inbound {
            let lengths = [self.lateness_us.len(), read_slots.len()];
            if let Some(length) = lengths.into_iter().find(|&length| length != slot_count) {
                return Err(format!("has {length} slots, but host 0 has {slot_count}"));
            } else if read_slots.iter().any(|&slot| i64::from(slot) >= slot_count as i64) {
                return Err(format!("a read slot is not below the slot count {slot_count}"));
            } else if read_slots.iter().filter(|&&slot| slot >= 0).count() < slot_count / 2 {
                return Err(format!("most cells from host {sender} are missing"));
            }
        }
        Ok(())
    }

    /// Returns the cells from `sender`, which must be a neighbor.
    pub(crate) fn get_inbound(&self, sender: usize) -> &InboundCells {
        self.inbound.iter().find(|cells| cells.sender == sender).expect("sender is a neighbor")
    }

    /// Returns the time at which `slot` was read and sent, on this host's clock.
    pub(crate) fn get_wake_us(&self, slot: usize) -> i64 {
        slot as i64 * SLOT_PERIOD_US + i64::from(self.lateness_us[slot])
    }
}
