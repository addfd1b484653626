//! The rule set that keeps a host from adding anything to a watched link.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, OwnedFd};

use anyhow::Context;
use nix::errno::Errno;
use nix::libc::NFNLGRP_NFTABLES;
use nix::sys::socket::{
    AddressFamily, MsgFlags, NetlinkAddr, SockFlag, SockProtocol, SockType, bind, recv, socket,
};

use super::command::CommandRunner;

/// Lets the cells of one link pass.
pub struct FirewallRule<'a> {
    /// The interface that the link uses.
    pub interface: &'a str,
    /// The address of this relay's socket.
    pub local: SocketAddr,
    /// The address of the neighbor's socket.
    pub peer: SocketAddr,
}

/// Returns input for `nft -f` that drops everything but `rules` on `interfaces`. The `netdev` hooks
/// see every frame, ARP and LLDP included.
pub fn format_firewall(interfaces: &BTreeSet<&str>, rules: &[FirewallRule<'_>]) -> String {
    let mut chains = String::new();
    for (index, interface) in interfaces.iter().enumerate() {
        for hook in ["egress", "ingress"] {
            chains += &format!(
                "    chain {hook}_{index} {{\n        type filter hook {hook} device \"{interface}\" priority filter; policy drop;\n"
            );
            for rule in rules.iter().filter(|rule| rule.interface == *interface) {
                chains += &match hook {
                    "egress" => format_rule(rule.local, rule.peer),
                    _ => format_rule(rule.peer, rule.local),
                };
            }
            chains += "        counter comment \"dropped\"\n    }\n";
        }
    }
    format!(
        "# Only cells cross the watched interfaces. Until the relay runs, load with: nft -f firewall.nft\n\
         table netdev flatwire\n\
         delete table netdev flatwire\n\
         table netdev flatwire {{\n{chains}}}\n"
    )
}

fn format_rule(source: SocketAddr, destination: SocketAddr) -> String {
    format!(
        "        ip saddr {} ip daddr {} udp sport {} udp dport {} accept\n",
        source.ip(),
        destination.ip(),
        source.port(),
        destination.port()
    )
}

/// The table as this process loaded it.
struct LoadedTable {
    script: String,
    /// A hook does not follow a name to a new device, so another index requires a reload.
    device_indices: Vec<u32>,
    listing: Vec<u8>,
}

#[derive(Default)]
pub(crate) struct Firewall {
    /// Receives a message for each change of any nftables object.
    notifications: Option<OwnedFd>,
    table: Option<LoadedTable>,
}

impl Firewall {
    /// Loads `rules` for `devices`, which maps names to indices, unless the kernel still has them.
    pub(crate) fn ensure_loaded(
        &mut self,
        devices: &BTreeMap<&str, u32>,
        rules: Vec<FirewallRule<'_>>,
        runner: &mut CommandRunner,
    ) -> anyhow::Result<()> {
        let has_notification = self
            .drain_notifications()
            .context("cannot watch nftables, which requires CAP_NET_ADMIN")?;
        let script = format_firewall(&devices.keys().copied().collect(), &rules);
        let device_indices: Vec<_> = devices.values().copied().collect();
        if let Some(table) = self.table.take()
            && (&table.script, &table.device_indices) == (&script, &device_indices)
        {
            if !has_notification || list_table(runner).is_ok_and(|found| found == table.listing) {
                self.table = Some(table);
                return Ok(());
            }
            tracing::warn!("another program removed or changed the firewall; loading it again");
        }
        runner.run_command("nft", &["-f", "-"], &script)?;
        self.table = Some(LoadedTable { script, device_indices, listing: list_table(runner)? });
        tracing::info!(interfaces = ?devices.keys(), "firewall loaded");
        Ok(())
    }

    /// Returns whether any rule set has changed since the last call.
    fn drain_notifications(&mut self) -> nix::Result<bool> {
        let notifications = self.notifications.take().map_or_else(subscribe_to_changes, Ok)?;
        let descriptor = self.notifications.insert(notifications).as_raw_fd();
        let mut has_notification = false;
        loop {
            match recv(descriptor, &mut [0], MsgFlags::MSG_DONTWAIT) {
                Ok(_) | Err(Errno::ENOBUFS) => has_notification = true,
                Err(Errno::EAGAIN) => return Ok(has_notification),
                Err(error) => return Err(error),
            }
        }
    }
}

fn subscribe_to_changes() -> nix::Result<OwnedFd> {
    let protocol = SockProtocol::NetlinkNetFilter;
    let socket = socket(AddressFamily::Netlink, SockType::Raw, SockFlag::SOCK_CLOEXEC, protocol)?;
    bind(socket.as_raw_fd(), &NetlinkAddr::new(0, 1 << (NFNLGRP_NFTABLES - 1)))?;
    Ok(socket)
}

/// Returns the table without its counters' values.
fn list_table(runner: &mut CommandRunner) -> anyhow::Result<Vec<u8>> {
    runner.run_command("nft", &["--stateless", "list", "table", "netdev", "flatwire"], "")
}
