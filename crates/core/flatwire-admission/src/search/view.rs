//! A ledger snapshot with the tentative bookings of one search on top.

use std::collections::BTreeMap;
use std::sync::Arc;

use flatwire_model::{DirectedLinkId, FlowSpec, Grant, Path, Route};

use crate::demand::Traffic;
use crate::edge_load::EdgeLoads;
use crate::ledger::Ledger;
use crate::link::{LinkLedger, Share};
use crate::repair::Repair;
use crate::topology::{Outages, Topology};

/// What a search reads. Later paths of a request see the demand of its earlier paths.
#[derive(Clone)]
pub(crate) struct View<'a> {
    pub topology: &'a Topology,
    pub outages: &'a Outages,
    pub share: Share,
    /// The time that a path leaves of its bound for the frames of proxies, as far as its links allow.
    pub frame_slack_ns: u64,
    links: &'a [Arc<LinkLedger>],
    changed_links: BTreeMap<DirectedLinkId, Arc<LinkLedger>>,
    /// `None` in an idle view.
    edge_loads: Option<&'a EdgeLoads>,
}

impl<'a> View<'a> {
    pub(crate) fn new(ledger: &'a Ledger, outages: &'a Outages, share: Share) -> Self {
        let Ledger { topology, links, edge_loads, .. } = ledger;
        Self {
            topology,
            outages,
            share,
            frame_slack_ns: 0,
            links,
            changed_links: BTreeMap::new(),
            edge_loads: Some(edge_loads),
        }
    }

    /// Creates the view for new routes of `grant`.
    pub(crate) fn for_repair(
        ledger: &'a Ledger,
        outages: &'a Outages,
        share: Share,
        grant: &Grant,
    ) -> Self {
        let view = Self::new(ledger, outages, share);
        if grant.flow.is_circuit() { view } else { view.with_frame_slack(ledger, &grant.spec) }
    }

    /// Returns the same view for the routes of an online flow of `spec`, which is valid.
    pub(crate) fn with_frame_slack(self, ledger: &Ledger, spec: &FlowSpec) -> Self {
        Self { frame_slack_ns: ledger.estimate_frame_slack_ns(spec), ..self }
    }

    /// Returns the same view without any demand.
    pub(crate) fn to_idle(&self) -> Self {
        Self {
            links: &self.topology.idle_links,
            changed_links: BTreeMap::new(),
            edge_loads: None,
            ..*self
        }
    }

    /// Returns whether the relays have the processing time for `repair` of a flow of `spec`.
    pub(crate) fn has_relay_time(&self, spec: &FlowSpec, repair: &Repair) -> bool {
        self.edge_loads
            .is_none_or(|loads| loads.check_repair(&self.topology.network, spec, repair).is_ok())
    }

    pub(crate) fn get_link(&self, direction: DirectedLinkId) -> &LinkLedger {
        self.changed_links.get(&direction).unwrap_or(&self.links[direction.to_index()])
    }

    /// Adds the demand of routes whose budgets were fitted to this view.
    pub(crate) fn add_routes(&mut self, spec: &FlowSpec, routes: &[Route]) {
        for route in routes {
            for path in &route.paths {
                self.add_path(Traffic::new(spec, route.paths.len()), path);
            }
        }
    }

    /// Adds the demand of a path whose budgets were fitted to this view.
    pub(crate) fn add_path(&mut self, traffic: Traffic, path: &Path) {
        for (hop, demand) in traffic.iter_demands(path) {
            let link = (self.changed_links.entry(hop.direction))
                .or_insert_with(|| Arc::clone(&self.links[hop.direction.to_index()]));
            let is_added =
                Arc::make_mut(link).try_add_demand(&demand, hop.budget.0.into(), self.share);
            debug_assert!(is_added, "a fitted budget failed the admission test");
        }
    }
}
