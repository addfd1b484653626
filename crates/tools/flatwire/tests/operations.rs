//! Network updates on real processes, while a protected trip flow runs.

mod ring;

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::Duration;

use flatwire_config::{KeyKind, SecretKey, SignedNetwork, write_deployment};
use flatwire_model::{AdminState, DirectedLinkId, Network, RelayId, Schedule};
use ring::traffic::Traffic;
use ring::updates::*;
use ring::*;

fn create_drain_command(ring: &Ring, arguments: &str) -> Command {
    let mut command = ring.create_client_command(2, arguments);
    command.arg("--network-file").arg(&ring.deployment.network_file);
    command.arg("--authority-key").arg(&ring.deployment.authority_key_file);
    command
}

#[tokio::test]
async fn undoing_a_drain_returns_the_relay_to_route_search() {
    let mut ring = Ring::start().await;
    let sender = ring.connect_sender("scada").await;
    let options = create_flow_options(&["breaker"]);
    let result = run_in_background(create_drain_command(&ring, "drain r1")).await;
    assert_eq!(result.exit_code, 0, "{result:?}");
    // Without this record, a `publish` of the drain's version fails while r1 is stopped.
    let record_file = ring.deployment.network_file.with_extension("changed-links.json");
    let record = std::fs::read_to_string(record_file).unwrap();
    assert!(record.contains(r#""version":2,"links":{}"#), "{record}");
    assert!(sender.reserve_flow("trip", options.clone()).await.is_err());
    ring.restart_relay(1);
    ring.wait_until_ready(1).await;
    let result = run_in_background(create_drain_command(&ring, "drain r1 --undo")).await;
    assert_eq!(result.exit_code, 0, "{result:?}");
    let flow = open_flow(&sender, "trip", options).await;
    assert!(flow.get_info().routes.iter().any(|route| route.paths == [["r0", "r1", "r2"]]));
}

#[tokio::test]
async fn a_rotated_authority_key_replaces_the_old_one_also_after_a_restart() {
    let mut ring = Ring::start().await;
    let traffic = Traffic::start(&ring).await;
    let old_file = ring.deployment.authority_key_file.clone();
    let new_file = ring.directory.path().join("next-authority.key");
    let new_key = SecretKey::create(&new_file, KeyKind::Authority).unwrap().to_public_key();
    publish_change(&ring, |network| network.authority_keys.push(new_key)).await;
    ring.deployment.authority_key_file = new_file.clone();
    publish_change(&ring, |network| network.authority_keys = vec![new_key]).await;
    // Their configuration files still list only the old key.
    wait_for_version(&ring, 1, 3).await;
    ring.restart_relay(1);
    ring.restart_planner();
    ring.wait_until_ready(1).await;
    ring.deployment.authority_key_file = old_file;
    assert_refused(&ring, "not among the trusted", |_| {}).await;
    ring.deployment.authority_key_file = new_file;
    publish_change(&ring, |_| {}).await;
    wait_for_version(&ring, 1, 4).await;
    traffic.check_history().await;
}

#[tokio::test]
async fn a_forced_publish_records_each_flow_that_it_closes() {
    let ring = Ring::start().await;
    open_flow(&ring.connect_sender("scada").await, "trip", create_flow_options(&["breaker"])).await;
    let result = try_change(&ring, "publish --force", |network| network.policy.rules.clear()).await;
    assert_eq!(result.exit_code, 0, "{result:?}");
    retry_until_ok(async || {
        let result = run_in_background(ring.create_client_command(2, "events changes")).await;
        let is_match = |row: &str| {
            row.contains(",forced_close,") && row.contains("scada/trip: version 2, forced by uid")
        };
        result.stdout.lines().any(is_match).then_some(()).ok_or(result)
    })
    .await;
}

#[tokio::test]
async fn a_repeated_forced_publish_records_a_closed_flow_once() {
    let ring = Ring::start().await;
    open_flow(&ring.connect_sender("scada").await, "trip", create_flow_options(&["breaker"])).await;
    let file = write_next_version(&ring, |network| network.policy.rules.clear()).await;
    for _ in 0..2 {
        let mut command = ring.create_client_command(2, "publish --force");
        command.arg(&file);
        assert_eq!(run_in_background(command).await.exit_code, 0);
    }
    let rows = retry_until_ok(async || {
        let rows = run_in_background(ring.create_client_command(2, "events changes")).await.stdout;
        let is_complete = rows.matches(": done").count() >= 2 && rows.contains(",forced_close,");
        if is_complete { Ok(rows) } else { Err(rows) }
    })
    .await;
    assert_eq!(rows.matches(",forced_close,").count(), 1, "{rows}");
}

#[tokio::test]
async fn a_schedule_changes_under_traffic_unless_a_bound_would_break() {
    let mut ring = Ring::start().await;
    let traffic = Traffic::start(&ring).await;
    let slow = Schedule { cell_bytes: 192, period_us: 20_000, cells_per_slot: 1 };
    assert_refused(&ring, "r0>r1", |network| network.set_schedule(DirectedLinkId(0), slow)).await;
    assert_refused(&ring, "scada/trip", |network| network.links[0].state = AdminState::Removed)
        .await;

    // r3 misses the update, so the only route is the one whose schedule changes.
    ring.relays[3] = None;
    let schedule = Schedule { cell_bytes: 1_000, period_us: 2_000, cells_per_slot: 20 };
    publish_change(&ring, |network| network.links[0].schedules = [schedule; 2]).await;
    wait_for_version(&ring, 1, 2).await;
    let client = ring.create_management_client(2);
    let status = retry_until_ok(async || client.get_relay_status("r1").await).await;
    assert_eq!(status.links[0].schedule, schedule);
    ring.restart_relay(3);
    wait_for_version(&ring, 3, 2).await;
    traffic.check_history().await;
}

#[tokio::test]
async fn the_leader_refuses_a_version_that_no_authority_signed() {
    let ring = Ring::start().await;
    let client = ring.create_management_client(2);
    let mut network = client.get_network().await.unwrap();
    let key = SecretKey::generate(KeyKind::Authority);
    (network.version, network.authority_keys) = (2, vec![key.to_public_key()]);
    let error = client
        .publish_network(&SignedNetwork::sign(&network, &key).unwrap(), true)
        .await
        .unwrap_err();
    assert!(error.to_string().contains("not among the trusted"), "{error}");
}

#[tokio::test]
async fn a_relay_is_added_and_another_drained_and_removed_under_traffic() {
    let mut ring = Ring::start().await;
    let traffic = Traffic::start(&ring).await;
    let result = run_in_background(create_drain_command(&ring, "drain r2 --dry-run")).await;
    assert!(result.stdout.ends_with("stopped:\n  breaker\n  meter\n"), "{result:?}");
    // The ring has no third route, so the flow cannot leave r1 yet.
    let result = run_in_background(create_drain_command(&ring, "drain r1 --wait-s 1")).await;
    assert!(result.exit_code == 1 && result.stdout.contains("scada/trip"), "{result:?}");

    wait_for_version(&ring, 0, 2).await;
    let mut network = ring.create_management_client(0).get_network().await.unwrap();
    network.version += 1;
    network.add_relay("r4", network.relays[0].site).unwrap();
    add_link(&mut network, [0, 4]);
    add_link(&mut network, [4, 2]);
    ring.deployment =
        write_deployment(&network, ring.directory.path(), |_, _| {}, |_, _| {}).unwrap();
    ring.relays.push(None);
    ring.restart_relay(4);
    publish_change(&ring, |network| network.clone_from(ring.deployment.network.get_network()))
        .await;

    ring.relays[1] = None;
    publish_change(&ring, |network| {
        network.relays[1].state = AdminState::Removed;
        network.links[..2].iter_mut().for_each(|link| link.state = AdminState::Removed);
        network
            .endpoints
            .iter_mut()
            .for_each(|endpoint| endpoint.home_relays.retain(|&home| home != RelayId(1)));
    })
    .await;
    // Only the route through the new relay remains.
    ring.relays[3] = None;
    traffic.check_history().await;
}

#[tokio::test]
async fn relay_and_planner_keys_rotate_under_traffic() {
    let mut ring = Ring::start().await;
    let traffic = Traffic::start(&ring).await;
    let foreign_key = SecretKey::generate(KeyKind::Node).to_public_key();
    assert_refused(&ring, "lacks the private key", |network| {
        network.relays[2].public_key = foreign_key
    })
    .await;
    publish_change(&ring, |network| {
        for (relay, files) in network.relays.iter_mut().zip(&ring.deployment.relays) {
            relay.public_key = create_key(&files.config.node);
        }
        network.planners[0].public_key = create_key(&ring.deployment.planners[0].config.node);
    })
    .await;
    // The restarted relay has only the new key, and needs new handshakes with every peer.
    wait_for_version(&ring, 1, 2).await;
    std::fs::remove_file(ring.deployment.relays[1].config.node.key_directory.join("node.key"))
        .unwrap();
    ring.restart_relay(1);
    ring.wait_until_ready(1).await;
    traffic.check_history().await;
}

/// Adds about 60 kB to the compressed size of `network`.
fn add_random_endpoints(network: &mut Network) {
    for _ in 0..3_000 {
        let name = format!("device-{:x}", rand::random::<u128>());
        network.add_endpoint(&name, &[RelayId(1)]).unwrap();
    }
}

/// The paused planner delays the answer beyond the client's timeout, as a slow path does.
#[tokio::test]
async fn the_timeout_of_a_publication_grows_with_its_size() {
    let ring = Ring::start().await;
    let next = SignedNetwork::read(&write_next_version(&ring, add_random_endpoints).await).unwrap();
    let client = ring.create_management_client(2).with_timeout(Duration::from_secs(5));
    let planner = ring.planners[0].as_ref().unwrap();
    planner.pause();
    let (result, ()) = tokio::join!(client.publish_network(&next, false), async {
        tokio::time::sleep(Duration::from_secs(7)).await;
        planner.send_signal(nix::sys::signal::Signal::SIGCONT);
    });
    // After a host stall, the answer may be a refusal.
    assert!(
        !matches!(result, Err(flatwire_client::ConnectError::Unreachable { .. })),
        "{result:?}"
    );
}

/// r3 knows only the old keys, which the restarted r0 and r2 must read from their key directories.
#[tokio::test]
async fn a_relay_fetches_a_large_version_that_replaces_its_own_and_all_neighbors_keys() {
    let mut ring = Ring::start().await;
    ring.relays[3] = None;
    publish_change(&ring, |network| {
        for (relay, files) in network.relays.iter_mut().zip(&ring.deployment.relays) {
            relay.public_key = create_key(&files.config.node);
        }
        add_random_endpoints(network);
    })
    .await;
    for relay in [2, 0] {
        wait_for_version(&ring, relay, 2).await;
        ring.restart_relay(relay);
    }
    ring.restart_relay(3);
    wait_for_version(&ring, 3, 2).await;
    ring.wait_until_ready(3).await;
}

#[tokio::test]
async fn a_revoked_relay_loses_its_links_and_blank_hardware_replaces_it() {
    let mut ring = Ring::start().await;
    let traffic = Traffic::start(&ring).await;
    let key_file = ring.directory.path().join("replacement.key");
    let public_key = SecretKey::create(&key_file, KeyKind::Node).unwrap().to_public_key();
    let result = try_change(&ring, "publish --force", |network| {
        network.relays[1].state = AdminState::Removed
    })
    .await;
    assert_eq!(result.exit_code, 0, "{result:?}");
    let client = ring.create_management_client(0);
    retry_until_ok(async || match client.get_status().await {
        Ok(status) if status.network_version == 2 && !status.links[0].state.is_in_service() => {
            Ok(())
        }
        result => Err(format!("{result:?}")),
    })
    .await;

    ring.relays[1] = None;
    publish_change(&ring, |network| {
        network.relays[1].state = AdminState::Active;
        network.relays[1].public_key = public_key;
    })
    .await;
    let node = &ring.deployment.relays[1].config.node;
    std::fs::remove_dir_all(&node.state_directory).unwrap();
    std::fs::rename(key_file, node.key_directory.join("node.key")).unwrap();
    std::fs::copy(ring.directory.path().join("next.toml"), &node.network_file).unwrap();
    ring.restart_relay(1);
    ring.wait_until_ready(1).await;
    ring.relays[3] = None;
    traffic.check_history().await;
}

#[tokio::test]
async fn new_hardware_takes_the_name_of_a_relay_and_reads_its_flows() {
    let mut ring = Ring::start().await;
    let traffic = Traffic::start(&ring).await;
    ring.relays[2] = None;
    let node = &ring.deployment.relays[2].config.node;
    std::fs::remove_dir_all(&node.state_directory).unwrap();
    std::fs::remove_file(node.key_directory.join("node.key")).unwrap();
    let file =
        write_next_version(&ring, |network| network.relays[2].public_key = create_key(node)).await;
    publish_file(&ring, 0, &file).await;
    std::fs::copy(file, &node.network_file).unwrap();
    ring.restart_relay(2);
    traffic.check_history().await;
}

#[tokio::test]
async fn log_records_of_a_remote_relay_arrive_inside_cells() {
    let mut ring = Ring::start().await;
    ring.relays[2] = None;
    let mut relay = create_command();
    relay
        .args(["relay", "--config"])
        .arg(&ring.deployment.relays[2].config_file)
        .env("FLATWIRE_LOG", "info");
    ring.relays[2] = Some(Process(relay.stderr(std::process::Stdio::null()).spawn().unwrap()));
    retry_until_ok(async || {
        match run_in_background(ring.create_client_command(0, "logs r2")).await {
            result if result.stdout.contains(r#"relay started name="r2""#) => Ok(()),
            result => Err(result),
        }
    })
    .await;
}

/// The flow cannot leave the draining link, so the command waits.
#[tokio::test]
async fn publish_exits_1_if_its_relay_stops_after_the_commit() {
    let mut ring = Ring::start().await;
    let sender = ring.connect_sender("scada").await;
    let _flow = open_flow(&sender, "trip", create_flow_options(&["breaker"])).await;
    let next = write_next_version(&ring, |network| network.links[0].state = AdminState::Draining);
    let mut command = ring.create_client_command(3, "publish --wait-s 2");
    let mut process = Process(command.arg(next.await).stdout(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(process.0.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap() == "version 2 is committed"));
    ring.relays[3] = None;
    assert_eq!(process.0.wait().unwrap().code(), Some(1));
}

#[tokio::test]
async fn a_link_is_drained_and_removed_under_traffic() {
    let ring = Ring::start().await;
    let traffic = Traffic::start(&ring).await;
    publish_change(&ring, |network| add_link(network, [0, 2])).await;
    for state in [AdminState::Draining, AdminState::Removed] {
        publish_change(&ring, |network| network.links[0].state = state).await;
    }
    traffic.check_history().await;
}
