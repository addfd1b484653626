//! The I/O of one [`Replay`] shard.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use flatwire_client::RelayChannel;
use flatwire_client::wire::BatchSender;
use flatwire_flow::api::{ClientRequest, RelayEvent};
use flatwire_host_trace::ClientHost;
use flatwire_model::RelayId;
use flatwire_replay::{ConnectionId, FaultStep, Observation, Replay, ReplayOutput, ReplayProgress};
use flatwire_sys::precise_timer::PreciseTimer;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinHandle;
use tokio::time::timeout;

use super::LoadOptions;
use super::recorded_host::RecordedHost;
use crate::clock::{convert_proxy_limits, get_time_until, read_clock_ns};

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
    /// One of the above that has passed the recorded client host's delay.
    DelayedInput(Box<ShardInput>),
    DelayedOutput(ReplayOutput),
    Start(u64),
    Fault(FaultStep),
    StopRecording,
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
    recorded_host: Option<RecordedHost>,
    is_recording: bool,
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
            recorded_host: None,
            is_recording: true,
        }
    }

    /// Starts a thread that inherits the caller's priority and cores.
    pub(crate) fn replay_client_host(&mut self, host: ClientHost) -> std::io::Result<()> {
        self.recorded_host = Some(RecordedHost::start(host, self.input_sender.clone())?);
        Ok(())
    }

    fn get_resume_ns(&self, time_ns: u64) -> u64 {
        self.recorded_host.as_ref().map_or(time_ns, |host| host.get_resume_ns(time_ns))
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
        let mut timer = self.options.has_precise_timers.then(PreciseTimer::new).transpose()?;
        while !is_stopped {
            let due_ns = self.replay.poll_timeout().map(|time_ns| time_ns.max(read_clock_ns()));
            let duration =
                due_ns.map_or(IDLE_TIMEOUT, |time_ns| get_time_until(self.get_resume_ns(time_ns)));
            let receive_inputs = self.inputs.recv_many(&mut batch, INPUT_BATCH_SIZE);
            match &mut timer {
                None => drop(timeout(duration, receive_inputs).await),
                Some(timer) => tokio::select! {
                    biased;
                    _ = receive_inputs => {}
                    result = timer.sleep_for(duration) => result?,
                },
            }
            for input in batch.drain(..) {
                is_stopped |= matches!(input, ShardInput::Stop);
                let input = match &mut self.recorded_host {
                    Some(host) => host.delay_input(input),
                    None => Some(input),
                };
                input.map(|input| self.handle_input(input)).transpose()?;
            }
            // The messages of a burst all count as offered now, but the first leave before the last.
            let now_ns = read_clock_ns();
            if self.get_resume_ns(now_ns) == now_ns {
                while self.replay.perform_actions(now_ns, ACTION_BATCH_SIZE) {
                    self.flush_outputs(&mut observations)?;
                    tokio::task::yield_now().await;
                }
                self.replay.handle_timeout(now_ns);
            }
            self.flush_outputs(&mut observations)?;
            self.progress.send_replace(self.replay.get_progress());
        }
        Ok(observations)
    }

    fn flush_outputs(&mut self, observations: &mut Vec<Observation>) -> anyhow::Result<()> {
        observations.extend(self.replay.drain_observations().filter(|_| self.is_recording));
        (self.options.sink)(observations)?;
        while let Some(output) = self.replay.poll_output() {
            match &mut self.recorded_host {
                Some(host) => host.delay_output(output),
                None => self.perform_output(output)?,
            }
        }
        Ok(())
    }

    fn handle_input(&mut self, input: ShardInput) -> anyhow::Result<()> {
        match input {
            ShardInput::Connected(connection, requests) => {
                let Some(stream) = self.streams.get_mut(&connection) else { return Ok(()) };
                stream.requests = Some(requests);
                self.replay.handle_connected(read_clock_ns(), connection);
            }
            ShardInput::Events(connection, events) => {
                self.replay.prefetch_events(connection, &events);
                for mut event in events {
                    if let RelayEvent::Pong { proxy_limits: Some(limits), .. } = &mut event {
                        *limits = convert_proxy_limits(*limits);
                    }
                    self.replay.handle_event(read_clock_ns(), connection, event);
                }
            }
            ShardInput::Disconnected(connection) => {
                self.replay.handle_disconnected(read_clock_ns(), connection)
            }
            ShardInput::DelayedInput(input) => self.handle_input(*input)?,
            ShardInput::DelayedOutput(output) => self.perform_output(output)?,
            ShardInput::Start(start_ns) => self.replay.start_replay(start_ns),
            ShardInput::Fault(step) => self.replay.handle_fault(read_clock_ns(), step),
            ShardInput::StopRecording => self.is_recording = false,
            ShardInput::Stop => {}
        }
        Ok(())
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
