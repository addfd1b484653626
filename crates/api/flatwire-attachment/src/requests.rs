//! The proxy's entry to the frames: the booking of each request of one client's stream.

use bytes::Bytes;
use flatwire_api::wire::proto::request::Kind;
use flatwire_api::wire::{proto, read_batch_priority, split_batch};
use flatwire_flow::api::Priority;
use flatwire_model::{FlowId, NS_PER_MS, REPLY_DEADLINE_NS, TokenBucket};
use prost::Message;
use rustc_hash::FxHashMap;

use crate::contract::{Contract, ContractField, Shaper};
use crate::item::{Booking, Item, Order};
use crate::stream::ClassifiedBatch;

/// An `EventBatch` with only its contracts.
#[derive(Message)]
struct BatchContracts {
    #[prost(message, repeated, tag = "1")]
    events: Vec<ContractField>,
}

/// A stream may send this many requests at once that its later messages wait for, and one more in each interval.
const BARRIER_BURST_COUNT: u32 = 16;
const BARRIER_INTERVAL_NS: u64 = 50 * NS_PER_MS;

/// A flow that the client sends or receives.
#[derive(Debug)]
struct PolicedFlow {
    contract: Contract,
    messages: Shaper,
    /// A sender's outcome reports, or a receiver's acknowledgements.
    replies: Shaper,
}

/// Polices the requests of one `Attach` stream by the contracts that its events state.
#[derive(Debug, Default)]
pub struct RequestClassifier {
    flows: FxHashMap<u64, PolicedFlow>,
    /// Whether the relay states contracts. One of release 0.12.0 does not.
    has_contracts: bool,
    /// Whether it states those of incoming flows. One of release 0.13.0 does not.
    has_incoming_contracts: bool,
    /// Polices the requests of [`Order::Session`].
    barriers: Option<TokenBucket>,
    /// Whether a batch has been classified.
    is_started: bool,
}

impl RequestClassifier {
    /// Takes the contracts from an encoded `EventBatch`.
    pub fn handle_events(&mut self, batch: &[u8]) {
        let events = BatchContracts::decode(batch).unwrap_or_default().events;
        for contract in events.into_iter().filter_map(|event| event.contract) {
            self.has_contracts = true;
            self.has_incoming_contracts |= contract.has_incoming_contracts;
            if contract.burst_messages == 0 {
                self.flows.remove(&contract.flow);
                continue;
            }
            let flow = self.flows.entry(contract.flow).or_insert_with(|| PolicedFlow {
                contract: *contract,
                messages: Shaper::for_messages(&contract),
                replies: Shaper::for_replies(&contract, contract.leg_count),
            });
            flow.messages.update_deadline(&contract);
        }
    }

    /// Books the requests of an encoded `RequestBatch`. The relay's clock exceeds `now_ns` by at least `min_offset_ns`.
    pub fn classify_batch(
        &mut self,
        now_ns: u64,
        min_offset_ns: Option<i64>,
        batch: Bytes,
    ) -> ClassifiedBatch {
        let priority = read_batch_priority(&batch);
        let is_first = !std::mem::replace(&mut self.is_started, true);
        let entries =
            (is_first || priority != Priority::Bulk).then(|| split_batch::<proto::Request>(&batch));
        // The relay reports a malformed batch.
        let Some(Ok(entries)) = entries else {
            return ClassifiedBatch::from_message(batch, priority);
        };
        let items = entries.into_iter().enumerate().map(|(index, (bytes, request))| {
            let terms = match request.kind {
                Some(kind) if !is_first || index > 0 => {
                    self.classify_request(now_ns, min_offset_ns, priority, kind)
                }
                _ => (Order::Session, Booking::Unbooked),
            };
            Item::from_batch_entry(bytes, terms)
        });
        ClassifiedBatch { items: items.collect(), entry_ns: now_ns, is_bulk: false }
    }

    fn classify_request(
        &mut self,
        now_ns: u64,
        min_offset_ns: Option<i64>,
        priority: Priority,
        request: Kind,
    ) -> (Order, Booking) {
        let order = match request {
            Kind::Send(message) => {
                let booking = self.book_message(now_ns, min_offset_ns, priority, &message);
                return (Order::Outgoing(FlowId(message.flow)), booking);
            }
            Kind::Acknowledge(acknowledge) if acknowledge.other_home_exclusive_ns.is_some() => {
                self.order_barrier(now_ns)
            }
            Kind::Acknowledge(acknowledge) => {
                return (Order::Independent, self.book_reply(now_ns, &acknowledge));
            }
            Kind::Attach(_) | Kind::Subscribe(_) => self.order_barrier(now_ns),
            Kind::Ping(_) | Kind::GetEndpointKey(_) => Order::Liveness,
            Kind::Claim(claim) => Order::Outgoing(FlowId(claim.flow)),
            Kind::Release(flow) => {
                self.flows.remove(&flow);
                Order::Outgoing(FlowId(flow))
            }
            _ => Order::Independent,
        };
        (order, Booking::Unbooked)
    }

    /// A message takes the earlier requests of [`Order::Session`] along, so those beyond their rate hold up none.
    fn order_barrier(&mut self, now_ns: u64) -> Order {
        let create_bucket = || TokenBucket::new(BARRIER_BURST_COUNT, BARRIER_INTERVAL_NS, 0);
        match self.barriers.get_or_insert_with(create_bucket).try_take_token(now_ns) {
            true => Order::Session,
            false => Order::Liveness,
        }
    }

    /// Takes a token for each of the ranges of `flows`. The request is booked if at least half of them get one,
    /// since a flow may have been removed meanwhile.
    fn book_ranges(&mut self, now_ns: u64, flows: impl ExactSizeIterator<Item = u64>) -> Booking {
        if !self.has_incoming_contracts {
            return Booking::Booked {
                deadline_ns: now_ns + REPLY_DEADLINE_NS,
                expiry_ns: u64::MAX,
            };
        }
        let (range_count, mut booked_count, mut min_deadline_ns) = (flows.len(), 0, u64::MAX);
        for flow in flows {
            let booking =
                self.flows.get_mut(&flow).map(|flow| flow.replies.book_item(now_ns, u64::MAX));
            if let Some(Booking::Booked { deadline_ns, .. }) = booking {
                (booked_count, min_deadline_ns) =
                    (booked_count + 1, min_deadline_ns.min(deadline_ns));
            }
        }
        match 2 * booked_count >= range_count {
            true => Booking::Booked { deadline_ns: min_deadline_ns, expiry_ns: u64::MAX },
            false => Booking::Unbooked,
        }
    }

    fn book_message(
        &mut self,
        now_ns: u64,
        min_offset_ns: Option<i64>,
        priority: Priority,
        message: &proto::Message,
    ) -> Booking {
        match self.flows.get_mut(&message.flow) {
            Some(flow) if message.payload.len() > flow.contract.max_message_bytes as usize => {
                Booking::Excess
            }
            Some(flow) => {
                let expiry_ns = message.origin_ns.saturating_add(flow.contract.bound_ns);
                let to_local_ns = |offset_ns: i64| expiry_ns.saturating_sub_signed(offset_ns);
                flow.messages.book_item(now_ns, min_offset_ns.map_or(u64::MAX, to_local_ns))
            }
            // Without contracts, trips come first, and the streams take turns with their other messages.
            None if !self.has_contracts && priority == Priority::Urgent => {
                Booking::Booked { deadline_ns: now_ns, expiry_ns: u64::MAX }
            }
            None => Booking::Unbooked,
        }
    }

    fn book_reply(&mut self, now_ns: u64, acknowledge: &proto::request::Acknowledge) -> Booking {
        if !acknowledge.ranges.is_empty() {
            return self.book_ranges(now_ns, acknowledge.ranges.iter().map(|range| range.flow));
        }
        let report = acknowledge.outcome_report.as_ref();
        let Some(flow) = report.and_then(|report| self.flows.get_mut(&report.flow)) else {
            return Booking::Unbooked;
        };
        match flow.replies.book_item(now_ns, u64::MAX) {
            // The other home can confirm a trip that still waits here.
            Booking::Booked { deadline_ns, expiry_ns } => {
                let message_deadline_ns = flow.messages.get_last_deadline_ns();
                Booking::Booked { deadline_ns: deadline_ns.max(message_deadline_ns), expiry_ns }
            }
            _ => Booking::Unbooked,
        }
    }
}
