//! `flatwire circuit test`: the loss and latency of a gateway's probes.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::process::ExitCode;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use flatwire_gateway::ProbeSample;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Serialize;

use crate::output::{format_ms, print_json, print_table};

/// A longer step of the sequence numbers is a restart of the sender, or a handover.
const MAX_SEQUENCE_GAP: u32 = 1 << 20;
/// How much later than its interval and bound a probe may come, before those of that time count as lost.
const MAX_PROBE_DELAY: Duration = Duration::from_secs(1);

/// A sample, and its arrival as the time since the start of the test.
type TimedSample = (Duration, ProbeSample);

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Measure the loss and latency of a live circuit with its booked probes; nothing reaches a LAN
    Test {
        /// A service of the gateway, or its flow
        name: String,
        /// The monitor_address of the active gateway at either end
        #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:9471")]
        gateway: SocketAddr,
        /// How long to measure
        #[arg(long, value_name = "SECONDS", default_value_t = 10, value_parser = clap::value_parser!(u64).range(2..=86_400))]
        duration_s: u64,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
}

/// The probes to or from one peer.
#[derive(Debug, PartialEq, Serialize)]
struct DirectionReport {
    peer: String,
    /// `confirmation` for the probes to the peer, and `one_way` for those from it.
    latency_kind: &'static str,
    probe_count: usize,
    lost_count: usize,
    bound_us: u64,
    /// The median, the 90th and 99th percentile and the maximum, unless every probe was lost.
    latencies_us: Option<[u64; 4]>,
    last_failure: Option<String>,
}

pub(crate) fn run_command(
    Command::Test { name, gateway, duration_s, json }: Command,
) -> anyhow::Result<ExitCode> {
    let (samples, end) = read_samples(gateway, &name, Duration::from_secs(duration_s))?;
    if samples.is_empty() {
        eprintln!(
            "{name}: no probe in {duration_s} s; the gateway is on standby, its flow is not open, or its peer has stopped"
        );
        return Ok(ExitCode::FAILURE);
    }
    let (fault, reports) = (find_fault(&samples), summarize_samples(&samples, end));
    if json {
        print_json(&serde_json::json!({ "directions": reports, "fault": fault }))?;
    } else {
        let header = [
            "DIRECTION",
            "LATENCY",
            "PROBES",
            "LOST",
            "P50_MS",
            "P90_MS",
            "P99_MS",
            "MAX_MS",
            "BOUND_MS",
        ];
        print_table(header, reports.iter().map(format_report))?;
    }
    let failures = reports.iter().filter_map(|report| report.last_failure.as_ref());
    let causes =
        Vec::from_iter(failures.map(|cause| format!("a probe failed: {cause}")).chain(fault));
    causes.iter().for_each(|cause| eprintln!("{name}: {cause}"));
    Ok(if causes.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Returns the latest fault of the whole test, or else the evidence that is still missing at its end.
fn find_fault(samples: &[TimedSample]) -> Option<String> {
    let fault = samples.iter().rev().find_map(|(_, sample)| sample.fault.clone());
    fault.or_else(|| samples.last()?.1.pending.clone())
}

/// Returns the longest time after `sample` in which the next one of its direction arrives.
fn compute_timeout(sample: &ProbeSample) -> Duration {
    Duration::from_micros(sample.interval_us + sample.bound_us) + MAX_PROBE_DELAY
}

/// Reads the gateway's event stream for `duration`, and then until the next probe of each direction has
/// arrived or is overdue. Returns that end too. The gateway meanwhile probes a trip flow at the booked rate.
fn read_samples(
    gateway: SocketAddr,
    name: &str,
    duration: Duration,
) -> anyhow::Result<(Vec<TimedSample>, Duration)> {
    let url = format!("http://{gateway}/probes/{}", utf8_percent_encode(name, NON_ALPHANUMERIC));
    let request = ureq::get(url).config().proxy(None).timeout_connect(Some(duration));
    let request = request.timeout_recv_response(Some(duration));
    let response = match request.build().call() {
        Err(ureq::Error::StatusCode(404)) => {
            bail!("the gateway at {gateway} has no service or flow {name:?}")
        }
        result => result.with_context(|| format!("cannot reach a gateway at {gateway}"))?,
    };
    let (start, (sender, receiver)) = (Instant::now(), mpsc::channel());
    std::thread::spawn(move || {
        let mut lines =
            BufReader::new(response.into_body().into_reader()).lines().map_while(Result::ok);
        lines.try_for_each(|line| sender.send((start.elapsed(), line)))
    });
    let (mut samples, mut deadlines) = (Vec::new(), BTreeMap::new());
    loop {
        let end = deadlines.values().copied().fold(duration, Duration::max);
        let (time, line) = match receiver.recv_timeout(end.saturating_sub(start.elapsed())) {
            Ok((time, line)) if time <= end => (time, line),
            Ok(_) | Err(RecvTimeoutError::Timeout) => return Ok((samples, end)),
            Err(RecvTimeoutError::Disconnected) => {
                bail!(
                    "the gateway at {gateway} stopped or changed its role after {:.1?}",
                    start.elapsed()
                )
            }
        };
        let Some(data) = line.strip_prefix("data:") else { continue };
        let sample: ProbeSample = serde_json::from_str(data).context("unsupported sample")?;
        let deadline = if time < duration { time + compute_timeout(&sample) } else { duration };
        deadlines.insert((sample.is_outgoing, sample.peer.clone()), deadline);
        samples.push((time, sample));
    }
}

/// Counts the probes of one direction that have no sample, from the start of the test until `end`.
fn count_missing_probes(samples: &[&TimedSample], end: Duration) -> usize {
    let count_overdue = |silence: Duration, sample: &ProbeSample| match silence
        >= compute_timeout(sample)
    {
        true => (silence.as_micros() as u64 / sample.interval_us.max(1)).saturating_sub(1).max(1),
        false => 0,
    };
    let gaps = samples.array_windows().map(|[(previous_time, previous), (time, sample)]| {
        let gap = match sample.sequence.wrapping_sub(previous.sequence).wrapping_sub(1) {
            gap @ ..MAX_SEQUENCE_GAP => gap,
            _ => u32::from(sample.sequence < ProbeSample::MIN_RESUMED_SEQUENCE),
        };
        count_overdue(*time - *previous_time, previous).max(gap.into())
    });
    let ((first_time, first), (last_time, last)) = (samples[0], samples[samples.len() - 1]);
    let end_count =
        count_overdue(*first_time, first) + count_overdue(end.saturating_sub(*last_time), last);
    (gaps.sum::<u64>() + end_count) as usize
}

fn summarize_samples(samples: &[TimedSample], end: Duration) -> Vec<DirectionReport> {
    let mut directions = BTreeMap::<_, Vec<_>>::new();
    for timed @ (_, sample) in samples {
        directions.entry((!sample.is_outgoing, &sample.peer)).or_default().push(timed);
    }
    let summarize_direction =
        |((is_incoming, peer), samples): ((bool, &String), Vec<&TimedSample>)| {
            let missing_count = count_missing_probes(&samples, end);
            let samples = Vec::from_iter(samples.into_iter().map(|(_, sample)| sample));
            let passed = samples.iter().filter(|sample| sample.failure.is_none());
            let mut latencies_us = Vec::from_iter(passed.map(|sample| sample.latency_us));
            latencies_us.sort_unstable();
            let find_percentile =
                |percent: usize| latencies_us[(latencies_us.len() * percent).div_ceil(100) - 1];
            let last_failure = samples.iter().rev().find_map(|sample| sample.failure.clone());
            DirectionReport {
                peer: peer.clone(),
                latency_kind: if is_incoming { "one_way" } else { "confirmation" },
                probe_count: samples.len() + missing_count,
                lost_count: samples.len() + missing_count - latencies_us.len(),
                bound_us: samples[samples.len() - 1].bound_us,
                latencies_us: (!latencies_us.is_empty())
                    .then(|| [50, 90, 99, 100].map(find_percentile)),
                last_failure: last_failure
                    .or((missing_count > 0).then(|| "it did not arrive".into())),
            }
        };
    directions.into_iter().map(summarize_direction).collect()
}

fn format_report(report: &DirectionReport) -> [String; 9] {
    let format_latency = |index: usize| {
        report.latencies_us.map_or("-".into(), |values| format_ms(values[index] * 1_000))
    };
    [
        format!("{} {}", if report.latency_kind == "one_way" { "from" } else { "to" }, report.peer),
        report.latency_kind.into(),
        report.probe_count.to_string(),
        report.lost_count.to_string(),
        format_latency(0),
        format_latency(1),
        format_latency(2),
        format_latency(3),
        // A confirmation also waits for its receipt, which no bound covers.
        if report.latency_kind == "one_way" {
            format_ms(report.bound_us * 1_000)
        } else {
            "-".into()
        },
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_sample(time_ms: u64, sequence: u32) -> TimedSample {
        let sample = ProbeSample {
            peer: "west".into(),
            is_outgoing: false,
            sequence,
            failure: None,
            latency_us: sequence.into(),
            bound_us: 40_000,
            fault: None,
            pending: None,
            interval_us: 500_000,
        };
        (Duration::from_millis(time_ms), sample)
    }

    #[test]
    fn missing_and_failed_probes_are_lost_and_have_no_latency() {
        // Probe 50 is missing, and the sender hands over before the last one.
        let sequences =
            (1..=100).filter(|&sequence| sequence != 50).chain([ProbeSample::MIN_RESUMED_SEQUENCE]);
        let mut samples = Vec::from_iter(sequences.map(|sequence| create_sample(0, sequence)));
        samples[99].1.failure = Some("refused".into());
        let [report] = &summarize_samples(&samples, Duration::ZERO)[..] else {
            panic!("expected one direction")
        };
        assert_eq!((report.probe_count, report.lost_count), (101, 2));
        assert_eq!(report.latencies_us, Some([51, 91, 100, 100]));
    }

    #[test]
    fn silence_anywhere_in_the_test_and_a_restart_of_the_sender_are_losses() {
        for (samples, end_ms, expected) in [
            ([(400, 7), (900, 8)], 1_000, 0),
            ([(400, 7), (900, 8)], 10_000, 17),
            ([(5_000, 7), (5_500, 8)], 6_000, 9),
            ([(400, 7), (5_400, 8)], 5_500, 9),
            ([(400, 7), (1_000, 0)], 1_000, 1),
        ] {
            let samples = samples.map(|(time_ms, sequence)| create_sample(time_ms, sequence));
            assert_eq!(
                summarize_samples(&samples, Duration::from_millis(end_ms))[0].lost_count,
                expected
            );
        }
    }

    #[test]
    fn fault_at_any_time_fails_the_test_and_missing_evidence_only_at_its_end() {
        let mut samples = [create_sample(0, 1), create_sample(500, 2)];
        samples[0].1.pending = Some("unheard".into());
        assert_eq!(find_fault(&samples), None);
        assert_eq!(find_fault(&samples[..1]).unwrap(), "unheard");
        samples[0].1.fault = Some("no carrier".into());
        assert_eq!(find_fault(&samples).unwrap(), "no carrier");
    }
}
