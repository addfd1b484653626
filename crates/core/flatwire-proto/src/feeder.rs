//! Passes the records that originate at a relay to its forwarder at the rate of their links.
//!
//! An admitted burst can hold seconds of a link's capacity. It waits here, off the pacer thread, so
//! that neither the pacer's time nor its resident memory depends on the size of a burst.

use std::collections::BTreeMap;

use flatwire_model::timing::MAX_BOUND_NS;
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
/// Most waiting spare copies of one kind. Those that expire last are dropped.
const MAX_COPY_COUNT: usize = 1_024;

/// By deadline and then by arrival.
type RecordMap = BTreeMap<(u64, u64), Box<(OutboundRecord, RouteSource)>>;

/// The waiting records of one link.
#[derive(Debug, Default)]
struct FeedQueue {
    schedule: Schedule,
    /// The records with a claim on the link.
    records: RecordMap,
    /// Spare copies, and records that have waited through a stall. They get the time that the others leave.
    spare_records: RecordMap,
    /// The time of the latest call.
    updated_ns: u64,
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
        let deadline_ns = self.records.keys().next().map(|&(deadline_ns, _)| deadline_ns);
        let deadline_ns = deadline_ns.or((!self.spare_records.is_empty()).then_some(u64::MAX))?;
        Some(self.compute_release_ns(deadline_ns))
    }

    /// Ends the claims of the waiting records if a call at `now_ns` is so late that the link may have been
    /// idle. They no longer fit before their deadlines, and would make later records miss theirs.
    fn detect_stall(&mut self, now_ns: u64) {
        let previous_ns = std::mem::replace(&mut self.updated_ns, now_ns);
        let idle_ns = self.busy_until_ns.max(previous_ns + LEAD_NS + self.schedule.period_ns());
        if now_ns > idle_ns && !self.records.is_empty() {
            self.spare_records.append(&mut self.records);
        }
    }

    /// Removes the next record whose time has come, and drops the expired ones before it.
    fn pop_command(&mut self, now_ns: u64) -> Option<ForwarderCommand> {
        self.detect_stall(now_ns);
        self.get_next_release_ns().filter(|&time_ns| time_ns <= now_ns)?;
        if let Some((_, entry)) = self.records.pop_first() {
            self.charge_record(now_ns, &entry.0);
            return Some(ForwarderCommand::SendHeld(entry.0, entry.1));
        }
        let mut entries = std::iter::from_fn(|| self.spare_records.pop_first());
        let (_, entry) = entries.find(|((deadline_ns, _), entry)| match entry.0 {
            OutboundRecord::Copy { .. } => *deadline_ns > now_ns,
            _ => deadline_ns + MAX_BOUND_NS > now_ns,
        })?;
        self.charge_record(now_ns, &entry.0);
        Some(ForwarderCommand::SendOverdue(entry.0, entry.1))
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
    /// The spare copies of trips, those that other classes need, and the optional ones, each at the rate of the fastest link.
    copies: [FeedQueue; 3],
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
        self.links.iter_mut().chain(&mut self.copies).find_map(|queue| queue.pop_command(now_ns))
    }

    /// Returns the time at which [`Self::poll_command`] has a record.
    pub fn poll_timeout(&self) -> Option<u64> {
        self.links.iter().chain(&self.copies).filter_map(FeedQueue::get_next_release_ns).min()
    }

    fn handle_record(&mut self, now_ns: u64, record: OutboundRecord) -> Option<OutboundRecord> {
        self.sequence += 1;
        match &record {
            OutboundRecord::Guaranteed { path, nominal_start_ns, .. } => {
                let hop = path.first()?;
                let queue = self.links.get_mut(hop.port.to_index())?;
                let key @ (deadline_ns, _) = (nominal_start_ns + hop.budget.to_ns(), self.sequence);
                queue.detect_stall(now_ns);
                if queue.compute_release_ns(deadline_ns) <= now_ns
                    && queue.records.range(..key).next().is_none()
                {
                    queue.charge_record(now_ns, &record);
                    return Some(record);
                }
                queue.records.insert(key, Box::new((record, self.route_source)));
            }
            OutboundRecord::Copy { header, origin_ns, max_age_ns, .. } => {
                let queue = &mut self.copies[header.priority.max(CopyPriority::Trip) as usize - 1];
                let key = (origin_ns + max_age_ns, self.sequence);
                if queue.compute_release_ns(u64::MAX) <= now_ns
                    && queue.spare_records.range(..key).next().is_none()
                {
                    queue.charge_record(now_ns, &record);
                    return Some(record);
                }
                queue.spare_records.insert(key, Box::new((record, self.route_source)));
                if queue.spare_records.len() > MAX_COPY_COUNT {
                    queue.spare_records.pop_last();
                }
            }
            _ => return Some(record),
        }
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
        let fastest = schedules.max_by_key(compute_rate).unwrap_or_default();
        self.copies.iter_mut().for_each(|queue| queue.schedule = fastest);
    }
}
