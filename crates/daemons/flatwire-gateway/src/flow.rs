//! Keeps a service's flow open, and replaces it when the configuration has changed.

use std::sync::Arc;
use std::time::Duration;

use flatwire_client::{Client, FlowOptions, FlowSender, OperationError};
use tokio::time::{sleep, timeout};

use crate::alarm::AlarmKind;
use crate::uplink::Uplink;

const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// The same while the old flow carries the traffic.
const OUTDATED_RETRY_INTERVAL: Duration = Duration::from_secs(10);

/// Keeps the flow of `uplink` open with `options`, or else with its old parameters. Never returns.
pub(crate) async fn maintain_flow(uplink: Arc<Uplink>, client: Client, options: FlowOptions) {
    client.restrict_destinations(&uplink.service.name, options.destinations.clone());
    loop {
        let result = open_flow(&uplink, &client, &options).await;
        // The interval starts now, so a flow that closes after it is opened again at once.
        let retry_timer = sleep(RETRY_INTERVAL);
        let flow_closed = async {
            uplink.wait_for_close().await;
            uplink.raise_alarm(AlarmKind::FlowUnavailable, "the flow was closed");
        };
        match (result, uplink.get_open_sender()) {
            (Ok(()), _) => flow_closed.await,
            (Err(error), None) => uplink.raise_alarm(AlarmKind::FlowUnavailable, error),
            (Err(_), Some(sender)) if has_options(&sender, &options) => {}
            (Err(error), Some(_)) => {
                let detail = format!("the flow keeps its old parameters; the new ones: {error}");
                uplink.raise_alarm(AlarmKind::FlowOutdated, detail);
                let _ = timeout(OUTDATED_RETRY_INTERVAL, flow_closed).await;
                continue;
            }
        }
        retry_timer.await;
    }
}

/// Resumes an installed flow that reaches a peer at once, which needs no planner. Then opens the flow
/// with `options`, or replaces it.
async fn open_flow(
    uplink: &Uplink,
    client: &Client,
    options: &FlowOptions,
) -> Result<(), OperationError> {
    let name = &uplink.service.name;
    if uplink.get_open_sender().is_none()
        && let Ok(sender) = client.attach_flow(name).await
        && sender
            .get_info()
            .spec
            .destinations
            .iter()
            .any(|peer| options.destinations.contains(peer))
    {
        uplink.set_sender(sender);
    }
    uplink.set_sender(client.replace_flow(name, options.clone()).await?);
    Ok(())
}

fn has_options(sender: &FlowSender, options: &FlowOptions) -> bool {
    let spec = &sender.get_info().spec;
    options.clone().into_spec(&spec.source).as_ref() == Ok(spec)
}
