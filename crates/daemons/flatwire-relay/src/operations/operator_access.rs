//! Refuses a version that takes the `operator` role from those who are needed to publish the next one.

use flatwire_model::{AdminState, Network, NodeId, PlannerId, Principal, RelayId, Role};
use futures_util::future::join_all;
use nix::unistd::Uid;
use serde::{Deserialize, Serialize};
use tonic::Status;

use super::create_refusal;
use super::liveness::query_running_relay;
use crate::api::access::{Identity, iter_unix_principals};
use crate::api::accounts::{list_accounts, resolve_user_id};
use crate::driver::SharedDriver;
use crate::management::peer::PeerRequest;
use crate::management::{get_planner_status, run_blocking};

/// The part of a version that decides who has the `operator` role at one relay.
#[derive(Serialize, Deserialize)]
pub(crate) struct OperatorAccess {
    fingerprints: Vec<[u8; 32]>,
    /// `None` if the accounts of `relay.toml` apply.
    accounts: Option<Vec<Principal>>,
}

impl OperatorAccess {
    fn new(network: &Network, relay: RelayId) -> Self {
        let credentials = network.policy.credentials.iter();
        let operators =
            credentials.filter(|credential| credential.principal.role == Role::Operator);
        let accounts = list_accounts(&[], network, relay).into_iter().cloned().collect();
        Self {
            fingerprints: operators.map(|credential| credential.fingerprint).collect(),
            accounts: network.unix_accounts.is_some().then_some(accounts),
        }
    }

    /// Returns whether `next` may take the role from anyone. Listing root or the relay's own account does.
    fn may_be_reduced_by(&self, next: &Self) -> bool {
        self.accounts != next.accounts
            || self.fingerprints.iter().any(|fingerprint| !next.fingerprints.contains(fingerprint))
    }

    /// Lists those who would have the role on this host.
    async fn list_operators(self, driver: &SharedDriver) -> Result<Vec<Identity>, Status> {
        let configured_accounts = driver.lock().updates.config.api.unix_users.clone();
        run_blocking(move || {
            let accounts = self.accounts.unwrap_or(configured_accounts).into_iter();
            let accounts =
                accounts.filter_map(|user| Some((resolve_user_id(&user.name).ok()?, user.into())));
            let principals =
                std::collections::HashMap::<_, _>::from_iter(iter_unix_principals(accounts));
            let operators = principals.into_iter().filter(|(_, user)| user.role == Role::Operator);
            let certificates = self.fingerprints.into_iter().map(Identity::Certificate);
            Ok(operators.map(|(identity, _)| identity).chain(certificates).collect())
        })
        .await
    }

    /// Returns whether `planner` could still connect to this relay, or `None` if it is not connected.
    pub(crate) async fn permits_planner(
        self,
        driver: &SharedDriver,
        planner: PlannerId,
    ) -> Option<bool> {
        let (sender, identity) = driver.lock().planners.get(&NodeId::Planner(planner))?.clone();
        let operators = self.list_operators(driver).await.ok()?;
        let is_permitted = is_own_account(identity) || operators.contains(&identity);
        (!sender.is_closed()).then_some(is_permitted)
    }
}

/// Returns whether `identity` is the relay's own account, which needs no role to connect a planner.
pub(crate) fn is_own_account(identity: Identity) -> bool {
    identity == Identity::UnixUser(Uid::effective().as_raw())
}

/// Returns whether `planner` could connect to its relay in `network`, or `None` if it is not connected
/// or that relay's release cannot tell.
pub(super) async fn query_planner_access(
    driver: &SharedDriver,
    network: &Network,
    planner: PlannerId,
) -> Result<Option<bool>, Status> {
    let relay = network.planners[planner.to_index()].relay;
    let request = PeerRequest::PermitsPlanner(planner, OperatorAccess::new(network, relay));
    Ok(query_running_relay(driver, relay, &request).await?.flatten())
}

/// Refuses a version after which no operator is left, or that disconnects a planner. With `is_forced`,
/// it may disconnect planners as long as a connected majority stays.
pub(super) async fn check_operator_access(
    driver: &SharedDriver,
    next: &Network,
    is_forced: bool,
) -> Result<(), Status> {
    check_operator_remains(driver, next).await?;
    let current = driver.lock().core.get_network().clone();
    let planners = current.planners.iter().zip(&next.planners).enumerate();
    let planners = planners.filter(|(_, (old, _))| old.state != AdminState::Removed);
    let is_affected = |relay: RelayId| {
        relay.to_index() < next.relays.len()
            && OperatorAccess::new(&current, relay)
                .may_be_reduced_by(&OperatorAccess::new(next, relay))
    };
    if !planners.clone().any(|(_, (old, _))| is_affected(old.relay)) {
        return Ok(());
    }
    let queries = planners.map(|(index, (old, new))| async move {
        let id = PlannerId::from_index(index);
        let stays = new.state != AdminState::Removed && new.relay == old.relay;
        let verdict = match stays {
            true => query_planner_access(driver, next, id).await,
            false => Ok(None),
        };
        (id, &*old.name, verdict.ok().flatten())
    });
    let verdicts = join_all(Vec::from_iter(queries)).await;
    // A planner that has yet to connect has no vote, and may need this version to connect.
    let voters = query_voters(driver).await;
    let verdicts = verdicts.into_iter().filter(|(id, _, verdict)| {
        verdict.is_some() || voters.as_ref().is_none_or(|voters| voters.contains(id))
    });
    let verdicts = Vec::from_iter(verdicts.map(|(_, name, verdict)| (name, verdict)));
    let list_names = |expected| {
        Vec::from_iter(
            verdicts.iter().filter(|(_, verdict)| *verdict == expected).map(|(name, _)| name),
        )
    };
    let (disconnected, unknown) = (list_names(Some(false)), list_names(None));
    let has_majority = 2 * list_names(Some(true)).len() > verdicts.len();
    let cause = format!(
        "the version takes the operator role from the certificates or accounts through which the planners {disconnected:?} connect"
    );
    match (has_majority, disconnected.is_empty()) {
        (true, true) => Ok(()),
        (true, false) if is_forced => Ok(()),
        (true, false) => Err(create_refusal(format!(
            "{cause}; keep those rows of users.csv, or use --force to disconnect them"
        ))),
        (false, false) => Err(create_refusal(format!(
            "the planners would lose their majority: {cause}; keep those rows of users.csv until the planners use others"
        ))),
        (false, true) => Err(create_refusal(format!(
            "the planners could lose their majority: the version changes the operators of users.csv, and the relays of {unknown:?} have not confirmed that those planners stay connected; start or upgrade them, or publish that change separately"
        ))),
    }
}

/// Returns the planners whose votes count, or `None` if no leader answers.
async fn query_voters(driver: &SharedDriver) -> Option<Vec<PlannerId>> {
    let leader = driver.lock().get_status().control.leader?;
    let name = driver.lock().core.get_network().planners.get(leader.to_index())?.name.clone();
    let status = get_planner_status(driver, &name).await.ok()?;
    (status.leader == Some(leader)).then_some(status.voters)
}

async fn check_operator_remains(driver: &SharedDriver, next: &Network) -> Result<(), Status> {
    let relay = driver.lock().core.get_relay_id();
    let mut accounts = next.unix_accounts.iter().flatten();
    if relay.to_index() >= next.relays.len()
        || accounts.any(|account| account.principal.role == Role::Operator)
        || !OperatorAccess::new(next, relay).list_operators(driver).await?.is_empty()
    {
        return Ok(());
    }
    Err(create_refusal(
        "the version leaves nobody with the operator role, which the next publish needs; give it to a row of users.csv",
    ))
}
