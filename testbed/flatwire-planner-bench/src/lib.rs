//! `flatwire bench admission --relays N`: three durable planners in real time, under the setups of a
//! generated grid. Each relay is its real control layer, and all are joined in memory by links that
//! have their latency and no limit of rate.

mod planners;
mod relays;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use flatwire_control::messages::OperationResult;
use flatwire_crypto::PrivateKey;
use flatwire_model::{FlowClass, NS_PER_S, Network, Refusal, RelayId};
use flatwire_scenario::Flow;
use serde::Serialize;

use planners::Planners;
use relays::{Answer, Relays, Setup};

/// The setups a second with which the flows that stay open are opened.
const FILL_RATE: u64 = 2_000;
const TIMEOUT: Duration = Duration::from_secs(120);

/// The results of one storm.
#[derive(Debug, Serialize)]
pub struct StormReport {
    /// The offered rate.
    pub setups_per_second: u32,
    /// The opens that were granted.
    pub granted_count: usize,
    /// The opens that were refused for another reason than overload.
    pub refused_count: usize,
    /// The opens that were refused as overloaded, or got no answer.
    pub overloaded_count: usize,
    /// The median time from the due time of an open to its grant.
    pub p50_ms: f64,
    /// The 99th percentile of that time.
    pub p99_ms: f64,
    /// The CPU time of all threads of the leader, for each setup and its close.
    pub leader_cpu_us: f64,
    /// The same for the busier follower.
    pub follower_cpu_us: f64,
    /// The datagrams between the leader and its relay, for each setup and its close.
    pub leader_datagram_count: f64,
    /// The payloads that the leader sends, for each setup and its close.
    pub leader_sent_bytes: u64,
    /// Set if a relay crashed in this storm.
    pub crash: Option<CrashReport>,
}

/// The reroutes between a relay's crash and the end of its storm.
#[derive(Debug, Serialize)]
pub struct CrashReport {
    /// The reroutes of all classes.
    pub reroute_count: usize,
    /// The 90th percentile of their times from the crash.
    pub p90_ms: f64,
    /// The 90th percentile for trips.
    pub trip_p90_ms: f64,
}

/// Opens the lasting `flows` on the planned `network`. Then it repeats the short-lived ones for `duration`
/// at each of `rates`, with lifetimes that keep as many open as in the scenario.
/// `crashed_relay`, which must host no planner, crashes after a quarter of the last storm.
/// Fails if the ledger loses or leaks a flow, or books more than a link supplies.
pub fn run_benchmark(
    mut network: Network,
    flows: &[Flow],
    rates: &[u32],
    duration: Duration,
    crashed_relay: Option<RelayId>,
) -> anyhow::Result<Vec<StormReport>> {
    let create_key = || PrivateKey::from_bytes(flatwire_crypto::generate_seed());
    let relay_keys = Vec::from_iter(network.relays.iter().map(|_| create_key()));
    let planner_keys = Vec::from_iter(network.planners.iter().map(|_| create_key()));
    let public_keys = (network.relays.iter_mut().map(|relay| &mut relay.public_key))
        .chain(network.planners.iter_mut().map(|planner| &mut planner.public_key));
    for (public_key, key) in public_keys.zip(relay_keys.iter().chain(&planner_keys)) {
        *public_key = key.to_public_key();
    }
    let network = Arc::new(network);
    let (planners, sockets) = Planners::start(&network, planner_keys)?;
    let relays = Relays::start(&network, relay_keys, sockets);
    wait_until("the relays' registration", || relays.is_registered())?;

    let online_flows = flows.iter().filter(|flow| !flow.is_standing);
    let (transient, lasting): (Vec<_>, Vec<_>) =
        online_flows.partition(|flow| flow.close_time_ns.is_some());
    let setups = (0..).zip(lasting).map(|(index, flow)| Setup {
        name: flow.name.clone(),
        spec: flow.spec.clone(),
        offset_ns: index * NS_PER_S / FILL_RATE,
        lifetime_ns: None,
    });
    relays.run_setups(setups.collect());
    let open_flow_count = planners.count_open_flows();

    let mut first_index = 0;
    let run_storm = |(storm_index, &rate): (usize, &u32)| {
        let setups = list_setups(&transient, first_index, rate, duration)?;
        first_index += setups.len();
        let (setup_count, start_usage) = (setups.len() as f64, planners.read_cpu_times_ns());
        let leader = planners.find_leader()?;
        let start_datagram_count = relays.count_datagrams(leader);
        let start_bytes = relays.count_sent_bytes(leader);
        let crash_ns = (crashed_relay.filter(|_| storm_index + 1 == rates.len()))
            .map(|relay| relays.schedule_crash(relay, duration.as_nanos() as u64 / 4));
        let answers = relays.run_setups(setups);
        // The routes of a crashed ingress stay booked.
        wait_until("the release of the closed flows", || {
            crash_ns.is_some() || planners.count_records() == open_flow_count
        })?;
        let reroutes = relays.take_reroutes();
        planners.check_supply()?;
        let mut cpu_us = Vec::from_iter(
            (planners.read_cpu_times_ns().iter().zip(start_usage))
                .map(|(end_ns, start_ns)| ((end_ns - start_ns) as f64 / 1e3 / setup_count).round()),
        );
        let datagram_count = relays.count_datagrams(leader) - start_datagram_count;
        Ok(StormReport {
            leader_cpu_us: cpu_us.remove(leader.to_index()),
            follower_cpu_us: cpu_us.into_iter().fold(0.0, f64::max),
            leader_datagram_count: (datagram_count as f64 * 10.0 / setup_count).round() / 10.0,
            leader_sent_bytes: (relays.count_sent_bytes(leader) - start_bytes) / setup_count as u64,
            crash: crash_ns.map(|crash_ns| summarize_reroutes(crash_ns, &reroutes)),
            ..summarize_answers(rate, &answers)
        })
    };
    rates.iter().enumerate().map(run_storm).collect()
}

/// Lists the setups of one storm, which continues at `first_index` in an endless repetition of `flows`.
fn list_setups(
    flows: &[&Flow],
    first_index: usize,
    rate: u32,
    duration: Duration,
) -> anyhow::Result<Vec<Setup>> {
    let open_times_ns = flows.iter().map(|flow| flow.open_time_ns);
    let (first_ns, last_ns) = (open_times_ns.clone().min().zip(open_times_ns.max()))
        .context("the scenario has no short-lived flow")?;
    let scenario_rate = flows.len() as f64 * 1e9 / (last_ns - first_ns).max(1) as f64;
    let time_scale = scenario_rate / f64::from(rate);
    let setups = (0..).zip(flows.iter().cycle().skip(first_index)).map(|(index, flow)| Setup {
        name: format!("storm-{}", first_index as u64 + index),
        spec: flow.spec.clone(),
        offset_ns: index * NS_PER_S / u64::from(rate),
        lifetime_ns: (flow.close_time_ns)
            .map(|close_ns| ((close_ns - flow.open_time_ns) as f64 * time_scale) as u64),
    });
    Ok(setups.take_while(|setup| u128::from(setup.offset_ns) < duration.as_nanos()).collect())
}

fn summarize_answers(setups_per_second: u32, answers: &[Answer]) -> StormReport {
    let (mut latencies_ns, mut refused_count) = (Vec::new(), 0);
    for answer in answers {
        match answer.result {
            OperationResult::Granted(_) => latencies_ns.push(answer.latency_ns),
            OperationResult::Refused(Refusal::Overloaded) => {}
            OperationResult::Refused(_) => refused_count += 1,
            _ => {}
        }
    }
    let [p50_ms, p99_ms] =
        [50, 99].map(|percent| compute_percentile_ms(&mut latencies_ns, percent));
    StormReport {
        setups_per_second,
        granted_count: latencies_ns.len(),
        refused_count,
        overloaded_count: answers.len() - latencies_ns.len() - refused_count,
        p50_ms,
        p99_ms,
        leader_cpu_us: 0.0,
        follower_cpu_us: 0.0,
        leader_datagram_count: 0.0,
        leader_sent_bytes: 0,
        crash: None,
    }
}

fn summarize_reroutes(crash_ns: u64, reroutes: &[(FlowClass, u64)]) -> CrashReport {
    let [p90_ms, trip_p90_ms] = [FlowClass::Other, FlowClass::Trip].map(|last_class| {
        let selected = reroutes.iter().filter(|(class, _)| *class <= last_class);
        let times_ns = selected.map(|(_, time_ns)| time_ns.saturating_sub(crash_ns));
        compute_percentile_ms(&mut Vec::from_iter(times_ns), 90)
    });
    CrashReport { reroute_count: reroutes.len(), p90_ms, trip_p90_ms }
}

fn compute_percentile_ms(times_ns: &mut [u64], percent: usize) -> f64 {
    times_ns.sort_unstable();
    let time_ns = times_ns.get(times_ns.len() * percent / 100);
    time_ns.map_or(f64::NAN, |&time_ns| (time_ns / 100_000) as f64 / 10.0)
}

fn wait_until(event: &str, condition: impl Fn() -> bool) -> anyhow::Result<()> {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        ensure!(Instant::now() < deadline, "{event} took longer than {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(100));
    }
    Ok(())
}
