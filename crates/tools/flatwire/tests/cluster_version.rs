//! Finalizing an upgrade, and the pre-shared keys that this permits, on real processes of this release.
//! `.ci/suites/upgrades.sh` runs two releases together.

mod ring;

use std::fs;

use flatwire_config::{KeyKind, SecretKey, SignedNetwork, UpdateError};
use flatwire_model::{ClusterVersion, PreSharedKeyId};
use ring::checks::{assert_flow_opens, wait_for_status};
use ring::traffic::Traffic;
use ring::updates::*;
use ring::*;

async fn run_finalize(ring: &Ring, arguments: &str) -> CommandResult {
    let file = ring.directory.path().join("next.toml");
    let mut command = ring.create_client_command(0, &format!("upgrade finalize{arguments}"));
    command
        .arg("--authority-key")
        .arg(&ring.deployment.authority_key_file)
        .arg("--network-file")
        .arg(file);
    run_in_background(command).await
}

/// Waits until the latest handshake of each link of `relay`, in port order, has `expected`.
async fn wait_for_handshakes(
    ring: &Ring,
    relay: usize,
    expected: [(ClusterVersion, Option<PreSharedKeyId>); 2],
) {
    retry_until_ok(async || {
        let status = ring.create_management_client(relay).get_status().await.map_err(|_| None)?;
        let suites = status.links.iter().flat_map(|link| link.handshake);
        let suites =
            Vec::from_iter(suites.map(|suite| (suite.cluster_version, suite.pre_shared_key)));
        if suites == expected && status.has_all_links_in_service() {
            Ok(())
        } else {
            Err(Some(suites))
        }
    })
    .await
}

/// Creates a key for the link between r0 and r1 in the key directory of r0.
fn create_link_key(ring: &Ring, file_name: &str) -> PreSharedKeyId {
    let file = ring.deployment.relays[0].config.node.key_directory.join(file_name);
    let result =
        run_command(create_command().args(["key", "pre-shared"]).arg(file).args(["r1", "r0"]), "");
    result.stdout.trim().parse().unwrap()
}

fn copy_link_key(ring: &Ring, file_name: &str) {
    let [source, target] =
        [0, 1].map(|relay| ring.deployment.relays[relay].config.node.key_directory.join(file_name));
    fs::copy(source, target).unwrap();
}

#[tokio::test]
async fn finalization_needs_every_node_and_reaches_those_that_missed_it() {
    let mut network = create_network();
    network.cluster_version = ClusterVersion::V1;
    let mut ring = Ring::start_with(network, |_, _| {}).await;
    fs::copy(&ring.deployment.network_file, ring.directory.path().join("next.toml")).unwrap();
    let traffic = Traffic::start(&ring).await;
    wait_for_status(&ring, 0, &["(cluster versions 1 to 5); cluster version 1 is in effect"]).await;
    let status =
        retry_until_ok(async || ring.create_management_client(0).get_relay_status("r1").await)
            .await;
    assert!(
        status.links[0].handshake.is_some(),
        "a field of version 2 is missing between two relays that have it"
    );

    let key = SecretKey::read(&ring.deployment.authority_key_file, KeyKind::Authority).unwrap();
    let mut gated = ring.create_management_client(0).get_network().await.unwrap();
    gated.links[0].pre_shared_key = Some(PreSharedKeyId([1; 8]));
    assert_eq!(
        SignedNetwork::sign(&gated, &key).err(),
        Some(UpdateError::GatedSetting(ClusterVersion::V1))
    );

    ring.relays[1] = None;
    let result = run_finalize(&ring, "").await;
    assert!(
        result.exit_code == 2 && result.stderr.contains("relay \"r1\" does not answer"),
        "{result:?}"
    );
    retry_until_ok(async || {
        let result = run_finalize(&ring, " --force").await;
        if result.exit_code == 0 { Ok(()) } else { Err(result) }
    })
    .await;
    ring.restart_relay(1);
    wait_for_version(&ring, 1, 2).await;
    for relay in 0..4 {
        wait_for_handshakes(&ring, relay, [(ClusterVersion::LATEST, None); 2]).await;
    }
    traffic.check_history().await;
    // The planner starts from its installed file, of cluster version 1.
    ring.planners[0] = None;
    fs::remove_file(ring.deployment.planners[0].config.node.state_directory.join("network.toml"))
        .unwrap();
    ring.restart_planner();
    assert_flow_opens(&ring, "finalized").await;
    assert_refused(&ring, "is never lowered", |network| {
        network.cluster_version = ClusterVersion::V1
    })
    .await;

    // This is how a planner of release 0.10.0 connects.
    let mut planner =
        std::os::unix::net::UnixStream::connect(&ring.deployment.planners[0].config.relay_socket)
            .unwrap();
    std::io::Write::write_all(&mut planner, &[8, 0]).unwrap();
    wait_for_status(
        &ring,
        0,
        &["planner socket: release mismatch: the planner offers cluster version 1"],
    )
    .await;
}

#[tokio::test]
async fn revert_plan_accepts_the_versions_of_the_previous_release_and_names_its_unknown_keys() {
    for (version, expects_key) in [(ClusterVersion::V2, true), (ClusterVersion::V5, false)] {
        let mut network = create_network();
        network.cluster_version = version;
        let ring = Ring::start_with(network, |_, _| {}).await;
        let output = retry_until_ok(async || {
            let command = ring.create_client_command(0, "upgrade plan --revert");
            let result = run_in_background(command).await;
            if result.exit_code == 0 { Ok(result.stdout) } else { Err(result) }
        })
        .await;
        assert_eq!(output.contains("`padding.max_frame_count` in relay.toml"), expects_key);
    }
}

#[tokio::test]
async fn pre_shared_key_is_added_rotated_and_required() {
    let mut ring = Ring::start().await;
    let traffic = Traffic::start(&ring).await;
    for file_name in ["first.psk", "second.psk"] {
        let id = Some(create_link_key(&ring, file_name));
        let expected = "relay \"r1\" is running and lacks the pre-shared key";
        assert_refused(&ring, expected, |network| network.links[0].pre_shared_key = id).await;
        copy_link_key(&ring, file_name);
        publish_change(&ring, |network| network.links[0].pre_shared_key = id).await;
        for relay in [0, 1] {
            wait_for_handshakes(
                &ring,
                relay,
                [(ClusterVersion::LATEST, id), (ClusterVersion::LATEST, None)],
            )
            .await;
        }
    }
    assert_refused(&ring, "removes the pre-shared key of link r0>r1", |network| {
        network.links[0].pre_shared_key = None
    })
    .await;
    traffic.check_history().await;

    for file_name in ["first.psk", "second.psk"] {
        fs::remove_file(ring.deployment.relays[1].config.node.key_directory.join(file_name))
            .unwrap();
    }
    ring.restart_relay(1);
    wait_for_status(&ring, 1, &["fault: pre-shared key with r0", "r0 Connecting"]).await;
    copy_link_key(&ring, "second.psk");
    ring.wait_until_ready(1).await;
}

#[tokio::test]
async fn silent_relay_with_links_in_service_is_not_taken_for_stopped() {
    let ring = Ring::start().await;
    let id = Some(create_link_key(&ring, "first.psk"));
    // This stops only the event loop of r1, whose pacer keeps the links in service.
    let event_loop = nix::unistd::Pid::from_raw(ring.relays[1].as_ref().unwrap().0.id() as i32);
    nix::sys::ptrace::seize(event_loop, nix::sys::ptrace::Options::empty()).unwrap();
    nix::sys::ptrace::interrupt(event_loop).unwrap();
    nix::sys::wait::waitpid(event_loop, Some(nix::sys::wait::WaitPidFlag::__WALL)).unwrap();
    let command = "publish --dry-run --timeout-s 60";
    let result = try_change(&ring, command, |network| network.links[0].pre_shared_key = id).await;
    // After a host stall, the links stay out of service without the event loop.
    let status = ring.create_management_client(2).get_status().await.unwrap();
    nix::sys::ptrace::detach(event_loop, None).unwrap();
    let has_stalled = !status.control.down_links.is_empty() || count_skipped_slots(&ring).await > 0;
    let is_refused = result.exit_code == 2 && result.stderr.contains("\"r1\" has links in service");
    assert!(is_refused || has_stalled, "{result:?}");
}
