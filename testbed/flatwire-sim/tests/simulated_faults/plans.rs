//! Plans of the optimizer under the worst load that their contracts allow.

use flatwire_admission::PlanOptions;
use flatwire_model::FlowSpec;
use flatwire_scenario::generate::{GenerateOptions, Shape, generate_scenario};
use flatwire_scenario::{Message, plan_schedules};
use flatwire_sim::HostTiming;

use crate::grid::{Grid, MS};

/// The bursts of one round are sent within these times: at once, then staggered.
const SPREADS_MS: [u64; 4] = [0, 5, 15, 30];
const ROUND_MS: u64 = 300;

fn check_bursts(shape: Shape) {
    let options = GenerateOptions {
        relay_count: 24,
        shape,
        duration_s: 1.5,
        setups_per_second: Some(0),
        ..GenerateOptions::default()
    };
    let mut scenario = generate_scenario(&options).unwrap();
    let plan = plan_schedules(&mut scenario, &PlanOptions::default()).unwrap();
    let mut outcomes = plan.outcomes.iter();
    scenario.flows.retain(|_| outcomes.next().unwrap().is_ok());
    scenario.faults.clear();
    scenario.messages.clear();
    for (round, spread_ms) in (0..).zip(SPREADS_MS) {
        for (flow_index, flow) in (0..).zip(&scenario.flows) {
            let FlowSpec { burst_messages, max_message_bytes: size_bytes, .. } = flow.spec;
            let offset_ns = u64::from(flow_index) * 7_919_311 % (spread_ms * MS + 1);
            let message = Message {
                time_ns: (50 + round * ROUND_MS) * MS + offset_ns,
                flow_index,
                size_bytes,
            };
            scenario.messages.extend(std::iter::repeat_n(message, burst_messages as usize));
        }
    }
    let message_count = scenario.messages.len() as u64;
    let mut grid = Grid { scenario, options: Default::default() };
    grid.options.host_timing = HostTiming::Limit;
    let history = grid.run_checked().history;
    let classes = ["trip", "alarm", "control", "telemetry"].map(|name| history.get_class(name));
    assert_eq!(classes.iter().map(|class| class.conforming_count).sum::<u64>(), message_count);
    assert!(classes.iter().all(|class| class.missed_count == 0), "{history}");
}

#[test]
fn circuits_of_a_mesh_keep_their_bounds_with_all_bursts() {
    check_bursts(Shape::Mesh);
}

#[test]
fn circuits_on_full_rings_keep_their_bounds_with_all_bursts() {
    check_bursts(Shape::Rings);
}
