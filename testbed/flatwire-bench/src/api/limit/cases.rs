//! The loads that fill a relay's processing time, and their grids.

use std::time::Duration;

use flatwire_client::{FlowClass, FlowOptions, Protection};
use flatwire_model::{Network, NetworkError, Policy, RelayId, Site};
use flatwire_scenario::Scenario;
use serde::Serialize;

use crate::api::network::{create_fast_link, format_device};

/// A load whose flows are opened until a relay refuses one for its processing time.
#[derive(Clone, Copy, Debug, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Case {
    /// One 40 ms alarm from each connection
    OwnConnections,
    /// A burst of 8 trips from each connection
    TripBursts,
    /// 20 alarms, and then trips with bursts of 100 and a bound of 400 ms
    AlarmsThenTrips,
    /// One 100 ms alarm from each connection, at a relay with 2,711 endpoints
    ManyEndpoints,
    /// Many 40 ms alarms from each of 30 connections
    SharedConnections,
    /// The same with messages of 1,200 bytes
    LargeMessages,
    /// 40 ms alarms from four relays to one connection
    FanIn,
    /// One 40 ms alarm to each connection
    FanOut,
}

/// Flows with one contract.
#[derive(Clone, Copy)]
pub(crate) struct FlowGroup {
    pub class: FlowClass,
    pub deadline: Duration,
    pub message_bytes: u32,
    pub burst_messages: u32,
    pub max_flow_count: usize,
}

impl FlowGroup {
    /// With one route, each booked record is a message that no second copy can replace.
    pub(crate) fn create_options(&self, destination: &str) -> FlowOptions {
        FlowOptions {
            deadline: self.deadline,
            max_message_bytes: self.message_bytes,
            burst_messages: self.burst_messages,
            peak_messages_per_second: 4.0 * f64::from(self.burst_messages),
            protection: Protection::None,
            ..FlowOptions::new(self.class, [destination])
        }
    }
}

/// The endpoints and flows of a [`Case`]. Flows take the endpoints in turn.
pub(crate) struct Load {
    pub ingress_count: usize,
    pub sender_count: usize,
    pub receiver_count: usize,
    /// In the order of admission. At most one has trips, and at most one has another class.
    pub groups: Vec<FlowGroup>,
}

pub(crate) fn format_receiver(index: usize) -> String {
    format!("receiver-{index}")
}

impl Case {
    pub(crate) fn create_load(self) -> Load {
        let alarms = FlowGroup {
            class: FlowClass::Alarm,
            deadline: Duration::from_millis(40),
            message_bytes: 128,
            burst_messages: 1,
            max_flow_count: usize::MAX,
        };
        let trips = FlowGroup { class: FlowClass::Trip, burst_messages: 8, ..alarms };
        let slow_trips =
            FlowGroup { deadline: Duration::from_millis(400), burst_messages: 100, ..trips };
        let slow_alarms = FlowGroup { deadline: Duration::from_millis(100), ..alarms };
        let (ingress_count, sender_count, receiver_count, groups) = match self {
            Self::OwnConnections => (1, 2_000, 1, vec![alarms]),
            Self::TripBursts => (1, 2_000, 1, vec![trips]),
            Self::AlarmsThenTrips => {
                (1, 140, 1, vec![FlowGroup { max_flow_count: 20, ..alarms }, slow_trips])
            }
            Self::ManyEndpoints => (1, 2_711, 1, vec![slow_alarms]),
            Self::SharedConnections => (1, 30, 1, vec![alarms]),
            Self::LargeMessages => (1, 30, 1, vec![FlowGroup { message_bytes: 1_200, ..alarms }]),
            Self::FanIn => (4, 32, 1, vec![alarms]),
            Self::FanOut => (1, 1, 2_000, vec![alarms]),
        };
        Load { ingress_count, sender_count, receiver_count, groups }
    }
}

impl Load {
    /// Creates a star whose center, relay 0, is the egress.
    pub(crate) fn create_scenario(&self, speed_percent: u16) -> Result<Scenario, NetworkError> {
        let mut network = Network::default();
        network.policy = Policy::allow_all();
        let site = Site { name: "site".into(), is_control_center: true, x_km: 0.0, y_km: 0.0 };
        let site = network.add_site(site)?;
        let egress = network.add_relay("egress", site)?;
        network.add_planner("planner", egress)?;
        for index in 0..self.ingress_count {
            let ingress = network.add_relay(&format!("ingress-{index}"), site)?;
            network.add_link(create_fast_link([ingress, egress], 44))?;
        }
        for index in 0..self.sender_count {
            let ingress = RelayId::from_index(1 + index % self.ingress_count);
            network.add_endpoint(&format_device(index), &[ingress])?;
        }
        for index in 0..self.receiver_count {
            network.add_endpoint(&format_receiver(index), &[egress])?;
        }
        network.relays.iter_mut().for_each(|relay| relay.speed_percent = speed_percent);
        Ok(Scenario { loss_rates: vec![0.0; network.links.len()], network, ..Scenario::default() })
    }
}
