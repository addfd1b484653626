//! Planner faults on real processes and disks, while clients open flows.

use std::collections::BTreeMap;
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use flatwire_client::{Client, FlowClass, FlowId, FlowOptions, OperationError, Outcome, Refusal};
use flatwire_lab::{Cluster, ClusterOptions, create_ladder_scenario};
use flatwire_scenario::FaultAction::*;
use flatwire_scenario::PlannerTarget::{All, One};
use flatwire_scenario::{FaultAction, PlannerTarget};
use tokio::task::JoinSet;
use tokio::time::sleep;

const TIMEOUT: Duration = Duration::from_secs(90);
const OPENS_PER_FAULT: u64 = 100;

/// Repeats an open until it is granted. A host stall can take links out of service, which refuses it.
async fn open_until_granted(client: Client, name: String) -> (String, FlowId) {
    let options = FlowOptions {
        deadline: Duration::from_secs(2),
        max_message_bytes: 32,
        burst_messages: 1,
        peak_messages_per_second: 2.0,
        ..FlowOptions::new(FlowClass::Trip, ["receiver"])
    };
    let start = Instant::now();
    loop {
        match client.reserve_flow(&name, options.clone()).await {
            Ok(info) => return (name, info.flow),
            Err(OperationError::Refused(Refusal::Conflict)) => {
                panic!("{name} conflicts with itself")
            }
            Err(error) => assert!(start.elapsed() < TIMEOUT, "{name}: {error}"),
        }
        sleep(Duration::from_millis(100)).await;
    }
}

async fn wait_for_leader(cluster: &Cluster) -> anyhow::Result<PlannerTarget> {
    loop {
        cluster.wait_until_ready().await?;
        if let Some(leader) = cluster.find_leader() {
            return Ok(One(leader));
        }
    }
}

async fn list_flows(client: &Client) -> Vec<(String, FlowId)> {
    let start = Instant::now();
    loop {
        match client.list_flows().await {
            Ok(flows) => return flows.into_iter().map(|info| (info.name, info.flow)).collect(),
            Err(error) => assert!(start.elapsed() < TIMEOUT, "{error}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn granted_flows_survive_each_planner_fault() -> anyhow::Result<()> {
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_flatwire"));
    let cluster = Cluster::start(create_ladder_scenario(2), options).await?;
    let receiver = cluster.connect_receiver("receiver").await?;
    tokio::spawn(async move { while receiver.receive().await.is_some() {} });
    let sender = cluster.connect_sender("sender").await?;
    cluster.inject_fault(&CopyPlannerDisk(All))?;

    let faults: [fn(PlannerTarget) -> [FaultAction; 2]; 6] = [
        |leader| [CrashPlanner(leader), RestartPlanner(leader)],
        |leader| [PartitionPlanner(leader), HealPlanner(leader)],
        |leader| [PausePlannerMs(leader, 1_000.0), HealPlanner(leader)],
        |leader| [WipePlanner(leader), RestartPlanner(leader)],
        |leader| [RevertPlannerDisk(leader), RestartPlanner(leader)],
        |_| [CrashPlanner(All), RestartPlanner(All)],
    ];
    let mut granted = BTreeMap::new();
    for (fault_index, create_actions) in faults.into_iter().enumerate() {
        let [fault, recovery] = create_actions(wait_for_leader(&cluster).await?);
        let mut opens = JoinSet::new();
        for open_index in 0..OPENS_PER_FAULT {
            opens.spawn(open_until_granted(sender.clone(), format!("{fault_index}-{open_index}")));
            if open_index == OPENS_PER_FAULT / 2 {
                cluster.inject_fault(&fault)?;
            }
            sleep(Duration::from_millis(1)).await;
        }
        sleep(Duration::from_secs(1)).await;
        cluster.inject_fault(&recovery)?;
        granted.extend(opens.join_all().await);
        let mut listed = list_flows(&sender).await;
        listed.sort();
        assert!(
            listed.into_iter().eq(granted.clone()),
            "the ledger differs from the grants after {fault:?}"
        );
    }

    let (flow, start) = (sender.attach_flow("0-0").await?, Instant::now());
    while !flow.send_and_wait("OPEN").await.is_ok_and(|outcomes| outcomes[0] == Outcome::Confirmed)
    {
        assert!(start.elapsed() < TIMEOUT, "the first flow delivers nothing");
        sleep(Duration::from_millis(500)).await;
    }
    cluster.wait_until_ready().await
}

fn run_planner_command(cluster: &Cluster, arguments: &[&str]) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_flatwire"));
    command
        .arg("planner")
        .args(arguments)
        .arg("--config")
        .arg(&cluster.get_deployment().planners[0].config_file);
    command.current_dir(cluster.get_work_directory()).output().unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_keeps_backed_up_flows_and_closes_later_ones() -> anyhow::Result<()> {
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_flatwire"));
    let cluster = Cluster::start(create_ladder_scenario(2), options).await?;
    let sender = cluster.connect_sender("sender").await?;
    let kept = open_until_granted(sender.clone(), "kept".into()).await;
    let start = Instant::now();
    while !run_planner_command(&cluster, &["backup", "backup"]).stdout.starts_with(b"Wrote 1 flows")
    {
        assert!(start.elapsed() < TIMEOUT, "no backup holds the flow");
        std::fs::remove_file(cluster.get_work_directory().join("backup")).ok();
    }
    assert!(!run_planner_command(&cluster, &["backup", "backup"]).status.success());
    let (_, later) = open_until_granted(sender.clone(), "later".into()).await;

    cluster.inject_fault(&CrashPlanner(All))?;
    let refusal = run_planner_command(&cluster, &["restore", "backup"]).stderr;
    assert!(String::from_utf8(refusal)?.contains("already holds a ledger"));
    cluster.inject_fault(&WipePlanner(All))?;
    cluster.inject_fault(&CrashPlanner(All))?;
    let restore = run_planner_command(&cluster, &["restore", "backup"]);
    assert!(restore.status.success(), "{restore:?}");
    cluster.inject_fault(&RestartPlanner(All))?;

    let new = open_until_granted(sender.clone(), "new".into()).await;
    assert!(new.1 > later);
    assert_eq!(list_flows(&sender).await, [kept, new]);
    let start = Instant::now();
    while sender.attach_flow("later").await.err() != Some(OperationError::NotFound) {
        assert!(start.elapsed() < TIMEOUT, "an ingress keeps a flow that the ledger lacks");
        sleep(Duration::from_millis(50)).await;
    }
    Ok(sender.attach_flow("kept").await.map(drop)?)
}
