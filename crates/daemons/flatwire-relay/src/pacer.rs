//! The runtime's side of the pacer thread.

use std::collections::VecDeque;

use anyhow::Context;
use flatwire_config::RelayConfig;
use flatwire_model::{Network, RelayId};
use flatwire_pacer::{PacerHandle, PacerOptions, RelayClock, WholeCorePolicy, start_pacer};
use flatwire_proto::{Forwarder, ForwarderCommand, RecordFeeder};

use crate::interfaces::{InterfaceMonitor, MonitorHandle};
use crate::link_sockets::{LinkSockets, LocalLink, list_local_links};
use crate::placement::ThreadPlacement;

/// Most commands that wait for space in the ring. Further records are dropped, like lost cells.
const MAX_BACKLOG_COUNT: usize = 65_536;

/// The pacer's handle, with a queue for bursts that exceed its command ring.
pub(crate) struct Pacer {
    pub handle: PacerHandle,
    feeder: RecordFeeder,
    clock: RelayClock,
    backlog: VecDeque<ForwarderCommand>,
    sockets: LinkSockets,
    pub placement: ThreadPlacement,
    pub interface_monitor: MonitorHandle,
}

impl Pacer {
    /// Sets up the relay's interfaces, binds its link sockets and starts sending cells.
    pub(crate) fn start(
        config: &RelayConfig,
        network: &Network,
        relay: RelayId,
        clock: &RelayClock,
    ) -> anyhow::Result<Self> {
        let whole_core = WholeCorePolicy::new(std::thread::available_parallelism()?.get());
        let options = PacerOptions { cpu: config.pacer.core, whole_core };
        let links = list_local_links(config, network, relay)?;
        let monitor = InterfaceMonitor::new(config, relay, links.clone());
        let (sockets, addresses) = LinkSockets::new(links);
        if let Some(core) = config.pacer.core.filter(|_| !config.pacer.other_cores.is_empty()) {
            // The pacer derives from this whether it shares its core.
            flatwire_sys::thread::set_affinity(&[&config.pacer.other_cores[..], &[core]].concat())
                .context("cannot apply pacer.core and pacer.other_cores")?;
        }
        let earlier_thread_ids = flatwire_sys::thread::list_thread_ids();
        let forwarder = Forwarder::new(clock.now_ns(), network, relay);
        let handle = start_pacer(forwarder, clock.clone(), &addresses, options)
            .context("cannot start the pacer")?;
        if !config.pacer.other_cores.is_empty() {
            flatwire_sys::thread::set_affinity(&config.pacer.other_cores)
                .context("cannot apply pacer.other_cores")?;
        } else if let Some(cpu) = handle.status().cpu {
            flatwire_sys::thread::avoid_cpu(cpu).context("cannot leave the pacer's core")?;
        }
        let other_cpus = flatwire_sys::thread::get_affinity()?;
        flatwire_sys::thread::move_threads(&earlier_thread_ids, &other_cpus);
        let standby_id = handle.get_standby_thread_id();
        flatwire_sys::thread::move_threads(standby_id.as_slice(), &other_cpus);
        let placement = ThreadPlacement::record(handle.status(), standby_id, &earlier_thread_ids)?;
        let interface_monitor = monitor.start_thread()?;
        Ok(Self {
            handle,
            feeder: RecordFeeder::new(network, relay),
            clock: clock.clone(),
            backlog: VecDeque::new(),
            sockets,
            placement,
            interface_monitor,
        })
    }

    /// Applies the links of a later network version to the sockets.
    pub(crate) fn set_links(&mut self, links: Vec<LocalLink>) {
        self.sockets.set_links(links, &mut self.handle);
    }

    /// Retries the addresses that could not be bound, and reports failed sends.
    pub(crate) fn check_sockets(&mut self) {
        self.sockets.check_sockets(&mut self.handle);
    }

    /// Sends `command`. A record that is not due soon waits until its link can take it.
    pub(crate) fn send_command(&mut self, command: ForwarderCommand) {
        if let Some(command) = self.feeder.handle_command(self.clock.now_ns(), command) {
            self.push_command(command);
        }
    }

    /// Sends the waiting records whose time has come, and returns the time of the next.
    pub(crate) fn feed_records(&mut self) -> Option<u64> {
        let now_ns = self.clock.now_ns();
        while !self.has_backlog()
            && let Some(command) = self.feeder.poll_command(now_ns)
        {
            self.push_command(command);
        }
        self.feeder.poll_timeout().filter(|_| !self.has_backlog())
    }

    /// Sends `command` after all earlier ones.
    fn push_command(&mut self, command: ForwarderCommand) {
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

    /// Returns whether commands wait for space in the ring.
    pub(crate) fn has_backlog(&self) -> bool {
        !self.backlog.is_empty()
    }

    /// Moves waiting commands into the ring.
    pub(crate) fn flush_backlog(&mut self) {
        while let Some(command) = self.backlog.pop_front() {
            if let Err(command) = self.handle.send_command(command) {
                self.backlog.push_front(command);
                return;
            }
        }
        self.backlog.shrink_to(16);
    }
}
