//! The packets that a tunnel drops, which the forwarding thread reports as alarms.

use std::net::IpAddr;
use std::sync::Mutex;

use strum::{EnumCount, IntoEnumIterator};

use crate::alarm::AlarmKind;
use crate::uplink::Uplink;

#[derive(Clone, Copy, strum::EnumCount, strum::EnumIter)]
pub(super) enum DropCause {
    InvalidFromSite,
    InvalidFromPeer,
    SparseQueueFull,
    /// The packet may still arrive.
    SparseInPadding,
    DeviceQueueFull,
    LanDown,
    NotWritten,
}

impl DropCause {
    /// Returns the alarm's kind, its subject, and what happened to that.
    fn describe_alarm(self, has_addresses: bool) -> (AlarmKind, &'static str, &'static str) {
        let invalid = match has_addresses {
            true => "is outside the service's prefixes",
            false => "has no valid IP header, or exceeds the MTU",
        };
        match self {
            Self::InvalidFromSite => (AlarmKind::MessageRejected, "a", invalid),
            Self::InvalidFromPeer => (AlarmKind::MessageUnexpected, "the peer's", invalid),
            Self::SparseQueueFull => (
                AlarmKind::MessageRejected,
                "a sparse connection's",
                "exceeds burst_messages and peak_messages_per_second, and no padding reaches the peer",
            ),
            Self::SparseInPadding => (
                AlarmKind::MessageThrottled,
                "a sparse connection's",
                "exceeds burst_messages and peak_messages_per_second, and uses the padding, which may lose it",
            ),
            Self::DeviceQueueFull => (
                AlarmKind::MessageThrottled,
                "a",
                "was dropped, since the TUN device's queue was full",
            ),
            Self::LanDown => (AlarmKind::DeviceError, "the peer's", "is for a subnet that is down"),
            Self::NotWritten => (
                AlarmKind::DeviceError,
                "the peer's",
                "is past its bound, or the kernel has refused it",
            ),
        }
    }
}

/// The count since the last alarm, and the source and destination of the latest packet.
type DropRecord = (u64, Option<[IpAddr; 2]>);

#[derive(Default)]
pub(super) struct Drops(Mutex<[DropRecord; DropCause::COUNT]>);

impl Drops {
    pub(super) fn record_packets(
        &self,
        cause: DropCause,
        count: u64,
        addresses: Option<[IpAddr; 2]>,
    ) {
        let record = &mut self.0.lock().expect("no holder of the lock panics")[cause as usize];
        *record = (record.0 + count, addresses);
    }

    pub(super) fn raise_alarms(&self, uplink: &Uplink) {
        // The other thread may have been preempted while it holds the lock.
        let records = self.0.try_lock().map(|mut records| std::mem::take(&mut *records));
        let records = records.into_iter().flatten().zip(DropCause::iter());
        for ((count, addresses), cause) in records.filter(|((count, _), _)| *count > 0) {
            let (kind, subject, predicate) = cause.describe_alarm(addresses.is_some());
            let (device, path) =
                addresses.map_or_else(Default::default, |[source, destination]| {
                    (source.to_string(), format!(" from {source} to {destination}"))
                });
            let detail = format_args!("{subject} packet{path} {predicate}");
            uplink.get_alarms().raise_with_count(&uplink.service.name, kind, count, device, detail);
        }
    }
}
