//! Restores, and nodes that have missed a change of keys, on real processes.

mod ring;

use std::fs;
use std::path::{Path, PathBuf};

use flatwire_config::{KeyKind, SecretKey, SignedNetwork, write_deployment};
use flatwire_model::{AdminState, Network, RelayId};
use ring::checks::*;
use ring::traffic::Traffic;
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

async fn wait_for_removal(sender: &flatwire_client::Client, name: &str) {
    retry_until_ok(async || match sender.attach_flow(name).await.map(drop) {
        Err(flatwire_client::OperationError::NotFound) => Ok(()),
        result => Err(result),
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

fn rename_to_successor(ring: &Ring, index: usize) {
    let planner = &ring.deployment.planners[index];
    replace_string(&planner.config_file, &planner.config.node.name, "successor");
}

fn replace_string(toml_file: &Path, old: &str, new: &str) {
    let text = fs::read_to_string(toml_file).unwrap();
    fs::write(toml_file, text.replace(&format!("{old:?}"), &format!("{new:?}"))).unwrap();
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
    rename_to_successor(&ring, 1);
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
    // Like a file of release 0.6.0, the next one has no delegation.
    fs::remove_file(ring.directory.path().join("next.toml")).unwrap();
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

    ring.relays[3] = None;
    let relay = &ring.deployment.relays[3];
    fs::remove_dir_all(&relay.config.node.state_directory).unwrap();
    let old_key = relay.config.node.authority_keys[0];
    replace_string(&relay.config_file, &old_key.to_string(), &key.to_string());
    ring.restart_relay(3);
    ring.wait_until_ready(3).await;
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

#[tokio::test]
async fn planner_on_a_new_host_replaces_a_lost_one_and_votes() {
    for is_another_restarted in [false, true] {
        let mut ring = start_with_planners(3).await;
        let traffic = Traffic::start(&ring).await;
        wait_for_voters(&ring, &["planner", "p1", "p2"]).await;
        wipe_planner(&mut ring, 2);
        if is_another_restarted {
            (0..2).for_each(|index| ring.restart_planner_at(index, "--lost-planner p2"));
        }
        wait_for_ledger_version(&ring, 1).await;
        let node = &ring.deployment.planners[2].config.node;
        fs::remove_file(node.key_directory.join("node.key")).unwrap();
        publish_change(&ring, |network| {
            network.planners[2].state = AdminState::Removed;
            let successor = network.add_planner("successor", RelayId(2)).unwrap();
            network.planners[successor.to_index()].public_key = create_key(node);
        })
        .await;
        fs::copy(ring.directory.path().join("next.toml"), &node.network_file).unwrap();
        rename_to_successor(&ring, 2);
        ring.restart_planner_at(2, "");
        wait_for_voters(&ring, &["planner", "p1", "successor"]).await;
        ring.planners[0] = None;
        traffic.check_history().await;
        assert_flow_opens(&ring, "later").await;
        assert_eq!(list_flow_names(&ring.connect_sender("scada").await).await, ["trip", "later"]);
    }
}

#[tokio::test]
async fn planner_with_only_the_key_of_its_network_file_waits_for_its_outdated_relay() {
    let mut ring = start_with_planners(3).await;
    wait_for_voters(&ring, &["planner", "p1", "p2"]).await;
    wipe_planner(&mut ring, 2);
    let node = &ring.deployment.planners[2].config.node;
    fs::remove_file(node.key_directory.join("node.key")).unwrap();
    let key = create_key(node);
    let replace_key = |network: &mut Network| network.planners[2].public_key = key;
    fs::copy(write_next_version(&ring, replace_key).await, &node.network_file).unwrap();
    let state_directory = node.state_directory.clone();
    ring.restart_planner_at(2, "");
    // The planner stores the relay's version, which lists the previous key.
    retry_until_ok(async || fs::metadata(state_directory.join("network.toml"))).await;
    wait_for_ledger_version(&ring, 1).await;
    publish_change(&ring, replace_key).await;
    wait_for_voters(&ring, &["planner", "p1", "p2"]).await;
}

/// Waits until each of the planners `names` is trusted, and has exactly them as its voters.
async fn wait_for_voters(ring: &Ring, names: &[&str]) {
    let client = ring.create_management_client(0);
    for name in names {
        retry_until_ok(async || {
            let (network, status) =
                (client.get_network().await?, client.get_planner_status(name).await?);
            let voters = status.voters.iter().map(|id| &network.planners[id.to_index()].name);
            anyhow::ensure!(status.is_trusted && voters.eq(names), "{name}: {status:?}");
            Ok(())
        })
        .await;
    }
}

#[tokio::test]
async fn sole_planner_moves_by_a_restore_and_then_grows_to_three() {
    let mut ring = Ring::start_with(create_network(), |_, config| {
        config.api.planner_socket = Some(config.api.socket.with_file_name("planner.sock"));
    })
    .await;
    let traffic = Traffic::start(&ring).await;
    run_planner_command(&ring, "backup backup").await;
    wipe_planner(&mut ring, 0);
    let install_version = |ring: &mut Ring, network: &Network| {
        ring.deployment =
            write_deployment(network, ring.directory.path(), |_, _| {}, |_, _| {}).unwrap();
    };
    let mut network = Network::clone(ring.deployment.network.get_network());
    (network.version, network.planners[0].relay) = (2, RelayId(3));
    install_version(&mut ring, &network);
    run_planner_command(&ring, "restore backup").await;
    ring.restart_planner();
    wait_for_ledger_version(&ring, 2).await;
    restart_with_copies(&mut ring, 1, |file, copy| _ = fs::copy(file, copy).unwrap());
    wait_for_ledger_version(&ring, 2).await;

    network.version = 3;
    for index in 1..3 {
        network.add_planner(&format!("p{index}"), RelayId(index)).unwrap();
        ring.planners.push(None);
    }
    install_version(&mut ring, &network);
    publish_change(&ring, |network| network.clone_from(ring.deployment.network.get_network()))
        .await;
    (1..3).for_each(|index| ring.restart_planner_at(index, ""));
    wait_for_voters(&ring, &["planner", "p1", "p2"]).await;
    ring.planners[0] = None;
    traffic.check_history().await;
    assert_flow_opens(&ring, "later").await;

    // A ledger from before the growth differs from the group's, and is replaced.
    restart_with_copies(&mut ring, 1, |file, copy| fs::rename(copy, file).unwrap());
    let directory = &ring.deployment.planners[0].config.node.state_directory;
    retry_until_ok(async || fs::metadata(directory.join("ledger.redb.damaged"))).await;
    wait_for_voters(&ring, &["planner", "p1", "p2"]).await;
    assert_eq!(list_flow_names(&ring.connect_sender("scada").await).await, ["trip", "later"]);
}

#[tokio::test]
async fn sole_planner_with_a_damaged_ledger_is_restored() {
    let mut ring = Ring::start().await;
    let traffic = Traffic::start(&ring).await;
    run_planner_command(&ring, "backup backup").await;
    ring.planners[0] = None;
    let directory = ring.deployment.planners[0].config.node.state_directory.clone();
    fs::write(directory.join("ledger.redb"), [7; 4_096]).unwrap();
    ring.restart_planner();
    retry_until_ok(async || fs::metadata(directory.join("ledger.redb.damaged"))).await;
    wait_for_status(&ring, 0, &["planner restore"]).await;
    retry_until_ok(async || fs::metadata(directory.join("ledger.redb"))).await;
    ring.planners[0] = None;
    fs::remove_file(directory.join("ledger.redb")).unwrap();
    run_planner_command(&ring, "restore backup").await;
    ring.restart_planner();
    wait_for_ledger_version(&ring, 1).await;
    traffic.check_history().await;
    assert_eq!(list_flow_names(&ring.connect_sender("scada").await).await, ["trip"]);
}

#[tokio::test]
async fn ledger_without_a_backup_closes_the_flows_and_admits_new_ones() {
    for arguments in ["restore --empty", "init"] {
        let mut ring = Ring::start().await;
        let sender = ring.connect_sender("breaker").await;
        open_flow(&sender, "lost", create_flow_options(&["scada"])).await;
        wipe_planner(&mut ring, 0);
        ring.relays[0] = None;
        run_planner_command(&ring, arguments).await;
        ring.restart_relay(0);
        ring.restart_planner();
        wait_for_removal(&sender, "lost").await;
        assert!(list_flow_names(&sender).await.is_empty());
        assert_flow_opens(&ring, "new").await;
    }
}

#[tokio::test]
async fn second_restore_with_a_stopped_relay_replaces_the_planners() {
    let mut ring = start_with_planners(3).await;
    run_planner_command(&ring, "backup backup").await;
    (0..3).for_each(|index| wipe_planner(&mut ring, index));
    run_planner_command(&ring, "restore backup").await;
    (0..3).for_each(|index| ring.restart_planner_at(index, ""));
    wait_for_voters(&ring, &["planner", "p1", "p2"]).await;
    wait_for_ledger_version(&ring, 1).await;
    // This version has a higher rank than the backup's.
    publish_change(&ring, add_endpoint("later")).await;
    wait_for_version(&ring, 0, 2).await;

    (0..3).for_each(|index| wipe_planner(&mut ring, index));
    let next = write_next_version(&ring, |network| {
        for (planner, files) in network.planners.iter_mut().zip(&ring.deployment.planners) {
            fs::remove_file(files.config.node.key_directory.join("node.key")).unwrap();
            planner.public_key = create_key(&files.config.node);
        }
    });
    fs::copy(next.await, &ring.deployment.network_file).unwrap();
    ring.relays[0] = None;
    run_planner_command(&ring, "restore backup").await;
    ring.restart_relay(0);
    ring.restart_planner();
    for index in 1..3 {
        wait_for_version(&ring, index, 3).await;
        ring.restart_planner_at(index, "");
    }
    wait_for_ledger_version(&ring, 3).await;
    assert_flow_opens(&ring, "trip").await;
}

#[tokio::test]
async fn absent_relay_and_old_backup_follow_an_authority_rotation_without_a_fetch() {
    let mut ring = Ring::start().await;
    run_planner_command(&ring, "backup backup").await;
    ring.relays[3] = None;
    let key_file = ring.directory.path().join("next-authority.key");
    let key = SecretKey::create(&key_file, KeyKind::Authority).unwrap().to_public_key();
    publish_change(&ring, |network| network.authority_keys.push(key)).await;
    ring.deployment.authority_key_file = key_file;
    publish_change(&ring, |network| network.authority_keys = vec![key]).await;

    ring.restart_relay(3);
    wait_for_version(&ring, 3, 3).await;
    wipe_planner(&mut ring, 0);
    run_planner_command(&ring, "restore backup").await;
    ring.restart_planner();
    wait_for_ledger_version(&ring, 3).await;
    assert_flow_opens(&ring, "later").await;
}

/// Restarts the first `planner_count` planners together. Meanwhile, `copy_file` gets the path of each
/// one's ledger, and one for a copy.
fn restart_with_copies(ring: &mut Ring, planner_count: usize, copy_file: fn(PathBuf, PathBuf)) {
    ring.planners[..planner_count].fill_with(|| None);
    for index in 0..planner_count {
        let directory = &ring.deployment.planners[index].config.node.state_directory;
        copy_file(directory.join("ledger.redb"), directory.join("ledger.copy"));
        ring.restart_planner_at(index, "");
    }
}

#[tokio::test]
async fn rollback_of_every_disk_reuses_no_identifier_and_closes_the_lost_flow() {
    for planner_count in [1, 3] {
        let mut network = create_network();
        for index in 1..planner_count {
            network.add_planner(&format!("p{index}"), RelayId(0)).unwrap();
        }
        network.add_endpoint("local", &[RelayId(0)]).unwrap();
        let mut ring = Ring::start_with(network, |_, _| {}).await;
        let sender = ring.connect_sender("breaker").await;
        open_flow(&sender, "kept", create_flow_options(&["meter"])).await;
        restart_with_copies(&mut ring, planner_count, |file, copy| {
            _ = fs::copy(file, copy).unwrap()
        });
        let lost =
            open_flow(&sender, "lost", create_flow_options(&["meter"])).await.get_info().flow;

        // Only r2 knows of the lost entries.
        ring.relays[2].as_ref().unwrap().pause();
        ring.planners.fill_with(|| None);
        [0, 1, 3].into_iter().for_each(|index| ring.restart_relay(index));
        restart_with_copies(&mut ring, planner_count, |file, copy| fs::rename(copy, file).unwrap());
        let scada = ring.connect_sender("scada").await;
        let new = open_flow(&scada, "new", create_flow_options(&["local"])).await;
        assert!(new.get_info().flow > lost);

        ring.relays[2].as_ref().unwrap().send_signal(nix::sys::signal::Signal::SIGCONT);
        wait_for_removal(&sender, "lost").await;
        assert_eq!(list_flow_names(&sender).await, ["kept"]);
        assert_eq!(list_flow_names(&scada).await, ["new"]);
    }
}

#[tokio::test]
async fn lost_planner_may_be_one_that_only_the_relays_version_lists() {
    let mut ring = Ring::start().await;
    publish_change(&ring, |network| {
        let id = network.add_planner("second", RelayId(1)).unwrap();
        let key = flatwire_config::SecretKey::generate(flatwire_config::KeyKind::Node);
        network.planners[id.to_index()].public_key = key.to_public_key();
    })
    .await;
    ring.planners[0] = None;
    let state_directory = &ring.deployment.planners[0].config.node.state_directory;
    std::fs::remove_file(state_directory.join("network.toml")).unwrap();
    ring.restart_planner_at(0, "--lost-planner second");
    assert_flow_opens(&ring, "after").await;
}
