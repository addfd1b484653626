//! Loads and watches the rule set that keeps a host from adding anything to a watched link.

use std::collections::BTreeSet;
use std::os::fd::{AsRawFd, OwnedFd};

use anyhow::{Context, ensure};
use nix::errno::Errno;
use nix::libc::NFNLGRP_NFTABLES;
use nix::sys::socket::{
    AddressFamily, MsgFlags, NetlinkAddr, SockFlag, SockProtocol, SockType, bind, recv, socket,
};

use super::command::CommandRunner;
use super::rule_set::RuleSet;

#[derive(Default)]
pub(crate) struct Firewall {
    /// Receives a message for each change of any nftables object.
    notifications: Option<OwnedFd>,
    /// The arguments of the last call that found its rules in the kernel.
    verified_state: Option<(RuleSet, Vec<u32>)>,
    /// The interfaces that other relays of this host use too, as of the last listing.
    pub shared_interfaces: BTreeSet<String>,
}

impl Firewall {
    /// Loads whatever the kernel lacks of `rule_set`. The kernel removes the hook of a deleted device
    /// without a notification, so other `device_indices` also require a comparison.
    pub(crate) fn ensure_loaded(
        &mut self,
        rule_set: RuleSet,
        device_indices: Vec<u32>,
        runner: &mut CommandRunner,
    ) -> anyhow::Result<()> {
        let has_notification = self
            .drain_notifications()
            .context("cannot watch nftables, which requires CAP_NET_ADMIN")?;
        let is_unchanged = self
            .verified_state
            .take()
            .is_some_and(|(rules, indices)| rules == rule_set && indices == device_indices);
        if (has_notification || !is_unchanged)
            && let Some(script) = self.compare_table(&rule_set, runner)?
        {
            if is_unchanged {
                tracing::warn!("another program removed or changed the firewall; loading it again");
            }
            runner.run_command("nft", &["-f", "-"], &script)?;
            ensure!(
                self.compare_table(&rule_set, runner)?.is_none(),
                "the table differs from the rules that were just loaded"
            );
            tracing::info!("firewall loaded");
        }
        self.verified_state = Some((rule_set, device_indices));
        Ok(())
    }

    /// Returns the script that establishes `rule_set`, or `None` if the kernel has it.
    fn compare_table(
        &mut self,
        rule_set: &RuleSet,
        runner: &mut CommandRunner,
    ) -> anyhow::Result<Option<String>> {
        let listing = list_table(runner)?;
        self.shared_interfaces = rule_set.list_shared_interfaces(&listing);
        Ok(rule_set.format_update(&listing))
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

/// Returns the tables of the `netdev` family, if there are any, without their counters' values.
fn list_table(runner: &mut CommandRunner) -> anyhow::Result<String> {
    let listing = runner.run_command("nft", &["--stateless", "list", "ruleset", "netdev"], "")?;
    Ok(String::from_utf8_lossy(&listing).into_owned())
}
