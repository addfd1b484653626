//! The recorded host of the clients, and its connections to the relays.

use flatwire_model::RelayId;

use crate::{Delays, NetworkTraces, Stalls};

/// One direction of a TCP connection, in which nothing overtakes.
struct Stream {
    delays: Delays,
    last_arrival_ns: u64,
}

impl Stream {
    fn new(delays: &Delays) -> Self {
        Self { delays: delays.clone(), last_arrival_ns: 0 }
    }

    fn send_item(&mut self, now_ns: u64) -> u64 {
        self.last_arrival_ns = self.last_arrival_ns.max(now_ns + self.delays.get_delay_ns(now_ns));
        self.last_arrival_ns
    }
}

/// Gives the times at which clients run, and at which their requests and events arrive.
pub struct ClientHost {
    stalls: Stalls,
    /// Indexed by [`RelayId`].
    to_relays: Vec<Stream>,
    from_relays: Vec<Stream>,
}

impl ClientHost {
    /// Creates a host whose connections are idle.
    pub fn new(traces: &NetworkTraces) -> Self {
        let paths = &traces.client_paths;
        Self {
            stalls: traces.client_stalls.clone(),
            to_relays: paths.iter().map(|path| Stream::new(&path.to_relay)).collect(),
            from_relays: paths.iter().map(|path| Stream::new(&path.to_client)).collect(),
        }
    }

    /// Returns when the clients run if they are due at `time_ns`.
    pub fn get_resume_ns(&self, time_ns: u64) -> u64 {
        self.stalls.get_resume_ns(time_ns)
    }

    /// Returns the delays to and from `relay` of a packet that is sent at `time_ns`.
    pub fn get_delays_ns(&self, time_ns: u64, relay: RelayId) -> [u64; 2] {
        [&self.to_relays, &self.from_relays]
            .map(|streams| streams[relay.to_index()].delays.get_delay_ns(time_ns))
    }

    /// Returns the arrival time of a request to `relay`.
    pub fn send_to_relay(&mut self, now_ns: u64, relay: RelayId) -> u64 {
        self.to_relays[relay.to_index()].send_item(now_ns)
    }

    /// Returns the arrival time of an event from `relay`.
    pub fn send_to_client(&mut self, now_ns: u64, relay: RelayId) -> u64 {
        self.from_relays[relay.to_index()].send_item(now_ns)
    }
}
