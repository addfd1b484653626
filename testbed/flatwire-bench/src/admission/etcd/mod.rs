//! Three etcd members on loopback that do one compare-and-swap for each setup.
//!
//! The comparison favors etcd: its members have no link latency, it searches no routes and installs
//! nothing, and its clients share the latest revisions in memory instead of reading them.

mod messages;

use std::collections::HashMap;
use std::net::TcpListener;
use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use serde::Serialize;
use tokio::process::{Child, Command};
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tonic::client::Grpc;
use tonic::transport::{Channel, Endpoint};

use messages::{Compare, MOD_REVISION_TARGET, PutRequest, RequestOp, TxnRequest, TxnResponse};

const START_TIMEOUT: Duration = Duration::from_secs(30);
const RUN_DURATION: Duration = Duration::from_secs(1);
const CONTENDED_CONCURRENCIES: [usize; 4] = [1, 4, 16, 64];
const UNCONTENDED_CONCURRENCY: usize = 512;
const UNCONTENDED_KEY_COUNT: usize = 100_000;

/// Successful transactions a second.
#[derive(Debug, Serialize)]
pub struct EtcdReport {
    /// Each transaction updates the links of one granted flow. The best of several concurrencies.
    pub setups_per_second: f64,
    /// Each transaction updates a key of its own, which could not prevent a double booking.
    pub uncontended_writes_per_second: f64,
}

#[derive(Clone)]
struct EtcdClient {
    grpc: Grpc<Channel>,
    revisions: Arc<Mutex<HashMap<String, i64>>>,
}

/// Starts three members of `executable`. Each element of `setups` lists the keys of one setup.
pub(crate) async fn measure_etcd(
    executable: &Path,
    setups: Vec<Vec<String>>,
) -> anyhow::Result<EtcdReport> {
    let data_directory = tempfile::tempdir()?;
    let (_members, client_url) = start_members(executable, data_directory.path())?;
    let channel = Endpoint::from_shared(client_url)?.timeout(START_TIMEOUT).connect_lazy();
    let mut client = EtcdClient { grpc: Grpc::new(channel), revisions: Arc::default() };
    let start = Instant::now();
    while let Err(error) = client.swap_keys(&["ready".into()]).await {
        anyhow::ensure!(start.elapsed() < START_TIMEOUT, "etcd did not start: {error}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let setups = Arc::new(setups);
    let mut setups_per_second: f64 = 0.0;
    for concurrency in CONTENDED_CONCURRENCIES {
        setups_per_second =
            setups_per_second.max(measure_rate(&client, setups.clone(), concurrency).await?);
    }
    let distinct_keys =
        (0..UNCONTENDED_KEY_COUNT).map(|index| vec![format!("flow-{index}")]).collect();
    let uncontended_writes_per_second =
        measure_rate(&client, Arc::new(distinct_keys), UNCONTENDED_CONCURRENCY).await?;
    Ok(EtcdReport { setups_per_second, uncontended_writes_per_second })
}

/// Returns the processes, which are killed when dropped, and the first member's client URL.
fn start_members(executable: &Path, data_directory: &Path) -> anyhow::Result<(Vec<Child>, String)> {
    let listeners =
        (0..6).map(|_| TcpListener::bind("127.0.0.1:0")).collect::<Result<Vec<_>, _>>()?;
    let urls =
        listeners.into_iter().map(|listener| Ok(format!("http://{}", listener.local_addr()?)));
    let urls = urls.collect::<anyhow::Result<Vec<_>>>()?;
    let (peer_urls, client_urls) = urls.split_at(3);
    let peers: Vec<_> =
        peer_urls.iter().enumerate().map(|(index, url)| format!("m{index}={url}")).collect();
    let mut members = Vec::new();
    for (index, (peer_url, client_url)) in peer_urls.iter().zip(client_urls).enumerate() {
        let mut command = Command::new(executable);
        command.args(["--name", &format!("m{index}"), "--initial-cluster", &peers.join(",")]);
        command.args(["--listen-peer-urls", peer_url, "--initial-advertise-peer-urls", peer_url]);
        command.args(["--listen-client-urls", client_url, "--advertise-client-urls", client_url]);
        command.arg("--data-dir").arg(data_directory.join(index.to_string()));
        let child = command.stdout(Stdio::null()).stderr(Stdio::null()).kill_on_drop(true).spawn();
        members.push(child.with_context(|| format!("cannot start {}", executable.display()))?);
    }
    Ok((members, client_urls[0].clone()))
}

async fn measure_rate(
    client: &EtcdClient,
    setups: Arc<Vec<Vec<String>>>,
    concurrency: usize,
) -> anyhow::Result<f64> {
    let (start, setup_count) = (Instant::now(), Arc::new(AtomicUsize::new(0)));
    let mut workers = JoinSet::new();
    for _ in 0..concurrency {
        let (mut client, setups, setup_count) =
            (client.clone(), setups.clone(), setup_count.clone());
        workers.spawn(async move {
            while start.elapsed() < RUN_DURATION {
                let keys = &setups[setup_count.fetch_add(1, Ordering::Relaxed) % setups.len()];
                while !client.swap_keys(keys).await? {}
            }
            anyhow::Ok(())
        });
    }
    workers.join_all().await.into_iter().collect::<anyhow::Result<()>>()?;
    Ok((setup_count.load(Ordering::Relaxed) as f64 / start.elapsed().as_secs_f64()).round())
}

impl EtcdClient {
    /// Writes all of `keys` if none has changed since its last known revision. Returns whether it did.
    async fn swap_keys(&mut self, keys: &[String]) -> anyhow::Result<bool> {
        let mut request = TxnRequest::default();
        let revisions = self.revisions.lock().await;
        for key in keys {
            let mod_revision = Some(revisions.get(key).copied().unwrap_or(0));
            request.compare.push(Compare {
                target: MOD_REVISION_TARGET,
                key: key.clone(),
                mod_revision,
            });
            request.success.push(RequestOp {
                request_put: Some(PutRequest { key: key.clone(), value: vec![0; 8] }),
            });
        }
        drop(revisions);
        self.grpc.ready().await?;
        let (path, codec) = ("/etcdserverpb.KV/Txn".parse()?, tonic_prost::ProstCodec::default());
        let response: TxnResponse =
            self.grpc.unary(tonic::Request::new(request), path, codec).await?.into_inner();
        if response.succeeded {
            let revision = response.header.context("etcd sent no response header")?.revision;
            self.revisions.lock().await.extend(keys.iter().map(|key| (key.clone(), revision)));
        }
        Ok(response.succeeded)
    }
}
