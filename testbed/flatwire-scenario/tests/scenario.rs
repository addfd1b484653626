//! Scenario directories that were written by hand.

use flatwire_model::FlowClass;
use flatwire_scenario::Scenario;

const FILES: [(&str, &str); 8] = [
    ("sites.csv", "name,kind\nnorth,control_center\n"),
    ("relays.csv", "name,site\nr1,north\nr2,north\nr3,north\n"),
    (
        "links.csv",
        "a,b,latency_ms,capacity_bps,shared_risk_group\nr1,r2,1,2e6,süd\nr2,r3,1,2e7,süd\n",
    ),
    ("endpoints.csv", "name,home_relays\ne1,r1\ne2,r2;r3\n"),
    (
        "flows.csv",
        "name,source,destinations,class,deadline_ms,max_message_bytes,burst_messages,\
      peak_messages_per_second\nf,e1,e2,trip,40,100,1,10\n",
    ),
    ("messages.csv", "time_s,flow,bytes\n0.5,f,100\n"),
    ("faults.csv", "time_s,action,target\n0.5,crash_relay,r2\n"),
    ("manifest.json", r#"{"duration_s": 1}"#),
];

fn read_with_replacement(original: &str, replacement: &str) -> Result<Scenario, String> {
    let directory = tempfile::tempdir().unwrap();
    for (name, text) in FILES {
        std::fs::write(directory.path().join(name), text.replace(original, replacement)).unwrap();
    }
    Scenario::read(directory.path()).map_err(|error| error.to_string())
}

#[test]
fn other_spellings_give_the_same_scenario() {
    let expected = read_with_replacement("", "").unwrap();
    assert_eq!(
        (expected.flows[0].spec.class, expected.network.planners.len()),
        (FlowClass::Trip, 1)
    );
    for (original, replacement) in [
        ("2e7,süd", "2e7,Su\u{308}d"),
        ("trip", "Ｔrip."),
        ("control_center", "Control Centre"),
        ("crash_relay", "Crash relay"),
    ] {
        assert_eq!(
            read_with_replacement(original, replacement).as_ref(),
            Ok(&expected),
            "{replacement}"
        );
    }
}

#[test]
fn list_of_shared_risk_groups_is_split_or_refused() {
    let read_field = |field: &str| read_with_replacement("2e7,süd", &format!("2e7,\"{field}\""));
    for separator in [";", ", ", "\n", "\r\n", " | "] {
        let scenario = read_field(&format!("Main  St{separator}SÜD")).unwrap();
        assert_eq!(scenario.network.links[1].shared_risk_groups, ["Main  St", "süd"]);
    }
    for separator in [" ", "/", " + ", " and "] {
        let list = format!("nord{separator}süd");
        for result in [read_field(&list), read_with_replacement("2e6,süd", &format!("2e6,{list}"))]
        {
            let error = result.unwrap_err();
            assert!(error.contains("line 3: shared_risk_group \"nord"), "{error}");
        }
    }
}

#[test]
fn shared_risk_group_column_is_optional_but_may_not_be_misnamed() {
    let original = ",shared_risk_group\nr1,r2,1,2e6,süd\nr2,r3,1,2e7,süd\n";
    read_with_replacement(original, ",product\nr1,r2,1,2e6,E1\nr2,r3,1,2e7,\n").unwrap();
    for name in ["Shared risk groups", "SRLG", "shard_risk"] {
        let error = read_with_replacement("shared_risk_group", name).unwrap_err();
        assert!(error.contains("line 1: the header lacks column shared_risk_group"), "{error}");
    }
}

#[test]
fn mistakes_are_located() {
    for (original, replacement, expected) in [
        (
            "shared_risk_group",
            "conduit",
            "links.csv, line 1: the header lacks column shared_risk_group",
        ),
        ("center\n", "center\nTotal,\n", "sites.csv, line 3: kind is empty"),
        ("r2;r3", "r2;r4", "endpoints.csv, line 3: relay \"r4\" is not defined"),
        ("crash_relay", "flood_site", "faults.csv, line 2: action \"flood_site\" is not supported"),
    ] {
        let error = read_with_replacement(original, replacement).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}
