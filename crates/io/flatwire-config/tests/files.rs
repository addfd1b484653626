//! Round trips and rejections of the stored formats.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use flatwire_config::{
    Adoption, Deployment, KeyKind, PlannerConfig, RelayConfig, SecretKey, SignedNetwork,
    UpdateError, write_deployment,
};
use flatwire_model::{
    ClusterVersion, Link, NamePattern, Network, Policy, Principal, Role, Site, UnixAccount,
};
use tempfile::TempDir;

fn create_deployment() -> (TempDir, Deployment) {
    let mut network = Network::default();
    network.policy = Policy::allow_all();
    let site =
        Site { name: "Zürich \"Nord\"".into(), is_control_center: true, x_km: 0.1, y_km: -1e-7 };
    let site = network.add_site(site).unwrap();
    let relays = ["a", "../b"].map(|name| network.add_relay(name, site).unwrap());
    network.add_link(Link::new(relays, 1_234_567, 10_000_000)).unwrap();
    network.add_endpoint("scada", &relays).unwrap();
    network.add_planner("north", relays[0]).unwrap();
    let directory = TempDir::new().unwrap();
    let deployment = write_deployment(&network, directory.path(), |_, _| {}, |_, _| {}).unwrap();
    (directory, deployment)
}

fn replace_text(path: &Path, old: &str, new: &str) {
    let text = fs::read_to_string(path).unwrap();
    assert!(text.contains(old), "{text}");
    fs::write(path, text.replace(old, new)).unwrap();
}

fn sign_change(
    deployment: &Deployment,
    change: impl FnOnce(&mut Network),
) -> Result<SignedNetwork, UpdateError> {
    let mut network = Network::clone(deployment.network.get_network());
    network.version += 1;
    change(&mut network);
    SignedNetwork::sign(
        &network,
        &SecretKey::read(&deployment.authority_key_file, KeyKind::Authority).unwrap(),
    )
}

#[test]
fn deployment_reads_back() {
    let (_directory, deployment) = create_deployment();
    let (relay, planner) = (&deployment.relays[1], &deployment.planners[0]);
    assert_eq!(RelayConfig::read(&relay.config_file).unwrap(), relay.config);
    assert_eq!(PlannerConfig::read(&planner.config_file).unwrap(), planner.config);
    let signed = relay.config.node.load_network().unwrap();
    let network = signed.get_network();
    assert_eq!(network, deployment.network.get_network());
    assert_eq!(network, SignedNetwork::from_bytes(&signed.to_bytes()).unwrap().get_network());
    assert!(relay.config.node.load_key(network.relays[1].public_key).is_ok());
    assert!(relay.config.node.load_key(network.relays[0].public_key).is_err());
}

#[test]
fn signature_survives_line_endings_but_no_edit() {
    let (_directory, deployment) = create_deployment();
    let node = &deployment.relays[0].config.node;
    replace_text(&node.network_file, "\n", "\r\n");
    replace_text(&node.network_file, "format_version", "\u{feff}# comment\r\nformat_version");
    node.load_network().unwrap();
    replace_text(&node.network_file, "10000000", "20000000");
    assert!(node.load_network().unwrap_err().cause.contains("signature"));
}

#[test]
fn errors_name_the_line_and_cause() {
    let (_directory, deployment) = create_deployment();
    let path = &deployment.relays[0].config_file;
    replace_text(path, "name =", "nmae =");
    assert!(
        RelayConfig::read(path).unwrap_err().to_string().contains("line 4: unknown field `nmae`")
    );
    replace_text(path, "nmae =", "name\u{a0}=");
    let error = RelayConfig::read(path).unwrap_err();
    assert!(error.line == Some(4) && error.cause.contains("U+00A0"), "{error}");
    replace_text(
        &deployment.network_file,
        "format_version = 8",
        "format_version = 9\nadded_field = 1",
    );
    assert!(
        SignedNetwork::read(&deployment.network_file)
            .unwrap_err()
            .cause
            .contains("unsupported format_version 9")
    );
}

#[test]
fn key_is_private_and_never_overwritten() {
    let (_directory, deployment) = create_deployment();
    let path = &deployment.authority_key_file;
    let content = fs::read(path).unwrap();
    assert!(SecretKey::create(path, KeyKind::Authority).is_err());
    assert!(SecretKey::read(path, KeyKind::Node).is_err());
    assert_eq!(fs::read(path).unwrap(), content);
    assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn only_a_trusted_later_version_with_stable_identifiers_succeeds() {
    let (_directory, deployment) = create_deployment();
    let current = deployment.network.get_network();
    let check_change =
        |change: fn(&mut Network)| sign_change(&deployment, change)?.check_successor(current);
    assert_eq!(check_change(|_| {}), Ok(()));
    assert_eq!(
        check_change(|network| network.version = 1),
        Err(UpdateError::NotNewer { offered: 1, current: 1 })
    );
    assert_eq!(
        check_change(|network| network.endpoints.clear()),
        Err(UpdateError::ChangedIdentifiers("endpoints"))
    );
    assert!(matches!(
        check_change(|network| network.links[0].schedules[0].period_us = 0),
        Err(UpdateError::Invalid(_))
    ));

    let untrusted_key = SecretKey::generate(KeyKind::Authority);
    let next = sign_change(&deployment, |network| {
        network.authority_keys.push(untrusted_key.to_public_key())
    })
    .unwrap();
    let untrusted = SignedNetwork::sign(next.get_network(), &untrusted_key).unwrap();
    assert!(matches!(untrusted.check_successor(current), Err(UpdateError::UntrustedSigner(_))));
    untrusted.write(&deployment.network_file).unwrap();
    assert!(deployment.relays[0].config.node.load_network().is_err());
}

#[test]
fn node_prefers_the_stored_version_to_a_later_one_without_commit_proof() {
    let (_directory, deployment) = create_deployment();
    let node = &deployment.relays[0].config.node;
    node.store_network(&sign_change(&deployment, |_| {}).unwrap()).unwrap();
    assert_eq!(node.load_network().unwrap().get_network().version, 2);
    let later = sign_change(&deployment, |network| network.version = 3).unwrap();
    later.write(&node.network_file).unwrap();
    assert_eq!(node.load_network().unwrap().get_network().version, 2);
    let planner_key = &deployment.planners[0].config.node.list_keys()[0];
    later.certify_commit(0, planner_key).unwrap().write(&node.network_file).unwrap();
    assert_eq!(node.load_network().unwrap().get_network().version, 3);
}

#[test]
fn commit_proof_is_valid_only_from_a_planner_and_for_one_version() {
    let (_directory, deployment) = create_deployment();
    let relay_key = &deployment.relays[0].config.node.list_keys()[0];
    let planner_key = &deployment.planners[0].config.node.list_keys()[0];
    let expected = Some(UpdateError::BadCommitProof);
    assert_eq!(deployment.network.certify_commit(0, relay_key).err(), expected);
    let proof =
        deployment.network.certify_commit(0, planner_key).unwrap().get_commit_proof().unwrap();
    let next = sign_change(&deployment, |_| {}).unwrap();
    assert_eq!(next.with_commit_proof(proof).err(), expected);
    let next = sign_change(&deployment, |network| {
        network.planners[0].state = flatwire_model::AdminState::Removed
    });
    assert_eq!(next.unwrap().certify_commit(0, planner_key).err(), expected);
}

/// The installed file has no commit proof, so the relay cannot tell it from a refused version.
#[test]
#[should_panic(expected = "known issue K21")]
fn relay_with_an_empty_disk_takes_no_earlier_version_from_a_neighbor() {
    let (_directory, deployment) = create_deployment();
    let planner_key = &deployment.planners[0].config.node.list_keys()[0];
    let earlier = deployment.network.certify_commit(0, planner_key).unwrap();
    let installed = sign_change(&deployment, |_| {}).unwrap();
    let node = &deployment.relays[0].config.node;
    let fetched = installed.certify_commit(0, planner_key).unwrap();
    assert_eq!(node.select_adoption(&fetched, &earlier), Ok(Adoption::Ignore));
    let adoption = node.select_adoption(&installed, &earlier).unwrap();
    assert_eq!(adoption, Adoption::Ignore, "known issue K21");
}

/// Release 0.3.0 wrote the fixture. If this fails, a type of format version 1 has changed.
#[test]
fn network_of_format_version_1_verifies_when_read_forwarded_and_stored() {
    let fixture =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/version-1-network.toml");
    let original = SignedNetwork::read(&fixture).unwrap();
    let network = original.get_network();
    original.check_signer(&network.authority_keys).unwrap();
    assert_eq!(network.links[0].shared_risk_groups, ["duct-1"]);
    assert_eq!(network.links[0].latency_ns, 2_000_000);
    assert_eq!(network.endpoints[1].home_relays, [network.find_relay("north-1").unwrap()]);
    assert_eq!((network.policy.rules.len(), network.policy.credentials.len()), (2, 1));

    let (directory, deployment) = create_deployment();
    let stored_file = directory.path().join("stored.toml");
    SignedNetwork::from_bytes(&original.to_bytes()).unwrap().write(&stored_file).unwrap();
    assert_eq!(fs::read_to_string(&stored_file).unwrap(), fs::read_to_string(&fixture).unwrap());
    replace_text(&stored_file, "duct-1", "duct-2");
    assert!(SignedNetwork::read(&stored_file).unwrap_err().cause.contains("signature"));

    let key = SecretKey::read(&deployment.authority_key_file, KeyKind::Authority).unwrap();
    SignedNetwork::sign(network, &key).unwrap().write(&stored_file).unwrap();
    assert!(fs::read_to_string(&stored_file).unwrap().starts_with("format_version = 4"));
    assert_eq!(SignedNetwork::read(&stored_file).unwrap().get_network(), network);
}

/// Release 0.8.0 wrote the fixture, with circuits, a delegation, and two links on one address of `center-1`.
#[test]
fn network_of_format_version_2_verifies_and_groups_the_links_of_one_address() {
    let fixture =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/version-2-network.toml");
    let original = SignedNetwork::read(&fixture).unwrap();
    let network = original.get_network();
    original.check_signer(&network.authority_keys).unwrap();
    let groups = network.links.iter().map(|link| link.shared_risk_groups.join(";"));
    assert_eq!(Vec::from_iter(groups), ["center-1:10.1.0.1", "center-1:10.1.0.1", ""]);
    assert_eq!((network.circuits.get_entries().len(), &network.unix_accounts), (2, &None));

    let directory = TempDir::new().unwrap();
    let stored_file = directory.path().join("stored.toml");
    let changes = original.to_changes_from(&network.circuits);
    SignedNetwork::from_changes(&changes, &network.circuits).unwrap().write(&stored_file).unwrap();
    assert_eq!(fs::read_to_string(&stored_file).unwrap(), fs::read_to_string(&fixture).unwrap());
    replace_text(&stored_file, "capacity_bps", "mtu = 9000\ncapacity_bps");
    assert!(SignedNetwork::read(&stored_file).unwrap_err().cause.contains("format_version 3"));
}

/// Release 0.9.0 wrote the fixture.
#[test]
fn network_of_format_version_3_verifies_when_read_forwarded_and_stored() {
    let fixture =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/version-3-network.toml");
    let original = SignedNetwork::read(&fixture).unwrap();
    let network = original.get_network();
    original.check_signer(&network.authority_keys).unwrap();
    assert_eq!((network.links[3].mtu, network.links[3].dscp), (Some(9_000), 0));
    assert_eq!(network.unix_accounts.as_ref().unwrap()[0].principal.name, "scada");

    let directory = TempDir::new().unwrap();
    let stored_file = directory.path().join("stored.toml");
    SignedNetwork::from_bytes(&original.to_bytes()).unwrap().write(&stored_file).unwrap();
    assert_eq!(fs::read_to_string(&stored_file).unwrap(), fs::read_to_string(&fixture).unwrap());
    replace_text(&stored_file, "capacity_bps", "dscp = 46\ncapacity_bps");
    assert!(SignedNetwork::read(&stored_file).unwrap_err().cause.contains("format_version 4"));
}

#[test]
fn fields_of_format_version_4_are_signed_and_checked() {
    let (_directory, deployment) = create_deployment();
    let signed = sign_change(&deployment, |network| {
        network.links[0].dscp = 46;
        network.relays[1].limits.slots_in_per_second = Some(4_001);
        network.relays[1].min_client_latency_ns = 50_001;
    });
    let (signed, file) = (signed.unwrap(), &deployment.network_file);
    let network = signed.get_network();
    let relay = &network.relays[1];
    assert_eq!(relay.limits.to_array(), [Some(4_001), None, None, None]);
    assert_eq!((network.links[0].dscp, relay.min_client_latency_ns), (46, 50_001));
    for old in ["dscp = 46", "slots_in_per_second = 4001", "min_client_latency_ns = 50001"] {
        SignedNetwork::from_bytes(&signed.to_bytes()).unwrap().write(file).unwrap();
        assert_eq!(SignedNetwork::read(file).unwrap().get_network(), network);
        replace_text(file, old, &old[..old.len() - 1]);
        assert!(SignedNetwork::read(file).unwrap_err().cause.contains("signature"));
    }
    let get_error =
        |change: fn(&mut Network)| sign_change(&deployment, change).unwrap_err().to_string();
    assert!(get_error(|network| network.links[0].dscp = 64).contains("dscp 64"));
    let error = get_error(|network| network.relays[0].limits.bytes_out_per_second = Some(0));
    assert!(error.contains("relay a has bytes_out_per_second 0"), "{error}");
    let error = get_error(|network| network.relays[0].min_client_latency_ns = u64::MAX);
    assert!(error.contains("min_client_latency_ns"), "{error}");
}

#[test]
fn mtu_and_unix_accounts_are_signed_and_a_cell_must_fit() {
    let (_directory, deployment) = create_deployment();
    let key = SecretKey::read(&deployment.authority_key_file, KeyKind::Authority).unwrap();
    let mut network = Network::clone(deployment.network.get_network());
    let principal = Principal { name: "scada".into(), endpoints: Vec::new(), role: Role::Operator };
    network.unix_accounts =
        Some(vec![UnixAccount { relays: vec![NamePattern::new("*")], principal }]);
    network.links[0].mtu = Some(1_300);
    network.links[0].schedules[1].cell_bytes = 1_273;
    let message = SignedNetwork::sign(&network, &key).unwrap_err().to_string();
    assert!(message.contains("link a>../b: cell_bytes 1273 exceeds the 1272"), "{message}");

    network.links[0].schedules[1].cell_bytes = 1_272;
    let bytes = SignedNetwork::sign(&network, &key).unwrap().to_bytes();
    for (old, new) in [("mtu = 1300", "mtu = 9000"), ("operator", "observer")] {
        let file = &deployment.network_file;
        SignedNetwork::from_bytes(&bytes).unwrap().write(file).unwrap();
        assert_eq!(**SignedNetwork::read(file).unwrap().get_network(), network);
        replace_text(file, old, new);
        assert!(SignedNetwork::read(file).unwrap_err().cause.contains("signature"));
    }
}

#[test]
fn node_follows_missed_changes_of_the_signer_but_accepts_no_revoked_one() {
    let (directory, deployment) = create_deployment();
    let node = &deployment.relays[0].config.node;
    let planner_key = &deployment.planners[0].config.node.list_keys()[0];
    let first = SecretKey::read(&deployment.authority_key_file, KeyKind::Authority).unwrap();
    let [second, third] = [(); 2].map(|()| SecretKey::generate(KeyKind::Authority));
    let commit_version = |previous: &SignedNetwork, version, signer, listed: &[&SecretKey]| {
        let mut network = Network::clone(previous.get_network());
        network.version = version;
        network.authority_keys = listed.iter().map(|key| key.to_public_key()).collect();
        let file = directory.path().join("next.toml");
        previous.sign_successor(&network, signer).unwrap().write(&file).unwrap();
        let bytes = SignedNetwork::read(&file).unwrap().to_bytes();
        SignedNetwork::from_bytes(&bytes).unwrap().certify_commit(0, planner_key).unwrap()
    };
    let initial = deployment.network.certify_commit(0, planner_key).unwrap();
    let added = commit_version(&initial, 2, &first, &[&first, &second]);
    let replaced = commit_version(&added, 3, &second, &[&third]);
    let latest = commit_version(&replaced, 4, &third, &[&third]);
    for known in [&initial, &added, &replaced] {
        assert_eq!(node.select_adoption(known, &latest), Ok(Adoption::Apply));
    }
    // Only a committed version may skip the one that adds its signer.
    assert!(latest.check_successor(initial.get_network()).is_err());

    let revoked = commit_version(&added, 3, &first, &[&first]);
    let assert_untrusted = |known, offered: &SignedNetwork| {
        let result = node.select_adoption(known, offered);
        assert!(matches!(result, Err(UpdateError::UntrustedSigner(_))), "{result:?}");
    };
    assert_untrusted(&revoked, &commit_version(&added, 9, &second, &[&first, &second]));
    let forged = commit_version(&added, 9, &third, &[&third]);
    assert_untrusted(&initial, &forged);
    forged.write(&node.network_file).unwrap();
    let [listed, unlisted] = [&second, &third].map(|key| key.to_public_key().to_string());
    replace_text(&node.network_file, &listed, &unlisted);
    assert_untrusted(&initial, &SignedNetwork::read(&node.network_file).unwrap());
}

/// Release 0.10.0 wrote the fixture.
#[test]
fn network_of_cluster_version_1_is_signed_as_release_0_10_0_signs_it() {
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures");
    let fixture = fixtures.join("version-4-network.toml");
    let original = SignedNetwork::read(&fixture).unwrap();
    assert_eq!(original.get_network().cluster_version, ClusterVersion::V1);

    let directory = TempDir::new().unwrap();
    let stored_file = directory.path().join("stored.toml");
    let key = SecretKey::from_bytes(KeyKind::Authority, [1; 32]);
    let signed = SignedNetwork::sign(original.get_network(), &key).unwrap();
    SignedNetwork::from_bytes(&signed.to_bytes()).unwrap().write(&stored_file).unwrap();
    assert_eq!(fs::read_to_string(&stored_file).unwrap(), fs::read_to_string(&fixture).unwrap());
    replace_text(&stored_file, "capacity_bps", "pre_shared_key = '0123456789abcdef'\ncapacity_bps");
    assert!(SignedNetwork::read(&stored_file).unwrap_err().cause.contains("cluster_version 2"));
}

#[test]
fn later_cluster_version_is_refused_with_the_remedy() {
    let (_directory, deployment) = create_deployment();
    let later_version = ClusterVersion(ClusterVersion::LATEST.0 + 1);
    let error =
        sign_change(&deployment, |network| network.cluster_version = later_version).unwrap_err();
    assert_eq!(error, UpdateError::UnsupportedClusterVersion(later_version));
    assert!(error.to_string().contains("install one that supports it"));
}

/// Releases 0.11.0 to 0.14.0 wrote the fixtures.
#[test]
fn network_of_an_earlier_cluster_version_verifies_and_is_stored_as_its_release_stores_it() {
    for (format, cluster_version) in [
        (5, ClusterVersion::V2),
        (6, ClusterVersion::V3),
        (7, ClusterVersion::V4),
        (8, ClusterVersion::V5),
    ] {
        let fixture = Path::new(env!("CARGO_MANIFEST_DIR"))
            .join(format!("tests/fixtures/version-{format}-network.toml"));
        let original = SignedNetwork::read(&fixture).unwrap();
        let forwarded = SignedNetwork::from_bytes(&original.to_bytes()).unwrap();
        assert_eq!(forwarded.get_network().cluster_version, cluster_version);

        let directory = TempDir::new().unwrap();
        let stored_file = directory.path().join("stored.toml");
        original.write(&stored_file).unwrap();
        assert_eq!(
            fs::read_to_string(&stored_file).unwrap(),
            fs::read_to_string(&fixture).unwrap()
        );
    }
}
