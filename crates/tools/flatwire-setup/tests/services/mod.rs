//! `services.csv`, and its import from SCL files.

mod routed;
mod scl;

use flatwire_model::{Circuit, Network};
use flatwire_setup::Configuration;

use super::Workspace;

const HEADER: &str =
    "name,profile,source,destinations,listen,connect,group,app_id,control_block,protocol,flow\n";
const TRIP: &str = "trip,goose,north-gateway,center-gateway,,,01:0c:cd:01:00:01,0x10,A/LLN0$GO$a\n";

fn format_rtus(count: u16) -> String {
    let format_row = |index| {
        format!(
            "rtu-{index},iec104,center-gateway,north-gateway,192.0.2.1:{},192.0.2.9:2404\n",
            20_000 + index
        )
    };
    (0..count).map(format_row).collect()
}

/// Returns a workspace whose policy permits nothing, and which has no forecast.
fn create_workspace() -> Workspace {
    let workspace = Workspace::create();
    workspace.edit_table("policy", |text| text.lines().next().unwrap().to_owned());
    std::fs::remove_file(workspace.directory.path().join("flows.csv")).unwrap();
    workspace
}

fn configure_rows(workspace: &Workspace, rows: &str) -> anyhow::Result<Network> {
    workspace.edit_table("services", |_| format!("{HEADER}{rows}"));
    let configuration = workspace.configure_network()?;
    assert_eq!(configuration.warnings.len(), 1, "{:?}", configuration.warnings);
    Ok(Network::clone(configuration.network.get_network()))
}

fn list_circuits(network: &Network) -> Vec<Circuit> {
    let mut circuits = Vec::from_iter(network.circuits.iter_circuits());
    circuits.sort_by_key(|circuit| (circuit.name.clone(), circuit.spec.source));
    circuits
}

#[test]
fn services_with_equal_peers_and_class_share_a_circuit_that_the_policy_permits() {
    let workspace = create_workspace();
    let reverse = "log,Modbus,north-gateway,center-gateway,0.0.0.0:502,192.0.2.1:502\n";
    let second_trip = TRIP.replace("trip", "other").replace("$a", "$b");
    let network =
        configure_rows(&workspace, &[&format_rtus(200), reverse, TRIP, &second_trip].concat())
            .unwrap();
    let describe_circuit = |Circuit { name, spec, .. }: Circuit| {
        assert_eq!(network.check_policy(&spec, 0), Ok(()));
        assert!(network.check_policy(&spec, 1).is_err());
        (
            name,
            spec.max_message_bytes,
            spec.burst_messages,
            1_000_000_000 / spec.message_interval_ns,
        )
    };
    let control = ("control-tcp-center-gateway+north-gateway".to_owned(), 274, 12, 640);
    let trip = ("trip-goose-north-gateway+center-gateway".to_owned(), 512, 17, 510);
    assert_eq!(
        Vec::from_iter(list_circuits(&network).into_iter().map(describe_circuit)),
        [control.clone(), control, trip]
    );
    let stored =
        flatwire_config::SignedNetwork::read(&workspace.directory.path().join("network.toml"))
            .unwrap();
    assert_eq!(stored.get_network().services, network.services);
    workspace.edit_table("services", super::reverse_rows);
    assert!(!workspace.configure_network().unwrap().is_changed);
}

#[test]
fn changed_table_leaves_every_circuit_covering_its_predecessor() {
    let workspace = create_workspace();
    let configure_rtus =
        |count| list_circuits(&configure_rows(&workspace, &(format_rtus(count) + TRIP)).unwrap());
    let first = configure_rtus(100);
    assert_eq!(configure_rtus(101), first);
    let grown = configure_rtus(150);
    assert!(std::iter::zip(&grown, &first).all(|(new, old)| new.spec.covers(&old.spec)));
    assert_ne!(grown[0].spec, first[0].spec);
    assert_eq!(grown[2], first[2]);
    assert_eq!(configure_rtus(1), grown);
    std::fs::remove_file(workspace.directory.path().join("services.csv")).unwrap();
    let error = workspace.configure_network().err().unwrap().to_string();
    assert!(error.contains("has 2 services, which require services.csv"), "{error}");
    assert_eq!(list_circuits(&configure_rows(&workspace, "").unwrap()), []);
}

#[test]
fn earlier_rows_of_a_flow_precede_its_grown_and_its_new_ones() {
    let workspace = create_workspace();
    for (rows, expected) in [
        (&[(1, 10), (2, 10)][..], &["1", "2"][..]),
        (&[(3, 10), (1, 20), (2, 10)], &["2", "1", "3"]),
        (&[(4, 10), (3, 10), (1, 20), (2, 5)], &["2", "1", "3", "4"]),
    ] {
        let rows = rows.iter().map(|(id, rate)| {
            format!("{id},goose,north-gateway,center-gateway,01:0c:cd:01:00:0{id},{rate}\n")
        });
        let header = "name,profile,source,destinations,group,peak_messages_per_second";
        workspace
            .edit_table("services", |_| format!("{header}\n{}", String::from_iter(rows.clone())));
        let configuration = workspace.configure_network().unwrap();
        let services = &configuration.network.get_network().services;
        assert_eq!(Vec::from_iter(services.iter().map(|row| &row.name)), expected);
    }
}

#[test]
fn bad_row_gets_its_line_and_cause_and_changes_nothing() {
    let (workspace, rtu) = (create_workspace(), format_rtus(1));
    let rows = format!("{rtu}{TRIP}");
    configure_rows(&workspace, &rows).unwrap();
    let network_file = workspace.directory.path().join("network.toml");
    let network_text = std::fs::read(&network_file).unwrap();
    let (other_rtu, other_trip) = (rtu.replace("rtu-0", "new"), TRIP.replace("trip", "new"));
    for (row, expected) in [
        (rtu.clone(), "name \"rtu-0\" is already defined"),
        (other_rtu.replace("192.0.2.1", "0.0.0.0"), "\"rtu-0\" already listens"),
        (other_rtu.replace(":2404", ""), "connect \"192.0.2.9\" is not"),
        (other_rtu.replace("north", "south"), "\"south-gateway\" is not defined"),
        (other_rtu.replace("north", "center"), "must all be different"),
        (other_rtu.replace("iec104", "profinet"), "profile \"profinet\" is not"),
        (other_rtu.replace('\n', ",01:0c:cd:01:00:01"), "group must be empty"),
        (
            other_rtu.replace('\n', ",,,,udp,control-tcp-center-gateway+north-gateway"),
            "another protocol",
        ),
        (other_trip.replace("0x10", "10"), "the prefix 0x is required"),
        (other_trip.replace(",01:", ",00:"), "group must be a multicast"),
        (other_trip.replace("0x10", ""), "\"trip\" already carries these frames"),
        (
            other_trip.replace("north-gateway,center", "center-gateway,north"),
            "delivers to the other's source",
        ),
    ] {
        let error = configure_rows(&workspace, &format!("{rows}{row}")).unwrap_err().to_string();
        assert!(error.contains("services.csv, line 4") && error.contains(expected), "{error}");
    }
    assert_eq!(std::fs::read(&network_file).unwrap(), network_text);
}

#[test]
fn compact_trip_profile_fits_a_ring_of_2_048_kbit_s_lines() {
    let workspace = create_workspace();
    workspace.edit_table("links", |text| text.replace(",2,0,10000000,", ",1,0.8,2048000,"));
    let row = TRIP.replace("goose", "goose_compact");
    let [circuit] = &list_circuits(&configure_rows(&workspace, &row).unwrap())[..] else {
        panic!("expected one circuit")
    };
    let expected = (40_000_000, flatwire_model::Protection::Full);
    assert_eq!((circuit.spec.deadline_ns, circuit.spec.protection), expected);
}

#[test]
fn rows_are_compared_with_every_default_that_their_gateway_can_have() {
    let workspace = create_workspace();
    let configure_pair = |first: &str, second: &str| {
        let header = "name,profile,source,destinations,group,source_interface,destination_interface,protocol,listen,connect";
        workspace.edit_table("services", |_| format!("{header}\nfirst,{first}\nsecond,{second}\n"));
        workspace.configure_network().map(drop).map_err(|error| error.to_string())
    };
    let trip = "goose,north-gateway,center-gateway,01:0c:cd:01:00:01";
    let reverse = "goose,center-gateway,north-gateway,01:0c:cd:01:00:01,lan0,lan1";
    let group = "c37118,north-gateway,center-gateway,239.1.1.1:4713";
    let format_udp =
        |listen| format!("c37118,north-gateway,center-gateway,,,,udp,{listen},192.0.2.9:1");
    for (first, second, expected) in [
        (trip, format!("{trip},lan0"), "state the interface in both rows"),
        (group, format!("{group},lan0"), "state the interface in both rows"),
        (trip, reverse.to_owned(), "delivers to the other's source"),
        (group, format_udp("0.0.0.0:4713"), "share a port"),
        (group, format_udp("[::]:4713"), "share a port"),
    ] {
        for error in [configure_pair(first, &second), configure_pair(&second, first)] {
            assert!(error.as_ref().is_err_and(|error| error.contains(expected)), "{error:?}");
        }
    }
    assert_eq!(configure_pair(group, &format_udp("192.0.2.1:4713")), Ok(()));
}

#[test]
fn publisher_column_may_name_the_device_of_a_goose_row() {
    for (column, value, is_accepted) in [
        ("publisher", "NORTH_P1", true),
        ("publishers", "NORTH_P1", true),
        ("publisher", "192.0.2.7", false),
    ] {
        let workspace = create_workspace();
        let table = format!("{},{column}\n{},,,{value}\n", HEADER.trim_end(), TRIP.trim_end());
        workspace.edit_table("services", |_| table);
        assert_eq!(workspace.configure_network().is_ok(), is_accepted, "{column} {value}");
    }
}

/// Configures GOOSE rows from north, each with its name, destinations and further fields.
fn configure_publishers(workspace: &Workspace, rows: &[(u8, &str, &str)]) -> Configuration {
    let header = "name,profile,source,destinations,group,deadline_ms,class";
    let rows = rows.iter().map(|(id, destinations, fields)| {
        format!("{id},goose,north-gateway,{destinations},01:0c:cd:01:00:0{id},{fields}\n")
    });
    workspace.edit_table("services", |_| format!("{header}\n{}", String::from_iter(rows)));
    workspace.configure_network().unwrap()
}

fn create_workspace_with_subscriber() -> Workspace {
    let workspace = create_workspace();
    workspace.edit_table("endpoints", |text| format!("{text}east-gateway,east-1\n"));
    workspace
}

fn list_flow_names(configuration: &Configuration) -> Vec<String> {
    let mut rows = configuration.network.get_network().services.clone();
    rows.sort_by_key(|row| row.name.clone());
    rows.into_iter().map(|row| row.flow).collect()
}

#[test]
fn row_that_gains_a_subscriber_keeps_its_flow_name() {
    let (workspace, both) = (create_workspace_with_subscriber(), "center-gateway;east-gateway");
    let first =
        list_flow_names(&configure_publishers(&workspace, &[(1, "center-gateway", "500,")]));
    let grown = configure_publishers(&workspace, &[(1, both, "500,")]);
    assert_eq!(list_flow_names(&grown), first);
    assert_eq!(list_circuits(grown.network.get_network())[0].legs.len(), 2, "{:?}", grown.warnings);
    // A new row shares the flow of its destinations, or gets another name than that.
    let rows = [(1, both, "500,"), (2, both, "500,"), (3, "center-gateway", "500,")];
    let third = configure_publishers(&workspace, &rows);
    let names = list_flow_names(&third);
    assert_eq!([0, 1, 2].map(|index| names[index] == first[0]), [true, true, false]);
    assert_eq!(list_flow_names(&workspace.configure_network().unwrap()), names);
}

#[test]
fn changed_row_without_a_circuit_keeps_its_previous_one() {
    let (center, both) = ("center-gateway", "center-gateway;east-gateway");
    // No route keeps a deadline of 1 ms.
    for changed_row in [(2, both, "1,"), (2, center, "1,alarm")] {
        let workspace = create_workspace_with_subscriber();
        configure_publishers(&workspace, &[(1, center, ","), (2, center, ",")]);
        let next = configure_publishers(&workspace, &[(1, center, ","), changed_row]);
        assert!(!next.is_changed);
        assert!(next.warnings.iter().any(|text| text.contains("\"2\" keeps its previous row")));
        assert_eq!(next.refused_trips.len(), usize::from(changed_row.1 == both));
    }
}

#[test]
fn changed_row_does_not_join_a_flow_that_keeps_its_previous_circuit() {
    let (center, both) = ("center-gateway", "center-gateway;east-gateway");
    for other_destinations in [both, center] {
        let workspace = create_workspace_with_subscriber();
        let rows = [(1, other_destinations, "500,"), (2, "east-gateway", "500,")];
        let first = configure_publishers(&workspace, &rows);
        // No route keeps a deadline of 1 ms.
        let next = configure_publishers(&workspace, &[(1, both, "500,"), (2, both, "1,")]);
        assert_eq!(list_flow_names(&next), list_flow_names(&first));
        assert_eq!(list_circuits(next.network.get_network()).len(), 2);
        assert!(next.warnings.iter().any(|text| text.contains("\"2\" keeps its previous row")));
    }
}

#[test]
fn circuit_gets_a_longer_deadline_only_from_a_changed_row() {
    let (workspace, center) = (create_workspace(), "center-gateway");
    for (rows, expected_ms) in [
        (&[(1, center, "100,"), (2, center, "300,")][..], 100),
        (&[(1, center, "200,"), (2, center, "350,")], 200),
        (&[(2, center, "350,")], 200),
        (&[(2, center, "400,")], 400),
    ] {
        let configuration = configure_publishers(&workspace, rows);
        let circuits = list_circuits(configuration.network.get_network());
        assert_eq!(circuits[0].spec.deadline_ns, expected_ms * flatwire_model::NS_PER_MS);
    }
}

/// Returns the circuit's deadline after the shorter of its two rows' deadlines has grown from 100 to 200 ms.
fn raise_deadline_of_one_row() -> u64 {
    let (workspace, center) = (create_workspace(), "center-gateway");
    configure_publishers(&workspace, &[(1, center, "100,"), (2, center, "300,")]);
    let next = configure_publishers(&workspace, &[(1, center, "200,"), (2, center, "300,")]);
    assert!(next.warnings.iter().any(|warning| warning.contains("keeps its previous deadline")));
    list_circuits(next.network.get_network())[0].spec.deadline_ns / flatwire_model::NS_PER_MS
}

#[test]
fn longer_deadline_of_one_row_leaves_the_circuit_of_an_unchanged_one() {
    assert_eq!(raise_deadline_of_one_row(), 100);
}

#[test]
#[should_panic(expected = "known issue 21.72")]
fn row_of_a_shared_flow_gets_its_longer_deadline() {
    assert_eq!(raise_deadline_of_one_row(), 200, "known issue 21.72");
}

/// A gateway leaves a flow as soon as its row does, so the row's new flow must already run.
#[test]
#[should_panic(expected = "known issue 21.77")]
fn row_of_a_shared_flow_that_gains_a_subscriber_stays_on_a_running_flow() {
    let (workspace, center) = (create_workspace_with_subscriber(), "center-gateway");
    let first = configure_publishers(&workspace, &[(1, center, "500,"), (2, center, "500,")]);
    let rows = [(1, center, "500,"), (2, "center-gateway;east-gateway", "900,")];
    let next = configure_publishers(&workspace, &rows);
    assert_eq!(list_flow_names(&next), list_flow_names(&first), "known issue 21.77");
}
