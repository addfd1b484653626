//! Signs and publishes the next network version of a [`Ring`].

use std::path::{Path, PathBuf};
use std::process::Command;

use flatwire_config::{KeyKind, SecretKey, SignedNetwork};
use flatwire_model::{Link, Network, PublicKey, RelayId};

use super::{CommandResult, Ring, create_loopback_address, retry_until_ok, run_command};

pub(crate) async fn run_in_background(mut command: Command) -> CommandResult {
    tokio::task::spawn_blocking(move || run_command(&mut command, "")).await.unwrap()
}

/// Signs the version in effect at r0 with `apply_change` applied, and returns its file.
pub(crate) async fn write_next_version(
    ring: &Ring,
    apply_change: impl FnOnce(&mut Network),
) -> PathBuf {
    let mut network = ring.create_management_client(0).get_network().await.unwrap();
    network.version += 1;
    apply_change(&mut network);
    let key = SecretKey::read(&ring.deployment.authority_key_file, KeyKind::Authority).unwrap();
    let file = ring.directory.path().join("next.toml");
    let previous = SignedNetwork::read(&file).unwrap_or_else(|_| ring.deployment.network.clone());
    previous.sign_successor(&network, &key).unwrap().write(&file).unwrap();
    file
}

/// Runs `flatwire COMMAND FILE` at r2, which has no planner.
pub(crate) async fn try_change(
    ring: &Ring,
    command: &str,
    apply_change: impl FnOnce(&mut Network),
) -> CommandResult {
    run_with_file(ring, 2, command, &write_next_version(ring, apply_change).await).await
}

pub(crate) async fn run_with_file(
    ring: &Ring,
    relay: usize,
    arguments: &str,
    file: &Path,
) -> CommandResult {
    let mut command = ring.create_client_command(relay, arguments);
    command.arg(file);
    run_in_background(command).await
}

/// Sums the slots that the running relays have skipped, which they do only after a host stall.
pub(crate) async fn count_skipped_slots(ring: &Ring) -> u64 {
    let mut slot_count = 0;
    for index in (0..ring.relays.len()).filter(|&index| ring.relays[index].is_some()) {
        if let Ok(status) = ring.create_management_client(index).get_status().await {
            slot_count +=
                status.links.iter().map(|link| link.statistics.skipped_slots).sum::<u64>();
        }
    }
    slot_count
}

/// Runs `flatwire publish FILE` at `relay`. It is repeated only after a measured stall, and a refusal
/// for links or planners that are out of service.
async fn assert_publication(
    ring: &Ring,
    relay: usize,
    file: &Path,
    is_expected: impl Fn(&CommandResult) -> bool,
) {
    let causes = ["no planner leader answered", "lose their majority", "cannot reach relay"];
    let mut previous_count = 0;
    retry_until_ok(async || {
        let result = run_with_file(ring, relay, "publish", file).await;
        if is_expected(&result) {
            return Ok(());
        }
        let slot_count = count_skipped_slots(ring).await;
        let has_stalled = std::mem::replace(&mut previous_count, slot_count) < slot_count;
        let has_stall_cause = causes.iter().any(|cause| result.stderr.contains(cause));
        assert!(has_stalled && has_stall_cause && result.exit_code == 2, "{result:?}");
        // Exceeds the longest hold-down of a link and the election after it.
        tokio::time::sleep(std::time::Duration::from_secs(3)).await;
        Err(result)
    })
    .await;
}

pub(crate) async fn publish_file(ring: &Ring, relay: usize, file: &Path) {
    assert_publication(ring, relay, file, |result| result.exit_code == 0).await;
}

pub(crate) async fn publish_change(ring: &Ring, apply_change: impl FnOnce(&mut Network)) {
    publish_file(ring, 2, &write_next_version(ring, apply_change).await).await;
}

pub(crate) async fn assert_refused(
    ring: &Ring,
    expected: &str,
    apply_change: impl FnOnce(&mut Network),
) {
    let file = write_next_version(ring, apply_change).await;
    assert_publication(ring, 2, &file, |result| {
        result.exit_code == 2 && result.stderr.contains(expected)
    })
    .await;
}

pub(crate) async fn wait_for_version(ring: &Ring, relay: usize, version: u64) {
    let client = ring.create_management_client(relay);
    retry_until_ok(async || match client.get_status().await {
        Ok(status) if status.network_version == version => Ok(()),
        result => Err(format!("{result:?}")),
    })
    .await;
}

pub(crate) fn add_link(network: &mut Network, relays: [u16; 2]) {
    let addresses = Some([create_loopback_address(), create_loopback_address()]);
    network
        .add_link(Link { relays: relays.map(RelayId), addresses, ..network.links[0].clone() })
        .unwrap();
}

pub(crate) fn create_key(node: &flatwire_config::NodeConfig) -> PublicKey {
    SecretKey::create(&node.key_directory.join("next.key"), KeyKind::Node).unwrap().to_public_key()
}
