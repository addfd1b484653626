//! The same measurement for `boringtun-cli`: one core that decrypts and encrypts equally many
//! packets, with 512 bytes of UDP payload on the wire.

use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::ensure;
use flatwire_crypto::PrivateKey;
use flatwire_lab::Namespace;
use flatwire_sys::thread::set_affinity;
use flatwire_sys::udp::{CellSocket, ReceiveBatch};

use crate::relay::host::CpuPlan;
use crate::relay::wiring::{create_namespaces, get_address};
use crate::relay::{BLOCK_DURATION, CELL_BYTES, Options, search_maximum};

/// WireGuard adds 32 bytes, and the inner IP and UDP headers 28.
const INNER_PAYLOAD_BYTES: usize = CELL_BYTES as usize - 60;
const BURST_PACKET_COUNT: usize = 16;
const INITIAL_RATE: f64 = 50_000.0;

/// One end of the tunnel, with a socket that sends and receives through it.
struct TunnelEnd {
    socket: CellSocket,
    _process: Process,
}

/// The process exits when its configuration socket closes, so it cannot outlive the benchmark.
struct Process {
    child: Child,
    configuration: UnixStream,
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// Returns the highest rate per direction that any offered rate delivered, whatever its loss, or
/// `None` if the program is not installed.
pub(crate) fn measure_rate(options: &Options, cpus: &CpuPlan) -> anyhow::Result<Option<f64>> {
    let version = Command::new(&options.boringtun).arg("--version").output();
    if version.is_err_and(|error| error.kind() == ErrorKind::NotFound) {
        eprintln!(
            "{} not found: run `cargo install boringtun-cli` to compare",
            options.boringtun.display()
        );
        return Ok(None);
    }
    let namespaces = create_namespaces(1, !options.no_gro)?;
    let keys = [PrivateKey::generate(), PrivateKey::generate()];
    let mut ends = [
        start_tunnel_end(options, &namespaces[0], &keys, 0, &[cpus.measured])?,
        start_tunnel_end(options, &namespaces[1], &keys, 1, &cpus.neighbors)?,
    ];
    let mut best_rate = 0.0_f64;
    search_maximum(INITIAL_RATE, |offered_rate| {
        let received_count: usize = std::thread::scope(|scope| {
            let threads = ends
                .each_mut()
                .map(|end| scope.spawn(|| exchange_packets(&mut end.socket, offered_rate)));
            threads
                .into_iter()
                .map(|thread| thread.join().expect("the generator does not panic"))
                .sum()
        });
        let rate = received_count as f64 / 2.0 / BLOCK_DURATION.as_secs_f64();
        eprintln!("boringtun at {offered_rate:.0} packets/s: {rate:.0} delivered");
        best_rate = best_rate.max(rate.round());
        Ok((rate >= 0.9 * offered_rate).then_some(()))
    })?;
    ensure!(best_rate > 0.0, "no packet crossed the boringtun tunnel");
    Ok(Some(best_rate))
}

/// Starts one end on `cpus`, or on the calling thread's CPUs if `cpus` is empty.
fn start_tunnel_end(
    options: &Options,
    namespace: &Namespace,
    keys: &[PrivateKey; 2],
    side: usize,
    cpus: &[usize],
) -> anyhow::Result<TunnelEnd> {
    let (configuration, child_end) = UnixStream::pair()?;
    let child = namespace.run_inside(|| {
        if !cpus.is_empty() {
            set_affinity(cpus)?;
        }
        let mut command = Command::new(&options.boringtun);
        command.args([
            "--foreground",
            "--disable-drop-privileges",
            "--threads=1",
            "--uapi-fd=0",
            "wg0",
        ]);
        Ok(command.stdin(OwnedFd::from(child_end)).stdout(Stdio::null()).spawn()?)
    })?;
    let mut process = Process { child, configuration };
    let [local, peer] =
        [side, 1 - side].map(|side| SocketAddr::from(([10, 1, 0, 1 + side as u8], 9)));
    let request = format!(
        "set=1\nprivate_key={}\nlisten_port={}\npublic_key={}\nendpoint={}\nallowed_ip={}/32\n\n",
        hex::encode(keys[side].as_bytes()),
        get_address(0, side).port(),
        hex::encode(keys[1 - side].to_public_key().0),
        get_address(0, 1 - side),
        peer.ip(),
    );
    process.configuration.write_all(request.as_bytes())?;
    let mut reply = String::new();
    BufReader::new(&process.configuration).read_line(&mut reply)?;
    ensure!(reply.trim() == "errno=0", "boringtun refused its configuration: {reply:?}");
    namespace
        .run_batch("ip", &format!("address add {}/24 dev wg0\nlink set wg0 up", local.ip()))?;
    let socket = namespace.run_inside(|| Ok(CellSocket::bind(local, peer)?))?;
    Ok(TunnelEnd { socket, _process: process })
}

/// Sends at `rate` for the duration of a trial, and returns the number of packets received.
fn exchange_packets(socket: &mut CellSocket, rate: f64) -> usize {
    let (mut batch, mut sent_count, mut received_count) = (ReceiveBatch::default(), 0, 0);
    let start = Instant::now();
    while start.elapsed() < BLOCK_DURATION {
        let is_due = (sent_count as f64) < start.elapsed().as_secs_f64() * rate;
        if is_due {
            // An error is a packet lost to overload.
            let _ = socket
                .send_cells(&[0; INNER_PAYLOAD_BYTES * BURST_PACKET_COUNT], INNER_PAYLOAD_BYTES);
            sent_count += BURST_PACKET_COUNT;
        }
        let count =
            socket.receive_datagrams(&mut batch).flat_map(|datagram| datagram.iter_cells()).count();
        received_count += count;
        if !is_due && count == 0 {
            std::thread::sleep(Duration::from_micros(100));
        }
    }
    received_count
}
