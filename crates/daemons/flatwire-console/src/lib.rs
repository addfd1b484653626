//! Prometheus metrics, the read-only web console, and the forwarding of alarms.
//!
//! The collector polls the overlay at a bounded rate and fills a store. Scrapes and the overview
//! read only that store. A browser's flow queries go to the overlay, under a rate limit of their own.

#[cfg(doc)]
#[doc = include_str!("rules.md")]
pub mod rules {}

mod alarms;
mod circuits;
mod collector;
mod failures;
mod health;
mod http;
mod ledger;
mod listener;
mod metrics;
mod overlay;
mod passwords;
mod rate_limit;
mod store;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::sync::Arc;

use futures_util::future::OptionFuture;
pub use listener::TlsFiles;
pub use overlay::Overlay;
pub use passwords::format_password_line;

/// Default of [`ConsoleOptions::max_rate_kbps`]: just under the control share of a 2 Mbit/s link.
pub const DEFAULT_MAX_RATE_KBPS: NonZeroU32 = NonZeroU32::new(96).unwrap();

/// The settings of a console.
#[derive(Clone, Debug)]
pub struct ConsoleOptions {
    /// Where the pages and metrics are served.
    pub listen_address: SocketAddr,
    /// The DNS names that a request's `Host` header may have, besides `localhost`.
    pub allowed_hosts: Vec<String>,
    /// Selects HTTPS. It is required unless `listen_address` is a loopback address.
    pub tls: Option<TlsFiles>,
    /// The users who may log in. It is required in the same case.
    pub password_file: Option<PathBuf>,
    /// Lists the syslog and SNMP receivers of the alarms.
    pub alarm_file: Option<PathBuf>,
    /// Limit on the mean traffic that the console causes inside cells, in kbit/s.
    pub max_rate_kbps: NonZeroU32,
}

/// Collects from `overlay` and serves HTTP until the future is dropped. Calls `report_url`
/// once it listens.
///
/// # Errors
/// If `listen_address` cannot be bound, is a wildcard, or is or becomes the address of a link, or if
/// a file that it requires is missing or invalid.
pub async fn run_console(
    overlay: impl Overlay,
    options: ConsoleOptions,
    report_url: impl FnOnce(String),
) -> anyhow::Result<()> {
    listener::check_protection(&options)?;
    let limits = rate_limit::RateLimits::new(options.max_rate_kbps);
    let context = Arc::new(collector::Context::new(overlay, limits));
    let logins =
        options.password_file.map(|path| http::Logins::load(context.clone(), path)).transpose()?;
    let alarms = alarms::AlarmService::start(options.alarm_file.as_deref())?;
    let router = http::build_router(context.clone(), options.allowed_hosts, logins.clone());
    let serve_http = listener::serve_http(
        options.listen_address,
        options.tls,
        &context.store,
        router,
        report_url,
    );
    let follow_passwords = OptionFuture::from(logins.as_ref().map(|logins| logins.follow_file()));
    tokio::select! {
        result = serve_http => result,
        never = alarms.follow_store(&context.store) => match never {},
        Some(never) = follow_passwords => match never {},
        error = listener::wait_for_conflict(options.listen_address, &context.store) => Err(error),
        () = collector::run_collector(&context) => Ok(()),
    }
}
