//! A raw socket that reads each frame once, and the queues of the services that select its frames.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use flatwire_client::Bytes;
use flatwire_sys::clock::read_unslewed_time_ns;
use flatwire_sys::ethernet::{Membership, get_drop_count, open_receiving_socket, set_group_filter};
use tokio::sync::Notify;
use tokio::task::JoinSet;

use super::FrameFilter;
use super::index::FilterIndex;
use super::origins::{Origin, OriginMonitor};
use super::port::{Port, lock};
use crate::arrival::{ArrivalClock, record_read_packet};
use crate::device_socket::{DeviceSocket, PACKET_BUFFER_BYTES, PacketInfo};

/// A service's queue holds about as many frames as a socket's receive buffer.
const MAX_QUEUE_BYTES: usize = 2 << 20;
const FRAME_OVERHEAD_BYTES: usize = 512;

#[derive(Default)]
struct QueueState {
    /// With the unslewed time to which the age refers.
    frames: VecDeque<(Bytes, PacketInfo, u64)>,
    used_bytes: usize,
    drop_count: u32,
}

#[derive(Default)]
struct FrameQueue {
    state: Mutex<QueueState>,
    arrival: Notify,
}

impl FrameQueue {
    fn push_frame(&self, frame: Bytes, info: PacketInfo, read_time_ns: u64) {
        let mut state = lock(&self.state);
        if state.used_bytes >= MAX_QUEUE_BYTES {
            state.drop_count = state.drop_count.wrapping_add(1);
            return;
        }
        state.used_bytes += frame.len() + FRAME_OVERHEAD_BYTES;
        state.frames.push_back((frame, info, read_time_ns));
        self.arrival.notify_waiters();
    }

    fn pop_frame(&self) -> Option<(Bytes, PacketInfo)> {
        let mut state = lock(&self.state);
        let (frame, mut info, read_time_ns) = state.frames.pop_front()?;
        state.used_bytes -= frame.len() + FRAME_OVERHEAD_BYTES;
        info.age += Duration::from_nanos(read_unslewed_time_ns().saturating_sub(read_time_ns));
        info.arrival.inspect(|arrival| record_read_packet(arrival.latest));
        Some((frame, info))
    }
}

#[derive(Default)]
struct Selections {
    queues: FilterIndex<Arc<FrameQueue>>,
    /// The number of subscriptions for each set of groups.
    counts: BTreeMap<Vec<[u8; 6]>, usize>,
    /// Those of the socket's filter.
    groups: BTreeSet<[u8; 6]>,
    /// `None` unless the interface is the port of a bridge or bond.
    origins: Option<OriginMonitor>,
}

pub(super) struct Receiver {
    port: Arc<Port>,
    socket: Arc<DeviceSocket>,
    selections: Mutex<Selections>,
    _reader: JoinSet<()>,
}

impl Drop for Receiver {
    fn drop(&mut self) {
        self.port.queue_membership(Membership::Promiscuous, false);
    }
}

impl Receiver {
    pub(super) fn open(port: Arc<Port>) -> io::Result<Arc<Self>> {
        let socket = Arc::new(DeviceSocket::new(open_receiving_socket(port.index)?, false)?);
        Ok(Arc::new_cyclic(|receiver| Self {
            _reader: JoinSet::from_iter([Self::read_frames(receiver.clone(), socket.clone())]),
            port,
            socket,
            selections: Mutex::default(),
        }))
    }

    async fn read_frames(receiver: Weak<Self>, socket: Arc<DeviceSocket>) {
        let (mut buffer, mut clock) = (vec![0; PACKET_BUFFER_BYTES], ArrivalClock::default());
        loop {
            let info = socket.receive_packet(&mut buffer, &mut clock).await;
            let Some(receiver) = receiver.upgrade() else { return };
            let (frame, time_ns) =
                (Bytes::copy_from_slice(&buffer[..info.length]), clock.get_sample_time_ns());
            for queue in lock(&receiver.selections).queues.iter_candidates(&frame) {
                queue.push_frame(frame.clone(), info, time_ns);
            }
        }
    }

    pub(super) fn has_selection(&self, groups: &[[u8; 6]]) -> bool {
        lock(&self.selections).counts.contains_key(groups)
    }

    pub(super) fn count_groups(&self) -> usize {
        lock(&self.selections).groups.len()
    }

    pub(super) fn remove_old_origins(&self) {
        lock(&self.selections).origins.iter_mut().for_each(OriginMonitor::remove_old_frames);
    }

    /// Makes the kernel's filters and the memberships those of `selections.counts`.
    fn update_groups(&self, selections: &mut Selections) -> io::Result<()> {
        let groups = BTreeSet::from_iter(selections.counts.keys().flatten().copied());
        if let Some(origins) = &mut selections.origins {
            origins.set_groups(&groups)?;
        }
        set_group_filter(&self.socket.get_socket(), &groups)?;
        for group in groups.symmetric_difference(&selections.groups) {
            self.port.queue_membership(Membership::Group(*group), groups.contains(group));
        }
        selections.groups = groups;
        Ok(())
    }
}

/// The frames of one service. They wait here while no version of the service reads them.
pub(crate) struct Subscription {
    pub(super) port: Arc<Port>,
    /// `None` if the filter has no groups.
    receiver: Option<Arc<Receiver>>,
    filter: Mutex<FrameFilter>,
    queue: Arc<FrameQueue>,
    /// The sum of the drops of the socket and of `queue` that [`Self::take_drop_count`] has returned.
    reported_drop_count: Mutex<u32>,
}

impl Subscription {
    pub(super) fn open(interface: &str, filter: &FrameFilter) -> io::Result<Arc<Self>> {
        let (port, groups) = (Port::open(interface)?, &filter.groups);
        let subscription = Arc::new(Self {
            receiver: (!groups.is_empty()).then(|| port.select_receiver(groups)).transpose()?,
            port,
            filter: Mutex::new(filter.clone()),
            queue: Arc::default(),
            reported_drop_count: Mutex::default(),
        });
        subscription.take_drop_count();
        if let Some(receiver) = &subscription.receiver {
            let selections = &mut *lock(&receiver.selections);
            selections.queues.insert_entry(filter, subscription.queue.clone());
            let count = selections.counts.entry(groups.clone()).or_default();
            *count += 1;
            if *count == 1 {
                receiver.update_groups(selections)?;
            }
        }
        Ok(subscription)
    }

    /// Opens a subscription of the same socket without a system call. `filter` must have the same groups.
    /// With `takes_frames`, the unread frames that it matches move to the result.
    pub(crate) fn open_successor(&self, filter: &FrameFilter, takes_frames: bool) -> Arc<Self> {
        let (queue, mut state) = (Arc::<FrameQueue>::default(), lock(&self.queue.state));
        lock(&queue.state).drop_count = state.drop_count;
        if takes_frames {
            let (matching, others) = (std::mem::take(&mut state.frames).into_iter())
                .partition::<VecDeque<_>, _>(|(frame, ..)| filter.matches(frame));
            state.frames = others;
            for (frame, info, read_time_ns) in matching {
                state.used_bytes -= frame.len() + FRAME_OVERHEAD_BYTES;
                queue.push_frame(frame, info, read_time_ns);
            }
        }
        if let Some(receiver) = &self.receiver {
            let selections = &mut *lock(&receiver.selections);
            selections.queues.insert_entry(filter, queue.clone());
            *selections.counts.get_mut(&filter.groups).expect("`open` has counted it") += 1;
        }
        Arc::new(Self {
            port: self.port.clone(),
            receiver: self.receiver.clone(),
            filter: Mutex::new(filter.clone()),
            queue,
            reported_drop_count: Mutex::new(*lock(&self.reported_drop_count)),
        })
    }

    /// Queues no further frame. Drops the unread ones, and returns their number.
    pub(crate) fn stop_selecting(&self) -> usize {
        if let Some(receiver) = &self.receiver {
            let queues = &mut lock(&receiver.selections).queues;
            queues.remove_entry(&lock(&self.filter), |queue| Arc::ptr_eq(queue, &self.queue));
        }
        std::iter::from_fn(|| self.queue.pop_frame()).count()
    }

    /// Selects the frames of `filter` from now on. Returns false if that needs another subscription.
    pub(super) fn replace_filter(&self, interface: &str, filter: &FrameFilter) -> bool {
        let mut current = lock(&self.filter);
        if current.groups != filter.groups
            || !self.port.has_name(interface)
            || !self.port.is_current()
        {
            return false;
        }
        if let Some(receiver) = &self.receiver {
            let queues = &mut lock(&receiver.selections).queues;
            queues.remove_entry(&current, |queue| Arc::ptr_eq(queue, &self.queue));
            queues.insert_entry(filter, self.queue.clone());
        }
        *current = filter.clone();
        true
    }

    /// Waits for a frame that the filter matches, whatever its `publishers`.
    pub(super) async fn receive_frame(&self) -> (Bytes, PacketInfo) {
        // A flood for one service must not starve the others.
        tokio::task::consume_budget().await;
        loop {
            let arrival = self.queue.arrival.notified();
            match self.queue.pop_frame() {
                Some(frame) => return frame,
                None => arrival.await,
            }
        }
    }

    /// Returns how many frames the socket and the queue have dropped since the previous call.
    pub(super) fn take_drop_count(&self) -> u32 {
        let socket = self.receiver.as_ref().map(|receiver| receiver.socket.get_socket());
        let Some(Ok(socket_count)) = socket.map(|socket| get_drop_count(&socket)) else { return 0 };
        let total_count = socket_count.wrapping_add(lock(&self.queue.state).drop_count);
        total_count
            .wrapping_sub(std::mem::replace(&mut *lock(&self.reported_drop_count), total_count))
    }

    /// Starts or stops to record the origins of the outgoing frames.
    pub(super) fn update_origins(&self, is_needed: bool) -> io::Result<()> {
        let Some(receiver) = &self.receiver else { return Ok(()) };
        let Selections { origins, groups, .. } = &mut *lock(&receiver.selections);
        if is_needed != origins.is_some() {
            *origins =
                is_needed.then(|| OriginMonitor::open(self.port.index, groups)).transpose()?;
        }
        Ok(())
    }

    /// Returns `None` unless the origins are recorded.
    pub(super) fn find_origin(&self, frame: &[u8]) -> Option<Origin> {
        Some(lock(&self.receiver.as_ref()?.selections).origins.as_mut()?.find_origin(frame))
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        let Some(receiver) = &self.receiver else { return };
        let (filter, selections) = (lock(&self.filter), &mut *lock(&receiver.selections));
        selections.queues.remove_entry(&filter, |queue| Arc::ptr_eq(queue, &self.queue));
        let count = selections.counts.get_mut(&filter.groups).expect("`open` has counted it");
        *count -= 1;
        if *count == 0 {
            selections.counts.remove(&filter.groups);
            // The previous filter only passes frames that no queue takes.
            let _ = receiver.update_groups(selections);
        }
    }
}
