//! Starts the services, and dispatches the endpoint's deliveries and events to them.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use flatwire_client::{
    Bytes, Client, ConnectError, ConnectOptions, Delivery, EndpointEvent, FlowId, Rejection,
};
use prometheus_client::metrics::counter::Counter;
use tokio::net::TcpListener;
use tokio::task::JoinSet;

use crate::alarm::{AlarmKind, Alarms};
use crate::config::{Device, GatewayConfig};
use crate::goose::GooseAdapter;
use crate::monitor::serve_monitor;
use crate::priority::maintain_priority;
use crate::redundancy::Partner;
use crate::tcp::{Role, TcpAdapter};
use crate::udp::UdpAdapter;
use crate::uplink::Uplink;

/// How long a gateway that has just taken over counts as active without an attached relay.
const ATTACH_TIMEOUT: Duration = Duration::from_secs(1);

/// Passes a peer's message to the device side, without blocking.
type Injector = Box<dyn Fn(Bytes) + Send + Sync>;

/// Runs the gateway until an error. It is meant for a single-threaded runtime, on which a message
/// passes from a device to the relay without waking another thread.
pub async fn run_gateway(config: GatewayConfig) -> anyhow::Result<()> {
    let alarms = Alarms::new();
    alarms.start_logger(config.syslog_socket.clone())?;
    tokio::spawn(maintain_priority());
    let address = config.monitor_address;
    let listener = TcpListener::bind(address)
        .await
        .with_context(|| format!("cannot bind monitor_address {address}"))?;
    tokio::spawn(serve_monitor(listener, alarms.clone()));
    let Some(redundancy) = config.redundancy else {
        let mut services = Services::open(&config, &alarms).await?;
        services.serve(&connect_client(&config).await?).await;
        bail!(
            "another client took over endpoint {:?}; a redundant pair requires [redundancy]",
            config.endpoint
        );
    };
    let mut partner = Partner::open(redundancy, alarms.clone()).await?;
    // A standby that could not take over fails now.
    Services::open(&config, &alarms).await?.tasks.shutdown().await;
    let mut was_fenced = false;
    loop {
        alarms.raise(
            "",
            AlarmKind::Standby,
            if was_fenced { "the partner took over" } else { "started" },
        );
        partner.wait_for_takeover(was_fenced).await;
        let mut services = Services::open(&config, &alarms).await?;
        let client = Client::start(build_connect_options(&config)?)?;
        tokio::select! {
            () = services.serve(&client) => was_fenced = true,
            () = send_active_heartbeats(&mut partner, &client) => {}
        }
    }
}

fn build_connect_options(config: &GatewayConfig) -> Result<ConnectOptions, ConnectError> {
    Ok(ConnectOptions::new(&config.endpoint, config.relays.clone())?.enable_receiving())
}

/// Fails if a relay refuses the endpoint. A relay that has not started yet is awaited.
async fn connect_client(config: &GatewayConfig) -> Result<Client, ConnectError> {
    match Client::connect(build_connect_options(config)?).await {
        Err(error @ ConnectError::Unreachable { .. }) => {
            eprintln!("{error}; retrying");
            Client::start(build_connect_options(config)?)
        }
        result => result,
    }
}

/// A gateway that has lost its relays stops claiming to be active, so that its partner tries.
async fn send_active_heartbeats(partner: &mut Partner, client: &Client) {
    let start = Instant::now();
    loop {
        partner.exchange_heartbeats(client.is_attached() || start.elapsed() < ATTACH_TIMEOUT).await;
    }
}

struct RunningService {
    uplink: Arc<Uplink>,
    inject: Injector,
    received_count: Counter,
}

/// The services of an active gateway. Dropping it closes their sockets.
struct Services {
    services: HashMap<String, RunningService>,
    tasks: JoinSet<()>,
    alarms: Arc<Alarms>,
}

impl Services {
    async fn open(config: &GatewayConfig, alarms: &Arc<Alarms>) -> anyhow::Result<Self> {
        let (mut services, mut tasks) = (HashMap::new(), JoinSet::new());
        for service in &config.services {
            let uplink = Uplink::new(service.clone(), alarms.clone());
            let inject = open_device(config, &uplink, &mut tasks)
                .await
                .with_context(|| format!("service {:?}", service.name))?;
            let received_count = alarms.get_message_counter(&service.name, "received");
            services
                .insert(service.name.clone(), RunningService { uplink, inject, received_count });
        }
        Ok(Self { services, tasks, alarms: alarms.clone() })
    }

    /// Returns when another client has fenced this one.
    async fn serve(&mut self, client: &Client) {
        self.alarms.raise(
            "",
            AlarmKind::Active,
            format_args!("serving endpoint {}", client.get_endpoint()),
        );
        for RunningService { uplink, .. } in self.services.values() {
            if let Some(options) = uplink.service.flow.clone() {
                self.tasks.spawn(uplink.clone().maintain_flow(client.clone(), options));
            }
        }
        loop {
            tokio::select! {
                delivery = client.receive() => match delivery {
                    Some(delivery) => self.dispatch_delivery(delivery),
                    None => return,
                },
                event = client.next_event() => match event {
                    None | Some(EndpointEvent::FlowEnded { reason: Rejection::Fenced, .. }) => return,
                    Some(event) => self.dispatch_event(event),
                },
            }
        }
    }

    fn dispatch_delivery(&self, Delivery { flow, payload, .. }: Delivery) {
        match self
            .services
            .get(&flow.name)
            .filter(|service| service.uplink.service.peers.contains(&flow.source))
        {
            Some(service) => {
                (service.inject)(payload);
                service.received_count.inc();
            }
            None => {
                let detail = format_args!("no service {:?} has peer {:?}", flow.name, flow.source);
                self.alarms.raise("", AlarmKind::MessageUnexpected, detail);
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
                self.alarms.raise("", AlarmKind::RelayRefused, reason)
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

async fn open_device(
    config: &GatewayConfig,
    uplink: &Arc<Uplink>,
    tasks: &mut JoinSet<()>,
) -> anyhow::Result<Injector> {
    Ok(match &uplink.service.device {
        Device::Goose { interface, filter } => {
            let interface_filters =
                config.services.iter().filter_map(|service| match &service.device {
                    Device::Goose { interface: other, filter } if other == interface => {
                        Some(filter.clone())
                    }
                    _ => None,
                });
            let adapter = Arc::new(GooseAdapter::open(
                interface,
                filter.clone(),
                interface_filters.collect(),
                uplink.clone(),
            )?);
            tasks.spawn(adapter.clone().forward_frames());
            Box::new(move |frame| adapter.inject_frame(&frame))
        }
        &Device::Udp { listen, connect } => {
            let adapter = Arc::new(UdpAdapter::open(listen, connect, uplink.clone())?);
            tasks.spawn(adapter.clone().forward_datagrams());
            Box::new(move |payload| adapter.inject_datagram(&payload))
        }
        Device::TcpListen(address) => {
            let listener = TcpListener::bind(address)
                .await
                .with_context(|| format!("cannot bind TCP address {address}"))?;
            start_tcp_adapter(Role::Listen(listener), uplink, tasks)
        }
        &Device::TcpConnect(address) => start_tcp_adapter(Role::Connect(address), uplink, tasks),
    })
}

fn start_tcp_adapter(role: Role, uplink: &Arc<Uplink>, tasks: &mut JoinSet<()>) -> Injector {
    let flow = uplink.service.flow.as_ref().expect("a TCP service always has an outgoing flow");
    let adapter = TcpAdapter::new(role, uplink.clone(), flow.max_message_bytes as usize);
    let (handle_message, accept_streams) = adapter.start_service();
    tasks.spawn(accept_streams);
    Box::new(handle_message)
}
