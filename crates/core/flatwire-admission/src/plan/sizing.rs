//! Sizes each direction's slot to its load, within the link's capacity and the limits of its hosts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use flatwire_model::timing::HopTiming;
use flatwire_model::{
    DirectedLinkId, MAX_BLOCKING_BYTES, MAX_RECORD_BYTES, Network, Schedule, compute_record_bytes,
};
use rayon::prelude::*;

use super::flows::Role;
use super::hosts::divide_host_limit;
use super::link_model::LinkModel;
use super::load::RATE_COLUMN;
use super::optimizer::{DEFAULT_SLOT_MARGIN, Optimizer};
use super::problem::joins_gateways;
use super::slots::{CellLimit, MIN_SLOT_BYTES, SlotRule, compute_guaranteed_rate};
use crate::bound::compute_hop_uncertainty_ns;
use crate::demand::Traffic;
use crate::ledger::Ledger;
use crate::link::{LinkLedger, RESERVED_PERCENT, Share};
use crate::receipt_load::{
    ReceiptLoads, RouteCounts, compute_burst_clearing_rate, compute_excess_rate,
};
use crate::topology::is_leased;

/// Every direction has this many bytes a second for control traffic and unforecast flows.
const IDLE_RATE: f64 = 225_000.0;
/// The same for a link on which the copies of trips change planes.
const COPY_RATE: f64 = 350_000.0;
/// Receipts and acknowledgments take up to this fraction of the opposite direction's rate.
const REVERSE_RATE_FRACTION: f64 = 1.0 / 16.0;
/// Covers the reserved share, of which `update_slots` lets a schedule in use lack half.
const RECEIPT_RATE_FACTOR: f64 = 1.18;
/// Traffic without a booking gets at most this part of a slow line, since a larger slot takes
/// longer to serialize.
const MAX_UNBOOKED_FRACTION: f64 = 0.7;

/// The bytes a second that circuits leave to trips that were not forecast, and to repairs.
const SPARE_RATE: f64 = 60_000.0;

/// The working paths that cross one direction.
#[derive(Clone, Copy, Default)]
struct Crossings {
    path_count: usize,
    max_record_bytes: usize,
    has_only_trips: bool,
    needs_blocking_capacity: bool,
    /// Whether one stands for a flow that may not use the ledger's reserved share.
    needs_reserved_share: bool,
}

impl Optimizer<'_> {
    /// Derives each direction's reserve and blocking from the paths that cross it.
    pub(crate) fn update_reserves(&mut self) {
        let mut crossings =
            vec![Crossings { has_only_trips: true, ..Crossings::default() }; self.links.len()];
        for (flow, leg) in
            self.flows.iter().flat_map(|flow| flow.legs.iter().map(move |leg| (flow, leg)))
        {
            let record_bytes = compute_record_bytes(flow.traffic.body_bytes, leg.loads.len());
            for hop in &leg.loads {
                let entry = &mut crossings[hop.direction.to_index()];
                entry.path_count += 1;
                entry.max_record_bytes = entry.max_record_bytes.max(record_bytes);
                entry.has_only_trips &= flow.is_trip();
                entry.needs_blocking_capacity |= flow.get_share() != Share::Whole;
                entry.needs_reserved_share |= flow.get_share() == Share::Unreserved;
            }
        }
        let reserved_ratio = RESERVED_PERCENT as f64 / (100 - RESERVED_PERCENT) as f64;
        for (link, crossings) in self.links.iter_mut().zip(crossings) {
            link.reserve_ratio = match crossings {
                Crossings { needs_reserved_share: true, .. } => reserved_ratio,
                Crossings { has_only_trips: true, .. } => 0.0,
                _ => reserved_ratio.min(SPARE_RATE / compute_guaranteed_rate(link.schedule)),
            };
            let is_mixed =
                crossings.needs_blocking_capacity || link.replacement_curve[RATE_COLUMN] > 0.0;
            link.blocking_bytes = match crossings.path_count {
                _ if is_mixed => MAX_BLOCKING_BYTES as f64,
                0 | 1 => 0.0,
                _ => crossings.max_record_bytes as f64,
            };
        }
    }

    /// Finds the links between two gateways of a site that trips pass.
    pub(crate) fn update_copied_trips(&mut self) {
        let network = &self.network;
        let mut site_trip_counts = vec![0; network.sites.len()];
        let trips = self.flows.iter().filter(|flow| flow.is_active && flow.is_trip());
        for leg in trips.filter(|flow| flow.role != Role::Margin).flat_map(|flow| &flow.legs) {
            let directions = leg.get_choice().iter().flat_map(|path| &path.directions);
            let relays = directions
                .filter(|&&id| is_leased(network, id))
                .flat_map(|&id| network.get_link(id).relays);
            for site in BTreeSet::from_iter(relays.map(|relay| network.get_relay(relay).site)) {
                site_trip_counts[site.to_index()] += 1;
            }
        }
        for (id, link) in network.iter_directions().zip(&mut self.links) {
            let site = network.get_relay(network.get_sender(id)).site;
            link.copied_trip_count =
                if joins_gateways(network, id) { site_trip_counts[site.to_index()] } else { 0 };
        }
    }

    pub(crate) fn update_receipt_rates(&mut self) {
        let active = self.flows.iter().filter(|flow| flow.is_active).flat_map(|flow| {
            let paths = flow.legs.iter().flat_map(|leg| leg.get_choice().iter());
            paths.map(|path| (flow.spec, [path.egress, path.ingress]))
        });
        let retired = self.retired_indices.iter().flat_map(|&index| {
            let circuit = &self.problem.previous[index].circuit;
            circuit.iter_routes().map(|route| (&circuit.spec, [route.egress, route.ingress]))
        });
        let mut route_counts = BTreeMap::<_, RouteCounts>::new();
        for (spec, ends) in active.chain(retired) {
            route_counts.entry(ends).or_default().add_route(&self.network, spec, ends[0]);
        }
        let rates = ReceiptLoads::compute_rates(&self.network, route_counts);
        let mut burst_sizes = vec![0; self.links.len()];
        for flow in self.flows.iter().filter(|flow| flow.is_active) {
            let Traffic { burst_messages, records_per_message, body_bytes, .. } = flow.traffic;
            for path in flow.legs.iter().flat_map(|leg| leg.get_choice().iter()) {
                let record_bytes = compute_record_bytes(body_bytes, path.directions.len()) as u64;
                for id in path.directions.iter() {
                    burst_sizes[id.to_index()] +=
                        burst_messages * records_per_message * record_bytes;
                }
            }
        }
        for ((link, rate), burst_bytes) in self.links.iter_mut().zip(rates).zip(burst_sizes) {
            // The slot that the records alone need, since a larger one would hide the cause of its size.
            let least_rate = link.compute_needed_rate().max(link.min_rate);
            let least = link.cell_limit.size_schedule(
                link.schedule.period_us,
                least_rate,
                link.max_slot_bytes,
            );
            let burst_rate = compute_burst_clearing_rate(least, rate, burst_bytes);
            let free_rate = match compute_excess_rate(link.schedule, rate) {
                0 if burst_rate <= rate => 0,
                _ => rate.max(burst_rate),
            };
            link.receipt_rate = match free_rate {
                0 => 0.0,
                _ => (link.load[RATE_COLUMN] + free_rate as f64) * RECEIPT_RATE_FACTOR,
            };
        }
    }

    /// Gives each direction the slot that its load needs, times `slot_margin`, and updates the
    /// delays that depend on it. Unless `may_shrink`, a slot that suffices stays as it is.
    pub(crate) fn update_slots(&mut self, may_shrink: bool) {
        if may_shrink {
            self.update_setup_margins();
        }
        let compute_rate = |link: &LinkModel| link.compute_needed_rate().max(link.receipt_rate);
        let needed_rates: Vec<f64> = self.links.par_iter().map(compute_rate).collect();
        if may_shrink {
            self.update_limits(&needed_rates);
        }
        for (id, link) in self.network.iter_directions().zip(&mut self.links) {
            let (rule, needed_rate) = (self.rules[id.to_index()], needed_rates[id.to_index()]);
            // A schedule in use changes only once half of its reserve is gone.
            let sufficient = rule.get_least_schedule().filter(|&least| {
                self.slot_margin <= DEFAULT_SLOT_MARGIN
                    && needed_rate
                        <= compute_guaranteed_rate(least) * (1.0 + link.reserve_ratio / 2.0)
            });
            if let Some(schedule) = sufficient {
                link.schedule = schedule;
            } else if may_shrink || needed_rate > compute_guaranteed_rate(link.schedule) {
                let rate = (needed_rate * self.slot_margin).max(link.min_rate);
                let sized = link.cell_limit.size_schedule(
                    link.schedule.period_us,
                    rate,
                    link.max_slot_bytes,
                );
                link.schedule = rule.constrain_schedule(sized);
            }
        }
        self.limit_serialization();
        for (id, link) in self.network.iter_directions().zip(&mut self.links) {
            self.network.set_schedule(id, link.schedule);
        }
        for (id, link) in self.network.iter_directions().zip(&mut self.links) {
            link.fixed_delay_ns = HopTiming::new(&self.network, id).total_ns();
            link.uncertainty_ns = compute_hop_uncertainty_ns(&self.network, id);
        }
    }

    fn limit_serialization(&mut self) {
        let limits_bytes = self.list_timely_slot_bytes();
        for ((link, rule), limit_bytes) in self.links.iter_mut().zip(&self.rules).zip(limits_bytes)
        {
            if limit_bytes < link.schedule.slot_payload_bytes() {
                link.schedule = rule.constrain_schedule(
                    link.cell_limit.create_schedule(link.schedule.period_us, limit_bytes),
                );
                link.max_slot_bytes = link.schedule.slot_payload_bytes();
                link.max_rate = compute_guaranteed_rate(link.schedule);
                link.min_rate = link.min_rate.min(link.max_rate * MAX_UNBOOKED_FRACTION);
            }
        }
    }

    fn update_limits(&mut self, needed_rates: &[f64]) {
        let network = &self.network;
        for (id, link) in network.iter_directions().zip(&mut self.links) {
            let capacity_bps = network.get_link(id).capacity_bps;
            let limit_bytes = link
                .cell_limit
                .compute_slot_limit_bytes(link.schedule.period_us, capacity_bps)
                .unwrap_or(MIN_SLOT_BYTES)
                .min(self.slot_caps[id.to_index()]);
            link.max_slot_bytes = match self.rules[id.to_index()] {
                SlotRule::Free => limit_bytes,
                SlotRule::Grow(least) => limit_bytes.max(least.slot_payload_bytes()),
                SlotRule::Fixed(schedule) => schedule.slot_payload_bytes(),
            };
        }
        let compute_unbooked_rate = |id: DirectedLinkId| {
            let receipt_rate = needed_rates[id.to_reverse().to_index()] * REVERSE_RATE_FRACTION;
            IDLE_RATE.max(self.problem.control_rates[id.to_index()]).max(receipt_rate)
        };
        let needs = Vec::from_iter(
            network
                .iter_directions()
                .map(|id| needed_rates[id.to_index()].max(compute_unbooked_rate(id) / 2.0)),
        );
        for limit in &self.problem.host_limits {
            divide_host_limit(limit, &self.rules, &needs, &mut self.links);
        }
        for (id, link) in network.iter_directions().zip(&mut self.links) {
            let rule = self.rules[id.to_index()];
            let largest =
                link.cell_limit.create_schedule(link.schedule.period_us, link.max_slot_bytes);
            link.max_rate = compute_guaranteed_rate(rule.constrain_schedule(largest));
            let paid_rate = rule.get_least_schedule().map_or(0.0, compute_guaranteed_rate);
            let copy_rate = if link.copied_trip_count > 0 { COPY_RATE } else { 0.0 };
            link.min_rate = compute_unbooked_rate(id)
                .max(copy_rate)
                .max(paid_rate)
                .min(link.max_rate * MAX_UNBOOKED_FRACTION);
        }
    }

    /// Returns the least slot payload with which the demand of `link` passes the ledger's test.
    /// If `is_extensible`, a record of any size must be able to join it.
    pub(crate) fn find_needed_bytes(
        link: &LinkLedger,
        cell_limit: CellLimit,
        is_extensible: bool,
    ) -> u64 {
        cell_limit.find_slot_bytes(
            link.schedule.period_us,
            link.schedule.slot_payload_bytes(),
            |schedule| {
                let resized = LinkLedger::new(schedule, 0, link.pricing);
                resized.covers_demand_of(link)
                    && (!is_extensible
                        || resized.with_demand_of(link).is_some_and(|resized| {
                            resized.can_carry_records(MAX_RECORD_BYTES as u64, 0, Share::Whole)
                        }))
            },
        )
    }

    /// Returns the network of `ledger` with every slot cut to what its demand and reserve
    /// need, or to `least_bytes`. A smaller slot lengthens no delay.
    pub(crate) fn trim_slots(&self, ledger: &Ledger, least_bytes: &[u64]) -> Network {
        let trim_slot = |(index, link): (usize, &Arc<LinkLedger>)| -> Schedule {
            let model = &self.links[index];
            let booked_bytes = match link.booked_bytes_per_second() {
                0 => 0,
                _ => (Self::find_needed_bytes(
                    link,
                    model.cell_limit,
                    model.blocking_bytes >= MAX_BLOCKING_BYTES as f64,
                ) as f64
                    * (1.0 + model.reserve_ratio))
                    .ceil() as u64,
            };
            let (period_us, max_bytes) =
                (link.schedule.period_us, link.schedule.slot_payload_bytes());
            let unbooked_bytes = model
                .cell_limit
                .size_schedule(period_us, model.min_rate.max(model.receipt_rate), max_bytes)
                .slot_payload_bytes();
            let mut slot_bytes = booked_bytes.max(least_bytes[index]);
            if model.margin_rate > 0.0 {
                let booked = model.cell_limit.create_schedule(period_us, slot_bytes.max(1));
                let rate = compute_guaranteed_rate(booked) + model.margin_rate;
                slot_bytes =
                    model.cell_limit.size_schedule(period_us, rate, max_bytes).slot_payload_bytes();
            }
            let slot_bytes = slot_bytes.max(unbooked_bytes);
            let trimmed = self.rules[index]
                .constrain_schedule(model.cell_limit.create_schedule(period_us, slot_bytes));
            let is_smaller = trimmed.slot_wire_bits() < link.schedule.slot_wire_bits();
            if is_smaller { trimmed } else { link.schedule }
        };
        let schedules: Vec<_> = ledger.links.par_iter().enumerate().map(trim_slot).collect();
        let mut network = self.network.clone();
        for (id, schedule) in self.network.iter_directions().zip(schedules) {
            network.set_schedule(id, schedule);
        }
        network
    }
}
