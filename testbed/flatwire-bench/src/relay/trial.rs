//! One run of the star topology at a fixed cell rate.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use flatwire_crypto::PrivateKey;
use flatwire_lab::Namespace;
use flatwire_model::{Link, NS_PER_MS, Network, PortIndex, RelayId, Schedule, SiteId};
use flatwire_pacer::{Activity, PacerOptions, RelayClock};
use serde::Serialize;

use crate::relay::block::{Block, Snapshot};
use crate::relay::host::{CpuPlan, read_cpu_ticks, run_probe};
use crate::relay::node::{Node, compute_full_record_rate};
use crate::relay::report::Trial;
use crate::relay::wiring::{create_namespaces, get_address};
use crate::relay::{BLOCK_DURATION, CELL_BYTES, LINK_COUNT, Options};

/// Length of each of the two phases before the measurement: connecting, and filling the queues.
const WARM_UP_DURATION: Duration = Duration::from_millis(150);
const POLL_INTERVAL: Duration = Duration::from_micros(100);

/// What the cells carry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Load {
    Empty,
    /// Transit records fill the whole guaranteed share of every link, in both directions.
    Full,
}

pub(crate) struct Testbed<'a> {
    options: &'a Options,
    cpus: &'a CpuPlan,
    namespaces: [Namespace; 2],
}

impl<'a> Testbed<'a> {
    pub(crate) fn create(options: &'a Options, cpus: &'a CpuPlan) -> anyhow::Result<Self> {
        Ok(Self { options, cpus, namespaces: create_namespaces(LINK_COUNT, !options.no_gro)? })
    }

    /// Measures one block with `load`.
    pub(crate) fn run_trial(&self, cells_per_second: f64, load: Load) -> anyhow::Result<Trial> {
        let mut star = self.start_star(cells_per_second)?;
        star.set_load(load);
        star.run_for(WARM_UP_DURATION);
        let mut snapshot = star.take_snapshot(self.cpus.measured)?;
        let block = self.run_block(&mut star, &mut snapshot)?;
        Ok(star.report_trial(load, &[block]))
    }

    /// Measures `block_count` empty and as many full blocks on one relay, in alternation and without
    /// gaps, so that a change in the host affects both loads alike.
    pub(crate) fn run_interleaved_trials(
        &self,
        cells_per_second: f64,
        block_count: u32,
    ) -> anyhow::Result<[Trial; 2]> {
        let mut star = self.start_star(cells_per_second)?;
        star.run_for(WARM_UP_DURATION);
        let mut snapshot = star.take_snapshot(self.cpus.measured)?;
        let mut results = [Load::Empty, Load::Full].map(|load| (load, Vec::new()));
        for _ in 0..block_count {
            for (load, blocks) in &mut results {
                star.set_load(*load);
                blocks.push(self.run_block(&mut star, &mut snapshot)?);
            }
        }
        Ok(results.map(|(load, blocks)| star.report_trial(load, &blocks)))
    }

    /// Returns the block that starts at `snapshot`, and replaces `snapshot` with its end.
    fn run_block(&self, star: &mut Star, snapshot: &mut Snapshot) -> anyhow::Result<Block> {
        let probe =
            self.cpus.probe.map(|cpu| thread::spawn(move || run_probe(cpu, BLOCK_DURATION)));
        star.run_for(BLOCK_DURATION);
        // A blocking join would pause the load and then offer it in a burst.
        while probe.as_ref().is_some_and(|thread| !thread.is_finished()) {
            star.run_step();
        }
        let probe =
            probe.map(|thread| thread.join().expect("the probe does not panic")).transpose()?;
        let start = std::mem::replace(snapshot, star.take_snapshot(self.cpus.measured)?);
        Ok(Block::new(&start, snapshot, probe))
    }

    /// Starts the relays and gives them time to connect.
    fn start_star(&self, cells_per_second: f64) -> anyhow::Result<Star> {
        let period_us = self.options.period_us;
        let cells_per_slot = cells_per_second * f64::from(period_us) / 1e6 / LINK_COUNT as f64;
        let schedule = Schedule {
            cell_bytes: CELL_BYTES,
            period_us,
            cells_per_slot: cells_per_slot.ceil() as u16,
        };
        let private_keys: Vec<_> = (0..=LINK_COUNT).map(|_| PrivateKey::generate()).collect();
        let mut network = Network::default();
        for (index, private_key) in private_keys.iter().enumerate() {
            let relay = network.add_relay(&format!("relay{index}"), SiteId(0))?;
            network.relays[index].public_key = private_key.to_public_key();
            if index > 0 {
                let link = Link::new([RelayId(0), relay], NS_PER_MS, 10_000_000_000);
                network.add_link(Link { schedules: [schedule; 2], ..link })?;
            }
        }
        let network = Arc::new(network);
        let nodes = private_keys.into_iter().enumerate().map(|(index, private_key)| {
            let start = || {
                Node::start(
                    &network,
                    RelayId::from_index(index),
                    private_key,
                    |direction| {
                        [direction, direction.to_reverse()]
                            .map(|end| get_address(end.to_link().to_index(), end.to_side()))
                    },
                    self.get_pacer_options(index),
                )
            };
            self.namespaces[index.min(1)].run_inside(start)
        });
        let nodes = nodes.collect::<anyhow::Result<_>>()?;
        let mut star = Star {
            nodes,
            schedule,
            clock: RelayClock::new(),
            load_start: Instant::now(),
            records_per_second: 0.0,
        };
        star.run_for(WARM_UP_DURATION);
        Ok(star)
    }

    fn get_pacer_options(&self, relay_index: usize) -> PacerOptions {
        let cpu = match relay_index.checked_sub(1) {
            None => Some(self.cpus.measured),
            Some(index) => self.cpus.neighbors.get(index).copied(),
        };
        PacerOptions { cpu, whole_core: self.cpus.whole_core }
    }
}

/// The measured relay, at index 0, and its neighbors.
struct Star {
    nodes: Vec<Node>,
    schedule: Schedule,
    clock: RelayClock,
    load_start: Instant,
    /// The rate at which each neighbor sends to the next one.
    records_per_second: f64,
}

impl Star {
    /// Returns the records per second that each neighbor offers with `load`.
    fn compute_record_rate(&self, load: Load) -> f64 {
        if load == Load::Full { compute_full_record_rate(self.schedule) } else { 0.0 }
    }

    fn set_load(&mut self, load: Load) {
        self.records_per_second = self.compute_record_rate(load);
        self.load_start = Instant::now();
        self.nodes.iter_mut().for_each(|node| node.offered_record_count = 0);
    }

    /// Summarizes the `blocks` of `load`, and prints the result to standard error.
    fn report_trial(&self, load: Load, blocks: &[Block]) -> Trial {
        let rates = [self.schedule.cells_per_second(), self.compute_record_rate(load)];
        let trial = Trial::new(load, rates.map(|rate| rate * LINK_COUNT as f64), blocks);
        eprintln!("{trial}");
        trial
    }

    fn run_step(&mut self) {
        let total_count =
            (self.load_start.elapsed().as_secs_f64() * self.records_per_second) as u64;
        for (index, node) in self.nodes.iter_mut().enumerate() {
            node.process_events();
            if index > 0 {
                node.offer_records(
                    self.clock.now_ns(),
                    PortIndex::from_index(index % LINK_COUNT),
                    total_count,
                );
            }
        }
        thread::sleep(POLL_INTERVAL);
    }

    fn run_for(&mut self, duration: Duration) {
        let start = Instant::now();
        while start.elapsed() < duration {
            self.run_step();
        }
    }

    fn take_snapshot(&mut self, cpu: usize) -> anyhow::Result<Snapshot> {
        self.nodes[0].request_statistics();
        while self.nodes[0].pending_statistics_count > 0 {
            self.run_step();
        }
        let activities = [Activity::Receive, Activity::Fill, Activity::Send];
        Ok(Snapshot {
            time: Instant::now(),
            links: self.nodes[0].statistics.clone(),
            cells_per_slot: self.schedule.cells_per_slot.into(),
            delivered_record_count: self.nodes.iter().map(|node| node.delivered_record_count).sum(),
            activity_ns: activities
                .map(|activity| self.nodes[0].pacer.load().get_time_ns(activity)),
            cpu_ticks: read_cpu_ticks(cpu)?,
            max_lateness_ns: self.nodes[0].pacer.load().take_max_lateness_ns(),
        })
    }
}
