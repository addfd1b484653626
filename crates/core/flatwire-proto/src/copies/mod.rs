//! The routing of spare copies.
//!
//! A copy carries its path, and the blocked links that it has met. A relay whose next link is blocked or congested adds
//! that link, and gives the copy a path that avoids them all. It also remembers what it has just forwarded,
//! and does the same when the link turns out to be blocked. That work depends on the load and on the size of
//! the network, so it runs in short steps, which the driver calls outside its send windows. The copy of a
//! trip or an alarm is also [flooded](flood) from each relay that it reaches.

mod duplicates;
mod flood;
mod flood_table;
mod paths;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use arrayvec::ArrayVec;
use duplicates::{DuplicateTable, FragmentTable};
use flatwire_model::{
    AgeExcess, CopyHeader, CopyPriority, LinkId, NS_PER_US, Network, PortIndex, RecordBody,
    RelayId, TokenBucket,
};
pub(crate) use flood::FloodKey;
use flood::Flooder;
pub use flood_table::FloodTable;
use paths::{AvoidedLinks, PathFinder};

use crate::forwarder::LinkTable;
use crate::link::Link;
use crate::prefault::reserve_deque;
use crate::queue::{CopyClass, CopyRank, RecordClass};
use crate::wire::copy_route::{AvoidedLink, CopyRoute, FloodScope, MAX_AVOIDED_COUNT};
use crate::wire::record::{Record, Timing};

/// Most copies that are remembered after forwarding, and most that wait for a new path.
const STORED_COPY_LIMIT: usize = 512;
/// Most stored copies that one step examines.
const STEP_COPY_COUNT: usize = 8;
/// The burst and the interval of the optional copies that an egress opens. Admission books no CPU time for them.
const OPTIONAL_BURST_COUNT: u32 = 64;
const OPTIONAL_INTERVAL_NS: u64 = 250 * NS_PER_US;

/// The times of a spare copy, on the local clock.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct CopyTimes {
    pub origin_ns: u64,
    pub age_excess: AgeExcess,
    pub included_pause_ns: u64,
    pub expiry_ns: u64,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct SpareCopy<'a> {
    pub times: CopyTimes,
    /// Its path starts with the next hop.
    pub route: CopyRoute<'a>,
    pub body: &'a [u8],
}

impl SpareCopy<'_> {
    /// Queues the copy on `link`, which `path` follows. Returns whether the link is too congested for it.
    fn push_routed(&self, link: &mut Link, path: &[u8]) -> bool {
        let ([schedule, _], header) = (link.get_schedules(), self.route.header);
        let copies = link.queue.get_copies_mut();
        let (rank, is_congested) = copies.select_rank(schedule, header.priority, self.body);
        if let Some(key) = FloodKey::new(header, self.body) {
            copies.record_neighbor_key(key);
        }
        self.push_to_link(link, CopyRoute { path, ..self.route }, rank, self.times.expiry_ns);
        is_congested
    }

    /// Queues the copy on `link` until `expiry_ns`, with a `route` that starts after that link.
    fn push_to_link(&self, link: &mut Link, route: CopyRoute, rank: CopyRank, expiry_ns: u64) {
        let CopyTimes { origin_ns, age_excess, included_pause_ns, .. } = self.times;
        let record = Record::Copy { timing: Timing::default(), route, body: self.body };
        let class = CopyClass {
            shifted_origin_ns: link.queue.shift_origin(origin_ns, included_pause_ns),
            max_age_ns: (self.times.expiry_ns - origin_ns).try_into().unwrap_or(u32::MAX),
            expiry_ns,
            age_excess,
            rank,
        };
        link.queue.push_record(&record, RecordClass::Copy(class));
    }
}

/// A copy that may need another path than the one through `port`.
#[derive(Clone, Debug)]
struct StoredCopy {
    header: CopyHeader,
    scope: FloodScope,
    times: CopyTimes,
    avoided: AvoidedLinks,
    body: RecordBody,
    port: PortIndex,
    /// From this time on, an unblocked link implies that the neighbor has passed the copy on.
    release_ns: u64,
}

impl StoredCopy {
    fn new(copy: &SpareCopy, port: PortIndex, release_ns: u64) -> Self {
        let SpareCopy { times, route: CopyRoute { header, scope, avoided, .. }, body } = *copy;
        let avoided = avoided.iter().copied().map(AvoidedLink::decode).collect();
        let body = RecordBody::try_from(body).expect("the body is within its limit");
        Self { header, scope, times, avoided, body, port, release_ns }
    }
}

#[derive(Debug)]
pub(crate) struct CopyRouter {
    relay: RelayId,
    paths: PathFinder,
    flooder: Flooder,
    duplicates: DuplicateTable,
    booked_fragments: FragmentTable,
    optional_copies: TokenBucket,
    /// When the links were last checked for a blockage.
    checked_ns: u64,
    /// When a link last became blocked.
    blockage_ns: u64,
    /// The indices in `forwarded` of the copies that have not been examined since `blockage_ns`.
    unscanned: Range<usize>,
    /// The copies that were queued on an unblocked link, oldest first.
    forwarded: VecDeque<StoredCopy>,
    /// The copies that met a blocked link.
    blocked: VecDeque<StoredCopy>,
}

impl CopyRouter {
    pub(crate) fn new(relay: RelayId) -> Self {
        Self {
            relay,
            paths: PathFinder::default(),
            flooder: Flooder::default(),
            duplicates: DuplicateTable::default(),
            booked_fragments: FragmentTable::default(),
            optional_copies: TokenBucket::new(OPTIONAL_BURST_COUNT, OPTIONAL_INTERVAL_NS, 0),
            checked_ns: 0,
            blockage_ns: 0,
            unscanned: 0..0,
            forwarded: VecDeque::new(),
            blocked: VecDeque::new(),
        }
    }

    pub(crate) fn set_network(&mut self, network: &Network) {
        self.paths = PathFinder::new(network, self.relay, std::mem::take(&mut self.paths));
    }

    pub(crate) fn set_flood_table(&mut self, table: Arc<FloodTable>) {
        self.flooder.table = table;
    }

    pub(crate) fn set_link_down(&mut self, link: LinkId, is_down: bool) {
        self.paths.set_link_down(link, is_down);
    }

    pub(crate) fn reserve_memory(&mut self) {
        let header =
            CopyHeader { egress: self.relay, priority: CopyPriority::Other, flood_egress: None };
        let copy =
            SpareCopy { times: CopyTimes::default(), route: CopyRoute::new(header), body: &[] };
        for queue in [&mut self.forwarded, &mut self.blocked] {
            reserve_deque(queue, STORED_COPY_LIMIT, STORED_COPY_LIMIT, || {
                StoredCopy::new(&copy, PortIndex(0), 0)
            });
        }
    }

    /// Notes that a guaranteed record with this `body` has ended at this relay, at the age of `age_ns`.
    pub(crate) fn record_booked_fragment(&mut self, body: &[u8], age_ns: u64) {
        self.booked_fragments.insert_fragment(body, age_ns);
    }

    /// Forwards a received copy on its path and in its flood, and returns whether this relay opens it.
    pub(crate) fn handle_copy(
        &mut self,
        links: &mut LinkTable,
        now_ns: u64,
        copy: &SpareCopy,
    ) -> bool {
        // A copy that looks too old is not recorded, so that it suppresses no other.
        if copy.times.origin_ns == 0 || copy.times.expiry_ns <= now_ns {
            return false;
        }
        if !copy.route.path.is_empty() {
            self.forward_copy(links, now_ns, copy);
        }
        self.flooder.flood_copy(links, now_ns, copy);
        self.accept_copy(copy)
            && (copy.route.header.priority != CopyPriority::Optional
                || self.optional_copies.try_take_token(now_ns))
    }

    /// Returns whether `copy` is for this relay and new, and no booked record has made it useless.
    fn accept_copy(&mut self, copy: &SpareCopy) -> bool {
        let SpareCopy { times, route: CopyRoute { header, .. }, body } = *copy;
        let is_useless = |booked_age_ns| booked_age_ns < times.expiry_ns - times.origin_ns;
        (header.egress == self.relay || header.flood_egress == Some(self.relay))
            && !self.booked_fragments.get_age_ns(body).is_some_and(is_useless)
            && self.duplicates.insert_copy(body, &[])
    }

    /// Gives a path and a flood scope to a copy that originates here, and forwards it.
    pub(crate) fn send_copy(&mut self, links: &mut LinkTable, now_ns: u64, copy: &SpareCopy) {
        let header = copy.route.header;
        let is_routed = header.priority != CopyPriority::Optional;
        let path = is_routed.then(|| self.paths.find_path(header.egress, &AvoidedLinks::new()));
        let path = path.flatten().unwrap_or_default();
        let scope = self.flooder.create_scope(header);
        let copy = SpareCopy { route: CopyRoute { scope, path: &path, ..copy.route }, ..*copy };
        self.queue_copy(links, now_ns, &copy);
        self.flooder.flood_copy(links, now_ns, &copy);
    }

    /// Forwards a copy, unless a duplicate has already left on the same path.
    fn forward_copy(&mut self, links: &mut LinkTable, now_ns: u64, copy: &SpareCopy) {
        if self.duplicates.insert_copy(copy.body, copy.route.path) {
            self.queue_copy(links, now_ns, copy);
        }
    }

    /// Queues a copy on the first link of its path, and keeps it for a new path. A blocked or congested
    /// link gets it too, since most stalls end before a detour does.
    fn queue_copy(&mut self, links: &mut LinkTable, now_ns: u64, copy: &SpareCopy) {
        let Some((&port, path)) = copy.route.path.split_first() else { return };
        let port = PortIndex(port);
        let link = links.get_link_mut(port).and_then(|link| {
            let needs_detour = copy.push_routed(link, path) || link.is_blocked;
            (!needs_detour).then_some(link)
        });
        let Some(link) = link else {
            // The new path may start on the arrival link, which is not in `links` now.
            return push_blocked(&mut self.blocked, StoredCopy::new(copy, port, 0));
        };
        if self.forwarded.len() == STORED_COPY_LIMIT {
            self.forwarded.pop_front();
            let Range { start, end } = self.unscanned;
            self.unscanned = start.saturating_sub(1)..end.saturating_sub(1);
        }
        let release_ns = now_ns + link.compute_copy_retention_ns();
        self.forwarded.push_back(StoredCopy::new(copy, port, release_ns));
    }

    /// Finds the links that are blocked at `now_ns`. Its cost depends only on the link count.
    pub(crate) fn detect_blockages(&mut self, links: &mut LinkTable, now_ns: u64) {
        // The links of a relay share their slot times, so this runs once for all of them.
        if now_ns <= self.checked_ns {
            return;
        }
        self.checked_ns = now_ns;
        for link in links.iter_links_mut() {
            if link.detect_blockage(now_ns) {
                (self.blockage_ns, self.unscanned) = (now_ns, 0..self.forwarded.len());
            }
        }
    }

    /// Implements [`Forwarder::advance_rerouting`](crate::Forwarder::advance_rerouting).
    pub(crate) fn advance_rerouting(&mut self, links: &mut LinkTable, now_ns: u64) -> bool {
        if self.paths.advance_refresh() {
            return true;
        }
        if !self.unscanned.is_empty() {
            self.scan_forwarded(links);
        } else if !self.blocked.is_empty() {
            self.reroute_blocked(links, now_ns);
        } else {
            let is_released = |copy: &mut StoredCopy| copy.release_ns <= self.checked_ns;
            return (0..STEP_COPY_COUNT)
                .all(|_| self.forwarded.pop_front_if(is_released).is_some());
        }
        true
    }

    /// Examines the next forwarded copies, and adds those that a blockage may have lost to `blocked`.
    fn scan_forwarded(&mut self, links: &LinkTable) {
        for index in self.unscanned.by_ref().take(STEP_COPY_COUNT) {
            let copy = &mut self.forwarded[index];
            if links.get_link(copy.port).is_some_and(|link| link.is_blocked)
                && std::mem::take(&mut copy.release_ns) > self.blockage_ns
            {
                push_blocked(&mut self.blocked, copy.clone());
            }
        }
    }

    /// Forwards the next blocked copies on new paths, up to the first that needs a step of a search.
    fn reroute_blocked(&mut self, links: &mut LinkTable, now_ns: u64) {
        for _ in 0..STEP_COPY_COUNT {
            let Some(copy) = self.blocked.pop_front() else { return };
            let avoided =
                self.extend_avoided_links(&copy).filter(|_| copy.times.expiry_ns > now_ns);
            let Some(avoided) = avoided else { continue };
            if !self.paths.prepare_tree(&avoided) {
                return self.blocked.push_front(copy);
            }
            let StoredCopy { mut header, scope, times, ref body, .. } = copy;
            let leads_to_egress =
                |link: &&AvoidedLink| self.paths.get_receiver(**link) == Some(header.egress);
            // This egress has probably failed, so its copies must not displace those for another.
            if avoided.iter().filter(leads_to_egress).count() > 1 {
                header.priority = CopyPriority::Other;
            }
            let Some(path) = self.paths.find_path(header.egress, &avoided) else { continue };
            let avoided: ArrayVec<_, MAX_AVOIDED_COUNT> =
                avoided.iter().map(|link| link.encode()).collect();
            let route = CopyRoute { header, scope, avoided: &avoided, path: &path };
            self.forward_copy(links, now_ns, &SpareCopy { times, route, body });
        }
    }

    /// Returns the links that the next path of `copy` avoids, or `None` if it gets no further path.
    fn extend_avoided_links(&self, copy: &StoredCopy) -> Option<AvoidedLinks> {
        let link = AvoidedLink { sender: self.relay, port: copy.port };
        if copy.avoided.contains(&link) {
            return None;
        }
        let mut avoided = copy.avoided.clone();
        avoided.try_push(link).ok()?;
        avoided.sort_unstable();
        Some(avoided)
    }
}

fn push_blocked(blocked: &mut VecDeque<StoredCopy>, copy: StoredCopy) {
    // As in a link's queue, half of the capacity is for trips.
    let divisor = if copy.header.priority >= CopyPriority::Other { 2 } else { 1 };
    if blocked.len() < STORED_COPY_LIMIT / divisor {
        blocked.push_back(copy);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_booked_record_within_the_age_limit_makes_a_copy_useless() {
        for (booked_age_ns, is_accepted) in [(37, false), (38, true)] {
            let (mut router, body) = (CopyRouter::new(RelayId(0)), &[1; 40][..]);
            router.record_booked_fragment(body, booked_age_ns);
            let header =
                CopyHeader { egress: RelayId(0), priority: CopyPriority::Trip, flood_egress: None };
            let times = CopyTimes { origin_ns: 100, expiry_ns: 138, ..CopyTimes::default() };
            let copy = SpareCopy { times, route: CopyRoute::new(header), body };
            assert_eq!(router.accept_copy(&copy), is_accepted);
        }
    }
}
