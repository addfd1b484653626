//! Measures the client API on a real cluster: its latency, the delivery of simultaneous alarms to
//! one receiver, and relay memory under long-lived and short-lived flows.

mod cores;
mod limit;
mod network;
mod receiver;
mod trips;

use std::future::poll_fn;
use std::ops::Range;
use std::path::PathBuf;
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::ensure;
use flatwire_audit::Quantiles;
use flatwire_client::{
    Client, FlowClass, FlowOptions, FlowSender, OperationError, Outcome, Refusal,
};
use flatwire_lab::{Cluster, ClusterOptions};
use flatwire_model::{MAX_SPEED_PERCENT, NS_PER_MS, NodeId};
use flatwire_scenario::Scenario;
use flatwire_sys::thread::{get_affinity, set_affinity};
use futures_util::future::{join_all, try_join_all};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use tokio::time::{sleep, sleep_until};

use self::cores::Cores;
pub use self::limit::{Case, LimitReport};
use self::network::{
    ALARM_RECEIVER, DEVICE_COUNT, LOCAL_RECEIVER, SUBSTATION_COUNT, format_device,
};
use self::receiver::Receiver;
use self::trips::TripProbe;

const PAYLOAD: &[u8] = &[0; 128];
const ALARM_TARGET_NS: u64 = 40 * NS_PER_MS;
const MEMORY_FLOW_COUNT: usize = 3_000;
const LOCAL_MESSAGE_COUNT: usize = 1_000;
const BURST_COUNT: usize = 5;
const BURST_INTERVAL: Duration = Duration::from_millis(500);
const CONCURRENT_FLOW_COUNT: usize = 2_048;
/// The planner may refuse further opens as overloaded.
const CONCURRENT_OPEN_COUNT: usize = 500;
const OPEN_TIMEOUT: Duration = Duration::from_secs(10);
const OPEN_RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// The parameters of [`run_benchmark`].
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Flows that each send one alarm at the same instant
    #[arg(long, value_name = "N", default_value_t = 12_000, value_parser = clap::value_parser!(u32).range(MEMORY_FLOW_COUNT as i64..))]
    pub alarms: u32,
    /// Home relays to which the alarms' receiver attaches; with 1, no other egress shares the work
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..=2))]
    pub receiver_homes: u8,
    /// Ingress relays among which the 400 sending endpoints are divided
    #[arg(long, value_name = "N", default_value_t = SUBSTATION_COUNT as u8, value_parser = clap::value_parser!(u8).range(1..=SUBSTATION_COUNT as i64))]
    pub substations: u8,
    /// Flows that are opened, used once and closed, in each of ten rounds
    #[arg(long, value_name = "N", default_value_t = 20_000)]
    pub flows_per_round: usize,
    /// Instead, fill relays to their admission limit and send every flow's burst at once [default: every case]
    #[arg(long, value_name = "CASE", num_args = 0.., conflicts_with_all = ["alarms", "receiver_homes", "substations", "flows_per_round"])]
    pub at_limit: Option<Vec<Case>>,
    /// Bursts of each case
    #[arg(long, value_name = "N", default_value_t = 20, requires = "at_limit", value_parser = clap::value_parser!(u16).range(1..))]
    pub runs: u16,
    /// The speed_percent that the network states [default: the measured one]
    #[arg(long, value_name = "N", requires = "at_limit", value_parser = clap::value_parser!(u16).range(1..=i64::from(MAX_SPEED_PERCENT)))]
    pub speed_percent: Option<u16>,
    /// Run the relays and the planner from this flatwire binary, such as that of another release
    #[arg(long, value_name = "FILE")]
    pub node_executable: Option<PathBuf>,
}

/// The latencies of a set of messages.
#[derive(Debug, Serialize)]
pub struct BurstReport {
    /// Over the messages that arrived.
    pub latency: Quantiles,
    /// The messages that the application did not take within 40 ms.
    pub missed_count: usize,
}

impl BurstReport {
    fn new(sent_count: usize, latencies_ns: Vec<u64>) -> Self {
        let on_time_count =
            latencies_ns.iter().filter(|&&latency_ns| latency_ns <= ALARM_TARGET_NS).count();
        Self {
            missed_count: sent_count - on_time_count,
            latency: latencies_ns.into_iter().collect(),
        }
    }
}

/// The results, in the order of measurement. Memory is the largest peak resident size of a relay.
#[derive(Debug, Serialize)]
pub struct Report {
    /// From `send` to `receive` between two endpoints of one relay: two API hops and no link.
    pub local_latency: Quantiles,
    /// With 3,000 open flows.
    pub memory_mib_at_3000_flows: f64,
    /// Simultaneous alarms, timed from the instant at which all of them were due.
    pub bursts: Vec<BurstReport>,
    /// Trips during the bursts, timed from `send`.
    pub trips_to_alarm_receiver: BurstReport,
    /// The same trips at another endpoint of the same relays.
    pub trips_to_other_receiver: BurstReport,
    /// After the bursts of alarms.
    pub memory_mib_after_bursts: f64,
    /// After each round of short-lived flows, while the alarm flows stay open.
    pub memory_mib_by_round: Vec<f64>,
}

/// Runs the benchmark with the `flatwire` binary at `executable`.
/// Returns `None` if a signal interrupts it.
pub fn run_benchmark(executable: PathBuf, arguments: Arguments) -> anyhow::Result<Option<Report>> {
    let scenario = network::create_scenario(arguments.substations.into())?;
    run_cluster(executable, &arguments, scenario, async |cluster, cores| {
        measure_cluster(cluster, cores, &arguments).await
    })
}

/// Runs `case` at the admission limit. Returns `None` if a signal interrupts it.
pub fn run_limit_case(
    executable: PathBuf,
    arguments: &Arguments,
    case: Case,
) -> anyhow::Result<Option<LimitReport>> {
    let speed_percent = match arguments.speed_percent {
        Some(speed_percent) => speed_percent,
        None => flatwire_relay::measure_core_speed()? as u16,
    };
    let scenario = case.create_load().create_scenario(speed_percent)?;
    run_cluster(executable, arguments, scenario, async |cluster, cores| {
        limit::measure_limit(cluster, cores, case, arguments.runs.into()).await
    })
}

fn run_cluster<T>(
    executable: PathBuf,
    arguments: &Arguments,
    scenario: Scenario,
    measure: impl AsyncFnOnce(Cluster, &Cores) -> anyhow::Result<T>,
) -> anyhow::Result<Option<T>> {
    // A runtime cannot be dropped inside a future.
    let mut device_runtime = None;
    let all_cores = get_affinity()?;
    let result = flatwire_lab::run_until_interrupted(async {
        let options = ClusterOptions {
            allows_realtime: true,
            has_exclusive_cores: true,
            node_executable: arguments
                .node_executable
                .as_ref()
                .map(std::path::absolute)
                .transpose()?,
            ..ClusterOptions::new(executable)
        };
        let cluster = Cluster::start(scenario, options).await?;
        let cores = Cores::new(cluster.get_core_plan());
        set_affinity(&cores.devices)?;
        let runtime = device_runtime.insert(cores.build_device_runtime()?);
        let mut measurement = pin!(measure(cluster, &cores));
        poll_fn(|context| {
            let _guard = runtime.enter();
            measurement.as_mut().poll(context)
        })
        .await
    });
    set_affinity(&all_cores)?;
    result
}

async fn measure_cluster(
    cluster: Cluster,
    cores: &Cores,
    arguments: &Arguments,
) -> anyhow::Result<Report> {
    let receiver = Receiver::start(
        &cluster,
        ALARM_RECEIVER.into(),
        arguments.receiver_homes.into(),
        &cores.alarm_receiver,
    )
    .await?;
    let mut devices = Vec::new();
    for index in 0..DEVICE_COUNT {
        devices.push(cluster.connect_sender(&format_device(index)).await?);
    }
    let local_receiver = Receiver::start(&cluster, LOCAL_RECEIVER.into(), 1, &cores.trips).await?;
    let local_latency = measure_local_latency(&devices[0], &local_receiver).await?;
    let mut trips = TripProbe::open(&cluster, &local_receiver.client, &cores.trips).await?;

    eprintln!("sending {} simultaneous alarms", arguments.alarms);
    let mut flows = open_alarm_flows(&devices, 0..MEMORY_FLOW_COUNT).await?;
    measure_burst(Instant::now() + BURST_INTERVAL, &flows, &receiver).await?;
    let memory_mib_at_3000_flows = read_relay_memory_mib(&cluster);
    flows.extend(open_alarm_flows(&devices, MEMORY_FLOW_COUNT..arguments.alarms as usize).await?);
    let mut bursts = Vec::new();
    for _ in 0..BURST_COUNT {
        let start = Instant::now() + BURST_INTERVAL;
        let (burst, ()) =
            tokio::try_join!(measure_burst(start, &flows, &receiver), trips.send_trips(start))?;
        bursts.push(burst);
    }
    let [trips_to_alarm_receiver, trips_to_other_receiver] = trips.create_reports(&receiver);
    let memory_mib_after_bursts = read_relay_memory_mib(&cluster);

    eprintln!("opening and closing {} flows", 10 * arguments.flows_per_round);
    let mut memory_mib_by_round = Vec::new();
    for round in 0..10 {
        let first_index = round * arguments.flows_per_round;
        run_short_lived_flows(&devices, first_index..first_index + arguments.flows_per_round)
            .await?;
        receiver.take_latencies_ns(Instant::now());
        memory_mib_by_round.push(read_relay_memory_mib(&cluster));
    }
    cluster.check_processes()?;
    Ok(Report {
        local_latency,
        memory_mib_at_3000_flows,
        bursts,
        trips_to_alarm_receiver,
        trips_to_other_receiver,
        memory_mib_after_bursts,
        memory_mib_by_round,
    })
}

/// The deadline exceeds the target, so that a late alarm is still delivered and timed.
fn create_alarm_options(destination: &str) -> FlowOptions {
    FlowOptions {
        deadline: Duration::from_millis(400),
        max_message_bytes: PAYLOAD.len() as u32,
        burst_messages: 1,
        peak_messages_per_second: 4.0,
        ..FlowOptions::new(FlowClass::Alarm, [destination])
    }
}

async fn measure_local_latency(device: &Client, receiver: &Receiver) -> anyhow::Result<Quantiles> {
    let options =
        FlowOptions { peak_messages_per_second: 1_000.0, ..create_alarm_options(LOCAL_RECEIVER) };
    let flow = device.open_flow("local", options).await?;
    let (mut latencies_ns, mut outcomes) = (Vec::new(), Vec::new());
    for _ in 0..LOCAL_MESSAGE_COUNT {
        let start = Instant::now();
        outcomes.push(flow.send_tracked(PAYLOAD)?);
        // Receipts are batched for 100 ms, so the next message waits only for this one's delivery.
        while latencies_ns.len() < outcomes.len() {
            ensure!(start.elapsed() < Duration::from_secs(1), "a local message was not delivered");
            sleep(Duration::from_millis(2)).await;
            latencies_ns.extend(receiver.take_latencies_ns(start));
        }
    }
    let outcomes = try_join_all(outcomes).await?;
    ensure!(
        outcomes.iter().all(|outcome| *outcome == [Outcome::Confirmed]),
        "a local message was not confirmed"
    );
    Ok(latencies_ns.into_iter().collect())
}

/// Repeats the request if the planner is busy, or a stall of the host has taken a link out of service.
async fn open_flow(
    device: &Client,
    name: &str,
    options: FlowOptions,
) -> Result<FlowSender, OperationError> {
    let deadline = Instant::now() + OPEN_TIMEOUT;
    loop {
        match device.open_flow(name, options.clone()).await {
            Err(
                OperationError::Refused(Refusal::NoRoute { .. } | Refusal::Overloaded)
                | OperationError::Pending,
            ) if Instant::now() < deadline => sleep(OPEN_RETRY_INTERVAL).await,
            result => return result,
        }
    }
}

async fn open_alarm_flows(
    devices: &[Client],
    indices: Range<usize>,
) -> anyhow::Result<Vec<FlowSender>> {
    let opens = stream::iter(indices).map(async |index| {
        open_flow(
            &devices[index % DEVICE_COUNT],
            &format!("alarm-{index}"),
            create_alarm_options(ALARM_RECEIVER),
        )
        .await
    });
    Ok(opens.buffered(CONCURRENT_OPEN_COUNT).try_collect().await?)
}

async fn measure_burst(
    start: Instant,
    flows: &[FlowSender],
    receiver: &Receiver,
) -> anyhow::Result<BurstReport> {
    let tasks = (0..DEVICE_COUNT).map(|device_index| {
        let flows: Vec<_> = flows[device_index..].iter().step_by(DEVICE_COUNT).cloned().collect();
        tokio::spawn(async move {
            sleep_until(start.into()).await;
            join_all(flows.iter().flat_map(|flow| flow.send_tracked(PAYLOAD))).await;
            // Dropping the senders here would compete with the burst.
            flows
        })
    });
    try_join_all(tasks).await?;
    Ok(BurstReport::new(flows.len(), receiver.take_latencies_ns(start)))
}

async fn run_short_lived_flows(devices: &[Client], indices: Range<usize>) -> anyhow::Result<()> {
    let tasks = stream::iter(indices).map(|index| {
        let (device, name) = (devices[index % DEVICE_COUNT].clone(), format!("short-{index}"));
        tokio::spawn(async move {
            let flow = open_flow(&device, &name, create_alarm_options(ALARM_RECEIVER)).await?;
            flow.send_and_wait(PAYLOAD).await?;
            device.close_flow(&name).await?;
            anyhow::Ok(())
        })
    });
    tasks.buffer_unordered(CONCURRENT_FLOW_COUNT).map(|result| result?).try_collect().await
}

fn read_relay_memory_mib(cluster: &Cluster) -> f64 {
    let relays =
        cluster.read_usage().into_iter().filter(|(node, _)| matches!(node, NodeId::Relay(_)));
    let peak_bytes = relays.map(|(_, usage)| usage.peak_memory_bytes).max().unwrap_or(0);
    (peak_bytes as f64 * 10.0 / f64::from(1 << 20)).round() / 10.0
}
