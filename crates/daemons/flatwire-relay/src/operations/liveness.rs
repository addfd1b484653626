//! Distinguishes a relay that is stopped from one whose answer is late. Only the link state does.

use std::time::Duration;

use flatwire_control::monitor::Connectivity;
use flatwire_model::{NS_PER_S, RelayId};
use serde::de::DeserializeOwned;
use tonic::Status;

use super::create_refusal;
use crate::driver::SharedDriver;
use crate::management::peer::{PeerRequest, query_relay_if_supported};

/// Exceeds the time that the link state takes to show a failure, or the end of one.
const LINK_STATE_DELAY: Duration = Duration::from_secs(2);
const LINK_STATE_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Ends a query before the default timeout of the operator's command.
const MAX_QUERY_DURATION_NS: u64 = 8 * NS_PER_S;

/// Returns the relays that links in service connect to this one.
pub(super) fn compute_connectivity(driver: &SharedDriver) -> Connectivity {
    let core = &driver.lock().core;
    let down_links = core.get_down_links().iter().copied().collect();
    Connectivity::new(core.get_network(), core.get_relay_id(), down_links)
}

/// Returns the answer of `relay`, or `None` if no link in service leads to it or its release lacks `request`.
/// Silence of any other relay is a refusal, since a check must not pass without its answer.
pub(super) async fn query_running_relay<T: DeserializeOwned>(
    driver: &SharedDriver,
    relay: RelayId,
    request: &PeerRequest,
) -> Result<Option<T>, Status> {
    let is_reachable = || compute_connectivity(driver).is_reachable(relay);
    let wait_until_unreachable = async {
        tokio::time::sleep(LINK_STATE_DELAY).await;
        while is_reachable() {
            tokio::time::sleep(LINK_STATE_POLL_INTERVAL).await;
        }
    };
    tokio::select! {
        result = query_relay_if_supported(driver, relay, request, MAX_QUERY_DURATION_NS) => match result {
            Err(status) if is_reachable() => {
                let name = driver.lock().core.get_network().get_relay(relay).name.clone();
                Err(create_refusal(format!(
                    "relay {name:?} has links in service, but has not answered a check of the version ({}); repeat the command when its links are less busy",
                    status.message()
                )))
            }
            result => Ok(result.ok().flatten()),
        },
        () = wait_until_unreachable => Ok(None),
    }
}
