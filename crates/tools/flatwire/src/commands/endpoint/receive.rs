//! `flatwire receive`.

use std::fs::File;
use std::io::{self, ErrorKind, IsTerminal, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::OpenOptionsExt;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use flatwire_client::{Client, Delivery};
use nix::libc::{O_NOCTTY, O_NONBLOCK, PIPE_BUF};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};

use super::connection::EndpointArguments;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Exit after this many messages
    #[arg(long)]
    count: Option<u64>,
    /// Print one JSON object for each message, instead of its bytes and a newline
    #[arg(long)]
    json: bool,
    /// Take the endpoint's messages from a running gateway or application, which then gets none
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    connection: EndpointArguments,
}

pub(crate) async fn receive_messages(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let options = arguments.connection.to_session_options(arguments.force)?;
    let client = Client::connect(options.enable_receiving()).await?;
    check_refusal(&client)?;
    eprintln!("receiving as {}", client.get_endpoint());
    let result = print_messages(&client, arguments.count.unwrap_or(u64::MAX), arguments.json).await;
    client.close().await;
    result.map(|()| ExitCode::SUCCESS)
}

fn check_refusal(client: &Client) -> anyhow::Result<()> {
    ensure!(
        !client.has_receiver_yielded(),
        "a running gateway or application receives the messages of endpoint {:?}, or may do so at a home that is out of reach; --force takes them from it",
        client.get_endpoint()
    );
    Ok(())
}

/// Prints `message_count` messages. Each is confirmed only if its whole line was written within its bound.
async fn print_messages(client: &Client, message_count: u64, json: bool) -> anyhow::Result<()> {
    let (output, mut printed_count) = (open_output()?, 0);
    while printed_count < message_count {
        // While the output is full, messages expire in the library, which tells their senders.
        if !wait_until_writable(io::stdout(), PollTimeout::ZERO)? {
            tokio::task::spawn_blocking(|| wait_until_writable(io::stdout(), PollTimeout::NONE))
                .await??;
        }
        let mut result = Ok(false);
        let print_delivery = |delivery: &Delivery| {
            let remaining_ns = delivery.flow.bound_ns.saturating_sub(delivery.age_ns);
            let deadline = Instant::now() + Duration::from_nanos(remaining_ns);
            result = write_line(&output, &format_delivery(delivery, json), deadline);
            // A write to a file on a hung disk blocks, whatever `poll` has reported.
            let is_written = matches!(result, Ok(true));
            (!is_written || Instant::now() <= deadline).then_some(is_written)
        };
        if client.forward_message(print_delivery).await.is_none() {
            check_refusal(client)?;
            bail!("a later receiver session owns the endpoint");
        }
        printed_count += u64::from(result?);
    }
    Ok(())
}

/// Returns standard output. A terminal is opened again as non-blocking, because it is writable with
/// one free byte, and the flags of the inherited descriptor are shared with the shell.
fn open_output() -> io::Result<File> {
    let mut options = File::options();
    options.write(true).custom_flags(O_NONBLOCK | O_NOCTTY);
    let terminal = io::stdout().is_terminal().then(|| options.open("/proc/self/fd/1").ok());
    terminal.flatten().map_or_else(|| Ok(io::stdout().as_fd().try_clone_to_owned()?.into()), Ok)
}

/// Returns whether `output` has free space, which for a pipe is at least `PIPE_BUF` bytes.
fn wait_until_writable(output: impl AsFd, timeout: PollTimeout) -> io::Result<bool> {
    Ok(poll(&mut [PollFd::new(output.as_fd(), PollFlags::POLLOUT)], timeout)? > 0)
}

/// Neither starts `line` nor waits for `output` after `deadline`.
/// Returns false if it wrote none, and fails if it wrote a part.
fn write_line(mut output: &File, line: &[u8], deadline: Instant) -> io::Result<bool> {
    let mut written_bytes = 0;
    let get_timeout = || {
        deadline.saturating_duration_since(Instant::now()).try_into().unwrap_or(PollTimeout::MAX)
    };
    while wait_until_writable(output, get_timeout())?
        && (written_bytes > 0 || Instant::now() <= deadline)
    {
        let chunk = &line[written_bytes..line.len().min(written_bytes + PIPE_BUF)];
        written_bytes += match output.write(chunk) {
            Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error),
            Err(_) if Instant::now() > deadline => break,
            result => result.unwrap_or(0),
        };
        if written_bytes == line.len() {
            return Ok(true);
        }
    }
    match written_bytes {
        0 => Ok(false),
        _ => Err(io::Error::other(format!(
            "standard output took only {written_bytes} of {} bytes within the message's bound; discard the incomplete last line",
            line.len()
        ))),
    }
}

fn format_delivery(delivery: &Delivery, json: bool) -> Vec<u8> {
    if !json {
        return [&delivery.payload[..], b"\n"].concat();
    }
    let object = serde_json::json!({
        "source": delivery.flow.source,
        "flow": delivery.flow.name,
        // A string, because JSON readers round integers above 2^53.
        "sequence": delivery.sequence.to_string(),
        "age_ns": delivery.age_ns,
        "bound_ns": delivery.flow.bound_ns,
        "text": std::str::from_utf8(&delivery.payload).ok(),
        "hex": hex::encode(&delivery.payload),
    });
    format!("{object}\n").into_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn started_line_is_finished_after_its_deadline_if_the_output_is_writable() {
        let (output, line) = (tempfile::tempfile().unwrap(), vec![b'x'; 4 << 20]);
        let deadline = Instant::now() + Duration::from_micros(200);
        let is_written = write_line(&output, &line, deadline).unwrap();
        let expected_bytes = if is_written { line.len() as u64 } else { 0 };
        assert_eq!(output.metadata().unwrap().len(), expected_bytes);
    }
}
