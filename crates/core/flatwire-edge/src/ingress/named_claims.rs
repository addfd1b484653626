//! A name has one sender and one order, whichever of its flows carry the messages.
//!
//! Several flows of a name coexist while a circuit replaces another flow, and while the messages of a
//! closed flow may still arrive. A claim on one of them therefore competes with, and waits for, the
//! claims on all of them.

use flatwire_flow::api::SessionRank;
use flatwire_model::{EndpointId, FlowId, Grant};

use super::claim::Claim;
use super::{ClaimKey, Ingress};
use crate::age_error::compute_age_error_ns;
use crate::context::Context;

impl Ingress {
    /// Iterates over the claims on the flows of `source` with this `name`, installed or not.
    pub(super) fn iter_named_claims(
        &self,
        source: EndpointId,
        name: &str,
    ) -> impl Iterator<Item = (ClaimKey, &Claim)> {
        let create_key = |flow| (source, name.to_owned(), FlowId(flow));
        let keys = self.claim_names.range(create_key(0)..=create_key(u64::MAX));
        keys.map(move |&(_, _, flow)| ((flow, source), &*self.claims[&(flow, source)]))
    }

    /// Iterates over the claims that compete with the session of `rank` on the flow of `key`: those of
    /// other sessions on that flow and, unless either flow is closed, on another flow with its `name`.
    pub(super) fn iter_rivals(
        &self,
        key: ClaimKey,
        name: Option<&str>,
        rank: SessionRank,
    ) -> impl Iterator<Item = (ClaimKey, &Claim)> {
        let is_closed =
            |key| self.get_owned_flow(key).is_some_and(|flow| flow.deletion_ns.is_some());
        let named = name.filter(|_| !is_closed(key)).into_iter();
        let named = named.flat_map(move |name| self.iter_named_claims(key.1, name));
        let others = named.filter(move |&(other, _)| other != key && !is_closed(other));
        let own = self.claims.get(&key).map(|claim| (key, &**claim));
        own.into_iter().chain(others).filter(move |(_, claim)| claim.rank.session != rank.session)
    }

    /// Returns the time from which a message of the session of `claim`, which is not inserted yet, is
    /// ordered after all that this relay has accepted under its name.
    pub(super) fn compute_drained_ns(
        &self,
        context: &Context,
        key: ClaimKey,
        claim: &Claim,
    ) -> u64 {
        let others = claim.name.iter().flat_map(|name| self.iter_named_claims(key.1, name));
        let others = others.map(|(key, other)| (key, other.compute_drained_ns()));
        let (mut drained_ns, mut error_ns) = (0, 0);
        for (key, claim_drained_ns) in others.chain([(key, claim.drained_ns)]) {
            drained_ns = drained_ns.max(claim_drained_ns);
            // A receiver fails a message that looks older than an earlier session's last delivery.
            let legs = self.get_owned_flow(key).into_iter().flat_map(|flow| &flow.grant.legs);
            error_ns = legs
                .map(|leg| compute_age_error_ns(&context.network, leg))
                .fold(error_ns, u64::max);
        }
        let restart_drained_ns = self.get_owned_flow(key).map_or(0, |flow| flow.drained_ns);
        restart_drained_ns.max(if drained_ns > 0 { drained_ns + error_ns } else { 0 })
    }

    /// Returns the largest bound of the other flows with this `name` that the other home may have served.
    pub(super) fn find_predecessor_bound_ns(
        &self,
        context: &Context,
        key: ClaimKey,
        name: &str,
    ) -> u64 {
        // A restarted relay runs version 1 of a circuit, whatever routes it has had since.
        let is_shared = |grant: &&Grant| {
            grant.flow.is_circuit()
                || grant.version > 1
                || grant.iter_routes().any(|route| route.ingress != context.relay)
        };
        let others = self.iter_named_flows(key.1, name).filter(|&flow| flow != key.0);
        let grants = others.filter_map(|flow| self.get_grant(flow)).filter(is_shared);
        grants.map(|grant| grant.bound_ns).max().unwrap_or(0)
    }

    /// Returns the distance from `sequence` to the last unexpired message that the session of `key`
    /// has sent on any flow of its name.
    pub(super) fn compute_predecessor_distance(
        &self,
        now_ns: u64,
        key: ClaimKey,
        sequence: u64,
    ) -> Option<u8> {
        let claim = self.claims.get(&key)?;
        let name = claim.name.as_deref().filter(|_| !claim.has_messages());
        let named = name.into_iter().flat_map(|name| self.iter_named_claims(key.1, name));
        let claims = named.map(|(_, other)| other).chain([&**claim]);
        let own = claims.filter(|other| other.rank.session == claim.rank.session);
        own.filter_map(|own| own.compute_predecessor_distance(now_ns, sequence)).min()
    }
}
