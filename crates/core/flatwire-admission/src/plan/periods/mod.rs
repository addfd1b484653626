//! Chooses each direction's period for given routes.
//!
//! A longer period saves cell headers and wake-ups, but takes slack from every path that crosses
//! the link. Periods are the base period times a power of two, so that the slots of a relay
//! coincide. Only a path that would miss its deadline gets a shorter one.

mod host_balance;

use flatwire_model::budget::BUDGET_GRID_NS;
use flatwire_model::{DirectedLinkId, NS_PER_S, Network, Schedule};

use self::host_balance::Hosts;
use super::PlanError;
use super::hosts::create_smallest_schedule;
use super::link_model::LinkModel;
use super::problem::Problem;
use super::rounds::Attempt;
use super::slots::{CellLimit, SlotRule, compute_guaranteed_rate};
use crate::host_cost::{HostPool, SMALL_HOST_CORE_COUNT};
use crate::host_load::{HostLimit, HostResource};

/// Small hosts spend a large part of a core on waking more often than this.
pub(super) const BASE_PERIOD_US: u32 = 1_000;
/// The shortest period, and the step of all periods that are not multiples of the base period.
pub(super) const PERIOD_STEP_US: u32 = 250;
pub(super) const MAX_PERIOD_US: u32 = 50_000;
/// A longer period than this slows control traffic noticeably.
const PREFERRED_PERIOD_US: u32 = 2_000;
/// The same for a link that is nearly full, where cell headers displace flows.
const FULL_LINK_PERIOD_US: u32 = 8_000;
/// A longer period with less capacity must still carry this multiple of the present rate.
const RATE_HEADROOM_FACTOR: f64 = 1.5;
/// The leased bytes that cost as much as one slot.
const SLOT_PRICE_BYTES: f64 = 500.0;
/// A period also coarsens the budgets, so it costs more than its mean wait explains.
const WORTH_FACTOR: f64 = 3.0;
/// The part of its slack that the slot waits of a path may take before its periods are shortened.
pub(super) const MAX_WAIT_SHARE: f64 = 0.9;
/// The part up to which periods are lengthened, for working and for replacement paths.
const LENGTHENED_WAIT_SHARES: [f64; 2] = [0.5, 0.7];
/// The steps by which a host's limit lengthens periods: the longest period, and the largest part of
/// its slack that the slot waits of a working path may take. A host that may grow takes only the first.
const LIMIT_STEPS: [(u32, f64); 4] =
    [(4_000, 0.5), (4_000, MAX_WAIT_SHARE), (8_000, 1.0), (MAX_PERIOD_US, f64::MAX)];
/// Under a host's limit, a trip's path counts as this many other paths.
const TRIP_WEIGHT: f64 = 100.0;
/// A longer path meets more stalls with less slack, so its weight grows with the square of its hops.
const SHORT_TRIP_HOP_COUNT: f64 = 2.0;
/// The harm of one byte a nanosecond of further cover.
pub(super) const COVER_HARM: f64 = 30_000.0;
/// The harm of each millisecond of a period to each trip whose copies can cross the link.
const COPY_HARM_PER_MS: f64 = 0.3;
/// The harm of a period that leaves a trip no slack, which exceeds that to any number of other paths.
const LOST_TRIP_HARM: f64 = 1e9;
/// The same for another working path, and for a reserved replacement path.
const LOST_PATH_HARM: f64 = 2.0;
const LOST_REPLACEMENT_HARM: f64 = 0.5;
/// The weight of a replacement path, relative to that of a working path.
const REPLACEMENT_WEIGHT: f64 = 0.02;

/// The harm of each millisecond of a period to one byte a second of control traffic.
const CONTROL_HARM_PER_MS: f64 = 2e-5;

/// The paths with the same directions, slack and role, as far as periods matter to them.
pub(super) struct PeriodPath<'a> {
    pub path_count: u32,
    pub directions: &'a [DirectedLinkId],
    /// What the bound leaves for spacing, budgets and serialization.
    pub slack_ns: f64,
    pub record_bytes: u64,
    /// The sum over the paths.
    pub burst_bytes: f64,
    pub is_trip: bool,
    /// Whether it has restricted the slots of its links, so that it gets their shortest periods.
    pub is_binding: bool,
    pub is_replacement: bool,
}

impl PeriodPath<'_> {
    /// Returns the harm to these paths if their slot waits take `wait_share` of their slack.
    fn compute_risk(&self, wait_share: f64) -> f64 {
        let risk = match (self.is_replacement, self.is_trip) {
            (false, true) if wait_share > 1.0 => LOST_TRIP_HARM,
            (false, false) if wait_share > 1.0 => LOST_PATH_HARM,
            (true, _) if wait_share > MAX_WAIT_SHARE => LOST_REPLACEMENT_HARM,
            (true, _) => REPLACEMENT_WEIGHT * wait_share * wait_share * wait_share,
            (false, _) => wait_share * wait_share * wait_share,
        };
        let hop_ratio = (self.directions.len() as f64 / SHORT_TRIP_HOP_COUNT).max(1.0);
        let length_factor = if self.is_replacement { 1.0 } else { hop_ratio * hop_ratio };
        risk * f64::from(self.path_count)
            * if self.is_trip { TRIP_WEIGHT * length_factor } else { 1.0 }
    }
}

/// The delays of one hop or of a whole path that depend on the periods.
#[derive(Clone, Copy, Default)]
struct Delay {
    /// The least budget.
    wait_ns: f64,
    serialization_ns: f64,
}

impl Delay {
    fn add_change(self, old: Self, new: Self) -> Self {
        Self {
            wait_ns: self.wait_ns - old.wait_ns + new.wait_ns,
            serialization_ns: self.serialization_ns - old.serialization_ns + new.serialization_ns,
        }
    }

    fn compute_wait_share(self, slack_ns: f64) -> f64 {
        self.wait_ns / (slack_ns - self.serialization_ns).max(1.0)
    }

    fn total_ns(self) -> f64 {
        self.wait_ns + self.serialization_ns
    }
}

/// One period of one direction.
#[derive(Clone, Copy)]
struct Format {
    schedule: Schedule,
    /// The smallest schedule that the direction's rule allows.
    least: Schedule,
    delay: Delay,
    /// The guaranteed bytes a second of the largest slot.
    max_rate: f64,
}

struct Direction {
    /// In increasing order of the period.
    formats: Vec<Format>,
    format_index: usize,
    marginal_cost: f64,
    path_indices: Vec<usize>,
}

impl Direction {
    fn get_format(&self) -> Format {
        self.formats[self.format_index]
    }
}

pub(super) struct PeriodChooser<'a> {
    problem: &'a Problem<'a>,
    network: &'a Network,
    links: &'a [LinkModel],
    paths: &'a [PeriodPath<'a>],
    directions: Vec<Direction>,
    path_delays: Vec<Delay>,
    /// A path's cost is about this, divided by the slack that its periods leave.
    path_worths: Vec<f64>,
    attempt: Attempt,
}

/// Lists the periods that a link of `capacity_bps` can have, and the index of the preferred one.
fn list_periods_us(
    cell_limit: CellLimit,
    capacity_bps: u64,
    record_bytes: u64,
    min_period_us: u32,
) -> (Vec<u32>, usize) {
    let get_slot_bytes = |period_us| {
        let limit_bytes = cell_limit.compute_slot_limit_bytes(period_us, capacity_bps)?;
        Some(cell_limit.create_schedule(period_us, limit_bytes).slot_guaranteed_bytes())
    };
    let holds_record = |&period_us: &u32| get_slot_bytes(period_us) >= Some(record_bytes);
    let base_us = BASE_PERIOD_US.max(min_period_us);
    let multiples = (0..7).map(|exponent| (base_us << exponent).min(MAX_PERIOD_US));
    let steps = (PERIOD_STEP_US..MAX_PERIOD_US).step_by(PERIOD_STEP_US as usize);
    let mut periods_us = Vec::from_iter(multiples.clone());
    periods_us.extend([PERIOD_STEP_US, 2 * PERIOD_STEP_US]);
    periods_us.extend(steps.filter(|&period_us| period_us >= min_period_us).find(holds_record));
    periods_us
        .retain(|&period_us| period_us >= min_period_us && get_slot_bytes(period_us).is_some());
    periods_us.sort_unstable();
    periods_us.dedup();
    let preferred_us = multiples.into_iter().find(holds_record).unwrap_or(MAX_PERIOD_US);
    let index = periods_us.partition_point(|&period_us| period_us < preferred_us);
    (periods_us, index)
}

fn create_format(
    cell_limit: CellLimit,
    [schedule, least]: [Schedule; 2],
    capacity_bps: u64,
    record_bytes: u64,
) -> Format {
    let limit_bytes = cell_limit.compute_slot_limit_bytes(schedule.period_us, capacity_bps);
    let largest =
        limit_bytes.map_or(schedule, |bytes| cell_limit.create_schedule(schedule.period_us, bytes));
    let wait_ns = record_bytes.div_ceil(largest.slot_guaranteed_bytes()) * schedule.period_ns();
    // The cell stands for that of the reverse direction, which an age includes.
    let wire_bits =
        schedule.slot_wire_bits() + Schedule { cells_per_slot: 1, ..schedule }.slot_wire_bits();
    let delay = Delay {
        wait_ns: wait_ns.next_multiple_of(BUDGET_GRID_NS[0]) as f64,
        serialization_ns: (wire_bits * NS_PER_S) as f64 / capacity_bps as f64,
    };
    Format { schedule, least, delay, max_rate: compute_guaranteed_rate(largest) }
}

impl<'a> PeriodChooser<'a> {
    pub(crate) fn new(
        problem: &'a Problem<'a>,
        network: &'a Network,
        links: &'a [LinkModel],
        rules: &[SlotRule],
        paths: &'a [PeriodPath<'a>],
        min_period_us: u32,
        attempt: Attempt,
    ) -> Result<Self, PlanError> {
        let mut path_indices = vec![Vec::new(); links.len()];
        for (index, path) in paths.iter().enumerate() {
            path.directions.iter().for_each(|id| path_indices[id.to_index()].push(index));
        }
        let mut directions = Vec::with_capacity(links.len());
        let mut root_costs = Vec::with_capacity(links.len());
        for (id, path_indices) in network.iter_directions().zip(path_indices) {
            let (link, capacity_bps) = (&links[id.to_index()], network.get_link(id).capacity_bps);
            let cell_limit = link.cell_limit;
            let records = path_indices.iter().map(|&i| (paths[i].is_trip, paths[i].record_bytes));
            let record_bytes = records.max().map_or(1, |(_, bytes)| bytes);
            let (periods_us, format_index) = match rules[id.to_index()].get_least_schedule() {
                Some(schedule) => (vec![schedule.period_us], 0),
                None => list_periods_us(cell_limit, capacity_bps, record_bytes, min_period_us),
            };
            if periods_us.is_empty() {
                let link = network.format_direction(id);
                return Err(PlanError::LinkTooSlow { link, capacity_bps });
            }
            let needed_rate = link.compute_needed_rate();
            let to_format = |period_us| {
                let rate = needed_rate.max(link.min_rate);
                let max_bytes = cell_limit.compute_slot_limit_bytes(period_us, capacity_bps);
                let sized = max_bytes.map(|bytes| cell_limit.size_schedule(period_us, rate, bytes));
                let schedule =
                    rules[id.to_index()].constrain_schedule(sized.unwrap_or(link.schedule));
                let least =
                    rules[id.to_index()].constrain_schedule(create_smallest_schedule(period_us));
                create_format(cell_limit, [schedule, least], capacity_bps, record_bytes)
            };
            let formats = periods_us.into_iter().map(to_format).collect();
            let marginal_cost = link.compute_marginal_cost();
            // Below the rate that a direction has anyway, a shorter budget costs almost nothing.
            let factor = if needed_rate > link.min_rate { 1.0 } else { 0.1 };
            root_costs.push((factor * marginal_cost).sqrt());
            directions.push(Direction { formats, format_index, marginal_cost, path_indices });
        }
        let sum_delays = |path: &PeriodPath| {
            let delays =
                path.directions.iter().map(|id| directions[id.to_index()].get_format().delay);
            delays.fold(Delay::default(), |sum, delay| sum.add_change(Delay::default(), delay))
        };
        let compute_worth = |path: &PeriodPath| {
            let length: f64 = path.directions.iter().map(|id| root_costs[id.to_index()]).sum();
            let weight = if path.is_replacement { REPLACEMENT_WEIGHT } else { 1.0 };
            WORTH_FACTOR * weight * path.burst_bytes * length * length
        };
        Ok(Self {
            path_delays: paths.iter().map(sum_delays).collect(),
            path_worths: paths.iter().map(compute_worth).collect(),
            problem,
            network,
            links,
            paths,
            directions,
            attempt,
        })
    }

    /// Returns the period of each direction. Unless `saves_slots`, only the limits of the hosts
    /// lengthen one.
    pub(crate) fn choose_periods_us(mut self, saves_slots: bool) -> Result<Vec<u32>, PlanError> {
        let problem = self.problem;
        let pool = &problem.options.host_pool;
        // A relay with a period below the base period is among the busiest, and gets a large host.
        let hosts = (*pool != HostPool::Unknown)
            .then(|| Hosts::new(self.network, pool.get_max_core_count()));
        (0..self.paths.len()).for_each(|path_index| self.shorten_path(path_index, hosts.as_ref()));
        while saves_slots && self.lengthen_periods() {}
        let core_counts =
            (saves_slots && *pool != HostPool::Unknown).then(|| self.balance_hosts(pool));
        for limit in &problem.host_limits {
            let is_small = (core_counts.as_ref())
                .is_some_and(|counts| counts[limit.relay.to_index()] <= SMALL_HOST_CORE_COUNT);
            if problem.options.may_raise_host_limits && limit.resource.is_slots() && !is_small {
                let get_format_index =
                    |id: &DirectedLinkId| self.directions[id.to_index()].format_index;
                let old_indices = Vec::from_iter(limit.directions.iter().map(get_format_index));
                if !self.keep_host_limit(limit, LIMIT_STEPS[0]) {
                    let old = limit.directions.iter().zip(old_indices);
                    old.for_each(|(id, format_index)| self.set_format(id.to_index(), format_index));
                }
            } else if !LIMIT_STEPS.into_iter().any(|step| self.keep_host_limit(limit, step)) {
                return Err(PlanError::HostLimitTooLow {
                    relay: self.network.get_relay(limit.relay).name.clone(),
                    column: limit.resource.get_column_name(),
                    max_load: limit.max_load,
                });
            }
        }
        let formats = self.directions.iter().map(Direction::get_format);
        Ok(formats.map(|format| format.schedule.period_us).collect())
    }

    fn set_format(&mut self, index: usize, format_index: usize) {
        let direction = &mut self.directions[index];
        let (old, new) = (direction.get_format().delay, direction.formats[format_index].delay);
        direction.format_index = format_index;
        for &path_index in &direction.path_indices {
            self.path_delays[path_index] = self.path_delays[path_index].add_change(old, new);
        }
    }

    fn get_max_wait_share(&self, path: &PeriodPath) -> f64 {
        match path {
            PeriodPath { is_binding: true, is_replacement: false, .. } => 0.0,
            PeriodPath { is_trip: true, .. } => self.attempt.trip_wait_share,
            _ => MAX_WAIT_SHARE,
        }
    }

    /// Shortens the longest periods of a working path until its waits fit its slack. Below the base period, it
    /// shortens those that harm `hosts` least.
    fn shorten_path(&mut self, path_index: usize, hosts: Option<&Hosts>) {
        let path = &self.paths[path_index];
        while !path.is_replacement
            && self.path_delays[path_index].compute_wait_share(path.slack_ns)
                > self.get_max_wait_share(path)
        {
            let may_be_short = self.attempt.has_short_periods
                || path.is_binding
                || self.path_delays[path_index].compute_wait_share(path.slack_ns) > 1.0;
            let find_step = |id: &DirectedLinkId| {
                let direction = &self.directions[id.to_index()];
                let Format { schedule, delay, .. } = direction.get_format();
                let format_index =
                    direction.formats[..direction.format_index].iter().rposition(|format| {
                        format.delay.total_ns() < delay.total_ns()
                            && (may_be_short || format.schedule.period_us >= BASE_PERIOD_US)
                    })?;
                Some((schedule.period_us, *id, format_index))
            };
            let steps = path.directions.iter().filter_map(find_step);
            let Some(longest) = steps.clone().max() else { return };
            let (_, id, format_index) = match hosts.filter(|_| longest.0 <= BASE_PERIOD_US) {
                Some(hosts) => (steps
                    .map(|step| (self.compute_step_harm(hosts, step.1, step.2), step)))
                .min_by(|left, right| left.0.total_cmp(&right.0))
                .map_or(longest, |(_, step)| step),
                None => longest,
            };
            self.set_format(id.to_index(), format_index);
        }
    }

    /// Iterates over the paths of a direction, with their delays before and after a change to `format_index`.
    fn iter_changes(
        &self,
        index: usize,
        format_index: usize,
    ) -> impl Iterator<Item = (usize, [Delay; 2])> {
        let direction = &self.directions[index];
        let (old, new) = (direction.get_format().delay, direction.formats[format_index].delay);
        direction.path_indices.iter().map(move |&path_index| {
            let delay = self.path_delays[path_index];
            (path_index, [delay, delay.add_change(old, new)])
        })
    }

    /// Returns the bytes a nanosecond by which a change of its `delays` raises the cover of a path.
    fn compute_added_cover(&self, path_index: usize, delays: [Delay; 2]) -> f64 {
        let [old_ns, new_ns] = delays.map(|delay| {
            let slack_ns = self.paths[path_index].slack_ns - delay.serialization_ns;
            (slack_ns - delay.wait_ns / 2.0).max(BUDGET_GRID_NS[0] as f64)
        });
        self.path_worths[path_index] * (1.0 / new_ns - 1.0 / old_ns)
    }

    /// Returns what the next period of a direction saves, if that is allowed and positive.
    fn compute_gain(&self, index: usize) -> Option<f64> {
        let direction = &self.directions[index];
        let [old, new] = [0, 1].map(|step| direction.formats.get(direction.format_index + step));
        let is_full = direction.marginal_cost > 4.0 * self.links[index].weight;
        // The copies of trips have no budget, so the period is their whole wait.
        if self.links[index].copied_trip_count > 0 && new?.schedule.period_us > BASE_PERIOD_US {
            return None;
        }
        let max_period_us = if is_full { FULL_LINK_PERIOD_US } else { PREFERRED_PERIOD_US };
        // The limit of a slot's serialization can leave a longer period less capacity.
        let needed_rate = RATE_HEADROOM_FACTOR * compute_guaranteed_rate(old?.schedule);
        if new?.schedule.period_us > max_period_us || new?.max_rate < old?.max_rate.min(needed_rate)
        {
            return None;
        }
        let [old_cost, new_cost] = [old?, new?].map(|&Format { schedule, .. }| {
            let header_bytes = schedule.slot_wire_bits() / 8 - schedule.slot_payload_bytes();
            (direction.marginal_cost * header_bytes as f64 + SLOT_PRICE_BYTES)
                / schedule.period_ns() as f64
        });
        let mut gain = old_cost - new_cost;
        for (path_index, delays) in self.iter_changes(index, direction.format_index + 1) {
            let path = &self.paths[path_index];
            let max_share = LENGTHENED_WAIT_SHARES[usize::from(path.is_replacement)];
            if delays[1].compute_wait_share(path.slack_ns)
                > max_share.min(self.get_max_wait_share(path))
            {
                return None;
            }
            gain -= self.compute_added_cover(path_index, delays);
        }
        (gain > 0.0).then_some(gain)
    }

    /// Gives each direction that gains from it its next period, the largest gain first.
    fn lengthen_periods(&mut self) -> bool {
        let indices = 0..self.directions.len();
        let mut gains = Vec::from_iter(indices.filter_map(|i| Some((self.compute_gain(i)?, i))));
        gains.sort_by(|left, right| right.0.total_cmp(&left.0));
        for &(_, index) in &gains {
            if self.compute_gain(index).is_some() {
                self.set_format(index, self.directions[index].format_index + 1);
            }
        }
        !gains.is_empty()
    }

    /// Returns how much a change of a direction to `format_index` adds to the cover, to the waits of control traffic and
    /// copies, and to the risk that its paths miss their bounds. Returns `None` if the waits of a working path would
    /// grow beyond the part of its slack that `get_max_share` allows.
    fn compute_harm(
        &self,
        index: usize,
        format_index: usize,
        get_max_share: impl Fn(&PeriodPath) -> f64,
    ) -> Option<f64> {
        let direction = &self.directions[index];
        let [old_ms, new_ms] = [direction.format_index, format_index]
            .map(|index| f64::from(direction.formats[index].schedule.period_us) / 1e3);
        let mut harm = (new_ms - old_ms)
            * (CONTROL_HARM_PER_MS * self.problem.control_rates[index]
                + COPY_HARM_PER_MS * self.links[index].copied_trip_count as f64);
        for (path_index, delays) in self.iter_changes(index, format_index) {
            let path = &self.paths[path_index];
            let [old_share, new_share] =
                delays.map(|delay| delay.compute_wait_share(path.slack_ns));
            if new_share > old_share.max(get_max_share(path)) && !path.is_replacement {
                return None;
            }
            harm += COVER_HARM * self.compute_added_cover(path_index, delays);
            harm += path.compute_risk(new_share) - path.compute_risk(old_share);
        }
        Some(harm)
    }

    /// Returns the harm of the next period of a direction for each unit of `resource` that it saves, unless that
    /// period exceeds the `step` of [`LIMIT_STEPS`].
    fn compute_unit_harm(
        &self,
        index: usize,
        resource: HostResource,
        (max_period_us, max_share): (u32, f64),
    ) -> Option<f64> {
        let direction = &self.directions[index];
        let (old, new) =
            (direction.get_format(), direction.formats.get(direction.format_index + 1)?);
        // A slot takes at most 1 ms of its line, so a longer period can lose capacity.
        let loses_capacity = new.max_rate < compute_guaranteed_rate(old.schedule);
        if new.schedule.period_us > max_period_us || loses_capacity && max_share < 1.0 {
            return None;
        }
        // The second term prefers the shortest of the periods that harm nothing.
        let mut harm = self.compute_harm(index, direction.format_index + 1, |_| max_share)?
            + f64::from(new.schedule.period_us) / f64::from(MAX_PERIOD_US);
        if loses_capacity {
            let counts = direction.path_indices.iter().map(|&i| self.paths[i].path_count);
            harm += f64::from(counts.sum::<u32>());
        }
        let saved_load = resource
            .measure_schedule(old.least)
            .saturating_sub(resource.measure_schedule(new.least));
        Some(harm / saved_load.max(1) as f64)
    }

    /// Lengthens the periods that matter least, within `step`, until the smallest slots keep `limit`.
    /// Returns whether they do.
    fn keep_host_limit(&mut self, limit: &HostLimit, step: (u32, f64)) -> bool {
        while limit.compute_load(|id| self.directions[id.to_index()].get_format().least)
            > limit.max_load
        {
            let harms = limit.directions.iter().map(|id| id.to_index()).filter_map(|index| {
                Some((self.compute_unit_harm(index, limit.resource, step)?, index))
            });
            let Some((_, index)) = harms.min_by(|left, right| left.0.total_cmp(&right.0)) else {
                return false;
            };
            self.set_format(index, self.directions[index].format_index + 1);
        }
        true
    }
}
