//! The example configuration, and the errors for mistakes in it.

use flatwire_gateway::GatewayConfig;

const EXAMPLE: &str = include_str!("../gateway.example.toml");

fn describe_config(text: &str) -> Result<String, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    GatewayConfig::read(file.path())
        .map(|config| config.to_string())
        .map_err(|error| error.to_string())
}

#[test]
fn profiles_supply_the_parameters_that_are_not_overridden() {
    let description = describe_config(EXAMPLE).unwrap();
    let expected = "north-pmu: telemetry flow to center-gateway; 100ms, 1490 bytes, burst 5, 122/s, protection relay\n";
    assert!(description.contains(expected), "{description}");
    let windows_text = format!("\u{feff}{}", EXAMPLE.replace('\n', "\r\n"));
    assert_eq!(
        describe_config(&windows_text.replace("01:0c:cd:01:00:01", "01-0C-CD-01-00-01")),
        Ok(description)
    );
}

#[test]
fn control_block_count_sizes_a_goose_flow() {
    let text = EXAMPLE.replace("groups =", "control_block_count = 5\ngroups =");
    assert!(describe_config(&text).unwrap().contains("512 bytes, burst 41, 960/s"));
}

#[test]
fn errors_name_the_line_and_the_cause() {
    let overlapping = "[[goose]]\nname = 'copy'\npeers = ['east-gateway']\ninterface = 'eth1'\ngroups = ['01:0c:cd:01:00:01']\n[[udp]]";
    let second_peer = "[[ip]]\nname = 'other'\npeer = 'east-gateway'\nlocal_prefixes = ['192.0.2.0/24']\npeer_prefixes = ['198.51.100.8/32']\n[[ip]]";
    let cases = [
        ("format_version = 1", "format_version = 2", "line 2: unsupported format_version"),
        (r#"["/run/flatwire/api.sock"]"#, "[]", "line 6: relays must list"),
        ("01:0c:cd", "00:0c:cd", "line 18: group"),
        ("iec104", "profinet", "line 27: unknown variant"),
        (r#"connect = "192.0.2.10:2404""#, "", "line 24: a TCP service requires"),
        (r#"protection = "relay""#, "max_message_bytes = 1", "line 30: max_message_bytes must"),
        (r#"connect = "192.0.2.11"#, r#"listen = "239.1.2.3"#, "line 30: listen must be a unicast"),
        ("north-monitor", "north-rtu", "line 38: service name"),
        ("[[udp]]", overlapping, r#"line 30: service "intertrip" already carries"#),
        ("239.1.1.1", "192.0.2.7", "line 45: group 192.0.2.7:4712 is not a multicast address"),
        (
            "198.51.100.0/24",
            "198.51.100.1/24",
            "line 53: 198.51.100.1/24 of peer_prefixes has host bits",
        ),
        (
            "198.51.100.0/24",
            "0.0.0.0/0",
            "line 53: 192.0.2.0/24 of local_prefixes overlaps 0.0.0.0/0",
        ),
        (
            "[[ip]]",
            "[[ip]]\nflow.class = 'trip'",
            "line 53: the class of an IP service must be other",
        ),
        (
            "[[ip]]",
            second_peer,
            "line 58: 198.51.100.0/24 overlaps 198.51.100.8/32 of the peer of service",
        ),
    ];
    for (original, replacement, expected) in cases {
        let message = describe_config(&EXAMPLE.replace(original, replacement)).unwrap_err();
        assert!(message.contains(&format!(", {expected}")), "{message}");
    }
}

#[test]
fn flow_table_lists_each_outgoing_flow_as_standing() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let receiver = "[[goose]]\nname = 'receiver'\npeers = ['east-gateway']\ninterface = 'eth1'\n";
    std::fs::write(&file, EXAMPLE.replace("north-rtu", "rtu, north") + receiver).unwrap();
    let mut table = Vec::new();
    GatewayConfig::read(file.path()).unwrap().write_flow_table(&mut table).unwrap();
    let expected = "\
name,source,destinations,class,deadline_ms,max_message_bytes,burst_messages,peak_messages_per_second,protection,standing
intertrip,north-gateway,south-gateway;east-gateway,trip,40,512,9,260,full,true
north-pmu,north-gateway,center-gateway,telemetry,100,1490,5,122,relay,true
\"rtu, north\",north-gateway,center-gateway,control,100,256,12,200,full,true
north-monitor,north-gateway,center-gateway,other,1000,1024,8,50,full,true
north-phasors,north-gateway,center-gateway,telemetry,100,1477,5,122,full,true
north-lan,north-gateway,center-gateway,other,1000,1505,9,12,full,true
";
    assert_eq!(String::from_utf8(table).unwrap(), expected);
}
