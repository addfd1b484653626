//! The operator's commands for a network update.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use flatwire_config::SignedNetwork;
use flatwire_control::operator::{
    OperatorReply, OperatorRequest, compress_network, list_isolated_relays,
};
use flatwire_management::{UpdateProgress, describe_changes};
use flatwire_model::{AdminState, Network, PlannerId, RelayId};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::sync::watch;
use tokio::time::Instant;
use tonic::Status;

use super::liveness::query_running_relay;
use super::operator_access::{check_operator_access, query_planner_access};
use super::planner::{call_leader, call_planner, upload_to_leader};
use super::releases::{check_cluster_version, check_planner_releases};
use super::rollout::{MAX_CONCURRENT_QUERY_COUNT, survey_relays};
use super::{NetworkArchive, NetworkId, create_refusal};
use crate::driver::SharedDriver;
use crate::event_log::EventKind;
use crate::management::peer::PeerRequest;
use crate::management::run_blocking;

const MAX_RECORDED_CHANGE_COUNT: usize = 256;
/// A link that the previous version has added may take this long to enter service.
const LINK_START_TIMEOUT: Duration = Duration::from_secs(2);
const LINK_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Has the leader commit the network in `compressed`.
pub(crate) async fn publish_network(
    driver: &SharedDriver,
    operator: &str,
    compressed: Vec<u8>,
    is_forced: bool,
) -> Result<(), Status> {
    let (network, signed_network) = parse_archive(driver, compressed).await?;
    record_changes(driver, operator, network.clone()).await?;
    let operator = format!("{operator} at {}", driver.lock().updates.config.node.name);
    let request =
        OperatorRequest::StageNetwork { signed_network, operator: operator.clone(), is_forced };
    if is_forced {
        let committed = driver.lock().updates.subscribe_to_committed();
        tokio::spawn(record_forced_version(
            driver.clone(),
            committed,
            network.clone(),
            operator.clone(),
        ));
    }
    let result = submit_network(driver, &network, is_forced, &request).await;
    let outcome = result.as_ref().map_or_else(Status::message, |()| "committed");
    tracing::info!(operator, version = network.version, is_forced, outcome, "publish command");
    result
}

/// Records how `network` differs from the version in effect. The command's last row has its result.
async fn record_changes(
    driver: &SharedDriver,
    operator: &str,
    network: Arc<Network>,
) -> Result<(), Status> {
    let (current, version) = (driver.lock().core.get_network().clone(), network.version);
    let mut changes = run_blocking(move || Ok(describe_changes(&current, &network))).await?;
    if changes.is_empty() {
        changes.push("no change".into());
    } else if changes.len() > MAX_RECORDED_CHANGE_COUNT {
        let other_count = changes.drain(MAX_RECORDED_CHANGE_COUNT..).count();
        changes.push(format!("{other_count} more changes"));
    }
    for change in changes {
        let detail = format!("publish by {operator:?}: version {version}: {change}");
        driver.lock().recorder.record_change(EventKind::OperatorCommand, &detail);
    }
    Ok(())
}

/// Returns the answer that [`publish_network`] would, and changes nothing.
pub(crate) async fn check_network(
    driver: &SharedDriver,
    compressed: Vec<u8>,
    is_forced: bool,
) -> Result<(), Status> {
    let (network, signed_network) = parse_archive(driver, compressed).await?;
    let request = OperatorRequest::CheckNetwork { signed_network, is_forced };
    submit_network(driver, &network, is_forced, &request).await
}

/// Returns the network in `compressed`, and its archive for the leader, which omits the circuits that
/// this relay's committed version already has.
async fn parse_archive(
    driver: &SharedDriver,
    compressed: Vec<u8>,
) -> Result<(Arc<Network>, Vec<u8>), Status> {
    let committed = driver.lock().updates.subscribe_to_committed().borrow().clone();
    let known = driver.lock().core.get_network().circuits.clone();
    run_blocking(move || {
        let next = NetworkArchive::extract_network(&compressed, &known)?;
        let committed = committed.map(|committed| committed.get_network().circuits.clone());
        let changes = next.to_changes_from(&committed.unwrap_or_default());
        Ok((next.get_network().clone(), compress_network(&changes)))
    })
    .await
}

async fn submit_network(
    driver: &SharedDriver,
    network: &Network,
    is_forced: bool,
    request: &OperatorRequest,
) -> Result<(), Status> {
    if !is_forced {
        check_replaced_keys(driver, network).await?;
        check_pre_shared_keys(driver, network).await?;
        check_update_paths(driver, network).await?;
    }
    check_planner_keys(driver, network).await?;
    check_operator_access(driver, network, is_forced).await?;
    check_cluster_version(driver, network, is_forced).await?;
    check_planner_releases(driver).await?;
    upload_to_leader(driver, request).await.map(drop)
}

/// Refuses a version that ends every working path between the planners and a running relay.
async fn check_update_paths(driver: &SharedDriver, next: &Network) -> Result<(), Status> {
    let current = driver.lock().core.get_network().clone();
    let deadline = Instant::now() + LINK_START_TIMEOUT;
    let isolated = loop {
        let down_links = driver.lock().core.get_down_links().clone();
        let isolated = list_isolated_relays(&current, next, &down_links);
        if isolated.is_empty() || down_links.is_empty() || Instant::now() >= deadline {
            break isolated;
        }
        tokio::time::sleep(LINK_POLL_INTERVAL).await;
    };
    let isolated = isolated.into_iter().map(|id| (id, next.get_relay(id)));
    let checks = isolated.map(|(id, relay)| async move {
        let request = PeerRequest::CommittedNetwork;
        match query_running_relay::<Option<NetworkId>>(driver, id, &request).await? {
            Some(_) => Err(create_refusal(format!(
                "the version cannot reach relay {:?}, since it removes or readdresses a link, or ends a relay's transit, on every path in service to it; change one path per version, or use --force and copy the result of `flatwire fetch` to the relay",
                relay.name
            ))),
            None => Ok(()),
        }
    });
    try_join_all(Vec::from_iter(checks)).await.map(drop)
}

/// Refuses a version that would lock out a running planner, which the leader counts as a voter.
async fn check_planner_keys(driver: &SharedDriver, next: &Network) -> Result<(), Status> {
    let current = driver.lock().core.get_network().clone();
    let planners = current.planners.iter().zip(&next.planners).enumerate();
    let replaced = planners.filter(|(_, (old, new))| {
        old.public_key != new.public_key && new.state != AdminState::Removed
    });
    let current = &current;
    let checks = replaced.map(|(index, (_, new))| async move {
        let (id, request) = (PlannerId::from_index(index), OperatorRequest::CheckKey(new.public_key));
        match call_planner(driver, Some(id), &request).await {
            Err(_) if query_planner_access(driver, current, id).await?.is_some() => Err(create_refusal(format!(
                "planner {:?} is connected, but has not confirmed that it has the private key for {}; repeat the command, or stop it",
                new.name, new.public_key
            ))),
            Ok(OperatorReply::Refused(_)) => Err(create_refusal(format!(
                "planner {:?} is running and lacks the private key for {}; stop or remove it to revoke its present key",
                new.name, new.public_key
            ))),
            _ => Ok(()),
        }
    });
    try_join_all(Vec::from_iter(checks)).await.map(drop)
}

/// Records the flows that `network` closes, once it is committed. That can be after the command has
/// timed out, and happens once however often the command is given.
async fn record_forced_version(
    driver: SharedDriver,
    mut committed: watch::Receiver<Option<SignedNetwork>>,
    network: Arc<Network>,
    operator: String,
) {
    static RECORDED_VERSION: AtomicU64 = AtomicU64::new(0);
    let version = network.version;
    let is_reached = |signed: &Option<SignedNetwork>| {
        signed.as_ref().is_some_and(|signed| signed.get_network().version >= version)
    };
    if is_reached(&committed.borrow()) {
        return;
    }
    let signed = committed.wait_for(is_reached).await.ok().and_then(|signed| signed.clone());
    if signed.is_some_and(|signed| *signed.get_network() == network)
        && RECORDED_VERSION.swap(version, Ordering::Relaxed) != version
    {
        record_closed_flows(&driver, version, &operator).await;
    }
}

async fn record_closed_flows(driver: &SharedDriver, version: u64, operator: &str) {
    let names = match call_leader(driver, &OperatorRequest::ListClosedFlows).await {
        Ok(OperatorReply::Flows { names, .. }) => names,
        _ => vec!["unknown flows (the leader did not list them)".to_owned()],
    };
    for name in names {
        let detail = format!("{name}: version {version}, forced by {operator}");
        driver.lock().recorder.record_change(EventKind::ForcedClose, &detail);
        tokio::task::coop::consume_budget().await;
    }
}

/// Refuses a version that would lock out a running relay, which lacks the key listed for it.
async fn check_replaced_keys(driver: &SharedDriver, next: &Network) -> Result<(), Status> {
    let current = driver.lock().core.get_network().clone();
    let mut checks = Vec::new();
    for (index, (old, new)) in current.relays.iter().zip(&next.relays).enumerate() {
        if old.public_key == new.public_key || new.state == AdminState::Removed {
            continue;
        }
        checks.push(async move {
            let (relay, request) = (RelayId::from_index(index), PeerRequest::HasKey(new.public_key));
            match query_running_relay(driver, relay, &request).await? {
                Some(false) => Err(create_refusal(format!(
                    "relay {:?} is running and lacks the private key for {}; use --force to revoke its present key",
                    new.name, new.public_key
                ))),
                _ => Ok(()),
            }
        });
    }
    try_join_all(checks).await.map(drop)
}

/// Refuses a version that takes a link's pre-shared key, or gives it one which a running relay at its end lacks.
async fn check_pre_shared_keys(driver: &SharedDriver, next: &Network) -> Result<(), Status> {
    let current = driver.lock().core.get_network().clone();
    let mut checks = Vec::new();
    for (index, link) in next.links.iter().enumerate() {
        let listed_id = current.links.get(index).and_then(|old| old.pre_shared_key);
        if listed_id.is_some()
            && link.pre_shared_key.is_none()
            && ![link.state, current.links[index].state].contains(&AdminState::Removed)
        {
            let [a, b] = link.relays.map(|relay| &next.get_relay(relay).name);
            return Err(create_refusal(format!(
                "the version removes the pre-shared key of link {a}>{b}; restore its pre_shared_key in links.csv, or use --force to remove it"
            )));
        }
        let new_id = link
            .pre_shared_key
            .filter(|&id| Some(id) != listed_id && link.state != AdminState::Removed);
        let Some(id) = new_id else { continue };
        for relay in link.relays.into_iter().filter(|relay| relay.to_index() < current.relays.len())
        {
            checks.push(async move {
                let [a, b] = link.relays.map(|relay| &next.get_relay(relay).name);
                let request = PeerRequest::HasPreSharedKey(id, [a.clone(), b.clone()]);
                match query_running_relay(driver, relay, &request).await? {
                    Some(false) => Err(create_refusal(format!(
                        "relay {:?} is running and lacks the pre-shared key {id} for link {a}>{b}; copy the *.psk file into its key_directory",
                        next.get_relay(relay).name
                    ))),
                    _ => Ok(()),
                }
            });
        }
    }
    stream::iter(checks).buffer_unordered(MAX_CONCURRENT_QUERY_COUNT).try_collect().await
}

/// Queries the leader and every relay.
pub(crate) async fn get_update_progress(driver: &SharedDriver) -> Result<UpdateProgress, Status> {
    let network = call_leader(driver, &OperatorRequest::GetCurrentNetwork).await?;
    let flows = call_leader(driver, &OperatorRequest::ListFlowsToDrain).await?;
    let (
        OperatorReply::Network { version, rank, is_transitional },
        OperatorReply::Flows { flow_count, names },
    ) = (network, flows)
    else {
        return Err(create_refusal("the leader sent an unsupported reply"));
    };
    let survey = survey_relays(driver, rank, version).await;
    let network = driver.lock().core.get_network().clone();
    let list_names = |mut relays: Vec<RelayId>| {
        relays.sort_unstable();
        relays.into_iter().map(|relay| network.get_relay(relay).name.clone()).collect()
    };
    Ok(UpdateProgress {
        version,
        is_transitional,
        outdated_relays: list_names(survey.outdated),
        unreachable_relays: list_names(survey.unreachable),
        undrained_flow_count: flow_count,
        undrained_flows: names,
    })
}
