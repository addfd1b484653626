//! The Unix accounts that may use a relay's socket, and their user IDs.

use std::time::Duration;

use anyhow::Context;
use flatwire_model::{Network, Principal, RelayId};
use nix::unistd::User;

use crate::driver::SharedDriver;
use crate::faults::set_fault;

/// The time after which an account that the host lacks is looked up again.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the accounts that `network` lists for `relay`. If the network has no list, they are the
/// `configured` ones of `relay.toml`, which no version can revoke.
pub(crate) fn list_accounts<'a>(
    configured: &'a [Principal],
    network: &'a Network,
    relay: RelayId,
) -> Vec<&'a Principal> {
    let Some(accounts) = &network.unix_accounts else { return configured.iter().collect() };
    let name = &network.get_relay(relay).name;
    let accounts = accounts.iter().filter(|account| account.is_on_relay(name));
    accounts.map(|account| &account.principal).collect()
}

/// Converts an account name, or a number, to a user ID. A directory service can make this block.
pub(crate) fn resolve_user_id(name: &str) -> anyhow::Result<u32> {
    if let Ok(user_id) = name.parse() {
        return Ok(user_id);
    }
    let user = User::from_name(name)?;
    Ok(user.with_context(|| format!("unknown user {name:?} on this host"))?.uid.as_raw())
}

/// Returns the user ID of each of `names` that the host has, and reports the others as a fault.
pub(crate) fn resolve_user_ids(names: Vec<String>) -> Vec<(String, u32)> {
    let mut first_error = None;
    let user_ids = Vec::from_iter(names.into_iter().filter_map(|name| {
        let result = resolve_user_id(&name).map_err(|error| _ = first_error.get_or_insert(error));
        Some((name, result.ok()?))
    }));
    set_fault("Unix accounts", first_error);
    user_ids
}

/// Looks up the accounts off the event loop: after each version, and while the host lacks one.
pub(crate) async fn resolve_accounts(driver: SharedDriver) -> anyhow::Result<()> {
    let accounts_loaded = driver.lock().access.accounts_loaded.clone();
    loop {
        let names = driver.lock().access.list_account_names();
        let name_count = names.len();
        let user_ids = tokio::task::spawn_blocking(|| resolve_user_ids(names)).await?;
        let timeout = if user_ids.len() < name_count { RETRY_INTERVAL } else { Duration::MAX };
        driver.update(|driver| {
            driver.access.add_user_ids(user_ids);
            driver.detach_revoked_clients();
        });
        _ = tokio::time::timeout(timeout, accounts_loaded.notified()).await;
    }
}
