//! The proxies through which endpoints and planners reach their relays.

use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use flatwire_attachment::DEFAULT_FRAME_BYTES;
use flatwire_client::TlsAddress;
use flatwire_config::{ApiConfig, TlsConfig};
use flatwire_model::{Credential, NamePattern, Principal, RelayId, Role};
use flatwire_relay::{ProxyOptions, run_proxy};
use flatwire_scenario::Scenario;
use flatwire_setup::{create_certificate, read_fingerprint};
use tempfile::TempDir;

use super::Cluster;
use crate::options::ClusterOptions;
use crate::threads::ThreadGroup;

const STOP_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// That of a relay's event loop.
const PROXY_PRIORITY: i32 = 10;

/// Runs each of `proxies` on a thread of its own, until the result is dropped.
pub(crate) fn start_proxies(
    proxies: impl Iterator<Item = ProxyOptions>,
    allows_realtime: bool,
) -> std::io::Result<ThreadGroup<anyhow::Result<()>>> {
    let mut threads = ThreadGroup::new();
    for options in proxies {
        threads.spawn_thread("proxy", move |stop_flag| {
            if allows_realtime {
                let _ = flatwire_sys::thread::set_realtime_priority(PROXY_PRIORITY);
            }
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let wait_for_stop = async {
                while !stop_flag.is_set() {
                    tokio::time::sleep(STOP_CHECK_INTERVAL).await;
                }
            };
            runtime.block_on(async {
                tokio::select! {
                    result = run_proxy(&options) => result,
                    () = wait_for_stop => Ok(()),
                }
            })
        })?;
    }
    Ok(threads)
}

/// The proxies of [`ClusterOptions::proxied_relays`].
pub(super) struct LocalProxies {
    threads: Vec<ThreadGroup<anyhow::Result<()>>>,
    /// Holds the one certificate that the proxies and their relays use.
    directory: TempDir,
}

impl LocalProxies {
    /// Creates the certificate, lists it in `scenario`, and gives the proxied relays a TLS listener.
    pub(super) fn prepare(
        scenario: &mut Arc<Scenario>,
        options: &mut ClusterOptions,
    ) -> anyhow::Result<Option<Self>> {
        if options.proxied_relays.is_empty() {
            return Ok(None);
        }
        let directory = tempfile::tempdir()?;
        let [certificate_file, private_key_file] =
            ["proxy.crt", "proxy.pem"].map(|name| directory.path().join(name));
        create_certificate(&certificate_file, &private_key_file)?;
        let credential =
            create_credential("proxy", vec![NamePattern::new("*")], &certificate_file)?;
        Arc::make_mut(scenario).network.policy.credentials.push(credential);
        // All are bound at once, so that the ports differ.
        let listeners = options.proxied_relays.iter().map(|_| TcpListener::bind("127.0.0.1:0"));
        let listeners = listeners.collect::<std::io::Result<Vec<_>>>()?;
        let addresses =
            listeners.iter().map(TcpListener::local_addr).collect::<Result<Vec<_>, _>>()?;
        let (relays, edit_relay) = (options.proxied_relays.clone(), options.edit_relay.clone());
        options.edit_relay = Arc::new(move |relay, config| {
            config.api.tls =
                relays.iter().position(|&other| other == relay).map(|index| TlsConfig {
                    listen_address: addresses[index],
                    certificate_file: certificate_file.clone(),
                    private_key_file: private_key_file.clone(),
                });
            edit_relay(relay, config);
        });
        Ok(Some(Self { threads: Vec::new(), directory }))
    }

    /// Starts each proxy in the network namespace of its relay.
    pub(super) fn start_threads(&mut self, cluster: &Cluster) -> anyhow::Result<()> {
        for &relay in &cluster.options.proxied_relays {
            let ApiConfig { socket, planner_socket, tls, .. } = cluster.get_client_sockets(relay);
            let Some(TlsConfig { listen_address, certificate_file, private_key_file }) = tls else {
                anyhow::bail!("edit_relay has removed the TLS listener in {:?}", self.directory);
            };
            let options = ProxyOptions {
                relay: TlsAddress {
                    address: listen_address.to_string(),
                    relay_certificate_file: certificate_file.clone(),
                    certificate_file,
                    private_key_file,
                },
                frame_bytes: DEFAULT_FRAME_BYTES,
                socket,
                planner_socket,
                users: Vec::new(),
            };
            let allows_realtime = cluster.options.allows_realtime;
            let start = || Ok(start_proxies([options].into_iter(), allows_realtime)?);
            self.threads.push(cluster.run_in_relay_namespace(relay, start)?);
        }
        Ok(())
    }
}

/// Returns a credential of `certificate_file` for `endpoints`, and for a planner.
pub(crate) fn create_credential(
    name: &str,
    endpoints: Vec<NamePattern>,
    certificate_file: &Path,
) -> anyhow::Result<Credential> {
    let principal = Principal { name: name.to_owned(), endpoints, role: Role::Operator };
    Ok(Credential { fingerprint: read_fingerprint(certificate_file)?, principal })
}

impl Cluster {
    /// Returns the sockets through which the load and the planners reach `relay`: its proxy's, or its own.
    pub(crate) fn get_client_sockets(&self, relay: RelayId) -> ApiConfig {
        let mut api = self.deployment.relays[relay.to_index()].config.api.clone();
        if self.options.proxied_relays.contains(&relay) {
            let paths = api.planner_socket.iter_mut().chain([&mut api.socket]);
            paths.for_each(|path| _ = path.set_extension("pxy"));
        }
        api
    }
}
