//! The HTTP listener, which stays off the watched links and needs TLS and a login off loopback.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use axum::Router;
use axum_server::tls_rustls::RustlsConfig;
use flatwire_model::{AdminState, Network};
use tokio::net::TcpListener;
use tokio::time::sleep;

use crate::ConsoleOptions;
use crate::store::SharedStore;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// How soon a renewed certificate is in use.
const RELOAD_INTERVAL: Duration = Duration::from_secs(5);
/// A connection that has sent no request for this long is closed.
const FIRST_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// The PEM files of an HTTPS server.
#[derive(Clone, Debug)]
pub struct TlsFiles {
    /// Its certificate, followed by any intermediate ones.
    pub certificate_file: PathBuf,
    /// Its private key.
    pub private_key_file: PathBuf,
}

impl TlsFiles {
    async fn load_config(&self) -> anyhow::Result<RustlsConfig> {
        let Self { certificate_file, private_key_file } = self;
        flatwire_text::check_secret_permissions(private_key_file)?;
        RustlsConfig::from_pem_file(certificate_file, private_key_file).await.with_context(|| {
            format!(
                "cannot use certificate {} with key {}",
                certificate_file.display(),
                private_key_file.display()
            )
        })
    }

    async fn follow_renewals(&self, config: RustlsConfig) -> std::convert::Infallible {
        loop {
            sleep(RELOAD_INTERVAL).await;
            match self.load_config().await {
                Ok(next) => config.reload_from_config(next.get_inner()),
                Err(error) => tracing::warn!("the previous certificate stays in use: {error:#}"),
            }
        }
    }
}

/// The console shows the load that the links conceal.
pub(crate) fn check_protection(options: &ConsoleOptions) -> anyhow::Result<()> {
    let address = options.listen_address;
    check_address(address, &Network::default())?;
    ensure!(
        address.ip().to_canonical().is_loopback()
            || (options.tls.is_some() && options.password_file.is_some()),
        "listen address {address} is not a loopback address, so --tls-certificate, --tls-private-key and --password-file are required"
    );
    Ok(())
}

pub(crate) async fn serve_http(
    address: SocketAddr,
    tls: Option<TlsFiles>,
    store: &SharedStore,
    router: Router,
    report_url: impl FnOnce(String),
) -> anyhow::Result<()> {
    let tls = match tls {
        Some(files) => Some((files.load_config().await?, files)),
        None => None,
    };
    let listener = bind_listener(address, store).await?.into_std()?;
    report_url(format!(
        "{}://{}/",
        if tls.is_some() { "https" } else { "http" },
        listener.local_addr()?
    ));
    let service = router.into_make_service_with_connect_info::<SocketAddr>();
    let Some((config, files)) = tls else {
        return Ok(axum_server::from_tcp(listener)?.serve(service).await?);
    };
    let server = axum_server::from_tcp_rustls(listener, config.clone())?
        .first_request_timeout(FIRST_REQUEST_TIMEOUT);
    tokio::select! {
        result = server.serve(service) => Ok(result?),
        never = files.follow_renewals(config) => match never {},
    }
}

/// Binds a loopback address at once, and any other once the network is known not to use it.
async fn bind_listener(address: SocketAddr, store: &SharedStore) -> anyhow::Result<TcpListener> {
    loop {
        let (is_loaded, network) = {
            let store = store.read();
            (store.local_relay.is_some(), store.network.clone())
        };
        check_address(address, &network)?;
        if is_loaded || address.ip().to_canonical().is_loopback() {
            let listener = TcpListener::bind(address).await;
            return listener.with_context(|| format!("cannot listen on {address}"));
        }
        sleep(CHECK_INTERVAL).await;
    }
}

/// Returns once a network version assigns `address` to a link.
pub(crate) async fn wait_for_conflict(address: SocketAddr, store: &SharedStore) -> anyhow::Error {
    loop {
        if let Err(error) = check_address(address, &store.read().network) {
            return error;
        }
        sleep(CHECK_INTERVAL).await;
    }
}

pub(crate) fn check_address(address: SocketAddr, network: &Network) -> anyhow::Result<()> {
    const ADVICE: &str = "use a loopback or site LAN address";
    let ip = address.ip().to_canonical();
    ensure!(!ip.is_unspecified(), "listen address {address} includes the watched links; {ADVICE}");
    if ip.is_loopback() {
        return Ok(());
    }
    for direction in network.iter_directions() {
        let link = network.get_link(direction);
        let link_ip = link.addresses.map(|ends| ends[direction.to_side()].ip().to_canonical());
        if link.state != AdminState::Removed && link_ip == Some(ip) {
            let name = network.format_direction(direction);
            bail!("listen address {address} belongs to link {name}; {ADVICE}");
        }
    }
    Ok(())
}
