//! Turns measurements and host settings into findings.

use std::net::UdpSocket;

use flatwire_audit::capture::{CaptureReport, MAX_SCHEDULE_ERROR_NS};
use flatwire_model::{DEFAULT_SPEED_PERCENT, HostLimits};
use flatwire_pacer::PacerStatus;
use nix::sys::socket::{setsockopt, sockopt};
use serde::Serialize;

use crate::output::format_ms;

/// A stall of this length can use up the slack of a 40 ms route.
const MAX_TOLERATED_STALL_NS: u64 = 20_000_000;
const MAX_TOLERATED_LATE_CELLS_PER_MILLION: u64 = 1_000;
const RECOMMENDED_SOCKET_BUFFER_BYTES: u64 = 4 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Severity {
    Ok,
    Warning,
    Failure,
}

#[derive(Serialize)]
pub(crate) struct Finding {
    pub check: &'static str,
    pub severity: Severity,
    pub detail: String,
}

fn classify_jitter(max_error_ns: u64, late_cells_per_million: u64) -> Severity {
    if max_error_ns <= MAX_SCHEDULE_ERROR_NS {
        Severity::Ok
    } else if max_error_ns < MAX_TOLERATED_STALL_NS
        && late_cells_per_million <= MAX_TOLERATED_LATE_CELLS_PER_MILLION
    {
        Severity::Warning
    } else {
        Severity::Failure
    }
}

pub(crate) fn check_pacing(links: &[CaptureReport]) -> [Finding; 2] {
    let totals = links.iter().map(|link| &link.total);
    let cell_count: u64 = totals.clone().map(|total| total.cell_count).sum();
    let late_count: u64 = totals.clone().map(|total| total.off_schedule_count).sum();
    let p99_error_ns = totals.clone().map(|total| total.schedule_error.p99_ns).max().unwrap_or(0);
    // A stall that lasts to the end of the run has no late cell, and shows only as a silence.
    let stalls_ns =
        links.iter().map(|link| link.max_silence_ns.saturating_sub(link.schedule.period_ns));
    let errors_ns = totals.clone().map(|total| total.schedule_error.max_ns);
    let max_error_ns = errors_ns.chain(stalls_ns).max().unwrap_or(0);
    let has_rate = links.iter().all(|link| link.has_only_cells() && link.has_constant_rate());
    [
        Finding {
            check: "cell rate",
            severity: if has_rate { Severity::Ok } else { Severity::Failure },
            detail: format!(
                "{:.0} sealed cells a second",
                totals.map(|total| total.cells_per_second).sum::<f64>()
            ),
        },
        Finding {
            check: "timer jitter",
            severity: classify_jitter(max_error_ns, late_count * 1_000_000 / cell_count.max(1)),
            detail: format!(
                "p99 {} ms, max {} ms, dither included; {late_count} of {cell_count} cells over 1 ms",
                format_ms(p99_error_ns),
                format_ms(max_error_ns)
            ),
        },
    ]
}

/// Warns if the host is slower than an inventory without `speed_percent` assumes.
pub(crate) fn check_speed(speed_percent: u64) -> Finding {
    let (severity, advice) = if speed_percent >= DEFAULT_SPEED_PERCENT.into() {
        (Severity::Ok, "may")
    } else {
        (Severity::Warning, "must")
    };
    let detail = format!(
        "speed_percent {speed_percent}, which relays.csv {advice} state; the default is {DEFAULT_SPEED_PERCENT}"
    );
    Finding { check: "host speed", severity, detail }
}

/// States the values for `relays.csv`.
pub(crate) fn describe_limits(limits: HostLimits, has_peer: bool) -> Finding {
    let columns = HostLimits::NAMES.into_iter().zip(limits.to_array());
    let values =
        Vec::from_iter(columns.filter_map(|(name, limit)| Some(format!("{name} {}", limit?))));
    let caveat = "; loopback omits the cost of the interface, which --peer includes";
    let detail = format!("{}{}", values.join(", "), if has_peer { "" } else { caveat });
    Finding { check: "host limits", severity: Severity::Ok, detail }
}

/// Warns with `remedy` unless the host has the capability.
fn check_capability(check: &'static str, is_available: bool, remedy: &str) -> Finding {
    let (severity, detail) =
        if is_available { (Severity::Ok, "available") } else { (Severity::Warning, remedy) };
    Finding { check, severity, detail: detail.to_owned() }
}

pub(crate) fn check_host(pacer: PacerStatus) -> anyhow::Result<Vec<Finding>> {
    let socket = UdpSocket::bind("127.0.0.1:0")?;
    let has_offloads = setsockopt(&socket, sockopt::UdpGsoSegment, &512)
        .and(setsockopt(&socket, sockopt::UdpGroSegment, &true))
        .is_ok();
    let has_aes =
        std::fs::read_to_string("/proc/cpuinfo")?.split_whitespace().any(|flag| flag == "aes");
    let buffer_bytes = std::fs::read_to_string("/proc/sys/net/core/rmem_max")
        .ok()
        .and_then(|text| text.trim().parse().ok());
    let has_realtime =
        std::thread::spawn(|| flatwire_sys::thread::set_realtime_priority(50).is_ok())
            .join()
            .unwrap_or(false);
    Ok(vec![
        check_capability(
            "pacer core",
            pacer.cpu.is_some(),
            "the pacer shares its core; use a host with 2 or more cores",
        ),
        check_capability(
            "real-time priority",
            has_realtime,
            "not permitted; use the systemd unit, or grant CAP_SYS_NICE",
        ),
        check_capability(
            "UDP GSO and GRO",
            has_offloads,
            "missing, so each cell costs a system call; use Linux 5.0 or later",
        ),
        check_capability(
            "AES instructions",
            has_aes,
            "missing, so sealing is slow; expose them to the virtual machine",
        ),
        check_capability(
            "socket buffers",
            buffer_bytes >= Some(RECOMMENDED_SOCKET_BUFFER_BYTES),
            "a stall can overflow them; set net.core.rmem_max to 4194304",
        ),
    ])
}

#[cfg(test)]
mod tests {
    use flatwire_audit::capture::{Capture, Schedule, Window, audit_capture};

    use super::*;

    #[test]
    fn stall_without_a_late_cell_fails_the_jitter_check() {
        let schedule = Schedule {
            cell_bytes: 512,
            period_ns: 1_000_000,
            cells_per_slot: 1,
            serialization_ns: 0,
            sender_address: None,
            inventory_address: None,
        };
        let window = Window { start_ns: 0, end_ns: 360_000_000, is_storm: false };
        let [_, jitter] = check_pacing(&[audit_capture(&Capture::default(), &schedule, &[window])]);
        assert_eq!(jitter.severity, Severity::Failure, "{}", jitter.detail);
    }

    #[test]
    fn long_or_frequent_stalls_fail_and_rare_short_ones_warn() {
        assert_eq!(classify_jitter(900_000, 0), Severity::Ok);
        assert_eq!(classify_jitter(3_000_000, 50), Severity::Warning);
        assert_eq!(classify_jitter(3_000_000, 5_000), Severity::Failure);
        assert_eq!(classify_jitter(41_000_000, 50), Severity::Failure);
    }
}
