//! The collector in virtual time, against a mock overlay.

#[path = "../examples/synthetic_grid/overlay.rs"]
pub(crate) mod overlay;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use flatwire_control::monitor::{FlowFilter, FlowRank, FlowScan};
use flatwire_management::FailedFlow;
use flatwire_model::{DirectedLinkId, EndpointId, HealthLabel, PlannerId, RelayId, Route};
use flatwire_reference::{check_section, format_metric_table};
use tokio::time::sleep;

use self::overlay::SyntheticOverlay;
use crate::DEFAULT_MAX_RATE_KBPS;
use crate::collector::{Context, run_collector};
use crate::health::Health;
use crate::ledger::LedgerClient;
use crate::listener::check_address;
use crate::metrics::format_metrics;
use crate::rate_limit::RateLimits;

pub(crate) type TestContext = Arc<Context<SyntheticOverlay>>;

pub(crate) fn create_context(relay_count: usize, flow_count: u64) -> TestContext {
    let overlay = SyntheticOverlay::generate(relay_count, flow_count).unwrap();
    Arc::new(Context::new(overlay, RateLimits::new(DEFAULT_MAX_RATE_KBPS)))
}

pub(crate) fn start_collector(context: &TestContext) -> tokio::task::JoinHandle<()> {
    let context = context.clone();
    tokio::spawn(async move { run_collector(&context).await })
}

async fn advance_seconds(seconds: u64) {
    sleep(Duration::from_secs(seconds)).await;
}

fn count_relays(context: &TestContext, expected: Health) -> usize {
    let store = context.store.read();
    let relays = (0..store.relays.len()).map(RelayId::from_index);
    relays.filter(|&relay| store.get_relay_health(relay) == expected).count()
}

#[tokio::test(start_paused = true)]
async fn large_grid_stays_fresh_within_the_rate_limit() {
    let context = create_context(1_000, 100_000);
    start_collector(&context);
    let mut first_cycle_s = None;
    for elapsed_s in (10..=400).step_by(10) {
        advance_seconds(10).await;
        let reply_bytes = std::mem::take(&mut context.overlay.state.lock().reply_bytes);
        let rate_kbps = reply_bytes * 8 / 10_000;
        assert!(rate_kbps <= 72, "{rate_kbps} kbit/s of replies at {elapsed_s} s");
        let is_complete = count_relays(&context, Health::Up) == 1_000
            && context.store.read().get_reservation(DirectedLinkId(3_000)).is_some();
        assert!(is_complete || first_cycle_s.is_none(), "data expired at {elapsed_s} s");
        first_cycle_s = first_cycle_s.or(is_complete.then_some(elapsed_s));
    }
    println!("first cycle: {first_cycle_s:?} s");
    assert!(first_cycle_s.is_some_and(|duration_s| duration_s <= 90));
    let flow_counts = *context.store.read().get_flow_counts().unwrap();
    assert_eq!(flow_counts.as_flattened().iter().sum::<u32>(), 100_000);

    // Neither a crash nor a restart waits for the polling cycle.
    let relay = RelayId(500);
    context.overlay.state.lock().crashed_relays.insert(relay);
    advance_seconds(2).await;
    assert_eq!(context.store.read().get_relay_health(relay), Health::Unreachable);
    assert!(context.store.read().get_report(relay).is_none());
    context.overlay.state.lock().crashed_relays.clear();
    advance_seconds(4).await;
    assert_eq!(context.store.read().get_relay_health(relay), Health::Up);
}

#[tokio::test(start_paused = true)]
async fn silent_relay_is_stale_and_has_no_counters() {
    let context = create_context(24, 100);
    start_collector(&context);
    let name = &context.overlay.network.relays[9].name;
    let uptime_series = format!("flatwire_relay_uptime_seconds{{relay=\"{name}\"}}");
    advance_seconds(5).await;
    assert!(format_metrics(context.store.clone()).contains(&uptime_series));

    context.overlay.state.lock().silent_nodes.insert(name.clone());
    advance_seconds(6).await;
    let metrics = format_metrics(context.store.clone());
    assert!(
        metrics.contains(&format!("flatwire_relay_state{{relay=\"{name}\",state=\"stale\"}} 1"))
    );
    assert!(!metrics.contains(&uptime_series));
}

#[tokio::test(start_paused = true)]
async fn all_data_expires_when_the_collector_stops() {
    let context = create_context(24, 100);
    let collector = start_collector(&context);
    advance_seconds(5).await;
    assert_eq!(count_relays(&context, Health::Up), 24);

    collector.abort();
    advance_seconds(6).await;
    assert_eq!(count_relays(&context, Health::Unknown), 24);
    let metrics = format_metrics(context.store.clone());
    let series = Vec::from_iter(metrics.lines().filter(|line| !line.starts_with('#')));
    assert_eq!(series, ["flatwire_console_connected 0.0"]);
}

#[tokio::test(start_paused = true)]
async fn leader_without_a_majority_is_not_reported() {
    let context = create_context(24, 100);
    start_collector(&context);
    advance_seconds(5).await;
    assert_eq!(context.store.read().find_leader(), Some(PlannerId(0)));

    let followers = context.overlay.network.planners[1..].iter();
    context.overlay.state.lock().silent_nodes.extend(followers.map(|planner| planner.name.clone()));
    advance_seconds(5).await;
    let store = context.store.read();
    assert_eq!(store.find_leader(), None);
    let stop = store.get_planner_group().diagnose_stop().unwrap();
    assert!(stop.remedy.contains("flatwire planner restore"), "{stop:?}");
    assert_eq!(store.get_planner_health(PlannerId(1)), Health::Unreachable);
    assert_eq!(store.get_flow_counts(), None);
}

#[tokio::test(start_paused = true)]
async fn pages_list_each_impaired_flow_once_with_down_flows_first() {
    let context = create_context(24, 20_000);
    let SyntheticOverlay { network, grants, state } = &context.overlay;
    let sources = grants.iter().map(|grant| &network.get_endpoint(grant.spec.source).home_relays);
    let relay = sources.min_by_key(|homes| homes.len()).unwrap()[0];
    let crashed_relays = [relay, grants[0].legs[0].routes[0].ingress];
    state.lock().crashed_relays.extend(crashed_relays);

    let ledger = LedgerClient { overlay: &context.overlay, limiter: &context.limits.browsers };
    let filter = FlowFilter { is_impaired: true, ..FlowFilter::default() };
    let mut ranks: Vec<FlowRank> = Vec::new();
    loop {
        let scan = FlowScan {
            filter: filter.clone(),
            after_rank: ranks.last().copied(),
            ..FlowScan::default()
        };
        let rows = ledger.search_flows(scan).await.unwrap().rows;
        if rows.is_empty() {
            break;
        }
        ranks.extend(rows.iter().map(|row| row.rank));
    }

    let expected_grants = grants.iter().filter(|grant| {
        let hops = grant.iter_routes().flat_map(Route::iter_hops);
        hops.flat_map(|hop| network.get_link(hop.direction).relays)
            .any(|relay| crashed_relays.contains(&relay))
    });
    let expected_flows = BTreeSet::from_iter(expected_grants.map(|grant| grant.flow));
    assert_eq!(ranks.len(), expected_flows.len());
    assert_eq!(BTreeSet::from_iter(ranks.iter().map(|rank| rank.flow)), expected_flows);
    ranks.dedup_by_key(|rank| rank.state);
    assert_eq!(
        Vec::from_iter(ranks.iter().map(|rank| rank.state)),
        [HealthLabel::Down, HealthLabel::Degraded]
    );
}

#[test]
fn wildcard_and_link_addresses_are_refused() {
    let mut network = Arc::unwrap_or_clone(SyntheticOverlay::generate(6, 0).unwrap().network);
    network.links[0].addresses =
        Some(["192.0.2.1:7460", "192.0.2.2:7460"].map(|text| text.parse().unwrap()));
    let is_accepted = |address: &str| check_address(address.parse().unwrap(), &network).is_ok();
    for address in
        ["0.0.0.0:80", "[::]:80", "192.0.2.1:80", "192.0.2.2:80", "[::ffff:192.0.2.1]:80"]
    {
        assert!(!is_accepted(address), "{address} was accepted");
    }
    for address in ["127.0.0.1:80", "[::1]:80", "192.0.2.3:80"] {
        assert!(is_accepted(address), "{address} was refused");
    }
}

#[tokio::test(start_paused = true)]
async fn failed_trip_is_counted_once_and_only_if_no_home_delivered_it() {
    let context = create_context(40, 10);
    let network = context.overlay.network.clone();
    let index = network.endpoints.iter().position(|endpoint| endpoint.home_relays.len() == 2);
    let source = EndpointId::from_index(index.unwrap());
    start_collector(&context);
    // Each home's failed sequence numbers and `local_failure_count`, if it reports the flow.
    for (reports, expected_counts) in [
        ([Some((1..=3, 0)), Some((1..=3, 0))], [(3, 0)]),
        ([Some((1..=1, 5)), None], [(1, 5)]),
        ([Some((1..=8, 0)), Some((8..=9, 0))], [(9, 0)]),
    ] {
        for (&home, report) in network.get_endpoint(source).home_relays.iter().zip(reports.clone())
        {
            let flows = report.map(|(sequences, local_failure_count)| FailedFlow {
                source,
                name: "trip".into(),
                failed_count: sequences.clone().count() as u32,
                failed_sequences: vec![sequences],
                unsent_count: 0,
                local_failure_count,
                idle_ns: 0,
            });
            let name = network.get_relay(home).name.clone();
            context.overlay.state.lock().failed_flows.insert(name, Vec::from_iter(flows));
        }
        advance_seconds(20).await;
        let store = context.store.read();
        let flows = store.list_flow_failures();
        let counts = Vec::from_iter(flows.iter().map(|flow| (flow.trip_count, flow.unknown_count)));
        assert_eq!(counts, expected_counts, "{reports:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn console_that_is_cut_off_suggests_no_planner_restore() {
    let context = create_context(40, 10);
    let network = context.overlay.network.clone();
    let planners = network.planners.iter().map(|planner| planner.name.clone());
    context.overlay.state.lock().silent_nodes.extend(planners);
    start_collector(&context);
    advance_seconds(10).await;
    assert_eq!(context.store.read().find_isolation(), None);
    assert!(context.store.read().diagnose_admission_stop().is_some());
    let neighbors = network.get_relay(RelayId(0)).ports.iter().map(|&id| network.get_receiver(id));
    context.overlay.state.lock().crashed_relays.extend(neighbors);
    advance_seconds(10).await;
    let store = context.store.read();
    assert_eq!(store.find_isolation().map(|isolation| isolation.reachable_count), Some(1));
    assert!(store.diagnose_admission_stop().is_none());
}

#[tokio::test(start_paused = true)]
async fn reconnect_shows_no_healthy_planner_as_failed() {
    for outage_ms in (300..12_000).step_by(700) {
        let context = create_context(40, 10);
        let collector = start_collector(&context);
        sleep(Duration::from_millis(11_900)).await;
        context.overlay.state.lock().is_disconnected = true;
        sleep(Duration::from_millis(outage_ms)).await;
        context.overlay.state.lock().is_disconnected = false;
        for _ in 0..100 {
            sleep(Duration::from_millis(100)).await;
            let store = context.store.read();
            assert!(store.diagnose_admission_stop().is_none(), "outage of {outage_ms} ms");
            assert_ne!(store.get_planner_health(PlannerId(0)), Health::Unreachable);
        }
        assert_eq!(context.store.read().get_planner_health(PlannerId(0)), Health::Leader);
        collector.abort();
    }
}

#[tokio::test(start_paused = true)]
async fn count_that_two_homes_cannot_merge_is_marked_as_a_lower_limit() {
    let context = create_context(40, 10);
    let network = context.overlay.network.clone();
    let index = network.endpoints.iter().position(|endpoint| endpoint.home_relays.len() == 2);
    let source = EndpointId::from_index(index.unwrap());
    start_collector(&context);
    // Each home's `failed_count` and `unsent_count`. The homes list 10 different sequence numbers each.
    for (counts, expected) in [
        ([(10, 0), (10, 0)], (20, false)),
        ([(10, 4), (10, 0)], (24, true)),
        ([(10, 4), (10, 3)], (24, true)),
        ([(12, 0), (10, 0)], (20, true)),
    ] {
        for (index, &home) in network.get_endpoint(source).home_relays.iter().enumerate() {
            let sequences = (index as u64..20).step_by(2);
            let flow = FailedFlow {
                source,
                name: "trip".into(),
                failed_count: counts[index].0,
                failed_sequences: sequences.map(|sequence| sequence..=sequence).collect(),
                unsent_count: counts[index].1,
                local_failure_count: 0,
                idle_ns: 0,
            };
            let name = network.get_relay(home).name.clone();
            context.overlay.state.lock().failed_flows.insert(name, vec![flow]);
        }
        advance_seconds(20).await;
        let store = context.store.read();
        let flow = &store.list_flow_failures()[0];
        assert_eq!((flow.trip_count, flow.is_lower_limit), expected, "{counts:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn restart_of_every_home_of_an_endpoint_is_a_gap() {
    let context = create_context(40, 10);
    let network = context.overlay.network.clone();
    let is_only_home = |home| network.endpoints.iter().any(|entry| entry.home_relays == [home]);
    let mut home_lists = network.endpoints.iter().map(|endpoint| &endpoint.home_relays);
    let homes = home_lists.find(|homes| homes.len() == 2).unwrap();
    start_collector(&context);
    for (&home, expected_count) in homes.iter().zip([usize::from(is_only_home(homes[0])), 2]) {
        context.overlay.state.lock().restarted_relays.insert(home);
        advance_seconds(20).await;
        assert_eq!(context.store.read().count_event_log_gaps(), expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn metrics_have_the_release_of_each_node_that_answers() {
    let context = create_context(24, 100);
    start_collector(&context);
    let network = &context.overlay.network;
    let count_series = || {
        let suffix = format!("release=\"{}\"}} 5.0", env!("CARGO_PKG_VERSION"));
        let metrics = format_metrics(context.store.clone());
        let series =
            metrics.lines().filter(|line| line.starts_with("flatwire_node_latest_cluster_version"));
        series.filter(|line| line.ends_with(&suffix)).count()
    };
    advance_seconds(15).await;
    assert_eq!(count_series(), 24 + network.planners.len());
    let silent_nodes = [&network.relays[9].name, &network.planners[1].name];
    context.overlay.state.lock().silent_nodes.extend(silent_nodes.map(Clone::clone));
    advance_seconds(10).await;
    assert_eq!(count_series(), 22 + network.planners.len());
}

#[tokio::test(start_paused = true)]
async fn metric_reference_is_current() {
    let context = create_context(24, 100);
    start_collector(&context);
    advance_seconds(15).await;
    let table = format_metric_table(&format_metrics(context.store.clone()), "flatwire_");
    check_section("metrics.md", "console", &table);
}

#[tokio::test(start_paused = true)]
async fn network_follows_the_digest_and_never_leaves_a_committed_version_for_an_unproven_one() {
    let context = create_context(20, 10);
    start_collector(&context);
    // Digest 0 is that of a relay that states only the number.
    for (commit_rank, digest, expected) in
        [(None, 1, 1), (Some(0), 2, 2), (None, 3, 2), (Some(7), 4, 4), (None, 0, 0)]
    {
        let mut network = flatwire_model::Network::clone(&context.overlay.network);
        network.sites[0].name = format!("digest-{digest}");
        let identity = flatwire_model::NetworkIdentity {
            commit_rank,
            version: network.version,
            digest: [digest; 32],
        };
        context.overlay.state.lock().local_version = Some((identity, network));
        advance_seconds(2).await;
        assert_eq!(context.store.read().network.sites[0].name, format!("digest-{expected}"));
    }
}
