//! Restores, and nodes that have missed a change of keys, on real processes.

mod ring;

use std::fs;

use flatwire_config::{KeyKind, SecretKey, SignedNetwork};
use flatwire_model::{AdminState, Network, RelayId};
use ring::updates::*;
use ring::*;

async fn run_planner_command(ring: &Ring, arguments: &str) {
    retry_until_ok(async || {
        let result = run_in_background(ring.create_planner_command(0, arguments)).await;
        if result.exit_code == 0 { Ok(()) } else { Err(result) }
    })
    .await;
}

fn wipe_planner(ring: &mut Ring, index: usize) {
    ring.planners[index] = None;
    fs::remove_dir_all(&ring.deployment.planners[index].config.node.state_directory).unwrap();
}

async fn wait_for_network(ring: &Ring, relay: usize, is_expected: impl Fn(&Network) -> bool) {
    let client = ring.create_management_client(relay);
    retry_until_ok(async || match client.get_network().await {
        Ok(network) if is_expected(&network) => Ok(()),
        result => Err(result.map(|network| network.version)),
    })
    .await;
}

async fn wait_for_ledger_version(ring: &Ring, version: u64) {
    let client = ring.create_management_client(0);
    retry_until_ok(async || {
        match client.get_update_progress().await.map(|progress| progress.version) {
            Ok(actual) if actual == version => Ok(()),
            result => Err(result),
        }
    })
    .await;
}

async fn fetch_network_file(ring: &Ring, relay: usize) -> CommandResult {
    let mut command = ring.create_client_command(relay, "fetch");
    command.arg(&ring.deployment.network_file);
    run_in_background(command).await
}

async fn start_with_planners(planner_count: u16) -> Ring {
    let mut network = create_network();
    for index in 1..planner_count {
        network.add_planner(&format!("p{index}"), RelayId(index)).unwrap();
    }
    Ring::start_with(network, |_, _| {}).await
}

fn add_endpoint(name: &str) -> impl FnOnce(&mut Network) {
    move |network| _ = network.add_endpoint(name, &[RelayId(2)]).unwrap()
}

#[tokio::test]
async fn version_published_after_an_isolated_restore_replaces_the_lost_ones() {
    let mut ring = Ring::start().await;
    run_planner_command(&ring, "backup backup").await;
    publish_change(&ring, add_endpoint("lost-2")).await;
    ring.relays[3] = None;
    publish_change(&ring, add_endpoint("lost-3")).await;
    ring.relays.fill_with(|| None);
    wipe_planner(&mut ring, 0);
    fs::remove_dir_all(&ring.deployment.relays[0].config.node.state_directory).unwrap();
    run_planner_command(&ring, "restore backup").await;
    ring.restart_relay(0);
    ring.restart_planner();
    wait_for_ledger_version(&ring, 1).await;
    let published =
        SignedNetwork::read(&write_next_version(&ring, add_endpoint("new")).await).unwrap();
    let client = ring.create_management_client(0);
    retry_until_ok(async || client.publish_network(&published, false).await).await;

    (1..4).for_each(|relay| ring.restart_relay(relay));
    for relay in 0..4 {
        wait_for_network(&ring, relay, |network| *network == **published.get_network()).await;
        ring.wait_until_ready(relay).await;
    }
}

#[tokio::test]
async fn init_is_refused_once_a_version_was_committed_and_restore_ignores_an_unpublished_file() {
    let mut ring = Ring::start().await;
    run_planner_command(&ring, "backup backup").await;
    let client = ring.create_management_client(0);
    retry_until_ok(async || client.fetch_committed_network().await).await;
    fs::copy(
        write_next_version(&ring, add_endpoint("refused")).await,
        &ring.deployment.network_file,
    )
    .unwrap();
    wipe_planner(&mut ring, 0);
    let result = run_in_background(ring.create_planner_command(0, "init")).await;
    assert!(result.exit_code == 2 && result.stderr.contains("planner restore"), "{result:?}");

    // No leader confirms the relay's version, so it must not replace the later file.
    assert_eq!(fetch_network_file(&ring, 0).await.exit_code, 2);
    assert_eq!(
        SignedNetwork::read(&ring.deployment.network_file).unwrap().get_network().version,
        2
    );

    ring.relays[0] = None;
    run_planner_command(&ring, "restore backup").await;
    ring.restart_relay(0);
    ring.restart_planner();
    wait_for_ledger_version(&ring, 1).await;
}

#[tokio::test]
async fn restore_commits_a_file_that_replaces_lost_planners_and_later_follows_the_relays_voters() {
    let mut ring = start_with_planners(3).await;
    run_planner_command(&ring, "backup backup").await;
    let key = create_key(&ring.deployment.planners[1].config.node);
    let next = write_next_version(&ring, |network| {
        network.planners[1..].iter_mut().for_each(|planner| planner.state = AdminState::Removed);
        let successor = network.add_planner("successor", RelayId(1)).unwrap();
        network.planners[successor.to_index()].public_key = key;
    });
    fs::copy(next.await, &ring.deployment.network_file).unwrap();
    let config_file = &ring.deployment.planners[1].config_file;
    fs::write(
        config_file,
        fs::read_to_string(config_file).unwrap().replace("\"p1\"", "\"successor\""),
    )
    .unwrap();
    wipe_planner(&mut ring, 2);
    for is_relay_running in [true, false] {
        (0..2).for_each(|index| wipe_planner(&mut ring, index));
        let installed = fs::read(&ring.deployment.network_file).unwrap();
        if !is_relay_running {
            ring.relays[0] = None;
            ring.deployment.network.write(&ring.deployment.network_file).unwrap();
        }
        run_planner_command(&ring, "restore backup").await;
        fs::write(&ring.deployment.network_file, installed).unwrap();
        ring.restart_relay(0);
        (0..2).for_each(|index| ring.restart_planner_at(index, ""));
        wait_for_ledger_version(&ring, 2).await;
    }
}

#[tokio::test]
async fn nodes_that_missed_an_authority_rotation_catch_up() {
    let mut ring = start_with_planners(3).await;
    let client = ring.create_management_client(3);
    retry_until_ok(async || client.fetch_committed_network().await).await;
    (ring.planners[1], ring.relays[3]) = (None, None);
    wait_for_ledger_version(&ring, 1).await;
    let key_file = ring.directory.path().join("next-authority.key");
    let key = SecretKey::create(&key_file, KeyKind::Authority).unwrap().to_public_key();
    publish_change(&ring, |network| network.authority_keys.push(key)).await;
    ring.deployment.authority_key_file = key_file;
    publish_change(&ring, |network| network.authority_keys = vec![key]).await;

    ring.restart_planner_at(1, "");
    let client = ring.create_management_client(0);
    let stored_file = ring.deployment.planners[1].config.node.state_directory.join("network.toml");
    let has_stored =
        || SignedNetwork::read(&stored_file).is_ok_and(|stored| stored.get_network().version == 3);
    retry_until_ok(async || match client.get_planner_status("p1").await {
        Ok(status) if status.is_trusted && has_stored() => Ok(()),
        result => Err(result),
    })
    .await;
    assert_ne!(fetch_network_file(&ring, 0).await.exit_code, 2);
    ring.restart_relay(3);
    wait_for_version(&ring, 3, 3).await;
}

#[tokio::test]
async fn restore_with_an_old_file_that_changes_the_planners_keeps_the_later_versions() {
    let mut ring = Ring::start().await;
    run_planner_command(&ring, "backup backup").await;
    let key = create_key(&ring.deployment.planners[0].config.node);
    let rotate_key = |network: &mut Network| network.planners[0].public_key = key;
    let old_file = fs::read(write_next_version(&ring, rotate_key).await).unwrap();
    publish_change(&ring, rotate_key).await;
    publish_change(&ring, add_endpoint("later")).await;
    wait_for_version(&ring, 0, 3).await;
    wipe_planner(&mut ring, 0);
    ring.relays[0] = None;
    fs::write(&ring.deployment.network_file, old_file).unwrap();
    run_planner_command(&ring, "restore backup").await;
    ring.restart_relay(0);
    ring.restart_planner();
    wait_for_ledger_version(&ring, 3).await;
    wait_for_network(&ring, 2, |network| network.find_endpoint("later").is_some()).await;
}
