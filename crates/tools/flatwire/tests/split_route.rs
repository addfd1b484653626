//! A flow that fits only when split, on real processes, through a relay crash.

use std::time::Duration;

use flatwire_client::{FlowOptions, FlowSender, Outcome};
use flatwire_lab::{Cluster, ClusterOptions};
use flatwire_model::{FlowClass, Link, NS_PER_MS, Network, Policy, Schedule, Site};
use flatwire_scenario::{FaultAction, Scenario};
use tokio::time::{sleep, timeout};

const TEST_TIMEOUT: Duration = Duration::from_secs(240);
/// A run of confirmations this long includes every path's turn.
const CONFIRMED_RUN_LENGTH: usize = 20;

/// Creates four two-hop paths, each of which carries about 620 messages of 250 bytes a second.
fn create_scenario() -> anyhow::Result<Scenario> {
    let mut network = Network::default();
    network.policy = Policy::allow_all();
    let mut relays = Vec::new();
    for (index, name) in ["sender", "receiver", "m0", "m1", "m2", "m3"].into_iter().enumerate() {
        let site = Site { name: name.into(), is_control_center: index < 3, x_km: 0.0, y_km: 0.0 };
        let site = network.add_site(site)?;
        relays.push(network.add_relay(name, site)?);
        network.add_endpoint(name, &relays[index..])?;
        if index < 3 {
            network.add_planner(name, relays[index])?;
        }
    }
    for &middle in &relays[2..] {
        for &end in &relays[..2] {
            let schedules = [Schedule { period_us: 2_000, ..Schedule::default() }; 2];
            network
                .add_link(Link { schedules, ..Link::new([end, middle], NS_PER_MS, 100_000_000) })?;
        }
    }
    Ok(Scenario { loss_rates: vec![0.0; network.links.len()], network, ..Scenario::default() })
}

/// Sends batches until one is confirmed in full. Each payload is its index in `outcomes`.
async fn send_until_confirmed(flow: &FlowSender, outcomes: &mut Vec<Outcome>) {
    loop {
        let mut submissions = Vec::new();
        for index in outcomes.len()..outcomes.len() + CONFIRMED_RUN_LENGTH {
            flow.wait_for_capacity().await;
            submissions.push(flow.send_tracked(format!("{index:0250}")));
        }
        for submission in submissions {
            let result = async { submission?.await }.await;
            outcomes.push(result.map_or(Outcome::NotDelivered, |outcomes| outcomes[0]));
        }
        if outcomes.ends_with(&[Outcome::Confirmed; CONFIRMED_RUN_LENGTH]) {
            return;
        }
        sleep(Duration::from_millis(50)).await;
    }
}

async fn run_split_flow() -> anyhow::Result<()> {
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_flatwire"));
    let cluster = Cluster::start(create_scenario()?, options).await?;
    let receiver = cluster.connect_receiver("receiver").await?;
    let (index_sender, delivered_indices) = std::sync::mpsc::channel();
    tokio::spawn(async move {
        while let Some(delivery) = receiver.receive().await {
            let index: usize = String::from_utf8_lossy(&delivery.payload).parse().unwrap();
            index_sender.send(index).unwrap();
        }
    });
    let sender = cluster.connect_sender("sender").await?;
    let options = FlowOptions {
        deadline: Duration::from_secs(1),
        peak_messages_per_second: 900.0,
        ..FlowOptions::new(FlowClass::Telemetry, ["receiver"])
    };
    // A host stall can take a link out of service, and the flow needs all of them.
    let flow = loop {
        match sender.open_flow("phasors", options.clone()).await {
            Ok(flow) => break flow,
            Err(error) => eprintln!("{error}"),
        }
        sleep(Duration::from_millis(500)).await;
    };
    assert_eq!(
        Vec::from_iter(flow.get_info().routes.iter().map(|route| route.paths.len())),
        [2, 2]
    );

    let mut outcomes = Vec::new();
    send_until_confirmed(&flow, &mut outcomes).await;
    cluster.inject_fault(&FaultAction::CrashRelay(cluster.find_relay("m3")?))?;
    send_until_confirmed(&flow, &mut outcomes).await;

    let indices = Vec::from_iter(delivered_indices.try_iter());
    println!("delivered {} of {} messages", indices.len(), outcomes.len());
    assert!(indices.is_sorted_by(|a, b| a < b), "duplicate or reordering in {indices:?}");
    for (index, outcome) in outcomes.into_iter().enumerate() {
        let is_delivered = indices.contains(&index);
        assert!(outcome == Outcome::Unconfirmed || is_delivered == (outcome == Outcome::Confirmed));
    }
    Ok(())
}

#[tokio::test]
async fn split_flow_keeps_its_order_through_a_relay_crash() -> anyhow::Result<()> {
    timeout(TEST_TIMEOUT, run_split_flow()).await?
}
