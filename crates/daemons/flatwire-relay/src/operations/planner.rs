//! Operator requests to planners.

use std::time::Duration;

use flatwire_control::messages::{PlannerReply, PlannerRequest, decode, encode};
use flatwire_control::operator::{OperatorReply, OperatorRequest};
use flatwire_management::compute_upload_timeout;
use flatwire_model::{AdminState, PlannerId};
use flatwire_node::{Query, QueryReply};
use tokio::time::Instant;
use tonic::Status;

use super::create_refusal;
use crate::driver::SharedDriver;

const MAX_ATTEMPT_COUNT: usize = 8;
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);
/// The first attempt of an upload gets this fraction of its timeout, and each later one twice as much.
const FIRST_UPLOAD_DIVISOR: u32 = 16;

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
    send_request(driver, planner, encode(request), REPLY_TIMEOUT).await
}

async fn send_request(
    driver: &SharedDriver,
    planner: Option<PlannerId>,
    body: Vec<u8>,
    timeout: Duration,
) -> Result<OperatorReply, Option<PlannerId>> {
    let timeout_ns = timeout.as_nanos() as u64;
    let query = Query::Planner { planner, request: PlannerRequest::Operator(body), timeout_ns };
    match driver.run_query(query).await {
        Ok(QueryReply::Planner(PlannerReply::Operator(body))) => decode(&body).ok_or(None),
        Ok(QueryReply::Planner(PlannerReply::NotLeader { leader })) => Err(leader),
        _ => Err(None),
    }
}

/// Like [`call_leader`], but a large `request` fails as soon as a small one if there is no leader.
pub(crate) async fn upload_to_leader(
    driver: &SharedDriver,
    request: &OperatorRequest,
) -> Result<OperatorReply, Status> {
    if !compute_upload_timeout(encode(request).len()).is_zero() {
        call_leader(driver, &OperatorRequest::GetCurrentNetwork).await?;
    }
    call_leader(driver, request).await
}

/// Sends the idempotent `request` to the leader, with retries. A refusal is an error.
pub(crate) async fn call_leader(
    driver: &SharedDriver,
    request: &OperatorRequest,
) -> Result<OperatorReply, Status> {
    let (mut planner, body) = (None, encode(request));
    let upload_timeout = compute_upload_timeout(body.len());
    let upload_deadline = Instant::now() + upload_timeout;
    for attempt_index in 0..MAX_ATTEMPT_COUNT {
        let transfer_timeout = (upload_timeout / FIRST_UPLOAD_DIVISOR * (1 << attempt_index))
            .min(upload_deadline - Instant::now());
        let timeout = REPLY_TIMEOUT + transfer_timeout;
        planner = match send_request(driver, planner, body.clone(), timeout).await {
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
