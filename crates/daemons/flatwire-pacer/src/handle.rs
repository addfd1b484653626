//! Starting, controlling and stopping the pacer thread.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, mpsc};
use std::{io, thread};

use flatwire_crypto::generate_seed;
use flatwire_model::PortIndex;
use flatwire_proto::{Forwarder, ForwarderCommand, ForwarderEvent};
use flatwire_sys::cpu_claim::CpuClaim;
use flatwire_sys::memory::prefault_slice;
use flatwire_sys::thread::get_thread_id;
use flatwire_sys::udp::CellSocket;
use flatwire_sys::wall_clock_steps::StepMonitor;
use rtrb::{Consumer, Producer, PushError, RingBuffer};

use crate::port::Port;
use crate::runner::{Runner, SharedWorker};
use crate::scheduling::{configure_standby, configure_thread};
use crate::whole_core::start_whole_core;
use crate::worker::{Channels, EventCallback, Worker};
use crate::{PacerLoad, PacerOptions, PacerStatus, RelayClock};

/// Capacity of the command ring and of the event ring.
const RING_CAPACITY: usize = 4_096;
const PORT_UPDATE_CAPACITY: usize = 16;

/// The UDP addresses of one link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PortAddress {
    /// The link's index in the forwarder.
    pub port: PortIndex,
    /// The address to which its socket is bound.
    pub local: SocketAddr,
    /// The neighbor's address.
    pub peer: SocketAddr,
    /// The differentiated services code point of its cells.
    pub dscp: u8,
}

/// The owner's end of a running pacer. Dropping it stops the thread.
#[derive(Debug)]
pub struct PacerHandle {
    commands: Producer<ForwarderCommand>,
    events: Consumer<ForwarderEvent>,
    port_updates: Producer<Vec<Port>>,
    event_callback: Arc<OnceLock<EventCallback>>,
    /// The bound sockets by local address. The thread holds duplicates.
    sockets: BTreeMap<SocketAddr, CellSocket>,
    status: PacerStatus,
    load: Arc<PacerLoad>,
    is_stopped: Arc<AtomicBool>,
    has_commands: Arc<AtomicBool>,
    threads: Vec<thread::JoinHandle<()>>,
    standby_thread_id: Option<i32>,
}

/// Binds a socket for each of `addresses` and starts a thread that drives `forwarder`. If that has
/// real-time priority and a CPU of its own, a standby runs on the calling thread's other CPUs.
pub fn start_pacer(
    forwarder: Forwarder,
    clock: RelayClock,
    addresses: &[PortAddress],
    options: PacerOptions,
) -> io::Result<PacerHandle> {
    let (ports, sockets) = bind_ports(addresses, &BTreeMap::new())?;
    let (commands, command_consumer) = RingBuffer::new(RING_CAPACITY);
    let (mut event_producer, events) = RingBuffer::new(RING_CAPACITY);
    if let Ok(mut chunk) = event_producer.write_chunk_uninit(RING_CAPACITY) {
        prefault_slice(chunk.as_mut_slices().0);
    }
    let (port_updates, port_update_consumer) = RingBuffer::new(PORT_UPDATE_CAPACITY);
    let is_stopped = Arc::new(AtomicBool::new(false));
    let load = Arc::new(PacerLoad::default());
    let event_callback = Arc::default();
    let channels = Channels {
        event_callback: Arc::clone(&event_callback),
        load: Arc::clone(&load),
        commands: command_consumer,
        events: event_producer,
        port_updates: port_update_consumer,
        whole_core: None,
        wall_clock_steps: StepMonitor::new()?,
    };
    let has_commands = Arc::<AtomicBool>::default();
    let command_flag = Arc::clone(&has_commands);
    let (primary, (status, shared)) = start_runner("pacer", &is_stopped, move || {
        let (status, claim) = configure_thread(options)?;
        let whole_core = start_whole_core(status, options.whole_core)?;
        let channels = Channels { whole_core, ..channels };
        let worker =
            Worker::new(forwarder, clock, ports, channels, status.has_priority, generate_seed());
        let shared = SharedWorker::new(worker, command_flag);
        Ok((Runner::new(Arc::clone(&shared), None), claim, (status, shared)))
    })?;
    let mut handle = PacerHandle {
        event_callback,
        commands,
        events,
        port_updates,
        sockets,
        status,
        load,
        is_stopped,
        has_commands,
        threads: vec![primary],
        standby_thread_id: None,
    };
    if let Some(cpu) = status.cpu.filter(|_| status.has_own_cpu && status.has_priority) {
        let (standby, thread_id) = start_runner("pacer-standby", &handle.is_stopped, move || {
            configure_standby(cpu)?;
            Ok((Runner::new(shared, Some(generate_seed())), None, get_thread_id()))
        })?;
        handle.threads.push(standby);
        handle.standby_thread_id = Some(thread_id);
    }
    Ok(handle)
}

/// Starts a thread that calls `create_runner` and then runs until `is_stopped`. Returns the third
/// value of that call.
fn start_runner<T: Send + 'static>(
    name: &str,
    is_stopped: &Arc<AtomicBool>,
    create_runner: impl FnOnce() -> io::Result<(Runner, Option<CpuClaim>, T)> + Send + 'static,
) -> io::Result<(thread::JoinHandle<()>, T)> {
    let (is_stopped, (sender, receiver)) = (Arc::clone(is_stopped), mpsc::channel());
    let thread =
        thread::Builder::new().name(name.to_owned()).spawn(move || match create_runner() {
            Ok((mut runner, _cpu_claim, value)) => {
                let _ = sender.send(Ok(value));
                while !is_stopped.load(Ordering::Relaxed) {
                    runner.run_step();
                }
            }
            Err(error) => drop(sender.send(Err(error))),
        })?;
    Ok((thread, receiver.recv().map_err(io::Error::other)??))
}

impl PacerHandle {
    /// Queues `command`, or returns it if the ring is full. The thread empties the ring about
    /// once per millisecond.
    #[expect(clippy::result_large_err, reason = "the caller retries with the returned command")]
    pub fn send_command(&mut self, command: ForwarderCommand) -> Result<(), ForwarderCommand> {
        self.commands.push(command).map_err(|PushError::Full(command)| command)?;
        self.has_commands.store(true, Ordering::Release);
        Ok(())
    }

    /// Returns the next event without waiting.
    pub fn poll_event(&mut self) -> Option<ForwarderEvent> {
        self.events.pop().ok()
    }

    /// Shows `consume` some of the waiting events in place, and removes as many as it returns.
    pub fn consume_events(&mut self, consume: impl FnOnce(&[ForwarderEvent]) -> usize) -> usize {
        let chunk = self.events.read_chunk(self.events.slots()).expect("the slots are readable");
        let count = consume(chunk.as_slices().0);
        chunk.commit(count);
        count
    }

    /// Has the thread call `callback` after each later event, which makes its work follow the load.
    /// Only the first call has an effect.
    pub fn set_event_callback(&self, callback: impl Fn() + Send + Sync + 'static) {
        let _ = self.event_callback.set(EventCallback(Box::new(callback)));
    }

    /// Returns the CPU and priority in effect.
    pub fn status(&self) -> PacerStatus {
        self.status
    }

    /// Returns the kernel's identifier of the standby thread, which must stay off the pacer's CPU.
    pub fn get_standby_thread_id(&self) -> Option<i32> {
        self.standby_thread_id
    }

    /// Returns the thread's time accounting.
    pub fn load(&self) -> &PacerLoad {
        &self.load
    }

    /// Returns the last error of the sends from `local` that failed since the previous call.
    pub fn take_send_error(&self, local: SocketAddr) -> Option<io::Error> {
        self.sockets.get(&local)?.take_send_error()
    }

    /// Replaces the set of links that have a socket. A socket whose local address remains is kept,
    /// with its queued cells. After an error the set is unchanged.
    pub fn set_addresses(&mut self, addresses: &[PortAddress]) -> io::Result<()> {
        let (ports, sockets) = bind_ports(addresses, &self.sockets)?;
        self.port_updates.push(ports).map_err(|_| {
            io::Error::other(format!("{PORT_UPDATE_CAPACITY} address updates are already pending"))
        })?;
        self.sockets = sockets;
        Ok(())
    }
}

impl Drop for PacerHandle {
    fn drop(&mut self) {
        self.is_stopped.store(true, Ordering::Relaxed);
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}

fn bind_ports(
    addresses: &[PortAddress],
    bound_sockets: &BTreeMap<SocketAddr, CellSocket>,
) -> io::Result<(Vec<Port>, BTreeMap<SocketAddr, CellSocket>)> {
    let bind_port = |&PortAddress { port, local, peer, dscp }: &PortAddress| {
        let socket = match bound_sockets.get(&local) {
            Some(socket) => socket.duplicate_for_peer(peer)?,
            None => CellSocket::bind(local, peer).map_err(|error| {
                io::Error::new(error.kind(), format!("cannot bind link address {local}: {error}"))
            })?,
        };
        socket.set_dscp(dscp)?;
        Ok((Port::new(port, socket.duplicate_for_peer(peer)?), (local, socket)))
    };
    addresses.iter().map(bind_port).collect()
}
