//! All services of the gateway: those of its file, and its rows of the published table.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use crate::config::ServiceGroup;
use crate::lan::{LanMonitor, LanStatus};

/// A group, and the LAN of each of its services.
pub(crate) struct GroupEntry {
    pub group: Arc<ServiceGroup>,
    pub statuses: Vec<LanStatus>,
}

/// The groups by name. A group or service that has not changed is the same `Arc` in the next catalog,
/// so the forwarding thread applies a change in a time that depends only on the changed groups.
#[derive(Default)]
pub(crate) struct Catalog {
    pub groups: BTreeMap<String, Arc<GroupEntry>>,
    /// The network version of its rows, or zero without any.
    pub version: u64,
}

impl Catalog {
    /// Returns the catalog of `groups`, whose ports `lan` watches from now on. It can block.
    pub(crate) fn create_successor(
        &self,
        version: u64,
        groups: Vec<ServiceGroup>,
        lan: &LanMonitor,
    ) -> Self {
        let entries = self.groups.values();
        let services = entries.flat_map(|entry| entry.group.services.iter().zip(&entry.statuses));
        let known = HashMap::<_, _>::from_iter(services.map(|pair| (&pair.0.name, pair)));
        let create_entry = |mut group: ServiceGroup| {
            if let Some(entry) = self.groups.get(&group.name).filter(|entry| *entry.group == group)
            {
                return (group.name, entry.clone());
            }
            let statuses =
                group.services.iter_mut().map(|service| match known.get(&service.name) {
                    Some(&(previous, status)) if previous == service => {
                        *service = previous.clone();
                        status.clone()
                    }
                    _ => lan.create_status(service),
                });
            let statuses = statuses.collect();
            (group.name.clone(), Arc::new(GroupEntry { group: group.into(), statuses }))
        };
        let catalog = Self { groups: groups.into_iter().map(create_entry).collect(), version };
        lan.replace_ports(catalog.groups.values().flat_map(|entry| &entry.statuses));
        catalog
    }
}
