//! Operator requests to planners.

use std::time::Duration;

use flatwire_control::messages::{PlannerReply, PlannerRequest, decode, encode};
use flatwire_control::operator::{OperatorReply, OperatorRequest};
use flatwire_model::{AdminState, NS_PER_S, PlannerId};
use flatwire_node::{Query, QueryReply};
use tonic::Status;

use super::create_refusal;
use crate::driver::SharedDriver;

const MAX_ATTEMPT_COUNT: usize = 8;
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// A request times out after 2 s, plus its transfer time at this rate.
const MIN_BYTES_PER_SECOND: u64 = 20_000;

/// Lists the planners that reach the network through this relay.
pub(crate) fn list_local_planners(driver: &SharedDriver) -> Vec<PlannerId> {
    let core = &driver.lock().core;
    let planners = core.get_network().planners.iter().enumerate();
    planners
        .filter(|(_, planner)| {
            planner.relay == core.get_relay_id() && planner.state != AdminState::Removed
        })
        .map(|(index, _)| PlannerId::from_index(index))
        .collect()
}

/// Sends `request` once. The error is the leader to which the planner redirects, if any.
pub(crate) async fn call_planner(
    driver: &SharedDriver,
    planner: Option<PlannerId>,
    request: &OperatorRequest,
) -> Result<OperatorReply, Option<PlannerId>> {
    let body = encode(request);
    let timeout_ns = (2 + body.len() as u64 / MIN_BYTES_PER_SECOND) * NS_PER_S;
    let query = Query::Planner { planner, request: PlannerRequest::Operator(body), timeout_ns };
    match driver.run_query(query).await {
        Ok(QueryReply::Planner(PlannerReply::Operator(body))) => decode(&body).ok_or(None),
        Ok(QueryReply::Planner(PlannerReply::NotLeader { leader })) => Err(leader),
        _ => Err(None),
    }
}

/// Sends the idempotent `request` to the leader, with retries. A refusal is an error.
pub(crate) async fn call_leader(
    driver: &SharedDriver,
    request: &OperatorRequest,
) -> Result<OperatorReply, Status> {
    let mut planner = None;
    for _ in 0..MAX_ATTEMPT_COUNT {
        planner = match call_planner(driver, planner, request).await {
            Ok(OperatorReply::Refused(reason)) => return Err(create_refusal(reason)),
            Ok(reply) => return Ok(reply),
            Err(redirect) => redirect,
        };
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
    Err(create_refusal(
        "no planner leader answered; the command may still take effect and is safe to repeat",
    ))
}
