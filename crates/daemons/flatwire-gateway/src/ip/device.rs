//! The TUN device of one service, and the age of its packets, which have no timestamp.

use std::io;
use std::os::fd::AsFd;
use std::time::Instant;

use anyhow::Context;
use flatwire_sys::netlink::send_request;
use netlink_packet_route::RouteNetlinkMessage;
use netlink_packet_route::link::{LinkAttribute, LinkFlags, LinkMessage};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use tun_rs::{AsyncDevice, DeviceBuilder};

/// More packets than the device's ring and its queueing discipline hold together.
const MAX_BACKLOG_PACKETS: u32 = 2_048;
const QUEUE_PACKETS: u32 = 500;

pub(super) struct TunDevice {
    device: AsyncDevice,
    name: String,
    index: u32,
    mtu: u16,
    /// No packet that is still unread has arrived before it.
    earliest_arrival: Instant,
    /// A later time, and the number of packets that were read since.
    checkpoint: (Instant, u32),
    dropped_count: u64,
}

impl TunDevice {
    /// The kernel deletes the device, with its routes, when the result is dropped.
    pub(super) fn create(name: &str, mtu: u16) -> anyhow::Result<Self> {
        let now = Instant::now();
        let builder = DeviceBuilder::new().name(name).mtu(mtu).tx_queue_len(QUEUE_PACKETS);
        let device = builder.build_async().with_context(|| {
            format!(
                "cannot create TUN device {name:?}, which requires CAP_NET_ADMIN and /dev/net/tun"
            )
        })?;
        Ok(Self {
            index: device.if_index()?,
            device,
            name: name.to_owned(),
            mtu,
            earliest_arrival: now,
            checkpoint: (now, 0),
            dropped_count: 0,
        })
    }

    pub(super) fn set_mtu(&mut self, mtu: u16) -> io::Result<()> {
        if std::mem::replace(&mut self.mtu, mtu) != mtu {
            self.device.set_mtu(mtu)?;
        }
        Ok(())
    }

    /// Returns the length of the next packet, and the earliest time at which it can have arrived.
    pub(super) async fn receive_packet(
        &mut self,
        buffer: &mut [u8],
    ) -> io::Result<(usize, Instant)> {
        let (length, arrival) = (self.device.recv(buffer).await?, self.earliest_arrival);
        self.checkpoint.1 += 1;
        if self.checkpoint.1 == MAX_BACKLOG_PACKETS {
            self.earliest_arrival = std::mem::replace(&mut self.checkpoint, (Instant::now(), 0)).0;
        }
        Ok((length, arrival))
    }

    /// Asks the kernel whether a packet waits. The time between two calls limits the excess of a packet's age.
    pub(super) fn sample_backlog(&mut self) {
        let now = Instant::now();
        let mut descriptors = [PollFd::new(self.device.as_fd(), PollFlags::POLLIN)];
        if poll(&mut descriptors, PollTimeout::ZERO) == Ok(0) {
            (self.earliest_arrival, self.checkpoint) = (now, (now, 0));
        }
    }

    pub(super) fn send_packet(&self, packet: &[u8]) -> io::Result<usize> {
        self.device.try_send(packet)
    }

    /// Restores the MTU, and returns the packets that the kernel has dropped since the last call. Returns `None`
    /// if the device was deleted, renamed or set down.
    pub(super) fn check_link(&mut self) -> Option<u64> {
        let mut request = LinkMessage::default();
        request.header.index = self.index;
        let reply = send_request(RouteNetlinkMessage::GetLink(request), 0).ok()?.pop()?;
        let RouteNetlinkMessage::NewLink(link) = reply else { return None };
        let previous_count = self.dropped_count;
        for attribute in link.attributes {
            match attribute {
                LinkAttribute::IfName(name) if name != self.name => return None,
                LinkAttribute::Mtu(mtu) if mtu != u32::from(self.mtu) => {
                    self.device.set_mtu(self.mtu).ok()?
                }
                LinkAttribute::Stats64(statistics) => self.dropped_count = statistics.tx_dropped,
                _ => {}
            }
        }
        let count = self.dropped_count.saturating_sub(previous_count);
        link.header.flags.contains(LinkFlags::Up).then_some(count)
    }
}
