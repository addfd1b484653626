//! Hosts of which no journal was found, as their neighbors' echo exchanges show them.

use std::ops::Range;

use anyhow::bail;

use super::bundle::Bundle;
use super::incarnation::Incarnation;

pub(super) struct LostHost {
    host: usize,
    /// The last reply to a neighbor. `None` if no neighbor recorded an outage until the run ended.
    crash_ns: Option<u64>,
}

/// Finds the hosts without an incarnation in the run of `replay_ns`. Fails if one ran an endpoint,
/// because the history would then lack its messages.
pub(super) fn find_lost_hosts(
    bundle: &Bundle,
    incarnations: &[Incarnation],
    replay_ns: &Range<u64>,
) -> anyhow::Result<Vec<LostHost>> {
    let layout = &bundle.layout;
    let hosts = (0..layout.hosts.len())
        .filter(|&host| incarnations.iter().all(|incarnation| incarnation.host != host));
    let create_lost_host = |host: usize| {
        if let Some(index) = layout.endpoint_hosts.iter().position(|&other| other == host) {
            bail!(
                "no journal of host {} was found; it ran clients such as endpoint {}, so the run cannot be audited",
                layout.hosts[host].address,
                bundle.scenario.network.endpoints[index].name
            );
        }
        let outages = incarnations.iter().flat_map(|incarnation| &incarnation.outages);
        let last_replies_ns = outages
            .filter(|(peer, outage_ns)| *peer == host && outage_ns.end >= replay_ns.end)
            .map(|(_, outage_ns)| outage_ns.start);
        let crash_ns = last_replies_ns.max().filter(|&time_ns| time_ns < replay_ns.end);
        Ok(LostHost { host, crash_ns })
    };
    hosts.map(create_lost_host).collect()
}

impl LostHost {
    /// Returns the incarnation of a journal that has no measurement and ends at the crash.
    pub(super) fn to_incarnation(&self) -> Incarnation {
        Incarnation::from_lifetime(self.host, 0..self.crash_ns.unwrap_or(u64::MAX))
    }

    /// Describes the host for the report of a run that started at `start_ns`.
    pub(super) fn format_description(&self, bundle: &Bundle, start_ns: u64) -> String {
        let address = &bundle.layout.hosts[self.host].address;
        match self.crash_ns {
            Some(crash_ns) => format!(
                "{address}: its nodes count as crashed from {:.1} s",
                crash_ns.saturating_sub(start_ns) as f64 / 1e9
            ),
            None => format!("{address}: it answered its neighbors, so no crash is assumed"),
        }
    }
}
