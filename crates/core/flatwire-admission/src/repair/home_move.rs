//! Moves an end of a flow without protection to the only home relay that its client reaches.

use flatwire_model::{EndpointId, FlowSpec, Grant, Leg, Protection, RelayId};

use super::{LegHealth, Repair, append_repaired_leg};
use crate::ledger::Ledger;
use crate::link::Share;
use crate::search::routes::RouteRequest;
use crate::search::view::View;
use crate::topology::Outages;

/// States that the client of `endpoint` is attached only to `relay`.
#[derive(Clone, Copy, Debug)]
#[expect(missing_docs, reason = "the comment of the type covers its fields")]
pub struct SoleHome {
    pub endpoint: EndpointId,
    pub relay: RelayId,
}

impl SoleHome {
    /// Returns whether one of `legs` cannot serve the client.
    pub fn is_missed_by(self, spec: &FlowSpec, legs: &[Leg]) -> bool {
        legs.iter().any(|leg| self.find_new_ends(spec, leg).is_some())
    }

    /// Returns the ingress and egress that `leg` needs, unless it has them.
    fn find_new_ends(self, spec: &FlowSpec, leg: &Leg) -> Option<(RelayId, RelayId)> {
        let route = leg.routes.first().filter(|_| spec.protection == Protection::None)?;
        let select_end = |endpoint, end| if endpoint == self.endpoint { self.relay } else { end };
        let ends =
            (select_end(spec.source, route.ingress), select_end(leg.destination, route.egress));
        (ends != (route.ingress, route.egress)).then_some(ends)
    }
}

/// Finds routes that serve `home` for as many legs of `grant` as fit. Their other ends stay.
pub fn find_home_move(
    ledger: &Ledger,
    outages: &Outages,
    grant: &Grant,
    home: SoleHome,
) -> Option<Repair> {
    let (spec, mut repair) = (&grant.spec, Repair::default());
    let mut view = View::new(ledger, outages, Share::Whole);
    for leg in &grant.legs {
        let extended = home.find_new_ends(spec, leg).and_then(|(ingress, egress)| {
            let request = RouteRequest::new(&view, spec, leg.destination);
            // A repair would undo a move to a home that is draining or out of service.
            let is_eligible = request.terminals.sources.contains(&ingress)
                && request.terminals.targets.contains(&egress);
            let request = is_eligible.then(|| request.with_ends(ingress, egress))?;
            let health = LegHealth {
                kept: Vec::new(),
                ..LegHealth::new(ledger.network(), outages, grant, leg)
            };
            append_repaired_leg(&view, request, grant, leg, &health, &repair)
        });
        match extended.filter(|extended| view.has_relay_time(spec, extended)) {
            Some(extended) => {
                view.add_routes(spec, &extended.added[repair.added.len()..]);
                repair = extended;
            }
            None => repair.legs.push(leg.clone()),
        }
    }
    (!repair.added.is_empty()).then_some(repair)
}
