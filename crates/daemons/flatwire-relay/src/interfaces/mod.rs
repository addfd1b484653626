//! Keeps the firewall and the static neighbors of the link interfaces in place, and reports what
//! is wrong with an interface.
//!
//! A thread reads the kernel's state at a fixed interval, whatever the load. It runs `nft` or `ip`
//! only after a change.

mod command;
mod counters;
mod firewall;
mod kernel;
mod neighbors;
mod ports;
mod route;
mod rule_set;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::Context;
use flatwire_config::RelayConfig;
use flatwire_model::RelayId;
use flatwire_sys::interface_stack::{Interface, InterfaceTable};
use tokio::sync::oneshot;

use self::kernel::StaticEntries;
pub use self::neighbors::{StaticNeighbor, format_neighbors};
use self::rule_set::RuleSet;
pub use self::rule_set::{FirewallRule, format_firewall};
use crate::faults::FaultGroup;
use crate::link_sockets::LocalLink;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Limits the cost of a command that keeps failing, or whose effect another program keeps undoing.
const INTERVAL_AFTER_COMMAND: Duration = Duration::from_secs(1);

/// Checks that the `neighbors_file` of `config` is valid, if it exists.
pub(crate) fn check_neighbors_file(config: &RelayConfig) -> anyhow::Result<()> {
    neighbors::read_neighbors(&config.neighbors_file).map(drop)
}

/// Passes the links of later network versions to the monitor's thread, which ends with it.
pub(crate) struct MonitorHandle(mpsc::Sender<(Vec<LocalLink>, oneshot::Sender<()>)>);

impl MonitorHandle {
    /// Replaces the links. The result completes once their rules and routes have been attempted,
    /// which must precede a new link's first cell.
    pub(crate) fn prepare_links(&self, links: Vec<LocalLink>) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        let _ = self.0.send((links, sender));
        receiver
    }
}

pub(crate) struct InterfaceMonitor {
    relay: RelayId,
    neighbors_file: PathBuf,
    /// The last valid content of `neighbors_file`, so that a damaged file opens no interface.
    neighbors: Vec<StaticNeighbor>,
    links: Vec<LocalLink>,
    firewall: firewall::Firewall,
    filtered_ports: ports::FilteredPorts,
    port_counters: ports::PortCounters,
    runner: command::CommandRunner,
    faults: FaultGroup,
}

impl InterfaceMonitor {
    /// Sets up the interfaces once, which must precede the first cell.
    pub(crate) fn new(config: &RelayConfig, relay: RelayId, links: Vec<LocalLink>) -> Self {
        let mut monitor = Self {
            relay,
            neighbors_file: config.neighbors_file.clone(),
            neighbors: Vec::new(),
            links,
            firewall: Default::default(),
            filtered_ports: Default::default(),
            port_counters: Default::default(),
            runner: Default::default(),
            faults: FaultGroup::default(),
        };
        monitor.check_interfaces();
        monitor
    }

    /// Starts the thread.
    pub(crate) fn start_thread(mut self) -> std::io::Result<MonitorHandle> {
        let (sender, receiver) = mpsc::channel();
        let handle = MonitorHandle(sender);
        thread::Builder::new().name("interfaces".to_owned()).spawn(move || {
            loop {
                let has_run_command = std::mem::take(&mut self.runner.has_run_command);
                let interval =
                    if has_run_command { INTERVAL_AFTER_COMMAND } else { CHECK_INTERVAL };
                match receiver.recv_timeout(interval) {
                    Ok((links, completion)) => {
                        self.links = links;
                        self.check_interfaces();
                        let _ = completion.send(());
                    }
                    Err(RecvTimeoutError::Timeout) => self.check_interfaces(),
                    Err(RecvTimeoutError::Disconnected) => return,
                }
            }
        })?;
        Ok(handle)
    }

    fn check_interfaces(&mut self) {
        let mut causes = BTreeMap::new();
        // A lab on loopback has no interface to look after.
        if self.links.iter().any(|link| !link.address.local.ip().is_loopback()) {
            match neighbors::read_neighbors(&self.neighbors_file) {
                Ok(neighbors) if neighbors.is_empty() => {}
                Ok(neighbors) => self.neighbors = neighbors,
                Err(error) => _ = causes.insert("neighbors_file".to_owned(), format!("{error:#}")),
            }
            if let Err(error) = self.repair_interfaces(&mut causes) {
                causes.insert("interfaces".to_owned(), format!("{error:#}"));
            }
        }
        self.faults.replace_faults(causes);
    }

    fn repair_interfaces(&mut self, causes: &mut BTreeMap<String, String>) -> anyhow::Result<()> {
        let interfaces = InterfaceTable::read().context("cannot list the interfaces")?;
        let mut entries = StaticEntries::default();
        if !self.neighbors.is_empty() {
            entries = StaticEntries::read()?;
            self.watch_interfaces(&interfaces, &entries, causes);
        }
        for link in &self.links {
            let neighbor = self.find_neighbor(link);
            let route_result = match &neighbor {
                Some(neighbor) if !entries.has_unreachable_route(neighbor.address) => {
                    neighbors::install_unreachable_route(neighbor, &mut self.runner)
                }
                _ => Ok(()),
            };
            let name = neighbor.as_ref().map(|neighbor| neighbor.interface.as_str());
            let result = kernel::check_link(&interfaces, name, link.address.local.ip());
            if let Ok(Some(interface)) = result
                && let Err(error) = ports::check_mtu(&interfaces, interface, link.required_mtu)
            {
                causes.insert(format!("link to {}, mtu", link.neighbor), error.to_string());
            }
            let result = result.and_then(|interface| match neighbor.as_ref().zip(interface) {
                Some((neighbor, interface)) => {
                    repair_route(link, neighbor, interface, &entries, &mut self.runner)?;
                    ports::check_stack(&interfaces, interface)
                }
                None if link.is_between_sites && link.listed_peer.is_some() => {
                    let file = self.neighbors_file.display();
                    anyhow::bail!("it has no firewall or static neighbor of its own, because {file} does not list its address")
                }
                None => Ok(()),
            });
            if let Err(error) = result.and(route_result) {
                causes
                    .insert(format!("link to {}, interface", link.neighbor), format!("{error:#}"));
            }
        }
        Ok(())
    }

    /// Filters the listed interfaces and those below them, and compares their counters with the cells sent.
    fn watch_interfaces(
        &mut self,
        interfaces: &InterfaceTable,
        entries: &StaticEntries,
        causes: &mut BTreeMap<String, String>,
    ) {
        let (mut rules, mut watched_links) = (Vec::new(), Vec::new());
        for link in &self.links {
            let (local, peer, neighbor) =
                (link.address.local, link.address.peer, self.find_neighbor(link));
            // The firewall of a listed interface must also pass an unlisted link that uses it.
            let carries_link = |interface: &&Interface| {
                interface.addresses.contains(&local.ip())
                    || entries.has_route(peer.ip(), &interface.name)
            };
            let find_interface =
                |neighbor: &StaticNeighbor| interfaces.find_by_name(&neighbor.interface);
            let top = match &neighbor {
                Some(neighbor) => find_interface(neighbor),
                None => self.neighbors.iter().filter_map(find_interface).find(carries_link),
            };
            let Some(top) = top else { continue };
            let needs_arp =
                neighbor.is_none() && entries.find_permanent_mac(peer.ip(), &top.name).is_none();
            let stack = ports::list_filtered_stack(interfaces, top).into_iter();
            rules.extend(stack.map(|Interface { name, .. }| FirewallRule {
                interface: name,
                local,
                peer,
                needs_arp,
            }));
            watched_links.push((link, top));
        }
        // `nft` refuses the whole rule set if one device does not exist.
        let devices = self.filtered_ports.update_ports(interfaces, &self.neighbors);
        let (names, device_indices) = devices.into_iter().unzip();
        let rule_set = RuleSet::new(self.relay, &names, &rules);
        let result = self.firewall.ensure_loaded(rule_set, device_indices, &mut self.runner);
        causes.extend(result.err().map(|error| ("firewall".to_owned(), format!("{error:#}"))));

        causes.extend(ports::list_undeclared_risks(interfaces, &watched_links));
        let shared_interfaces = &self.firewall.shared_interfaces;
        for name in
            self.port_counters.list_leaking_ports(interfaces, &watched_links, shared_interfaces)
        {
            let cause = "it has sent packets other than this relay's cells onto a watched line";
            causes.insert(format!("port {name}"), cause.to_owned());
        }
    }

    /// Returns the static neighbor that `link` needs. An override keeps the interface and the MAC
    /// address of the address that it replaces, unless the file lists its own.
    fn find_neighbor(&self, link: &LocalLink) -> Option<StaticNeighbor> {
        let addresses = [Some(link.address.peer), link.listed_peer].into_iter().flatten();
        let mut neighbors = addresses.filter_map(|peer| {
            self.neighbors.iter().find(|neighbor| neighbor.address == peer.ip())
        });
        Some(StaticNeighbor { address: link.address.peer.ip(), ..neighbors.next()?.clone() })
    }
}

/// Makes the cells of `link` go directly to `neighbor` through `interface`.
fn repair_route(
    link: &LocalLink,
    neighbor: &StaticNeighbor,
    interface: &Interface,
    entries: &StaticEntries,
    runner: &mut command::CommandRunner,
) -> anyhow::Result<()> {
    let check_route = || route::check_route(link.address, neighbor, interface.index);
    let has_mac = !interface.is_ethernet
        || entries.find_permanent_mac(neighbor.address, &interface.name) == Some(neighbor.mac);
    if check_route().is_err() {
        neighbors::remove_host_routes(neighbor, runner)?;
    } else if has_mac && entries.has_route(neighbor.address, &interface.name) {
        return Ok(());
    }
    neighbors::install_neighbor(neighbor, interface.is_ethernet, runner)?;
    check_route()
}
