//! An application's inputs, timers and reconnects.

use flatwire_flow::EndpointOutput;
use flatwire_flow::api::RelayEvent;
use flatwire_model::NS_PER_MS;
use rand::RngExt;

use crate::endpoint::{Endpoint, EndpointInput, ReplayOutput};
use crate::replay::Context;

const MIN_RECONNECT_DELAY_NS: u64 = 20 * NS_PER_MS;
/// The reconnect delay doubles up to this many times.
const MAX_BACKOFF_EXPONENT: u32 = 4;

impl Endpoint {
    pub(crate) fn handle_input(
        &mut self,
        now_ns: u64,
        input: EndpointInput,
        context: &mut Context,
    ) {
        if self.resume_ns.is_some() {
            return self.deferred_inputs.push_back(input);
        }
        match input {
            EndpointInput::Connected(connection) => {
                let Some(home_index) = self.find_home(connection) else { return };
                self.homes[home_index].failure_count = 0;
                self.core.handle_connected(now_ns, home_index);
            }
            EndpointInput::Disconnected(connection) => {
                let Some(home_index) = self.find_home(connection) else { return };
                self.core.handle_disconnected(now_ns, home_index);
                let home = &mut self.homes[home_index];
                let delay_ns =
                    MIN_RECONNECT_DELAY_NS << home.failure_count.min(MAX_BACKOFF_EXPONENT);
                home.failure_count += 1;
                let connect_ns = now_ns + context.rng.random_range(delay_ns / 2..=delay_ns);
                self.replace_connection(home_index, connect_ns, context);
            }
            EndpointInput::Event(connection, event) => {
                let Some(home_index) = self.find_home(connection) else { return };
                if let RelayEvent::IncomingFlow(info) = &event
                    && let Some(&flow_index) = context.flow_indices.get(&info.name)
                {
                    self.flow_indices.insert(info.flow, flow_index);
                }
                self.core.handle_relay_event(now_ns, home_index, event);
            }
            EndpointInput::Action(scheduled_ns, action) => {
                self.perform_action(now_ns, scheduled_ns, action, context);
            }
            EndpointInput::Reconnect => {
                for home_index in 0..self.homes.len() {
                    self.core.handle_disconnected(now_ns, home_index);
                    self.replace_connection(home_index, now_ns, context);
                }
            }
        }
        self.drain_core(now_ns, context);
    }

    pub(crate) fn handle_timeout(&mut self, now_ns: u64, context: &mut Context) {
        self.resume_ns = None;
        while let Some(input) = self.deferred_inputs.pop_front() {
            self.handle_input(now_ns, input, context);
        }
        self.release_held_offers(now_ns, context);
        if self.core.poll_timeout().is_some_and(|timeout_ns| timeout_ns <= now_ns) {
            self.core.handle_timeout(now_ns);
            self.drain_core(now_ns, context);
        }
        for home in &mut self.homes {
            if home.connect_ns.take_if(|connect_ns| *connect_ns <= now_ns).is_some() {
                context.outputs.push_back(ReplayOutput::Connect(home.connection));
            }
        }
    }

    fn replace_connection(&mut self, home_index: usize, connect_ns: u64, context: &mut Context) {
        let home = &mut self.homes[home_index];
        if home.connect_ns.replace(connect_ns).is_none() {
            context.outputs.push_back(ReplayOutput::Disconnect(home.connection));
            home.connection.attempt_index += 1;
        }
    }

    pub(crate) fn drain_core(&mut self, now_ns: u64, context: &mut Context) {
        while let Some(delivery) = self.core.take_delivery(now_ns) {
            self.record_delivery(now_ns, &delivery, context);
        }
        while let Some(event) = self.core.poll_event() {
            self.handle_core_event(now_ns, event, context);
        }
        while let Some(output) = self.core.poll_output() {
            match output {
                EndpointOutput::Request { home_index, request, priority } => {
                    let connection = self.homes[home_index].connection;
                    context.outputs.push_back(ReplayOutput::Request(connection, request, priority));
                }
                EndpointOutput::Reconnect { home_index } => {
                    self.replace_connection(home_index, now_ns, context);
                }
            }
        }
    }
}
