//! Keeps a service's flow open, and replaces it when the configuration has changed.
//!
//! An endpoint has one flow of each name, so the old flow must close before the new one can open.
//! A probe, which is a reservation under another name, first shows that the new one fits beside it.
//! The old flow's own capacity does not count: it stays booked after the close, and any open can then take it.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::{Duration, Instant};

use flatwire_client::{
    Client, FlowInfo, FlowOptions, FlowSender, FlowState, OperationError, Refusal,
};
use flatwire_model::{FlowSpec, NS_PER_S};
use tokio::time::sleep;

use crate::alarm::AlarmKind;
use crate::config::Service;
use crate::uplink::Uplink;

const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// The same while the old flow carries the traffic.
const OUTDATED_RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// How often the flows are listed to find new circuits.
const CIRCUIT_POLL_INTERVAL: Duration = Duration::from_secs(10);
/// How often a flow is checked for being down.
const DOWN_POLL_INTERVAL: Duration = Duration::from_millis(250);
const PROBE_PREFIX: &str = "~gateway-probe-";
/// A closed flow's capacity is usually free after twice its deadline and this margin.
const HOLD_MARGIN: Duration = Duration::from_millis(500);
/// How long and how often an open is repeated while a closed flow may still hold its capacity.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(5);
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(50);

struct FlowManager {
    uplink: Arc<Uplink>,
    client: Client,
    options: FlowOptions,
    /// The parameters of a flow that was closed for a replacement that has not opened.
    fallback_options: Option<FlowOptions>,
}

/// Keeps the flow of `uplink` open with `options`, or else with its old parameters. Never returns.
pub(crate) async fn maintain_flow(uplink: Arc<Uplink>, client: Client, options: FlowOptions) {
    let mut manager =
        FlowManager { uplink: uplink.clone(), client, options, fallback_options: None };
    loop {
        let result = manager.open_flow().await;
        // The interval starts now, so a flow that closes after it is opened again at once.
        let retry_timer = sleep(RETRY_INTERVAL);
        let flow_closed = uplink.wait_for_close();
        match (result, uplink.get_open_sender()) {
            (Ok(()), Some(_)) => flow_closed.await,
            (Ok(()), None) => {}
            (Err(error), None) => uplink.raise_alarm(AlarmKind::FlowUnavailable, error),
            (Err(_), Some(sender)) if manager.is_current(&sender.get_info().spec) => {}
            (Err(error), Some(_)) => {
                let detail = format!("the flow keeps its old parameters; the new ones: {error}");
                uplink.raise_alarm(AlarmKind::FlowOutdated, detail);
                let _ = tokio::time::timeout(OUTDATED_RETRY_INTERVAL, flow_closed).await;
                continue;
            }
        }
        retry_timer.await;
    }
}

/// Moves each service to its latest circuit once that is published. Never returns.
pub(crate) async fn adopt_circuits(client: Client, uplinks: Vec<Arc<Uplink>>) {
    loop {
        sleep(CIRCUIT_POLL_INTERVAL).await;
        if uplinks.iter().all(|uplink| uplink.get_open_sender().is_none()) {
            continue;
        }
        let flows = client.list_flows().await.unwrap_or_default();
        for uplink in &uplinks {
            let Service { name, flow: Some(options), .. } = &uplink.service else { continue };
            let is_successor = |info: &FlowInfo| {
                info.name == *name
                    && matches_spec(options, &info.spec)
                    && is_later_circuit(uplink, info)
            };
            if flows.iter().any(is_successor)
                && let Ok(sender) = client.open_flow(name, options.clone()).await
            {
                uplink.set_sender(sender);
            }
        }
    }
}

/// Does the same without a planner, while the flow of `uplink` is down. Never returns.
pub(crate) async fn replace_down_flow(uplink: Arc<Uplink>, client: Client, options: FlowOptions) {
    loop {
        sleep(DOWN_POLL_INTERVAL).await;
        let state = uplink.get_sender().and_then(|sender| sender.get_state());
        if state != Some(FlowState::Down) || !client.is_responsive() {
            continue;
        }
        let retry_timer = sleep(RETRY_INTERVAL);
        // A home answers at once if it has a circuit with `options`. `attach_flow` would take any.
        if let Ok(sender) = client.open_flow(&uplink.service.name, options.clone()).await
            && is_later_circuit(&uplink, sender.get_info())
        {
            uplink.set_sender(sender);
        }
        retry_timer.await;
    }
}

/// Returns whether `info` is a circuit that supersedes the open flow of `uplink`. That can be an
/// earlier circuit with the same parameters, which a change of its row has made an online flow.
fn is_later_circuit(uplink: &Uplink, info: &FlowInfo) -> bool {
    info.flow.is_circuit()
        && uplink.get_open_sender().is_none_or(|sender| sender.get_info().flow < info.flow)
}

fn matches_spec(options: &FlowOptions, spec: &FlowSpec<String>) -> bool {
    options.clone().into_spec(&spec.source).as_ref() == Ok(spec)
}

/// Closes the probes of a gateway that stopped during a replacement.
pub(crate) async fn close_abandoned_probes(client: Client) {
    let close_probes = async || {
        for flow in client.list_flows().await? {
            if flow.name.starts_with(PROBE_PREFIX) {
                client.close_flow(&flow.name).await?;
            }
        }
        Ok::<_, OperationError>(())
    };
    while close_probes().await.is_err() {
        sleep(RETRY_INTERVAL).await;
    }
}

impl FlowManager {
    fn is_current(&self, spec: &FlowSpec<String>) -> bool {
        matches_spec(&self.options, spec)
    }

    /// Resumes an installed flow at once, which needs no planner, and then replaces it if the
    /// configuration has changed.
    async fn open_flow(&mut self) -> Result<(), OperationError> {
        let mut unused_sender = None;
        if self.uplink.get_open_sender().is_none()
            && let Ok(sender) = self.client.attach_flow(&self.uplink.service.name).await
        {
            unused_sender = self.adopt_sender(sender);
        }
        let mut result = self.request_flow(&self.options).await;
        if result == Err(OperationError::Refused(Refusal::Conflict))
            && let Some(sender) = self.uplink.get_open_sender().or(unused_sender.map(Arc::new))
        {
            result = self.replace_flow(&sender).await;
        }
        if result.is_ok() {
            self.fallback_options = None;
        } else if self.uplink.get_open_sender().is_none() {
            self.restore_flow().await;
        }
        result
    }

    async fn request_flow(&self, options: &FlowOptions) -> Result<(), OperationError> {
        let sender = self.client.open_flow(&self.uplink.service.name, options.clone()).await?;
        self.adopt_sender(sender);
        Ok(())
    }

    /// Sends on the flow of `sender`, or returns `sender` if that flow reaches only former peers.
    fn adopt_sender(&self, sender: FlowSender) -> Option<FlowSender> {
        let destinations = &sender.get_info().spec.destinations;
        if !destinations.iter().any(|name| self.options.destinations.contains(name)) {
            return Some(sender);
        }
        self.uplink.set_sender(sender);
        None
    }

    async fn replace_flow(&mut self, sender: &FlowSender) -> Result<(), OperationError> {
        // A relay or link that fails during the probe's hold time invalidates its result.
        loop {
            let health = sender.get_health();
            self.probe_capacity().await?;
            if sender.get_health() == health {
                break;
            }
        }
        self.fallback_options = Some(convert_spec(&sender.get_info().spec));
        self.reopen_flow().await
    }

    /// Closes the service's flow, and opens it with `options`. If those are refused, the old flow
    /// takes its capacity back as soon as that is released, before another open does.
    async fn reopen_flow(&self) -> Result<(), OperationError> {
        self.client.close_flow(&self.uplink.service.name).await?;
        let start = Instant::now();
        loop {
            let result = self.request_flow(&self.options).await;
            let may_fit_later = matches!(
                result,
                Err(OperationError::Refused(
                    Refusal::Capacity { .. } | Refusal::RelayCapacity { .. } | Refusal::Overloaded,
                ))
            );
            if !may_fit_later || start.elapsed() >= RELEASE_TIMEOUT || self.restore_flow().await {
                return result;
            }
            sleep(RELEASE_POLL_INTERVAL).await;
        }
    }

    /// Returns whether the flow is open with `fallback_options`.
    async fn restore_flow(&self) -> bool {
        match &self.fallback_options {
            Some(options) => self.request_flow(options).await.is_ok(),
            None => false,
        }
    }

    /// Reserves a flow with `options` beside the old one, and releases it again.
    async fn probe_capacity(&self) -> Result<(), OperationError> {
        let mut hasher = DefaultHasher::new();
        self.uplink.service.name.hash(&mut hasher);
        let name = format!("{PROBE_PREFIX}{:016x}", hasher.finish());
        // A switch may have failed because the probe's own capacity was released late.
        let margin = if self.fallback_options.is_some() { RELEASE_TIMEOUT } else { HOLD_MARGIN };
        let hold_time = 2 * self.options.deadline + margin;
        let result = self.client.reserve_flow(&name, self.options.clone()).await.map(drop);
        if !matches!(&result, Err(OperationError::Refused(refusal)) if *refusal != Refusal::Conflict)
        {
            self.client.close_flow(&name).await?;
            sleep(hold_time).await;
        }
        result
    }
}

fn convert_spec(spec: &FlowSpec<String>) -> FlowOptions {
    FlowOptions {
        destinations: spec.destinations.clone(),
        class: spec.class,
        deadline: Duration::from_nanos(spec.deadline_ns),
        max_message_bytes: spec.max_message_bytes,
        burst_messages: spec.burst_messages,
        // `into_spec` rounds the interval down.
        peak_messages_per_second: NS_PER_S as f64 / (spec.message_interval_ns as f64 + 0.5),
        protection: spec.protection,
    }
}

#[cfg(test)]
mod tests {
    use flatwire_client::FlowClass;

    use super::*;

    #[test]
    fn converted_spec_requests_the_same_flow() {
        for rate in 1..=25_600 {
            let mut options = FlowOptions::new(FlowClass::Trip, ["east"]);
            options.peak_messages_per_second = rate.into();
            let spec = options.into_spec("west").unwrap();
            assert!(matches_spec(&convert_spec(&spec), &spec), "rate {rate}");
        }
    }
}
