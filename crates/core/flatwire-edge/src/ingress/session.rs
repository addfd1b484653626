//! The methods of [`Ingress`] that serve senders.

use flatwire_control::messages::MAX_SOURCE_FLOW_COUNT;
use flatwire_flow::PREFETCH_BATCH_SIZE;
use flatwire_flow::api::{
    MAX_SESSION_MESSAGE_COUNT, Message, Rejection, RelayEvent, SessionRank, Verdict,
};
use flatwire_model::{FlowId, NS_PER_MS, RelayId};

use super::Ingress;
use super::claim::Claim;
use super::egress_leases::{find_lease_peer, get_boot_restriction_end_ns};
use crate::context::{Client, Context};
use crate::identity::FlowIdentity;
use crate::receipt::Receipt;

/// A connection with this many claims may claim only flows that are installed, whose number the planners
/// limit. The excess covers sessions that are moving between two flows of a name.
const MAX_CLAIM_COUNT: usize = MAX_SOURCE_FLOW_COUNT + 32_768;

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
        if self.connection_claims.get(&connection).is_some_and(|flows| {
            flows.len() >= MAX_CLAIM_COUNT
                && !flows.contains(&flow)
                && self.get_owned_flow(key).is_none()
        }) {
            return Err(format!(
                "the connection has {MAX_CLAIM_COUNT} claims, and flow {flow} is not open"
            ));
        }
        let current = self.claims.get(&key).filter(|current| current.rank.session == rank.session);
        if current.is_some_and(|current| connection < current.latest_connection) {
            // The client has abandoned this connection.
            return Ok(());
        }
        let name = names.first().or_else(|| Some(&self.get_owned_flow(key)?.grant.name)).cloned();
        // A client may have its own reasons for a session on each of two flows.
        let rivals = self.iter_rivals(key, name.as_deref(), rank);
        let rivals =
            rivals.filter(|(other, rival)| *other == key || rival.latest_connection != connection);
        let rivals =
            Vec::from_iter(rivals.map(|(key, rival)| (key, rival.rank, rival.is_running())));
        let winner = rivals.iter().find(|(_, rival, is_running)| rival.excludes(*is_running, rank));
        if let Some(&(_, rival, _)) = winner {
            context.send_event(connection, RelayEvent::SenderFenced { flow, rival });
            return Ok(());
        }
        for (other, ..) in rivals.into_iter().filter(|(other, ..)| *other != key) {
            self.fence_claim(context, other, rank, connection);
        }
        let mut claim =
            self.take_claim(key).unwrap_or_else(|| Box::new(Claim::new(rank, connection, 0)));
        if claim.rank.session != rank.session {
            if let Some(previous) = claim.connection.filter(|previous| *previous != connection) {
                context.send_event(previous, RelayEvent::SenderFenced { flow, rival: rank });
            }
            claim.replace_session(rank, connection);
        }
        (claim.rank.generation, claim.latest_connection) = (rank.generation, connection);
        claim.identity = (!names.is_empty())
            .then(|| FlowIdentity::new(&context.network, flow, client.endpoint, &names));
        (claim.name, claim.connection) = (name, Some(connection));
        claim.names_receivers = names_receivers;
        if !names_receivers {
            let ready_ns = get_boot_restriction_end_ns(context);
            self.timeouts.extend((ready_ns > now_ns).then_some((ready_ns, flow)));
            self.egress_leases.schedule_requests(now_ns, flow);
        }
        let drained_ns = self.compute_drained_ns(context, key, &claim);
        let predecessor_bound_ns = claim
            .name
            .as_ref()
            .map_or(0, |name| self.find_predecessor_bound_ns(context, key, name));
        let bucket_full_ns = self.get_owned_flow(key).map_or(0, |installed| {
            context.request_keys(&installed.grant);
            installed.rate_limiter.compute_full_ns(context.pause_totals)
        });
        let status = self.compute_status(context, now_ns, key, &claim);
        let claimed = RelayEvent::Claimed {
            flow,
            first_sequence: claim.first_sequence,
            drained_ns,
            bucket_full_ns,
            predecessor_bound_ns,
        };
        context.send_event(connection, claimed);
        // The status may be `Absent`, which ends a session that knows of no successor.
        self.report_successor(context, key, &claim);
        context.send_event(connection, RelayEvent::Status { flow, status: status.clone() });
        claim.reported_status = Some(status);
        claim.repeat_verdicts(context, now_ns);
        self.insert_claim(key, claim);
        Ok(())
    }

    /// Ends status reports. Receipts still reach the connection.
    pub(crate) fn handle_release(&mut self, client: Client, flow: FlowId) {
        if let Some(claim) = self.claims.get_mut(&(flow, client.endpoint))
            && claim.connection == Some(client.connection)
        {
            claim.reported_status = None;
            if self.get_owned_flow((flow, client.endpoint)).is_none() {
                self.take_claim((flow, client.endpoint));
            } else if let Some(flows) = self.connection_claims.get_mut(&client.connection) {
                flows.remove(&flow);
                self.released_claims.entry(client.connection).or_default().insert(flow);
            }
        }
    }

    /// Keeps the claims on installed flows, so that their sessions can resume and older ones cannot.
    pub(crate) fn handle_disconnect(&mut self, client: Client) {
        self.attach_times_ns.remove(&client.connection);
        let indices = [&mut self.connection_claims, &mut self.released_claims];
        let flows = indices.map(|index| index.remove(&client.connection));
        for flow in flows.into_iter().flatten().flatten() {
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
        let Message { flow, sequence, origin_ns, .. } = message;
        let may_be_repeated = self.may_have_lost_record(context, client, flow, origin_ns);
        let Err(rejection) = self.accept_message(context, now_ns, client, message, may_be_repeated)
        else {
            return;
        };
        context.counters.rejected_message_count += 1;
        // `Rejected` states that no copy has left. Without a receipt, `Accepted` ends as unconfirmed.
        let event = match may_be_repeated {
            true => RelayEvent::Accepted { flow, sequence },
            false => RelayEvent::Rejected { flow, sequence, rejection },
        };
        context.send_event(client.connection, event);
    }

    /// Returns whether an earlier connection may have brought a message from `origin_ns`, and a restart,
    /// a fence or a close has since deleted what this relay knew of it.
    fn may_have_lost_record(
        &self,
        context: &Context,
        client: Client,
        flow: FlowId,
        origin_ns: u64,
    ) -> bool {
        let key = (flow, client.endpoint);
        let has_record = || {
            origin_ns >= context.boot_ns
                && self.get_owned_flow(key).is_some()
                && self.claims.get(&key).is_some_and(|claim| {
                    claim.connection == Some(client.connection) && !claim.may_have_returned()
                })
        };
        self.attach_times_ns.get(&client.connection).is_some_and(|&attach_ns| origin_ns < attach_ns)
            && !has_record()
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
        may_be_repeated: bool,
    ) -> Result<(), Rejection> {
        let Message { flow: id, sequence, .. } = message;
        let accepted = RelayEvent::Accepted { flow: id, sequence };
        let key = (id, client.endpoint);
        // A sole ingress has its rejections before the sender does, and links past them.
        if message.predecessor_distance != 0 && context.get_home_relays(client.endpoint).len() == 1
        {
            message.predecessor_distance =
                self.compute_predecessor_distance(now_ns, key, sequence).unwrap_or(0);
        }
        let claim = self.claims.get_mut(&key).ok_or(Rejection::NotOpen)?;
        if claim.connection != Some(client.connection) {
            return Err(Rejection::Fenced);
        }
        if claim.last_sequence >= Some(sequence) {
            if claim.may_have_accepted(sequence) {
                context.send_event(client.connection, accepted);
                return Ok(());
            }
            // A proxy lets the later messages of a flow overtake an expired one.
            let rejection = self.flows.get(&id).map(|flow| flow.check_message(now_ns, &message));
            return Err(match rejection {
                Some(Err(Rejection::Expired)) => Rejection::Expired,
                _ => Rejection::OutOfSequence,
            });
        }
        // A receiver could take any other number for a duplicate from an earlier session.
        if sequence.wrapping_sub(claim.first_sequence) >= MAX_SESSION_MESSAGE_COUNT {
            return Err(Rejection::OutOfSequence);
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
        claim.add_message(
            context,
            now_ns,
            &flow.summary,
            sequence,
            [route_mask, rival_mask],
            may_be_repeated,
        );
        Ok(())
    }
}
