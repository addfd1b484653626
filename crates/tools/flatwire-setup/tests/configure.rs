//! From the example inventory to successive network versions.

mod services;

use std::fs;
use std::path::Path;

use flatwire_admission::{Ledger, Purpose, keeps_circuit_bound};
use flatwire_config::{KeyKind, RelayConfig, SecretKey, SignedNetwork};
use flatwire_model::{AdminState, Network, Protection};
use flatwire_setup::{
    Configuration, ConfigureOptions, check_path, configure_network, create_certificate,
};
use tempfile::TempDir;

struct Workspace {
    directory: TempDir,
    options: ConfigureOptions,
}

impl Workspace {
    fn create() -> Self {
        let authority_key = SecretKey::generate(KeyKind::Authority);
        let options = ConfigureOptions {
            authority_key,
            added_authorities: Vec::new(),
            removed_authorities: Vec::new(),
            plan: Default::default(),
        };
        let workspace = Self { directory: TempDir::new().unwrap(), options };
        let path = workspace.directory.path();
        for entry in
            fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../examples/inventory"))
                .unwrap()
                .flatten()
        {
            fs::copy(entry.path(), path.join(entry.file_name())).unwrap();
        }
        let keys = [
            ("relays", "center", "CENTER_KEY"),
            ("relays", "north", "NORTH_KEY"),
            ("relays", "east", "EAST_KEY"),
            ("planners", "center", "PLANNER_KEY"),
        ];
        for (table, site, placeholder) in keys {
            let key = SecretKey::create(
                &path.join(format!("hosts/{site}-1/keys/{placeholder}.key")),
                KeyKind::Node,
            )
            .unwrap();
            workspace.edit_table(table, |text| {
                text.replace(placeholder, &key.to_public_key().to_string())
            });
        }
        create_certificate(&path.join("alice.crt"), &path.join("alice.pem")).unwrap();
        fs::write(path.join("users.csv"), "name,endpoints,role,certificate_file,relays\nalice,,operator,alice.crt,\n1234,north-*,,,north-1\n").unwrap();
        workspace
    }

    fn edit_table(&self, table: &str, edit: impl FnOnce(&str) -> String) {
        let path = self.directory.path().join(table).with_extension("csv");
        fs::write(&path, edit(&fs::read_to_string(&path).unwrap_or_default())).unwrap();
    }

    fn configure_network(&self) -> anyhow::Result<Configuration> {
        configure_network(self.directory.path(), self.directory.path(), &self.options)
    }
}

fn reverse_rows(text: &str) -> String {
    let mut lines: Vec<_> = text.lines().collect();
    lines[1..].reverse();
    lines.join("\r\n")
}

#[test]
fn host_files_are_valid() {
    let workspace = Workspace::create();
    let configuration = workspace.configure_network().unwrap();
    assert_eq!(configuration.warnings.len(), 1, "{:?}", configuration.warnings);
    let hosts = workspace.directory.path().join("hosts");
    for file in [
        "center-1/relay.toml",
        "center-1/planner.toml",
        "north-1/relay.toml",
        "east-1/network.toml",
    ] {
        let expected = "network version 1 with 3 relays, 3 links, 2 endpoints, 1 planners, 2 policy rules and 1 certificates";
        // The test must not read the state of a relay that is installed on this host.
        let text = fs::read_to_string(hosts.join(file)).unwrap();
        fs::write(hosts.join(file), text.replace("/var/lib/flatwire", "state")).unwrap();
        assert_eq!(check_path(&hosts.join(file)).unwrap().summary, expected);
    }
    let count_users = |relay: &str| {
        let config = RelayConfig::read(&hosts.join(relay).join("relay.toml")).unwrap();
        let signed = flatwire_config::SignedNetwork::read(&config.node.network_file).unwrap();
        let accounts = signed.get_network().unix_accounts.iter().flatten();
        accounts.filter(|account| account.is_on_relay(relay)).count()
    };
    assert_eq!(["center-1", "north-1"].map(count_users), [0, 1]);
}

#[test]
fn row_order_and_link_orientation_do_not_matter() {
    let workspace = Workspace::create();
    workspace.configure_network().unwrap();
    for table in ["sites", "relays", "links", "endpoints"] {
        workspace.edit_table(table, reverse_rows);
    }
    workspace.edit_table("links", |text| {
        text.replacen("a,b", "b,a", 1)
            .replace(",a_", ",c_")
            .replace(",b_", ",a_")
            .replace(",c_", ",b_")
    });
    assert!(!workspace.configure_network().unwrap().is_changed);
}

#[test]
fn deleted_row_keeps_its_identifier() {
    let workspace = Workspace::create();
    let first = workspace.configure_network().unwrap().network;
    let links = fs::read_to_string(workspace.directory.path().join("links.csv")).unwrap();
    workspace.edit_table("links", |text| text.replace(text.lines().nth(1).unwrap(), ""));
    let second = workspace.configure_network().unwrap().network;
    second.check_successor(first.get_network()).unwrap();
    assert_eq!(second.get_network().links[0].state, AdminState::Removed);
    workspace.edit_table("links", |_| links);
    assert_eq!(
        workspace.configure_network().unwrap().network.get_network().links,
        first.get_network().links
    );
}

#[test]
fn authority_key_is_rotated_with_an_overlap() {
    let mut workspace = Workspace::create();
    workspace.configure_network().unwrap();
    let (old_key, new_key) =
        (workspace.options.authority_key.clone(), SecretKey::generate(KeyKind::Authority));
    workspace.options.added_authorities = vec![new_key.to_public_key()];
    let mut sign_version = |key: &SecretKey, removed_authorities| {
        workspace.options.authority_key = key.clone();
        workspace.options.removed_authorities = removed_authorities;
        workspace.configure_network().map(|configuration| configuration.network)
    };
    assert!(sign_version(&new_key, Vec::new()).is_err());
    let overlap = sign_version(&old_key, Vec::new()).unwrap();
    sign_version(&new_key, vec![old_key.to_public_key()])
        .unwrap()
        .check_successor(overlap.get_network())
        .unwrap();
    assert!(sign_version(&old_key, Vec::new()).is_err());
}

#[test]
fn errors_name_the_file_line_and_cause() {
    let schedule = "a,b,cell_bytes,period_us,cells_per_slot\ncenter-1,east-1,512,1000,9";
    let cases = [
        ("links", "10.2.0.2", "10.2.0.256", "line 3: b_address"),
        ("links", "10.2.0.1", "10.1.0.1", "line 3: the relay already uses 10.1.0.1:7460"),
        ("links", ",2,0,", ",2,,", "line 2: min_latency_ms is missing"),
        ("links", ",2,0,", ",2,3,", "line 2: min_latency_ms"),
        ("links", "wan0", "", "line 2: a link between two sites needs"),
        ("links", "wan1", "wan 1", "line 3: a_interface"),
        ("links", ":03:02", "", "line 4: b_mac"),
        ("planners", "center-1,", "center-1,0", "line 2: public_key must be"),
        ("policy", "north-gateway,center", "nroth-gateway,center", "line 3: sources"),
        ("policy", "control", "contrl", "line 2: class"),
        ("flows", ",control,", ",controls,", "line 2: class \"controls\" is not"),
        ("flows", "second", "second,standng", "line 1: the header lacks column standing"),
        ("relays", "public_key", "public_key,tarnsit", "line 1: the header lacks column transit"),
        ("policy", ",4", ",-1", "line 2: max_flows"),
        ("users", "alice.crt", "alice.pem", "line 2: "),
        ("users", "operator", "admin", "line 2: role"),
        ("schedule", "", schedule, "line 2: the schedule of center-1>east-1"),
    ];
    for (table, old, new, expected) in cases {
        let workspace = Workspace::create();
        workspace.edit_table(table, |text| text.replace(old, new));
        let message = check_path(workspace.directory.path()).unwrap_err().to_string();
        assert!(message.contains(&format!("{table}.csv, {expected}")), "{message}");
    }
}

#[test]
fn relay_without_a_path_to_a_planner_fails_the_check() {
    let remove_links = |workspace: &Workspace, part: &str| {
        workspace.edit_table("links", |text| {
            text.split_inclusive('\n').filter(|line| !line.contains(part)).collect()
        })
    };
    let expect_failure = |workspace: &Workspace| {
        let expected = "relay \"east-1\" cannot reach planner";
        let configuration = workspace.configure_network().unwrap();
        assert!(configuration.warnings.iter().any(|warning| warning.contains(expected)));
        for path in [workspace.directory.path(), &configuration.network_file] {
            let message = format!("{:#}", check_path(path).unwrap_err());
            assert!(message.contains(expected), "{message}");
        }
    };
    let isolated = Workspace::create();
    remove_links(&isolated, "east-1");
    expect_failure(&isolated);

    let behind_stub = Workspace::create();
    remove_links(&behind_stub, "center-1,east-1");
    check_path(behind_stub.directory.path()).unwrap();
    behind_stub.edit_table("relays", |text| {
        let values = ["transit", "true", "false", "true"].into_iter();
        values.zip(text.lines()).map(|(value, line)| format!("{value},{line}\n")).collect()
    });
    expect_failure(&behind_stub);
}

#[test]
fn plan_and_configure_read_the_same_latency_limits() {
    let workspace = Workspace::create();
    workspace.edit_table("links", |text| text.replacen(",2,0,", ",2,1.5,", 1));
    let planned = flatwire_inventory::Inventory::read(workspace.directory.path()).unwrap().network;
    let configured = workspace.configure_network().unwrap().network;
    for network in [&planned, &**configured.get_network()] {
        let limits_ns: Vec<_> = network.links.iter().map(|link| link.min_latency_ns).collect();
        assert_eq!(limits_ns, [1_500_000, 0, 0]);
    }
}

#[test]
fn drain_lasts_until_the_state_is_explicitly_active() {
    let workspace = Workspace::create();
    let relays = fs::read_to_string(workspace.directory.path().join("relays.csv")).unwrap();
    for (state, expected) in [
        ("draining", AdminState::Draining),
        ("", AdminState::Draining),
        ("active", AdminState::Active),
    ] {
        let states = ["state", state].into_iter().chain(std::iter::repeat(""));
        workspace.edit_table("relays", |_| {
            states.zip(relays.lines()).map(|(state, line)| format!("{state},{line}\n")).collect()
        });
        let network = workspace.configure_network().unwrap().network;
        assert_eq!(network.get_network().relays[0].state, expected);
    }
}

#[test]
fn refused_version_leaves_no_trace_in_the_next_one() {
    let workspace = Workspace::create();
    let Configuration { network: first, network_file, .. } = workspace.configure_network().unwrap();
    let schedule_file = workspace.directory.path().join("schedule.csv");
    let row = "a,b,cell_bytes,period_us,cells_per_slot\ncenter-1,north-1,192,20000,1\n";
    fs::write(&schedule_file, row).unwrap();
    assert_eq!(workspace.configure_network().unwrap().network.get_network().version, 2);
    flatwire_setup::record_refusal(&network_file, &first).unwrap();
    fs::remove_file(&schedule_file).unwrap();
    assert_eq!(workspace.configure_network().unwrap().network.get_network(), first.get_network());
    fs::write(&schedule_file, row).unwrap();
    workspace.configure_network().unwrap();
    assert!(!workspace.configure_network().unwrap().is_changed);
}

#[test]
fn written_slot_may_take_over_one_millisecond_of_its_line() {
    let workspace = Workspace::create();
    let row = "a,b,cell_bytes,period_us,cells_per_slot\ncenter-1,north-1,1472,20000,16\n";
    fs::write(workspace.directory.path().join("schedule.csv"), row).unwrap();
    let configuration = workspace.configure_network().unwrap();
    let network = configuration.network.get_network();
    assert!(network.iter_directions().any(|id| network.get_schedule(id).cells_per_slot == 16));
}

const FLOW_COLUMNS: &str = "name,source,destinations,class,deadline_ms,max_message_bytes,burst_messages,peak_messages_per_second,standing";

impl Workspace {
    /// Replaces the forecast by standing flows from north to center, each with its name and burst.
    fn configure_circuits(&self, flows: &[(&str, u32)]) -> Configuration {
        let rows = flows.iter().map(|(name, burst)| {
            format!("{name},north-gateway,center-gateway,control,60,256,{burst},200,yes\n")
        });
        self.edit_table("flows", |_| format!("{FLOW_COLUMNS}\n{}", String::from_iter(rows)));
        self.configure_network().unwrap()
    }
}

fn list_circuits(configuration: &Configuration) -> Vec<(String, u64)> {
    let entries = configuration.network.get_network().circuits.get_entries().iter();
    entries.map(|entry| (entry.to_circuit().name, entry.revision)).collect()
}

#[test]
fn standing_row_changes_only_its_own_circuit() {
    let workspace = Workspace::create();
    let first = workspace.configure_circuits(&[("a", 1), ("b", 1)]);
    for table in ["relays", "links", "endpoints"] {
        workspace.edit_table(table, reverse_rows);
    }
    assert!(!workspace.configure_circuits(&[("b", 1), ("a", 1)]).is_changed);

    let second = workspace.configure_circuits(&[("a", 1), ("b", 2), ("c", 12)]);
    second.network.check_successor(first.network.get_network()).unwrap();
    assert_eq!(list_circuits(&second), [("a".into(), 1), ("b".into(), 2), ("c".into(), 2)]);
    let networks = [&first, &second].map(|version| version.network.get_network());
    let mut ledger = Ledger::new(networks[1].clone());
    let replaced = networks[0].circuits.iter_circuits().filter(|circuit| circuit.name == "b");
    for circuit in replaced.chain(networks[1].circuits.iter_circuits()) {
        let routes = Vec::from_iter(circuit.iter_routes().cloned());
        ledger.book_circuit(&circuit, &routes, Purpose::Setup).unwrap();
    }

    let third = workspace.configure_circuits(&[("c", 12)]);
    assert_eq!(list_circuits(&third), [("c".into(), 2)]);
    assert_eq!(third.network.get_network().links, networks[1].links);
}

#[test]
fn circuit_stays_if_no_plan_replaces_it_and_goes_if_the_policy_denies_it() {
    let workspace = Workspace::create();
    let first = workspace.configure_circuits(&[("a", 2)]);
    workspace.edit_table("links", |text| text.replace(text.lines().nth(3).unwrap(), ""));
    let second = workspace.configure_network().unwrap();
    assert!(
        second.warnings.iter().any(|warning| warning.contains("\"a\" keeps its previous circuit")),
        "{:?}",
        second.warnings
    );
    assert_eq!(second.network.get_network().circuits, first.network.get_network().circuits);

    workspace.set_quotas(9, 1);
    let third = workspace.configure_circuits(&[("a", 2), ("b", 1)]);
    for expected in ["\"a\" would be denied by policy", "\"b\" only protection none"] {
        assert!(
            third.warnings.iter().any(|warning| warning.contains(expected)),
            "{:?}",
            third.warnings
        );
    }
    assert_eq!(list_circuits(&third), [("b".into(), 2)]);
}

impl Workspace {
    fn set_quotas(&self, max_flows: u32, max_burst_messages: u32) {
        let header = "sources,destinations,classes,max_flows,max_message_bytes,max_burst_messages,max_messages_per_second";
        self.edit_table("policy", |_| {
            format!("{header}\n*,*,*,{max_flows},,{max_burst_messages},\n")
        });
    }
}

#[test]
fn row_that_is_edited_past_a_quota_keeps_its_circuit() {
    let workspace = Workspace::create();
    workspace.set_quotas(9, 2);
    workspace.configure_circuits(&[("a", 1)]);
    let second = workspace.configure_circuits(&[("a", 3)]);
    assert!(!second.is_changed);
    assert!(second.warnings.iter().any(|text| text.contains("\"a\" keeps its previous circuit")));
}

#[test]
fn row_past_max_flows_gets_no_circuit_and_displaces_none() {
    let workspace = Workspace::create();
    workspace.set_quotas(1, 9);
    workspace.configure_circuits(&[("b", 1)]);
    let second = workspace.configure_circuits(&[("a", 1), ("b", 1)]);
    assert_eq!(list_circuits(&second), [("b".into(), 1)]);
    for warnings in [second.warnings, check_path(workspace.directory.path()).unwrap().warnings] {
        assert_eq!(warnings.iter().filter(|text| text.contains("max_flows = 1")).count(), 1);
    }
}

#[test]
fn absent_table_or_column_removes_no_circuit_or_certificate() {
    let workspace = Workspace::create();
    workspace.configure_circuits(&[("a", 1)]);
    let expect_refusal = |expected: &str| {
        let message = workspace.configure_network().err().unwrap().to_string();
        assert!(message.contains(expected), "{message}");
    };
    workspace.edit_table("flows", |text| text.replace("standing", "permanent"));
    expect_refusal("1 circuits");
    fs::remove_file(workspace.directory.path().join("flows.csv")).unwrap();
    expect_refusal("1 circuits");
    assert_eq!(list_circuits(&workspace.configure_circuits(&[])), []);
    fs::remove_file(workspace.directory.path().join("users.csv")).unwrap();
    expect_refusal("1 certificates");
}

/// Adds rows on the only two routes, and counts the versions that break the bound of a running circuit.
fn count_delaying_versions(min_period_us: u32) -> usize {
    let mut version_count = 0;
    for burst_messages in [2, 4, 12] {
        let (mut workspace, flows) =
            (Workspace::create(), [("a", burst_messages), ("b", 12), ("c", 12)]);
        workspace.options.plan.min_period_us = min_period_us;
        let mut running_circuits = Vec::new();
        for flow_count in 1..=flows.len() {
            let Configuration { network, warnings, .. } =
                workspace.configure_circuits(&flows[..flow_count]);
            let network = network.get_network();
            let is_delaying = !running_circuits.iter().all(|old| keeps_circuit_bound(network, old));
            assert_eq!(warnings.iter().any(|text| text.contains("--force")), is_delaying);
            version_count += usize::from(is_delaying);
            running_circuits = network.circuits.iter_circuits().collect();
            assert_eq!(running_circuits.len(), flow_count);
        }
    }
    version_count
}

#[test]
fn added_row_keeps_running_bounds_without_another_route() {
    assert_eq!(count_delaying_versions(0), 0);
}

#[test]
#[should_panic(expected = "known issue O6")]
fn added_row_keeps_running_bounds_without_a_shorter_period() {
    assert_eq!(count_delaying_versions(2_000), 0, "known issue O6");
}

impl Workspace {
    /// Configures one standing trip from north to center, with these further fields.
    fn configure_trip(&self, deadline_ms: u32, burst_messages: u32) -> Configuration {
        let row = format!(
            "trip,north-gateway,center-gateway,trip,{deadline_ms},256,{burst_messages},10,yes"
        );
        self.edit_table("flows", |_| format!("{FLOW_COLUMNS}\n{row}\n"));
        self.configure_network().unwrap()
    }

    fn set_mtu(&self, mtu: &str) {
        self.edit_table("links", |text| {
            let values = std::iter::once("mtu").chain(std::iter::repeat(mtu));
            let rows = text.lines().zip(values).map(|(row, value)| {
                format!("{},{value}\n", Vec::from_iter(row.split(',').take(12)).join(","))
            });
            rows.collect()
        });
    }
}

#[test]
fn standing_trip_is_reported_if_its_deadline_the_policy_or_an_edit_is_refused() {
    let workspace = Workspace::create();
    workspace.set_quotas(9, 1_000);
    assert_eq!(workspace.configure_trip(1, 1).refused_trips, ["trip"]);
    assert_eq!(workspace.configure_trip(40, 1_001).refused_trips, ["trip"]);
    assert_eq!(workspace.configure_trip(40, 1).refused_trips, [""; 0]);
    for (deadline_ms, burst_messages) in [(1, 1), (40, 1_000), (40, 1_001)] {
        assert_eq!(workspace.configure_trip(deadline_ms, burst_messages).refused_trips, ["trip"]);
    }
    assert_eq!(workspace.configure_trip(40, 1).refused_trips, [""; 0]);
}

#[test]
fn new_standing_trip_is_reported_if_it_lacks_capacity() {
    let workspace = Workspace::create();
    workspace.set_quotas(9, 1_000);
    let configuration = workspace.configure_trip(40, 300);
    assert!(configuration.warnings.iter().any(|text| text.contains("unreserved capacity")));
    assert_eq!(configuration.refused_trips, ["trip"]);
}

#[test]
fn standing_trip_is_reported_if_its_kept_circuit_loses_protection_or_bound() {
    let edits: [fn(&str) -> String; 3] = [
        |text| text.replace(text.lines().last().unwrap(), ""),
        |text| text.replace("10000000,,", "10000000,duct,"),
        |text| text.replace("north-1,east-1,2,", "north-1,east-1,39,"),
    ];
    for edit in edits {
        let workspace = Workspace::create();
        workspace.set_quotas(9, 1_000);
        assert_eq!(workspace.configure_trip(40, 1).refused_trips, [""; 0]);
        workspace.edit_table("links", edit);
        // The second run finds the inventory unchanged.
        for _ in 0..2 {
            let configuration = workspace.configure_trip(40, 1);
            assert_eq!(list_circuits(&configuration).len(), 1);
            assert_eq!(configuration.refused_trips, ["trip"]);
        }
    }
}

#[test]
fn links_on_one_port_offer_no_full_protection() {
    // Each edit applies to the second link of center-1.
    for (end, expected) in [
        ("10.2.0.1,wan1", Protection::Full),
        ("10.1.0.1:7461,wan1", Protection::Full),
        ("10.2.0.1,wan0", Protection::Relay),
        ("10.2.0.1,wan0.20", Protection::Relay),
    ] {
        let workspace = Workspace::create();
        workspace.edit_table("links", |text| text.replace("10.2.0.1,wan1", end));
        let configuration = workspace.configure_circuits(&[("a", 1)]);
        let circuit = configuration.network.get_network().circuits.iter_circuits().next().unwrap();
        assert_eq!(circuit.spec.protection, expected, "{end}");
        workspace.edit_table("links", reverse_rows);
        assert!(!workspace.configure_network().unwrap().is_changed);
    }
}

#[test]
fn cells_fit_the_mtu_when_planned_grown_or_kept() {
    let find_largest_cell = |configuration: &Configuration| {
        let links = configuration.network.get_network().links.iter();
        links.flat_map(|link| link.schedules).map(|schedule| schedule.cell_bytes).max().unwrap()
    };
    let workspace = Workspace::create();
    workspace.edit_table("links", |text| text.replace(",10000000,", ",100000000,"));
    workspace.set_mtu("576");
    for flows in [&[("a", 1)][..], &[("a", 1), ("b", 12), ("c", 12), ("d", 12)]] {
        let configuration = workspace.configure_circuits(flows);
        assert_eq!(list_circuits(&configuration).len(), flows.len());
        assert!(find_largest_cell(&configuration) <= 548);
    }

    let schedule_file = workspace.directory.path().join("schedule.csv");
    fs::write(
        &schedule_file,
        "a,b,cell_bytes,period_us,cells_per_slot\ncenter-1,north-1,1472,1000,2\n",
    )
    .unwrap();
    let message = workspace.configure_network().err().unwrap().to_string();
    assert!(message.contains("line 2") && message.contains("mtu of 576"), "{message}");
    workspace.set_mtu("9000");
    assert_eq!(find_largest_cell(&workspace.configure_network().unwrap()), 1_472);
    fs::remove_file(schedule_file).unwrap();
    workspace.set_mtu("1300");
    let configuration = workspace.configure_network().unwrap();
    assert_eq!(configuration.network.get_network().links[0].schedules[0].cells_per_slot, 3);

    workspace.edit_table("links", |text| text.replace("mtu", "MTU (bytes)"));
    assert!(workspace.configure_network().err().unwrap().to_string().contains("lacks column mtu"));
}

#[test]
fn absent_column_changes_no_value_of_the_previous_version() {
    let service = "name,profile,source,destinations,group\ntrip,goose,north-gateway,center-gateway,01:0c:cd:01:00:01\n";
    for (table, column, value) in [
        ("links", "pre_shared_key", "psk-0123456789abcdef"),
        ("links", "mtu", "1400"),
        ("links", "dscp", "46"),
        ("links", "floor_latency_ms", "1"),
        ("relays", "speed_percent", "80"),
        ("relays", "slots_in_per_second", "100000"),
        ("relays", "min_client_latency_ms", "1"),
        ("services", "app_id", "0x10"),
        ("services", "deadline_ms", "90"),
        ("services", "flow", "intertrip"),
    ] {
        let workspace = Workspace::create();
        std::fs::remove_file(workspace.directory.path().join("flows.csv")).unwrap();
        workspace.edit_table("services", |_| service.to_owned());
        let original =
            fs::read_to_string(workspace.directory.path().join(format!("{table}.csv"))).unwrap();
        // Only the first row gets the value.
        let set_field = |value: &str| {
            let fields = [column, value].into_iter().chain(std::iter::repeat(""));
            let lines =
                original.lines().zip(fields).map(|(line, field)| format!("{line},{field}\n"));
            workspace.edit_table(table, |_| lines.collect());
        };
        set_field(value);
        workspace.configure_network().unwrap();
        workspace.edit_table(table, |_| original.clone());
        let error = format!("{:#}", workspace.configure_network().err().expect(column));
        assert!(
            error.contains(&format!("{table}.csv"))
                && error.contains(&format!("lacks column {column}")),
            "{error}"
        );
        set_field("");
        assert!(workspace.configure_network().unwrap().is_changed, "{column}");
        workspace.edit_table(table, |_| original.clone());
        assert!(!workspace.configure_network().unwrap().is_changed, "{column}");
    }
}

/// Release 0.12.0 gave the budgets the time that the reverse cells now take.
#[test]
fn circuit_that_exceeds_its_bound_on_unchanged_links_is_planned_again() {
    let workspace = Workspace::create();
    workspace.set_quotas(9, 9);
    let first = workspace.configure_trip(100, 1).network;
    let mut network = Network::clone(first.get_network());
    let mut circuit = network.circuits.iter_circuits().next().unwrap();
    while keeps_circuit_bound(&network, &circuit) {
        circuit.legs[0].routes[0].paths[0].hops[0].budget.0 += 1;
    }
    network.circuits.set_circuits(vec![circuit]);
    let outdated = SignedNetwork::sign(&network, &workspace.options.authority_key).unwrap();
    outdated.write(&workspace.directory.path().join("network.toml")).unwrap();
    let next = workspace.configure_trip(100, 1);
    assert!(next.is_changed && next.refused_trips.is_empty(), "{:?}", next.warnings);
    assert!(!workspace.configure_trip(100, 1).is_changed);
}
