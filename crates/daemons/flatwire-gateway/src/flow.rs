//! Keeps a service's flow open, and replaces it when the configuration has changed.
//!
//! An endpoint has one flow of each name, so the old flow must close before the new one can open.
//! A probe, which is a reservation under another name, first shows that the new one will fit.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::{Duration, Instant};

use flatwire_client::{Client, FlowInfo, FlowOptions, FlowState, OperationError, Refusal};
use flatwire_model::{FlowSpec, NS_PER_S};
use tokio::time::sleep;

use crate::alarm::AlarmKind;
use crate::config::Service;
use crate::uplink::Uplink;

const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// The same while the old flow carries the traffic.
const OUTDATED_RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// How often the flows are listed while one of them is not a circuit.
const CIRCUIT_POLL_INTERVAL: Duration = Duration::from_secs(10);
/// How often an online flow is checked for being down.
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

/// Moves each service to its circuit once that is published. Never returns.
pub(crate) async fn adopt_circuits(client: Client, uplinks: Vec<Arc<Uplink>>) {
    loop {
        sleep(CIRCUIT_POLL_INTERVAL).await;
        let mut online_uplinks = uplinks.clone();
        online_uplinks.retain(|uplink| get_online_state(uplink).is_some());
        if online_uplinks.is_empty() {
            continue;
        }
        let mut circuits = client.list_flows().await.unwrap_or_default();
        circuits.retain(|info| info.flow.is_circuit());
        for uplink in online_uplinks {
            let Service { name, flow: Some(options), .. } = &uplink.service else { continue };
            if circuits.iter().any(|info| info.name == *name && matches_spec(options, &info.spec))
                && let Ok(sender) = client.open_flow(name, options.clone()).await
            {
                uplink.set_sender(sender);
            }
        }
    }
}

/// Does the same without a planner, while the online flow of `uplink` is down. Never returns.
pub(crate) async fn replace_down_flow(uplink: Arc<Uplink>, client: Client, options: FlowOptions) {
    loop {
        sleep(DOWN_POLL_INTERVAL).await;
        if get_online_state(&uplink) != Some(FlowState::Down) || !client.is_responsive() {
            continue;
        }
        // A home answers at once if it has a circuit with `options`. `attach_flow` would take any.
        if let Ok(sender) = client.open_flow(&uplink.service.name, options.clone()).await
            && sender.get_info().flow.is_circuit()
        {
            uplink.set_sender(sender);
        }
        sleep(RETRY_INTERVAL).await;
    }
}

/// Returns the state of the open flow of `uplink`, unless that is a circuit.
fn get_online_state(uplink: &Uplink) -> Option<FlowState> {
    uplink.get_sender().filter(|sender| !sender.get_info().flow.is_circuit())?.get_state()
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
        if self.uplink.get_open_sender().is_none()
            && let Ok(sender) = self.client.attach_flow(&self.uplink.service.name).await
        {
            self.uplink.set_sender(sender);
        }
        let mut result = self.request_flow(&self.options).await;
        if result == Err(OperationError::Refused(Refusal::Conflict))
            && let Some(sender) = self.uplink.get_open_sender()
        {
            result = self.replace_flow(sender.get_info()).await;
        }
        match &self.fallback_options {
            _ if result.is_ok() => self.fallback_options = None,
            Some(options) => drop(self.request_flow(options).await),
            None => {}
        }
        result
    }

    async fn request_flow(&self, options: &FlowOptions) -> Result<(), OperationError> {
        let sender = self.client.open_flow(&self.uplink.service.name, options.clone()).await?;
        self.uplink.set_sender(sender);
        Ok(())
    }

    async fn replace_flow(&mut self, old_info: &FlowInfo) -> Result<(), OperationError> {
        let old_options = convert_spec(&old_info.spec);
        if let Err(error) = self.probe_capacity(self.options.clone()).await {
            // The new flow may fit only without the old one. That is tried once, since a failure
            // interrupts the service.
            let is_worth_trying = self.fallback_options.is_none()
                && matches!(
                    error,
                    OperationError::Refused(
                        Refusal::Capacity { .. } | Refusal::RelayCapacity { .. }
                    )
                )
                && self.probe_increment(&old_options, old_info).await;
            if !is_worth_trying {
                return Err(error);
            }
        }
        self.fallback_options = Some(old_options);
        self.client.close_flow(&self.uplink.service.name).await?;
        let start = Instant::now();
        loop {
            match self.request_flow(&self.options).await {
                Err(OperationError::Refused(
                    Refusal::Capacity { .. } | Refusal::RelayCapacity { .. } | Refusal::Overloaded,
                )) if start.elapsed() < RELEASE_TIMEOUT => sleep(RELEASE_POLL_INTERVAL).await,
                result => return result,
            }
        }
    }

    /// Returns whether the new flow's demand beyond that of `old` fits on the old routes, if those
    /// would serve it. A flow that shrinks is probed too: trips may have taken the capacity that its
    /// class must leave free, and then no flow of that class is admitted.
    async fn probe_increment(&self, old: &FlowOptions, old_info: &FlowInfo) -> bool {
        let new = &self.options;
        let keeps_routes = new.destinations.iter().all(|peer| old.destinations.contains(peer))
            && new.class == old.class
            && new.deadline >= old.deadline
            && new.protection <= old.protection;
        let size_ratio = f64::from(old.max_message_bytes) / f64::from(new.max_message_bytes);
        let burst = f64::from(new.burst_messages) - f64::from(old.burst_messages) * size_ratio;
        let rate = new.peak_messages_per_second - old.peak_messages_per_second * size_ratio;
        let increment = FlowOptions {
            burst_messages: burst.ceil().max(1.0) as u32,
            peak_messages_per_second: rate.max(1.0),
            ..new.clone()
        };
        let uses_old_routes =
            |probe: Arc<FlowInfo>| probe.routes.iter().all(|route| old_info.routes.contains(route));
        keeps_routes && self.probe_capacity(increment).await.is_ok_and(uses_old_routes)
    }

    /// Reserves a flow with `options` beside the old one, and releases it again.
    async fn probe_capacity(&self, options: FlowOptions) -> Result<Arc<FlowInfo>, OperationError> {
        let mut hasher = DefaultHasher::new();
        self.uplink.service.name.hash(&mut hasher);
        let name = format!("{PROBE_PREFIX}{:016x}", hasher.finish());
        let hold_time = 2 * options.deadline + HOLD_MARGIN;
        let result = self.client.reserve_flow(&name, options).await;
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
