//! Limits the slots on the path of a trip that lacks the time to serialize them.

use flatwire_model::budget::BUDGET_GRID_NS;
use flatwire_model::timing::compute_reverse_cell_ns;
use flatwire_model::{DirectedLinkId, NS_PER_S, Network, Schedule, compute_record_bytes};

use super::LARGE_FLOW_COUNT;
use super::candidates::Choice;
use super::flows::{FlowState, Role};
use super::optimizer::Optimizer;
use super::rounds::SMALL_FLOW_COUNT;

/// A circuit leaves at most this fraction of its bound for the growth of its slots.
const GROWTH_MARGIN_DIVISOR: u64 = 64;
/// The growth of their slots that the circuits of a large forecast allow for.
const SLOT_GROWTH_PERCENT: u64 = 10;

/// Returns the time that one slot of `schedule` takes on the line of `direction`.
pub(super) fn compute_serialization_ns(
    network: &Network,
    direction: DirectedLinkId,
    schedule: Schedule,
) -> u64 {
    (schedule.slot_wire_bits() * NS_PER_S).div_ceil(network.get_link(direction).capacity_bps)
}

/// Returns the part of the delay of `path` that its slots and the cells of its reverse directions take.
pub(super) fn sum_path_serialization_ns(network: &Network, path: &[DirectedLinkId]) -> u64 {
    let compute_hop_ns = |&id: &DirectedLinkId| {
        compute_serialization_ns(network, id, network.get_schedule(id))
            + compute_reverse_cell_ns(network, id)
    };
    path.iter().map(compute_hop_ns).sum()
}

impl Optimizer<'_> {
    /// Like [`sum_path_serialization_ns`], with the schedules of the link models.
    fn sum_serialization_ns(&self, path: &[DirectedLinkId]) -> u64 {
        let get_schedule = |id: DirectedLinkId| self.links[id.to_index()].schedule;
        let compute_hop_ns = |&id: &DirectedLinkId| {
            let reverse_cell = Schedule { cells_per_slot: 1, ..get_schedule(id.to_reverse()) };
            [get_schedule(id), reverse_cell]
                .map(|schedule| compute_serialization_ns(&self.network, id, schedule))
        };
        path.iter().flat_map(compute_hop_ns).sum()
    }

    /// Returns the slack that a circuit leaves for the larger slots of a later plan, which would otherwise
    /// have to replace it. In a forecast of medium size it leaves none, since one more flow hardly changes its slots
    /// and a search for other routes is quick. Nor does it in a large one whose trips need all capacity.
    pub(crate) fn compute_growth_margin_ns(&self, flow: &FlowState, choice: &Choice) -> u64 {
        let flow_count = self.problem.forecast.len();
        let has_margin = flow_count < SMALL_FLOW_COUNT
            || flow_count >= LARGE_FLOW_COUNT && !self.has_refused_trips;
        // A trip leaves as much for a longer partner anyway.
        if flow.role != Role::Standing || flow.is_trip() || !has_margin {
            return 0;
        }
        let compute_growth_ns = |&id: &DirectedLinkId| {
            let link = &self.links[id.to_index()];
            let largest =
                link.cell_limit.create_schedule(link.schedule.period_us, link.max_slot_bytes);
            let [largest_ns, present_ns] = [largest, link.schedule]
                .map(|schedule| compute_serialization_ns(&self.network, id, schedule));
            let growth_ns = largest_ns.saturating_sub(present_ns);
            match flow_count < SMALL_FLOW_COUNT {
                true => growth_ns,
                false => growth_ns.min(present_ns * SLOT_GROWTH_PERCENT / 100),
            }
        };
        let growths_ns =
            choice.iter().map(|path| path.directions.iter().map(compute_growth_ns).sum());
        growths_ns.fold(0, u64::max).min(flow.traffic.bound_ns / GROWTH_MARGIN_DIVISOR)
    }

    /// Returns the largest schedule of `id` whose slot takes `factor` of the present one's time.
    fn scale_slot(&self, id: DirectedLinkId, factor: f64) -> Option<Schedule> {
        let link = &self.links[id.to_index()];
        let wire_bps = (link.schedule.wire_bps() as f64 * factor) as u64;
        link.cell_limit.fit_schedule(link.schedule.period_us, wire_bps)
    }

    /// Returns slot payloads, by direction index, that save up to `cut_ns` on `path`. The slowest
    /// lines are cut first, since they lose the fewest bytes for that time, and equal ones alike.
    pub(crate) fn cut_slowest_slots(
        &self,
        path: &[DirectedLinkId],
        mut cut_ns: u64,
        get_least_bytes: impl Fn(DirectedLinkId) -> u64,
    ) -> Vec<(usize, u64)> {
        let get_capacity_bps = |id: &DirectedLinkId| self.network.get_link(*id).capacity_bps;
        let compute_times_ns = |id: DirectedLinkId| {
            let link = &self.links[id.to_index()];
            let least =
                link.cell_limit.create_schedule(link.schedule.period_us, get_least_bytes(id));
            let [present_ns, least_ns] = [link.schedule, least]
                .map(|schedule| compute_serialization_ns(&self.network, id, schedule));
            (present_ns, present_ns.saturating_sub(least_ns))
        };
        let mut directions = path.to_vec();
        directions.sort_by_key(get_capacity_bps);
        let mut limits = Vec::new();
        for group in directions.chunk_by(|a, b| get_capacity_bps(a) == get_capacity_bps(b)) {
            let removable_ns: u64 = group.iter().map(|&id| compute_times_ns(id).1).sum();
            let fraction = cut_ns.min(removable_ns) as f64 / removable_ns.max(1) as f64;
            cut_ns = cut_ns.saturating_sub(removable_ns);
            limits.extend(group.iter().filter(|_| fraction > 0.0).map(|&id| {
                let (present_ns, removable_ns) = compute_times_ns(id);
                let factor = 1.0 - fraction * removable_ns as f64 / present_ns as f64;
                let bytes = self.scale_slot(id, factor).map_or(0, |cut| cut.slot_payload_bytes());
                (id.to_index(), bytes.max(get_least_bytes(id)))
            }));
        }
        limits
    }

    /// Returns, for each direction, the largest slot payload that leaves every active trip one
    /// period a hop. Without a baseline, the slots of a path are cut in proportion.
    pub(crate) fn list_timely_slot_bytes(&self) -> Vec<u64> {
        let mut limits_bytes = vec![u64::MAX; self.links.len()];
        let trips = self.flows.iter().filter(|flow| flow.is_active && flow.is_trip());
        for (flow, leg) in trips.flat_map(|flow| flow.legs.iter().map(move |leg| (flow, leg))) {
            for path in leg.get_choice().iter().map(|path| &path.directions[..]) {
                let get_wait_ns = |id: &DirectedLinkId| {
                    BUDGET_GRID_NS[self.links[id.to_index()].budget_indices[0]]
                };
                let free_ns = (self.problem.finder)
                    .compute_leg_slack_ns(path, leg.get_choice(), flow.traffic.bound_ns)
                    .saturating_sub(path.iter().map(get_wait_ns).sum());
                let serialization_ns = self.sum_serialization_ns(path);
                if serialization_ns <= free_ns {
                    continue;
                }
                let record_bytes = compute_record_bytes(flow.traffic.body_bytes, path.len()) as u64;
                let limits = match self.baseline.as_ref().filter(|_| flow.is_guaranteed) {
                    Some(baseline) => {
                        self.cut_slowest_slots(path, serialization_ns - free_ns, |id| {
                            baseline.network.get_schedule(id).slot_payload_bytes()
                        })
                    }
                    None => {
                        let cut_slot = |&id: &DirectedLinkId| {
                            let cut =
                                self.scale_slot(id, free_ns as f64 / serialization_ns as f64)?;
                            (cut.slot_guaranteed_bytes() >= record_bytes)
                                .then(|| (id.to_index(), cut.slot_payload_bytes()))
                        };
                        // Slots that are too small for the trip's record would not save it.
                        path.iter().map(cut_slot).collect::<Option<_>>().unwrap_or_default()
                    }
                };
                for (index, bytes) in limits {
                    limits_bytes[index] = limits_bytes[index].min(bytes);
                }
            }
        }
        self.cut_delaying_slots(&mut limits_bytes);
        limits_bytes
    }

    /// Lowers `limits_bytes` until the routes of the previous circuits keep their bounds, if the attempt is seamless.
    fn cut_delaying_slots(&self, limits_bytes: &mut [u64]) {
        let get_previous_bytes = |id| self.problem.network.get_schedule(id).slot_payload_bytes();
        for (path, max_ns) in &self.serialization_limits_ns {
            let excess_ns = self.sum_serialization_ns(path).saturating_sub(*max_ns);
            if excess_ns > 0 {
                for (index, bytes) in self.cut_slowest_slots(path, excess_ns, get_previous_bytes) {
                    limits_bytes[index] = limits_bytes[index].min(bytes);
                }
            }
        }
    }
}
