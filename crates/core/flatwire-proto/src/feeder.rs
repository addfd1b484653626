//! Passes the records that originate at a relay to its forwarder at the rate of their links.
//!
//! An admitted burst can hold seconds of a link's capacity. It waits here, off the pacer thread, so
//! that neither the pacer's time nor its resident memory depends on the size of a burst.

use std::collections::BTreeMap;

use flatwire_model::{
    CopyPriority, NS_PER_MS, Network, OutboundRecord, RelayId, Schedule, compute_record_bytes,
};

use crate::{ForwarderCommand, RouteSource};

/// A guaranteed record that is due within this time, plus a period, does not wait.
const URGENT_NS: u64 = 20 * NS_PER_MS;
/// The forwarder gets records for this long ahead, so that a late call leaves no slot unused.
const LEAD_NS: u64 = 10 * NS_PER_MS;
/// That lead builds up at this multiple of the link's rate.
const PEAK_RATE_FACTOR: u64 = 2;
/// The time at the peak rate that one call may release at once.
const PEAK_BURST_NS: u64 = NS_PER_MS;
/// Most waiting spare copies. Further ones are dropped, as in the queue of a link.
const MAX_COPY_COUNT: usize = 1_024;

/// The waiting records of one link, by deadline and then by arrival.
#[derive(Debug, Default)]
struct FeedQueue {
    schedule: Schedule,
    records: BTreeMap<(u64, u64), Box<(OutboundRecord, RouteSource)>>,
    /// When the link has sent the released records, at its own rate and at the peak rate.
    busy_until_ns: u64,
    peak_until_ns: u64,
}

impl FeedQueue {
    /// Returns the time from which a record with the deadline `deadline_ns` may be released.
    fn compute_release_ns(&self, deadline_ns: u64) -> u64 {
        let period_ns = self.schedule.period_ns();
        (self.busy_until_ns.saturating_sub(LEAD_NS + period_ns))
            .max(self.peak_until_ns.saturating_sub(PEAK_BURST_NS + period_ns / PEAK_RATE_FACTOR))
            .min(deadline_ns.saturating_sub(URGENT_NS + period_ns))
    }

    fn get_next_release_ns(&self) -> Option<u64> {
        self.records.keys().next().map(|&(deadline_ns, _)| self.compute_release_ns(deadline_ns))
    }

    fn charge_record(&mut self, now_ns: u64, record: &OutboundRecord) {
        let duration_ns = estimate_record_bytes(record) * self.schedule.period_ns()
            / self.schedule.slot_payload_bytes();
        self.busy_until_ns = self.busy_until_ns.max(now_ns) + duration_ns;
        self.peak_until_ns = self.peak_until_ns.max(now_ns) + duration_ns / PEAK_RATE_FACTOR;
    }
}

/// Returns the size of `record` on its first link. It is exact for a guaranteed record.
pub fn estimate_record_bytes(record: &OutboundRecord) -> u64 {
    let (body, hop_count) = match record {
        OutboundRecord::Guaranteed { path, body, .. } => (body, path.len()),
        OutboundRecord::Copy { body, .. }
        | OutboundRecord::Control { body, .. }
        | OutboundRecord::Bulk { body, .. } => (body, 1),
    };
    compute_record_bytes(body.len(), hop_count) as u64
}

/// Sits between the rest of a relay and its [`Forwarder`](crate::Forwarder). Policing limits its size.
#[derive(Debug)]
pub struct RecordFeeder {
    relay: RelayId,
    /// By port.
    links: Vec<FeedQueue>,
    /// The spare copies of other classes than trips, at the rate of the fastest link.
    copies: FeedQueue,
    route_source: RouteSource,
    sequence: u64,
}

impl RecordFeeder {
    /// Creates the feeder of `relay`.
    pub fn new(network: &Network, relay: RelayId) -> Self {
        let (links, copies) = Default::default();
        let mut feeder =
            Self { relay, links, copies, route_source: RouteSource::Leader, sequence: 0 };
        feeder.set_network(network);
        feeder
    }

    /// Returns `command`, unless it is a record that must wait for [`Self::poll_command`].
    pub fn handle_command(
        &mut self,
        now_ns: u64,
        command: ForwarderCommand,
    ) -> Option<ForwarderCommand> {
        match command {
            ForwarderCommand::Send(record) => {
                return self.handle_record(now_ns, record).map(ForwarderCommand::Send);
            }
            ForwarderCommand::SetNetwork(ref network) => self.set_network(network),
            ForwarderCommand::SetRouteSource(source) => self.route_source = source,
            _ => {}
        }
        Some(command)
    }

    /// Returns the next waiting record whose time has come.
    pub fn poll_command(&mut self, now_ns: u64) -> Option<ForwarderCommand> {
        let mut queues = self.links.iter_mut().chain([&mut self.copies]);
        let queue = queues
            .find(|queue| queue.get_next_release_ns().is_some_and(|time_ns| time_ns <= now_ns))?;
        let (record, source) = *queue.records.pop_first()?.1;
        queue.charge_record(now_ns, &record);
        Some(ForwarderCommand::SendHeld(record, source))
    }

    /// Returns the time at which [`Self::poll_command`] has a record.
    pub fn poll_timeout(&self) -> Option<u64> {
        self.links.iter().chain([&self.copies]).filter_map(FeedQueue::get_next_release_ns).min()
    }

    fn handle_record(&mut self, now_ns: u64, record: OutboundRecord) -> Option<OutboundRecord> {
        let (queue, deadline_ns) = match &record {
            OutboundRecord::Guaranteed { path, nominal_start_ns, .. } => {
                let hop = path.first()?;
                (self.links.get_mut(hop.port.to_index())?, nominal_start_ns + hop.budget.to_ns())
            }
            OutboundRecord::Copy { header, .. } if header.priority == CopyPriority::Other => (
                Some(&mut self.copies).filter(|queue| queue.records.len() < MAX_COPY_COUNT)?,
                u64::MAX,
            ),
            _ => return Some(record),
        };
        self.sequence += 1;
        let key = (deadline_ns, self.sequence);
        if queue.compute_release_ns(deadline_ns) <= now_ns
            && queue.records.range(..key).next().is_none()
        {
            queue.charge_record(now_ns, &record);
            return Some(record);
        }
        queue.records.insert(key, Box::new((record, self.route_source)));
        None
    }

    fn set_network(&mut self, network: &Network) {
        let directions = &network.get_relay(self.relay).ports;
        self.links.resize_with(directions.len(), FeedQueue::default);
        for (queue, &direction) in self.links.iter_mut().zip(directions) {
            queue.schedule = network.get_schedule(direction);
        }
        let schedules = self.links.iter().map(|queue| queue.schedule);
        let compute_rate =
            |schedule: &Schedule| schedule.slot_payload_bytes() * NS_PER_MS / schedule.period_ns();
        self.copies.schedule = schedules.max_by_key(compute_rate).unwrap_or_default();
    }
}
