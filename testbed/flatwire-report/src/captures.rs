//! Reads `schedule.csv`, `windows.csv`, `outages.csv` and capture files for the capture checker.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::net::SocketAddr;
use std::ops::Range;
use std::path::{Path, PathBuf};

use flatwire_audit::capture::{
    Capture, CaptureReport, Schedule, Window, audit_capture_with_outages, read_capture,
};
use flatwire_audit::history::RelayOutage;
use flatwire_leak::{
    LeakReport, LeakVerdict, Trace, find_smallest_detected_shift_ns, run_leak_test, serialize_cells,
};
use flatwire_model::{NS_PER_S, NS_PER_US, PACKET_OVERHEAD_BYTES};
use flatwire_scenario::table::{parse_table, read_table, read_text, write_table};
use flatwire_scenario::{FileError, LinkAddress};
use rayon::prelude::*;

/// The table in a lab's capture directory that gives the sender's address of each capture.
const SENDERS_FILE_NAME: &str = "senders.csv";
const SENDER_COLUMNS: [&str; 2] = ["capture", "sender_address"];

/// Returns the sender's address of each capture `A__B` in `directory`, if it lists them.
pub fn read_senders(directory: &Path) -> Result<Vec<(String, SocketAddr)>, FileError> {
    let path = directory.join(SENDERS_FILE_NAME);
    if !path.exists() {
        return Ok(Vec::new());
    }
    read_table(&path, &SENDER_COLUMNS, |row| {
        let address = row.get_text("sender_address")?.parse();
        let address =
            address.map_err(|_| row.create_error("sender_address is not ADDRESS:PORT"))?;
        Ok((row.get_text("capture")?.to_owned(), address))
    })
}

/// Writes what [`read_senders`] reads, unless `senders` is empty.
pub fn write_senders(directory: &Path, senders: &[(String, SocketAddr)]) -> Result<(), FileError> {
    if senders.is_empty() {
        return Ok(());
    }
    write_table(&directory.join(SENDERS_FILE_NAME), &SENDER_COLUMNS, senders)
}

/// Reads `schedule.csv` and any `line_rates.csv`, `links.csv` and `captures/senders.csv` beside it,
/// keyed by the capture name `A__B`.
pub fn read_schedules(path: &Path) -> Result<BTreeMap<String, Schedule>, FileError> {
    let rows = read_table(path, &["a", "b", "cell_bytes", "period_us", "cells_per_slot"], |row| {
        let get_positive = |column| row.get_integer(column, 1..=u32::MAX.into());
        let mut schedule = Schedule {
            cell_bytes: get_positive("cell_bytes")?,
            period_ns: get_positive("period_us")? * NS_PER_US,
            cells_per_slot: get_positive("cells_per_slot")?,
            serialization_ns: 0,
            inventory_address: None,
            sender_address: row
                .get_optional_text("sender_address")
                .map(str::parse)
                .transpose()
                .map_err(|_| row.create_error("sender_address is not ADDRESS:PORT"))?,
        };
        if row.get_optional_text("capacity_bps").is_some() {
            set_line_rate(&mut schedule, row.get_integer("capacity_bps", 1..=u64::MAX)?);
        }
        Ok((format!("{}__{}", row.get_text("a")?, row.get_text("b")?), schedule))
    })?;
    let mut schedules = BTreeMap::from_iter(rows);
    let rates_path = path.with_file_name("line_rates.csv");
    if rates_path.exists() {
        read_table(&rates_path, &["a", "b", "capacity_bps"], |row| {
            let capacity_bps = row.get_integer("capacity_bps", 1..=u64::MAX)?;
            let name = format!("{}__{}", row.get_text("a")?, row.get_text("b")?);
            if let Some(schedule) = schedules.get_mut(&name) {
                set_line_rate(schedule, capacity_bps);
            }
            Ok(())
        })?;
    }
    let links_path = path.with_file_name("links.csv");
    if links_path.exists() {
        read_inventory_addresses(&links_path, &mut schedules)?;
    }
    for (name, address) in read_senders(&path.with_file_name("captures"))? {
        schedules.entry(name).and_modify(|schedule| schedule.inventory_address = Some(address));
    }
    Ok(schedules)
}

/// Sets each `inventory_address` that `links.csv` states. That of a scenario has no addresses.
fn read_inventory_addresses(
    path: &Path,
    schedules: &mut BTreeMap<String, Schedule>,
) -> Result<(), FileError> {
    read_table(path, &["a", "b"], |row| {
        for (sender, receiver, column) in [("a", "b", "a_address"), ("b", "a", "b_address")] {
            let name = format!("{}__{}", row.get_text(sender)?, row.get_text(receiver)?);
            if let Some(schedule) = schedules.get_mut(&name) {
                schedule.inventory_address = row
                    .get_optional_text(column)
                    .and_then(|text| Some(text.parse::<LinkAddress>().ok()?.0));
            }
        }
        Ok(())
    })?;
    Ok(())
}

fn set_line_rate(schedule: &mut Schedule, line_rate_bps: u64) {
    schedule.serialization_ns =
        compute_cell_ns(schedule, line_rate_bps).saturating_mul(schedule.cells_per_slot);
}

/// Returns the time that one cell takes on a line.
fn compute_cell_ns(schedule: &Schedule, line_rate_bps: u64) -> u64 {
    8 * (schedule.cell_bytes.min(u16::MAX.into()) + PACKET_OVERHEAD_BYTES) * NS_PER_S
        / line_rate_bps
}

/// Reads `windows.csv`, which has no header.
pub fn read_windows(path: &Path) -> Result<Vec<Window>, FileError> {
    let columns = ["start_s", "end_s", "is_storm"];
    let text = format!("{}\n{}", columns.join(","), read_text(path)?);
    let windows = parse_table(path, &text, &columns, |row| {
        let start_s = row.get_number("start_s", 0.0..=u32::MAX.into())?;
        let end_s = row.get_number("end_s", start_s..=u32::MAX.into())?;
        let is_storm = match row.get_text("is_storm")?.to_lowercase().as_str() {
            "1" | "true" => true,
            "0" | "false" => false,
            text => return Err(row.create_error(format!("is_storm {text:?} is neither 0 nor 1"))),
        };
        Ok(Window { start_ns: (start_s * 1e9) as u64, end_ns: (end_s * 1e9) as u64, is_storm })
    });
    windows.map_err(|error| FileError { line: error.line.map(|line| line - 1), ..error })
}

const OUTAGE_COLUMNS: [&str; 3] = ["relay", "start_s", "end_s"];

/// Reads `outages.csv`. An empty `end_s` means that the relay never returned.
pub fn read_outages(path: &Path) -> Result<Vec<RelayOutage>, FileError> {
    read_table(path, &OUTAGE_COLUMNS, |row| {
        let start_s = row.get_number("start_s", 0.0..=u32::MAX.into())?;
        let end_ns = match row.get_optional_text("end_s") {
            Some(_) => (row.get_number("end_s", start_s..=u32::MAX.into())? * 1e9) as u64,
            None => u64::MAX,
        };
        let relay = row.get_text("relay")?.to_owned();
        Ok(RelayOutage { relay, time_ns: (start_s * 1e9) as u64..end_ns })
    })
}

pub(crate) fn write_outages(path: &Path, outages: &[RelayOutage]) -> Result<(), FileError> {
    let rows = outages.iter().map(|RelayOutage { relay, time_ns }| {
        let end_s = (time_ns.end < u64::MAX).then_some(time_ns.end as f64 / 1e9);
        (relay, time_ns.start as f64 / 1e9, end_s)
    });
    write_table(path, &OUTAGE_COLUMNS, rows)
}

/// Returns whether `relay` sends the direction that the capture name `A__B` denotes.
pub(crate) fn is_sender(relay: &str, capture_name: &str) -> bool {
    capture_name.strip_prefix(relay).is_some_and(|rest| rest.starts_with("__"))
}

pub(crate) fn select_outages_ns(outages: &[RelayOutage], capture_name: &str) -> Vec<Range<u64>> {
    let selected = outages.iter().filter(|outage| is_sender(&outage.relay, capture_name));
    selected.map(|outage| outage.time_ns.clone()).collect()
}

/// Lists the `.pcap` and `.pcapng` files in `directory`, sorted. A rotated or compressed one is an
/// error, since a verdict without it would cover only a part of the capture.
pub fn list_captures(directory: &Path) -> Result<Vec<PathBuf>, FileError> {
    let mut paths: Vec<PathBuf> = std::fs::read_dir(directory)
        .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect())
        .map_err(|error| FileError::new(directory, error))?;
    paths.sort();
    let get_suffix = |path: &Path| {
        let name = path.file_name()?.to_string_lossy().to_lowercase();
        Some(name.rsplit_once(".pcap")?.1.trim_start_matches("ng").to_owned())
    };
    let is_unreadable = |suffix: String| {
        let extension = suffix
            .trim_start_matches(|character: char| character.is_ascii_digit() || character == '.');
        !suffix.is_empty() && ["", "gz", "bz2", "xz", "zst", "lz4"].contains(&extension)
    };
    if let Some(path) = paths.iter().find(|path| get_suffix(path).is_some_and(is_unreadable)) {
        return Err(FileError::new(
            path,
            "the capture is rotated or compressed; merge its parts into one A__B.pcap with mergecap",
        ));
    }
    paths.retain(|path| get_suffix(path).is_some_and(|suffix| suffix.is_empty()));
    Ok(paths)
}

/// The schedule check of each capture, keyed by `A__B`, and the leak test over all of them.
#[derive(Clone, Debug, serde::Serialize)]
pub struct CaptureAudit {
    /// The result of each schedule check.
    pub captures: BTreeMap<String, CaptureReport>,
    /// The result over all captures.
    pub leak_test: LeakReport,
}

impl CaptureAudit {
    /// Returns whether every capture matches its schedule and no leak was found.
    pub fn has_passed(&self) -> bool {
        self.captures.values().all(CaptureReport::has_passed) && !self.leak_test.has_leak()
    }
}

impl fmt::Display for CaptureAudit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, report) in &self.captures {
            write!(
                formatter,
                "{name}: {}, {report}",
                if report.has_passed() { "passed" } else { "FAILED" }
            )?;
        }
        self.leak_test.fmt(formatter)
    }
}

/// Variants of the leak test. They do not affect the schedule check.
#[derive(Clone, Copy, Debug)]
pub struct LeakTestOptions {
    /// Whether a test that finds nothing also reports the smallest shift that it would have found.
    pub measures_sensitivity: bool,
    /// Tests the cells as they would leave a line of this rate, instead of as captured.
    pub line_rate_bps: Option<u64>,
}

/// Audits each `A__B.pcap` of `paths`, whose senders ran throughout.
pub fn audit_capture_files(
    paths: &[PathBuf],
    schedules: &BTreeMap<String, Schedule>,
    windows: &[Window],
    options: LeakTestOptions,
) -> Result<CaptureAudit, FileError> {
    audit_capture_files_with_outages(paths, schedules, windows, Some(&[]), options)
}

/// Audits each `A__B.pcap` of `paths`. `outages` is `None` if the run has no record of them.
pub fn audit_capture_files_with_outages(
    paths: &[PathBuf],
    schedules: &BTreeMap<String, Schedule>,
    windows: &[Window],
    outages: Option<&[RelayOutage]>,
    LeakTestOptions { measures_sensitivity, line_rate_bps }: LeakTestOptions,
) -> Result<CaptureAudit, FileError> {
    let links = map_capture_files(
        paths,
        schedules,
        outages.unwrap_or_default(),
        |name, mut capture, schedule| {
            let outages_ns = outages.map(|outages| select_outages_ns(outages, name));
            let (report, _) =
                audit_capture_with_outages(&capture, schedule, windows, outages_ns.as_deref());
            if let Some(line_rate_bps) = line_rate_bps {
                serialize_cells(&mut capture.cells, compute_cell_ns(schedule, line_rate_bps));
            }
            let is_identified = capture.reverse_span_ns.is_some()
                || [schedule.sender_address, schedule.inventory_address].contains(&capture.source);
            let source = capture.source.map(|address| (address, is_identified));
            (report, Trace::new(name.to_owned(), *schedule, capture.cells), source)
        },
    )?;
    // Such a file is the same whether the named sender or only its neighbor was sending.
    for (name, (.., source)) in &links {
        if let Some((address, false)) = source
            && find_reverse_row(&links, name).is_none_or(|(_, (.., source))| source.is_none())
        {
            let path = paths.iter().find(|path| get_capture_name(path) == *name);
            let cause = format!(
                "the file holds only cells from {address}, and no sender_address says whose they are; use the output of `flatwire schedule --csv` as schedule.csv, or capture both directions"
            );
            return Err(FileError::new(path.unwrap_or(&paths[0]), cause));
        }
    }
    let (captures, traces): (_, Vec<Trace>) =
        links.into_iter().map(|(name, (report, trace, _))| ((name, report), trace)).unzip();
    let mut leak_test = run_leak_test(&traces, windows);
    if measures_sensitivity && leak_test.verdict == LeakVerdict::NoLeakFound {
        leak_test.smallest_detected_shift_ns = find_smallest_detected_shift_ns(&traces, windows);
    }
    Ok(CaptureAudit { captures, leak_test })
}

/// A capture with its name `A__B` and its schedule.
type Direction<'a> = (String, Capture, &'a Schedule);

fn get_capture_name(path: &Path) -> String {
    path.file_stem().unwrap_or_default().to_string_lossy().into_owned()
}

fn find_reverse_row<'a, T>(
    rows: &'a BTreeMap<String, T>,
    name: &str,
) -> Option<(&'a String, &'a T)> {
    name.match_indices("__").find_map(|(index, _)| {
        rows.get_key_value(&format!("{}__{}", &name[index + 2..], &name[..index]))
    })
}

/// Reads one or both directions of a link. Without the senders' addresses, two directions are
/// assigned to the schedules and outages that they match best.
fn read_directions<'a>(
    path: &Path,
    schedules: &'a BTreeMap<String, Schedule>,
    outages: &[RelayOutage],
) -> Result<Vec<Direction<'a>>, FileError> {
    let name = get_capture_name(path);
    let schedule = schedules.get(&name).ok_or_else(|| {
        FileError::new(path, "the name is not A__B.pcap for a direction in schedule.csv")
    })?;
    let file = File::open(path).map_err(|error| FileError::new(path, error))?;
    let (mut capture, reverse) = read_capture(file).map_err(|error| FileError::new(path, error))?;
    let reverse_row = find_reverse_row(schedules, &name);
    let get_address = |row: &Schedule| row.sender_address.or(row.inventory_address);
    let is_reversed = capture.source.is_some()
        && reverse_row.is_some_and(|(_, other)| get_address(other) == capture.source);
    if let Some((source, expected)) = capture.source.zip(schedule.sender_address)
        && source != expected
        && !is_reversed
    {
        let cause = format!(
            "the cells come from {source}, but the sender_address is {expected}; behind address translation, enter the address as captured"
        );
        return Err(FileError::new(path, cause));
    }
    // Without a cell of the named direction, its sender was silent throughout.
    let reverse = reverse.or_else(|| is_reversed.then(|| capture.create_silent_reverse()));
    let Some(mut reverse) = reverse else { return Ok(vec![(name, capture, schedule)]) };
    let (reverse_name, reverse_schedule) = reverse_row.ok_or_else(|| {
        FileError::new(path, "the file holds both directions, and schedule.csv lists only one")
    })?;
    let compute_mismatch = |forward: &Capture, reverse: &Capture| {
        forward.compute_mismatch(schedule, &select_outages_ns(outages, &name))
            + reverse.compute_mismatch(reverse_schedule, &select_outages_ns(outages, reverse_name))
    };
    let is_identified = capture.source == get_address(schedule);
    if is_reversed
        || !is_identified
            && compute_mismatch(&capture, &reverse) > compute_mismatch(&reverse, &capture)
    {
        std::mem::swap(&mut capture, &mut reverse);
    }
    Ok(vec![(name, capture, schedule), (reverse_name.clone(), reverse, reverse_schedule)])
}

/// Reads each `A__B.pcap` of `paths` in parallel, and passes the name, content and schedule of each
/// direction to `convert_capture`. The result is keyed by `A__B`, followed by the file's name if
/// several files can hold that direction.
pub(crate) fn map_capture_files<T: Send>(
    paths: &[PathBuf],
    schedules: &BTreeMap<String, Schedule>,
    outages: &[RelayOutage],
    convert_capture: impl Fn(&str, Capture, &Schedule) -> T + Sync,
) -> Result<BTreeMap<String, T>, FileError> {
    let convert_file = |path: &PathBuf| {
        let convert_direction = |(mut name, capture, schedule): Direction<'_>| {
            if paths.iter().any(|other| other != path && get_capture_name(other) == name) {
                name += &format!(" in {}", path.file_name().unwrap_or_default().display());
            }
            let sockets = capture.source.zip(capture.destination);
            let sole_sockets = sockets.filter(|_| capture.reverse_span_ns.is_none());
            let value = convert_capture(&name, capture, schedule);
            (name, (path.clone(), sole_sockets, value))
        };
        Ok(Vec::from_iter(
            read_directions(path, schedules, outages)?.into_iter().map(convert_direction),
        ))
    };
    let files: Result<Vec<_>, FileError> = paths.par_iter().map(convert_file).collect();
    let directions = BTreeMap::from_iter(files?.into_iter().flatten());
    for (name, (path, sole_sockets, _)) in &directions {
        if let Some((source, _)) = sole_sockets
            && let Some((reverse_name, (_, reverse_sockets, _))) =
                find_reverse_row(&directions, name)
            && reverse_name != name
            && reverse_sockets == sole_sockets
        {
            let cause = format!(
                "this file and that of {reverse_name} hold only cells from {source}, so the other sender was silent or not captured"
            );
            return Err(FileError::new(path, cause));
        }
    }
    Ok(directions.into_iter().map(|(name, (_, _, value))| (name, value)).collect())
}
