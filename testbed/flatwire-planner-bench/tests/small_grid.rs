//! The benchmark on a small grid. It asserts no timing.

use std::time::Duration;

use flatwire_planner_bench::run_benchmark;
use flatwire_scenario::generate::{GenerateOptions, generate_scenario};
use flatwire_scenario::plan_schedules;

#[test]
fn every_setup_is_answered_and_released() {
    let options = GenerateOptions { relay_count: 8, duration_s: 5.0, ..Default::default() };
    let mut scenario = generate_scenario(&options).unwrap();
    plan_schedules(&mut scenario, &Default::default()).unwrap();
    let storms =
        run_benchmark(scenario.network, &scenario.flows, &[10], Duration::from_secs(1), None);
    let [storm] = &storms.unwrap()[..] else { panic!("one rate gives one storm") };
    assert_eq!(storm.granted_count + storm.refused_count, 10, "{storm:?}");
    assert!(storm.granted_count > 0 && storm.leader_datagram_count > 0.0, "{storm:?}");
}
