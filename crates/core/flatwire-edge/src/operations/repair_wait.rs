//! Holds back the grant of a new flow whose route has failed since the leader's answer.
//!
//! The relay cannot refuse the flow, since another process may already send on it. Its client may ask
//! the leader to withdraw it, unless this relay knows of such a process.

use flatwire_control::messages::{Operation, OperationToken, WITHDRAWAL_TIMEOUT_NS};
use flatwire_flow::api::OperationReply;
use flatwire_model::{FlowId, FlowState, NS_PER_MS, NS_PER_S};

use super::{Operations, build_granted_reply, matches_open};
use crate::context::Context;
use crate::ingress::Ingress;

/// The time after its submission until which an open waits for a repair.
const REPAIR_TIMEOUT_NS: u64 = 3 * NS_PER_S;
const CHECK_INTERVAL_NS: u64 = 10 * NS_PER_MS;

impl Operations {
    /// Answers the open `token` with `flow`, or sets a timeout that calls this again.
    pub(super) fn send_grant(
        &mut self,
        context: &mut Context,
        ingress: &Ingress,
        now_ns: u64,
        token: OperationToken,
        flow: FlowId,
    ) {
        let Some(pending) = self.pending.get_mut(&token) else { return };
        // After the reuse of an identifier, this relay may still hold the earlier flow.
        let grant = ingress.get_grant(flow).filter(|grant| matches_open(grant, &pending.operation));
        let reply =
            grant.map_or(OperationReply::Pending, |grant| build_granted_reply(context, grant));
        if matches!(&reply, OperationReply::Granted(info) if info.health.state != FlowState::Protected)
            && !pending.was_installed
            && now_ns < pending.submitted_ns + REPAIR_TIMEOUT_NS
        {
            pending.granted_flow = Some(flow);
            self.timeouts.insert((now_ns + CHECK_INTERVAL_NS, token));
        } else {
            // An abandoned attempt, which shows in the low bits of the epoch, may have installed the flow.
            let may_be_new = !pending.was_installed
                || matches!(pending.operation, Operation::Open { epoch, .. } if epoch as u32 != 0)
                    && ingress
                        .is_installed_since(flow, now_ns.saturating_sub(WITHDRAWAL_TIMEOUT_NS));
            // The leader does not learn of an attach.
            let is_withdrawable =
                may_be_new && !flow.is_circuit() && !ingress.has_other_sender(pending.client, flow);
            let reply = match reply {
                OperationReply::Granted(info) if is_withdrawable => {
                    OperationReply::Withdrawable(info)
                }
                reply => reply,
            };
            self.send_reply(context, token, reply);
        }
    }
}
