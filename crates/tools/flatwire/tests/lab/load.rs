//! The scenario that the tests share.

use flatwire_lab::create_ladder_scenario;
use flatwire_model::{FlowClass, FlowSpec, NS_PER_MS, Protection};
use flatwire_scenario::{Flow, Manifest, Message, Scenario};

pub(crate) const DURATION_MS: u64 = 3_000;
const MESSAGE_INTERVAL_MS: u64 = 20;
const SETUP_INTERVAL_MS: usize = 50;

/// Creates a ladder of 6 relays with permanent flows of each kind, and a setup every 50 ms.
pub(crate) fn create_loaded_scenario() -> Scenario {
    let mut scenario = create_ladder_scenario(2);
    scenario.manifest = Manifest {
        transfers: Vec::new(),
        duration_s: 3.0,
        storm_start_s: 1.0,
        storm_end_s: 2.0,
        leak_blocks: vec![false],
    };
    add_flow(&mut scenario, "dual-homed", &["sender", "receiver"], Protection::Full, 0);
    add_flow(&mut scenario, "single-homed", &["at-a0", "at-b2"], Protection::Full, 0);
    add_flow(&mut scenario, "unprotected", &["at-a2", "at-a0"], Protection::None, 0);
    add_flow(&mut scenario, "fan-out", &["at-b1", "sender", "at-a2"], Protection::Full, 0);
    for open_ms in (1..DURATION_MS - 200).step_by(SETUP_INTERVAL_MS) {
        add_flow(
            &mut scenario,
            &format!("short-{open_ms}"),
            &["receiver", "sender"],
            Protection::None,
            open_ms,
        );
    }
    scenario
}

/// Adds a flow from the first of `endpoints` to the others. Unless `open_ms` is 0, it lasts 200 ms.
fn add_flow(
    scenario: &mut Scenario,
    name: &str,
    endpoints: &[&str],
    protection: Protection,
    open_ms: u64,
) {
    let ids =
        Vec::from_iter(endpoints.iter().map(|name| scenario.network.find_endpoint(name).unwrap()));
    let close_ms = (open_ms > 0).then_some(open_ms + 200);
    let flow_index = scenario.flows.len() as u32;
    scenario.flows.push(Flow {
        name: name.to_owned(),
        spec: FlowSpec {
            source: ids[0],
            destinations: ids[1..].to_vec(),
            class: if open_ms == 0 { FlowClass::Trip } else { FlowClass::Control },
            deadline_ns: 100 * NS_PER_MS,
            max_message_bytes: 1_000,
            burst_messages: 3,
            message_interval_ns: MESSAGE_INTERVAL_MS * NS_PER_MS / 2,
            protection,
        },
        has_explicit_protection: true,
        open_time_ns: open_ms * NS_PER_MS,
        is_standing: false,
        close_time_ns: close_ms.map(|close_ms| close_ms * NS_PER_MS),
    });
    let times_ms = (open_ms..close_ms.unwrap_or(DURATION_MS)).step_by(MESSAGE_INTERVAL_MS as usize);
    scenario.messages.extend(times_ms.map(|time_ms| Message {
        time_ns: time_ms * NS_PER_MS,
        flow_index,
        size_bytes: 1 + (time_ms * 7 % 1_000) as u32,
    }));
}

/// Writes the scenario to a temporary directory, with `fault_rows` as the rows of `faults.csv`.
pub(crate) fn write_loaded_scenario(fault_rows: &str) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    create_loaded_scenario().write(directory.path()).unwrap();
    let rows = fault_rows.split_whitespace().collect::<Vec<_>>().join("\n");
    std::fs::write(
        directory.path().join("faults.csv"),
        format!("time_s,action,target,value\n{rows}\n"),
    )
    .unwrap();
    directory
}
