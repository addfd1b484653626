//! Packet captures in pcap format, with the kernel's timestamps.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::BufWriter;
use std::net::SocketAddrV4;
use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, ensure};
use etherparse::{Ipv4HeaderSlice, PacketBuilder};
use flatwire_model::{DirectedLinkId, Network};
use flatwire_report::captures::write_senders;
use pcap_file::DataLink;
use pcap_file::pcap::{PcapHeader, PcapPacket, PcapTsResolution, PcapWriter};
use socket2::Socket;

use crate::cores::{ThreadRole, configure_thread};
use crate::line::LineSpacer;
use crate::receive::{RECEIVE_BUFFER_BYTES, Received, receive_packet};
use crate::threads::{StopFlag, ThreadGroup};
use crate::wiring::derive_mac_address;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const FILE_BUFFER_BYTES: usize = 1 << 20;

/// The datagrams of one receive call of the emulator.
pub(crate) struct DatagramBatch {
    timestamp_ns: u64,
    segment_bytes: usize,
    data: Vec<u8>,
}

/// The emulator's end of a [`CaptureSource::Emulator`].
pub(crate) struct DatagramTap(pub mpsc::Sender<DatagramBatch>);

impl DatagramTap {
    pub(crate) fn record_datagrams(&self, received: &Received<'_>) {
        let Received { timestamp_ns, segment_bytes, data, .. } = *received;
        // The receiver is gone once the capture has finished.
        self.0.send(DatagramBatch { timestamp_ns, segment_bytes, data: data.to_vec() }).ok();
    }
}

/// Where the packets of one direction are observed.
pub(crate) enum CaptureSource {
    /// A packet socket on the far end of the sender's veth pair.
    Interface(Socket),
    /// A packet socket that returns only the first bytes of each IPv4 packet.
    IpHeaders(Socket),
    /// The emulator's UDP socket. The headers are synthesized from `addresses`, and the spacing from
    /// the link's capacity.
    Emulator { batches: mpsc::Receiver<DatagramBatch>, addresses: [SocketAddrV4; 2] },
}

/// The packet socket of each captured direction.
pub(crate) type CaptureSockets = BTreeMap<DirectedLinkId, Socket>;

/// Captures in progress. Dropping it ends them and discards any error.
pub struct Captures {
    threads: ThreadGroup<anyhow::Result<()>>,
}

impl Captures {
    pub(crate) fn start(
        network: &Network,
        directory: &Path,
        sources: Vec<(DirectedLinkId, CaptureSource)>,
        snapshot_bytes: u16,
        cores: &[usize],
    ) -> anyhow::Result<Self> {
        let (mut threads, mut senders) = (ThreadGroup::new(), Vec::new());
        for (direction, source) in sources {
            let name = network.format_direction(direction);
            ensure!(!name.contains('/'), "cannot capture {name}: a file name cannot contain '/'");
            let name = name.replace('>', "__");
            let path = directory.join(format!("{name}.pcap"));
            senders.extend(
                network.get_link(direction).addresses.map(|ends| (name, ends[direction.to_side()])),
            );
            let link_type = match source {
                CaptureSource::IpHeaders(_) => DataLink::IPV4,
                _ => DataLink::ETHERNET,
            };
            let (writer, cores) =
                (create_writer(&path, link_type, snapshot_bytes)?, cores.to_vec());
            let line = LineSpacer::new(network.get_link(direction).capacity_bps);
            threads.spawn_thread("capture", move |stop_flag| {
                configure_thread(ThreadRole::Ordinary, &cores);
                write_capture(writer, &source, line, &stop_flag)
                    .with_context(|| path.display().to_string())
            })?;
        }
        write_senders(directory, &senders)?;
        Ok(Self { threads })
    }

    /// Ends the captures and flushes their files. Fails if a capture missed a packet.
    pub fn finish(mut self) -> anyhow::Result<()> {
        self.threads.stop_threads().into_iter().collect()
    }
}

type Writer = PcapWriter<BufWriter<File>>;

pub(crate) fn create_writer(
    path: &Path,
    datalink: DataLink,
    snapshot_bytes: u16,
) -> anyhow::Result<Writer> {
    let file = File::create(path).with_context(|| path.display().to_string())?;
    let header = PcapHeader {
        datalink,
        snaplen: snapshot_bytes.into(),
        ts_resolution: PcapTsResolution::NanoSecond,
        endianness: pcap_file::Endianness::native(),
        ..PcapHeader::default()
    };
    Ok(PcapWriter::with_header(BufWriter::with_capacity(FILE_BUFFER_BYTES, file), header)?)
}

fn write_capture(
    mut writer: Writer,
    source: &CaptureSource,
    mut line: LineSpacer,
    stop_flag: &StopFlag,
) -> anyhow::Result<()> {
    let mut buffer = vec![0; RECEIVE_BUFFER_BYTES];
    let mut initial_overflow_count = None;
    let mut is_last_round = false;
    if let CaptureSource::Interface(socket) | CaptureSource::IpHeaders(socket) = source {
        while receive_packet(socket, &mut [0]).is_some() {}
    }
    while !is_last_round {
        std::thread::sleep(POLL_INTERVAL);
        is_last_round = stop_flag.is_set();
        match source {
            CaptureSource::Interface(socket) | CaptureSource::IpHeaders(socket) => {
                while let Some(frame) = receive_packet(socket, &mut buffer) {
                    // The socket may have dropped frames before the capture started.
                    let drop_count = frame.overflow_count
                        - *initial_overflow_count.get_or_insert(frame.overflow_count);
                    ensure!(drop_count == 0, "the capture socket dropped {drop_count} packets");
                    let wire_bytes = match source {
                        CaptureSource::IpHeaders(_) => {
                            Ipv4HeaderSlice::from_slice(frame.data)?.total_len().into()
                        }
                        _ => frame.data.len(),
                    };
                    write_frame(&mut writer, frame.timestamp_ns, wire_bytes, frame.data)?;
                }
            }
            CaptureSource::Emulator { batches, addresses } => {
                batches.try_iter().try_for_each(|batch| {
                    write_datagrams(&mut writer, &batch, &mut line, *addresses)
                })?;
            }
        }
        // If this process is killed, cells in the buffer would be missing as if never sent.
        writer.flush()?;
    }
    Ok(())
}

fn write_datagrams(
    writer: &mut Writer,
    batch: &DatagramBatch,
    line: &mut LineSpacer,
    [source, destination]: [SocketAddrV4; 2],
) -> anyhow::Result<()> {
    const TIME_TO_LIVE: u8 = 64;
    let mut frame = Vec::new();
    for payload in batch.data.chunks(batch.segment_bytes) {
        frame.clear();
        PacketBuilder::ethernet2(derive_mac_address(source), derive_mac_address(destination))
            .ipv4(source.ip().octets(), destination.ip().octets(), TIME_TO_LIVE)
            .udp(source.port(), destination.port())
            .write(&mut frame, payload)?;
        write_frame(
            writer,
            line.add_packet(batch.timestamp_ns, payload.len()),
            frame.len(),
            &frame,
        )?;
    }
    Ok(())
}

pub(crate) fn write_frame(
    writer: &mut Writer,
    timestamp_ns: u64,
    wire_bytes: usize,
    frame: &[u8],
) -> anyhow::Result<()> {
    let stored = &frame[..frame.len().min(writer.snaplen() as usize)];
    writer.write_packet(&PcapPacket::new(
        Duration::from_nanos(timestamp_ns),
        wire_bytes as u32,
        stored,
    )?)?;
    Ok(())
}
