//! A builder of test scenarios.

use std::ops::Range;
use std::sync::Arc;

use flatwire_model::policy::Policy;
use flatwire_model::{
    DirectedLinkId, EndpointId, FlowClass, FlowSpec, Link, NS_PER_MS, NS_PER_S, Protection,
    RelayId, Schedule, Site,
};
use flatwire_scenario::{Fault, FaultAction, Flow, Message, Scenario};
use flatwire_sim::{Simulation, SimulationOptions, SimulationResult};

pub(crate) const MS: u64 = NS_PER_MS;
/// 9 Mbit/s.
pub(crate) const MEDIUM: Schedule =
    Schedule { cell_bytes: 512, period_us: 1_000, cells_per_slot: 2 };
/// 98 Mbit/s.
pub(crate) const FAST: Schedule = Schedule { cell_bytes: 1_472, period_us: 500, cells_per_slot: 4 };

/// Sites `a`, `b`, ... in a row. Site `a` has the linked relays `a0` and `a1`, the single-homed
/// endpoints `a0` and `a1`, and the dual-homed endpoint `a`. The link from `a0` to `b0` is in
/// conduit `a0`. The first three sites have planners.
pub(crate) struct Grid {
    pub scenario: Scenario,
    pub options: SimulationOptions,
}

impl Grid {
    pub(crate) fn create_line(site_count: usize, schedule: Schedule, duration_s: f64) -> Self {
        let mut grid =
            Self { scenario: Scenario::default(), options: SimulationOptions::default() };
        grid.scenario.manifest.duration_s = duration_s;
        grid.scenario.network.policy = Policy::allow_all();
        for (index, name) in ('a'..='z').take(site_count).map(String::from).enumerate() {
            let network = &mut grid.scenario.network;
            let site =
                Site { name: name.clone(), is_control_center: index < 3, x_km: 0.0, y_km: 0.0 };
            let site = network.add_site(site).unwrap();
            let relays = [0, 1].map(|plane| {
                let relay = network.add_relay(&format!("{name}{plane}"), site).unwrap();
                network.add_endpoint(&format!("{name}{plane}"), &[relay]).unwrap();
                relay
            });
            network.add_endpoint(&name, &relays).unwrap();
            if index < 3 {
                network.add_planner(&name, relays[0]).unwrap();
            }
            let link = Link::new(relays, 50_000, 1_000_000_000);
            network.add_link(Link { schedules: [schedule; 2], ..link }).unwrap();
            if index > 0 {
                grid.connect_sites([index - 1, index], schedule);
            }
        }
        grid
    }

    /// Creates the sites `a` to `f`, and connects `f` to `a`.
    pub(crate) fn create_ring(schedule: Schedule, duration_s: f64) -> Self {
        let mut grid = Self::create_line(6, schedule, duration_s);
        grid.connect_sites([5, 0], schedule);
        grid
    }

    fn connect_sites(&mut self, sites: [usize; 2], schedule: Schedule) {
        let network = &mut self.scenario.network;
        for plane in 0..2 {
            let relays = sites.map(|site| RelayId::from_index(site * 2 + plane));
            let mut link = Link::new(relays, MS, schedule.wire_bps() * 11 / 10);
            link.shared_risk_groups.push(network.get_relay(relays[0]).name.clone());
            network.add_link(Link { schedules: [schedule; 2], ..link }).unwrap();
        }
    }

    pub(crate) fn get_relay(&self, name: &str) -> RelayId {
        self.scenario.network.find_relay(name).unwrap()
    }

    pub(crate) fn get_endpoint(&self, name: &str) -> EndpointId {
        self.scenario.network.find_endpoint(name).unwrap()
    }

    pub(crate) fn get_direction(&self, sender: &str, receiver: &str) -> DirectedLinkId {
        self.scenario
            .network
            .find_direction(self.get_relay(sender), self.get_relay(receiver))
            .unwrap()
    }

    /// Adds a fully protected trip flow without messages.
    pub(crate) fn add_idle_flow(&mut self, source: &str, destination: &str) -> &mut Flow {
        let spec = FlowSpec {
            source: self.get_endpoint(source),
            destinations: vec![self.get_endpoint(destination)],
            class: FlowClass::Trip,
            deadline_ns: 40 * MS,
            max_message_bytes: 64,
            burst_messages: 1,
            message_interval_ns: 100 * MS,
            protection: Protection::Full,
        };
        let name = format!("flow{}", self.scenario.flows.len());
        self.scenario.flows.push_mut(Flow {
            name,
            spec,
            has_explicit_protection: true,
            open_time_ns: 0,
            is_standing: false,
            close_time_ns: None,
        })
    }

    /// Adds a fully protected trip flow that sends every `interval_ms` during the whole replay.
    pub(crate) fn add_flow(
        &mut self,
        source: &str,
        destination: &str,
        interval_ms: u64,
    ) -> &mut Flow {
        let (flow_index, interval_ns) = (self.scenario.flows.len() as u32, interval_ms * MS);
        let phase_ns = u64::from(flow_index) * 7_919_311 % interval_ns;
        let times_ns =
            (phase_ns..self.scenario.manifest.duration_ns()).step_by(interval_ns as usize);
        self.scenario.messages.extend(times_ns.map(|time_ns| Message {
            time_ns,
            flow_index,
            size_bytes: 64,
        }));
        let flow = self.add_idle_flow(source, destination);
        flow.spec.message_interval_ns = interval_ns;
        flow
    }

    /// Opens `rate` control flows a second on the ring during `interval_ms`, each for 300 ms.
    pub(crate) fn add_setups(&mut self, rate: u64, interval_ms: Range<u64>) {
        let times_ns =
            (interval_ms.start * MS + 1..interval_ms.end * MS).step_by((NS_PER_S / rate) as usize);
        let pairs = [("a1", "b1"), ("b", "c"), ("c1", "d"), ("d0", "e1"), ("e", "f0"), ("f1", "a")];
        for (open_time_ns, (source, destination)) in times_ns.zip(pairs.into_iter().cycle()) {
            let flow = self.add_idle_flow(source, destination);
            (flow.spec.class, flow.spec.deadline_ns) = (FlowClass::Control, 200 * MS);
            (flow.open_time_ns, flow.close_time_ns) = (open_time_ns, Some(open_time_ns + 300 * MS));
        }
    }

    pub(crate) fn add_fault(&mut self, time_ms: u64, action: FaultAction) {
        self.scenario.faults.push(Fault { time_ns: time_ms * MS, action });
        self.scenario.faults.sort_by_key(|fault| fault.time_ns);
    }

    /// Starts the grid and opens the initial flows.
    pub(crate) fn start_simulation(&self) -> Simulation {
        let mut simulation =
            Simulation::new(Arc::new(self.scenario.clone()), self.options).unwrap();
        simulation.open_initial_flows(|_| {}).unwrap();
        simulation
    }

    /// Runs the scenario. See [`finish_checked`].
    #[track_caller]
    pub(crate) fn run_checked(&self) -> SimulationResult {
        finish_checked(self.start_simulation())
    }
}

/// Finishes `simulation`, and asserts that it admitted every initial flow and passed every check.
#[track_caller]
pub(crate) fn finish_checked(simulation: Simulation) -> SimulationResult {
    let result = simulation.finish_replay();
    println!("{result}");
    assert_eq!(result.list_failures(), []);
    for (flow, row) in result.scenario.flows.iter().zip(&result.admissions) {
        assert!(flow.open_time_ns > 0 || row.bound_us.is_some(), "{row:?}");
    }
    result
}
