//! The spacing of a slot's cells in the lab's captures.

use std::fs::File;

use flatwire_audit::capture::read_capture;

use crate::commands::create_lab_command;
use crate::concurrency::acquire_cluster_permit;
use crate::load::create_loaded_scenario;

#[tokio::test]
async fn loopback_capture_spaces_cells_at_the_line_rate() {
    let _permit = acquire_cluster_permit().await;
    check_spacing("loopback");
}

#[test]
#[ignore = "needs root; .ci/suites/lab.sh runs it"]
fn netns_link_spaces_cells_at_the_line_rate() {
    check_spacing("netns");
}

fn check_spacing(network: &str) {
    let (mut scenario, directory) = (create_loaded_scenario(), tempfile::tempdir().unwrap());
    scenario.network.links.iter_mut().for_each(|link| link.capacity_bps = 8_000_000);
    scenario.write(directory.path()).unwrap();
    // Each cell takes 1 ms of its line.
    let mut rows = "a,b,cell_bytes,period_us,cells_per_slot\n".to_owned();
    for direction in scenario.network.iter_directions() {
        rows += &(scenario.network.format_direction(direction).replace('>', ",") + ",934,6000,3\n");
    }
    let [schedule_file, output_directory] =
        ["rows.csv", "output"].map(|name| directory.path().join(name));
    std::fs::write(&schedule_file, rows).unwrap();
    let output = create_lab_command("run", directory.path(), &output_directory)
        .args(["--capture", "14", "--share-cores", "--network", network, "--schedule"])
        .arg(&schedule_file)
        .output()
        .unwrap();
    assert!(matches!(output.status.code(), Some(0 | 1)), "{output:?}");
    let (capture, _) =
        read_capture(File::open(output_directory.join("captures/a0__a1.pcap")).unwrap()).unwrap();
    let mut gaps_ns =
        Vec::from_iter(capture.cells.windows(2).map(|pair| pair[1].time_ns - pair[0].time_ns));
    gaps_ns.sort_unstable();
    // A stall between the rate limit and the capture's timestamp can shorten single gaps.
    let gap_ns = gaps_ns[gaps_ns.len() / 4];
    assert!(gap_ns >= 750_000, "gap_ns = {gap_ns}");
}
