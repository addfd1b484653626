//! Inventories whose meaning must not depend on spelling, row order or other files.

use flatwire_inventory::{Flow, Inventory, read_deployment_flows, read_flows};
use tempfile::TempDir;

/// Writes two links, which end in `fields` under `columns`.
fn write_inventory(columns: &str, fields: [&str; 2]) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let [first, second] = fields;
    let links =
        format!("a,b,latency_ms,capacity_bps,{columns}\na,b,1,1e8,{first}\na,c,1,1e8,{second}\n");
    for (name, text) in [
        ("sites.csv", "name,kind\nwest,control_center\n"),
        ("relays.csv", "name,site\na,west\nb,west\nc,west\n"),
        ("links.csv", &links),
        ("endpoints.csv", "name,home_relays\nx,a\ny,b\n"),
    ] {
        std::fs::write(directory.path().join(name), text).unwrap();
    }
    directory
}

#[test]
fn no_shared_risk_is_lost_in_a_second_column_or_a_pasted_character() {
    for (columns, field, expected) in [
        (
            "shared_risk_group,Shared risk group 2",
            "bridge,duct-7",
            "line 1: column shared_risk_group_2",
        ),
        ("shared_risk_group,Conduit 2", "bridge,duct-7", "column conduit_2"),
        ("shared_risk_group,SharedRiskGroup2", "bridge,duct-7", "is not read"),
        ("shared_risk_group", "duct-7\u{fe0f}", "contains U+FE0F"),
        ("shared_risk_group", "duct\u{2013}7", "contains U+2013"),
        ("shared_risk_group", "duct-7\u{200b}", "contains U+200B"),
        ("shared_risk_group", "\"\"\"\"", "is a ditto mark"),
        ("shared_risk_group", "-''-", "is a ditto mark"),
        ("shared_risk_group", "Ditto", "is a ditto mark"),
    ] {
        let directory = write_inventory(columns, ["duct-7", field]);
        let error = Inventory::read(directory.path()).map(drop).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn unrelated_column_that_ends_in_a_digit_is_ignored() {
    let columns = "shared_risk_group,Duct area (mm²),Risk review 2026";
    let inventory = Inventory::read(write_inventory(columns, ["duct-7,9,done", ""]).path());
    assert_eq!(inventory.unwrap().network.links[0].shared_risk_groups, ["duct-7"]);
}

#[test]
fn equivalent_unicode_forms_are_one_group() {
    for fields in [["brücke", "bru\u{308}cke"], ["ท่อ7", "ท่อ\u{ff17}"]] {
        let inventory = Inventory::read(write_inventory("shared_risk_group", fields).path());
        let links = inventory.unwrap().network.links;
        assert_eq!(links[0].shared_risk_groups, links[1].shared_risk_groups);
    }
}

#[test]
fn deployment_refuses_a_flow_whose_meaning_depends_on_messages_csv() {
    let directory = write_inventory("shared_risk_group", ["", ""]);
    let directory = directory.path();
    let network = Inventory::read(directory).unwrap().network;
    std::fs::write(directory.join("messages.csv"), "time_s,flow,bytes\n").unwrap();
    for (class, standing, expected) in
        [("trip", "", false), ("tripp", "true", false), ("trip", "false", true)]
    {
        let header = Flow::REQUIRED_COLUMNS.join(",");
        let text = format!("{header},standing\nopen,x,y,{class},40,100,3,10,{standing}\n");
        std::fs::write(directory.join("flows.csv"), &text).unwrap();
        assert_eq!(read_flows(directory, &network).unwrap().len(), 1);
        assert_eq!(read_deployment_flows(directory, &network).is_ok(), expected, "{text}");
    }
}

#[test]
fn title_with_two_fields_is_no_site() {
    let directory = write_inventory("note", ["", ""]);
    let read_sites = |text| {
        std::fs::write(directory.path().join("sites.csv"), text).unwrap();
        Inventory::read(directory.path()).map(|inventory| inventory.network.sites.len())
    };
    assert_eq!(read_sites("Revision,3\nname,kind\nwest,control_center\n").unwrap(), 1);
    let error = read_sites("west,control_center\nname,kind\n").unwrap_err().to_string();
    assert!(error.contains("site \"west\" is not defined"), "{error}");
}

#[test]
fn host_limits_client_latency_and_dscp_are_read_and_written() {
    let directory = write_inventory("DSCP", ["46", ""]);
    let directory = directory.path();
    let read_relays = |columns: &str, fields: &str| {
        let text = format!("name,site,{columns}\na,west,{fields}\nb,west\nc,west\n");
        std::fs::write(directory.join("relays.csv"), text).unwrap();
        Inventory::read(directory).map_err(|error| error.to_string())
    };
    let columns = "Slots in per second,bytes_out_per_second,min_client_latency_ms";
    let network = read_relays(columns, "4000,2.5e7,0.05").unwrap().network;
    assert_eq!(network.relays[0].limits.to_array(), [Some(4_000), None, None, Some(25_000_000)]);
    assert_eq!(network.relays[0].min_client_latency_ns, 50_000);
    assert_eq!(network.relays[1].limits, Default::default());
    assert_eq!([network.links[0].dscp, network.links[1].dscp], [46, 0]);
    flatwire_inventory::write_inventory(directory, &network, &[]).unwrap();
    assert_eq!(Inventory::read(directory).unwrap().network, network);

    for (column, field, expected) in [
        ("slots_in", "4000", "lacks column slots_in_per_second but has slots_in"),
        ("slots_out_per_second", "0", "line 2: slots_out_per_second"),
        ("min_client_latency_ms", "101", "line 2: min_client_latency_ms"),
    ] {
        let error = read_relays(column, field).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
    let error = Inventory::read(write_inventory("dscp", ["64", ""]).path()).unwrap_err();
    assert!(error.to_string().contains("line 2: dscp"), "{error}");
}
