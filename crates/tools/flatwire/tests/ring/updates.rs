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
    SignedNetwork::sign(&network, &key).unwrap().write(&file).unwrap();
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

async fn run_with_file(ring: &Ring, relay: usize, arguments: &str, file: &Path) -> CommandResult {
    let mut command = ring.create_client_command(relay, arguments);
    command.arg(file);
    run_in_background(command).await
}

/// Returns whether a publication failed for a cause that a host stall gives, since that takes links and
/// planners out of service.
fn may_follow_stall(result: &CommandResult) -> bool {
    let causes = ["no planner leader answered", "lose their majority", "cannot reach relay"];
    result.exit_code == 2 && causes.iter().any(|cause| result.stderr.contains(cause))
}

/// Runs `flatwire publish FILE` at `relay`, and expects exit status 0.
pub(crate) async fn publish_file(ring: &Ring, relay: usize, file: &Path) {
    let result = retry_until_ok(async || {
        let result = run_with_file(ring, relay, "publish", file).await;
        if may_follow_stall(&result) { Err(result) } else { Ok(result) }
    })
    .await;
    assert_eq!(result.exit_code, 0, "{result:?}");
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
    retry_until_ok(async || {
        let result = run_with_file(ring, 2, "publish", &file).await;
        let is_expected = result.exit_code == 2 && result.stderr.contains(expected);
        assert!(is_expected || may_follow_stall(&result), "{result:?}");
        is_expected.then_some(()).ok_or(result)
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
