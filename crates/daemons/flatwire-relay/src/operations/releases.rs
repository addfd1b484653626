//! The releases of other nodes, and the check that precedes a higher cluster version.

use std::collections::BTreeSet;
use std::time::Duration;

use flatwire_control::operator::{OperatorReply, OperatorRequest};
use flatwire_model::{
    AdminState, ClusterVersion, EndpointId, NS_PER_S, Network, PlannerId, RelayId, Release,
};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use tonic::Status;

use super::create_refusal;
use super::planner::call_planner;
use super::rollout::MAX_CONCURRENT_QUERY_COUNT;
use crate::driver::SharedDriver;
use crate::management::peer::{PeerRequest, query_relay, send_peer_request};

const QUERY_TIMEOUT_NS: u64 = 2 * NS_PER_S;
/// How long a reply may arrive after that to a later request.
const REORDER_TIMEOUT: Duration = Duration::from_millis(500);
/// Most nodes that a refusal names.
const MAX_LISTED_NODE_COUNT: usize = 10;

/// The only release that takes part in a network and does not report itself.
fn create_ungated_release() -> Release {
    Release {
        name: "0.10.0".to_owned(),
        oldest_cluster_version: ClusterVersion::V1,
        latest_cluster_version: ClusterVersion::V1,
    }
}

pub(crate) async fn query_relay_release(
    driver: &SharedDriver,
    relay: RelayId,
) -> Result<Release, Status> {
    let (body, _) =
        send_peer_request(driver, relay, &PeerRequest::Release, QUERY_TIMEOUT_NS).await?;
    match body.is_empty() {
        true => Ok(create_ungated_release()),
        false => postcard::from_bytes(&body).map_err(create_refusal),
    }
}

pub(crate) async fn query_planner_release(
    driver: &SharedDriver,
    planner: PlannerId,
) -> Result<Release, Status> {
    // Release 0.10.0 drops the first request, and answers the one behind it.
    let detect_ungated = async {
        call_planner(driver, Some(planner), &OperatorRequest::GetNetwork).await.ok()?;
        tokio::time::sleep(REORDER_TIMEOUT).await;
        Some(create_ungated_release())
    };
    tokio::select! {
        biased;
        Ok(OperatorReply::Release(release)) = call_planner(driver, Some(planner), &OperatorRequest::GetRelease) => Ok(release),
        Some(release) = detect_ungated => Ok(release),
        else => Err(create_refusal("the planner does not answer")),
    }
}

/// Refuses a version at cluster version 1 while the planners' releases differ. Each replica then tests the
/// version itself, and one that decides otherwise than the leader discards its ledger.
pub(crate) async fn check_planner_releases(driver: &SharedDriver) -> Result<(), Status> {
    let network = driver.lock().core.get_network().clone();
    if network.cluster_version > ClusterVersion::V1 {
        return Ok(());
    }
    let planners = network.planners.iter().enumerate();
    let planners = planners.filter(|(_, planner)| planner.state != AdminState::Removed);
    let queries =
        planners.map(|(index, _)| query_planner_release(driver, PlannerId::from_index(index)));
    check_equal_releases(join_all(Vec::from_iter(queries)).await.into_iter().flatten())
}

fn check_equal_releases(releases: impl IntoIterator<Item = Release>) -> Result<(), Status> {
    let names = BTreeSet::from_iter(releases.into_iter().map(|release| release.name));
    if names.len() > 1 {
        return Err(create_refusal(format!(
            "the planners run the releases {names:?}, which may decide differently at cluster_version 1; upgrade all planners first"
        )));
    }
    Ok(())
}

/// Refuses a version that raises the cluster version, unless every node and gateway that stays in the network supports
/// that. With `is_forced`, a relay need not answer: if it lacks support, no neighbor links to it afterwards.
pub(crate) async fn check_cluster_version(
    driver: &SharedDriver,
    next: &Network,
    is_forced: bool,
) -> Result<(), Status> {
    let (current, version) = (driver.lock().core.get_network().clone(), next.cluster_version);
    if version <= current.cluster_version {
        return Ok(());
    }
    let describe_obstacle = |release: Result<Release, Status>, may_be_silent: bool| match release {
        Ok(release) => (!release.supports_version(version)).then(|| format!("runs {release}")),
        Err(_) => (!may_be_silent).then(|| "does not answer".to_owned()),
    };
    let mut obstacles = Vec::new();
    // A planner that the version removes still applies it.
    for (index, planner) in current.planners.iter().enumerate() {
        if planner.state != AdminState::Removed {
            let release = query_planner_release(driver, PlannerId::from_index(index)).await;
            let obstacle = describe_obstacle(release, false);
            obstacles.extend(obstacle.map(|cause| format!("planner {:?} {cause}", planner.name)));
        }
    }
    let relays = current.relays.iter().zip(&next.relays).enumerate();
    let relays =
        relays.filter(|(_, (old, new))| ![old.state, new.state].contains(&AdminState::Removed));
    let queries = relays.map(|(index, (relay, _))| async move {
        let (id, request) = (RelayId::from_index(index), PeerRequest::OutdatedGateways(version));
        let release = query_relay_release(driver, id).await;
        let gateways = match release {
            Ok(_) => {
                query_relay::<Vec<EndpointId>>(driver, id, &request, QUERY_TIMEOUT_NS).await.ok()
            }
            Err(_) => None,
        };
        let cause = describe_obstacle(release, is_forced).or_else(|| {
            (gateways.is_none() && !is_forced).then(|| "does not report its gateways".to_owned())
        });
        let gateways =
            gateways.into_iter().flatten().filter_map(|id| next.endpoints.get(id.to_index()));
        let gateways = gateways
            .map(|endpoint| format!("a gateway of {:?} runs an earlier release", endpoint.name));
        Vec::from_iter(
            cause
                .map(|cause| format!("relay {:?} {cause}", relay.name))
                .into_iter()
                .chain(gateways),
        )
    });
    let results = stream::iter(Vec::from_iter(queries)).buffered(MAX_CONCURRENT_QUERY_COUNT);
    // Both homes report a gateway.
    obstacles.extend(results.concat().await.into_iter().collect::<BTreeSet<_>>());
    let obstacle_count = obstacles.len();
    if obstacle_count == 0 {
        return Ok(());
    }
    obstacles.truncate(MAX_LISTED_NODE_COUNT);
    Err(create_refusal(format!(
        "{obstacle_count} nodes have not confirmed that they support cluster_version {version}: {}; upgrade, start or remove them. --force skips only relays that do not answer",
        obstacles.join(", ")
    )))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn planners_of_two_releases_are_refused() {
        assert!(check_equal_releases([Release::get_local(), Release::get_local()]).is_ok());
        let error =
            check_equal_releases([Release::get_local(), create_ungated_release()]).unwrap_err();
        assert!(error.message().contains("0.10.0"), "{error}");
    }
}
