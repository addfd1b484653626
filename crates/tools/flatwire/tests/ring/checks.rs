//! Observes a [`Ring`] as its clients and operators do.

use super::updates::run_in_background;
use super::*;

/// Opens a protected flow from r0 to r2, and has it deliver a message.
pub(crate) async fn assert_flow_opens(ring: &Ring, name: &str) {
    let (sender, receiver) =
        (ring.connect_sender("scada").await, ring.connect_receiver("breaker").await);
    collect_deliveries(&receiver);
    send_until_confirmed(&open_flow(&sender, name, create_flow_options(&["breaker"])).await).await;
    receiver.close().await;
}

/// Waits until the output of `flatwire status` at `relay` contains each of `expected`.
pub(crate) async fn wait_for_status(ring: &Ring, relay: usize, expected: &[&str]) -> CommandResult {
    retry_until_ok(async || {
        let result = run_in_background(ring.create_client_command(relay, "status")).await;
        let text = result.stdout.split_whitespace().collect::<Vec<_>>().join(" ");
        if expected.iter().all(|part| text.contains(part)) { Ok(result) } else { Err(result) }
    })
    .await
}

pub(crate) async fn list_flow_names(client: &Client) -> Vec<String> {
    let flows = retry_until_ok(async || client.list_flows().await).await;
    flows.into_iter().map(|info| info.name).collect()
}
