//! The counters of the queueing disciplines in front of the host's interfaces.

use std::io;

use netlink_packet_core::NLM_F_DUMP;
use netlink_packet_route::RouteNetlinkMessage;
use netlink_packet_route::tc::{TcAttribute, TcHandle, TcMessage};

use crate::netlink::send_request;

/// One queueing discipline, and the packets that it has dropped.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DropCounter {
    interface_index: i32,
    handle: TcHandle,
    parent: TcHandle,
    drop_count: u32,
}

/// Reads the counters of the caller's network namespace. A counter is missing from a later result if
/// its queue has dropped a packet or was removed.
pub fn read_drop_counters() -> io::Result<Vec<DropCounter>> {
    let request = RouteNetlinkMessage::GetQdisc(TcMessage::default());
    let counters = send_request(request, NLM_F_DUMP)?.into_iter().filter_map(|reply| {
        let RouteNetlinkMessage::NewQdisc(TcMessage { header, attributes, .. }) = reply else {
            return None;
        };
        let drop_count = attributes.iter().find_map(|attribute| match attribute {
            TcAttribute::Stats(stats) => Some(stats.drops),
            _ => None,
        })?;
        let (interface_index, handle, parent) = (header.index, header.handle, header.parent);
        Some(DropCounter { interface_index, handle, parent, drop_count })
    });
    Ok(counters.collect())
}
