//! Keeps the firewall and the static neighbors of the link interfaces in place, and reports what
//! is wrong with an interface.
//!
//! A thread reads the kernel's state at a fixed interval, whatever the load. It runs `nft` or `ip`
//! only after a change.

mod command;
mod firewall;
mod kernel;
mod neighbors;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use flatwire_config::RelayConfig;

pub use self::firewall::{FirewallRule, format_firewall};
use self::kernel::{InterfaceTable, StaticEntries};
pub use self::neighbors::{StaticNeighbor, format_neighbors};
use crate::faults::FaultGroup;
use crate::link_sockets::LocalLink;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Limits the cost of a command that keeps failing, or whose effect another program keeps undoing.
const INTERVAL_AFTER_COMMAND: Duration = Duration::from_secs(1);

/// Checks that the `neighbors_file` of `config` is valid, if it exists.
pub(crate) fn check_neighbors_file(config: &RelayConfig) -> anyhow::Result<()> {
    neighbors::read_neighbors(&config.neighbors_file).map(drop)
}

pub(crate) struct InterfaceMonitor {
    neighbors_file: PathBuf,
    /// The last valid content of `neighbors_file`, so that a damaged file opens no interface.
    neighbors: Vec<StaticNeighbor>,
    links: Vec<LocalLink>,
    firewall: firewall::Firewall,
    runner: command::CommandRunner,
    faults: FaultGroup,
}

impl InterfaceMonitor {
    /// Sets up the interfaces once, which must precede the first cell.
    pub(crate) fn new(config: &RelayConfig, links: Vec<LocalLink>) -> Self {
        let mut monitor = Self {
            neighbors_file: config.neighbors_file.clone(),
            neighbors: Vec::new(),
            links,
            firewall: Default::default(),
            runner: Default::default(),
            faults: FaultGroup::default(),
        };
        monitor.check_interfaces();
        monitor
    }

    /// Starts the thread. It takes each later set of links from the result, and ends with it.
    pub(crate) fn start_thread(mut self) -> std::io::Result<mpsc::Sender<Vec<LocalLink>>> {
        let (sender, receiver) = mpsc::channel();
        thread::Builder::new().name("interfaces".to_owned()).spawn(move || {
            loop {
                let has_run_command = std::mem::take(&mut self.runner.has_run_command);
                let interval =
                    if has_run_command { INTERVAL_AFTER_COMMAND } else { CHECK_INTERVAL };
                match receiver.recv_timeout(interval) {
                    Ok(links) => self.links = links,
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => return,
                }
                self.check_interfaces();
            }
        })?;
        Ok(sender)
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
        let interfaces = InterfaceTable::read()?;
        let neighbors: Vec<_> = self.links.iter().map(|link| self.find_neighbor(link)).collect();
        let mut entries = StaticEntries::default();
        if !self.neighbors.is_empty() {
            let rules = self.links.iter().zip(&neighbors).filter_map(|(link, neighbor)| {
                let interface = &neighbor.as_ref()?.interface;
                Some(FirewallRule { interface, local: link.address.local, peer: link.address.peer })
            });
            // `nft` refuses the whole rule set if one device does not exist.
            let devices =
                self.neighbors.iter().filter_map(|StaticNeighbor { interface, .. }| {
                    Some((interface.as_str(), interfaces.find_index(interface)?))
                });
            let result =
                self.firewall.ensure_loaded(&devices.collect(), rules.collect(), &mut self.runner);
            causes.extend(result.err().map(|error| ("firewall".to_owned(), format!("{error:#}"))));
            entries = StaticEntries::read()?;
        }
        for (link, neighbor) in self.links.iter().zip(&neighbors) {
            let route_result = match neighbor {
                Some(neighbor) if !entries.has_unreachable_route(neighbor.address) => {
                    neighbors::install_unreachable_route(neighbor, &mut self.runner)
                }
                _ => Ok(()),
            };
            let interface = neighbor.as_ref().map(|neighbor| neighbor.interface.as_str());
            let result = interfaces.check_link(interface, link.address.local.ip());
            let result = result.and_then(|()| match neighbor {
                Some(neighbor) if !entries.contains(neighbor) => {
                    neighbors::install_neighbor(neighbor, &mut self.runner)
                }
                None if link.is_between_sites && link.listed_peer.is_some() => {
                    let file = self.neighbors_file.display();
                    anyhow::bail!("it has no firewall, because {file} does not list its address")
                }
                _ => Ok(()),
            });
            if let Err(error) = result.and(route_result) {
                causes
                    .insert(format!("link to {}, interface", link.neighbor), format!("{error:#}"));
            }
        }
        Ok(())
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
