//! Versions that take the `operator` role from a planner's proxy, or from everyone.

mod ring;

use flatwire_config::planner_socket::fetch_relay_version;
use flatwire_model::{Credential, NamePattern, Network, Principal, RelayId, Role, UnixAccount};
use flatwire_setup::read_fingerprint;
use ring::certificates::{Certificates, create_principal};
use ring::updates::{assert_refused, publish_change, try_change};
use ring::{Process, Ring, create_command, create_network, retry_until_ok};

/// A ring with `planner_count` planners, of which that at `r0` is behind a proxy with the first credential.
async fn start_ring(planner_count: u16) -> (Ring, Process, Certificates) {
    let certificates = Certificates::create(&["relay", "proxy", "alice"]);
    let mut network = create_network();
    for name in ["proxy", "alice"] {
        let fingerprint =
            read_fingerprint(&certificates.get_config(name).certificate_file).unwrap();
        let principal = Principal { role: Role::Operator, ..create_principal(name, "scada") };
        network.policy.credentials.push(Credential { fingerprint, principal });
    }
    for index in 1..planner_count {
        network.add_planner(&format!("planner-{index}"), RelayId(index)).unwrap();
    }
    let mut ring = Ring::start_with(network, |relay, config| {
        config.api.tls = (relay == RelayId(0)).then(|| certificates.get_config("relay"))
    })
    .await;
    let [relay, client] = ["relay", "proxy"].map(|name| certificates.get_config(name));
    let planner_socket = ring.directory.path().join("proxy-planner.sock");
    let mut command = create_command();
    flatwire_sys::supervision::deny_realtime_priority(&mut command);
    command.args(["proxy", &format!("--relay=tls://{}", relay.listen_address)]);
    command.arg("--relay-certificate").arg(relay.certificate_file);
    command.arg("--certificate").arg(client.certificate_file);
    command.arg("--private-key").arg(client.private_key_file);
    command.arg("--socket").arg(ring.directory.path().join("proxy.sock"));
    let proxy = Process(command.arg("--planner-socket").arg(&planner_socket).spawn().unwrap());
    retry_until_ok(async || fetch_relay_version(&planner_socket).await).await;
    let files = &ring.deployment.planners[0];
    let mut config = files.config.clone();
    config.relay_socket = planner_socket;
    flatwire_config::file::write_toml(&files.config_file, &config).unwrap();
    ring.restart_planner();
    wait_for_planner(&ring, true).await;
    (ring, proxy, certificates)
}

/// Waits until the planner at `r0` answers, or until its relay has no connection to it.
async fn wait_for_planner(ring: &Ring, is_connected: bool) {
    let client = ring.create_management_client(0);
    retry_until_ok(async || match client.get_planner_status("planner").await {
        result if result.is_ok() == is_connected => Ok(()),
        result => Err(format!("{result:?}")),
    })
    .await;
}

fn demote_proxy(network: &mut Network) {
    network.policy.credentials[0].principal.role = Role::Observer;
}

/// Publishes with `--force` until the result has `exit_code` and `expected` text. A stall can cause others.
async fn force_change(ring: &Ring, exit_code: i32, expected: &str, apply_change: fn(&mut Network)) {
    retry_until_ok(async || {
        let result = try_change(ring, "publish --force", apply_change).await;
        assert!(exit_code == 0 || result.exit_code == exit_code, "{result:?}");
        let is_expected = result.exit_code == exit_code && result.stderr.contains(expected);
        is_expected.then_some(()).ok_or(result)
    })
    .await;
}

#[tokio::test]
async fn version_that_leaves_no_planner_or_no_operator_is_refused() {
    let (ring, _proxy, _certificates) = start_ring(1).await;
    let expected = "through which the planners [\"planner\"] connect";
    force_change(&ring, 2, expected, demote_proxy).await;
    force_change(&ring, 2, expected, |network| drop(network.policy.credentials.remove(0))).await;
    assert_refused(&ring, "leaves nobody with the operator role", |network| {
        network.policy.credentials.clear();
        let accounts = [0, nix::unistd::Uid::effective().as_raw()].map(|user_id| UnixAccount {
            relays: vec![NamePattern::new("*")],
            principal: create_principal(&user_id.to_string(), "*"),
        });
        let account_count = if accounts[0] == accounts[1] { 1 } else { 2 };
        network.unix_accounts = Some(accounts[..account_count].to_vec());
    })
    .await;
    publish_change(&ring, |network| drop(network.policy.credentials.remove(1))).await;
}

#[tokio::test]
async fn planner_of_a_minority_is_disconnected_when_its_certificate_loses_the_role() {
    let (ring, _proxy, _certificates) = start_ring(3).await;
    assert_refused(&ring, "use --force to disconnect them", demote_proxy).await;
    force_change(&ring, 0, "", demote_proxy).await;
    wait_for_planner(&ring, false).await;
}

#[tokio::test]
async fn planners_that_have_never_connected_do_not_block_a_change_of_the_accounts() {
    let ring = Ring::start().await;
    publish_change(&ring, |network| {
        for index in 1..3 {
            let id = network.add_planner(&format!("planner-{index}"), RelayId(index)).unwrap();
            let key = flatwire_config::SecretKey::generate(flatwire_config::KeyKind::Node);
            network.planners[id.to_index()].public_key = key.to_public_key();
        }
    })
    .await;
    force_change(&ring, 0, "", |network| {
        let principal = Principal { role: Role::Operator, ..create_principal("4321", "*") };
        network.unix_accounts =
            Some(vec![UnixAccount { relays: vec![NamePattern::new("*")], principal }]);
    })
    .await;
}
