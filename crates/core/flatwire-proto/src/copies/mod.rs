//! The routing of spare copies.
//!
//! A copy takes one shortest path to its egress. Where that meets a blocked link, it starts a detour: a
//! flood within a hop limit, which ends at each relay that is nearer to the egress. A relay remembers what
//! it has just forwarded, and routes that again when the link turns out to be blocked.

mod distances;
mod duplicates;

use std::collections::VecDeque;

use distances::{DistanceTable, NextHop};
use duplicates::{DuplicateTable, FragmentTable};
use flatwire_model::{
    CopyHeader, CopyPriority, MAX_COPY_HOP_COUNT, Network, PortIndex, RecordBody, RelayId,
};

use crate::forwarder::LinkTable;
use crate::link::Link;
use crate::prefault::reserve_deque;
use crate::queue::{CopyClass, RecordClass};
use crate::wire::record::{Detour, Record, Timing};

/// By how many hops a detour may exceed a blocked shortest path. `journal/spare-copies.md` compares other values.
const MAX_EXTRA_HOP_COUNT: u8 = 4;
/// Most copies that are remembered after forwarding, and most that wait for a new route.
const STORED_COPY_LIMIT: usize = 512;
/// Most copies that get a new route at one slot time.
const MAX_REROUTED_COUNT: usize = 64;

/// A spare copy, with its times on the local clock.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SpareCopy<Body> {
    pub header: CopyHeader,
    pub origin_ns: u64,
    pub expiry_ns: u64,
    pub body: Body,
}

type StoredCopy = SpareCopy<RecordBody>;

impl<Body: AsRef<[u8]>> SpareCopy<Body> {
    fn to_stored(&self) -> StoredCopy {
        let Self { header, origin_ns, expiry_ns, ref body } = *self;
        let body = RecordBody::try_from(body.as_ref()).expect("the body is within its limit");
        SpareCopy { header, origin_ns, expiry_ns, body }
    }

    fn push_to_link(&self, link: &mut Link, detour: Option<Detour>, extra_hop_count: u8) {
        let Self { header, origin_ns, expiry_ns, ref body } = *self;
        let record =
            Record::Copy { timing: Timing::default(), header, detour, body: body.as_ref() };
        let class = CopyClass { origin_ns, expiry_ns, priority: header.priority, extra_hop_count };
        link.queue.push_record(&record, RecordClass::Copy(class));
    }
}

#[derive(Debug)]
struct ForwardedCopy {
    port: PortIndex,
    /// From this time on, an unblocked link implies that the neighbor has passed the copy on.
    release_ns: u64,
    copy: StoredCopy,
}

#[derive(Debug)]
pub(crate) struct CopyRouter {
    relay: RelayId,
    distances: DistanceTable,
    duplicates: DuplicateTable,
    booked_fragments: FragmentTable,
    /// When the links were last checked for a blockage.
    checked_ns: u64,
    /// The copies that left on a shortest path, oldest first.
    forwarded: VecDeque<ForwardedCopy>,
    /// The copies that met a blocked link.
    blocked: VecDeque<StoredCopy>,
}

impl CopyRouter {
    pub(crate) fn new(relay: RelayId) -> Self {
        Self {
            relay,
            distances: DistanceTable::default(),
            duplicates: DuplicateTable::default(),
            booked_fragments: FragmentTable::default(),
            checked_ns: 0,
            forwarded: VecDeque::new(),
            blocked: VecDeque::new(),
        }
    }

    pub(crate) fn set_network(&mut self, network: &Network) {
        self.distances = DistanceTable::new(network, self.relay);
    }

    pub(crate) fn reserve_memory(&mut self) {
        let header = CopyHeader { egress: self.relay, priority: CopyPriority::Other };
        let create_copy =
            || SpareCopy { header, origin_ns: 0, expiry_ns: 0, body: RecordBody::new() };
        let create_entry =
            || ForwardedCopy { port: PortIndex(0), release_ns: 0, copy: create_copy() };
        reserve_deque(&mut self.forwarded, STORED_COPY_LIMIT, STORED_COPY_LIMIT, create_entry);
        reserve_deque(&mut self.blocked, STORED_COPY_LIMIT, STORED_COPY_LIMIT, create_copy);
    }

    /// Notes that a guaranteed record with this `body` has ended at this relay, at the age of `age_ns`.
    pub(crate) fn record_booked_fragment(&mut self, body: &[u8], age_ns: u64) {
        self.booked_fragments.insert_fragment(body, age_ns);
    }

    /// Returns whether a copy whose egress is this relay is new, and no booked record has made it useless.
    pub(crate) fn accept_copy(&mut self, copy: &SpareCopy<&[u8]>) -> bool {
        let booked_age_ns = self.booked_fragments.get_age_ns(copy.body);
        booked_age_ns.is_none_or(|age_ns| age_ns >= copy.expiry_ns - copy.origin_ns)
            && self.duplicates.insert_copy(copy.body, None)
    }

    /// Forwards a copy whose egress is another relay, unless it is a duplicate.
    pub(crate) fn forward_copy(
        &mut self,
        links: &mut LinkTable,
        now_ns: u64,
        copy: &SpareCopy<&[u8]>,
        detour: Option<Detour>,
    ) {
        let Some(&nearest) = self.distances.get_next_hops(copy.header.egress).first() else {
            return;
        };
        let detour = detour.filter(|detour| nearest.hop_count >= detour.start_distance);
        if !self.duplicates.insert_copy(copy.body, detour) {
            return;
        }
        if let Some(detour) = detour {
            self.continue_detour(links, *copy, nearest, detour);
        } else {
            self.route_copy(links, now_ns, copy);
        }
    }

    /// Sends a copy that is on no detour toward its egress.
    pub(crate) fn route_copy(
        &mut self,
        links: &mut LinkTable,
        now_ns: u64,
        copy: &SpareCopy<&[u8]>,
    ) {
        if !self.take_shortest_path(links, now_ns, copy) {
            // A detour may start on the arrival link, which is not in `links` now.
            push_blocked(&mut self.blocked, copy.to_stored());
        }
    }

    /// Finds the links that are blocked at `now_ns`, and routes some of the copies that met one.
    pub(crate) fn reroute_copies(&mut self, links: &mut LinkTable, now_ns: u64) {
        // The links of a relay share their slot times, so this runs once for all of them.
        if now_ns <= self.checked_ns {
            return;
        }
        self.checked_ns = now_ns;
        for (port, link) in links.iter_links_mut() {
            if link.detect_blockage(now_ns) {
                let lost = self.forwarded.iter_mut().filter(|entry| entry.port == port);
                for entry in lost {
                    if std::mem::take(&mut entry.release_ns) > now_ns {
                        push_blocked(&mut self.blocked, entry.copy.clone());
                    }
                }
            }
        }
        while self.forwarded.pop_front_if(|entry| entry.release_ns <= now_ns).is_some() {}
        for _ in 0..MAX_REROUTED_COUNT {
            let Some(copy) = self.blocked.pop_front() else { return };
            if copy.expiry_ns > now_ns
                && !self.take_shortest_path(links, now_ns, &copy)
                && let Some(nearest) = self.distances.get_next_hops(copy.header.egress).first()
            {
                let start_distance = nearest.hop_count;
                let detour =
                    Detour { start_distance, hop_limit: compute_hop_limit(start_distance) };
                self.duplicates.insert_copy(&copy.body, Some(detour));
                self.flood_copy(links, &copy, detour);
            }
        }
    }

    /// Queues `copy` on the fastest unblocked link of a shortest path. Returns `false` if there is none.
    fn take_shortest_path(
        &mut self,
        links: &mut LinkTable,
        now_ns: u64,
        copy: &SpareCopy<impl AsRef<[u8]>>,
    ) -> bool {
        let next_hops = self.distances.get_next_hops(copy.header.egress);
        let shortest = next_hops.iter().take_while(|next| next.hop_count == next_hops[0].hop_count);
        let delays_ns = shortest.filter_map(|next| {
            let link = links.get_link(next.port).filter(|link| !link.is_blocked)?;
            Some((link.estimate_copy_delay_ns(), next.port))
        });
        let Some((delay_ns, port)) = delays_ns.min() else { return false };
        let link = links.get_link_mut(port).expect("the port has a link");
        copy.push_to_link(link, None, 0);
        if self.forwarded.len() == STORED_COPY_LIMIT {
            self.forwarded.pop_front();
        }
        let release_ns = now_ns + delay_ns + link.compute_detection_time_ns();
        self.forwarded.push_back(ForwardedCopy { port, release_ns, copy: copy.to_stored() });
        true
    }

    /// Floods a copy that arrived on `detour`, which may meet a second blockage on the `nearest` link.
    fn continue_detour(
        &self,
        links: &mut LinkTable,
        mut copy: SpareCopy<&[u8]>,
        nearest: NextHop,
        mut detour: Detour,
    ) {
        if links.get_link(nearest.port).is_some_and(|link| link.is_blocked) {
            if nearest.hop_count == 1 {
                // Two links to the egress are blocked, so it has probably failed.
                copy.header.priority = CopyPriority::Other;
            } else {
                detour.hop_limit = detour.hop_limit.max(compute_hop_limit(nearest.hop_count));
            }
        }
        self.flood_copy(links, &copy, detour);
    }

    /// Queues `copy` on the best links that reach its egress within the hop limit of `detour`.
    fn flood_copy(
        &self,
        links: &mut LinkTable,
        copy: &SpareCopy<impl AsRef<[u8]>>,
        detour: Detour,
    ) {
        for &NextHop { port, hop_count } in self.distances.get_next_hops(copy.header.egress) {
            if let Some(unused_hop_count) = detour.hop_limit.checked_sub(hop_count)
                && let Some(link) = links.get_link_mut(port)
            {
                let ends_detour = hop_count <= detour.start_distance;
                let extra_hop_count = MAX_EXTRA_HOP_COUNT.saturating_sub(unused_hop_count).max(1);
                let detour = Detour { hop_limit: detour.hop_limit - 1, ..detour };
                copy.push_to_link(
                    link,
                    Some(detour),
                    if ends_detour { 0 } else { extra_hop_count },
                );
            }
        }
    }
}

/// Returns the hop limit of a detour from a relay that is `distance` hops from the egress.
fn compute_hop_limit(distance: u8) -> u8 {
    MAX_COPY_HOP_COUNT.min(distance + MAX_EXTRA_HOP_COUNT)
}

fn push_blocked(blocked: &mut VecDeque<StoredCopy>, copy: StoredCopy) {
    // As in a link's queue, half of the room is for trips.
    if blocked.len()
        < STORED_COPY_LIMIT / if copy.header.priority == CopyPriority::Other { 2 } else { 1 }
    {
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
            let header = CopyHeader { egress: RelayId(0), priority: CopyPriority::FirstTrip };
            let copy = SpareCopy { header, origin_ns: 100, expiry_ns: 138, body };
            assert_eq!(router.accept_copy(&copy), is_accepted);
        }
    }
}
