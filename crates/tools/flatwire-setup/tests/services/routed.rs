//! The rows of multicast and IP services.

use flatwire_model::{ClusterVersion, FlowClass, Network};

use super::{Workspace, create_workspace, list_circuits};

const TABLE: &str = "\
name,profile,source,destinations,source_prefixes,destination_prefixes,group,publisher,class,protocol
lan,IP,center-gateway,north-gateway,192.0.2.0/24,\"198.51.100.0/25, 198.51.100.0/24; fd00::/64\"
trip,goose_compact,north-gateway,center-gateway,,,239.1.1.1:102,198.51.100.7,other
";

fn configure_table(workspace: &Workspace, further_row: &str) -> anyhow::Result<Network> {
    workspace.edit_table("services", |_| format!("{TABLE}{further_row}"));
    Ok(Network::clone(workspace.configure_network()?.network.get_network()))
}

#[test]
fn only_the_flows_of_an_ip_row_may_use_the_padding_and_both_kinds_need_version_3() {
    let workspace = create_workspace();
    let mut network = configure_table(&workspace, "").unwrap();
    let stored =
        flatwire_config::SignedNetwork::read(&workspace.directory.path().join("network.toml"));
    assert_eq!(stored.unwrap().get_network().services, network.services);
    let circuits = list_circuits(&network);
    let rates = Vec::from_iter(circuits.iter().map(|circuit| {
        assert_eq!(
            (circuit.spec.class, network.check_policy(&circuit.spec, 0)),
            (FlowClass::Other, Ok(()))
        );
        (&*circuit.name, 1_000_000_000 / circuit.spec.message_interval_ns)
    }));
    let ip = ("other-ip-center-gateway+north-gateway", 12);
    assert_eq!(rates, [ip, ip, ("other-multicast-north-gateway+center-gateway", 102)]);
    assert!(circuits[..2].iter().all(|circuit| network.permits_bulk(&circuit.spec)));
    network.cluster_version = ClusterVersion::V2;
    while !network.services.is_empty() {
        assert!(
            network
                .check_services()
                .unwrap_err()
                .to_string()
                .contains("requires cluster version 3")
        );
        network.services.remove(0);
    }

    workspace.edit_table("services", |text| {
        text.lines().filter(|line| !line.starts_with("lan")).collect::<Vec<_>>().join("\n")
    });
    let configuration = workspace.configure_network().unwrap();
    let network = configuration.network.get_network();
    assert!(!network.permits_bulk(&list_circuits(network)[0].spec));
}

#[test]
fn bad_row_gets_its_line_and_cause() {
    let workspace = create_workspace();
    let (ip, multicast) =
        ("new,ip,north-gateway,center-gateway", "new,c37118,north-gateway,center-gateway,,");
    for (row, expected) in [
        (
            format!("{ip},198.51.100.200/32,10.0.0.0/8"),
            "overlaps 198.51.100.0/24, which \"center-gateway\" routes",
        ),
        (
            format!("{ip},10.0.0.0/8,192.0.0.0/16"),
            "overlaps 192.0.2.0/24, which \"north-gateway\" routes",
        ),
        (format!("{ip},10.0.0.0/8,10.1.0.0/16"), "of source_prefixes overlaps 10.1.0.0/16"),
        (format!("{ip},10.0.0.1,172.16.0.0/16"), "source_prefixes \"10.0.0.1\" is not a prefix"),
        (format!("{ip},10.0.0.0/8,"), "destination_prefixes must list 1 to 64"),
        (format!("{ip},10.0.0.0/8,239.0.0.0/8"), "use a multicast service"),
        (format!("{ip},10.0.0.0/8,172.16.0.0/16,,,trip"), "must be other"),
        (
            format!("{ip},,,239.1.1.2:102,,,multicast"),
            "profile ip does not go with protocol multicast",
        ),
        (format!("{multicast},239.1.1.1:102"), "\"trip\" already carries these datagrams"),
        (format!("{multicast},192.0.2.1:102"), "is not a multicast address"),
        (format!("{multicast},239.1.1.2,,,multicast"), "is not a multicast address and a port"),
        (format!("{multicast},239.1.1.2:102,fd00::1"), "publisher fd00::1 is not"),
    ] {
        let error = configure_table(&workspace, &row).unwrap_err().to_string();
        assert!(error.contains("services.csv, line 4") && error.contains(expected), "{error}");
    }
}
