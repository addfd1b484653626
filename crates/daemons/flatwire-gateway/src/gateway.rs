//! Starts the services, and dispatches the endpoint's deliveries and events to them.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use flatwire_client::{
    Client, ConnectError, ConnectOptions, Delivery, EndpointEvent, FlowId, Rejection,
};
use socket2::{Domain, Socket, Type};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::alarm::{AlarmKind, Alarms, log_warning};
use crate::arrival::monitor_clocks;
use crate::config::{Device, GatewayConfig};
use crate::flow::maintain_flow;
use crate::lan::LanMonitor;
use crate::monitor::serve_monitor;
use crate::priority::maintain_priority;
use crate::receipt::{Injection, report_outcomes};
use crate::redundancy::{Partner, StandbyCause};
use crate::service::RunningService;
use crate::uplink::Uplink;

/// Runs the gateway until an error. It is meant for a single-threaded runtime, on which a message
/// passes from a device to the relay without waking another thread.
pub async fn run_gateway(config: GatewayConfig) -> anyhow::Result<()> {
    // Unlike a missing interface, a missing capability cannot appear later.
    if config.services.iter().any(|service| matches!(service.device, Device::Goose { .. })) {
        Socket::new(Domain::PACKET, Type::RAW, None)
            .context("a GOOSE service requires CAP_NET_RAW")?;
    }
    let (config, alarms) = (Arc::new(config), Alarms::new());
    alarms.start_logger(config.syslog_socket.clone())?;
    let lan =
        LanMonitor::start(&config, alarms.clone()).context("cannot monitor the interfaces")?;
    tokio::spawn(maintain_priority());
    tokio::spawn(monitor_clocks());
    tokio::spawn(serve_monitor(config.monitor_address, alarms.clone()));
    let Some(redundancy) = config.redundancy.clone() else {
        let mut services = Services::start(&config, &lan, &alarms);
        services.activate_services(&config, Duration::ZERO);
        services.serve(&connect_client(&config).await?).await;
        bail!(
            "another client took over endpoint {:?}; a redundant pair requires [redundancy]",
            config.endpoint
        );
    };
    let mut partner = Partner::open(redundancy, lan.clone(), alarms.clone());
    let mut cause = StandbyCause::Started;
    loop {
        alarms.raise(AlarmKind::Standby, cause);
        let mut services = Services::start(&config, &lan, &alarms);
        let observer_options = ConnectOptions::new(&config.endpoint, config.relays.clone())?;
        let gap_duration = partner.wait_for_takeover(cause, observer_options).await?;
        services.activate_services(&config, gap_duration);
        let client = Client::start(build_connect_options(&config)?)?;
        cause = tokio::select! {
            () = services.serve(&client) => StandbyCause::Replaced,
            cause = partner.send_active_heartbeats(&client) => cause,
        };
    }
}

fn build_connect_options(config: &GatewayConfig) -> Result<ConnectOptions, ConnectError> {
    Ok(ConnectOptions::new(&config.endpoint, config.relays.clone())?
        .enable_receiving()
        .protect_senders())
}

/// Fails if a relay refuses the endpoint. A relay that has not started yet is awaited.
async fn connect_client(config: &GatewayConfig) -> Result<Client, ConnectError> {
    match Client::connect(build_connect_options(config)?).await {
        Err(error @ ConnectError::Unreachable { .. }) => {
            log_warning(format!("{error}; retrying"));
            Client::start(build_connect_options(config)?)
        }
        result => result,
    }
}

/// The services of one period on standby, and of the active period after it. Dropping it closes their sockets.
struct Services {
    services: HashMap<String, Arc<RunningService>>,
    /// The messages of each service that have no outcome yet. Their flow's rate limits their number.
    outcome_queues: HashMap<String, mpsc::UnboundedSender<(Delivery, Injection)>>,
    tasks: JoinSet<()>,
    alarms: Arc<Alarms>,
}

impl Services {
    /// Opens only the sockets that receive GOOSE frames, which both gateways of a pair can have.
    fn start(config: &Arc<GatewayConfig>, lan: &LanMonitor, alarms: &Arc<Alarms>) -> Self {
        let (mut services, mut tasks) = (HashMap::new(), JoinSet::new());
        for (service, status) in config.services.iter().zip(lan.iter_statuses()) {
            let running = RunningService::new(service.clone(), status, alarms);
            if service.selects_frames() {
                tasks.spawn(running.clone().maintain_adapter(config.clone()));
            }
            services.insert(service.name.clone(), running);
        }
        Self { services, outcome_queues: HashMap::new(), tasks, alarms: alarms.clone() }
    }

    /// Opens the other sockets. No gateway may have been active for `gap_duration`.
    fn activate_services(&mut self, config: &Arc<GatewayConfig>, gap_duration: Duration) {
        for running in self.services.values() {
            running.uplink.end_standby(gap_duration);
            self.tasks.spawn(running.clone().report_lan_losses());
            if !running.uplink.service.selects_frames() {
                self.tasks.spawn(running.clone().maintain_adapter(config.clone()));
            }
        }
    }

    /// Returns when another client has fenced this one.
    async fn serve(&mut self, client: &Client) {
        self.alarms
            .raise(AlarmKind::Active, format_args!("serving endpoint {}", client.get_endpoint()));
        for (name, service) in &self.services {
            let ((queue, injections), receiver) = (mpsc::unbounded_channel(), client.clone());
            self.outcome_queues.insert(name.clone(), queue);
            self.tasks.spawn(report_outcomes(injections, move |delivery, is_delivered| {
                receiver.acknowledge_delivery(delivery, is_delivered)
            }));
            if let Some(options) = service.uplink.service.flow.clone() {
                self.tasks.spawn(maintain_flow(service.uplink.clone(), client.clone(), options));
            }
        }
        loop {
            tokio::select! {
                result = client.forward_message(|delivery| self.dispatch_delivery(delivery)) => {
                    if result.is_none() {
                        return;
                    }
                }
                event = client.next_event() => match event {
                    None | Some(EndpointEvent::FlowEnded { reason: Rejection::Fenced, .. }) => return,
                    Some(event) => self.dispatch_event(event),
                },
            }
        }
    }

    /// Returns false if no service takes the message, and else `None`, since its outcome follows later.
    fn dispatch_delivery(&self, delivery @ Delivery { flow, .. }: &Delivery) -> Option<bool> {
        match self
            .services
            .get(&flow.name)
            .filter(|service| service.uplink.service.peers.contains(&flow.source))
        {
            Some(service) => {
                let injection = service.inject_message(delivery);
                let _ = self.outcome_queues[&flow.name].send((delivery.clone(), injection));
                None
            }
            None => {
                let detail = format_args!("no service {:?} has peer {:?}", flow.name, flow.source);
                self.alarms.raise(AlarmKind::MessageUnexpected, detail);
                Some(false)
            }
        }
    }

    fn dispatch_event(&self, event: EndpointEvent) {
        match event {
            EndpointEvent::FlowState { flow, state } => {
                self.iter_uplinks(flow).for_each(|uplink| uplink.report_state(state))
            }
            EndpointEvent::FlowEnded { flow, .. } => {
                self.iter_uplinks(flow).for_each(Uplink::handle_flow_closed)
            }
            EndpointEvent::Detached { reason, .. } => {
                self.alarms.raise(AlarmKind::RelayRefused, reason)
            }
            _ => {}
        }
    }

    fn iter_uplinks(&self, flow: FlowId) -> impl Iterator<Item = &Uplink> {
        let uplinks = self.services.values().map(|service| &*service.uplink);
        uplinks.filter(move |uplink| {
            uplink.get_sender().is_some_and(|sender| sender.get_info().flow == flow)
        })
    }
}
