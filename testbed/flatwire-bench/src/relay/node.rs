//! A production pacer with the least that it needs around it: key exchange and a record source.

use std::net::SocketAddr;
use std::sync::Arc;

use flatwire_crypto::PrivateKey;
use flatwire_model::{
    BudgetIndex, DirectedLinkId, HopEntry, InboundRecord, NS_PER_MS, Network, OutboundRecord,
    PortIndex, RelayId, Schedule, compute_record_bytes,
};
use flatwire_pacer::{PacerHandle, PacerOptions, PortAddress, RelayClock, start_pacer};
use flatwire_proto::{
    Forwarder, ForwarderCommand, ForwarderEvent, LinkKeyExchange, LinkStatistics,
};

/// A sealed 128-byte trip is about this long.
const BODY_BYTES: usize = 160;

/// Returns the records a second that fill the guaranteed share of `schedule`.
pub(crate) fn compute_full_record_rate(schedule: Schedule) -> f64 {
    let record_count =
        schedule.slot_guaranteed_bytes() as f64 / compute_record_bytes(BODY_BYTES, 2) as f64;
    record_count * 1e6 / f64::from(schedule.period_us)
}

pub(crate) struct Node {
    pub pacer: PacerHandle,
    /// Indexed by port.
    pub statistics: Vec<LinkStatistics>,
    /// Requested statistics events that have not arrived.
    pub pending_statistics_count: usize,
    pub offered_record_count: u64,
    pub delivered_record_count: u64,
    exchange: LinkKeyExchange,
    /// A command for which the ring had no space.
    blocked_command: Option<ForwarderCommand>,
    needs_statistics: bool,
}

impl Node {
    /// Starts the pacer of `relay` in the calling thread's network namespace. `get_addresses`
    /// returns the local and the peer address of an outbound direction.
    pub(crate) fn start(
        network: &Arc<Network>,
        relay: RelayId,
        private_key: PrivateKey,
        get_addresses: impl Fn(DirectedLinkId) -> [SocketAddr; 2],
        options: PacerOptions,
    ) -> anyhow::Result<Self> {
        let get_port_address = |direction: &DirectedLinkId| {
            let [local, peer] = get_addresses(*direction);
            PortAddress { port: network.get_port(*direction), local, peer, dscp: 0 }
        };
        let addresses: Vec<_> =
            network.get_relay(relay).ports.iter().map(get_port_address).collect();
        let clock = RelayClock::new();
        let forwarder = Forwarder::new(clock.now_ns(), network, relay);
        Ok(Self {
            pacer: start_pacer(forwarder, clock, &addresses, options)?,
            statistics: vec![LinkStatistics::default(); addresses.len()],
            pending_statistics_count: 0,
            offered_record_count: 0,
            delivered_record_count: 0,
            exchange: LinkKeyExchange::new(Arc::clone(network), relay, private_key),
            blocked_command: None,
            needs_statistics: false,
        })
    }

    pub(crate) fn request_statistics(&mut self) {
        self.needs_statistics = true;
        self.pending_statistics_count = self.statistics.len();
    }

    pub(crate) fn process_events(&mut self) {
        while let Some(event) = self.pacer.poll_event() {
            match event {
                ForwarderEvent::Record(InboundRecord::Guaranteed { .. }) => {
                    self.delivered_record_count += 1
                }
                ForwarderEvent::KeyExchange(event) => self.exchange.handle_event(event),
                ForwarderEvent::Statistics { port, statistics } => {
                    self.statistics[port.to_index()] = statistics;
                    self.pending_statistics_count -= 1;
                }
                ForwarderEvent::Record(_)
                | ForwarderEvent::LinkState { .. }
                | ForwarderEvent::SlowLink { .. }
                | ForwarderEvent::ClockPause(_) => {}
            }
        }
        while let Some(command) = self.poll_command() {
            if let Err(command) = self.pacer.send_command(command) {
                self.blocked_command = Some(command);
                break;
            }
        }
    }

    fn poll_command(&mut self) -> Option<ForwarderCommand> {
        self.blocked_command.take().or_else(|| self.exchange.poll_command()).or_else(|| {
            std::mem::take(&mut self.needs_statistics).then_some(ForwarderCommand::ReportStatistics)
        })
    }

    /// Offers records, which leave the measured relay through `exit_port`, until `total_count` have
    /// been offered or the ring is full.
    pub(crate) fn offer_records(&mut self, now_ns: u64, exit_port: PortIndex, total_count: u64) {
        let path = [PortIndex(0), exit_port].map(|port| HopEntry { port, budget: BudgetIndex(63) });
        let record = OutboundRecord::Guaranteed {
            path: path.into_iter().collect(),
            origin_ns: now_ns,
            included_pause_ns: 0,
            nominal_start_ns: now_ns + 2 * NS_PER_MS,
            body: [0x5a; BODY_BYTES].into_iter().collect(),
        };
        while self.offered_record_count < total_count
            && self.pacer.send_command(ForwarderCommand::Send(record.clone())).is_ok()
        {
            self.offered_record_count += 1;
        }
    }
}
