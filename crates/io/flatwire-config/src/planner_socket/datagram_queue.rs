//! The order in which datagrams enter the planner socket.
//!
//! Behind a proxy, the socket has the rate of the proxy's frames. A leader exceeds that when every relay
//! registers, and after a relay's crash. Its heartbeats, log entries and setups must not wait for that backlog.

use std::collections::VecDeque;

use flatwire_model::{ControlDatagram, ControlPriority, NodeId};
use tokio::sync::mpsc::Receiver;

use super::QUEUE_DATAGRAM_COUNT;

/// Watermarks and consensus go first, in their order of arrival, so nothing overtakes a watermark. The other
/// datagrams between planners, restoration, and the rest take turns.
#[derive(Default)]
pub(super) struct DatagramQueue {
    urgent: VecDeque<ControlDatagram>,
    lanes: [VecDeque<ControlDatagram>; 3],
    last_lane_index: usize,
}

impl DatagramQueue {
    fn count_datagrams(&self) -> usize {
        self.urgent.len() + self.lanes.iter().map(VecDeque::len).sum::<usize>()
    }

    fn push_datagram(&mut self, datagram: ControlDatagram) {
        let lane = match (datagram.source, datagram.destination, datagram.priority) {
            (.., priority) if priority <= ControlPriority::Consensus => &mut self.urgent,
            (NodeId::Planner(_), NodeId::Planner(_), _) => &mut self.lanes[0],
            (.., ControlPriority::Restoration) => &mut self.lanes[1],
            _ => &mut self.lanes[2],
        };
        lane.push_back(datagram);
    }

    /// Takes the datagrams of `channel`, and waits for one if there is none to send. Returns false if no
    /// further one can arrive then.
    pub(super) async fn receive_datagrams(
        &mut self,
        channel: &mut Receiver<ControlDatagram>,
    ) -> bool {
        if self.count_datagrams() == 0 {
            let Some(datagram) = channel.recv().await else { return false };
            self.push_datagram(datagram);
        }
        let free_count = QUEUE_DATAGRAM_COUNT - self.count_datagrams();
        for datagram in std::iter::from_fn(|| channel.try_recv().ok()).take(free_count) {
            self.push_datagram(datagram);
        }
        true
    }

    pub(super) fn pop_datagram(&mut self) -> Option<ControlDatagram> {
        self.urgent.pop_front().or_else(|| {
            (0..self.lanes.len()).find_map(|_| {
                self.last_lane_index = (self.last_lane_index + 1) % self.lanes.len();
                self.lanes[self.last_lane_index].pop_front()
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use flatwire_model::{PlannerId, RelayId};
    use tokio::sync::mpsc::channel;

    use super::super::exchange_datagrams;
    use super::*;

    #[tokio::test]
    async fn heartbeats_entries_and_setups_overtake_a_backlog_but_not_their_watermark() {
        let [leader, follower] = [0, 1].map(|index| NodeId::Planner(PlannerId(index)));
        let relay = NodeId::Relay(RelayId(0));
        let create_datagram = |(destination, priority)| ControlDatagram {
            source: leader,
            destination,
            priority,
            route_variant: 0,
            payload: vec![0; 290],
        };
        let (outbound_sender, mut outbound) = channel(QUEUE_DATAGRAM_COUNT);
        let (inbound_sender, mut inbound) = channel(1);
        let (near_end, far_end) = tokio::io::duplex(1_024);
        let (_idle_sender, mut idle) = channel(1);
        tokio::spawn(async move { exchange_datagrams(far_end, &mut idle, &inbound_sender).await });
        tokio::spawn(
            async move { exchange_datagrams(near_end, &mut outbound, &channel(1).0).await },
        );
        let page = create_datagram((relay, ControlPriority::Restoration));
        (0..5_000).for_each(|_| outbound_sender.try_send(page.clone()).unwrap());
        assert_eq!(inbound.recv().await.as_ref(), Some(&page));

        let watermark = ControlDatagram::from_watermark(leader, vec![1]);
        let later_datagrams = [
            (relay, ControlPriority::Setup),
            (follower, ControlPriority::Restoration),
            (follower, ControlPriority::Consensus),
        ];
        outbound_sender.try_send(watermark.clone()).unwrap();
        for datagram in later_datagrams.map(create_datagram) {
            outbound_sender.try_send(datagram).unwrap();
        }
        let mut received = Vec::new();
        for _ in 0..200 {
            received.extend(inbound.recv().await.filter(|datagram| *datagram != page));
        }
        assert_eq!((received.len(), &received[0]), (4, &watermark));
        assert_eq!(received[1].priority, ControlPriority::Consensus);
    }
}
