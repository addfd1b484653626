//! The control plane of a site behind a thin or long line, under overload and after outages.

use std::ops::Range;

use flatwire_model::{FlowClass, FlowState, NS_PER_S, Protection, Refusal, Schedule};
use flatwire_replay::ObservationKind;
use flatwire_scenario::FaultAction::{self, *};
use flatwire_scenario::PlannerTarget::{All, Leader};
use flatwire_scenario::output::{AdmissionOutcome, AdmissionRow};
use flatwire_sim::SimulationResult;

use crate::grid::{Grid, MS};
use crate::results::assert_no_missed_trip;

/// The links from site `d` to the planners.
#[derive(Clone, Copy)]
struct Line {
    schedule: Schedule,
    /// Twice its latency.
    latency_round_trip_ms: u64,
    /// About the opens a second that the line carries, or the leader if that is slower.
    capacity: u64,
}

const fn create_line(cell_bytes: u16, period_us: u32, round_trip_ms: u64, capacity: u64) -> Line {
    let cells_per_slot = if cell_bytes > 1_472 { 14 } else { 1 };
    let schedule = Schedule { cell_bytes, period_us, cells_per_slot };
    Line { schedule, latency_round_trip_ms: round_trip_ms, capacity }
}

const NEAR_64_KBIT: Line = create_line(192, 32_000, 1, 30);
const FAR_64_KBIT: Line = create_line(192, 32_000, 1_000, 30);
const MIDDLE_512_KBIT: Line = create_line(192, 4_000, 100, 200);
const FAR_3_MBIT: Line = create_line(1_472, 4_000, 1_000, 250);
const NEAR_1_GBIT: Line = create_line(8_972, 1_000, 1, 250);

/// The leader's time for one search, which limits the fast lines.
const SEARCH_TIME_US: u16 = 4_000;

impl std::fmt::Debug for Line {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let rate_kbit_s = self.schedule.wire_bps() / 1_000;
        write!(formatter, "{rate_kbit_s} kbit/s, {} ms", self.latency_round_trip_ms)
    }
}

impl Line {
    /// Includes the slots of a full datagram in each direction, and the links between the planners.
    fn get_round_trip_ms(self) -> u64 {
        let slot_count = 300_u64.div_ceil(self.schedule.slot_bytes());
        self.latency_round_trip_ms + 2 * slot_count * self.schedule.period_ns() / MS + 20
    }

    fn create_grid(self, duration_ms: u64) -> Grid {
        let schedule = Schedule { cell_bytes: 1_472, period_us: 4_000, cells_per_slot: 2 };
        let mut grid = Grid::create_line(4, schedule, duration_ms as f64 / 1e3);
        grid.options.search_time_us = SEARCH_TIME_US;
        for [near, far] in [["c0", "d0"], ["c1", "d1"]] {
            let index = grid.get_direction(near, far).to_link().to_index();
            let link = &mut grid.scenario.network.links[index];
            link.latency_ns = self.latency_round_trip_ms * MS / 2;
            link.min_latency_ns = link.latency_ns;
            link.capacity_bps = self.schedule.wire_bps() * 11 / 10;
            link.schedules = [self.schedule; 2];
        }
        let spec = &mut grid.add_flow("d0", "c0", 1_000).spec;
        (spec.protection, spec.deadline_ns) = (Protection::None, 2 * NS_PER_S);
        grid
    }
}

/// Adds a flow within site `d`, which books nothing on the line.
fn add_open(grid: &mut Grid, class: FlowClass, time_ns: u64) {
    let flow = grid.add_idle_flow("d0", "d1");
    flow.name = format!("substation-17/{}/breaker-position", flow.name);
    flow.open_time_ns = time_ns;
    let spec = &mut flow.spec;
    (spec.class, spec.protection, spec.max_message_bytes) = (class, Protection::None, 8);
    (spec.deadline_ns, spec.message_interval_ns) = (2 * NS_PER_S, 60 * NS_PER_S);
}

fn add_opens(grid: &mut Grid, class: FlowClass, rate: u64, interval_ms: Range<u64>) {
    let times_ns = interval_ms.start * MS + 1..interval_ms.end * MS;
    times_ns.step_by((NS_PER_S / rate) as usize).for_each(|time_ns| add_open(grid, class, time_ns));
}

fn run_grid(grid: &Grid) -> SimulationResult {
    let result = grid.start_simulation().finish_replay();
    assert_eq!(result.list_failures(), []);
    result
}

/// Lists the opens of `class` that were requested in `interval_ms`.
fn list_opens(
    result: &SimulationResult,
    class: FlowClass,
    interval_ms: Range<u64>,
) -> Vec<&AdmissionRow> {
    let opens = result.scenario.flows.iter().zip(&result.admissions);
    let opens = opens.filter(|(flow, _)| {
        flow.spec.class == class && interval_ms.contains(&(flow.open_time_ns / MS))
    });
    let rows = Vec::from_iter(opens.map(|(_, row)| row));
    assert!(!rows.is_empty(), "no {class} in {interval_ms:?}");
    rows
}

/// Asserts that all of `rows` are granted, and returns the longest time that one took.
#[track_caller]
fn expect_grants_ms(rows: &[&AdmissionRow]) -> u64 {
    assert_eq!(rows.iter().find(|row| row.outcome != AdmissionOutcome::Admitted), None);
    rows.iter().map(|row| (row.decided_ns - row.requested_ns) / MS).max().unwrap_or(0)
}

/// Offers `factor` times the capacity of `line` in opens of `class`. Returns the grants a second.
fn run_overload(line: Line, class: FlowClass, factor: u64) -> u64 {
    let round_trip_ms = line.get_round_trip_ms();
    let start_ms = 2_000 + 4 * round_trip_ms;
    let steady_ms = start_ms + 1_000 + 3 * round_trip_ms;
    let end_ms = steady_ms + 3_000 + 6 * round_trip_ms;
    let recovered_ms = end_ms + 2_000 + 10 * round_trip_ms;
    let mut grid = line.create_grid(recovered_ms + 2_000 + 3 * round_trip_ms);
    add_open(&mut grid, FlowClass::Trip, 0);
    add_opens(&mut grid, FlowClass::Trip, 2, 2 * round_trip_ms..end_ms);
    add_opens(&mut grid, class, factor * line.capacity, start_ms..end_ms);
    add_opens(&mut grid, class, line.capacity / 3, end_ms..recovered_ms + 1_000);
    let result = run_grid(&grid);
    assert_no_missed_trip(&result);

    let [idle_ms, loaded_ms] = [1..2_000 + 2 * round_trip_ms, start_ms..end_ms]
        .map(|interval_ms| expect_grants_ms(&list_opens(&result, FlowClass::Trip, interval_ms)));
    let mut refusal_ms = 0;
    let mut grant_count = 0;
    for row in list_opens(&result, class, start_ms..end_ms) {
        let decided_ms = (row.decided_ns - result.history.replay_start_ns) / MS;
        if row.outcome == AdmissionOutcome::Admitted {
            grant_count += u64::from((steady_ms..end_ms).contains(&decided_ms));
        } else {
            assert_eq!(row.reason, Refusal::Overloaded.to_string());
            refusal_ms = refusal_ms.max((row.decided_ns - row.requested_ns) / MS);
        }
    }
    let grant_rate = 1_000 * grant_count / (end_ms - steady_ms);
    let recovered_ms = expect_grants_ms(&list_opens(&result, class, recovered_ms..u64::MAX));
    println!(
        "{line:?} x{factor}: {grant_rate} grants/s, refusals within {refusal_ms} ms, trips {idle_ms} and \
         {loaded_ms} ms, afterwards {recovered_ms} ms"
    );
    assert!(
        loaded_ms <= 2 * idle_ms + 100,
        "a trip took {loaded_ms} ms, and {idle_ms} ms when idle"
    );
    assert!(refusal_ms <= 2_000 + 10 * round_trip_ms, "refusal_ms = {refusal_ms}");
    grant_rate
}

fn check_overloads(line: Line) {
    let grant_rates = [1, 3, 10].map(|factor| run_overload(line, FlowClass::Telemetry, factor));
    let peak_rate = grant_rates.into_iter().max().unwrap_or(0);
    assert!(peak_rate >= line.capacity * 8 / 10, "grant_rates = {grant_rates:?}");
    assert!(grant_rates[1..].iter().all(|rate| *rate >= peak_rate * 8 / 10), "{grant_rates:?}");
}

#[test]
fn overload_of_a_near_64_kbit_line_keeps_the_grant_rate_and_delays_no_trip() {
    check_overloads(NEAR_64_KBIT);
}

#[test]
fn overload_of_a_far_64_kbit_line_keeps_the_grant_rate_and_delays_no_trip() {
    check_overloads(FAR_64_KBIT);
}

#[test]
#[ignore = "slow; .ci/suites/simulation.sh runs it"]
fn overload_of_a_512_kbit_line_keeps_the_grant_rate_and_delays_no_trip() {
    check_overloads(MIDDLE_512_KBIT);
}

#[test]
#[ignore = "slow; .ci/suites/simulation.sh runs it"]
fn overload_of_a_far_leader_keeps_the_grant_rate_and_delays_no_trip() {
    check_overloads(FAR_3_MBIT);
}

#[test]
#[ignore = "slow; .ci/suites/simulation.sh runs it"]
fn overload_of_a_near_leader_keeps_the_grant_rate_and_delays_no_trip() {
    check_overloads(NEAR_1_GBIT);
}

/// Cuts the line that a trip uses while `rate` opens a second are offered. Returns the time until it has another route.
fn measure_repair_ms(line: Line, rate: u64) -> u64 {
    let cut_ms = 3_000 + 5 * line.get_round_trip_ms();
    let mut grid = line.create_grid(cut_ms + 5_000 + 10 * line.get_round_trip_ms());
    add_opens(&mut grid, FlowClass::Telemetry, rate, 0..cut_ms + 2_000);
    grid.add_fault(cut_ms, CutGroup("c0".into()));
    let result = grid.start_simulation().finish_replay();
    let repair = result.observations.iter().find(|observation| {
        matches!(observation.kind, ObservationKind::Rerouted { flow_index: 0, .. })
    });
    (repair.expect("the trip has no new route").time_ns - result.history.replay_start_ns) / MS
        - cut_ms
}

#[test]
fn repair_of_a_trip_waits_for_no_setup() {
    for line in [NEAR_64_KBIT, MIDDLE_512_KBIT] {
        let [idle_ms, loaded_ms] =
            [1, 10 * line.capacity].map(|rate| measure_repair_ms(line, rate));
        println!(
            "{line:?}: a repair takes {idle_ms} ms when idle, and {loaded_ms} ms under overload"
        );
        assert!(loaded_ms <= 2 * idle_ms + 100, "loaded_ms = {loaded_ms}, idle_ms = {idle_ms}");
    }
}

#[test]
fn idle_leader_refuses_no_setup_of_a_distant_home() {
    let mut grid = FAR_3_MBIT.create_grid(12_000);
    grid.options.search_time_us = 0;
    add_open(&mut grid, FlowClass::Trip, 0);
    add_opens(&mut grid, FlowClass::Telemetry, 400, 3_000..8_000);
    expect_grants_ms(&list_opens(&run_grid(&grid), FlowClass::Telemetry, 0..u64::MAX));
}

#[test]
fn burst_of_alarms_on_a_thin_line_is_granted_at_the_rate_of_the_line() {
    let mut grid = NEAR_64_KBIT.create_grid(15_000);
    add_open(&mut grid, FlowClass::Trip, 0);
    add_opens(&mut grid, FlowClass::Alarm, 2_000, 0..100);
    expect_grants_ms(&list_opens(&run_grid(&grid), FlowClass::Alarm, 0..u64::MAX));
}

#[test]
fn short_burst_of_telemetry_opens_on_a_thin_line_is_granted_whole() {
    let mut grid = NEAR_64_KBIT.create_grid(12_000);
    add_open(&mut grid, FlowClass::Trip, 0);
    add_opens(&mut grid, FlowClass::Telemetry, 1_000, 2_000..2_120);
    expect_grants_ms(&list_opens(&run_grid(&grid), FlowClass::Telemetry, 0..u64::MAX));
}

/// Restarts the ingress of `flow_count` flows after `outage_ms`, and checks the time until all are back.
fn check_relay_restart(line: Line, flow_count: u64, outage_ms: u64) {
    const GRANT_BYTES: u64 = 100;
    let schedule = line.schedule;
    let transfer_ms = flow_count * GRANT_BYTES * schedule.period_ns() / schedule.slot_bytes() / MS;
    // A restarted relay is starting for 700 ms, and a client needs 3 s to detect a power loss.
    let start_ms = 3_000_u64.saturating_sub(outage_ms).max(700);
    let limit_ms = 2 * transfer_ms + start_ms + 10 * line.get_round_trip_ms();
    let restart_ms = 1_000 + outage_ms;
    let mut grid = line.create_grid(restart_ms + limit_ms + 1_000);
    grid.options.search_time_us = 0;
    (0..flow_count).for_each(|_| add_open(&mut grid, FlowClass::Alarm, 0));
    grid.add_fault(1_000, CrashRelay(grid.get_relay("d0")));
    grid.add_fault(restart_ms, RestartRelay(grid.get_relay("d0")));
    let result = grid.start_simulation().finish_replay();
    // That check expects every flow 2 s after a restart, whatever the rate of the line is.
    assert_eq!(result.list_failures().iter().find(|(name, _)| *name != "flow states"), None);
    let mut last_states = vec![(0, FlowState::Down); grid.scenario.flows.len()];
    for observation in &result.observations {
        if let ObservationKind::FlowState { flow_index, state } = observation.kind {
            last_states[flow_index as usize] = (observation.time_ns, state);
        }
    }
    // The first opens are refused if a long link is not in service yet.
    let mut rows = result.admissions.iter();
    last_states.retain(|_| rows.next().is_some_and(|row| row.bound_us.is_some()));
    assert!(last_states.len() as u64 >= flow_count * 9 / 10, "{} grants", last_states.len());
    assert_eq!(
        last_states.iter().enumerate().find(|(_, last)| last.1 != FlowState::Protected),
        None
    );
    let end_ns = last_states.iter().map(|(time_ns, _)| *time_ns).max().unwrap_or(0);
    let recovery_ms = (end_ns - result.history.replay_start_ns) / MS - restart_ms;
    println!("{line:?}: {flow_count} flows are back after {recovery_ms} of {limit_ms} ms");
    assert!(recovery_ms <= limit_ms, "recovery_ms = {recovery_ms}, limit_ms = {limit_ms}");
}

#[test]
fn restarted_relay_behind_a_thin_line_gets_its_flows_back() {
    check_relay_restart(NEAR_64_KBIT, 700, 1_000);
}

#[test]
#[ignore = "slow; .ci/suites/simulation.sh runs it"]
fn restarted_relay_gets_its_flows_back_on_every_line() {
    check_relay_restart(MIDDLE_512_KBIT, 2_000, 10_000);
    check_relay_restart(FAR_3_MBIT, 2_000, 1_000);
    check_relay_restart(NEAR_1_GBIT, 2_000, 1_000);
    check_relay_restart(FAR_64_KBIT, 700, 60_000);
}

/// Opens flows at a third of the capacity of `line` through an outage, and checks the time until that rate is granted again.
fn check_outage(line: Line, outage_ms: u64, [start, end]: [&[FaultAction]; 2]) {
    let round_trip_ms = line.get_round_trip_ms();
    let (rate, end_ms) = (line.capacity / 3, 1_000 + outage_ms);
    // The opens of the last 15 s are still queued, and admission resumes within 2 s of a restart.
    let queued_ms = outage_ms.min(15_000) * rate / line.capacity;
    let recovered_ms = end_ms + 2 * queued_ms + 2_000 + 10 * round_trip_ms;
    let mut grid = line.create_grid(recovered_ms + 2_000 + 3 * round_trip_ms);
    add_open(&mut grid, FlowClass::Trip, 0);
    add_opens(&mut grid, FlowClass::Telemetry, rate, 0..recovered_ms + 1_000);
    start.iter().for_each(|action| grid.add_fault(1_000, action.clone()));
    end.iter().for_each(|action| grid.add_fault(end_ms, action.clone()));
    let result = run_grid(&grid);
    let latency_ms =
        expect_grants_ms(&list_opens(&result, FlowClass::Telemetry, recovered_ms..u64::MAX));
    println!("{line:?}, {outage_ms} ms of {start:?}: opens then take {latency_ms} ms");
    assert!(latency_ms <= 4 * round_trip_ms + 100, "latency_ms = {latency_ms}");
}

fn check_outages(line: Line, outage_ms: u64) {
    let groups = ["c0", "c1"].map(String::from);
    check_outage(line, outage_ms, [&groups.clone().map(CutGroup), &groups.map(RestoreGroup)]);
    check_outage(line, outage_ms, [&[CrashPlanner(All)], &[RestartPlanner(All)]]);
    check_outage(line, outage_ms, [&[CrashPlanner(Leader)], &[RestartPlanner(Leader)]]);
}

#[test]
fn admission_behind_a_thin_line_recovers_from_outages() {
    check_outages(NEAR_64_KBIT, 1_000);
    check_outages(NEAR_64_KBIT, 20_000);
}

#[test]
#[ignore = "slow; .ci/suites/simulation.sh runs it"]
fn admission_recovers_from_outages_on_every_line() {
    check_outages(FAR_64_KBIT, 60_000);
    check_outages(MIDDLE_512_KBIT, 10_000);
    check_outages(FAR_3_MBIT, 20_000);
    check_outages(NEAR_1_GBIT, 1_000);
}
