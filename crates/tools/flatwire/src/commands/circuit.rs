//! `flatwire circuit test`: the loss and latency of a gateway's probes.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use flatwire_gateway::ProbeSample;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Serialize;

use crate::output::{format_ms, print_json, print_table};

/// A longer step of the sequence numbers is a restart of the sender, which draws a random one.
const MAX_SEQUENCE_GAP: u32 = 1 << 20;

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
    let samples = read_samples(gateway, &name, Duration::from_secs(duration_s))?;
    let Some(last) = samples.last() else {
        eprintln!(
            "{name}: no probe in {duration_s} s; the gateway is on standby, its flow is not open, or its peer has stopped"
        );
        return Ok(ExitCode::FAILURE);
    };
    let (fault, reports) = (last.fault.clone(), summarize_samples(&samples));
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

/// Reads the gateway's event stream for `duration`. That makes it probe a trip flow at the booked rate.
fn read_samples(
    gateway: SocketAddr,
    name: &str,
    duration: Duration,
) -> anyhow::Result<Vec<ProbeSample>> {
    let url = format!("http://{gateway}/probes/{}", utf8_percent_encode(name, NON_ALPHANUMERIC));
    let (start, request) =
        (Instant::now(), ureq::get(url).config().proxy(None).timeout_global(Some(duration)));
    let response = match request.build().call() {
        Err(ureq::Error::StatusCode(404)) => {
            bail!("the gateway at {gateway} has no service or flow {name:?}")
        }
        result => result.with_context(|| format!("cannot reach a gateway at {gateway}"))?,
    };
    let lines = BufReader::new(response.into_body().into_reader()).lines().map_while(Result::ok);
    let samples = lines.filter_map(|line| Some(serde_json::from_str(line.strip_prefix("data:")?)));
    let samples = samples.collect::<Result<_, _>>().context("unsupported sample")?;
    ensure!(
        start.elapsed() >= duration.mul_f64(0.95),
        "the gateway at {gateway} stopped or changed its role after {:.1?}",
        start.elapsed()
    );
    Ok(samples)
}

fn summarize_samples(samples: &[ProbeSample]) -> Vec<DirectionReport> {
    let mut directions = BTreeMap::<_, Vec<_>>::new();
    for sample in samples {
        directions.entry((!sample.is_outgoing, &sample.peer)).or_default().push(sample);
    }
    let summarize_direction =
        |((is_incoming, peer), samples): ((bool, &String), Vec<&ProbeSample>)| {
            let gaps = samples
                .windows(2)
                .map(|pair| pair[1].sequence.wrapping_sub(pair[0].sequence).wrapping_sub(1));
            let missing_count =
                gaps.filter(|gap| is_incoming && *gap < MAX_SEQUENCE_GAP).sum::<u32>() as usize;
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

    #[test]
    fn missing_and_failed_probes_are_lost_and_have_no_latency() {
        // Probe 50 is missing, and the sender restarts before the last one.
        let sequences = (1..=100).filter(|&sequence| sequence != 50).chain([1 << 30]);
        let samples = Vec::from_iter(sequences.map(|sequence| ProbeSample {
            peer: "west".into(),
            is_outgoing: false,
            sequence,
            failure: (sequence > 100).then(|| "refused".into()),
            latency_us: sequence.into(),
            bound_us: 40_000,
            fault: None,
        }));
        let [report] = &summarize_samples(&samples)[..] else { panic!("expected one direction") };
        assert_eq!((report.probe_count, report.lost_count), (101, 2));
        assert_eq!(report.latencies_us, Some([51, 91, 100, 100]));
    }
}
