//! What the executable of the services does not contain.

use std::process::Command;

use memchr::memmem;

/// Parts of the symbol names of the test equipment, and its option.
const TESTBED_MARKERS: [&str; 6] = [
    "flatwire_audit",
    "flatwire_clock_faults",
    "flatwire_lab",
    "flatwire_replay",
    "flatwire_sim",
    "clock-faults-from-stdin",
];

fn find_markers<'a>(executable: &str, markers: &[&'a str]) -> Vec<&'a str> {
    let bytes = std::fs::read(executable).unwrap();
    markers
        .iter()
        .copied()
        .filter(|marker| memmem::find(&bytes, marker.as_bytes()).is_some())
        .collect()
}

#[test]
fn daemon_links_no_test_equipment() {
    assert_eq!(find_markers(env!("CARGO_BIN_EXE_flatwire"), &TESTBED_MARKERS), TESTBED_MARKERS);
    let markers = [&TESTBED_MARKERS[..], &["src/fuzz.rs", "fuzz_goose", "flatwire_relay"]].concat();
    assert_eq!(find_markers(env!("CARGO_BIN_EXE_flatwired"), &markers), ["flatwire_relay"]);
}

#[test]
fn daemon_has_only_the_commands_of_the_services() {
    let output = Command::new(env!("CARGO_BIN_EXE_flatwired")).arg("--help").output().unwrap();
    let help = String::from_utf8(output.stdout).unwrap();
    let lines = help.lines().skip_while(|line| *line != "Commands:").skip(1);
    let commands: Vec<_> = lines.map_while(|line| line.split_whitespace().next()).collect();
    assert_eq!(commands, ["relay", "planner", "proxy", "gateway", "console", "help"]);
}
