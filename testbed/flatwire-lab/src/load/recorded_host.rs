//! Delays the requests and events of a shard as a recorded client host did.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use flatwire_host_trace::ClientHost;
use flatwire_replay::ReplayOutput;
use tokio::sync::mpsc::UnboundedSender;

use super::shard::ShardInput;
use crate::clock::{get_time_until, read_clock_ns};

pub(super) struct RecordedHost {
    host: ClientHost,
    delay_line: mpsc::Sender<(u64, ShardInput)>,
}

impl RecordedHost {
    /// Starts a thread, which ends with this value, since the runtime's timers count whole milliseconds.
    pub(super) fn start(
        host: ClientHost,
        inputs: UnboundedSender<ShardInput>,
    ) -> std::io::Result<Self> {
        let (delay_line, items) = mpsc::channel();
        std::thread::Builder::new()
            .name("client-delays".into())
            .spawn(move || release_items(&items, &inputs))?;
        Ok(Self { host, delay_line })
    }

    /// Returns when the shard's actions and timers run if they are due at `time_ns`.
    pub(super) fn get_resume_ns(&self, time_ns: u64) -> u64 {
        self.host.get_resume_ns(time_ns)
    }

    /// Returns `output` to the shard as [`ShardInput::DelayedOutput`].
    pub(super) fn delay_output(&mut self, output: ReplayOutput) {
        let due_ns = self.host.send_to_relay(read_clock_ns(), output.get_connection().relay);
        self.push_item(due_ns, ShardInput::DelayedOutput(output));
    }

    /// Takes an input from a relay, which returns as [`ShardInput::DelayedInput`]. Returns any other.
    pub(super) fn delay_input(&mut self, input: ShardInput) -> Option<ShardInput> {
        let (ShardInput::Connected(connection, _)
        | ShardInput::Events(connection, _)
        | ShardInput::Disconnected(connection)) = input
        else {
            return Some(input);
        };
        let arrival_ns = self.host.send_to_client(read_clock_ns(), connection.relay);
        self.push_item(self.get_resume_ns(arrival_ns), ShardInput::DelayedInput(Box::new(input)));
        None
    }

    fn push_item(&self, due_ns: u64, input: ShardInput) {
        self.delay_line.send((due_ns, input)).expect("the thread ends only after this value");
    }
}

fn release_items(items: &mpsc::Receiver<(u64, ShardInput)>, inputs: &UnboundedSender<ShardInput>) {
    let mut queue = BTreeMap::new();
    for item_index in 0_u64.. {
        let timeout =
            queue.keys().next().map_or(Duration::MAX, |&(due_ns, _)| get_time_until(due_ns));
        match items.recv_timeout(timeout) {
            Ok((due_ns, input)) => drop(queue.insert((due_ns, item_index), input)),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        for (_, input) in queue.extract_if(..=(read_clock_ns(), u64::MAX), |_, _| true) {
            // A send fails only after the shard has stopped.
            inputs.send(input).ok();
        }
    }
}
