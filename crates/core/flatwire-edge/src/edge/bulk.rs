//! The methods of [`Edge`] for bulk packets.

use flatwire_flow::Bytes;
use flatwire_model::RecordBody;
use flatwire_model::bulk::MAX_PACKET_BYTES;

use super::Edge;
use crate::context::Client;

impl Edge {
    /// Queues the body of an `InboundRecord::Bulk` for [`Self::advance_bulk`], or drops it.
    pub fn handle_bulk_record(&mut self, body: RecordBody) {
        self.bulk_receiver.push_record(body);
    }

    /// Seals at most one bulk packet, and opens the records of about one. Returns whether there was any.
    pub fn advance_bulk(&mut self, now_ns: u64) -> bool {
        let has_record = self.bulk_receiver.has_record();
        self.bulk_receiver.open_records(&mut self.context, &mut self.egress, now_ns);
        self.bulk_sender.send_packet(&mut self.context, now_ns).is_some() || has_record
    }

    /// Returns the time from which [`Self::advance_bulk`] has work. `poll_timeout` omits it.
    pub fn poll_bulk_timeout(&self) -> Option<u64> {
        if self.bulk_receiver.has_record() { Some(0) } else { self.bulk_sender.poll_timeout() }
    }

    pub(super) fn handle_bulk_send(
        &mut self,
        client: Client,
        [flow_name, destination]: [&str; 2],
        payload: Bytes,
    ) -> Result<(), String> {
        if !(1..=MAX_PACKET_BYTES).contains(&payload.len()) {
            return Err(format!("the payload of SendBulk must have 1 to {MAX_PACKET_BYTES} bytes"));
        }
        let (context, source) = (&mut self.context, client.endpoint);
        if let Some(route) = self.ingress.find_bulk_route(context, source, flow_name, destination) {
            match route.ports.first() {
                Some(&port) => self.bulk_sender.push_packet(context, port, route, &payload),
                None => {
                    self.bulk_receiver.deliver_packet(context, source, route.destination, payload)
                }
            }
        }
        Ok(())
    }
}
