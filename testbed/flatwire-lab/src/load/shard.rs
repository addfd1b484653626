//! The I/O of one [`Replay`] shard.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use flatwire_client::RelayChannel;
use flatwire_client::wire::BatchSender;
use flatwire_flow::api::{ClientRequest, RelayEvent};
use flatwire_model::RelayId;
use flatwire_replay::{ConnectionId, FaultStep, Observation, Replay, ReplayOutput, ReplayProgress};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinHandle;
use tokio::time::timeout;

use super::LoadOptions;
use crate::clock::{get_time_until, read_clock_ns};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// Most inputs that are processed before the requests that they caused are sent.
const INPUT_BATCH_SIZE: usize = 256;
/// The same for the actions that are due.
const ACTION_BATCH_SIZE: usize = 256;

pub(super) enum ShardInput {
    Connected(ConnectionId, BatchSender<ClientRequest>),
    Events(ConnectionId, Vec<RelayEvent>),
    Disconnected(ConnectionId),
    Start(u64),
    Fault(FaultStep),
    Stop,
}

struct Stream {
    reader: JoinHandle<()>,
    /// Absent while the stream is being opened.
    requests: Option<BatchSender<ClientRequest>>,
}

pub(super) struct Shard {
    replay: Replay,
    options: Arc<LoadOptions>,
    channels: HashMap<RelayId, RelayChannel>,
    streams: HashMap<ConnectionId, Stream>,
    input_sender: mpsc::UnboundedSender<ShardInput>,
    inputs: mpsc::UnboundedReceiver<ShardInput>,
    progress: watch::Sender<ReplayProgress>,
}

impl Shard {
    pub(crate) fn new(replay: Replay, options: Arc<LoadOptions>) -> Self {
        let (input_sender, inputs) = mpsc::unbounded_channel();
        let progress = watch::Sender::new(replay.get_progress());
        Self {
            replay,
            options,
            channels: HashMap::new(),
            streams: HashMap::new(),
            input_sender,
            inputs,
            progress,
        }
    }

    pub(crate) fn get_handles(
        &self,
    ) -> (mpsc::UnboundedSender<ShardInput>, watch::Receiver<ReplayProgress>) {
        (self.input_sender.clone(), self.progress.subscribe())
    }

    /// Appends to `observations`, whose capacity should suffice for the run.
    pub(crate) async fn run_until_stopped(
        mut self,
        mut observations: Vec<Observation>,
    ) -> anyhow::Result<Vec<Observation>> {
        let mut batch = Vec::new();
        let mut is_stopped = false;
        while !is_stopped {
            let duration = self.replay.poll_timeout().map_or(IDLE_TIMEOUT, get_time_until);
            timeout(duration, self.inputs.recv_many(&mut batch, INPUT_BATCH_SIZE)).await.ok();
            for input in batch.drain(..) {
                is_stopped |= matches!(input, ShardInput::Stop);
                self.handle_input(input);
            }
            // The messages of a burst all count as offered now, but the first leave before the last.
            let now_ns = read_clock_ns();
            while self.replay.perform_actions(now_ns, ACTION_BATCH_SIZE) {
                self.flush_outputs(&mut observations)?;
                tokio::task::yield_now().await;
            }
            self.replay.handle_timeout(now_ns);
            self.flush_outputs(&mut observations)?;
            self.progress.send_replace(self.replay.get_progress());
        }
        Ok(observations)
    }

    fn flush_outputs(&mut self, observations: &mut Vec<Observation>) -> anyhow::Result<()> {
        observations.extend(self.replay.drain_observations());
        (self.options.sink)(observations)?;
        while let Some(output) = self.replay.poll_output() {
            self.perform_output(output)?;
        }
        Ok(())
    }

    fn handle_input(&mut self, input: ShardInput) {
        match input {
            ShardInput::Connected(connection, requests) => {
                let Some(stream) = self.streams.get_mut(&connection) else { return };
                stream.requests = Some(requests);
                self.replay.handle_connected(read_clock_ns(), connection);
            }
            ShardInput::Events(connection, events) => {
                self.replay.prefetch_events(connection, &events);
                for event in events {
                    self.replay.handle_event(read_clock_ns(), connection, event);
                }
            }
            ShardInput::Disconnected(connection) => {
                self.replay.handle_disconnected(read_clock_ns(), connection)
            }
            ShardInput::Start(start_ns) => self.replay.start_replay(start_ns),
            ShardInput::Fault(step) => self.replay.handle_fault(read_clock_ns(), step),
            ShardInput::Stop => {}
        }
    }

    fn perform_output(&mut self, output: ReplayOutput) -> anyhow::Result<()> {
        match output {
            ReplayOutput::Connect(connection) => {
                let channel = match self.channels.entry(connection.relay) {
                    Entry::Occupied(entry) => entry.into_mut(),
                    Entry::Vacant(entry) => entry.insert(RelayChannel::new(
                        self.options.relay_addresses[connection.relay.to_index()].clone(),
                    )?),
                };
                let reader = tokio::spawn(read_stream(
                    channel.clone(),
                    connection,
                    self.input_sender.clone(),
                ));
                self.streams.insert(connection, Stream { reader, requests: None });
            }
            ReplayOutput::Request(connection, request, priority) => {
                let requests =
                    self.streams.get(&connection).and_then(|stream| stream.requests.as_ref());
                if requests.is_none_or(|requests| requests.send_item(request, priority).is_err()) {
                    self.replay.handle_disconnected(read_clock_ns(), connection);
                }
            }
            ReplayOutput::Disconnect(connection) => {
                if let Some(stream) = self.streams.remove(&connection) {
                    stream.reader.abort();
                }
            }
        }
        Ok(())
    }
}

async fn read_stream(
    channel: RelayChannel,
    connection: ConnectionId,
    inputs: mpsc::UnboundedSender<ShardInput>,
) {
    // A send fails only after the shard has stopped.
    if let Ok(Ok((requests, mut events))) = timeout(CONNECT_TIMEOUT, channel.open_stream()).await {
        inputs.send(ShardInput::Connected(connection, requests)).ok();
        while let Ok(batch) = events.receive_batch().await {
            inputs.send(ShardInput::Events(connection, batch)).ok();
        }
    }
    inputs.send(ShardInput::Disconnected(connection)).ok();
}
