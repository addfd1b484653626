//! `flatwire receive`.

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Context;
use flatwire_client::{Client, Delivery};

use super::connection::EndpointArguments;
use crate::output::print_json;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Exit after this many messages
    #[arg(long)]
    count: Option<u64>,
    /// Print one JSON object for each message, instead of its bytes and a newline
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: EndpointArguments,
}

pub(crate) async fn receive_messages(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let client =
        Client::connect(arguments.connection.to_connect_options()?.enable_receiving()).await?;
    eprintln!("receiving as {}", client.get_endpoint());
    for _ in 0..arguments.count.unwrap_or(u64::MAX) {
        let delivery =
            client.receive().await.context("a later receiver session owns the endpoint")?;
        print_delivery(&delivery, arguments.json)?;
    }
    client.close().await;
    Ok(ExitCode::SUCCESS)
}

fn print_delivery(delivery: &Delivery, json: bool) -> io::Result<()> {
    if !json {
        return io::stdout().write_all(&[&delivery.payload[..], b"\n"].concat());
    }
    print_json(&serde_json::json!({
        "source": delivery.flow.source,
        "flow": delivery.flow.name,
        // A string, because JSON readers round integers above 2^53.
        "sequence": delivery.sequence.to_string(),
        "age_ns": delivery.age_ns,
        "bound_ns": delivery.flow.bound_ns,
        "text": std::str::from_utf8(&delivery.payload).ok(),
        "hex": hex::encode(&delivery.payload),
    }))
}
