//! The polling loops that fill the store.

mod relays;

use std::time::Duration;

use anyhow::Context as _;
use flatwire_control::monitor::FlowScan;
use flatwire_management::RelayStatus;
use flatwire_model::{AdminState, NetworkIdentity, PlannerId};
use futures_util::future::join_all;
use tokio::time::{Instant, sleep};

use crate::Overlay;
use crate::ledger::LedgerClient;
use crate::rate_limit::RateLimits;
use crate::store::{Sample, SharedStore, Store};

const LINK_STATE_INTERVAL: Duration = Duration::from_secs(1);
const LINK_STATE_MAX_AGE: Duration = Duration::from_secs(5);
const PLANNER_INTERVAL: Duration = Duration::from_secs(3);
/// The interval after the first poll that finds no leader.
const LEADER_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const PLANNER_RELEASE_INTERVAL: Duration = Duration::from_secs(30);
const RESERVATION_INTERVAL: Duration = Duration::from_secs(5);
/// A sample expires after this many polling cycles.
const MAX_AGE_CYCLE_COUNT: u32 = 3;

/// What the polling loops and the HTTP handlers share.
pub(crate) struct Context<O> {
    pub overlay: O,
    pub limits: RateLimits,
    pub store: SharedStore,
}

impl<O> Context<O> {
    pub(crate) fn new(overlay: O, limits: RateLimits) -> Self {
        Self { overlay, limits, store: SharedStore::default() }
    }
}

/// Polls until the future is dropped.
pub(crate) async fn run_collector(context: &Context<impl Overlay>) {
    let Context { overlay, limits, store } = context;
    let count_flows = || async {
        let ledger = LedgerClient { overlay, limiter: &limits.planners };
        let scan = FlowScan { is_count_only: true, ..FlowScan::default() };
        Ok(ledger.search_flows(scan).await?.flow_counts)
    };
    let ledger = LedgerClient { overlay, limiter: &limits.reservations };
    let fetch_reservations = || ledger.fetch_reservations();
    let fetch_activities = || ledger.fetch_activities();
    let poll_remote_nodes = async {
        while !store.read().is_connected() {
            sleep(relays::IDLE_INTERVAL).await;
        }
        tokio::join!(
            relays::poll_relays(context),
            poll_planners(context),
            poll_ledger(store, PLANNER_INTERVAL, count_flows, |store| &mut store.flow_counts),
            poll_ledger(store, RESERVATION_INTERVAL, fetch_activities, |store| &mut store
                .leader_activities),
            poll_ledger(store, RESERVATION_INTERVAL, fetch_reservations, |store| &mut store
                .reservations),
        )
    };
    tokio::join!(poll_local_relay(context), poll_remote_nodes);
}

async fn poll_local_relay(context: &Context<impl Overlay>) {
    loop {
        if let Err(error) = update_link_state(context).await {
            let sample = &mut context.store.write().down_links;
            if sample.error.is_none() {
                tracing::warn!("cannot query the local relay: {error:#}");
            }
            sample.record_result(Err(error), LINK_STATE_MAX_AGE);
        }
        sleep(LINK_STATE_INTERVAL).await;
    }
}

fn get_network_identity(status: &RelayStatus) -> NetworkIdentity {
    status.network_identity.unwrap_or(NetworkIdentity::from_number(status.network_version))
}

async fn update_link_state(context: &Context<impl Overlay>) -> anyhow::Result<()> {
    let status = context.overlay.fetch_local_status().await?;
    let identity = get_network_identity(&status);
    let mut network = None;
    if identity.may_replace(context.store.read().network_identity) {
        network = Some(context.overlay.fetch_network().await?);
        // The network does not state its own identity.
        if get_network_identity(&context.overlay.fetch_local_status().await?) != identity {
            return Ok(());
        }
    }
    let mut store = context.store.write();
    let relay = network.as_ref().unwrap_or(&store.network).find_relay(&status.name);
    let relay = relay.with_context(|| format!("relay {:?} is not in its network", status.name))?;
    if let Some(network) = network {
        store.set_network(network);
        store.network_identity = Some(identity);
    }
    store.set_link_state(
        relay,
        status.control.down_links.into_iter().collect(),
        LINK_STATE_MAX_AGE,
    );
    Ok(())
}

async fn poll_planners(context: &Context<impl Overlay>) {
    loop {
        let (network, start_time) = (context.store.read().network.clone(), Instant::now());
        let planners = &network.planners;
        let indices =
            (0..planners.len()).filter(|&index| planners[index].state != AdminState::Removed);
        join_all(indices.map(|index| async move {
            let query = context.overlay.fetch_planner_status(&planners[index].name);
            let result = context.limits.planners.run_query(query).await;
            let has_answered = result.is_ok();
            if let Some(sample) = context.store.write().planners.get_mut(index) {
                sample.record_result(result, compute_max_age(start_time, PLANNER_INTERVAL));
            }
            update_planner_release(
                context,
                PlannerId::from_index(index),
                &planners[index].name,
                has_answered,
            )
            .await;
        }))
        .await;
        let has_lost_leader = {
            let mut store = context.store.write();
            store.planner_poll_version = network.version;
            store.leaderless_poll_count = match store.find_leader() {
                Some(_) => 0,
                None => store.leaderless_poll_count.saturating_add(1),
            };
            store.leaderless_poll_count == 1
        };
        sleep(if has_lost_leader { LEADER_RETRY_INTERVAL } else { PLANNER_INTERVAL }).await;
    }
}

/// A planner's status has no uptime, so its release is queried again after a failure or a fixed time.
async fn update_planner_release(
    context: &Context<impl Overlay>,
    id: PlannerId,
    name: &str,
    has_answered: bool,
) {
    let is_fresh = |(_, time): &(_, Instant)| time.elapsed() < PLANNER_RELEASE_INTERVAL;
    let release = match has_answered {
        true if context.store.read().planner_releases.get(&id).is_some_and(is_fresh) => return,
        true => context
            .limits
            .planners
            .run_query(context.overlay.fetch_planner_release(name))
            .await
            .ok(),
        false => None,
    };
    let releases = &mut context.store.write().planner_releases;
    match release {
        Some(release) => releases.insert(id, (release, Instant::now())),
        None => releases.remove(&id),
    };
}

async fn poll_ledger<T, F: Future<Output = anyhow::Result<T>>>(
    store: &SharedStore,
    interval: Duration,
    run_query: impl Fn() -> F,
    select_sample: fn(&mut Store) -> &mut Sample<T>,
) {
    loop {
        let start_time = Instant::now();
        let result = run_query().await;
        select_sample(&mut store.write())
            .record_result(result, compute_max_age(start_time, interval));
        sleep(interval).await;
    }
}

fn compute_max_age(start_time: Instant, interval: Duration) -> Duration {
    (start_time.elapsed() + interval) * MAX_AGE_CYCLE_COUNT
}
