//! The rate and round trip of the control route between two relays, and the sizes that follow from them.

use std::collections::BTreeMap;

use flatwire_model::{
    DirectedLinkId, LinkId, MAX_DATAGRAM_BYTES, NS_PER_MS, NS_PER_S, Network, RelayId,
};
use serde::Serialize;

use crate::router::routes::Routes;

/// A window holds a round trip of data, and this much more to cover stalls of the hosts.
const WINDOW_SLACK_NS: u64 = 250 * NS_PER_MS;
/// A page takes at least this long, and [`PAGE_ROUND_TRIP_COUNT`] round trips, so that the pauses between pages cost little.
const MIN_PAGE_TIME_NS: u64 = 500 * NS_PER_MS;
const PAGE_ROUND_TRIP_COUNT: u64 = 3;
/// A window holds at least this many full requests.
const WINDOW_REQUEST_COUNT: usize = 4;
/// A request that is not full may follow the previous one after this time on average.
const REQUEST_INTERVAL_NS: u64 = 8 * NS_PER_MS;
const MIN_REQUEST_COUNT: u64 = 16;
/// Most unanswered requests in one window.
pub(crate) const MAX_REQUEST_COUNT: u64 = 128;

/// A control route while it is idle, by the declared latencies and the schedules of its links.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PathEstimate {
    /// For a full datagram in each direction.
    pub round_trip_ns: u64,
    /// Two thirds of the narrowest link, away from the local relay. The headers of cells and packets take up to a third.
    pub bytes_per_second: u64,
    /// The same towards the local relay.
    pub reverse_bytes_per_second: u64,
}

impl PathEstimate {
    /// The path between two nodes at one relay.
    pub const LOCAL: Self = Self {
        round_trip_ns: 0,
        bytes_per_second: u32::MAX as u64,
        reverse_bytes_per_second: u32::MAX as u64,
    };

    fn from_route(network: &Network, route: &[DirectedLinkId]) -> Self {
        let mut path = Self::LOCAL;
        for &direction in route {
            for (direction, bytes_per_second) in [
                (direction, &mut path.bytes_per_second),
                (direction.to_reverse(), &mut path.reverse_bytes_per_second),
            ] {
                let schedule = network.get_schedule(direction);
                let (slot_bytes, period_ns) = (schedule.slot_bytes(), schedule.period_ns());
                let slot_count = (MAX_DATAGRAM_BYTES as u64).div_ceil(slot_bytes.max(1));
                path.round_trip_ns +=
                    network.get_link(direction).latency_ns + slot_count * period_ns;
                *bytes_per_second =
                    (slot_bytes * NS_PER_S * 2 / 3 / period_ns.max(1)).min(*bytes_per_second);
            }
        }
        path
    }

    /// Returns the path with the lower of its two rates in both directions.
    pub(crate) fn to_symmetric(self) -> Self {
        let bytes_per_second = self.bytes_per_second.min(self.reverse_bytes_per_second);
        Self { bytes_per_second, reverse_bytes_per_second: bytes_per_second, ..self }
    }

    /// Returns the bytes that the path sends in `duration_ns`.
    pub fn compute_transfer_bytes(self, duration_ns: u64) -> usize {
        (self.bytes_per_second.saturating_mul(duration_ns / NS_PER_MS) / 1_000) as usize
    }

    /// Returns the size of a page that is requested once the previous one has arrived.
    pub fn compute_page_bytes(self) -> usize {
        self.compute_transfer_bytes(
            MIN_PAGE_TIME_NS.max(PAGE_ROUND_TRIP_COUNT * self.round_trip_ns),
        )
    }

    /// Returns the time in which the path sends a window.
    pub fn compute_window_ns(self) -> u64 {
        self.round_trip_ns + WINDOW_SLACK_NS
    }

    /// Returns the unanswered bytes that keep the path busy. More would only wait in a queue that has no priorities.
    pub fn compute_window_bytes(self) -> usize {
        self.compute_transfer_bytes(self.compute_window_ns())
    }

    /// Returns the size at which a request of a window is full.
    pub fn compute_request_bytes(self) -> usize {
        self.compute_window_bytes() / WINDOW_REQUEST_COUNT
    }

    /// Returns whether a further request may follow `request_count` unanswered ones of `sent_bytes` in all.
    pub fn is_window_open(self, request_count: usize, sent_bytes: usize) -> bool {
        let max_count =
            (self.round_trip_ns / REQUEST_INTERVAL_NS).clamp(MIN_REQUEST_COUNT, MAX_REQUEST_COUNT);
        (request_count as u64) < max_count && sent_bytes <= self.compute_window_bytes()
    }
}

/// The free space of a page or request. Its first item always fits.
pub struct PageBudget {
    free_bytes: usize,
    free_count: usize,
    /// The encoded size of the items so far.
    pub used_bytes: usize,
}

impl PageBudget {
    /// Creates a budget that ends with the item that exceeds `max_bytes`, or after `max_count` items.
    pub fn new(max_bytes: usize, max_count: usize) -> Self {
        Self { free_bytes: max_bytes.max(1), free_count: max_count, used_bytes: 0 }
    }

    /// Returns whether a further item may be added.
    pub fn has_space(&self) -> bool {
        self.free_bytes > 0 && self.free_count > 0
    }

    /// Charges the encoded size of `item`, and returns it.
    pub fn charge_item(&mut self, item: &impl Serialize) -> usize {
        let item_bytes = postcard::serialized_size(item)
            .expect("control messages contain only serializable types");
        self.free_bytes = self.free_bytes.saturating_sub(item_bytes);
        self.free_count = self.free_count.saturating_sub(1);
        self.used_bytes += item_bytes;
        item_bytes
    }

    /// Takes the next of `items` while there is space, and charges the part that `get_sent_part` returns.
    pub fn take_items<T, S: Serialize>(
        &mut self,
        items: &mut impl Iterator<Item = T>,
        get_sent_part: impl Fn(&T) -> &S,
    ) -> Vec<T> {
        let take_item = || {
            let item = self.has_space().then(|| items.next())??;
            self.charge_item(get_sent_part(&item));
            Some(item)
        };
        std::iter::from_fn(take_item).collect()
    }
}

/// The cheapest routes from one relay, for one network version and link state. Each is found when first needed.
#[derive(Default)]
pub struct PathTable {
    pub(crate) down_links: Vec<LinkId>,
    routes: Option<Routes>,
    estimates: BTreeMap<RelayId, PathEstimate>,
}

impl PathTable {
    /// Creates a table whose routes avoid `down_links`.
    pub fn new(down_links: Vec<LinkId>) -> Self {
        Self { down_links, ..Self::default() }
    }

    /// Returns the links from the first of `ends`, which is the same in each call, to the second.
    pub(crate) fn find_route(
        &mut self,
        network: &Network,
        [root, destination]: [RelayId; 2],
    ) -> Vec<DirectedLinkId> {
        if root == destination || root.max(destination).to_index() >= network.relays.len() {
            return Vec::new();
        }
        let routes = self.routes.get_or_insert_with(|| Routes::new(root, self.down_links.clone()));
        routes.find_route(network, destination, 0)
    }

    /// Describes the route from the first of `ends`, which is the same in each call, to the second.
    pub fn estimate_path(&mut self, network: &Network, ends: [RelayId; 2]) -> PathEstimate {
        if let Some(&path) = self.estimates.get(&ends[1]) {
            return path;
        }
        let path = PathEstimate::from_route(network, &self.find_route(network, ends));
        self.estimates.insert(ends[1], path);
        path
    }
}
