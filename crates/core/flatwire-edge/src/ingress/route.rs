//! The routes that start at this relay: path selection, fragmentation and spacing.

use std::ops::Range;

use arrayvec::ArrayVec;
use flatwire_flow::Bytes;
use flatwire_flow::api::Message;
use flatwire_model::envelope::compute_fragment_payload_bytes;
use flatwire_model::{
    FlowId, Grant, HopEntry, MAX_HOP_COUNT, Network, OutboundRecord, Path, RelayId, Route,
};
use smallvec::SmallVec;

use super::summary::{GrantSummary, iter_local_routes};
use crate::EdgeOutput;
use crate::context::Context;
use crate::envelope::{Fragment, PredecessorCode, RecordKind};

/// A fragment on a path without hops, which needs no sealing.
pub(crate) struct LocalFragment {
    pub flow: FlowId,
    pub origin_ns: u64,
    pub fragment: Fragment,
    pub payload: Bytes,
}

struct PathState {
    /// `None` while the network description lacks a link of the path.
    hop_entries: Option<ArrayVec<HopEntry, MAX_HOP_COUNT>>,
    /// The earliest nominal start of the next record.
    next_start_ns: u64,
    spacing_ns: u64,
}

/// The sending state of `grant.legs[leg_index].routes[route_index]`.
pub(super) struct LocalRoute {
    pub leg_index: usize,
    route_index: usize,
    pub egress: RelayId,
    /// Whether the destination's other home has been in service since this route last became usable.
    /// If not, an advertisement of `egress` may still be in flight.
    pub has_seen_other_home: bool,
    /// The path that carries the next message.
    path_index: usize,
    paths: SmallVec<[PathState; 1]>,
}

impl LocalRoute {
    /// Creates the state of each route of `grant` that starts at this relay.
    pub(crate) fn build_all(context: &Context, grant: &Grant) -> Vec<Self> {
        let build_path = |path: &Path| PathState {
            hop_entries: build_hop_entries(&context.network, path),
            next_start_ns: 0,
            spacing_ns: path.spacing_ns,
        };
        let mut routes: Vec<_> = iter_local_routes(context.relay, grant)
            .map(|(leg_index, route_index, route)| Self {
                leg_index,
                route_index,
                egress: route.egress,
                has_seen_other_home: false,
                path_index: 0,
                paths: route.paths.iter().map(build_path).collect(),
            })
            .collect();
        routes.shrink_to_fit();
        routes
    }

    pub(crate) fn get_route<'a>(&self, grant: &'a Grant) -> &'a Route {
        &grant.legs[self.leg_index].routes[self.route_index]
    }

    /// Continues the spacing and round robin of the paths that `previous` also had.
    pub(crate) fn inherit_state(&mut self, grant: &Grant, previous: &Self, previous_grant: &Grant) {
        let (route, previous_route) = (self.get_route(grant), previous.get_route(previous_grant));
        if self.leg_index != previous.leg_index {
            return;
        }
        self.has_seen_other_home |= self.egress == previous.egress && previous.has_seen_other_home;
        if route.paths.len() == previous_route.paths.len()
            && route.paths.iter().any(|path| previous_route.paths.contains(path))
        {
            self.path_index = previous.path_index;
        }
        for (path, state) in route.paths.iter().zip(&mut self.paths) {
            if let Some(index) =
                previous_route.paths.iter().position(|previous_path| previous_path == path)
            {
                state.next_start_ns = previous.paths[index].next_start_ns;
            }
        }
    }

    /// Returns whether this route justifies accepting the next message. A split route does not when
    /// it is a failed path's turn. A route that is wholly out of service does, because link state
    /// has hysteresis and the record may still arrive.
    pub(crate) fn can_carry_message(&self, context: &Context, grant: &Grant) -> bool {
        let is_usable = |paths: &[Path]| {
            context.is_path_in_service(&paths[self.path_index])
                || !paths.iter().any(|path| context.is_path_in_service(path))
        };
        self.paths[self.path_index].hop_entries.is_some()
            && (self.paths.len() == 1 || is_usable(&self.get_route(grant).paths))
    }

    /// Updates `has_seen_other_home` from the link state.
    pub(crate) fn observe_other_home(&mut self, context: &Context, grant: &Grant) {
        let mut homes = context.get_home_relays(grant.legs[self.leg_index].destination).iter();
        self.has_seen_other_home = context.has_key(self.egress)
            && context.is_route_up(grant.flow, self.get_route(grant))
            && (self.has_seen_other_home
                || homes.all(|&home| home == self.egress || context.has_link_in_service(home)));
    }

    pub(crate) fn advance_path(&mut self) {
        self.path_index = (self.path_index + 1) % self.paths.len();
    }

    /// Sends `message` on the current path with nominal starts from `arrival_ns` on. Returns `None`
    /// if the egress cannot get the whole message from this route. The records are held until `release_ns`.
    pub(crate) fn send_message(
        &mut self,
        context: &mut Context,
        grant: &GrantSummary,
        message: &Message,
        arrival_ns: u64,
        release_ns: Option<u64>,
        local_fragments: &mut Vec<LocalFragment>,
    ) -> Option<()> {
        let state = &mut self.paths[self.path_index];
        let path = state.hop_entries.as_ref()?;
        let &Message { flow, origin_ns, ref payload, .. } = message;
        for (fragment, range) in iter_fragments(grant, self.leg_index, message) {
            if path.is_empty() {
                local_fragments.push(LocalFragment {
                    flow,
                    origin_ns,
                    fragment,
                    payload: payload.slice(range),
                });
                continue;
            }
            let body = context.keys.seal(
                self.egress,
                RecordKind::Booked,
                (flow, grant.identity),
                fragment,
                &payload[range],
            )?;
            let nominal_start_ns = arrival_ns.max(state.next_start_ns);
            state.next_start_ns = nominal_start_ns + state.spacing_ns;
            let record = OutboundRecord::Guaranteed {
                path: path.clone(),
                origin_ns,
                included_pause_ns: context.clock_pauses.get_total_ns(),
                nominal_start_ns,
                body,
            };
            match release_ns {
                Some(release_ns) => {
                    context.held_records.entry(release_ns).or_default().push(record)
                }
                None => context.outputs.push_back(EdgeOutput::Record(record)),
            }
        }
        Some(())
    }
}

/// Iterates over the fragments of `message` on one leg, each with its range of the payload.
pub(super) fn iter_fragments(
    grant: &GrantSummary,
    leg_index: usize,
    message: &Message,
) -> impl Iterator<Item = (Fragment, Range<usize>)> {
    let fragment_bytes = compute_fragment_payload_bytes(grant.max_message_bytes);
    let payload_bytes = message.payload.len();
    (0..payload_bytes.div_ceil(fragment_bytes).max(1)).map(move |index| {
        let range = index * fragment_bytes..payload_bytes.min((index + 1) * fragment_bytes);
        let fragment = Fragment {
            leg_index: leg_index as u8,
            sequence: message.sequence,
            predecessor: PredecessorCode::new(
                message.predecessor_distance,
                message.predecessor_gap_ns,
            ),
            index: index as u8,
            is_last: range.end == payload_bytes,
            is_exclusive: message.find_named_home(leg_index as u8).is_some(),
            timestamp: message
                .timestamp
                .filter(|_| Some(payload_bytes) <= grant.max_timestamped_bytes),
        };
        (fragment, range)
    })
}

fn build_hop_entries(network: &Network, path: &Path) -> Option<ArrayVec<HopEntry, MAX_HOP_COUNT>> {
    let is_known =
        path.hops.iter().all(|hop| hop.direction.to_link().to_index() < network.links.len());
    let entries = path
        .hops
        .iter()
        .map(|hop| HopEntry { port: network.get_port(hop.direction), budget: hop.budget });
    (is_known && path.hops.len() <= MAX_HOP_COUNT).then(|| entries.collect())
}
