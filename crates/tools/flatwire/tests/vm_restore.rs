//! A relay and a planner whose mock VMClock device reports a restore from a snapshot.

mod ring;

use std::io::read_to_string;
use std::process::Stdio;

use flatwire_sys::supervision::deny_realtime_priority;
use flatwire_sys::vm_generation::{DEVICE_VARIABLE, write_mock_device};
use ring::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn relay_and_planner_exit_after_a_restore_and_keep_their_flows() {
    let mut ring = Ring::start().await;
    let device = ring.directory.path().join("vmclock");
    write_mock_device(&device, 1).unwrap();
    (ring.relays[0], ring.planners[0]) = (None, None);
    let mut relay_command = create_command();
    deny_realtime_priority(&mut relay_command);
    relay_command.args(["relay", "--config"]).arg(&ring.deployment.relays[0].config_file);
    let mut commands = [relay_command, ring.create_planner_command(0, "")];
    let mut start_processes = || {
        commands.each_mut().map(|command| {
            Process(command.env(DEVICE_VARIABLE, &device).stderr(Stdio::piped()).spawn().unwrap())
        })
    };
    let processes = start_processes();
    let client = ring.connect_sender("scada").await;
    let options = create_flow_options(&["breaker"]);
    let flow = retry_until_ok(async || client.reserve_flow("a", options.clone()).await).await.flow;

    write_mock_device(&device, 2).unwrap();
    for mut process in processes {
        let status = retry_until_ok(async || process.0.try_wait().unwrap().ok_or("running")).await;
        let stderr = read_to_string(process.0.stderr.take().unwrap()).unwrap();
        assert_eq!(status.code(), Some(2), "{stderr}");
        assert!(stderr.contains("vm_generation_counter changed from 1 to 2"), "{stderr}");
    }
    // This file makes the next start record a gap in the event log.
    assert!(ring.deployment.relays[0].config.node.state_directory.join("events/running").exists());

    let _processes = start_processes();
    let flows = retry_until_ok(async || client.list_flows().await).await;
    assert_eq!(Vec::from_iter(flows.iter().map(|info| info.flow)), [flow]);
}
