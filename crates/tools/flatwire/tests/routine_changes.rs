//! Changes and recoveries that must not stop admission or admit against wrong facts, on real processes.

mod ring;

use std::fs;
use std::time::Duration;

use flatwire_client::{Client, FlowOptions, OperationError, Protection};
use flatwire_config::{KeyKind, NodeConfig, SecretKey, SignedNetwork};
use flatwire_control::monitor::{MonitorReply, MonitorRequest};
use flatwire_model::{AdminState, FlowClass, Network, RelayId, Schedule};
use ring::checks::*;
use ring::updates::*;
use ring::*;

const SMALL_SCHEDULE: Schedule =
    Schedule { cell_bytes: 1_400, period_us: 4_000, cells_per_slot: 2 };

/// Starts a ring with the planners `planner`, `p1` and `p2` at r0, r1 and r2.
async fn start_with_three_planners() -> Ring {
    let mut network = create_network();
    for index in 1..3 {
        network.add_planner(&format!("p{index}"), RelayId(index)).unwrap();
    }
    Ring::start_with(network, |_, _| {}).await
}

async fn wait_for_stored_version(node: &NodeConfig, version: u64) {
    retry_until_ok(async || {
        match SignedNetwork::read(&node.state_directory.join("network.toml")) {
            Ok(stored) if stored.get_network().version == version => Ok(()),
            result => Err(result.map(|stored| stored.get_network().version)),
        }
    })
    .await;
}

/// Opens flows until one is refused for capacity, and returns how many the ledger then holds.
async fn fill_links(client: &Client, prefix: &str) -> usize {
    for index in 0.. {
        let is_granted = retry_until_ok(async || {
            match client
                .reserve_flow(&format!("{prefix}{index}"), create_flow_options(&["breaker"]))
                .await
            {
                Ok(_) => Ok(true),
                Err(OperationError::Refused(refusal))
                    if refusal.to_string().contains("capacity") =>
                {
                    Ok(false)
                }
                Err(error) => Err(error),
            }
        });
        if !is_granted.await {
            break;
        }
    }
    list_flow_names(client).await.len()
}

/// Waits until the hold time of every closed flow has ended.
async fn wait_until_unreserved(ring: &Ring) {
    let client = ring.create_management_client(0);
    retry_until_ok(async || {
        match client.query_ledger(MonitorRequest::ListReservations { first_index: 0 }).await {
            Ok(MonitorReply::Reservations(links))
                if links.iter().all(|link| link.bytes_per_second == 0) =>
            {
                Ok(())
            }
            result => Err(result),
        }
    })
    .await;
}

fn shrink_schedules(network: &mut Network) {
    network.links.iter_mut().for_each(|link| link.schedules = [SMALL_SCHEDULE; 2]);
}

#[tokio::test]
async fn a_restored_ledger_adopts_the_relays_version() {
    for is_relay_running in [true, false] {
        let mut ring = Ring::start().await;
        let sender = ring.connect_sender("scada").await;
        let names = (0..30).map(|index| format!("old{index}"));
        for name in names.clone() {
            retry_until_ok(async || {
                sender.reserve_flow(&name, create_flow_options(&["breaker"])).await
            })
            .await;
        }
        assert_eq!(
            run_in_background(ring.create_planner_command(0, "backup backup")).await.exit_code,
            0
        );
        for name in names {
            retry_until_ok(async || sender.close_flow(&name).await).await;
        }
        wait_until_unreserved(&ring).await;
        publish_change(&ring, |network| {
            shrink_schedules(network);
            network.policy.rules.iter_mut().for_each(|rule| rule.classes = vec![FlowClass::Trip]);
        })
        .await;
        let capacity = fill_links(&sender, "new").await;
        assert!((1..30).contains(&capacity), "{capacity}");

        ring.planners[0] = None;
        fs::remove_dir_all(&ring.deployment.planners[0].config.node.state_directory).unwrap();
        if !is_relay_running {
            ring.relays[0] = None;
        }
        let result = run_in_background(ring.create_planner_command(0, "restore backup")).await;
        assert_eq!(
            (result.exit_code, result.stdout.contains("does not fit")),
            (0, is_relay_running),
            "{result:?}"
        );
        ring.restart_relay(0);
        ring.restart_planner();
        ring.wait_until_ready(0).await;
        let sender = ring.connect_sender("scada").await;
        let restored_count = fill_links(&sender, "restored").await;
        assert!((1..=capacity).contains(&restored_count), "{restored_count} of {capacity}");
        println!("{restored_count} flows after the restore, where {capacity} fit");
        let forbidden =
            FlowOptions { class: FlowClass::Alarm, ..create_flow_options(&["breaker"]) };
        let error = sender.reserve_flow("forbidden", forbidden).await.unwrap_err();
        assert!(
            matches!(error, OperationError::Refused(flatwire_client::Refusal::Policy(_))),
            "{error}"
        );
    }
}

#[tokio::test]
async fn a_version_that_would_end_the_quorum_is_refused_and_a_stop_names_its_remedy() {
    let mut ring = start_with_three_planners().await;
    let remove_planners = |indices: &'static [usize]| {
        move |network: &mut Network| {
            indices.iter().for_each(|&index| network.planners[index].state = AdminState::Removed)
        }
    };
    assert_refused(&ring, "lose their majority", remove_planners(&[1, 2])).await;
    assert_refused(&ring, "lose their majority", |network| {
        network.planners[1..].iter_mut().for_each(|planner| planner.relay = RelayId(3))
    })
    .await;
    let foreign_key = SecretKey::generate(KeyKind::Node).to_public_key();
    assert_refused(&ring, "lacks the private key", |network| {
        network.planners[1].public_key = foreign_key
    })
    .await;

    ring.planners[2] = None;
    assert_flow_opens(&ring, "two-planners").await;
    retry_until_ok(async || {
        let result = try_change(&ring, "publish --dry-run", remove_planners(&[1])).await;
        result.stderr.contains(r#"["p2"] do not answer"#).then_some(()).ok_or(result)
    })
    .await;
    assert_refused(&ring, "lose their majority", remove_planners(&[1])).await;

    // The restarts of both relays lose the watermarks that show no entry to be missing.
    ring.planners[1] = None;
    ring.restart_relay(2);
    ring.restart_relay(1);
    ring.restart_planner_at(1, "");
    let result = wait_for_status(
        &ring,
        3,
        &["admission has stopped", "restart p1 with `--lost-planner p2`"],
    )
    .await;
    assert!(result.exit_code == 1 && !result.stdout.contains(" leader "), "{result:?}");
    ring.restart_planner_at(1, "--lost-planner p2");
    assert_flow_opens(&ring, "after-remedy").await;
    publish_change(&ring, remove_planners(&[2])).await;
    assert_flow_opens(&ring, "after-removal").await;
}

#[tokio::test]
async fn a_relay_that_cannot_store_a_version_runs_it_and_stores_it_later() {
    let ring = Ring::start().await;
    let node = &ring.deployment.relays[1].config.node;
    wait_for_stored_version(node, 1).await;
    // A directory in place of the file makes each write fail, for root too.
    let stored_file = node.state_directory.join("network.toml");
    fs::remove_file(&stored_file).unwrap();
    fs::create_dir(&stored_file).unwrap();
    publish_change(&ring, shrink_schedules).await;
    assert_flow_opens(&ring, "trip").await;
    wait_for_status(&ring, 1, &["network: version 2", "fault: stored network"]).await;
    fs::remove_dir(&stored_file).unwrap();
    wait_for_stored_version(node, 2).await;
}

#[tokio::test]
async fn a_relay_that_cannot_apply_a_version_holds_back_only_its_own_links() {
    let ring = Ring::start().await;
    let node = &ring.deployment.relays[1].config.node;
    let moved_keys = ring.directory.path().join("moved-keys");
    fs::rename(&node.key_directory, &moved_keys).unwrap();
    let result = try_change(&ring, "publish --wait-s 0", shrink_schedules).await;
    assert_eq!(result.exit_code, 1, "{result:?}");
    let sender = ring.connect_sender("scada").await;
    let options = FlowOptions { protection: Protection::None, ..create_flow_options(&["breaker"]) };
    let flow = open_flow(&sender, "single", options).await;
    assert_eq!(flow.get_info().routes[0].paths, [["r0", "r3", "r2"]]);
    assert!(sender.reserve_flow("protected", create_flow_options(&["breaker"])).await.is_err());
    wait_for_status(&ring, 1, &["network: version 1", "fault: network update"]).await;
    fs::rename(&moved_keys, &node.key_directory).unwrap();
    drop(sender);
    assert_flow_opens(&ring, "protected").await;
}

#[tokio::test]
async fn a_link_that_is_listed_again_carries_flows() {
    let ring = Ring::start().await;
    for state in [AdminState::Removed, AdminState::Active] {
        publish_change(&ring, |network| network.links[0].state = state).await;
    }
    assert_flow_opens(&ring, "trip").await;
}

#[tokio::test]
async fn a_relay_gets_new_addresses_one_link_per_version_or_from_a_fetched_file() {
    let mut ring = Ring::start().await;
    let readdress_links = |indices: std::ops::Range<usize>| {
        move |network: &mut Network| {
            for link in &mut network.links[indices] {
                link.addresses = Some([create_loopback_address(), create_loopback_address()]);
            }
        }
    };
    assert_refused(&ring, r#"cannot reach relay "r1""#, readdress_links(0..2)).await;
    for index in 0..2 {
        publish_change(&ring, readdress_links(index..index + 1)).await;
        ring.wait_until_ready(1).await;
    }
    ring.relays[1] = None;
    publish_change(&ring, readdress_links(0..2)).await;
    let mut fetch = ring.create_client_command(0, "fetch");
    fetch.arg(&ring.deployment.network_file);
    assert_eq!(run_in_background(fetch).await.exit_code, 0);
    ring.restart_relay(1);
    assert_flow_opens(&ring, "trip").await;
}

#[tokio::test]
async fn a_refused_version_fails_the_dry_run_and_no_host_runs_it() {
    let mut ring = Ring::start().await;
    assert_flow_opens(&ring, "trip").await;
    let break_network = |network: &mut Network| {
        let schedule = Schedule { cell_bytes: 192, period_us: 20_000, cells_per_slot: 1 };
        network.links.iter_mut().for_each(|link| link.schedules = [schedule; 2]);
        network.add_endpoint("added", &[RelayId(0)]).unwrap();
    };
    assert_eq!(try_change(&ring, "publish --dry-run", |_| {}).await.exit_code, 0);
    let result = try_change(&ring, "publish --dry-run", break_network).await;
    assert!(result.exit_code == 2 && result.stderr.contains("would not fit"), "{result:?}");
    let refused_file = ring.directory.path().join("next.toml");
    let accepted = flatwire_setup::read_accepted_version(&refused_file).unwrap();
    assert_eq!(accepted.get_network(), ring.deployment.network.get_network());

    // r0 and the planner keep their disks; r2 has an empty one, and learns from its neighbors.
    fs::copy(refused_file, &ring.deployment.network_file).unwrap();
    ring.relays[2] = None;
    fs::remove_dir_all(&ring.deployment.relays[2].config.node.state_directory).unwrap();
    ring.restart_relay(0);
    ring.restart_relay(2);
    ring.restart_planner();
    for relay in [0, 2] {
        wait_for_status(&ring, relay, &["ready", "network: version 1"]).await;
    }
    assert_flow_opens(&ring, "trip").await;

    let mut fetch = ring.create_client_command(2, "fetch");
    fetch.arg(&ring.deployment.network_file);
    assert_eq!(run_in_background(fetch).await.exit_code, 0);
    let fetched = SignedNetwork::read(&ring.deployment.network_file).unwrap();
    assert!(fetched.get_commit_proof().is_some());
    assert_eq!(fetched.get_network(), ring.deployment.network.get_network());
}

#[tokio::test]
async fn nodes_with_a_rotated_key_and_an_empty_disk_catch_up() {
    for is_old_key_deleted in [true, false] {
        let mut ring = start_with_three_planners().await;
        assert_flow_opens(&ring, "trip").await;
        let nodes =
            [&ring.deployment.relays[1].config.node, &ring.deployment.planners[1].config.node]
                .map(Clone::clone);
        publish_change(&ring, |network| {
            network.relays[1].public_key = create_key(&nodes[0]);
            network.planners[1].public_key = create_key(&nodes[1]);
        })
        .await;
        (ring.relays[1], ring.planners[1]) = (None, None);
        for node in &nodes {
            fs::remove_dir_all(&node.state_directory).unwrap();
            if is_old_key_deleted {
                fs::remove_file(node.key_directory.join("node.key")).unwrap();
            }
        }
        ring.restart_relay(1);
        ring.restart_planner_at(1, "");
        wait_for_status(
            &ring,
            1,
            &[
                "r1: ready; its links can reveal its load uptime",
                "network: version 2",
                "p1 follower",
            ],
        )
        .await;
        ring.planners[0] = None;
        assert_flow_opens(&ring, "second").await;
    }
}

#[tokio::test]
async fn a_planner_with_a_flipped_bit_copies_the_ledger_from_the_others() {
    const NAME: &str = "feeder-7-trip";
    let mut ring = start_with_three_planners().await;
    assert_flow_opens(&ring, NAME).await;
    assert_flow_opens(&ring, "later").await;
    let management = ring.create_management_client(0);
    let wait_for_flows = async || {
        retry_until_ok(async || match management.get_planner_status("p1").await {
            Ok(status) if status.is_trusted && status.flow_count == 2 => Ok(()),
            result => Err(result),
        })
        .await
    };
    wait_for_flows().await;
    ring.planners[1] = None;
    let directory = ring.deployment.planners[1].config.node.state_directory.clone();
    let mut bytes = fs::read(directory.join("ledger.redb")).unwrap();
    for offset in 0..bytes.len() {
        bytes[offset] ^= u8::from(bytes[offset..].starts_with(NAME.as_bytes()));
    }
    fs::write(directory.join("ledger.redb"), bytes).unwrap();
    ring.restart_planner_at(1, "");
    wait_for_flows().await;
    assert!(directory.join("ledger.redb.damaged").exists());
    let (backup, _) =
        retry_until_ok(async || flatwire_planner::Backup::fetch_from_planner(&directory)).await;
    assert!(backup.to_bytes().windows(NAME.len()).any(|window| window == NAME.as_bytes()));
}

#[tokio::test]
async fn status_names_a_planner_or_neighbor_of_another_release() {
    let mut ring = Ring::start().await;
    (ring.planners[0], ring.relays[1]) = (None, None);
    let socket_file = &ring.deployment.planners[0].config.relay_socket;
    let mut planner = std::os::unix::net::UnixStream::connect(socket_file).unwrap();
    std::io::Write::write_all(&mut planner, &[3, 0]).unwrap();
    // The keys of another release make its cells look random.
    let [local, peer] = ring.deployment.network.get_network().links[0].addresses.unwrap();
    let neighbor = std::net::UdpSocket::bind(peer).unwrap();
    tokio::spawn(async move {
        loop {
            let _ = neighbor.send_to(&[7; 1_400], local);
            tokio::time::sleep(Duration::from_millis(4)).await;
        }
    });
    let expected = [
        "planner socket: release mismatch: the planner runs release 0.9.0 or earlier",
        "handshake with r1: no cell authenticates: release mismatch",
    ];
    wait_for_status(&ring, 0, &expected).await;
}

#[tokio::test]
async fn publish_fails_and_names_a_changed_link_that_stays_down() {
    let ring = Ring::start().await;
    // r2 cannot bind its new address, so the link between r1 and r2 cannot return.
    let occupant = std::net::UdpSocket::bind(create_loopback_address()).unwrap();
    let file = write_next_version(&ring, |network| {
        network.links[1].addresses.as_mut().unwrap()[1] = occupant.local_addr().unwrap();
    })
    .await;
    let result = retry_until_ok(async || {
        let result = run_with_file(&ring, 2, "publish --wait-s 4", &file).await;
        // After a host stall, the version is refused while another link is out of service.
        if result.exit_code == 2 { Err(result) } else { Ok(result) }
    })
    .await;
    assert!(result.exit_code == 1 && result.stdout.contains("the cause:\n  r1>r2\n"), "{result:?}");
    let result = run_with_file(&ring, 2, "publish --wait-s 2", &file).await;
    assert_ne!(result.exit_code, 0, "the repeated command skipped the link: {result:?}");
    drop(occupant);
    retry_until_ok(async || {
        let result = run_with_file(&ring, 2, "publish", &file).await;
        if result.exit_code == 0 { Ok(()) } else { Err(result) }
    })
    .await;
    let record = std::fs::read_to_string(file.with_extension("changed-links.json")).unwrap();
    assert!(record.contains(r#""links":{}"#), "{record}");
}
