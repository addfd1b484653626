//! A readable account of where each millisecond of a flow's bound goes.

use std::fmt;

use flatwire_model::timing::{
    EGRESS_ALLOWANCE_NS, HopTiming, INGRESS_ALLOWANCE_NS, SEND_JITTER_NS,
};
use flatwire_model::{FlowSpec, Hop, Leg, Network, Path};

use crate::bound::PathDelay;
use crate::demand::Traffic;

/// Displays one table for each path of a flow.
pub struct BoundExplanation<'a> {
    /// Supplies the links' latencies and schedules.
    pub network: &'a Network,
    /// The flow's contract.
    pub spec: &'a FlowSpec,
    /// The routes to explain.
    pub legs: &'a [Leg],
}

fn format_ms(duration_ns: u64) -> String {
    format!("{:8.3}", duration_ns as f64 / 1e6)
}

impl BoundExplanation<'_> {
    fn describe_hop(&self, hop: &Hop) -> (u64, String) {
        let timing = HopTiming::new(self.network, hop.direction);
        let parts = [
            ("queueing budget", hop.budget.to_ns()),
            ("send jitter", SEND_JITTER_NS),
            ("serialization", timing.serialization_ns),
            ("latency", timing.latency_ns),
            ("clock mapping", timing.mapping_ns),
        ];
        let parts = parts.map(|(name, part_ns)| format!("{name} {}", format_ms(part_ns).trim()));
        let link = self.network.format_direction(hop.direction);
        (hop.budget.to_ns() + timing.total_ns(), format!("{link}: {}", parts.join(", ")))
    }

    fn list_terms(&self, path: &Path, delay: PathDelay) -> Vec<(u64, String)> {
        let bound_ns = Traffic::new(self.spec, 1).bound_ns;
        let mut terms = vec![
            (INGRESS_ALLOWANCE_NS, "ingress allowance".to_owned()),
            (delay.spacing_delay_ns, "spacing of the flow's own burst".to_owned()),
        ];
        terms.extend(path.hops.iter().map(|hop| self.describe_hop(hop)));
        terms.push((delay.uncertainty_ns, "age uncertainty".to_owned()));
        terms.push((EGRESS_ALLOWANCE_NS, "egress allowance".to_owned()));
        let listed_ns: u64 = terms.iter().map(|(term_ns, _)| term_ns).sum();
        terms.push((delay.total_ns - listed_ns, "clock drift".to_owned()));
        let unallocated_ns = bound_ns.saturating_sub(delay.total_ns);
        terms.push((
            unallocated_ns,
            "kept for proxies' frames and a longer replacement route".to_owned(),
        ));
        terms.push((bound_ns, "bound".to_owned()));
        terms
    }
}

impl fmt::Display for BoundExplanation<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for leg in self.legs {
            let destination = &self.network.get_endpoint(leg.destination).name;
            for (route, route_number) in leg.routes.iter().zip(1..) {
                let [ingress, egress] =
                    [route.ingress, route.egress].map(|relay| &self.network.get_relay(relay).name);
                for (path, path_number) in route.paths.iter().zip(1..) {
                    writeln!(
                        formatter,
                        "to {destination}, route {route_number}, path {path_number} of {}: {ingress} to {egress}",
                        route.paths.len()
                    )?;
                    let delay = PathDelay::new(self.network, self.spec, leg, route, path);
                    for (term_ns, description) in self.list_terms(path, delay) {
                        writeln!(formatter, "  {} ms  {description}", format_ms(term_ns))?;
                    }
                }
            }
        }
        Ok(())
    }
}
