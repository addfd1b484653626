//! The runtime's side of the pacer thread.

use std::collections::VecDeque;

use anyhow::Context;
use flatwire_config::RelayConfig;
use flatwire_crypto::generate_seed;
use flatwire_model::{AdminState, Network, RelayId};
use flatwire_pacer::{PacerHandle, PacerOptions, PortAddress, RelayClock, start_pacer};
use flatwire_proto::{Forwarder, ForwarderCommand};

/// Most commands that wait for room in the ring. Further records are dropped, like lost cells.
const MAX_BACKLOG_COUNT: usize = 65_536;

/// The pacer's handle, with a queue for bursts that exceed its command ring.
pub struct Pacer {
    pub handle: PacerHandle,
    backlog: VecDeque<ForwarderCommand>,
}

impl Pacer {
    /// Binds the relay's link sockets and starts sending cells.
    pub fn start(
        config: &RelayConfig,
        network: &Network,
        relay: RelayId,
        clock: &RelayClock,
    ) -> anyhow::Result<Self> {
        let wait_strategy = config.pacer.wait_strategy;
        let options = PacerOptions { wait_strategy, cpu: config.pacer.core, ..Default::default() };
        let addresses = get_port_addresses(config, network, relay)?;
        if let Some(core) = config.pacer.core.filter(|_| !config.pacer.other_cores.is_empty()) {
            // The pacer derives from this whether it shares its core, and where its standby runs.
            flatwire_sys::thread::set_affinity(&[&config.pacer.other_cores[..], &[core]].concat())
                .context("cannot apply pacer.core and pacer.other_cores")?;
        }
        let forwarder = Forwarder::new(clock.now_ns(), network, relay, generate_seed());
        let handle = start_pacer(forwarder, clock.clone(), &addresses, options)
            .context("cannot start the pacer")?;
        if !config.pacer.other_cores.is_empty() {
            flatwire_sys::thread::set_affinity(&config.pacer.other_cores)
                .context("cannot apply pacer.other_cores")?;
        } else if let Some(cpu) = handle.status().cpu {
            flatwire_sys::thread::avoid_cpu(cpu).context("cannot leave the pacer's core")?;
        }
        Ok(Self { handle, backlog: VecDeque::new() })
    }

    /// Sends `command` after all earlier ones.
    pub fn send_command(&mut self, command: ForwarderCommand) {
        if self.backlog.is_empty() {
            if let Err(command) = self.handle.send_command(command) {
                self.backlog.push_back(command);
            }
            return;
        }
        if self.backlog.len() >= MAX_BACKLOG_COUNT && matches!(command, ForwarderCommand::Send(_)) {
            tracing::error!(
                "record dropped: {MAX_BACKLOG_COUNT} commands are waiting for the pacer"
            );
        } else {
            self.backlog.push_back(command);
        }
        self.flush_backlog();
    }

    /// Returns whether commands wait for room in the ring.
    pub fn has_backlog(&self) -> bool {
        !self.backlog.is_empty()
    }

    /// Moves waiting commands into the ring. Returns whether none is left.
    pub fn flush_backlog(&mut self) -> bool {
        while let Some(command) = self.backlog.pop_front() {
            if let Err(command) = self.handle.send_command(command) {
                self.backlog.push_front(command);
                return false;
            }
        }
        self.backlog.shrink_to(16);
        true
    }
}

/// Returns the socket addresses of each link of `relay` that is not removed.
pub fn get_port_addresses(
    config: &RelayConfig,
    network: &Network,
    relay: RelayId,
) -> anyhow::Result<Vec<PortAddress>> {
    let directions = network.get_relay(relay).ports.iter().copied();
    let directions =
        directions.filter(|&direction| network.get_link(direction).state != AdminState::Removed);
    let get_address = |direction| {
        let [local, peer] = config.get_link_addresses(network, direction).with_context(|| {
            format!("link {} has no addresses", network.format_direction(direction))
        })?;
        Ok(PortAddress { port: network.get_port(direction), local, peer })
    };
    directions.map(get_address).collect()
}
