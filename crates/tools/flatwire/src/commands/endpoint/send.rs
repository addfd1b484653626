//! `flatwire send`.

use std::ffi::OsString;
use std::io::{Read, Write, stdout};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, anyhow};
use flatwire_client::{
    Bytes, Client, FlowSender, MessageResult, OperationError, Outcome, PendingMessage, Rejection,
};
use flatwire_model::MAX_MESSAGE_BYTES;
use futures_util::StreamExt;
use futures_util::stream::{self, BoxStream};
use tokio::sync::mpsc;
use tokio_util::codec::{AnyDelimiterCodec, FramedRead};

use super::connection::EndpointArguments;
use crate::output::print_json;

const MAX_OUTSTANDING_MESSAGE_COUNT: usize = 4_096;

type Submission = Result<PendingMessage, Rejection>;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The name given to `flow open`
    flow: String,
    /// The messages; by default each line of standard input is one. They are paced to the flow's rate
    messages: Vec<OsString>,
    /// Send the content of this file as one message
    #[arg(long, conflicts_with = "messages")]
    file: Option<PathBuf>,
    /// Print one JSON object for each outcome
    #[arg(long)]
    json: bool,
    /// Take the flow from a running gateway, which then stops
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    connection: EndpointArguments,
}

pub(crate) async fn send_messages(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let payloads = open_payloads(arguments.messages, arguments.file.as_deref())?;
    let client = Client::connect(arguments.connection.to_session_options(arguments.force)?).await?;
    let flow = client.attach_flow(&arguments.flow).await.map_err(|error| match error {
        OperationError::InUse => anyhow!("{error}; --force takes the flow from it, and stops it"),
        error => error.into(),
    });
    let flow = flow.with_context(|| format!("cannot send on flow {:?}", arguments.flow))?;
    let (submissions, outstanding) = mpsc::channel(MAX_OUTSTANDING_MESSAGE_COUNT);
    // After an input error, the messages that were sent still get their outcomes printed.
    let (input_result, is_confirmed) = tokio::join!(
        submit_payloads(&flow, payloads, submissions),
        print_outcomes(&flow, outstanding, arguments.json),
    );
    client.close().await;
    input_result?;
    Ok(if is_confirmed? { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn open_payloads(
    messages: Vec<OsString>,
    file: Option<&Path>,
) -> anyhow::Result<BoxStream<'static, anyhow::Result<Bytes>>> {
    if let Some(path) = file {
        // One byte past the limit is enough for the rejection.
        let mut payload = Vec::new();
        std::fs::File::open(path)
            .and_then(|file| file.take(u64::from(MAX_MESSAGE_BYTES) + 1).read_to_end(&mut payload))
            .with_context(|| path.display().to_string())?;
        return Ok(stream::iter([Ok(payload.into())]).boxed());
    }
    if !messages.is_empty() {
        return Ok(stream::iter(messages).map(|message| Ok(message.into_vec().into())).boxed());
    }
    let codec = AnyDelimiterCodec::new_with_max_length(
        b"\n".into(),
        Vec::new(),
        MAX_MESSAGE_BYTES as usize,
    );
    let describe_error =
        || format!("cannot read a line of up to {MAX_MESSAGE_BYTES} bytes from standard input");
    Ok(FramedRead::new(tokio::io::stdin(), codec)
        .map(move |line| line.with_context(describe_error))
        .boxed())
}

async fn submit_payloads(
    flow: &FlowSender,
    mut payloads: BoxStream<'static, anyhow::Result<Bytes>>,
    submissions: mpsc::Sender<Submission>,
) -> anyhow::Result<()> {
    while let Some(payload) = payloads.next().await.transpose()? {
        let Ok(permit) = submissions.reserve().await else { break };
        flow.wait_for_capacity().await;
        permit.send(flow.send_tracked(payload));
    }
    Ok(())
}

/// Returns whether every message was confirmed by every destination.
async fn print_outcomes(
    flow: &FlowSender,
    mut outstanding: mpsc::Receiver<Submission>,
    json: bool,
) -> anyhow::Result<bool> {
    let mut is_confirmed = true;
    for message_index in 0u64.. {
        let Some(submission) = outstanding.recv().await else { break };
        let sequence = submission.as_ref().ok().map(|pending| pending.sequence.to_string());
        let result: MessageResult = async { submission?.await }.await;
        for (leg_index, destination) in flow.get_info().spec.destinations.iter().enumerate() {
            let outcome = result.as_ref().map(|outcomes| outcomes[leg_index]);
            is_confirmed &= outcome == Ok(Outcome::Confirmed);
            let reason = outcome.err().map(Rejection::to_string);
            let outcome = outcome.map_or("rejected", Outcome::as_str);
            if json {
                print_json(&serde_json::json!({
                    "message_index": message_index,
                    "sequence": sequence,
                    "destination": destination,
                    "outcome": outcome,
                    "reason": reason,
                }))?;
            } else {
                let reason = reason.map(|reason| format!(": {reason}")).unwrap_or_default();
                writeln!(stdout(), "message {message_index} to {destination}: {outcome}{reason}")?;
            }
        }
    }
    Ok(is_confirmed)
}
