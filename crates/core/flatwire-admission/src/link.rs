//! The admission test of one link direction: demand against supply for every window length.

use std::sync::{Arc, OnceLock};

use flatwire_model::budget::{BUDGET_COUNT, BUDGET_GRID_NS};
use flatwire_model::{MAX_BLOCKING_BYTES, NS_PER_S, Schedule};

use crate::blocking::RecordSizes;
use crate::claim::Change;
use crate::demand::{HopDemand, TAIL_INDEX, find_interval};
use crate::price::Pricing;
use crate::reserve::ReplacementReserve;

/// The part of each link's supply that only trips and replacement routes may use.
pub const RESERVED_PERCENT: u64 = 100 / RESERVED_DIVISOR as u64;
const RESERVED_DIVISOR: u32 = 10;
/// The cap on the summed rate, which keeps busy periods finite.
pub const MAX_RATE_PERCENT: u64 = 90;

/// The part of a link's supply that a booking may fill.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Share {
    /// Leaves [`RESERVED_PERCENT`], and capacity for a record of any size, to trips and replacements.
    /// Also leaves the link's [`ReplacementReserve`], which may overlap with that.
    Unreserved,
    Whole,
    /// Leaves capacity for a record of any size, without which a later flow may fit with no budget.
    Extensible,
    /// Leaves only the link's [`ReplacementReserve`].
    NewTrip,
}

impl Share {
    const COUNT: usize = Self::NewTrip as usize + 1;

    /// Returns whether a booking may take the capacity that a later flow's record needs to block others.
    pub(crate) fn may_fill_link(self) -> bool {
        matches!(self, Self::Whole | Self::NewTrip)
    }

    fn scale_supply(self, supply: u64) -> u64 {
        match self {
            Self::Unreserved => supply * (100 - RESERVED_PERCENT) / 100,
            Self::Whole | Self::Extensible | Self::NewTrip => supply,
        }
    }
}

/// The free capacity within one [`Share`]. Only the search reads it. It is computed on first use after each change.
#[derive(Clone, Debug)]
struct Headroom {
    /// The largest record that can block every booked demand without making it late.
    max_record_bytes: u64,
    /// The least free bytes in this grid interval and all later ones.
    bytes: [u32; BUDGET_COUNT],
}

/// The prices of a link. Only the search reads them. They are computed on first use after each change.
#[derive(Clone, Debug)]
pub(crate) struct Profile {
    /// The price of one byte that is due from this grid interval on.
    pub prices: [f32; BUDGET_COUNT],
    /// The largest ratio of demand to supply.
    pub utilization: f32,
}

/// The demand of some paths on one link direction, without their blocking.
pub(crate) struct DemandSum {
    due_bytes: [u32; BUDGET_COUNT],
    bytes_per_second: u64,
    burst_bytes: u64,
}

impl DemandSum {
    pub(crate) const ZERO: Self =
        Self { due_bytes: [0; BUDGET_COUNT], bytes_per_second: 0, burst_bytes: 0 };

    pub(crate) fn new(demand: &HopDemand, budget_index: usize) -> Self {
        Self::with_due_bytes(demand, demand.compute_due_bytes(budget_index))
    }

    fn with_due_bytes(demand: &HopDemand, due_bytes: [u32; BUDGET_COUNT]) -> Self {
        let (bytes_per_second, burst_bytes) =
            (demand.compute_bytes_per_second(), demand.compute_burst_bytes());
        Self { due_bytes, bytes_per_second, burst_bytes }
    }

    pub(crate) fn add(self, other: &Self) -> Self {
        self.combine_with(other, u32::saturating_add, u64::saturating_add)
    }

    pub(crate) fn max(self, other: &Self) -> Self {
        self.combine_with(other, u32::max, u64::max)
    }

    pub(crate) fn saturating_sub(self, other: &Self) -> Self {
        self.combine_with(other, u32::saturating_sub, u64::saturating_sub)
    }

    fn combine_with(
        self,
        other: &Self,
        combine_bytes: impl Fn(u32, u32) -> u32,
        combine_totals: impl Fn(u64, u64) -> u64,
    ) -> Self {
        Self {
            due_bytes: std::array::from_fn(|index| {
                combine_bytes(self.due_bytes[index], other.due_bytes[index])
            }),
            bytes_per_second: combine_totals(self.bytes_per_second, other.bytes_per_second),
            burst_bytes: combine_totals(self.burst_bytes, other.burst_bytes),
        }
    }
}

/// Supply and booked demand of one link direction. For each grid interval it compares the demand
/// at the interval's end, and the blocking of that demand, with the supply at its start. That covers
/// every window in between.
#[derive(Clone, Debug)]
pub(crate) struct LinkLedger {
    pub schedule: Schedule,
    /// The hop's worst-case delay without its budget.
    pub fixed_delay_ns: u64,
    pub pricing: Pricing,
    supply_bytes_per_second: u64,
    demand_bytes_per_second: u64,
    burst_bytes: u64,
    supply_bytes: [u32; BUDGET_COUNT],
    demand_bytes: [u32; BUDGET_COUNT],
    record_sizes: RecordSizes,
    blocking_bytes: [u16; BUDGET_COUNT],
    reserve: Option<Arc<ReplacementReserve>>,
    headrooms: [OnceLock<Box<Headroom>>; Share::COUNT],
    profile: OnceLock<Profile>,
}

impl LinkLedger {
    pub(crate) fn new(schedule: Schedule, fixed_delay_ns: u64, pricing: Pricing) -> Self {
        Self::with_slot_bytes(schedule, schedule.slot_guaranteed_bytes(), fixed_delay_ns, pricing)
    }

    /// Creates a link that supplies `slot_bytes` in each slot of `schedule`.
    pub(crate) fn with_slot_bytes(
        schedule: Schedule,
        slot_bytes: u64,
        fixed_delay_ns: u64,
        pricing: Pricing,
    ) -> Self {
        let supply_bytes = std::array::from_fn(|index| {
            // One slot less puts the tail on a line that stays below the staircase.
            let slot_count = (BUDGET_GRID_NS[index] / schedule.period_ns())
                .saturating_sub(u64::from(index == TAIL_INDEX));
            u32::try_from(slot_count * slot_bytes).unwrap_or(u32::MAX)
        });
        Self {
            schedule,
            fixed_delay_ns,
            pricing,
            supply_bytes_per_second: slot_bytes * NS_PER_S / schedule.period_ns(),
            demand_bytes_per_second: 0,
            burst_bytes: 0,
            supply_bytes,
            demand_bytes: [0; BUDGET_COUNT],
            record_sizes: RecordSizes::default(),
            blocking_bytes: [0; BUDGET_COUNT],
            reserve: None,
            headrooms: Default::default(),
            profile: OnceLock::new(),
        }
    }

    pub(crate) fn covers_demand_of(&self, other: &Self) -> bool {
        let is_covered = |index| other.get_needed_bytes(index) <= self.supply_bytes[index];
        other.demand_bytes_per_second <= self.compute_rate_limit(Share::Whole)
            && (0..BUDGET_COUNT).fold(true, |all, index| all & is_covered(index))
    }

    /// Returns the least supply for the booked demand of the grid interval `index`.
    pub(crate) fn get_needed_bytes(&self, index: usize) -> u32 {
        match self.demand_bytes[index] {
            0 => 0,
            due_bytes => due_bytes.saturating_add(self.blocking_bytes[index].into()),
        }
    }

    /// Returns this link with the demand of `other`, if its supply is the same or covers that.
    pub(crate) fn with_demand_of(&self, other: &Self) -> Option<Self> {
        let is_covered = self.schedule == other.schedule || self.covers_demand_of(other);
        is_covered.then(|| Self {
            demand_bytes_per_second: other.demand_bytes_per_second,
            burst_bytes: other.burst_bytes,
            demand_bytes: other.demand_bytes,
            record_sizes: other.record_sizes.clone(),
            blocking_bytes: other.blocking_bytes,
            reserve: None,
            headrooms: Default::default(),
            profile: OnceLock::new(),
            ..*self
        })
    }

    pub(crate) fn booked_bytes_per_second(&self) -> u64 {
        self.demand_bytes_per_second
    }

    fn compute_rate_limit(&self, share: Share) -> u64 {
        share.scale_supply(self.supply_bytes_per_second * MAX_RATE_PERCENT / 100)
    }

    pub(crate) fn has_reserve(&self) -> bool {
        self.reserve.is_some()
    }

    pub(crate) fn set_reserve(&mut self, reserve: Option<Arc<ReplacementReserve>>) {
        self.reserve = reserve;
        self.clear_search_tables();
    }

    fn find_reserve(&self, share: Share) -> Option<&ReplacementReserve> {
        self.reserve.as_deref().filter(|_| matches!(share, Share::Unreserved | Share::NewTrip))
    }

    pub(crate) fn has_free_rate(&self, bytes_per_second: u64, share: Share) -> bool {
        let rate = self.demand_bytes_per_second + bytes_per_second;
        rate <= self.compute_rate_limit(share)
            && self.find_reserve(share).is_none_or(|reserve| {
                rate + reserve.bytes_per_second <= self.compute_rate_limit(Share::Whole)
            })
    }

    /// Returns the bytes that a booking within `share` may add to each grid interval. The loops have no
    /// branch, so that they compile to vector instructions.
    fn compute_free_bytes(&self, share: Share) -> [u32; BUDGET_COUNT] {
        let reserved_bytes = if share.may_fill_link() { 0 } else { MAX_BLOCKING_BYTES as u32 };
        let replacement_bytes =
            self.find_reserve(share).map_or(&[0; BUDGET_COUNT], |reserve| &reserve.due_bytes);
        let reserved_mask = if share == Share::Unreserved { u32::MAX } else { 0 };
        let mut free_bytes = [0; BUDGET_COUNT];
        for (index, free_bytes) in free_bytes.iter_mut().enumerate() {
            let supply_bytes = self.supply_bytes[index];
            let unblocked_bytes = supply_bytes.saturating_sub(self.blocking_bytes[index].into());
            let share_bytes =
                unblocked_bytes - (unblocked_bytes.div_ceil(RESERVED_DIVISOR) & reserved_mask);
            *free_bytes = (share_bytes.min(supply_bytes.saturating_sub(reserved_bytes)))
                .min(unblocked_bytes.saturating_sub(replacement_bytes[index]))
                .saturating_sub(self.demand_bytes[index]);
        }
        free_bytes
    }

    /// Returns the largest record that can block the demand of the first `interval_count` intervals.
    fn compute_max_record_bytes(&self, interval_count: usize) -> u64 {
        let intervals = self.supply_bytes[..interval_count].iter().zip(&self.demand_bytes);
        let free_bytes = intervals
            .map(|(supply, &due)| if due > 0 { supply.saturating_sub(due) } else { u32::MAX });
        u64::from(free_bytes.fold(u32::MAX, u32::min)) + 1
    }

    /// Returns whether a record of any size can block the booked demand.
    pub(crate) fn is_extensible(&self) -> bool {
        self.compute_max_record_bytes(BUDGET_COUNT) > MAX_BLOCKING_BYTES as u64
    }

    /// Returns whether the link has the rate for a path, and capacity for its records to block others.
    /// Neither depends on the path's budget: a record that is due takes more than one that blocks.
    pub(crate) fn can_carry_records(
        &self,
        record_bytes: u64,
        bytes_per_second: u64,
        share: Share,
    ) -> bool {
        self.has_free_rate(bytes_per_second, share)
            && record_bytes <= self.get_headroom(share).max_record_bytes
    }

    /// The admission test.
    pub(crate) fn admits_demand(
        &self,
        demand: &HopDemand,
        budget_index: usize,
        share: Share,
    ) -> bool {
        self.admits_due_bytes(demand, &demand.compute_due_bytes(budget_index), budget_index, share)
    }

    fn admits_due_bytes(
        &self,
        demand: &HopDemand,
        due_bytes: &[u32; BUDGET_COUNT],
        budget_index: usize,
        share: Share,
    ) -> bool {
        // No bytes are due before `budget_index`.
        let intervals = due_bytes.iter().zip(self.compute_free_bytes(share));
        self.has_free_rate(demand.compute_bytes_per_second(), share)
            && demand.record_bytes <= self.compute_max_record_bytes(budget_index)
            && intervals.fold(true, |fits, (&due, free)| fits & (due <= free))
    }

    /// Adds `demand` and returns true if it passes the admission test.
    pub(crate) fn try_add_demand(
        &mut self,
        demand: &HopDemand,
        budget_index: usize,
        share: Share,
    ) -> bool {
        let due_bytes = demand.compute_due_bytes(budget_index);
        let is_admitted = self.admits_due_bytes(demand, &due_bytes, budget_index, share);
        if is_admitted {
            self.change_blocking(demand, budget_index, Change::Add);
            self.change_demand_sum(&DemandSum::with_due_bytes(demand, due_bytes), Change::Add);
        }
        is_admitted
    }

    /// Adds `demand` without the admission test.
    pub(crate) fn add_demand(&mut self, demand: &HopDemand, budget_index: usize) {
        self.change_blocking(demand, budget_index, Change::Add);
        self.change_demand_sum(&DemandSum::new(demand, budget_index), Change::Add);
    }

    /// Subtracts a demand that was added before.
    pub(crate) fn subtract_demand(&mut self, demand: &HopDemand, budget_index: usize) {
        self.change_blocking(demand, budget_index, Change::Subtract);
        self.change_demand_sum(&DemandSum::new(demand, budget_index), Change::Subtract);
    }

    /// Adds or subtracts the time for which a record of `demand` can block others.
    pub(crate) fn change_blocking(
        &mut self,
        demand: &HopDemand,
        budget_index: usize,
        change: Change,
    ) {
        let (sizes, blocking_bytes) = (&mut self.record_sizes, &mut self.blocking_bytes);
        match change {
            Change::Add => sizes.add_path(budget_index, demand.record_bytes, blocking_bytes),
            Change::Subtract => {
                sizes.remove_path(budget_index, demand.record_bytes, blocking_bytes)
            }
        }
        self.clear_search_tables();
    }

    pub(crate) fn change_demand_sum(&mut self, sum: &DemandSum, change: Change) {
        match change {
            Change::Add => self.update_demand(sum, u32::wrapping_add, u64::checked_add),
            Change::Subtract => self.update_demand(sum, u32::wrapping_sub, u64::checked_sub),
        }
    }

    fn update_demand(
        &mut self,
        change: &DemandSum,
        combine_bytes: impl Fn(u32, u32) -> u32,
        combine_totals: impl Fn(u64, u64) -> Option<u64>,
    ) {
        for (sum, &bytes) in self.demand_bytes.iter_mut().zip(&change.due_bytes) {
            *sum = combine_bytes(*sum, bytes);
        }
        let update = |sum, term| combine_totals(sum, term).expect("released demand was not booked");
        self.demand_bytes_per_second =
            update(self.demand_bytes_per_second, change.bytes_per_second);
        self.burst_bytes = update(self.burst_bytes, change.burst_bytes);
        self.clear_search_tables();
    }

    fn clear_search_tables(&mut self) {
        self.headrooms.iter_mut().for_each(|headroom| drop(headroom.take()));
        self.profile.take();
    }

    /// Returns the most by which the booked records exceed their peak rates.
    pub(crate) fn get_burst_bytes(&self) -> u64 {
        self.burst_bytes
    }

    /// Returns the longest time for which records can keep the link busy if they arrive at their
    /// nominal starts. Earlier arrivals add no demand to any window.
    pub(crate) fn compute_busy_period_ns(&self) -> u64 {
        let backlog_bytes =
            self.burst_bytes + MAX_BLOCKING_BYTES as u64 + self.schedule.slot_guaranteed_bytes();
        // Only an overbooked link exceeds the limit. Its capacity must still be released in finite time.
        let demand_rate = self.demand_bytes_per_second.min(self.compute_rate_limit(Share::Whole));
        let drain_rate = (self.supply_bytes_per_second - demand_rate).max(1);
        let drain_ns =
            (u128::from(backlog_bytes) * u128::from(NS_PER_S)).div_ceil(drain_rate.into());
        drain_ns as u64 + self.schedule.period_ns()
    }

    /// Returns whether `bytes` are free in the grid interval `index` and all later ones.
    pub(crate) fn has_free_bytes(&self, bytes: u64, index: usize, share: Share) -> bool {
        bytes <= self.get_headroom(share).bytes[index].into()
    }

    /// Returns the first grid interval from which `bytes` are free in every interval.
    pub(crate) fn find_free_interval(&self, bytes: u64, share: Share) -> Option<usize> {
        let headroom = &self.get_headroom(share).bytes;
        // The result is usually small, so a scan touches fewer cache lines than a bisection.
        let mut index = 0;
        for chunk in headroom.chunks(16) {
            let full_count = chunk.iter().filter(|&&free| u64::from(free) < bytes).count();
            index += full_count;
            if full_count < chunk.len() {
                return Some(index);
            }
        }
        None
    }

    /// Returns the index of the smallest budget with which `demand` passes the admission test.
    pub(crate) fn find_least_budget(&self, demand: &HopDemand, share: Share) -> Option<usize> {
        let budget_ns = self.find_least_budget_ns(demand, share)?;
        Some(BUDGET_GRID_NS.partition_point(|&point_ns| point_ns < budget_ns))
    }

    /// Like [`Self::find_least_budget`], before rounding up to the grid.
    pub(crate) fn find_least_budget_ns(&self, demand: &HopDemand, share: Share) -> Option<u64> {
        let headroom = &self.get_headroom(share).bytes;
        let count_free_records = |index: usize| u64::from(headroom[index]) / demand.record_bytes;
        let tail_count = demand.count_tail_records();
        let tail_bytes = tail_count * demand.record_bytes;
        if !self.can_carry_records(demand.record_bytes, demand.compute_bytes_per_second(), share)
            || !self.has_free_bytes(tail_bytes, TAIL_INDEX, share)
        {
            return None;
        }
        // The first `record_count` records fit. The next must not be due before there is capacity for
        // it, and wherever it is due, all records that have capacity there can be skipped.
        let (mut budget_ns, mut record_count) = (0, 0);
        while record_count < tail_count {
            let free_index =
                self.find_free_interval((record_count + 1) * demand.record_bytes, share)?;
            let span_ns = demand.compute_span_ns(record_count);
            budget_ns = BUDGET_GRID_NS[free_index].saturating_sub(span_ns).max(budget_ns);
            record_count = count_free_records(find_interval(budget_ns + span_ns));
        }
        Some(budget_ns)
    }

    /// Returns the price of booking `demand` with the budget at `budget_index`.
    pub(crate) fn compute_price(&self, demand: &HopDemand, budget_index: usize) -> f32 {
        let prices = &self.profile().prices;
        let (mut price, mut priced_bytes) = (0.0, 0);
        // Later steps hardly depend on the budget or the spacing.
        let last_index = find_interval(2 * demand.traffic.bound_ns);
        for (indices, bytes) in
            demand.iter_steps(budget_index).take_while(|step| step.0.start <= last_index)
        {
            price += (bytes - priced_bytes) as f32 * prices[indices.start];
            priced_bytes = bytes;
        }
        price
    }

    pub(crate) fn profile(&self) -> &Profile {
        self.profile.get_or_init(|| self.compute_profile())
    }

    fn get_headroom(&self, share: Share) -> &Headroom {
        self.headrooms[share as usize].get_or_init(|| {
            let (mut bytes, mut least_bytes) = (self.compute_free_bytes(share), u32::MAX);
            for free_bytes in bytes.iter_mut().rev() {
                least_bytes = least_bytes.min(*free_bytes);
                *free_bytes = least_bytes;
            }
            let max_record_bytes = self.compute_max_record_bytes(BUDGET_COUNT);
            Box::new(Headroom { max_record_bytes, bytes })
        })
    }

    fn compute_profile(&self) -> Profile {
        let (mut byte_shares, mut utilizations) = ([0.0; BUDGET_COUNT], [0.0; BUDGET_COUNT]);
        for index in 0..BUDGET_COUNT {
            let unblocked_bytes =
                self.supply_bytes[index].saturating_sub(self.blocking_bytes[index].into());
            byte_shares[index] = 1.0 / unblocked_bytes.max(1) as f32;
            utilizations[index] = self.demand_bytes[index] as f32 * byte_shares[index];
        }
        let (mut prices, mut sum) = (self.pricing.compute_window_prices(&utilizations), 0.0);
        for (price, byte_share) in prices.iter_mut().zip(byte_shares).rev() {
            sum += *price * byte_share;
            *price = sum;
        }
        // Floats that are not negative have the order of their bits.
        let utilization = utilizations.iter().map(|value| value.to_bits()).fold(0, u32::max);
        Profile { prices, utilization: f32::from_bits(utilization) }
    }
}
