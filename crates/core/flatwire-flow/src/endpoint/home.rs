//! The connections to the home relays: attachment, clock offset and liveness.

use std::collections::VecDeque;
use std::hash::BuildHasher;

use flatwire_model::envelope::SendTimestamp;
use flatwire_model::{ClockPause, ClockPauses, FlowClass, NS_PER_MS, NS_PER_US};
use rustc_hash::FxBuildHasher;

use super::pause_history::PauseHistory;
use super::{EndpointEvent, EndpointOutput, MAX_HOME_COUNT};
use crate::OffsetLimits;
use crate::api::{ClientRequest, Priority};
use crate::clock::ClockOffset;
use crate::offset_limits::ESTIMATOR_MEMORY_NS;
use crate::timers::{RECEIVER_PING_INTERVAL_NS, REPLY_TIMEOUT_NS, SENDER_PING_INTERVAL_NS};

const MIN_PING_INTERVAL_NS: u64 = 8 * NS_PER_MS;
/// The clock uncertainty above which the next ping is sent early.
const TARGET_UNCERTAINTY_NS: u64 = 1_000 * NS_PER_US;
/// While the offset is less precise and no proxy measures it, a stream of trips takes a ping along at
/// most this often. The fastest recent round trip sets the error of their ages. See `journal/message-ages.md`.
const TRIP_PING_INTERVAL_NS: u64 = 20 * NS_PER_MS;
/// The longest time between two trips of a stream, so that sparse ones add no load.
const MAX_TRIP_INTERVAL_NS: u64 = 100 * NS_PER_MS;
/// Consecutive reply timeouts after which a home's routes count as out of service.
const UNRESPONSIVE_TIMEOUT_COUNT: u8 = 2;
/// Consecutive reply timeouts that end a connection. A stall of the client itself counts as one.
const MAX_TIMEOUT_COUNT: u8 = 20;
const KEY_REQUEST_INTERVAL_NS: u64 = 250 * NS_PER_MS;

#[derive(Debug)]
pub(super) struct Connection {
    /// `None` until the relay has answered `Attach`.
    offset: Option<ClockOffset>,
    /// Empty until the relay has answered `Attach`.
    relay_name: String,
    attached_ns: u64,
    last_ping_ns: u64,
    next_ping_ns: u64,
    ping_interval_ns: u64,
    /// Whether the latest ping is answered, and no proxy has narrowed its result.
    allows_trip_ping: bool,
    last_trip_ns: Option<u64>,
    has_proxy_limits: bool,
    /// Until this time, a proxy's limits may rest on round trips from before a pause of the relay.
    proxy_distrust_end_ns: u64,
    /// Derived from the name of the relay. The endpoints of one process thus ping a relay at the same
    /// instants, which share writes, and different relays at different instants.
    ping_phase_ns: u64,
    /// Set while no event has followed a request that needs an answer.
    reply_timeout_ns: Option<u64>,
    /// Reply timeouts since the last event.
    timeout_count: u8,
    /// The latest `Pong`'s statement about the endpoint's receiver.
    has_receiver: Option<bool>,
    /// The same about its other clients.
    has_other_client: Option<bool>,
    /// Whether any `Pong` of this connection has reported a receiver.
    had_receiver: bool,
    endpoint_key: Option<[u8; 32]>,
    next_key_request_ns: u64,
}

impl Connection {
    fn get_timeout_ns(&self) -> u64 {
        self.next_ping_ns.min(self.reply_timeout_ns.unwrap_or(u64::MAX))
    }
}

#[derive(Debug)]
#[expect(
    clippy::large_enum_variant,
    reason = "an endpoint has two homes, which are nearly always connected"
)]
pub(super) enum Home {
    /// The driver's first attempt has not finished.
    Connecting,
    Unreachable,
    Connected(Connection),
}

/// The home relays and the output queues, which sender, receiver and operations share.
#[derive(Debug)]
pub(super) struct Context {
    /// Includes home relays that the driver has no address for.
    pub homes: Vec<Home>,
    pub outputs: VecDeque<EndpointOutput>,
    pub events: VecDeque<EndpointEvent>,
    pub is_gateway: bool,
    max_ping_interval_ns: u64,
    /// The latest clock offset of each home, which outlasts its connection.
    last_offsets: [Option<ClockOffset>; MAX_HOME_COUNT],
    /// The rises of each home's offset, which are pauses of the client's clock unless the relay has another host.
    client_pauses: [ClockPauses; MAX_HOME_COUNT],
    pause_histories: [PauseHistory; MAX_HOME_COUNT],
    /// The sum of the pauses that each home has stated, once it has been attached.
    total_pauses_ns: [Option<u64>; MAX_HOME_COUNT],
    /// The lag of the timestamps' clock, which each home's `ClockPaused` events add to.
    timestamp_lag_ns: u64,
}

impl Context {
    pub(crate) fn new(home_count: usize, is_receiver: bool) -> Self {
        let max_ping_interval_ns =
            if is_receiver { RECEIVER_PING_INTERVAL_NS } else { SENDER_PING_INTERVAL_NS };
        let homes = (0..home_count.clamp(1, MAX_HOME_COUNT)).map(|_| Home::Connecting).collect();
        Self {
            homes,
            outputs: VecDeque::new(),
            events: VecDeque::new(),
            is_gateway: false,
            max_ping_interval_ns,
            last_offsets: [None; _],
            client_pauses: Default::default(),
            pause_histories: Default::default(),
            total_pauses_ns: [None; _],
            timestamp_lag_ns: 0,
        }
    }

    /// Returns the clock offset of a home if it is attached.
    pub(crate) fn get_offset(&self, home_index: usize) -> Option<ClockOffset> {
        match self.homes.get(home_index)? {
            Home::Connected(connection) => connection.offset,
            Home::Connecting | Home::Unreachable => None,
        }
    }

    /// Iterates over the index and clock offset of each attached home.
    pub(crate) fn iter_attached(&self) -> impl Iterator<Item = (usize, ClockOffset)> + use<> {
        let homes: [_; MAX_HOME_COUNT] =
            std::array::from_fn(|index| Some((index, self.get_offset(index)?)));
        homes.into_iter().flatten()
    }

    pub(crate) fn is_unreachable(&self, home_index: usize) -> bool {
        matches!(self.homes[home_index], Home::Unreachable)
    }

    /// Sends a request that belongs to no sender session.
    pub(crate) fn send_request(&mut self, home_index: usize, request: ClientRequest) {
        let priority = match request {
            ClientRequest::Operation { .. }
            | ClientRequest::Acknowledge(_)
            | ClientRequest::ConfirmPause { .. }
            | ClientRequest::ReportOutcome(_)
            | ClientRequest::ReportCircuit { .. }
            | ClientRequest::ReportRejection { .. } => Priority::Normal,
            _ => Priority::Urgent,
        };
        self.outputs.push_back(EndpointOutput::Request { home_index, request, priority });
    }

    /// Sends a request of a sender session on a flow of `class`.
    pub(crate) fn send_flow_request(
        &mut self,
        home_index: usize,
        class: FlowClass,
        request: ClientRequest,
    ) {
        let priority = class.into();
        self.outputs.push_back(EndpointOutput::Request { home_index, request, priority });
    }

    pub(crate) fn open_connection(&mut self, now_ns: u64, home_index: usize) {
        self.homes[home_index] = Home::Connected(Connection {
            offset: None,
            relay_name: String::new(),
            attached_ns: 0,
            last_ping_ns: now_ns,
            next_ping_ns: u64::MAX,
            reply_timeout_ns: Some(now_ns + REPLY_TIMEOUT_NS),
            ping_interval_ns: MIN_PING_INTERVAL_NS,
            allows_trip_ping: false,
            last_trip_ns: None,
            has_proxy_limits: false,
            proxy_distrust_end_ns: 0,
            ping_phase_ns: 0,
            timeout_count: 0,
            has_receiver: None,
            has_other_client: None,
            had_receiver: false,
            endpoint_key: None,
            next_key_request_ns: 0,
        });
    }

    /// Also drops the queued requests, whose instants refer to the clock of that connection's relay.
    pub(crate) fn close_connection(&mut self, home_index: usize) {
        self.homes[home_index] = Home::Unreachable;
        self.outputs.retain(|output| !matches!(output, EndpointOutput::Request { home_index: index, .. } if *index == home_index));
    }

    pub(crate) fn is_attached_to(&self, relay_name: &str) -> bool {
        let is_match = |home: &Home| matches!(home, Home::Connected(connection) if connection.relay_name == relay_name);
        self.homes.iter().any(is_match)
    }

    pub(crate) fn record_attachment(&mut self, now_ns: u64, home_index: usize, relay_name: &str) {
        if let Home::Connected(connection) = &mut self.homes[home_index] {
            relay_name.clone_into(&mut connection.relay_name);
            connection.attached_ns = now_ns;
            connection.ping_phase_ns =
                FxBuildHasher.hash_one(relay_name) % self.max_ping_interval_ns;
        }
    }

    /// Narrows the `sample` of a home's `Pong` to its `proxy_limits`, unless those may miss a pause.
    pub(crate) fn apply_proxy_limits(
        &mut self,
        now_ns: u64,
        home_index: usize,
        sample: &mut ClockOffset,
        proxy_limits: Option<OffsetLimits>,
    ) {
        let Home::Connected(connection) = &mut self.homes[home_index] else { return };
        let limits = proxy_limits.filter(|_| now_ns >= connection.proxy_distrust_end_ns);
        connection.has_proxy_limits = limits.is_some();
        limits.into_iter().for_each(|limits| sample.apply_proxy_limits(limits));
    }

    /// Records and returns the pause of the client's clock that a home's new `sample` proves, also across
    /// a reconnect. No offset is trusted until a further round trip, since this one may span the pause.
    pub(crate) fn record_client_pause(
        &mut self,
        now_ns: u64,
        home_index: usize,
        sample: ClockOffset,
    ) -> Option<ClockPause> {
        let offset = self.get_offset(home_index);
        let length_ns = offset.or(self.last_offsets[home_index])?.find_client_pause_ns(sample)?;
        self.client_pauses[home_index].add_pause(ClockPause::new(now_ns, length_ns));
        if let Some(offset) = offset {
            self.pause_histories[home_index].record_sample(now_ns, offset, sample);
        }
        let outdated_ns = offset.and_then(|offset| offset.outdated_ns);
        if outdated_ns.is_none() {
            self.handle_client_pause(now_ns);
        }
        Some(ClockPause::new(outdated_ns.unwrap_or(now_ns), length_ns))
    }

    /// Takes the first `sample` of a connection, before [`Self::handle_round_trip`] does.
    pub(crate) fn record_relay_clock(
        &mut self,
        now_ns: u64,
        home_index: usize,
        sample: ClockOffset,
        relay_ns: u64,
        wall_offset_ms: Option<i64>,
    ) {
        let (history, earlier) =
            (&mut self.pause_histories[home_index], self.last_offsets[home_index]);
        history.record_attachment(now_ns, earlier, sample, relay_ns, wall_offset_ms);
    }

    /// Returns whether the first `sample` of a connection can show a pause since the home's last one.
    /// It cannot if the relay's clock has fallen back, as after a reboot.
    pub(crate) fn is_comparable(&self, home_index: usize, sample: ClockOffset) -> bool {
        self.last_offsets[home_index].is_some_and(|earlier| !sample.shows_relay_pause(earlier))
    }

    /// Converts `client_ns` to a home's clock. The pauses that may have followed it are not in its offset.
    pub(crate) fn to_earliest_relay_ns(
        &self,
        home_index: usize,
        offset: ClockOffset,
        client_ns: u64,
    ) -> u64 {
        let lost_ns = self.client_pauses[home_index].get_lost_ns(client_ns);
        offset.to_earliest_relay_ns(client_ns).saturating_sub(lost_ns)
    }

    /// Returns the possible times for which the client's clock was stopped since it showed `client_ns`: the
    /// proven one, the one by the relays' wall clocks, and the one if no relay has changed its host.
    pub(crate) fn list_lost_times_ns(&self, client_ns: u64) -> [u64; 3] {
        let homes = self.pause_histories.iter().zip(&self.client_pauses);
        homes.fold([0; 3], |max_ns, (history, rises)| {
            let [proven_ns, estimated_ns] = history.get_lost_times_ns(client_ns);
            let times_ns = [proven_ns, estimated_ns, rises.get_lost_ns(client_ns).max(proven_ns)];
            std::array::from_fn(|index| max_ns[index].max(times_ns[index]))
        })
    }

    /// Adds the `sample` of the ping that was sent at `client_ns`.
    pub(crate) fn handle_round_trip(
        &mut self,
        now_ns: u64,
        home_index: usize,
        client_ns: u64,
        sample: ClockOffset,
    ) {
        let Home::Connected(connection) = &mut self.homes[home_index] else { return };
        let last_offset = &mut self.last_offsets[home_index];
        let first_offset = last_offset.map_or(sample, |earlier| sample.inherit_pause(earlier));
        let offset = connection.offset.get_or_insert(first_offset);
        let length_ns = offset.notified_pause_ns;
        offset.merge(sample);
        offset.outdated_ns.take_if(|outdated_ns| *outdated_ns <= client_ns);
        *last_offset = Some(*offset);
        connection.allows_trip_ping =
            client_ns >= connection.last_ping_ns && !connection.has_proxy_limits;

        if offset.get_uncertainty_ns(now_ns) <= TARGET_UNCERTAINTY_NS {
            let interval_ns = self.max_ping_interval_ns;
            connection.next_ping_ns =
                now_ns + interval_ns - (now_ns + connection.ping_phase_ns) % interval_ns;
            // Round trips that turn slow indicate load, to which rapid retries would add.
            connection.ping_interval_ns = interval_ns / 4;
        } else {
            connection.next_ping_ns = now_ns + connection.ping_interval_ns;
            connection.ping_interval_ns =
                (2 * connection.ping_interval_ns).min(self.max_ping_interval_ns);
        }
        // An answer that was read late must not postpone the renewal of a receiver's lease.
        connection.next_ping_ns =
            connection.next_ping_ns.min(connection.last_ping_ns + self.max_ping_interval_ns);
        if offset.outdated_ns > Some(connection.last_ping_ns) {
            connection.next_ping_ns = now_ns;
        }
        if length_ns > 0 {
            self.send_request(home_index, ClientRequest::ConfirmPause { length_ns });
        }
    }

    /// Stores the `total_pause_ns` of a home that has just attached, and returns the part that this
    /// client's clock has shared without a notice.
    pub(crate) fn take_missed_pause_ns(&mut self, home_index: usize, total_pause_ns: u64) -> u64 {
        let known_ns = self.total_pauses_ns[home_index].replace(total_pause_ns);
        let is_same_clock =
            self.get_offset(home_index).is_some_and(|offset| offset.is_same_clock());
        // A lower total is that of a restarted relay.
        let compute_missed_ns =
            |known_ns| total_pause_ns.checked_sub(known_ns).unwrap_or(total_pause_ns);
        known_ns.filter(|_| is_same_clock).map_or(0, compute_missed_ns)
    }

    /// Widens the offset of a home by a pause of its clock. The next round trip confirms the pause.
    pub(crate) fn handle_relay_pause(&mut self, now_ns: u64, home_index: usize, length_ns: u64) {
        self.timestamp_lag_ns = self.timestamp_lag_ns.wrapping_add(length_ns);
        if let Some(total_ns) = &mut self.total_pauses_ns[home_index] {
            *total_ns = total_ns.saturating_add(length_ns);
        }
        if let Home::Connected(Connection {
            offset: Some(offset),
            next_ping_ns,
            proxy_distrust_end_ns,
            ..
        }) = &mut self.homes[home_index]
        {
            *proxy_distrust_end_ns = now_ns + ESTIMATOR_MEMORY_NS;
            offset.add_relay_pause(length_ns);
            if length_ns > TARGET_UNCERTAINTY_NS / 2 {
                *next_ping_ns = now_ns;
            }
        }
    }

    /// Returns the timestamp of a message from `origin_ns`. A message that a home took before it noticed a pause
    /// looks that much younger, so later timestamps omit the pause, and inherit no such age.
    pub(crate) fn create_timestamp(&self, origin_ns: u64) -> SendTimestamp {
        SendTimestamp::from_ns(self.get_timestamp_clock_ns(origin_ns) as i64)
    }

    /// Converts `time_ns` to the clock of the messages' timestamps.
    pub(crate) fn get_timestamp_clock_ns(&self, time_ns: u64) -> u64 {
        time_ns.wrapping_sub(self.timestamp_lag_ns)
    }

    /// Pings at a receiver's interval, and continues another core's timestamps from `timestamp_clock_ns`.
    /// They omit the time since the export, like a pause.
    pub(crate) fn resume_receiver(&mut self, now_ns: u64, timestamp_clock_ns: u64) {
        self.timestamp_lag_ns = now_ns.wrapping_sub(timestamp_clock_ns);
        self.max_ping_interval_ns = RECEIVER_PING_INTERVAL_NS;
        for (home_index, _) in self.iter_attached() {
            self.schedule_ping(now_ns + RECEIVER_PING_INTERVAL_NS, home_index);
        }
    }

    /// Returns the relay of an attached home, and the time of its `Attached`.
    pub(crate) fn get_attachment(&self, home_index: usize) -> Option<(&str, u64)> {
        let Home::Connected(connection) = self.homes.get(home_index)? else { return None };
        connection.offset.map(|_| (&*connection.relay_name, connection.attached_ns))
    }

    /// Distrusts every clock offset until a ping, which is sent now, has measured it again.
    pub(crate) fn handle_client_pause(&mut self, now_ns: u64) {
        for home in &mut self.homes {
            if let Home::Connected(Connection { offset: Some(offset), next_ping_ns, .. }) = home {
                (offset.outdated_ns, *next_ping_ns) = (Some(now_ns), now_ns);
            }
        }
    }

    /// Notes a trip to or from a home, and advances the next ping if the offset is imprecise.
    pub(crate) fn record_trip(&mut self, now_ns: u64, home_index: usize) {
        let Home::Connected(connection) = &mut self.homes[home_index] else { return };
        let Some(offset) = connection.offset else { return };
        let last_trip_ns = connection.last_trip_ns.replace(now_ns);
        if connection.allows_trip_ping
            && last_trip_ns.is_some_and(|last_ns| now_ns < last_ns + MAX_TRIP_INTERVAL_NS)
            && now_ns >= connection.last_ping_ns + TRIP_PING_INTERVAL_NS
            && offset.get_uncertainty_ns(now_ns) > TARGET_UNCERTAINTY_NS
        {
            connection.next_ping_ns = connection.next_ping_ns.min(now_ns);
        }
    }

    /// Advances the next ping to `ping_ns`.
    pub(crate) fn schedule_ping(&mut self, ping_ns: u64, home_index: usize) {
        if let Home::Connected(connection) = &mut self.homes[home_index] {
            connection.next_ping_ns = connection.next_ping_ns.min(ping_ns);
        }
    }

    /// Advances the next ping to the earliest time that the ping interval allows.
    pub(crate) fn schedule_early_ping(&mut self, now_ns: u64, home_index: usize) {
        if let Home::Connected(connection) = &mut self.homes[home_index] {
            let earliest_ns = now_ns.max(connection.last_ping_ns + connection.ping_interval_ns);
            connection.next_ping_ns = connection.next_ping_ns.min(earliest_ns);
        }
    }

    /// Returns whether a home is connected and answers in time.
    pub(crate) fn is_responsive(&self, home_index: usize) -> bool {
        matches!(self.homes.get(home_index), Some(Home::Connected(connection))
            if connection.timeout_count < UNRESPONSIVE_TIMEOUT_COUNT)
    }

    /// Returns whether a home is connected and does not answer in time.
    pub(crate) fn is_silent(&self, home_index: usize) -> bool {
        matches!(self.homes[home_index], Home::Connected(_)) && !self.is_responsive(home_index)
    }

    /// Returns whether the endpoint has another home, which is unreachable or silent.
    pub(crate) fn is_sole_home(&self, home_index: usize) -> bool {
        let mut others = (0..self.homes.len()).filter(|&index| index != home_index);
        others.any(|index| {
            self.is_unreachable(index) || self.is_silent(index) && self.is_responsive(home_index)
        })
    }

    pub(crate) fn record_endpoint_key(&mut self, home_index: usize, key: [u8; 32]) {
        if let Home::Connected(connection) = &mut self.homes[home_index] {
            connection.endpoint_key = Some(key);
        }
    }

    pub(crate) fn poll_endpoint_keys(&mut self, now_ns: u64) -> Vec<[u8; 32]> {
        let mut keys = Vec::new();
        for (home_index, _) in self.iter_attached() {
            let Home::Connected(connection) = &mut self.homes[home_index] else { continue };
            keys.extend(connection.endpoint_key);
            if now_ns >= connection.next_key_request_ns {
                connection.next_key_request_ns = now_ns + KEY_REQUEST_INTERVAL_NS;
                self.send_request(home_index, ClientRequest::GetEndpointKey);
            }
        }
        keys
    }

    pub(crate) fn record_receiver(
        &mut self,
        home_index: usize,
        has_receiver: bool,
        has_other_client: Option<bool>,
    ) {
        if let Home::Connected(connection) = &mut self.homes[home_index] {
            connection.has_receiver = Some(has_receiver);
            connection.has_other_client = has_other_client;
            connection.had_receiver |= has_receiver;
        }
    }

    /// Combines the statements of the responsive homes. Without one from each home, the receiver
    /// counts as absent only if it has left a home that reported it before.
    pub(crate) fn has_receiver(&self) -> Option<bool> {
        let (mut absent_count, mut has_left) = (0, false);
        for (home_index, home) in self.homes.iter().enumerate() {
            let Home::Connected(connection) = home else { continue };
            match connection.has_receiver.filter(|_| self.is_responsive(home_index)) {
                Some(true) => return Some(true),
                Some(false) => {
                    absent_count += 1;
                    has_left |= connection.had_receiver;
                }
                None => {}
            }
        }
        (has_left || absent_count == self.homes.len()).then_some(false)
    }

    /// Combines the statements of the responsive homes. An absence needs one from each home.
    pub(crate) fn has_other_client(&self) -> Option<bool> {
        let mut statements = self.homes.iter().enumerate().map(|(home_index, home)| match home {
            Home::Connected(connection) if self.is_responsive(home_index) => {
                connection.has_other_client
            }
            _ => None,
        });
        let is_present = statements.clone().any(|statement| statement == Some(true));
        (is_present || statements.all(|statement| statement.is_some())).then_some(is_present)
    }

    /// Starts the reply timeout of each connection on which it is not running.
    pub(crate) fn expect_replies(&mut self, now_ns: u64) {
        for home in &mut self.homes {
            if let Home::Connected(connection) = home {
                connection.reply_timeout_ns.get_or_insert(now_ns + REPLY_TIMEOUT_NS);
            }
        }
    }

    /// Records that a home has sent an event.
    pub(crate) fn record_activity(&mut self, home_index: usize) {
        if let Home::Connected(connection) = &mut self.homes[home_index] {
            (connection.reply_timeout_ns, connection.timeout_count) = (None, 0);
        }
    }

    /// Sends a ping if one is due, and then returns whether the connection must be replaced.
    pub(crate) fn send_due_ping(&mut self, now_ns: u64, home_index: usize) -> Option<bool> {
        let Home::Connected(connection) = &mut self.homes[home_index] else { return None };
        if connection.get_timeout_ns() > now_ns {
            return None;
        }
        (connection.last_ping_ns, connection.allows_trip_ping) = (now_ns, false);
        connection.timeout_count +=
            u8::from(connection.reply_timeout_ns.is_some_and(|time_ns| time_ns <= now_ns));
        connection.reply_timeout_ns = Some(now_ns + REPLY_TIMEOUT_NS);
        connection.next_ping_ns = now_ns + self.max_ping_interval_ns;
        let has_failed = connection.timeout_count >= MAX_TIMEOUT_COUNT;
        self.send_request(home_index, ClientRequest::Ping { client_ns: now_ns });
        Some(has_failed)
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        let get_timeout = |home: &Home| match home {
            Home::Connected(connection) => Some(connection.get_timeout_ns()),
            Home::Connecting | Home::Unreachable => None,
        };
        self.homes.iter().filter_map(get_timeout).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of pings in the last 5 of 10 s. The home answers each after `round_trip_ms`.
    fn count_pings(trip_interval_ms: u64, round_trip_ms: u64, has_proxy: bool) -> usize {
        let mut context = Context::new(1, false);
        context.open_connection(0, 0);
        let mut ping_times_ms = vec![0];
        for time_ms in 0..10_000 {
            let now_ns = time_ms * NS_PER_MS;
            if context.send_due_ping(now_ns, 0).is_some() {
                ping_times_ms.push(time_ms);
            }
            for ping_ms in
                ping_times_ms.iter().filter(|&ping_ms| ping_ms + round_trip_ms == time_ms)
            {
                let mut sample = ClockOffset::measure(ping_ms * NS_PER_MS, now_ns, now_ns);
                let limits = OffsetLimits { client_ns: now_ns, lower_ns: 0, upper_ns: 1_500_000 };
                context.apply_proxy_limits(now_ns, 0, &mut sample, has_proxy.then_some(limits));
                context.handle_round_trip(now_ns, 0, ping_ms * NS_PER_MS, sample);
                let Home::Connected(connection) = &mut context.homes[0] else { unreachable!() };
                connection.reply_timeout_ns = None;
            }
            if time_ms % trip_interval_ms == 0 {
                context.record_trip(now_ns, 0);
            }
        }
        ping_times_ms.iter().filter(|&&ping_ms| ping_ms >= 5_000).count()
    }

    #[test]
    fn only_a_stream_of_trips_with_an_imprecise_offset_adds_pings() {
        assert_eq!([count_pings(20, 0, false), count_pings(1_000, 2, false)], [10, 10]);
        assert_eq!(count_pings(20, 2, true), 10);
        assert!((110..=125).contains(&count_pings(40, 2, false)));
        assert!((200..=250).contains(&count_pings(1, 2, false)));
        // A slow home gets no ping before it has answered the previous one.
        assert!(count_pings(20, 190, false) <= 5_000 / 190);
    }

    #[test]
    fn limits_of_a_proxy_count_unless_they_may_precede_a_pause_of_the_relay() {
        let mut context = Context::new(1, false);
        context.open_connection(0, 0);
        let measure_uncertainty_ms = |context: &mut Context, now_ns: u64, lower_ns: i64| {
            let mut sample =
                ClockOffset::measure(now_ns - 4 * NS_PER_MS, now_ns - NS_PER_MS, now_ns);
            let limits =
                OffsetLimits { client_ns: now_ns, lower_ns, upper_ns: lower_ns + 1_000_000 };
            context.apply_proxy_limits(now_ns, 0, &mut sample, Some(limits));
            context.handle_round_trip(now_ns, 0, 0, sample);
            sample.get_uncertainty_ns(now_ns) / NS_PER_MS
        };
        let start_ns = 10 * NS_PER_MS;
        assert_eq!(measure_uncertainty_ms(&mut context, start_ns, 0), 1);
        // The limits are for another clock.
        assert_eq!(measure_uncertainty_ms(&mut context, start_ns, 9_000_000), 4);
        context.handle_relay_pause(start_ns, 0, NS_PER_MS);
        let end_ns = start_ns + ESTIMATOR_MEMORY_NS;
        assert_eq!(measure_uncertainty_ms(&mut context, end_ns - 1, 0), 4);
        assert_eq!(measure_uncertainty_ms(&mut context, end_ns, 0), 1);
    }
}
