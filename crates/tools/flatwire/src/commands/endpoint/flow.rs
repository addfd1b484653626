//! `flatwire flow`.

use std::io::{Write, stdout};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use flatwire_client::{
    Client, FlowClass, FlowInfo, FlowOptions, FlowState, OperationError, Protection,
};
use tokio::time::{Instant, sleep, timeout_at};

use super::connection::{EndpointArguments, RelayArguments};
use crate::output::{format_ms, format_table, print_json};

const SETTLING_TIMEOUT: Duration = Duration::from_secs(1);
const SETTLING_POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Reserve routes for a flow, and print its bound; exits 1 if the request is refused
    Open {
        /// Unique among the endpoint's flows; repeating a request returns the same flow
        name: String,
        #[command(flatten)]
        contract: ContractArguments,
        /// Print JSON
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        connection: EndpointArguments,
    },
    /// List an endpoint's outgoing flows, or all flows
    List {
        /// The source endpoint; listing all flows requires the observer role
        #[arg(long, value_name = "NAME", env = "FLATWIRE_ENDPOINT")]
        endpoint: Option<String>,
        /// Print JSON, with routes
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        connection: RelayArguments,
    },
    /// Close a flow and free its reservation
    Close {
        /// The flow's name
        name: String,
        /// Print JSON
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        connection: EndpointArguments,
    },
}

#[derive(clap::Args)]
pub(crate) struct ContractArguments {
    /// A destination endpoint; may be repeated
    #[arg(long = "to", value_name = "ENDPOINT", required = true)]
    destinations: Vec<String>,
    /// trip, alarm, control, telemetry or other
    #[arg(long)]
    class: FlowClass,
    /// Largest acceptable worst-case delay
    #[arg(long, default_value_t = 40.0)]
    deadline_ms: f64,
    /// Largest message
    #[arg(long, default_value_t = 250)]
    max_message_bytes: u32,
    /// Most messages that may be sent at once
    #[arg(long, default_value_t = 3)]
    burst_messages: u32,
    /// Highest sustained message rate
    #[arg(long, default_value_t = 10.0)]
    peak_messages_per_second: f64,
    /// full (no common relay, link or shared-risk group), relay (no common relay or link) or none
    #[arg(long, default_value_t = Protection::Full)]
    protection: Protection,
}

impl ContractArguments {
    fn into_options(self) -> anyhow::Result<FlowOptions> {
        Ok(FlowOptions {
            destinations: self.destinations,
            class: self.class,
            deadline: Duration::try_from_secs_f64(self.deadline_ms / 1e3)
                .context("invalid --deadline-ms")?,
            max_message_bytes: self.max_message_bytes,
            burst_messages: self.burst_messages,
            peak_messages_per_second: self.peak_messages_per_second,
            protection: self.protection,
        })
    }
}

pub(crate) async fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Open { name, contract, json, connection } => {
            let options = contract.into_options()?;
            let client = Client::connect(connection.to_connect_options()?).await?;
            match reserve_settled_flow(&client, &name, options).await {
                Ok(flow) if json => print_json(&flow)?,
                Ok(flow) => print_grant(&flow)?,
                Err(OperationError::Refused(refusal)) => {
                    match json {
                        true => print_json(&serde_json::json!({ "refused": refusal.to_string() }))?,
                        false => eprintln!("refused: {refusal}"),
                    }
                    return Ok(ExitCode::FAILURE);
                }
                Err(error) => return Err(error.into()),
            }
        }
        Command::List { endpoint, json, connection } => {
            let flows = match endpoint {
                Some(name) => {
                    Client::connect(connection.to_connect_options(&name)?)
                        .await?
                        .list_flows()
                        .await?
                }
                None => connection.to_management_client()?.list_flows().await?,
            };
            if json { print_json(&flows)? } else { print_flows(&flows)? }
        }
        Command::Close { name, json, connection } => {
            let client = Client::connect(connection.to_connect_options()?).await?;
            match client.close_flow(&name).await? {
                was_open if json => print_json(&serde_json::json!({ "was_open": was_open }))?,
                true => writeln!(stdout(), "flow {name} is closed")?,
                false => writeln!(stdout(), "flow {name} was not open")?,
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// The planner can grant a route before the ingress sees it in service, as just after its egress has
/// started. This reads the flow again for a short time, so that such a state is not printed.
async fn reserve_settled_flow(
    client: &Client,
    name: &str,
    options: FlowOptions,
) -> Result<Arc<FlowInfo>, OperationError> {
    let mut flow = client.reserve_flow(name, options).await?;
    let deadline = Instant::now() + SETTLING_TIMEOUT;
    while flow.health.state != FlowState::Protected && Instant::now() < deadline {
        sleep(SETTLING_POLL_INTERVAL).await;
        let Ok(Ok(flows)) = timeout_at(deadline, client.list_flows()).await else { break };
        flow = flows.into_iter().find(|listed| listed.flow == flow.flow).map_or(flow, Arc::new);
    }
    Ok(flow)
}

fn print_grant(flow: &FlowInfo) -> std::io::Result<()> {
    let (bound_ms, protection) = (format_ms(flow.bound_ns), flow.spec.protection);
    writeln!(stdout(), "flow {} is open: bound {bound_ms} ms, protection {protection}", flow.name)?;
    writeln!(stdout(), "  {}: survives {}", flow.health.to_label(), flow.health.tolerance)?;
    for route in &flow.routes {
        let paths: Vec<_> = route.paths.iter().map(|path| path.join(">")).collect();
        let note =
            if paths.len() > 1 { " (split: survives only while all its paths do)" } else { "" };
        writeln!(stdout(), "  route to {}: {}{note}", route.destination, paths.join(" + "))?;
    }
    Ok(())
}

fn print_flows(flows: &[FlowInfo]) -> std::io::Result<()> {
    let rows = flows.iter().map(|FlowInfo { name, spec, bound_ns, health, .. }| {
        [
            spec.source.clone(),
            name.clone(),
            spec.destinations.join(";"),
            spec.class.to_string(),
            spec.protection.to_string(),
            format_ms(*bound_ns),
            format_ms(spec.deadline_ns),
            health.to_label().to_string(),
        ]
    });
    let table = format_table(
        [
            "SOURCE",
            "FLOW",
            "DESTINATIONS",
            "CLASS",
            "PROTECTION",
            "BOUND_MS",
            "DEADLINE_MS",
            "STATE",
        ],
        rows,
    )?;
    write!(stdout(), "{table}")
}
