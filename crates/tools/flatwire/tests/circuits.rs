//! Standing circuits on real processes.

mod ring;

use flatwire_client::{FlowOptions, OperationError};
use flatwire_config::{KeyKind, SecretKey};
use flatwire_model::{Circuit, Network, Protection, Refusal};
use ring::circuits::create_circuit;
use ring::traffic::Traffic;
use ring::updates::*;
use ring::*;

fn create_trip() -> Circuit {
    create_circuit("trip", "scada", create_flow_options(&["breaker"]))
}

fn create_reading() -> Circuit {
    create_circuit("reading", "dual-source", create_flow_options(&["meter"]))
}

async fn start_ring() -> Ring {
    let mut network = create_network();
    network.circuits.set_circuits([create_trip()]);
    Ring::start_with(network, |_, _| {}).await
}

async fn publish_circuits(ring: &Ring, circuits: Vec<Circuit>) {
    publish_change(ring, |network: &mut Network| network.circuits.set_circuits(circuits)).await;
}

/// Waits until a new client has a message confirmed on the circuit of [`create_reading`].
async fn send_reading(ring: &Ring) {
    let receiver = ring.connect_receiver("meter").await;
    collect_deliveries(&receiver);
    let sender = ring.connect_sender("dual-source").await;
    let flow = open_flow(&sender, "reading", create_flow_options(&["meter"])).await;
    assert!(flow.get_info().flow.is_circuit());
    send_until_confirmed(&flow).await;
    receiver.close().await;
}

#[tokio::test]
async fn circuits_run_after_a_cold_start_without_a_planner_also_from_empty_disks() {
    let mut ring = start_ring().await;
    publish_circuits(&ring, vec![create_trip(), create_reading()]).await;
    ring.planners.fill_with(|| None);
    for wiped_relays in [&[][..], &[0, 1, 2]] {
        ring.relays.fill_with(|| None);
        for &index in wiped_relays {
            std::fs::remove_dir_all(&ring.deployment.relays[index].config.node.state_directory)
                .unwrap();
        }
        (0..ring.relays.len()).for_each(|index| ring.restart_relay(index));
        send_reading(&ring).await;
        let sender = ring.connect_sender("scada").await;
        let receiver = ring.connect_receiver("breaker").await;
        collect_deliveries(&receiver);
        send_until_confirmed(&open_flow(&sender, "trip", create_flow_options(&["breaker"])).await)
            .await;
        receiver.close().await;
    }
}

#[tokio::test]
async fn circuits_are_added_changed_and_removed_under_traffic() {
    let ring = start_ring().await;
    let traffic = Traffic::start(&ring).await;
    let client = ring.connect_sender("scada").await;
    let result = retry_until_ok(async || match client.close_flow("trip").await {
        Err(OperationError::Pending) => Err("pending"),
        result => Ok(result),
    });
    assert!(matches!(result.await, Err(OperationError::Refused(Refusal::Policy(_)))));

    let mut faster = create_trip();
    let paths = faster.legs[0].routes.iter_mut().flat_map(|route| &mut route.paths);
    paths.for_each(|path| path.hops[0].budget.0 -= 1);
    publish_circuits(&ring, vec![faster, create_reading()]).await;
    send_reading(&ring).await;

    let larger = FlowOptions { max_message_bytes: 500, ..create_flow_options(&["breaker"]) };
    publish_circuits(&ring, vec![create_circuit("trip", "scada", larger.clone())]).await;
    let predecessor = traffic.flow.get_info().flow;
    traffic.check_history().await;
    let successor = open_flow(&client, "trip", larger).await.get_info().flow;
    assert!(predecessor.is_circuit() && successor > predecessor);
    retry_until_ok(async || match ring.create_management_client(0).list_flows().await {
        Ok(flows) if flows.iter().map(|info| info.flow).eq([successor]) => Ok(()),
        result => Err(format!("{result:?}")),
    })
    .await;
}

#[tokio::test]
async fn dry_run_names_the_open_flow_that_an_added_circuit_does_not_cover() {
    let ring = start_ring().await;
    let sender = ring.connect_sender("dual-source").await;
    let options = create_flow_options(&["meter"]);
    let _flow = open_flow(&sender, "reading", options.clone()).await;
    for (missing_bytes, expected) in [(0, false), (1, true)] {
        let max_message_bytes = options.max_message_bytes - missing_bytes;
        let options = FlowOptions { max_message_bytes, ..options.clone() };
        let circuits = [create_trip(), create_circuit("reading", "dual-source", options)];
        let result = retry_until_ok(async || {
            let set_circuits =
                |network: &mut Network| network.circuits.set_circuits(circuits.clone());
            let result = try_change(&ring, "publish --dry-run", set_circuits).await;
            if result.exit_code == 0 && result.stderr.is_empty() { Ok(result) } else { Err(result) }
        })
        .await;
        let is_named = result.stdout.contains("does not cover them:\n  dual-source/reading\n");
        assert_eq!(is_named, expected, "{result:?}");
    }
}

#[tokio::test]
async fn released_circuit_takes_only_spare_capacity_if_all_its_relays_lose_the_version() {
    let options = FlowOptions { protection: Protection::None, ..create_flow_options(&["breaker"]) };
    let released = create_circuit("released", "dual-source", options);
    let (mut network, route) = (create_network(), &released.legs[0].routes[0]);
    assert_eq!([route.ingress.0, route.egress.0], [1, 2]);
    network.circuits.set_circuits([released]);
    let mut ring = Ring::start_with(network, |_, _| {}).await;
    // Without the delegation in `next.toml`, a relay with an empty disk cannot verify a version of the
    // next authority, and stays outdated.
    let key_file = ring.directory.path().join("next-authority.key");
    let key = SecretKey::create(&key_file, KeyKind::Authority).unwrap().to_public_key();
    publish_change(&ring, |network| network.authority_keys.push(key)).await;
    std::fs::remove_file(ring.directory.path().join("next.toml")).unwrap();
    ring.deployment.authority_key_file = key_file;
    publish_change(&ring, |network| {
        network.authority_keys = vec![key];
        network.circuits.set_circuits([]);
    })
    .await;
    ring.planners[0] = None;
    for index in [1, 2] {
        ring.relays[index] = None;
        std::fs::remove_dir_all(&ring.deployment.relays[index].config.node.state_directory)
            .unwrap();
    }
    [1, 2].into_iter().for_each(|index| ring.restart_relay(index));

    let receiver = ring.connect_receiver("breaker").await;
    collect_deliveries(&receiver);
    let sender = ring.connect_sender("dual-source").await;
    let flow = retry_until_ok(async || sender.attach_flow("released").await).await;
    let management = ring.create_management_client(1);
    let mut previous_bytes = None;
    retry_until_ok(async || {
        send_until_confirmed(&flow).await;
        let status = management.get_status().await.unwrap();
        let statistics = status.links.iter().find(|link| link.neighbor == "r2").unwrap().statistics;
        let (guaranteed_bytes, spare_bytes) = (statistics.guaranteed_bytes, statistics.spare_bytes);
        // Ten messages in a row have left as spare traffic.
        previous_bytes.take_if(|(bytes, _)| *bytes != guaranteed_bytes);
        let (_, first_spare_bytes) = *previous_bytes.get_or_insert((guaranteed_bytes, spare_bytes));
        (spare_bytes > first_spare_bytes + 470).then_some(()).ok_or(statistics)
    })
    .await;
}
