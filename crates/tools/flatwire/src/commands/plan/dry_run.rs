//! `flatwire plan --dry-run`: the routes and bound of one request, or the cause of its refusal.

use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, ensure};
use flatwire_admission::{BoundExplanation, Ledger, Outages, Plan, Purpose, find_placement};
use flatwire_inventory::Flow;
use flatwire_model::{FlowClass, FlowSpec, Network, Protection};

#[derive(clap::Args)]
#[command(next_help_heading = "Dry run")]
#[group(requires = "dry_run")]
pub(crate) struct Request {
    /// Explain one request instead of writing the plan; exits with 1 if it is refused
    #[arg(long)]
    dry_run: bool,
    /// A flow of flows.csv; each source's flow of that name is explained
    #[arg(long, value_name = "NAME", conflicts_with = "source")]
    flow: Option<String>,
    /// The source of a new flow, which is requested after all flows that never close
    #[arg(long, value_name = "ENDPOINT", requires = "destinations")]
    source: Option<String>,
    /// Comma-separated destinations of the new flow
    #[arg(long, value_name = "ENDPOINT", value_delimiter = ',', requires = "source")]
    destinations: Vec<String>,
    /// trip, alarm, control, telemetry or other
    #[arg(long, default_value = "trip", requires = "source")]
    class: FlowClass,
    /// Longest acceptable delay
    #[arg(long, default_value_t = 40.0, requires = "source")]
    deadline_ms: f64,
    /// Size of the largest message
    #[arg(long, default_value_t = 250, requires = "source")]
    max_message_bytes: u32,
    /// Most messages sent at once
    #[arg(long, default_value_t = 1, requires = "source")]
    burst_messages: u32,
    /// Highest sustained message rate
    #[arg(long, default_value_t = 10.0, requires = "source")]
    peak_messages_per_second: f64,
    /// full, relay or none
    #[arg(long, default_value = "full", requires = "source")]
    protection: Protection,
}

impl Request {
    fn create_spec(&self, network: &Network) -> anyhow::Result<FlowSpec> {
        let find_endpoint = |name: &String| {
            network
                .find_endpoint(name)
                .with_context(|| format!("endpoint {name:?} is not in endpoints.csv"))
        };
        ensure!(self.peak_messages_per_second > 0.0, "--peak-messages-per-second must be positive");
        Ok(FlowSpec {
            source: find_endpoint(
                self.source.as_ref().context("--dry-run needs --flow or --source")?,
            )?,
            destinations: self.destinations.iter().map(find_endpoint).collect::<Result<_, _>>()?,
            class: self.class,
            deadline_ns: (self.deadline_ms * 1e6).round() as u64,
            max_message_bytes: self.max_message_bytes,
            burst_messages: self.burst_messages,
            message_interval_ns: (1e9 / self.peak_messages_per_second) as u64,
            protection: self.protection,
        })
    }
}

pub(crate) fn run_request(
    request: &Request,
    plan: Plan,
    flows: &[Flow],
) -> anyhow::Result<ExitCode> {
    let network = Arc::new(plan.network);
    let decisions = flows.iter().zip(plan.outcomes);
    let mut requests = Vec::new();
    if let Some(name) = &request.flow {
        let named = decisions.filter(|(flow, _)| flow.name == *name);
        requests.extend(named.map(|(flow, outcome)| (flow.spec.clone(), outcome)));
        ensure!(!requests.is_empty(), "flow {name:?} is not in flows.csv");
    } else {
        let spec = request.create_spec(&network)?;
        let mut ledger = Ledger::new(Arc::clone(&network));
        for (flow, outcome) in decisions {
            if let (None, Ok(placement)) = (flow.close_time_ns, outcome) {
                ledger.book_routes(&flow.spec, placement.iter_routes(), Purpose::Restoration)?;
            }
        }
        ledger.reserve_replacements(&Outages::default());
        let outcome = find_placement(&ledger, &Outages::default(), &spec);
        requests.push((spec, outcome));
    }
    for (spec, outcome) in &requests {
        if requests.len() > 1 {
            print!("from {}: ", network.get_endpoint(spec.source).name);
        }
        match outcome {
            Ok(placement) => {
                println!("admitted with protection {}", spec.protection);
                print!("{}", BoundExplanation { network: &network, spec, legs: &placement.legs });
            }
            Err(refusal) => println!("refused: {refusal}"),
        }
    }
    Ok(ExitCode::from(u8::from(requests.iter().any(|(_, outcome)| outcome.is_err()))))
}
