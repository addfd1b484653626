//! Chooses each direction's period for given routes.
//!
//! A longer period saves cell headers and wake-ups, but takes slack from every path that crosses
//! the link. Periods are the base period times a power of two, so that the slots of a relay
//! coincide. Only a path that would miss its deadline gets a shorter one.

use flatwire_model::budget::BUDGET_GRID_NS;
use flatwire_model::{AdminState, DirectedLinkId, NS_PER_S, Network, Relay, Schedule};

use super::PlanError;
use super::link_model::LinkModel;
use super::problem::Problem;
use super::slots::{CellLimit, SlotRule, compute_guaranteed_rate};

/// Small hosts spend a large part of a core on waking more often than this.
pub(super) const BASE_PERIOD_US: u32 = 1_000;
/// The shortest period, and the step of all periods that are not multiples of the base period.
pub(super) const PERIOD_STEP_US: u32 = 250;
const MAX_PERIOD_US: u32 = 50_000;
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
/// Under a cell rate cap, a trip's path counts as this many other paths.
const TRIP_WEIGHT: f64 = 100.0;
/// The weight of a replacement path, relative to that of a working path.
const REPLACEMENT_WEIGHT: f64 = 0.02;

/// A path, as far as periods matter to it.
pub(super) struct PeriodPath<'a> {
    pub directions: &'a [DirectedLinkId],
    /// What the bound leaves for spacing, budgets and serialization.
    pub slack_ns: f64,
    pub record_bytes: u64,
    pub burst_bytes: f64,
    pub is_trip: bool,
    pub is_replacement: bool,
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
    delay: Delay,
    /// The cells a second that the flows need, without what is kept for control traffic.
    needed_cell_rate: f64,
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
    network: &'a Network,
    links: &'a [LinkModel],
    paths: &'a [PeriodPath<'a>],
    directions: Vec<Direction>,
    path_delays: Vec<Delay>,
    /// A path's cost is about this, divided by the slack that its periods leave.
    path_worths: Vec<f64>,
    /// Replaces [`MAX_WAIT_SHARE`] for trips.
    trip_wait_share: f64,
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
    schedule: Schedule,
    needed: Schedule,
    capacity_bps: u64,
    record_bytes: u64,
) -> Format {
    let limit_bytes = cell_limit.compute_slot_limit_bytes(schedule.period_us, capacity_bps);
    let largest =
        limit_bytes.map_or(schedule, |bytes| cell_limit.create_schedule(schedule.period_us, bytes));
    let wait_ns = record_bytes.div_ceil(largest.slot_guaranteed_bytes()) * schedule.period_ns();
    let delay = Delay {
        wait_ns: wait_ns.next_multiple_of(BUDGET_GRID_NS[0]) as f64,
        serialization_ns: (schedule.slot_wire_bits() * NS_PER_S) as f64 / capacity_bps as f64,
    };
    Format {
        schedule,
        delay,
        needed_cell_rate: needed.cells_per_second(),
        max_rate: compute_guaranteed_rate(largest),
    }
}

impl<'a> PeriodChooser<'a> {
    pub(crate) fn new(
        network: &'a Network,
        links: &'a [LinkModel],
        rules: &[SlotRule],
        paths: &'a [PeriodPath<'a>],
        min_period_us: u32,
        trip_wait_share: f64,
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
                let [schedule, needed] =
                    [needed_rate.max(link.min_rate), needed_rate].map(|rate| {
                        let max_bytes =
                            cell_limit.compute_slot_limit_bytes(period_us, capacity_bps);
                        let sized =
                            max_bytes.map(|bytes| cell_limit.size_schedule(period_us, rate, bytes));
                        rules[id.to_index()].constrain_schedule(sized.unwrap_or(link.schedule))
                    });
                create_format(cell_limit, schedule, needed, capacity_bps, record_bytes)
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
            network,
            links,
            paths,
            directions,
            trip_wait_share,
        })
    }

    /// Returns the period of each direction. Unless `saves_slots`, only the cell rate cap
    /// lengthens one.
    pub(crate) fn choose_periods_us(
        mut self,
        problem: &Problem,
        saves_slots: bool,
    ) -> Result<Vec<u32>, PlanError> {
        (0..self.paths.len()).for_each(|path_index| self.shorten_path(path_index));
        while saves_slots && self.lengthen_periods() {}
        for relay in &self.network.relays {
            if let Some(max_cell_rate) = problem.get_max_cell_rate(relay) {
                self.limit_cell_rate(relay, max_cell_rate)?;
            }
        }
        Ok(self.directions.iter().map(|state| state.get_format().schedule.period_us).collect())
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
        if path.is_trip { self.trip_wait_share } else { MAX_WAIT_SHARE }
    }

    /// Shortens the longest periods of a working path until its waits fit its slack.
    fn shorten_path(&mut self, path_index: usize) {
        let path = &self.paths[path_index];
        while !path.is_replacement
            && self.path_delays[path_index].compute_wait_share(path.slack_ns)
                > self.get_max_wait_share(path)
        {
            let find_step = |id: &DirectedLinkId| {
                let direction = &self.directions[id.to_index()];
                let Format { schedule, delay, .. } = direction.get_format();
                let format_index = direction.formats[..direction.format_index]
                    .iter()
                    .rposition(|format| format.delay.total_ns() < delay.total_ns())?;
                Some((schedule.period_us, id.to_index(), format_index))
            };
            let Some((_, index, format_index)) = path.directions.iter().filter_map(find_step).max()
            else {
                return;
            };
            self.set_format(index, format_index);
        }
    }

    /// Iterates over the paths of a direction, with their delays before and after its next period.
    fn iter_changes(&self, index: usize) -> Option<impl Iterator<Item = (usize, [Delay; 2])>> {
        let direction = &self.directions[index];
        let (old, new) =
            (direction.get_format(), direction.formats.get(direction.format_index + 1)?);
        Some(direction.path_indices.iter().map(move |&path_index| {
            let delay = self.path_delays[path_index];
            (path_index, [delay, delay.add_change(old.delay, new.delay)])
        }))
    }

    /// Returns what the next period of a direction saves, if that is allowed and positive.
    fn compute_gain(&self, index: usize) -> Option<f64> {
        let direction = &self.directions[index];
        let [old, new] = [0, 1].map(|step| direction.formats.get(direction.format_index + step));
        let is_full = direction.marginal_cost > 4.0 * self.links[index].weight;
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
        for (path_index, delays) in self.iter_changes(index)? {
            let path = &self.paths[path_index];
            let max_share = LENGTHENED_WAIT_SHARES[usize::from(path.is_replacement)];
            if delays[1].compute_wait_share(path.slack_ns)
                > max_share.min(self.get_max_wait_share(path))
            {
                return None;
            }
            let [old_ns, new_ns] =
                delays.map(|delay| path.slack_ns - delay.serialization_ns - delay.wait_ns / 2.0);
            gain -= self.path_worths[path_index] * (1.0 / new_ns - 1.0 / old_ns);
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

    /// Returns how much the next period of a direction endangers its paths for each cell that it
    /// saves, and the largest wait share that it leads to.
    fn compute_harm(&self, index: usize, get_cell_rate: fn(&Format) -> f64) -> Option<(f64, f64)> {
        let direction = &self.directions[index];
        let (old, new) =
            (direction.get_format(), direction.formats.get(direction.format_index + 1)?);
        let saved_rate =
            Some(get_cell_rate(&old) - get_cell_rate(new)).filter(|&rate| rate > 0.0)?;
        // The first term stands for control traffic.
        let mut harm = f64::from(new.schedule.period_us) / f64::from(MAX_PERIOD_US);
        let mut max_share = 0.0_f64;
        for (path_index, delays) in self.iter_changes(index)? {
            let path = &self.paths[path_index];
            let [old_share, new_share] =
                delays.map(|delay| delay.compute_wait_share(path.slack_ns));
            let compute_risk = |share: f64| if share > 1.0 { 2.0 } else { share * share * share };
            let class_weight = if path.is_trip { TRIP_WEIGHT } else { 1.0 };
            let weight = if path.is_replacement { REPLACEMENT_WEIGHT } else { 1.0 };
            harm += class_weight * weight * (compute_risk(new_share) - compute_risk(old_share));
            max_share = max_share.max(if path.is_replacement { 0.0 } else { new_share });
        }
        Some((harm / saved_rate, max_share))
    }

    /// Lengthens the periods of `relay` that matter least until one cell a slot fits the cap, and
    /// then, as far as no path suffers much, until the cells that the flows need do.
    fn limit_cell_rate(&mut self, relay: &Relay, max_cell_rate: u64) -> Result<(), PlanError> {
        let indices = list_live_ports(self.network, relay);
        let get_slot_rate: fn(&Format) -> f64 = |format| 1e6 / f64::from(format.schedule.period_us);
        let passes = [(get_slot_rate, f64::MAX), (|format| format.needed_cell_rate, 0.7)];
        for (get_cell_rate, share_limit) in passes {
            let sum_rates = |chooser: &Self| -> f64 {
                indices.iter().map(|&i| get_cell_rate(&chooser.directions[i].get_format())).sum()
            };
            while sum_rates(self) > max_cell_rate as f64 {
                let steps = indices.iter().filter_map(|&index| {
                    let (harm, max_share) = self.compute_harm(index, get_cell_rate)?;
                    (max_share <= share_limit).then_some((harm, index))
                });
                match steps.min_by(|left, right| left.0.total_cmp(&right.0)) {
                    Some((_, index)) => {
                        self.set_format(index, self.directions[index].format_index + 1);
                    }
                    None if share_limit < f64::MAX => break,
                    None => {
                        let relay = relay.name.clone();
                        return Err(PlanError::CellRateTooLow { relay, max_cell_rate });
                    }
                }
            }
        }
        Ok(())
    }
}

/// Lists the indices of the directions on which `relay` sends cells.
pub(super) fn list_live_ports(network: &Network, relay: &Relay) -> Vec<usize> {
    let is_live = |port: &&DirectedLinkId| network.get_link(**port).state != AdminState::Removed;
    relay.ports.iter().filter(is_live).map(|port| port.to_index()).collect()
}
