//! Flow search, flow details and the history of a circuit, which query the overlay on demand.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, anyhow};
use axum::extract::{Path, Query, State};
use axum::http::{StatusCode, Uri};
use axum::routing::get;
use axum::{Json, Router};
use flatwire_control::monitor::{
    Connectivity, FlowDetail, FlowFilter, FlowRank, FlowRow, FlowScan, MAX_FLOW_ROW_COUNT,
};
use flatwire_management::{CircuitState, Timeline};
use flatwire_model::{
    ClusterVersion, EndpointId, FlowClass, FlowId, HealthLabel, LinkId, MAX_NAME_BYTES, Network,
    RelayId,
};
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared, join_all, try_join_all};
use jiff::{SignedDuration, Timestamp};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};

use super::history::HistoryCache;
use crate::Overlay;
use crate::collector::Context;
use crate::ledger::LedgerClient;
use crate::store::Store;

/// Most distinct queries in progress.
const MAX_PENDING_QUERY_COUNT: usize = 8;
/// Most failing circuits whose present routes the leader checks for one search. Each takes about 300 bytes.
const MAX_CHECKED_CIRCUIT_COUNT: usize = 16;
const CACHE_DURATION: Duration = Duration::from_secs(2);
const LEADER_CHECK_INTERVAL: Duration = Duration::from_millis(200);
const HISTORY_DURATION: SignedDuration = SignedDuration::from_hours(24);

type HttpError = (StatusCode, String);
/// A request and the links that were down. No reply is reused after a change of the link state.
type QueryKey = (Uri, Option<BTreeSet<LinkId>>);
type Reply = Result<Json<Value>, HttpError>;

struct FlowService<O> {
    context: Arc<Context<O>>,
    /// Pending and recent queries, so that browsers that show the same view share one.
    queries: Mutex<HashMap<QueryKey, Shared<BoxFuture<'static, Reply>>>>,
    histories: HistoryCache,
}

#[derive(Deserialize)]
struct CircuitName {
    source: String,
    name: String,
}

/// The rank of the last row of the previous page.
#[derive(Deserialize)]
struct PageStart {
    after_state: Option<HealthLabel>,
    after_class: Option<FlowClass>,
    after_flow: Option<FlowId>,
}

impl PageStart {
    fn to_rank(&self) -> Option<FlowRank> {
        Some(FlowRank {
            state: self.after_state?,
            class: self.after_class?,
            flow: self.after_flow?,
        })
    }
}

pub(crate) fn build_router(context: Arc<Context<impl Overlay>>) -> Router {
    Router::new()
        .route("/api/flows", get(list_flows))
        .route("/api/flows/{flow}", get(get_flow))
        .route("/api/history", get(get_history))
        .with_state(Arc::new(FlowService {
            context,
            queries: Mutex::default(),
            histories: HistoryCache::default(),
        }))
}

async fn list_flows<O: Overlay>(
    State(service): State<Arc<FlowService<O>>>,
    Query(mut filter): Query<FlowFilter>,
    Query(start): Query<PageStart>,
    uri: Uri,
) -> Reply {
    let texts = [Some(&filter.text), filter.name.as_ref(), filter.source.as_ref()];
    if texts.into_iter().flatten().any(|text| text.len() > MAX_NAME_BYTES) {
        let message = format!("text, name or source exceeds {MAX_NAME_BYTES} bytes");
        return Err((StatusCode::BAD_REQUEST, message));
    }
    let network = service.context.store.read().network.clone();
    let text = filter.text.trim();
    if let Some(row) = network.services.iter().find(|row| row.name.eq_ignore_ascii_case(text)) {
        filter.text = row.flow.clone();
    }
    let scan = FlowScan { filter, after_rank: start.to_rank(), ..FlowScan::default() };
    service.share_query(uri, service.clone().search_flows(scan).boxed())?.await
}

async fn get_flow<O: Overlay>(
    State(service): State<Arc<FlowService<O>>>,
    Path(flow): Path<FlowId>,
    uri: Uri,
) -> Reply {
    service.share_query(uri, service.clone().describe_flow(flow).boxed())?.await
}

async fn get_history<O: Overlay>(
    State(service): State<Arc<FlowService<O>>>,
    Query(circuit): Query<CircuitName>,
    uri: Uri,
) -> Reply {
    if circuit.name.len() > MAX_NAME_BYTES {
        return Err((StatusCode::BAD_REQUEST, format!("name exceeds {MAX_NAME_BYTES} bytes")));
    }
    service.share_query(uri, service.clone().describe_history(circuit).boxed())?.await
}

impl<O: Overlay> FlowService<O> {
    /// Starts `query` unless one for `uri` is pending or cached. It runs to completion even if the
    /// browser disconnects, so that its replies are charged to the rate limit.
    fn share_query(
        self: &Arc<Self>,
        uri: Uri,
        query: BoxFuture<'static, Reply>,
    ) -> Result<Shared<BoxFuture<'static, Reply>>, HttpError> {
        let key = (uri, self.context.store.read().down_links.get_fresh().cloned());
        let mut queries = self.queries.lock();
        if let Some(query) = queries.get(&key) {
            return Ok(query.clone());
        }
        if queries.values().filter(|query| query.peek().is_none()).count()
            >= MAX_PENDING_QUERY_COUNT
        {
            let message = format!("{MAX_PENDING_QUERY_COUNT} flow queries are in progress");
            return Err((StatusCode::TOO_MANY_REQUESTS, message));
        }
        let query = query.shared();
        queries.insert(key.clone(), query.clone());
        let (service, pending_query) = (self.clone(), query.clone());
        tokio::spawn(async move {
            let _ = pending_query.await;
            tokio::time::sleep(CACHE_DURATION).await;
            service.queries.lock().remove(&key);
        });
        Ok(query)
    }

    /// Runs `query` while a leader is reachable. One without a majority may still answer, from an
    /// outdated ledger, and a query to an unreachable one ends only after all its retries.
    async fn query_ledger<'a, T, F: Future<Output = anyhow::Result<T>>>(
        &'a self,
        query: impl FnOnce(LedgerClient<'a, O>) -> F,
    ) -> Result<T, HttpError> {
        let Context { overlay, limits, store } = &*self.context;
        let wait_for_leader_loss = async {
            while store.read().find_leader().is_some() {
                tokio::time::sleep(LEADER_CHECK_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = wait_for_leader_loss => Err(anyhow!("no planner leader is reachable")),
            result = query(LedgerClient { overlay, limiter: &limits.browsers }) => {
                result.context("the planner leader did not answer")
            }
        }
        .map_err(to_http_error)
    }

    async fn search_flows(self: Arc<Self>, scan: FlowScan) -> Reply {
        let filter = scan.filter.clone();
        let result =
            self.query_ledger(|ledger| async move { ledger.search_flows(scan).await }).await?;
        let failing_rows = self.search_failing_routes(&filter).await?;
        let store = self.context.store.read();
        let describe_rows =
            |rows: &[FlowRow]| Value::from_iter(rows.iter().map(|row| describe_row(&store, row)));
        let match_count: u32 = result.flow_counts.as_flattened().iter().sum();
        Ok(Json(json!({
            "match_count": match_count,
            "rows": describe_rows(&result.rows),
            "text": filter.text,
            "failing_rows": describe_rows(&failing_rows),
        })))
    }

    /// Like [`search_failing_circuits`], but the leader applies a relay or link to the routes of the first
    /// circuits, since a repair may have replaced the planned ones.
    async fn search_failing_routes(&self, filter: &FlowFilter) -> Result<Vec<FlowRow>, HttpError> {
        let search_circuits = |filter| search_failing_circuits(&self.context.store.read(), filter);
        let mut rows = search_circuits(filter.clone());
        if filter.relay.is_none() && filter.link.is_none() {
            return Ok(rows);
        }
        let mut candidates =
            search_circuits(FlowFilter { relay: None, link: None, ..filter.clone() });
        candidates.truncate(MAX_CHECKED_CIRCUIT_COUNT);
        rows.retain(|row| candidates.iter().all(|other| other.rank.flow != row.rank.flow));
        let network = self.context.store.read().network.clone();
        let queries = candidates.iter().map(|row| {
            let source = Some(get_endpoint_name(&network, row.source));
            let filter = FlowFilter {
                source,
                relay: filter.relay,
                link: filter.link,
                ..FlowFilter::default()
            };
            self.query_ledger(move |ledger| async move { ledger.match_flow(row, filter).await })
        });
        let matches = try_join_all(Vec::from_iter(queries)).await?;
        Ok(matches.into_iter().flatten().chain(rows).collect())
    }

    async fn describe_flow(self: Arc<Self>, flow: FlowId) -> Reply {
        let detail =
            self.query_ledger(|ledger| async move { ledger.fetch_flow(flow).await }).await?;
        let detail =
            detail.ok_or_else(|| (StatusCode::NOT_FOUND, format!("flow {flow} is not open")))?;
        let (grant, network) = (&detail.grant, self.context.store.read().network.clone());
        let egresses: BTreeSet<_> = grant.iter_routes().map(|route| route.egress).collect();
        let egresses =
            join_all(egresses.into_iter().map(|relay| self.describe_egress(relay, flow))).await;
        Ok(Json(json!({
            "name": grant.name,
            "services": self.context.store.read().describe_services(grant.spec.source, &grant.name),
            "state": detail.health.to_label(),
            "survives": detail.health.tolerance.to_string(),
            "source": get_endpoint_name(&network, grant.spec.source),
            "spec": grant.spec,
            "bound_ns": grant.bound_ns,
            "routes": describe_routes(&network, &detail),
            "egresses": egresses,
        })))
    }

    /// The intervals are absent for a flow without a history.
    async fn describe_history(self: Arc<Self>, CircuitName { source, name }: CircuitName) -> Reply {
        let Context { overlay, limits, store } = &*self.context;
        let network = store.read().network.clone();
        let endpoint = network.find_endpoint(&source).map(|id| network.get_endpoint(id));
        let endpoint = endpoint
            .ok_or_else(|| (StatusCode::NOT_FOUND, format!("unknown endpoint {source:?}")))?;
        let now = Timestamp::now();
        let (since, key) = (now - HISTORY_DURATION, (source, name));
        let homes =
            endpoint.home_relays.iter().filter(|_| network.cluster_version >= ClusterVersion::V2);
        let histories = join_all(homes.map(async |&home| {
            let relay = &network.get_relay(home).name;
            anyhow::ensure!(
                store.read().relays[home.to_index()].is_reachable,
                "{relay} is unreachable"
            );
            let fetch_page = |query| limits.browsers.run_query(overlay.fetch_events(relay, query));
            self.histories
                .fetch_history((relay, &key.1), (since, now), fetch_page)
                .await
                .context(relay.clone())
        }))
        .await;
        let errors =
            histories.iter().filter_map(|result| Some(format!("{:#}", result.as_ref().err()?)));
        let records = histories
            .iter()
            .flatten()
            .filter_map(|history| history.timelines.get(&key).zip(history.end));
        let record =
            records.fold(None, |merged: Option<(Timeline, Timestamp)>, (timeline, end)| {
                let (merged, latest) = merged.unwrap_or((Timeline::default(), end));
                Some((merged.merge(timeline), latest.max(end)))
            });
        Ok(Json(json!({
            "errors": Value::from_iter(errors),
            "intervals": record.as_ref().map(|(timeline, end)| timeline.list_intervals(since, *end)),
            "state_start": record.as_ref().and_then(|(timeline, end)| timeline.find_state_start(*end)),
        })))
    }

    async fn describe_egress(&self, relay: RelayId, flow: FlowId) -> Value {
        let Context { overlay, limits, store } = &*self.context;
        let name = {
            let store = store.read();
            let entry = store.relays.get(relay.to_index()).filter(|entry| entry.is_reachable);
            entry.map(|_| store.network.get_relay(relay).name.clone())
        };
        let result = match name {
            Some(name) => limits.browsers.run_query(overlay.fetch_latency(&name, flow)).await,
            None => Err(anyhow!("the egress is unreachable")),
        };
        match result {
            Ok(latency) => json!({ "relay": relay, "latency": latency }),
            Err(error) => json!({ "relay": relay, "error": format!("{error:#}") }),
        }
    }
}

fn describe_row(store: &Store, row: &FlowRow) -> Value {
    let destinations = row.destinations.iter().map(|&id| get_endpoint_name(&store.network, id));
    json!({
        "flow": row.rank.flow,
        "class": row.rank.class,
        "state": row.rank.state,
        "survives": row.tolerance.to_string(),
        "name": row.name,
        "services": store.describe_services(row.source, &row.name),
        "source": get_endpoint_name(&store.network, row.source),
        "destinations": Value::from_iter(destinations),
    })
}

/// Applies `filter` to the planned routes of the circuits that have an outage or failed trips. The leader
/// knows of neither, so it takes them for healthy. A circuit with an outage counts as impaired.
fn search_failing_circuits(store: &Store, filter: FlowFilter) -> Vec<FlowRow> {
    let network = &store.network;
    let Some((relay, down_links)) = store.local_relay.zip(store.down_links.get_fresh()) else {
        return Vec::new();
    };
    let circuits = store.list_unavailable_circuits();
    let outages = circuits.iter().filter(|circuit| circuit.state != CircuitState::Unknown);
    let failures = store.list_flow_failures().into_iter().filter(|_| !filter.is_impaired);
    let names = BTreeSet::from_iter(
        outages
            .map(|circuit| (circuit.source, circuit.name))
            .chain(failures.map(|flow| (flow.source, flow.name))),
    );
    let sources = BTreeSet::from_iter(names.iter().map(|&(source, _)| source));
    let get_source = |source| &*network.get_endpoint(source).name;
    let entries = network
        .circuits
        .get_entries()
        .iter()
        .filter(|entry| sources.contains(get_source(entry.source)));
    let grants = entries.map(|entry| entry.to_circuit().into_grant(entry.flow));
    let grants = Vec::from_iter(
        grants.filter(|grant| names.contains(&(get_source(grant.spec.source), &grant.name))),
    );
    let scan =
        FlowScan { filter: FlowFilter { is_impaired: false, ..filter }, ..FlowScan::default() };
    let connectivity = Connectivity::new(network, relay, down_links.clone());
    let pages = grants.chunks(MAX_FLOW_ROW_COUNT);
    pages.flat_map(|page| scan.scan_grants(network, page.iter(), &connectivity).rows).collect()
}

fn describe_routes(network: &Network, detail: &FlowDetail) -> Value {
    let legs = detail.grant.legs.iter();
    let routes = legs.flat_map(|leg| leg.routes.iter().map(|route| (leg.destination, route)));
    Value::from_iter(routes.zip(&detail.routes_in_service).map(
        |((destination, route), is_in_service)| {
            let paths = route
                .paths
                .iter()
                .map(|path| Value::from_iter(path.hops.iter().map(|hop| hop.direction.0)));
            json!({
                "destination": get_endpoint_name(network, destination),
                "ingress": route.ingress,
                "is_in_service": is_in_service,
                "paths": Value::from_iter(paths),
            })
        },
    ))
}

/// The leader can have a later network version than the local relay.
fn get_endpoint_name(network: &Network, id: EndpointId) -> String {
    let endpoint = network.endpoints.get(id.to_index());
    endpoint.map_or_else(|| format!("#{id}"), |endpoint| endpoint.name.clone())
}

fn to_http_error(error: anyhow::Error) -> HttpError {
    (StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}"))
}

#[cfg(test)]
mod tests {
    use flatwire_management::CircuitStatus;

    use super::*;
    use crate::DEFAULT_MAX_RATE_KBPS;
    use crate::rate_limit::RateLimits;
    use crate::tests::{create_context, start_collector};

    #[tokio::test(start_paused = true)]
    async fn faulted_circuit_is_impaired_and_is_found_only_at_its_relays() {
        let context = create_context(24, 2);
        let (mut network, grants) =
            (Network::clone(&context.overlay.network), &context.overlay.grants);
        network.circuits.set_circuits(grants.iter().map(|grant| grant.to_circuit()));
        let (source, name) = (grants[0].spec.source, grants[0].name.clone());
        let (state, cause) = (CircuitState::Faulted, String::new());
        let status =
            CircuitStatus { source, name: name.clone(), state, cause, age_ns: 0, routes: None };
        let ingress = grants[0].legs[0].routes[0].ingress;
        {
            let mut state = context.overlay.state.lock();
            state
                .unavailable_circuits
                .insert(network.get_relay(ingress).name.clone(), vec![status]);
            let identity = flatwire_model::NetworkIdentity::from_number(network.version);
            state.local_version = Some((identity, network));
        }
        start_collector(&context);
        tokio::time::sleep(Duration::from_secs(10)).await;
        for (relay, expected) in [(ingress, vec![name]), (RelayId(24), vec![])] {
            let filter =
                FlowFilter { is_impaired: true, relay: Some(relay), ..FlowFilter::default() };
            let rows = search_failing_circuits(&context.store.read(), filter);
            assert_eq!(Vec::from_iter(rows.into_iter().map(|row| row.name)), expected);
        }
    }

    /// Returns how many of `circuit_count` faulted circuits without planned routes a search finds at their ingresses.
    async fn count_repaired_circuits(circuit_count: usize) -> usize {
        let mut overlay = create_context(24, circuit_count as u64).overlay.clone();
        let mut network = Network::clone(&overlay.network);
        network.circuits.set_circuits(overlay.grants.iter().map(|grant| grant.to_circuit()));
        let entries = network.circuits.get_entries().iter();
        let mut grants = Vec::from_iter(
            entries.map(|entry| Arc::new(entry.to_circuit().into_grant(entry.flow))),
        );
        grants.sort_by_key(|grant| grant.flow);
        overlay.grants = grants.clone().into();
        let context = Arc::new(Context::new(overlay, RateLimits::new(DEFAULT_MAX_RATE_KBPS)));
        let mut planned_grants = Vec::from_iter(grants.iter().map(|grant| (**grant).clone()));
        for grant in &mut planned_grants {
            let (source, name) = (grant.spec.source, grant.name.clone());
            let (state, cause) = (CircuitState::Faulted, String::new());
            let status = CircuitStatus { source, name, state, cause, age_ns: 0, routes: None };
            for &home in &network.get_endpoint(source).home_relays {
                let circuits = &mut context.overlay.state.lock().unavailable_circuits;
                circuits
                    .entry(network.get_relay(home).name.clone())
                    .or_default()
                    .push(status.clone());
            }
            grant.legs.iter_mut().for_each(|leg| leg.routes.clear());
        }
        network.circuits = context.overlay.network.circuits.clone();
        network.circuits.set_circuits(planned_grants.iter().map(|grant| grant.to_circuit()));
        let identity = flatwire_model::NetworkIdentity::from_number(network.version);
        context.overlay.state.lock().local_version = Some((identity, network));
        start_collector(&context);
        tokio::time::sleep(Duration::from_secs(10)).await;
        let (queries, histories) = Default::default();
        let service = FlowService { context: context.clone(), queries, histories };
        let mut found_count = 0;
        for grant in grants.iter() {
            let relay = Some(grant.legs[0].routes[0].ingress);
            let filter = FlowFilter { is_impaired: true, relay, ..FlowFilter::default() };
            let rows = service.search_failing_routes(&filter).await.unwrap();
            found_count += rows.iter().filter(|row| row.rank.flow == grant.flow).count();
            let filter = FlowFilter { relay: Some(RelayId(24)), ..filter };
            assert_eq!(service.search_failing_routes(&filter).await.unwrap(), []);
        }
        found_count
    }

    #[tokio::test(start_paused = true)]
    async fn faulted_circuit_is_found_by_the_routes_of_its_repair() {
        assert_eq!(count_repaired_circuits(16).await, 16);
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "known issue 16.6")]
    async fn any_number_of_faulted_circuits_is_found_by_the_routes_of_their_repairs() {
        assert_eq!(count_repaired_circuits(17).await, 17, "known issue 16.6");
    }
}
