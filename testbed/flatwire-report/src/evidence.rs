//! The files in which hosts hand in their captures for the pooled leak test.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use flatwire_audit::capture::{CaptureReport, Schedule, Window, audit_capture_with_outages};
use flatwire_leak::{Evidence, LinkEnd, Trace};
use flatwire_scenario::FileError;

use crate::captures::map_capture_files;

/// Starts each file. The number changes with the features, the permutations and the encoding.
const FILE_HEADER: &[u8] = b"flatwire leak evidence 1\n";

/// Reduces each `A__B.pcap` of `paths`, which were all captured at `end`.
pub fn reduce_capture_files(
    paths: &[PathBuf],
    end: LinkEnd,
    schedules: &BTreeMap<String, Schedule>,
    windows: &[Window],
) -> Result<Evidence, FileError> {
    let traces = map_capture_files(paths, schedules, &[], |name, capture, schedule| {
        Trace::new(name.to_owned(), *schedule, capture.cells)
    })?;
    Ok(Evidence::new(&Vec::from_iter(traces.into_values()), end, windows))
}

/// Checks each `A__B.pcap` of `paths` against its schedule, and reduces its first `block_count`
/// windows. All were captured at their receivers, and their senders ran throughout.
pub fn reduce_received_captures(
    paths: &[PathBuf],
    schedules: &BTreeMap<String, Schedule>,
    windows: &[Window],
    block_count: usize,
) -> Result<(BTreeMap<String, CaptureReport>, Evidence), FileError> {
    let span_ns =
        windows.first().zip(windows.last()).map(|(first, last)| first.start_ns..last.end_ns);
    let links = map_capture_files(paths, schedules, &[], |name, mut capture, schedule| {
        capture
            .cells
            .retain(|cell| span_ns.as_ref().is_some_and(|span| span.contains(&cell.time_ns)));
        let (report, _) = audit_capture_with_outages(&capture, schedule, windows, Some(&[]));
        (report, Trace::new(name.to_owned(), *schedule, capture.cells))
    })?;
    let (reports, traces): (_, Vec<_>) =
        links.into_iter().map(|(name, (report, trace))| ((name, report), trace)).unzip();
    Ok((reports, Evidence::new(&traces, LinkEnd::Receiver, &windows[..block_count])))
}

/// Writes `evidence` to `path`.
pub fn write_evidence(path: &Path, evidence: &Evidence) -> Result<(), FileError> {
    let bytes = postcard::to_vec(evidence).map_err(|error| FileError::new(path, error))?;
    std::fs::write(path, [FILE_HEADER, &bytes].concat())
        .map_err(|error| FileError::new(path, error))
}

/// Reads a file of [`write_evidence`].
pub fn read_evidence(path: &Path) -> Result<Evidence, FileError> {
    let bytes = std::fs::read(path).map_err(|error| FileError::new(path, error))?;
    let evidence =
        bytes.strip_prefix(FILE_HEADER).and_then(|bytes| postcard::from_bytes_exact(bytes).ok());
    evidence.ok_or_else(|| {
        FileError::new(path, "it is not a whole file from this release's `audit reduce`")
    })
}
