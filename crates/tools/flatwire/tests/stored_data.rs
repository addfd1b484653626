//! A grid runs from the files that release 0.4.0 stored, in format version 2.
//!
//! The fixture has three relays and a planner at network version 3, with the circuit `line-7`, the
//! flow `online` and a closed flow. Its node files have relative paths and no link addresses, and
//! `events-*.jsonl` is what that release exported from the first relay.

mod ring;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use flatwire_client::{ConnectOptions, RelayChannel};
use flatwire_control::operator::decompress_network as decompress;
use flatwire_relay::ManagementClient;
use ring::*;

const RELAY_NAMES: [&str; 3] = ["center-1", "north-1", "east-1"];
const PLANNER_CONFIG: &str = "--config=planner-0/planner.toml";

fn copy_fixture(source: &Path, target: &Path) {
    fs::create_dir_all(target).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        let (source, mut target) = (entry.path(), target.join(entry.file_name()));
        if source.is_dir() {
            copy_fixture(&source, &target);
            continue;
        }
        let mut bytes = fs::read(&source).unwrap();
        if source.extension().is_some_and(|extension| extension == "deflate") {
            (bytes, target) = (decompress(&bytes).unwrap(), target.with_extension(""));
        }
        fs::write(&target, bytes).unwrap();
        fs::set_permissions(target, fs::Permissions::from_mode(0o600)).unwrap();
    }
}

fn add_link_addresses(directory: &Path) {
    let addresses = RELAY_NAMES.map(|_| RELAY_NAMES.map(|_| create_loopback_address()));
    for (index, local_addresses) in addresses.iter().enumerate() {
        let file = directory.join(format!("relay-{index}/relay.toml"));
        let mut text = fs::read_to_string(&file).unwrap();
        for (neighbor, name) in RELAY_NAMES.iter().enumerate().filter(|(other, _)| *other != index)
        {
            let (local, remote) = (local_addresses[neighbor], addresses[neighbor][index]);
            text += &format!(
                "[[link_overrides]]\nneighbor = '{name}'\nlocal_address = '{local}'\nremote_address = '{remote}'\n"
            );
        }
        fs::write(file, text).unwrap();
    }
}

fn run_flatwire(directory: &Path, arguments: &[&str]) -> String {
    let result = run_command(create_command().current_dir(directory).args(arguments), "");
    assert_eq!(result.exit_code, 0, "{arguments:?}: {result:?}");
    result.stdout
}

fn start_planner(directory: &Path) -> Process {
    Process(
        create_command().current_dir(directory).args(["planner", PLANNER_CONFIG]).spawn().unwrap(),
    )
}

async fn send_on_flow(directory: &Path, name: &str) {
    let create_options = |endpoint, relay| {
        ConnectOptions::new(endpoint, [directory.join(format!("relay-{relay}/api.sock"))]).unwrap()
    };
    let receiver = connect_client(create_options("breaker", 1).enable_receiving()).await;
    collect_deliveries(&receiver);
    let sender = connect_client(create_options("scada", 0)).await;
    send_until_confirmed(&retry_until_ok(async || sender.attach_flow(name).await).await).await;
    receiver.close().await;
}

async fn assert_ledger_is_intact(directory: &Path) {
    let channel = RelayChannel::new(directory.join("relay-0/api.sock")).unwrap();
    let management = ManagementClient::new(channel);
    let flows = retry_until_ok(async || management.list_flows().await).await;
    assert_eq!(Vec::from_iter(flows.iter().map(|info| &info.name)), ["online", "line-7"]);
    assert_eq!(management.get_status().await.unwrap().network_version, 3);
    send_on_flow(directory, "online").await;
}

#[tokio::test]
async fn grid_runs_from_the_files_and_the_backup_of_release_0_4_0() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/release-0.4.0");
    copy_fixture(&fixture, directory);
    add_link_addresses(directory);
    for file in ["network.toml", "relay-0/relay.toml", "planner-0/planner.toml"] {
        run_flatwire(directory, &["check", file]);
    }

    let _relays =
        [0, 1, 2].map(|index| start_relay(&directory.join(format!("relay-{index}/relay.toml"))));
    send_on_flow(directory, "line-7").await;
    let planner = start_planner(directory);
    assert_ledger_is_intact(directory).await;

    drop(planner);
    fs::remove_dir_all(directory.join("planner-0/state")).unwrap();
    run_flatwire(directory, &["planner", "restore", "ledger.backup", PLANNER_CONFIG]);
    let _planner = start_planner(directory);
    assert_ledger_is_intact(directory).await;

    for stream in ["trips", "admissions", "changes"] {
        let expected = fs::read_to_string(fixture.join(format!("events-{stream}.jsonl"))).unwrap();
        let arguments = ["events", stream, "--json", "--state-directory=relay-0/state"];
        // An export has these later columns, which are empty in the fixture's rows.
        let rows = run_flatwire(directory, &arguments).replace(
            r#","counted_as":null,"repeat_count":null,"is_simulated":null,"state":null"#,
            "",
        );
        assert!(!expected.is_empty() && rows.starts_with(&expected), "{stream}: {rows}");
    }
}
