//! The read-only HTTP interface: Prometheus metrics, and the event streams of the alarms and probes.

use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::Router;
use axum::extract::Path;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::sse::{Event, KeepAlive, Sse};
use axum::routing::get;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio_stream::StreamExt;
use tokio_stream::wrappers::BroadcastStream;

use crate::alarm::{AlarmKind, Alarms};
use crate::group::RunningGroup;

const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const BIND_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The groups that are running.
pub(crate) type GroupDirectory = watch::Sender<Vec<Weak<RunningGroup>>>;

/// Binds `address`, which may not exist yet. Only the first failure raises an alarm.
async fn bind_listener(address: SocketAddr, alarms: &Alarms) -> TcpListener {
    let mut is_reported = false;
    loop {
        match TcpListener::bind(address).await {
            Ok(listener) => return listener,
            Err(_) if std::mem::replace(&mut is_reported, true) => {}
            Err(error) => {
                let detail = format_args!("cannot bind monitor_address {address}: {error}");
                alarms.raise(AlarmKind::DeviceError, detail);
            }
        }
        tokio::time::sleep(BIND_RETRY_INTERVAL).await;
    }
}

/// Serves `/metrics`, `/alarms` and `/probes/NAME`. The stream of a reader that falls behind ends.
pub(crate) async fn serve_monitor(
    address: SocketAddr,
    alarms: Arc<Alarms>,
    directory: GroupDirectory,
) -> std::io::Result<()> {
    let listener = bind_listener(address, &alarms).await;
    let registry = Arc::new(alarms.build_registry());
    let get_metrics = async move || {
        // With thousands of services this takes longer than a trip may wait.
        let encode_metrics = move || {
            let mut text = String::new();
            prometheus_client::encoding::text::encode(&mut text, &registry)
                .expect("writing to a String succeeds");
            text
        };
        let text = tokio::task::spawn_blocking(encode_metrics).await.unwrap_or_default();
        ([(CONTENT_TYPE, METRICS_CONTENT_TYPE)], text)
    };
    let get_alarms = async move || {
        let (history, receiver) = alarms.subscribe();
        let alarms =
            tokio_stream::iter(history).chain(BroadcastStream::new(receiver).map_while(Result::ok));
        Sse::new(alarms.map(|alarm| Event::default().json_data(alarm)))
            .keep_alive(KeepAlive::default())
    };
    let get_probes = async move |Path(name): Path<String>| {
        let running = directory.borrow().iter().filter_map(Weak::upgrade).find(|running| {
            let group = running.flow.get_group();
            group.name == name || group.services.iter().any(|service| service.name == name)
        });
        let receiver = running.ok_or(StatusCode::NOT_FOUND)?.supervision.subscribe_samples();
        let samples = BroadcastStream::new(receiver).map_while(Result::ok);
        Ok::<_, StatusCode>(Sse::new(samples.map(|sample| Event::default().json_data(sample))))
    };
    let router = Router::new()
        .route("/metrics", get(get_metrics))
        .route("/alarms", get(get_alarms))
        .route("/probes/{name}", get(get_probes));
    axum::serve(listener, router).await
}
