//! The latest routes between each pair of home relays. Every replica fills it from the circuits and the
//! log, so a new leader starts with the routes of the previous one.
//! journal/lean-leader.md has the measurements.

use std::collections::HashMap;
use std::sync::Arc;

use flatwire_admission::Outages;
use flatwire_model::{EndpointId, FlowClass, FlowSpec, Grant, Network, Protection, RelayId};

use crate::ledger::{AppliedBatch, Command, LedgerState, has_same_links};

/// A full cache is cleared. It then holds about 16 MB.
const MAX_ENTRY_COUNT: usize = 32_768;

#[derive(PartialEq, Eq, Hash)]
struct Key {
    source_homes: [RelayId; 2],
    destination_homes: [RelayId; 2],
    class: FlowClass,
    protection: Protection,
}

impl Key {
    /// Returns `None` for a flow that always gets a search. Trips are few, and need the fastest routes.
    fn from_spec(network: &Network, spec: &FlowSpec) -> Option<Self> {
        let find_homes = |endpoint: EndpointId| {
            let homes = &network.endpoints.get(endpoint.to_index())?.home_relays;
            Some([*homes.iter().min()?, *homes.iter().max()?])
        };
        let &[destination] = &spec.destinations[..] else { return None };
        Some(Self {
            source_homes: find_homes(spec.source)?,
            destination_homes: find_homes(destination)?,
            class: Some(spec.class).filter(|&class| class != FlowClass::Trip)?,
            protection: spec.protection,
        })
    }
}

struct Entry {
    grant: Arc<Grant>,
    /// The outages that the routes may have had to avoid.
    outages: Arc<Outages>,
}

impl Entry {
    /// Returns whether no link has returned to service that could offer better routes.
    fn is_current(&self, outages: &Arc<Outages>) -> bool {
        Arc::ptr_eq(&self.outages, outages)
            || self.outages.directions.is_subset(&outages.directions)
    }
}

/// It belongs to one network version. The map is never iterated.
#[derive(Default)]
pub(crate) struct RouteCache(HashMap<Key, Entry>);

impl RouteCache {
    /// Creates a cache with the planned routes of the circuits in `state`.
    pub(crate) fn from_circuits(state: &LedgerState) -> Self {
        let (mut cache, outages) = (Self::default(), Arc::default());
        for record in state.iter_flows().filter(|record| record.standing.is_circuit) {
            if let Some(key) = Key::from_spec(state.get_network(), &record.grant.spec)
                && cache.0.len() < MAX_ENTRY_COUNT / 2
                && !record.standing.is_pending
                && !record.is_displaced()
            {
                cache.insert_grant(key, &record.grant, &outages);
            }
        }
        cache
    }

    /// Stores the routes of the new flows in `applied`, if those were searched on `network`.
    pub(crate) fn insert_batch(
        &mut self,
        network: &Network,
        outages: &Arc<Outages>,
        applied: &AppliedBatch,
    ) {
        if applied.batch.network_version != network.version {
            return;
        }
        for (command, result) in applied.batch.commands.iter().zip(&applied.results) {
            if let (Command::PutFlow(write), Ok(())) = (command, result)
                && let Some(grant) = &write.grant
                && let Some(key) = Key::from_spec(network, &grant.spec)
            {
                self.insert_grant(key, grant, outages);
            }
        }
    }

    fn insert_grant(&mut self, key: Key, grant: &Arc<Grant>, outages: &Arc<Outages>) {
        let is_unchanged = self.0.get(&key).is_some_and(|entry| {
            let mut pairs = entry.grant.iter_routes().zip(grant.iter_routes());
            entry.is_current(outages) && pairs.all(|(old, new)| has_same_links(old, new))
        });
        if !is_unchanged {
            if self.0.len() >= MAX_ENTRY_COUNT {
                self.0.clear();
            }
            self.0.insert(key, Entry { grant: grant.clone(), outages: outages.clone() });
        }
    }

    /// Returns an earlier grant with the home relays, class and protection of `spec`.
    pub(crate) fn find_grant(
        &self,
        network: &Network,
        outages: &Arc<Outages>,
        spec: &FlowSpec,
    ) -> Option<&Arc<Grant>> {
        let entry = self.0.get(&Key::from_spec(network, spec)?)?;
        entry.is_current(outages).then_some(&entry.grant)
    }
}

#[cfg(test)]
mod tests {
    use flatwire_admission::{Ledger, find_placement};
    use flatwire_model::{DirectedLinkId, FlowId};

    use super::super::job::tests::create_mesh;
    use super::*;

    #[test]
    fn routes_serve_their_class_until_an_avoided_link_returns() {
        let (network, spec) = create_mesh();
        let create_outages = |indices: &[usize]| {
            let directions = indices.iter().copied().map(DirectedLinkId::from_index).collect();
            Arc::new(Outages { directions, ..Outages::default() })
        };
        let (mut cache, outages) = (RouteCache::default(), create_outages(&[0]));
        let placement = find_placement(&Ledger::new(network.clone()), &outages, &spec).unwrap();
        let grant = Arc::new(placement.into_grant(FlowId(1), String::new(), spec.clone()));
        cache.insert_grant(Key::from_spec(&network, &spec).unwrap(), &grant, &outages);
        let larger = FlowSpec { burst_messages: 9, ..spec.clone() };
        assert_eq!(cache.find_grant(&network, &create_outages(&[0, 9]), &larger), Some(&grant));
        assert_eq!(cache.find_grant(&network, &create_outages(&[9]), &spec), None);
        for class in [FlowClass::Trip, FlowClass::Telemetry] {
            let spec = FlowSpec { class, ..spec.clone() };
            assert_eq!(cache.find_grant(&network, &outages, &spec), None);
        }
    }
}
