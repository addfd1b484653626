//! The methods of [`Ingress`] that serve senders.

use flatwire_flow::PREFETCH_BATCH_SIZE;
use flatwire_flow::api::{Message, Rejection, RelayEvent, SessionRank, Verdict};
use flatwire_model::{EndpointId, FlowId, NS_PER_MS, RelayId};

use super::Ingress;
use super::claim::Claim;
use super::egress_leases::{find_lease_peer, get_boot_restriction_end_ns};
use crate::age_error::compute_age_error_ns;
use crate::context::{Client, Context};
use crate::identity::FlowIdentity;
use crate::receipt::Receipt;

/// Most flows that one connection may claim.
const MAX_CLAIM_COUNT: usize = 131_072;

/// Most by which an origin may follow the relay's time. A sender states a lower bound, so this covers
/// only clocks that exceed their drift limit, by up to 0.5% of a ping interval.
const MAX_ORIGIN_LEAD_NS: u64 = 3 * NS_PER_MS;

/// The fields of a `ClientRequest::Claim` that describe its session.
pub(crate) struct ClaimRequest {
    pub flow: FlowId,
    pub rank: SessionRank,
    pub names: Vec<String>,
    pub names_receivers: bool,
}

impl Ingress {
    /// Starts or resumes a sender session. An error ends the connection.
    pub(crate) fn handle_claim(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        client: Client,
        ClaimRequest { flow, mut rank, names, names_receivers }: ClaimRequest,
    ) -> Result<(), String> {
        let (key, connection) = ((flow, client.endpoint), client.connection);
        rank.started_ns = rank.started_ns.min(now_ns as i64);
        if self
            .connection_claims
            .get(&connection)
            .is_some_and(|flows| flows.len() >= MAX_CLAIM_COUNT)
        {
            return Err(format!(
                "the connection exceeds the limit of {MAX_CLAIM_COUNT} claimed flows"
            ));
        }
        if let Some(current) = self.claims.get(&key) {
            if current.rank.session == rank.session {
                if connection < current.latest_connection {
                    // The client has abandoned this connection.
                    return Ok(());
                }
            } else if current.rank.outranks(rank) {
                let rival = current.rank.to_rival(rank);
                context.send_event(connection, RelayEvent::SenderFenced { flow, rival });
                return Ok(());
            }
        }
        if let Some(rival) = self.fence_named_sessions(context, client, flow, rank) {
            context.send_event(
                connection,
                RelayEvent::SenderFenced { flow, rival: rival.to_rival(rank) },
            );
            return Ok(());
        }
        let mut claim =
            self.take_claim(key).unwrap_or_else(|| Box::new(Claim::new(rank, connection, 0)));
        if claim.rank.session != rank.session {
            if let Some(previous) = claim.connection.filter(|previous| *previous != connection) {
                let rival = rank.to_rival(claim.rank);
                context.send_event(previous, RelayEvent::SenderFenced { flow, rival });
            }
            claim.replace_session(rank, connection);
        }
        (claim.rank.generation, claim.latest_connection) = (rank.generation, connection);
        claim.identity = (!names.is_empty())
            .then(|| FlowIdentity::new(&context.network, flow, client.endpoint, &names));
        claim.names_receivers = names_receivers;
        if !names_receivers {
            let ready_ns = get_boot_restriction_end_ns(context);
            self.timeouts.extend((ready_ns > now_ns).then_some((ready_ns, flow)));
            self.egress_leases.schedule_requests(now_ns, flow);
        }
        let (mut drained_ns, mut bucket_full_ns) = (claim.drained_ns, 0);
        if let Some(installed) = self.get_owned_flow(key) {
            // A receiver fails a message that looks older than an earlier session's last delivery.
            let legs = installed.grant.legs.iter();
            let error_ns = legs.map(|leg| compute_age_error_ns(&context.network, leg)).max();
            let error_ns = error_ns.filter(|_| drained_ns > 0).unwrap_or(0);
            drained_ns = installed.drained_ns.max(drained_ns + error_ns);
            bucket_full_ns = installed.rate_limiter.compute_full_ns(context.pause_totals);
            context.request_keys(&installed.grant);
        }
        let closed_ns =
            names.first().and_then(|name| self.find_closed_drain_ns(client.endpoint, name));
        drained_ns = drained_ns.max(closed_ns.filter(|&time_ns| time_ns > now_ns).unwrap_or(0));
        let status = self.compute_status(context, now_ns, key, &claim);
        context.send_event(connection, RelayEvent::Claimed { flow, drained_ns, bucket_full_ns });
        context.send_event(connection, RelayEvent::Status { flow, status: status.clone() });
        (claim.connection, claim.reported_status) = (Some(connection), Some(status));
        claim.repeat_verdicts(context, now_ns);
        self.claims.insert(key, claim);
        self.connection_claims.entry(connection).or_default().insert(flow);
        Ok(())
    }

    /// Returns the time after which no message of a closed online flow with this `name` can be delivered.
    fn find_closed_drain_ns(&self, source: EndpointId, name: &str) -> Option<u64> {
        let flows = self.iter_named_flows(source, name);
        let closed = flows.filter(|&id| !id.is_circuit() && !self.has_flow(id));
        closed.filter_map(|id| Some(self.claims.get(&(id, source))?.compute_drained_ns())).max()
    }

    /// Returns whether a connection other than that of `client` has claimed `flow`.
    pub(crate) fn has_other_sender(&self, client: Client, flow: FlowId) -> bool {
        let claim = self.claims.get(&(flow, client.endpoint));
        claim.and_then(|claim| claim.connection).is_some_and(|other| other != client.connection)
    }

    /// Ends status reports. Receipts still reach the connection.
    pub(crate) fn handle_release(&mut self, client: Client, flow: FlowId) {
        if let Some(claim) = self.claims.get_mut(&(flow, client.endpoint))
            && claim.connection == Some(client.connection)
        {
            claim.reported_status = None;
            if self.get_owned_flow((flow, client.endpoint)).is_none() {
                self.take_claim((flow, client.endpoint));
            }
        }
    }

    /// Keeps the claims on installed flows, so that their sessions can resume and older ones cannot.
    pub(crate) fn handle_disconnect(&mut self, client: Client) {
        for flow in self.connection_claims.remove(&client.connection).unwrap_or_default() {
            self.handle_release(client, flow);
            self.claims.entry((flow, client.endpoint)).and_modify(|claim| claim.connection = None);
        }
    }

    pub(crate) fn handle_send(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        client: Client,
        message: Message,
    ) {
        let Message { flow, sequence, .. } = message;
        if let Err(rejection) = self.accept_message(context, now_ns, client, message) {
            context.counters.rejected_message_count += 1;
            context
                .send_event(client.connection, RelayEvent::Rejected { flow, sequence, rejection });
        }
    }

    pub(crate) fn handle_receipts(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        egress: RelayId,
        receipts: &[Receipt],
    ) {
        for batch in receipts.chunks(PREFETCH_BATCH_SIZE) {
            self.prefetch_flows(batch.iter().map(|receipt| receipt.flow));
            for &receipt in batch {
                if let Some(flow) = self.flows.get_mut(&receipt.flow)
                    && let Some(claim) = self.claims.get_mut(&flow.claim_key)
                {
                    claim.handle_receipt(context, now_ns, egress, receipt);
                    flow.handle_receipt(context, egress, receipt);
                    if receipt.verdict == Verdict::Discarded {
                        self.unserved_senders.record_discard(context, now_ns, &flow.grant);
                    }
                }
            }
        }
    }

    fn accept_message(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        client: Client,
        mut message: Message,
    ) -> Result<(), Rejection> {
        let Message { flow: id, sequence, .. } = message;
        let accepted = RelayEvent::Accepted { flow: id, sequence };
        let claim = self.claims.get_mut(&(id, client.endpoint)).ok_or(Rejection::NotOpen)?;
        if claim.connection != Some(client.connection) {
            return Err(Rejection::Fenced);
        }
        if claim.last_sequence >= Some(sequence) {
            let repeat_answer = || context.send_event(client.connection, accepted);
            return claim
                .was_accepted(sequence)
                .then(repeat_answer)
                .ok_or(Rejection::OutOfSequence);
        }
        if claim.overlaps_earlier_session(sequence) {
            return Err(Rejection::OverlappingSession);
        }
        claim.last_sequence = Some(sequence);
        let flow = self.flows.get_mut(&id).filter(|flow| {
            flow.claim_key.1 == client.endpoint && flow.has_identity(claim.identity)
        });
        let flow = flow.ok_or(if context.is_registered {
            Rejection::NotOpen
        } else {
            Rejection::AwaitingPlanner
        })?;
        // The sender's clock has run while this one was stopped, so the message's age is unknown.
        if message.origin_ns > now_ns + MAX_ORIGIN_LEAD_NS {
            return Err(Rejection::Expired);
        }
        message.origin_ns = message.origin_ns.min(now_ns);
        // A sole ingress has its rejections before the sender does, and links past them.
        if message.predecessor_distance != 0 && context.get_home_relays(client.endpoint).len() == 1
        {
            message.predecessor_distance = claim.compute_predecessor_distance(now_ns, sequence);
        }
        flow.check_readiness(context, now_ns)?;
        flow.check_message(now_ns, &message)?;
        let mut rival_mask = 0;
        if let Some(peer) = find_lease_peer(context, flow, claim) {
            let (leases, is_named) = (&mut self.egress_leases, !message.receivers.is_empty());
            if std::mem::replace(&mut claim.is_last_named, is_named) != is_named {
                leases.schedule_requests(now_ns, id);
            }
            rival_mask = leases.select_egresses(context, now_ns, peer, flow, &mut message)?;
        } else if context.get_home_relays(client.endpoint).len() == 1
            && message.origin_ns >= context.boot_ns
        {
            // No other ingress, and no earlier boot of this one, has the message.
            message.receivers = flow.select_receivers();
        }
        rival_mask |= flow.compute_rival_mask(&message);
        let route_mask =
            flow.send_message(context, now_ns, &message, rival_mask, &mut self.local_fragments)?;
        context.counters.accepted_message_count += 1;
        context.send_event(client.connection, accepted);
        claim.add_message(context, now_ns, &flow.summary, sequence, route_mask, rival_mask);
        Ok(())
    }
}
