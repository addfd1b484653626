//! Probes, with which each end of a flow notices that the other has stopped or has other services.
//!
//! The receiving gateway confirms a probe only if it has the same services and a LAN for them. A flow
//! books its probes, so they take no token of a frame or datagram.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use flatwire_client::{
    Client, Delivery, FlowClass, FlowSender, FlowState, MessageResult, Outcome, Rejection,
};
use flatwire_flow::probe::CircuitReport;
use flatwire_model::{PROBES_PER_SECOND, Protocol, TRIP_PROBES_PER_SECOND};
use serde::{Deserialize, Serialize};
use tokio::sync::broadcast;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep_until};

use crate::alarm::AlarmKind;
use crate::circuit_state::{CircuitTracker, DatedState, Observation};
use crate::flow::compute_interval_ns;
use crate::group::RunningGroup;
use crate::message::{CLIENT_BYTES, Message, PROBE_BYTES, Probe, SenderStatus};

pub(crate) const PROBE_INTERVAL: Duration = Duration::from_millis(1_000 / PROBES_PER_SECOND as u64);
/// The interval on a trip flow while someone reads the samples, or until a probe passes again.
const TEST_INTERVAL: Duration = Duration::from_millis(1_000 / TRIP_PROBES_PER_SECOND as u64);
/// Consecutive failed probes after which a peer is lost. They must also span two usual intervals.
const MAX_FAILURE_COUNT: u32 = 3;
/// Intervals without a probe after which its sender is lost. They are counted, not timed, so that a
/// stall of this gateway is not taken for one of the peer.
const MAX_SILENT_INTERVAL_COUNT: u32 = 5;
/// The probes of a TCP flow take turns with its segments, and at most one of this many turns.
const TCP_TURNS_PER_PROBE: u32 = 10;
/// A slower TCP flow has no probes, since one could delay a segment by more.
const MAX_TCP_INTERVAL_NS: u64 = flatwire_model::NS_PER_S;
/// How long the published services of two gateways may differ while they have different versions.
const ROLLOUT_TIMEOUT: Duration = Duration::from_secs(30);
const SAMPLE_QUEUE_CAPACITY: usize = 256;

/// What became of one probe.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeSample {
    /// The endpoint at the other end.
    pub peer: String,
    /// Whether this gateway sent the probe, or else received it.
    pub is_outgoing: bool,
    /// One more than in the previous probe of that flow.
    pub sequence: u32,
    /// `None` if the probe was confirmed.
    pub failure: Option<String>,
    /// The time until the outcome of an outgoing probe, or the age of an incoming one.
    pub latency_us: u64,
    /// The bound of the flow.
    pub bound_us: u64,
    /// Why this gateway does not count the flow as healthy.
    pub fault: Option<String>,
    /// The evidence that is missing for that, although there is no fault.
    pub pending: Option<String>,
    /// The longest time between two probes of that flow. Earlier releases do not state it.
    #[serde(default = "get_usual_interval_us")]
    pub interval_us: u64,
}

impl ProbeSample {
    /// A gateway numbers its probes from 0, or from above this if it continues its partner's session.
    pub const MIN_RESUMED_SEQUENCE: u32 = 1 << 31;
}

fn get_usual_interval_us() -> u64 {
    PROBE_INTERVAL.as_micros() as u64
}

/// Returns the longest time between two probes of a flow that gets a token every `message_interval_ns`.
fn compute_probe_interval(protocol: Protocol, message_interval_ns: u64) -> Duration {
    let turn = Duration::from_nanos(message_interval_ns.min(MAX_TCP_INTERVAL_NS));
    match protocol {
        Protocol::Tcp => PROBE_INTERVAL.max(turn * TCP_TURNS_PER_PROBE),
        _ => PROBE_INTERVAL,
    }
}

/// What the probes to one peer show.
#[derive(Default)]
pub(crate) struct ProbeOutcomes {
    /// When the latest confirmed probe was sent.
    pub success_time: Option<Instant>,
    /// The times of the first and the last of the probes that have failed since, and their number.
    pub failures: Option<(Range<Instant>, u32)>,
    /// Why they fail, once they have for too long.
    pub fault: Option<&'static str>,
}

impl ProbeOutcomes {
    /// Takes the outcome of a probe that was sent at `time`.
    pub(crate) fn record_outcome(&mut self, time: Instant, outcome: Outcome) {
        if outcome == Outcome::Confirmed {
            *self = Self { success_time: self.success_time.max(Some(time)), ..Self::default() };
        }
        // A failure is known later than the success of a later probe.
        if Some(time) <= self.success_time {
            return;
        }
        let (times, count) = self.failures.get_or_insert((time..time, 0));
        (times.end, *count) = (time, count.saturating_add(1));
        if *count >= MAX_FAILURE_COUNT
            && time >= times.start + PROBE_INTERVAL * (MAX_FAILURE_COUNT - 1)
        {
            self.fault = Some(match outcome {
                Outcome::NotDelivered => {
                    "the probes are not_delivered: the peer gateway has stopped, has other services, or has lost its LAN"
                }
                _ => {
                    "the probes are unconfirmed: the peer gateway has stopped or stalls, or the routes lose them"
                }
            });
        }
    }
}

/// What the probes in both directions show about one peer.
#[derive(Default)]
struct Peer {
    outgoing: ProbeOutcomes,
    /// The intervals since its last matching probe, if it has sent one or must.
    silent_count: Option<u32>,
    /// The time since which its probes have shown other services.
    mismatch_time: Option<Instant>,
    /// The longest time between two of its probes.
    probe_interval: Duration,
    /// That of its latest probe.
    status: Option<SenderStatus>,
    is_confirmed: bool,
    is_reported: bool,
}

impl Peer {
    /// Takes one of its probes. Returns whether that matches, or has differed for less than `tolerance`.
    fn record_probe(&mut self, now: Instant, has_same_services: bool, tolerance: Duration) -> bool {
        self.mismatch_time = (!has_same_services).then(|| self.mismatch_time.unwrap_or(now));
        let is_match = self.mismatch_time.is_none_or(|time| now < time + tolerance);
        self.silent_count = self.silent_count.filter(|_| !is_match).or(Some(0));
        self.is_confirmed |= is_match;
        is_match
    }

    /// Takes the outcome of a probe that was sent at `time`.
    fn record_outcome(&mut self, time: Instant, outcome: Outcome) {
        self.outgoing.record_outcome(time, outcome);
        self.is_confirmed |= outcome == Outcome::Confirmed;
    }

    fn get_fault(&self) -> Option<&'static str> {
        let timeout = PROBE_INTERVAL.max(self.probe_interval) * MAX_SILENT_INTERVAL_COUNT;
        let is_silent = self.silent_count.is_some_and(|count| PROBE_INTERVAL * count >= timeout);
        self.outgoing.fault.or(is_silent.then_some(
            "no matching probe arrives: the peer gateway has stopped, has other services, or has no route",
        ))
    }
}

pub(crate) struct Supervision {
    peers: Mutex<BTreeMap<String, Peer>>,
    circuit: Mutex<CircuitTracker>,
    samples: broadcast::Sender<ProbeSample>,
}

impl Supervision {
    /// With `expects_probes`, each of `peers` must send them from the start.
    pub(crate) fn new(peers: &[String], expects_probes: bool) -> Self {
        let create_peer = || Peer { silent_count: expects_probes.then_some(0), ..Peer::default() };
        Self {
            peers: Mutex::new(peers.iter().map(|name| (name.clone(), create_peer())).collect()),
            circuit: Mutex::new(CircuitTracker::new(Instant::now(), peers, false)),
            samples: broadcast::Sender::new(SAMPLE_QUEUE_CAPACITY),
        }
    }

    pub(crate) fn subscribe_samples(&self) -> broadcast::Receiver<ProbeSample> {
        self.samples.subscribe()
    }

    fn lock_circuit(&self) -> MutexGuard<'_, CircuitTracker> {
        self.circuit.lock().expect("no holder of the lock panics")
    }

    fn lock_peers(&self) -> MutexGuard<'_, BTreeMap<String, Peer>> {
        self.peers.lock().expect("no holder of the lock panics")
    }
}

/// A probe that awaits its outcomes.
struct SentProbe {
    sequence: u32,
    time: Instant,
    sender: Arc<FlowSender>,
}

impl RunningGroup {
    /// Returns whether `probe` is confirmed.
    pub(crate) fn handle_probe(&self, delivery: &Delivery, probe: Probe) -> bool {
        let (peer, [_, expected_digest]) = (&delivery.flow.source, self.get_digests());
        let is_rollout = self.flow.get_group().is_published
            && probe.table_version != Some(self.alarms.get_table_version() as u32);
        let tolerance = if is_rollout { ROLLOUT_TIMEOUT } else { Duration::ZERO };
        let interval =
            probe.interval_ms.map(|interval_ms| Duration::from_millis(interval_ms.into()));
        let interval = interval.unwrap_or_else(|| self.compute_own_interval());
        let is_match = self.supervision.lock_peers().get_mut(peer).is_some_and(|state| {
            (state.status, state.probe_interval) = (probe.status, interval);
            state.record_probe(Instant::now(), probe.digest == expected_digest, tolerance)
        });
        let failure = match is_match {
            true => (!self.can_deliver())
                .then_some("the LAN of a service is down, or its socket cannot be opened"),
            false => Some("the peer gateway has other services on this flow"),
        };
        for (service, client) in probe.clients {
            self.restore_client(service, peer, client);
        }
        self.publish_sample(|| ProbeSample {
            peer: peer.clone(),
            is_outgoing: false,
            sequence: probe.sequence,
            failure: failure.map(str::to_owned),
            latency_us: delivery.age_ns / 1_000,
            bound_us: delivery.flow.bound_ns / 1_000,
            fault: self.find_fault(),
            pending: self.find_missing_evidence(),
            interval_us: interval.as_micros() as u64,
        });
        failure.is_none()
    }

    /// Raises `peer_lost` and `peer_found`, and reports the flow's health in the metric and to the relays. Never returns.
    pub(crate) async fn check_peers(self: Arc<Self>, client: Client) {
        let (group, is_resumed) = (self.flow.get_group(), self.flow.get_sender().is_some());
        *self.supervision.lock_circuit() =
            CircuitTracker::new(Instant::now(), &group.peers, is_resumed);
        // Until a peer's first probe, its flow is taken to have the rate of this one.
        let interval = compute_probe_interval(
            group.protocol,
            group.flow.as_ref().map_or(0, compute_interval_ns),
        );
        self.supervision.lock_peers().values_mut().for_each(|peer| peer.probe_interval = interval);
        drop(group);
        let mut check_time = Instant::now() + PROBE_INTERVAL;
        loop {
            self.report_peers();
            let group = self.flow.get_group();
            self.alarms
                .set_health(&group.name, self.find_fault().is_none() && self.has_passed_probes());
            if group.flow.is_some() {
                self.report_circuit(&client);
            }
            tokio::select! {
                () = self.flow.change.notified() => {}
                () = sleep_until(check_time) => {
                    check_time = Instant::now() + PROBE_INTERVAL;
                    for peer in self.supervision.lock_peers().values_mut() {
                        peer.silent_count = peer.silent_count.map(|count| count.saturating_add(1));
                    }
                }
            }
        }
    }

    fn report_circuit(&self, client: &Client) {
        let (sender, now) = (self.flow.get_sender(), Instant::now());
        let observation = Observation {
            routes: sender.as_ref().and_then(|sender| sender.get_state()),
            has_home: client.is_responsive(),
            has_probes: self.find_probe_sender().is_some(),
            service_fault: self.find_service_fault(),
            pending_service: self.find_pending_service(),
        };
        let states = self.supervision.lock_circuit().update_state(now, observation);
        for DatedState { state, cause, start } in states {
            client.report_circuit(&CircuitReport {
                name: self.flow.get_group().name.clone(),
                flow: sender.as_ref().map(|sender| sender.get_info().flow),
                state,
                cause,
                age_ns: start.elapsed().as_nanos() as u64,
            });
        }
    }

    fn report_peers(&self) {
        let name = &self.flow.get_group().name;
        for (endpoint, peer) in self.supervision.lock_peers().iter_mut() {
            let fault = peer.get_fault();
            if std::mem::replace(&mut peer.is_reported, fault.is_some()) != fault.is_some() {
                let kind = if fault.is_some() { AlarmKind::PeerLost } else { AlarmKind::PeerFound };
                self.alarms.raise_for_device(
                    name,
                    kind,
                    endpoint,
                    fault.unwrap_or("the probes pass"),
                );
            }
        }
    }

    /// Returns why messages may not pass between the devices of this gateway and those of a peer.
    fn find_fault(&self) -> Option<String> {
        let sends = self.flow.get_group().flow.is_some();
        let state = self.flow.get_sender().and_then(|sender| sender.get_state());
        if sends && state.is_none_or(|state| state == FlowState::Down) {
            return Some("the flow is down or not open".into());
        }
        self.find_peer_cause(Peer::get_fault).or_else(|| self.find_service_fault()).or_else(|| {
            self.find_peer_cause(|peer| {
                (peer.status == Some(SenderStatus::Faulted))
                    .then_some("a service is faulted there; see that gateway's alarms")
            })
        })
    }

    /// Returns what has yet to show that they do pass.
    fn find_missing_evidence(&self) -> Option<String> {
        if !self.has_passed_probes() {
            return Some("no probe has passed yet".into());
        }
        self.find_pending_service().or_else(|| {
            self.find_peer_cause(|peer| {
                (peer.status == Some(SenderStatus::Pending))
                    .then_some("a sender has not been heard there since the start")
            })
        })
    }

    fn find_peer_cause(&self, get_cause: impl Fn(&Peer) -> Option<&'static str>) -> Option<String> {
        let peers = self.supervision.lock_peers();
        peers.iter().find_map(|(name, peer)| Some(format!("peer {name}: {}", get_cause(peer)?)))
    }

    /// Only a peer that sends is known to a service that only receives.
    fn has_passed_probes(&self) -> bool {
        let (sends, peers) = (self.flow.get_group().flow.is_some(), self.supervision.lock_peers());
        peers.values().filter(|peer| peer.is_confirmed).count()
            >= if sends { peers.len() } else { 1 }
    }

    /// Sends the probes, and records their outcomes. Never returns.
    pub(crate) async fn send_probes(self: Arc<Self>) {
        let mut pending = VecDeque::<(SentProbe, JoinHandle<(MessageResult, Instant)>)>::new();
        let mut turn = std::pin::pin!(self.wait_for_probe(Instant::now(), PROBE_INTERVAL));
        let mut sequence = match self.supervision.lock_circuit().is_resumed {
            true => ProbeSample::MIN_RESUMED_SEQUENCE + rand::random::<u32>() / 4,
            false => 0,
        };
        loop {
            let wait_for_outcomes = async {
                let Some((_, outcomes)) = pending.front_mut() else {
                    return std::future::pending().await;
                };
                outcomes.await
            };
            tokio::select! {
                Ok((result, end)) = wait_for_outcomes => {
                    let (probe, _) = pending.pop_front().expect("its outcomes have just arrived");
                    self.record_result(probe, result, end);
                }
                () = &mut turn => {
                    if let Some(sender) = self.find_probe_sender() {
                        let probe = SentProbe { sequence, time: Instant::now(), sender };
                        match probe.sender.send_tracked(self.build_probe(&probe)) {
                            Ok(outcomes) => {
                                // A task of its own times the outcome, which may precede an earlier probe's.
                                let task = tokio::spawn(async { (outcomes.await, Instant::now()) });
                                pending.push_back((probe, task));
                            }
                            Err(rejection) => self.record_result(probe, Err(rejection), Instant::now()),
                        }
                        sequence = sequence.wrapping_add(1);
                    }
                    turn.set(self.wait_for_probe(Instant::now(), self.compute_own_interval()));
                }
            }
        }
    }

    fn compute_own_interval(&self) -> Duration {
        let interval_ns =
            self.find_probe_sender().map_or(0, |sender| sender.get_info().spec.message_interval_ns);
        compute_probe_interval(self.flow.get_group().protocol, interval_ns)
    }

    async fn wait_for_probe(&self, previous_time: Instant, interval: Duration) {
        let group = self.flow.get_group();
        let is_tested = interval == PROBE_INTERVAL
            && (self.supervision.samples.receiver_count() > 0
                || self.supervision.lock_circuit().awaits_success())
            && group.flow.as_ref().is_some_and(|flow| flow.class == FlowClass::Trip);
        sleep_until(previous_time + if is_tested { TEST_INTERVAL } else { interval }).await;
        if group.protocol == Protocol::Tcp && self.find_probe_sender().is_some() {
            self.flow.wait_for_capacity().await;
        }
    }

    /// An outdated flow may have no token for a probe, or only one that a trip needs.
    fn find_probe_sender(&self) -> Option<Arc<FlowSender>> {
        self.flow.get_open_sender().filter(|sender| match self.flow.get_group().protocol {
            Protocol::Tcp => sender.get_info().spec.message_interval_ns <= MAX_TCP_INTERVAL_NS,
            _ => self.flow.has_all_tokens(sender),
        })
    }

    fn build_probe(
        &self,
        SentProbe { sequence, sender, .. }: &SentProbe,
    ) -> flatwire_client::Bytes {
        let message_bytes = sender.get_info().spec.max_message_bytes as usize;
        let mut capacity = message_bytes.saturating_sub(PROBE_BYTES) / CLIENT_BYTES;
        let clients = self.list_clients();
        let mut take_room = || {
            let has_room = capacity > clients.len().min(1);
            capacity -= usize::from(has_room);
            has_room
        };
        let status = match self.find_service_fault() {
            Some(_) => Some(SenderStatus::Faulted),
            None => self.find_pending_service().map(|_| SenderStatus::Pending),
        };
        let has_version = self.flow.get_group().is_published && take_room();
        let table_version = has_version.then(|| self.alarms.get_table_version() as u32);
        let status = status.filter(|_| take_room());
        let interval = self.compute_own_interval();
        let interval_ms =
            (interval > PROBE_INTERVAL && take_room()).then_some(interval.as_millis() as u32);
        let chunk_index = *sequence as usize % clients.len().div_ceil(capacity.max(1)).max(1);
        let clients = clients.into_iter().skip(chunk_index * capacity).take(capacity).collect();
        Message::Probe(Probe {
            sequence: *sequence,
            digest: self.get_digests()[0],
            table_version,
            status,
            interval_ms,
            clients,
        })
        .encode()
    }

    /// A rejection says nothing about the peers, and the flow's own alarms give its cause.
    fn record_result(&self, probe: SentProbe, result: MessageResult, end: Instant) {
        let info = probe.sender.get_info();
        for (index, endpoint) in info.spec.destinations.iter().enumerate() {
            let outcome = result.as_ref().map(|outcomes| outcomes[index]);
            match (self.supervision.lock_peers().get_mut(endpoint), outcome) {
                (Some(peer), Ok(outcome)) => peer.record_outcome(probe.time, outcome),
                (Some(_), Err(_)) => {}
                (None, _) => continue,
            }
            let circuit_outcome = outcome.unwrap_or(Outcome::Unconfirmed);
            if self.supervision.lock_circuit().record_outcome(endpoint, probe.time, circuit_outcome)
            {
                self.flow.change.notify_one();
            }
            self.publish_sample(|| ProbeSample {
                peer: endpoint.clone(),
                is_outgoing: true,
                sequence: probe.sequence,
                failure: match outcome {
                    Ok(Outcome::Confirmed) => None,
                    Ok(outcome) => Some(outcome.as_str().to_owned()),
                    Err(rejection) => Some(Rejection::to_string(rejection)),
                },
                latency_us: (end - probe.time).as_micros() as u64,
                bound_us: info.bound_ns / 1_000,
                fault: self.find_fault(),
                pending: self.find_missing_evidence(),
                interval_us: self.compute_own_interval().as_micros() as u64,
            });
        }
        if result
            .is_ok_and(|outcomes| outcomes.iter().any(|&outcome| outcome != Outcome::Confirmed))
        {
            self.report_peers();
        }
    }

    fn publish_sample(&self, create_sample: impl FnOnce() -> ProbeSample) {
        if self.supervision.samples.receiver_count() > 0 {
            let _ = self.supervision.samples.send(create_sample());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The latest outcome of a probe of a 40 ms flow.
    const OUTCOME_DELAY: Duration = Duration::from_millis(1_040);

    #[test]
    fn other_services_are_tolerated_only_while_a_version_spreads() {
        let (mut peer, start) = (Peer::default(), Instant::now());
        assert!(!Peer::default().record_probe(start, false, Duration::ZERO));
        for (time_s, has_same_services, expected) in [
            (0, false, true),
            (29, false, true),
            (30, false, false),
            (31, true, true),
            (32, false, true),
        ] {
            let now = start + Duration::from_secs(time_s);
            assert_eq!(peer.record_probe(now, has_same_services, ROLLOUT_TIMEOUT), expected);
        }
    }

    #[test]
    fn stopped_peer_is_lost_within_3_s_at_either_probe_rate_and_a_short_stall_is_not() {
        for interval in [PROBE_INTERVAL, TEST_INTERVAL] {
            let (mut peer, stop) = (Peer::default(), Instant::now());
            let mut times = (1..).map(|index| stop + interval * index);
            let time = times.find(|&time| {
                peer.record_outcome(time, Outcome::Unconfirmed);
                peer.get_fault().is_some()
            });
            let delay = time.unwrap() - stop;
            assert!(
                delay > Duration::from_secs(1) && delay + OUTCOME_DELAY < Duration::from_secs(3)
            );
            peer.record_outcome(stop + delay, Outcome::Confirmed);
            assert_eq!(peer.get_fault(), None);
        }
        assert!(PROBE_INTERVAL * MAX_SILENT_INTERVAL_COUNT < Duration::from_secs(3));
    }

    #[test]
    fn slow_tcp_flow_is_probed_with_a_tenth_of_its_rate_and_its_peer_waits_for_five_probes() {
        for (messages_per_second, interval_ms) in [(200, 500), (10, 1_000), (1, 10_000)] {
            let probe_interval =
                compute_probe_interval(Protocol::Tcp, 1_000_000_000 / messages_per_second);
            assert_eq!(probe_interval, Duration::from_millis(interval_ms));
            let is_lost = |count| {
                Peer { probe_interval, silent_count: Some(count), ..Peer::default() }
                    .get_fault()
                    .is_some()
            };
            assert_eq!((1..).find(|&count| is_lost(count)), Some(interval_ms as u32 / 100));
        }
    }
}
