//! Runs the two state machines and their gates against each other in virtual time.
//!
//! A gateway makes one step in each tick, and its datagrams leave in the next. A stall can thus fall
//! between any two steps, and between reading the clock and sending.

use std::collections::VecDeque;
use std::ops::Range;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::gate::Mode;
use super::*;

const TICK: Duration = Duration::from_micros(500);
const MS: Duration = Duration::from_millis(1);
/// When the predecessor gets `SIGTERM`.
const STOP_TIME: Duration = Duration::from_millis(100);
const ATTACH_DURATION: Duration = Duration::from_millis(10);
/// The packets that a gateway reads in one step.
const READ_COUNT: usize = 4;
/// Makes the state larger than one window.
const SESSION_BYTES: usize = 70 * CHUNK_BYTES;
/// Each source's interval, its copies in a row, and whether it ever changes its bytes.
const SOURCES: [(u32, usize, bool); 5] =
    [(7, 1, true), (40, 3, true), (130, 1, true), (10, 1, false), (90, 2, false)];

#[derive(Clone, Copy)]
struct Packet {
    source: usize,
    content: u32,
    /// Its position among the packets of its source.
    index: usize,
    arrival: Instant,
}

impl Packet {
    fn identify(self) -> PacketIdentity {
        PacketIdentity::new(
            1,
            &[self.source as u8],
            &[self.content.to_be_bytes(), [self.source as u8; 4]].concat(),
        )
    }
}

#[derive(Clone, Debug, Default)]
struct Faults {
    /// Of the predecessor and the successor, since [`STOP_TIME`].
    stalls: [Range<Duration>; 2],
    /// How much later the packets reach each of them.
    delays: [Duration; 2],
    loss_probability: f64,
    seed: u64,
}

#[derive(Default)]
struct Host {
    socket: VecDeque<Packet>,
    mode: Mode,
    inbox: VecDeque<HandoverMessage>,
    outbox: Vec<HandoverMessage>,
    stall: Option<Range<Instant>>,
}

impl Host {
    fn has_packet_before(&self, time: Instant) -> bool {
        self.socket.front().is_some_and(|packet| packet.arrival < time)
    }

    /// A packet that arrives within an eighth of a stall from its end may be as old as the stall.
    fn read_packets(&mut self, now: Instant) -> Vec<(Packet, Verdict)> {
        let mut packets = Vec::new();
        while packets.len() < READ_COUNT && self.has_packet_before(now) {
            let packet = self.socket.pop_front().unwrap();
            let stall = self.stall.clone().filter(|stall| {
                let margin = (stall.end - stall.start) / 8;
                (stall.end - margin..stall.end + margin).contains(&packet.arrival)
            });
            let earliest = stall.map_or(packet.arrival, |stall| stall.start);
            let arrival = TimeRange { earliest, latest: packet.arrival };
            packets.push((packet, self.mode.classify_packet(&|| packet.identify(), arrival)));
        }
        packets
    }

    fn exchange_messages(
        &mut self,
        now: Instant,
        protocol: &mut impl Protocol,
    ) -> Result<(), HandoverError> {
        self.inbox.drain(..).for_each(|message| protocol.handle_message(now, message));
        self.outbox.extend(std::iter::from_fn(|| protocol.poll_message(now)));
        protocol.check_timeout(now)
    }
}

enum PredecessorStep {
    Serving,
    Offering(Predecessor),
    Draining(Predecessor, Instant),
    Sending(Predecessor),
    Stopped,
}

enum SuccessorStep {
    Standby {
        heartbeat_time: Instant,
    },
    Preparing(Successor, Instant),
    Holding(Successor),
    /// Its new session fences the predecessor at this time.
    Attaching(Instant),
    Active,
}

/// What happened to the packets of one source.
#[derive(Clone, Debug, Default)]
struct SourceResult {
    sent_count: usize,
    forwarded: Vec<usize>,
    /// Those that an alarm names.
    reported: Vec<usize>,
}

#[derive(Default)]
struct PairResult {
    sources: [SourceResult; SOURCES.len()],
    /// The packets that the successor has read on standby, which a takeover reports.
    standby_packets: Vec<Packet>,
    is_resumed: bool,
    is_fenced: bool,
}

impl PairResult {
    fn record_verdicts(&mut self, packets: Vec<(Packet, Verdict)>) {
        for (Packet { source, index, .. }, verdict) in packets {
            match verdict {
                Verdict::Forward => self.sources[source].forwarded.push(index),
                Verdict::Uncertain => self.sources[source].reported.push(index),
                Verdict::Skip => {}
            }
        }
    }

    fn read_on_standby(&mut self, host: &mut Host, now: Instant) {
        self.standby_packets.extend(host.read_packets(now).into_iter().map(|(packet, _)| packet));
    }
}

fn step_predecessor(
    step: PredecessorStep,
    host: &mut Host,
    now: Instant,
    is_stopping: bool,
    result: &mut PairResult,
) -> PredecessorStep {
    use PredecessorStep::*;
    if result.is_fenced {
        return Stopped;
    }
    if matches!(step, Serving | Offering(_) | Draining(..)) {
        result.record_verdicts(host.read_packets(now));
    }
    match step {
        Serving if is_stopping => {
            host.mode.start_recording();
            Offering(Predecessor::new(now))
        }
        Offering(mut protocol) => match host.exchange_messages(now, &mut protocol) {
            _ if protocol.is_successor_ready() => Draining(protocol, now),
            Ok(()) => Offering(protocol),
            Err(_) => Stopped,
        },
        Draining(mut protocol, start) if !host.has_packet_before(start) => {
            let mut bytes = postcard::to_vec(&host.mode.list_packets(now)).unwrap();
            bytes.resize(bytes.len() + SESSION_BYTES, 0);
            protocol.send_state(now, now, bytes);
            Sending(protocol)
        }
        Draining(mut protocol, start) => match host.exchange_messages(now, &mut protocol) {
            Ok(()) => Draining(protocol, start),
            Err(_) => Stopped,
        },
        Sending(mut protocol) => match host.exchange_messages(now, &mut protocol) {
            Ok(()) if !protocol.is_complete() => Sending(protocol),
            _ => Stopped,
        },
        step => step,
    }
}

fn step_successor(
    step: SuccessorStep,
    host: &mut Host,
    now: Instant,
    is_partner_running: bool,
    result: &mut PairResult,
) -> SuccessorStep {
    use SuccessorStep::*;
    let take_over = |host: &mut Host| {
        host.mode = Mode::Fencing(None);
        Attaching(now + ATTACH_DURATION)
    };
    if matches!(step, Standby { .. } | Preparing(..) | Attaching(_)) {
        result.read_on_standby(host, now);
    }
    match step {
        Standby { .. } if !std::mem::take(&mut host.inbox).is_empty() => {
            Preparing(Successor::new(now), now + ATTACH_DURATION)
        }
        Standby { .. } if is_partner_running => Standby { heartbeat_time: now },
        Standby { heartbeat_time } if now >= heartbeat_time + TAKEOVER_TIMEOUT => take_over(host),
        Preparing(mut protocol, end) if now >= end && !host.has_packet_before(end) => {
            protocol.start_overlap(now);
            Holding(protocol)
        }
        Preparing(mut protocol, end) => match host.exchange_messages(now, &mut protocol) {
            Ok(()) => Preparing(protocol, end),
            Err(_) => take_over(host),
        },
        Holding(mut protocol) => {
            let status = host.exchange_messages(now, &mut protocol);
            if let Some((bytes, timeline)) = protocol.get_transfer() {
                let packets = postcard::from_bytes(&bytes[..bytes.len() - SESSION_BYTES]).unwrap();
                host.mode = Mode::continue_after(packets, timeline);
                result.is_resumed = true;
                return Active;
            }
            if status.is_ok() { Holding(protocol) } else { take_over(host) }
        }
        Attaching(end) if now >= end => {
            host.mode.record_open_flow(now);
            result.is_fenced = true;
            for Packet { source, index, .. } in std::mem::take(&mut result.standby_packets) {
                result.sources[source].reported.push(index);
            }
            Active
        }
        Active => {
            result.record_verdicts(host.read_packets(now));
            Active
        }
        step => step,
    }
}

fn run_pair(faults: &Faults) -> PairResult {
    let (origin, mut rng) = (Instant::now(), StdRng::seed_from_u64(faults.seed));
    let mut hosts = faults.stalls.clone().map(|stall| Host {
        stall: (!stall.is_empty())
            .then(|| origin + STOP_TIME + stall.start..origin + STOP_TIME + stall.end),
        ..Host::default()
    });
    let phases = SOURCES.map(|(interval_ms, ..)| rng.random_range(0..2 * interval_ms));
    let (mut predecessor, mut result) = (PredecessorStep::Serving, PairResult::default());
    let mut successor = SuccessorStep::Standby { heartbeat_time: origin };
    let end = STOP_TIME + faults.stalls[0].end.max(faults.stalls[1].end) + 500 * MS;
    for tick in 0..(end.as_micros() / TICK.as_micros()) as u32 + 400 {
        let now = origin + TICK * tick;
        for (source, (interval_ms, copy_count, is_changing)) in SOURCES.into_iter().enumerate() {
            if now < origin + end && tick % (2 * interval_ms) == phases[source] {
                let (count, content) =
                    (&mut result.sources[source].sent_count, tick * u32::from(is_changing));
                for index in *count..*count + copy_count {
                    for (host, delay) in hosts.iter_mut().zip(faults.delays) {
                        host.socket.push_back(Packet {
                            source,
                            content,
                            index,
                            arrival: now + delay,
                        });
                    }
                }
                *count += copy_count;
            }
        }
        let is_running = hosts
            .each_ref()
            .map(|host| !host.stall.as_ref().is_some_and(|stall| stall.contains(&now)));
        for index in (0..2).filter(|&index| is_running[index]) {
            let messages = std::mem::take(&mut hosts[index].outbox).into_iter();
            hosts[1 - index]
                .inbox
                .extend(messages.filter(|_| !rng.random_bool(faults.loss_probability)));
        }
        if is_running[0] {
            predecessor = step_predecessor(
                predecessor,
                &mut hosts[0],
                now,
                now >= origin + STOP_TIME,
                &mut result,
            );
        }
        if is_running[1] {
            let is_partner_running =
                is_running[0] && !matches!(predecessor, PredecessorStep::Stopped);
            successor =
                step_successor(successor, &mut hosts[1], now, is_partner_running, &mut result);
        }
    }
    assert!(
        matches!((predecessor, successor), (PredecessorStep::Stopped, SuccessorStep::Active)),
        "{faults:?}"
    );
    result
}

/// Asserts for the first `source_count` sources that no packet is duplicated, reordered, or lost without an alarm.
fn check_safety(faults: &Faults, result: &PairResult, source_count: usize) {
    for (source, SourceResult { sent_count, forwarded, reported }) in
        result.sources[..source_count].iter().enumerate()
    {
        assert!(
            forwarded.is_sorted_by(|first, second| first < second),
            "source {source}: {forwarded:?}; {faults:?}"
        );
        let is_counted =
            |index| forwarded.binary_search(&index).is_ok() || reported.contains(&index);
        assert_eq!(
            (0..*sent_count).find(|&index| !is_counted(index)),
            None,
            "source {source}; {faults:?}"
        );
    }
}

/// Asserts for the first `source_count` sources that the handover has forwarded every packet.
fn check_delivery(faults: &Faults, result: &PairResult, source_count: usize) {
    assert!(result.is_resumed, "{faults:?}");
    for (source, result) in result.sources[..source_count].iter().enumerate() {
        assert_eq!(
            result.forwarded.len(),
            result.sent_count,
            "source {source}: {result:?}; {faults:?}"
        );
    }
}

#[test]
fn handover_without_a_fault_forwards_each_packet_once_and_raises_no_alarm() {
    for seed in 0..300 {
        let faults = Faults { seed, ..Faults::default() };
        let result = run_pair(&faults);
        check_safety(&faults, &result, SOURCES.len());
        check_delivery(&faults, &result, SOURCES.len());
        assert!(result.sources.iter().all(|source| source.reported.is_empty()), "{faults:?}");
    }
}

#[test]
fn stall_at_any_step_causes_no_duplicate_and_no_silent_loss() {
    for (victim, stall_ms) in
        [0, 1].into_iter().flat_map(|victim| [20, 63, 110, 200, 700].map(|ms| (victim, ms)))
    {
        for start_tick in 0..240 {
            let mut faults = Faults { seed: start_tick.into(), ..Faults::default() };
            faults.stalls[victim] = TICK * start_tick..TICK * start_tick + MS * stall_ms;
            let result = run_pair(&faults);
            check_safety(&faults, &result, SOURCES.len());
            if MS * stall_ms < TAKEOVER_TIMEOUT {
                check_delivery(&faults, &result, 2);
            }
        }
    }
}

#[test]
fn stalls_of_both_gateways_and_lost_messages_cause_no_duplicate_and_no_silent_loss() {
    for seed in 0..1_500 {
        let mut rng = StdRng::seed_from_u64(seed);
        let stalls = [(); 2].map(|()| {
            let start = TICK * rng.random_range(0..500);
            start..start + TICK * rng.random_range(0..320)
        });
        let faults = Faults {
            stalls,
            loss_probability: rng.random_range(0.0..0.2),
            seed,
            ..Faults::default()
        };
        check_safety(&faults, &run_pair(&faults), SOURCES.len());
    }
}

#[test]
fn changing_packets_may_reach_either_gateway_later() {
    for (late_index, delay_ms) in
        [0, 1].into_iter().flat_map(|index| (1..50).map(move |ms| (index, ms)))
    {
        for seed in 0..10 {
            let mut faults = Faults { seed, ..Faults::default() };
            faults.delays[late_index] = MS * delay_ms;
            let result = run_pair(&faults);
            check_safety(&faults, &result, 3);
            check_delivery(&faults, &result, 3);
        }
    }
}
