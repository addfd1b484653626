//! Every fault action under load. The history must be safe, and afterwards the ledger must hold
//! the permanent flows once each, their traffic must flow again, and a new flow must be admitted.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use flatwire_client::{
    FlowClass, FlowOptions, FlowState, OperationError, Outcome, Protection, Refusal,
};
use flatwire_lab::{Cluster, ClusterOptions, read_clock_ns, replay_scenario};
use flatwire_model::NodeId;
use flatwire_scenario::{FaultAction, Flow, Scenario};
use indicatif::ProgressBar;
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{Id, WaitPidFlag, waitid};
use nix::unistd::Pid;
use tokio::task::JoinSet;

use crate::concurrency::acquire_cluster_permit;
use crate::load::{create_loaded_scenario, write_loaded_scenario};
use crate::stalls::StallProbe;

const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);

async fn retry_until_ok(attempt: impl AsyncFn() -> anyhow::Result<()>) -> anyhow::Result<()> {
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    loop {
        match attempt().await {
            Err(_) if Instant::now() < deadline => {
                tokio::time::sleep(Duration::from_millis(50)).await
            }
            result => return result,
        }
    }
}

async fn check_flow_recovers(cluster: &Cluster, flow: &Flow) -> anyhow::Result<()> {
    let get_name = |endpoint| &cluster.get_network().get_endpoint(endpoint).name;
    let mut receivers = JoinSet::new();
    for &destination in &flow.spec.destinations {
        let receiver = cluster.connect_receiver(get_name(destination)).await?;
        receivers.spawn(async move { while receiver.receive().await.is_some() {} });
    }
    let client = cluster.connect_sender(get_name(flow.spec.source)).await?;
    let sender = client.attach_flow(&flow.name).await?;
    retry_until_ok(async || {
        let outcomes = sender.send_and_wait("after the fault").await?;
        ensure!(
            outcomes.iter().all(|outcome| *outcome == Outcome::Confirmed),
            "outcomes {outcomes:?}"
        );
        ensure!(sender.get_state() == Some(FlowState::Protected), "state {:?}", sender.get_state());
        Ok(())
    })
    .await
}

async fn check_recovery(cluster: &Cluster) -> anyhow::Result<()> {
    cluster.wait_until_ready().await?;
    let management = cluster.connect_management(cluster.find_relay("b0")?)?;
    for flow in cluster.get_scenario().flows.iter().filter(|flow| flow.close_time_ns.is_none()) {
        retry_until_ok(async || {
            let count =
                management.list_flows().await?.iter().filter(|info| info.name == flow.name).count();
            ensure!(count == 1, "the ledger has {count} flows named {}", flow.name);
            Ok(())
        })
        .await?;
        check_flow_recovers(cluster, flow).await.with_context(|| format!("flow {}", flow.name))?;
    }
    let client = cluster.connect_sender("sender").await?;
    let options = FlowOptions::new(FlowClass::Trip, ["receiver"]);
    retry_until_ok(async || Ok(client.open_flow("new", options.clone()).await.map(drop)?)).await
}

/// Replays the load with the rows of `faults.csv` in `fault_rows`.
async fn check_faults(fault_rows: &str) -> anyhow::Result<()> {
    let _permit = acquire_cluster_permit().await;
    let directory = write_loaded_scenario(fault_rows);
    let scenario =
        Scenario { faults: Scenario::read(directory.path())?.faults, ..create_loaded_scenario() };
    let stalls = StallProbe::start();
    let cluster = start_retrying_cluster(scenario).await?;
    let ready_ns = read_clock_ns();
    let recording = replay_scenario(&cluster, directory.path(), &ProgressBar::hidden()).await?;
    let report = recording.write_report(cluster.get_scenario(), directory.path())?;
    stalls.assert_valid_history(&report.history);
    let retry_count = report.run.retried_open_count;
    ensure!(
        retry_count == 0
            || stalls.find_longest_stall_ns(ready_ns..report.history.replay_start_ns).is_some(),
        "{retry_count} opens of permanent flows failed without a stall"
    );
    ensure!(report.run.checks.iter().all(|check| check.has_passed), "{:?}", report.run.checks);
    check_recovery(&cluster).await?;
    cluster.check_processes()
}

/// Starts a cluster whose replay begins only after it was granted every permanent flow.
async fn start_retrying_cluster(scenario: Scenario) -> anyhow::Result<Cluster> {
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_flatwire"));
    Cluster::start(scenario, ClusterOptions { retries_initial_flows: true, ..options }).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replay_repeats_the_refused_request_of_a_permanent_flow() -> anyhow::Result<()> {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir()?;
    let mut scenario = create_loaded_scenario();
    scenario.messages.clear();
    scenario.flows.truncate(1);
    // The planner postpones the refusal of a trip flow during an outage.
    scenario.flows[0].spec.class = FlowClass::Control;
    let cluster = start_retrying_cluster(scenario).await?;
    // Without b1, `sender` and `receiver` have no disjoint routes.
    let relay = cluster.find_relay("b1")?;
    cluster.inject_fault(&FaultAction::CrashRelay(relay))?;
    let client = cluster.connect_sender("sender").await?;
    let options = FlowOptions::new(FlowClass::Control, ["receiver"]);
    let options = FlowOptions { protection: Protection::Full, ..options };
    // Until the planner learns of the crash, it still grants routes through b1.
    retry_until_ok(async || {
        client.close_flow("probe").await?;
        match client.reserve_flow("probe", options.clone()).await {
            Err(OperationError::Refused(Refusal::NoRoute { .. })) => Ok(()),
            result => bail!("expected NoRoute, got {result:?}"),
        }
    })
    .await?;
    let (stalls, start_ns) = (StallProbe::start(), read_clock_ns());
    let restart = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        cluster.inject_fault(&FaultAction::RestartRelay(relay))
    };
    let progress = ProgressBar::hidden();
    let (recording, _) =
        tokio::try_join!(replay_scenario(&cluster, directory.path(), &progress), restart)?;
    ensure!(
        recording.run_info.retried_open_count > 0
            || stalls.find_longest_stall_ns(start_ns..recording.start_ns).is_some(),
        "no retry was counted"
    );
    let management = cluster.connect_management(cluster.find_relay("b0")?)?;
    retry_until_ok(async || {
        let flows = management.list_flows().await?;
        assert_eq!(Vec::from_iter(flows.iter().map(|info| &*info.name)), ["dual-homed"]);
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn exit_before_a_scheduled_crash_is_reported() -> anyhow::Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_retrying_cluster(create_loaded_scenario()).await?;
    let relay = cluster.find_relay("b1")?;
    let pid = cluster.get_pid(NodeId::Relay(relay)).context("relay b1 does not run")?;
    let pid = Pid::from_raw(pid.cast_signed());
    kill(pid, Signal::SIGKILL)?;
    waitid(Id::Pid(pid), WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT)?;
    cluster.inject_fault(&FaultAction::CrashRelay(relay))?;
    cluster.inject_fault(&FaultAction::RestartRelay(relay))?;
    let error = cluster.check_processes().unwrap_err().to_string();
    ensure!(error.contains("b1 exited unexpectedly"), "{error}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn clock_step_moves_the_wall_clock_of_one_relay() -> anyhow::Result<()> {
    const DAY_MS: f64 = 86_400_000.0;
    let _permit = acquire_cluster_permit().await;
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_flatwire"));
    let cluster = Cluster::start(create_loaded_scenario(), options).await?;
    for (relay, step_days) in [("a1", -3.0), ("b1", 0.0)] {
        cluster.inject_fault(&FaultAction::StepClockMs(
            cluster.find_relay(relay)?,
            step_days * DAY_MS,
        ))?;
        let log_file = cluster.get_work_directory().join(format!("logs/relay-{relay}.log"));
        // The logging library reads the wall clock itself.
        retry_until_ok(async || {
            let log = std::fs::read_to_string(&log_file)?;
            let line = log.lines().find(|line| line.contains("stepped the wall clock"));
            let text =
                line.and_then(|line| line.split(' ').next()).context("no line of the step")?;
            let offset = text.parse::<jiff::Timestamp>()?.duration_since(jiff::Timestamp::now());
            assert_eq!((offset.as_millis_f64() / DAY_MS).round(), step_days, "{relay}: {text}");
            Ok(())
        })
        .await?;
    }
    Ok(())
}

macro_rules! define_fault_tests {
    ($($name:ident: $rows:literal,)*) => {$(
        #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
        async fn $name() -> anyhow::Result<()> {
            check_faults($rows).await
        }
    )*};
}

define_fault_tests! {
    transit_ingress_and_egress_crash: "
        0.3,crash_relay,a1, 0.9,restart_relay,a1, 1.3,crash_relay,a0, 1.8,restart_relay,a0,
        2.2,crash_relay,b2, 2.5,restart_relay,b2,",
    site_loss: "0.5,crash_site,s1, 1.5,restart_site,s1,",
    cold_start_of_the_whole_grid: "
        0.5,crash_site,s0, 0.5,crash_site,s1, 0.5,crash_site,s2,
        1,restart_site,s0, 1,restart_site,s1, 1,restart_site,s2,",
    relay_restart_without_a_planner: "
        0.3,crash_planner,all, 0.6,restart_relay,b0, 0.6,restart_relay,a1, 2,restart_planner,all,",
    relay_pauses: "
        0.3,pause_relay_ms,a1,20 0.6,pause_relay_ms,a0,300 1.2,pause_relay_ms,b2,1200
        1.4,pause_relay_ms,a2,150",
    clock_drift_and_steps: "
        0.2,set_clock_drift_ppm,a0,100 0.2,set_clock_drift_ppm,a1,-100 0.5,step_clock_ms,b1,-86400000
        1,set_clock_drift_ppm,b1,5000 1.5,step_clock_ms,a2,3600000 2.5,set_clock_drift_ppm,b1,0",
    conduit_cuts_and_flapping: "
        0.3,cut_group,to-a1, 0.4,restore_group,to-a1, 0.5,cut_group,to-a1, 0.55,restore_group,to-a1,
        0.7,cut_group,to-a1, 1.2,cut_group,to-b1, 2,restore_group,to-a1, 2.2,restore_group,to-b1,",
    one_way_loss_and_added_latency: "
        0.2,set_loss_rate,b0>b1,0.05 0.4,set_loss_rate,a0>a1,1 1.2,set_loss_rate,a0>a1,0
        1.5,set_latency_ms,a1>a2,150 2.4,set_latency_ms,a1>a2,1 2.8,set_loss_rate,b0>b1,0",
    leader_crash_and_pause: "
        0.3,crash_planner,leader, 1.2,restart_planner,leader, 2,pause_planner_ms,leader,900",
    leader_partition_and_loss_of_all_planners: "
        0.3,partition_planner,leader, 1.3,heal_planner,leader, 1.8,crash_planner,all, 2.1,restart_planner,all,",
    planner_with_an_empty_disk: "0.8,wipe_planner,leader, 1.2,restart_planner,leader,",
    planner_with_an_old_disk: "
        0.2,copy_planner_disk,leader, 1.5,revert_planner_disk,leader, 1.6,restart_planner,leader,",
    endpoint_pauses_and_reconnects: "
        0.3,reconnect_endpoint,sender, 0.501,reconnect_endpoint,at-b2, 0.701,reconnect_endpoint,at-a0,
        1,pause_endpoint_ms,receiver,400 1.6,pause_endpoint_ms,sender,1300",
}
