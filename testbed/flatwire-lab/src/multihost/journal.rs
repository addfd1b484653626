//! The append-only file in which one start of `lab host` records its measurements.
//!
//! The file is a version byte and then records in postcard encoding, each behind its length and
//! CRC-32. A reader stops at the first damaged record, which a power loss may leave at the end.

use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::path::Path;
use std::sync::Mutex;

use anyhow::{Context, ensure};
use flatwire_replay::Observation;
use flatwire_report::ProbeResult;
use serde::{Deserialize, Serialize};

use super::activity::Counters;
use super::timebase::ClockSample;
use crate::threads::lock_mutex;

pub(super) const FILE_NAME: &str = "journal.bin";
const FORMAT_VERSION: u8 = 1;

/// Times are on the writer's clock, and peers are host indices.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Record {
    /// The first record. `agreed_start_ns` identifies the run; `attempt` counts the host's starts.
    Header {
        bundle_id: u64,
        agreed_start_ns: u64,
        host: usize,
        attempt: usize,
    },
    /// The host's processes were started.
    Launched {
        time_ns: u64,
    },
    Heartbeat {
        time_ns: u64,
    },
    Observations(Vec<Observation>),
    Clock {
        peer: usize,
        sample: ClockSample,
    },
    /// No echo exchange with `peer` succeeded in the interval.
    Outage {
        peer: usize,
        time_ns: Range<u64>,
    },
    /// [`Self::SlowExchange`] as releases up to 0.11.0 wrote it.
    UntimedSlowExchange {
        peer: usize,
        time_ns: Range<u64>,
    },
    /// The last record. `run_info` is JSON without the probe's result.
    Finished {
        run_info: String,
        probe: ProbeResult,
    },
    /// Every echo exchange with `peer` in the interval took longer than the declared round trip.
    HighLatency {
        peer: usize,
        time_ns: Range<u64>,
    },
    /// The counters that have changed since the previous such record.
    Activity {
        time_ns: u64,
        counters: Counters,
    },
    /// An echo exchange with `peer` took the whole interval. It answered at `remote_ns` on its own clock.
    SlowExchange {
        peer: usize,
        time_ns: Range<u64>,
        remote_ns: u64,
    },
}

/// Any thread may append. Only [`Self::sync_to_disk`] performs I/O, so a slow disk delays neither a
/// message nor an echo exchange.
pub(super) struct Journal {
    file: Mutex<File>,
    unwritten_bytes: Mutex<Vec<u8>>,
}

impl Journal {
    pub(crate) fn create(directory: &Path) -> anyhow::Result<Self> {
        let path = directory.join(FILE_NAME);
        let file = File::options().append(true).create_new(true).open(&path);
        let mut file = file.with_context(|| path.display().to_string())?;
        file.write_all(&[FORMAT_VERSION])?;
        File::open(directory)?.sync_all()?;
        Ok(Self { file: file.into(), unwritten_bytes: Mutex::default() })
    }

    pub(crate) fn append_record(&self, record: &Record) -> anyhow::Result<()> {
        let body = postcard::to_vec(record)?;
        let header = [body.len() as u32, crc32fast::hash(&body)].map(u32::to_le_bytes);
        lock_mutex(&self.unwritten_bytes).extend(header.as_flattened().iter().chain(&body));
        Ok(())
    }

    pub(crate) fn sync_to_disk(&self) -> anyhow::Result<()> {
        let mut file = lock_mutex(&self.file);
        let bytes = std::mem::take(&mut *lock_mutex(&self.unwritten_bytes));
        file.write_all(&bytes).and_then(|()| file.sync_data()).context("cannot write the journal")
    }
}

pub(super) fn read_records(path: &Path) -> anyhow::Result<Vec<Record>> {
    let bytes = std::fs::read(path)?;
    let Some((&version, mut rest)) = bytes.split_first() else { return Ok(Vec::new()) };
    ensure!(
        version == FORMAT_VERSION,
        "format version {version} is not supported; expected {FORMAT_VERSION}"
    );
    let mut records = Vec::new();
    while let Some((body, remainder)) = split_record(rest) {
        records.push(postcard::from_bytes_exact(body)?);
        rest = remainder;
    }
    Ok(records)
}

fn split_record(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    (!body.is_empty() && crc32fast::hash(body) == u32::from_le_bytes(*checksum))
        .then_some((body, rest))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damaged_tail_is_ignored_and_unknown_version_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let journal = Journal::create(directory.path()).unwrap();
        (1..=2).for_each(|time_ns| journal.append_record(&Record::Heartbeat { time_ns }).unwrap());
        journal.sync_to_disk().unwrap();
        let path = directory.path().join(FILE_NAME);
        let bytes = std::fs::read(&path).unwrap();
        for tail in [&[][..], &[0; 64]] {
            std::fs::write(&path, [&bytes[..bytes.len() - 1], tail].concat()).unwrap();
            assert_eq!(read_records(&path).unwrap(), [Record::Heartbeat { time_ns: 1 }]);
        }
        std::fs::write(&path, [2]).unwrap();
        assert!(read_records(&path).unwrap_err().to_string().contains("format version 2"));
    }
}
