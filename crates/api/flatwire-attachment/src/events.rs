//! The relay's entry to the frames: the booking of each event of one client's stream.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;

use bytes::Bytes;
use flatwire_api::wire::proto::event::Kind;
use flatwire_api::wire::proto::ingress_status;
use flatwire_api::wire::{proto, split_batch};
use flatwire_flow::api::Priority;
use flatwire_model::{FlowId, NS_PER_MS};
use prost::Message;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::contract::{Contract, ContractField, Shaper};
use crate::item::{Booking, Item, Order};
use crate::scheduler::MAX_LATE_BACKLOG_BYTES;
use crate::stream::ClassifiedBatch;

/// A further copy of a message, or a bulk packet, is dropped while this much of its stream waits.
const MAX_COPY_BACKLOG_BYTES: usize = 128 << 10;
/// The idle flows are removed once the table has this many entries, and twice as many as after the last removal.
const MIN_SWEEP_COUNT: usize = 1_024;
/// The deliveries of a flow follow a change of its deadline within this time.
const REFRESH_INTERVAL_NS: u64 = 100 * NS_PER_MS;

/// An `EventBatch` with encoded events.
#[derive(Message)]
struct EncodedBatch {
    #[prost(bytes = "vec", repeated, tag = "1")]
    events: Vec<Vec<u8>>,
}

#[derive(Debug)]
struct ActiveFlow {
    bound_ns: u64,
    /// What a provisional copy must have left of its bound to take the booking: half, or the wait of a whole burst.
    min_lifetime_ns: u64,
    shaper: Shaper,
    /// The time from which the next delivery reads the flow's contract again.
    refresh_ns: u64,
    /// The sequence numbers whose booking a provisional copy has taken, with the expiry of that copy.
    provisional_expiries_ns: BTreeMap<u64, u64>,
}

impl ActiveFlow {
    /// Gives each message one booking. A provisional copy takes it if enough of the bound is left, so
    /// that the receiver needs no better copy.
    fn book_delivery(&mut self, now_ns: u64, message: &proto::Message) -> Booking {
        let expiry_ns = message.origin_ns.saturating_add(self.bound_ns);
        let taken = &mut self.provisional_expiries_ns;
        while let Some(entry) = taken.first_entry().filter(|entry| *entry.get() <= now_ns) {
            entry.remove();
        }
        if taken.contains_key(&message.sequence) {
            return Booking::Spare { max_backlog_bytes: MAX_COPY_BACKLOG_BYTES };
        } else if message.is_provisional && expiry_ns < now_ns + self.min_lifetime_ns {
            return Booking::Spare { max_backlog_bytes: MAX_LATE_BACKLOG_BYTES };
        }
        let booking = self.shaper.book_item(now_ns, expiry_ns);
        if message.is_provisional && booking != Booking::Excess {
            taken.insert(message.sequence, expiry_ns);
        }
        booking
    }
}

/// Polices the events of one `Attach` stream, and adds the contracts that the proxy needs.
#[derive(Debug, Default)]
pub struct EventClassifier {
    flows: FxHashMap<Order, ActiveFlow>,
    sweep_count: usize,
    /// The outgoing flows whose latest stated contract has no booking.
    unbooked_flows: FxHashSet<u64>,
}

impl EventClassifier {
    /// Books the events of an encoded `EventBatch` of `priority`. `find_contract` knows the installed flows.
    pub fn classify_batch(
        &mut self,
        now_ns: u64,
        (batch, priority): (Bytes, Priority),
        find_contract: impl Fn(FlowId) -> Option<Contract>,
    ) -> ClassifiedBatch {
        let entries = (priority != Priority::Bulk).then(|| split_batch::<proto::Event>(&batch));
        let Some(Ok(entries)) = entries else {
            return ClassifiedBatch::from_message(batch, priority);
        };
        if self.flows.len() >= self.sweep_count.max(MIN_SWEEP_COUNT) {
            self.flows.retain(|_, flow| !flow.shaper.is_idle(now_ns));
            self.sweep_count = 2 * self.flows.len();
        }
        let items = entries.into_iter().filter_map(|(bytes, event)| {
            let kind = event.kind?;
            let terms = self.classify_event(now_ns, priority, &kind, &find_contract);
            let bytes = match self.state_contract(&kind, &find_contract) {
                Some(contract) => encode_with_contract(kind, contract),
                None => bytes,
            };
            Some(Item::from_batch_entry(bytes, terms))
        });
        ClassifiedBatch { items: items.collect(), entry_ns: now_ns, is_bulk: false }
    }

    /// Returns the contract to add to `event`. The answer to a message states that of a flow which has gained a booking.
    fn state_contract(
        &mut self,
        event: &Kind,
        find_contract: impl Fn(FlowId) -> Option<Contract>,
    ) -> Option<Contract> {
        let contract = match event {
            Kind::Accepted(accepted) if self.unbooked_flows.contains(&accepted.flow) => {
                find_contract(FlowId(accepted.flow)).filter(|contract| !contract.is_unbooked())
            }
            _ => select_contract(event, find_contract),
        }?;
        match contract.is_unbooked() {
            true => self.unbooked_flows.insert(contract.flow),
            false => self.unbooked_flows.remove(&contract.flow),
        };
        Some(contract)
    }

    fn classify_event(
        &mut self,
        now_ns: u64,
        priority: Priority,
        event: &Kind,
        find_contract: impl Fn(FlowId) -> Option<Contract>,
    ) -> (Order, Booking) {
        let order = find_order(event, priority);
        let booking = match (event, order) {
            (Kind::Deliver(message), Order::Incoming(flow)) => self
                .activate_flow(now_ns, order, || find_contract(flow))
                .map(|flow| flow.book_delivery(now_ns, message)),
            (Kind::Accepted(_) | Kind::Rejected(_) | Kind::Receipt(_), Order::Outgoing(flow)) => {
                let flow = self.activate_flow(now_ns, order, || find_contract(flow));
                flow.map(|flow| flow.shaper.book_item(now_ns, u64::MAX))
            }
            (Kind::DeliverBulk(_), _) => {
                Some(Booking::Spare { max_backlog_bytes: MAX_COPY_BACKLOG_BYTES })
            }
            _ => None,
        };
        match booking {
            Some(spare @ Booking::Spare { .. }) => (Order::Independent, spare),
            booking => (order, booking.unwrap_or(Booking::Unbooked)),
        }
    }

    fn activate_flow(
        &mut self,
        now_ns: u64,
        order: Order,
        find_contract: impl FnOnce() -> Option<Contract>,
    ) -> Option<&mut ActiveFlow> {
        let entry = match self.flows.entry(order) {
            Entry::Occupied(entry) => {
                let active = entry.into_mut();
                if active.refresh_ns <= now_ns
                    && let Some(contract) = find_contract()
                {
                    active.shaper.update_deadline(&contract);
                    active.min_lifetime_ns = compute_min_lifetime_ns(&contract);
                    active.refresh_ns = compute_refresh_ns(now_ns, order, &contract);
                }
                return Some(active);
            }
            Entry::Vacant(entry) => entry,
        };
        let contract = find_contract()?;
        let shaper = match order {
            Order::Incoming(_) => Shaper::for_messages(&contract),
            _ => Shaper::for_replies(&contract, 1 + contract.leg_count),
        };
        let provisional_expiries_ns = BTreeMap::new();
        Some(entry.insert(ActiveFlow {
            bound_ns: contract.bound_ns,
            min_lifetime_ns: compute_min_lifetime_ns(&contract),
            shaper,
            refresh_ns: compute_refresh_ns(now_ns, order, &contract),
            provisional_expiries_ns,
        }))
    }
}

fn compute_min_lifetime_ns(contract: &Contract) -> u64 {
    let wait_ns = if contract.is_unbooked() { 0 } else { contract.deadline_offset_ns };
    wait_ns.max(contract.bound_ns / 2)
}

/// Only the deadline of messages changes, and not that of a booked circuit.
fn compute_refresh_ns(now_ns: u64, order: Order, contract: &Contract) -> u64 {
    match order {
        Order::Incoming(flow) if !flow.is_circuit() || contract.is_unbooked() => {
            now_ns + REFRESH_INTERVAL_NS
        }
        _ => u64::MAX,
    }
}

fn find_order(event: &Kind, priority: Priority) -> Order {
    use proto::event::{Accepted, ClaimForwarded, Claimed, Outranked, Receipt, Rejected};
    match *event {
        Kind::Deliver(proto::Message { flow, .. })
        | Kind::IncomingFlow(proto::IncomingFlow { flow, .. })
        | Kind::IncomingFlowRemoved(flow) => Order::Incoming(FlowId(flow)),
        Kind::Accepted(Accepted { flow, .. })
        | Kind::Rejected(Rejected { flow, .. })
        | Kind::Receipt(Receipt { flow, .. })
        | Kind::Claimed(Claimed { flow, .. })
        | Kind::ClaimForwarded(ClaimForwarded { flow, .. })
        | Kind::Status(proto::IngressStatus { flow, .. })
        | Kind::Outranked(Outranked { flow: Some(flow), .. }) => Order::Outgoing(FlowId(flow)),
        Kind::Replaced(ref replaced) => Order::Outgoing(FlowId(replaced.flow)),
        Kind::Pong(_) => Order::Liveness,
        _ if priority == Priority::Urgent => Order::Session,
        _ => Order::Independent,
    }
}

/// Returns the contract that `event` states or withdraws. That of `attached` shows that this relay states them.
fn select_contract(
    event: &Kind,
    find_contract: impl Fn(FlowId) -> Option<Contract>,
) -> Option<Contract> {
    let create_withdrawal = |flow| Contract { flow, ..Contract::default() };
    match event {
        Kind::Attached(_) => Some(Contract { has_incoming_contracts: true, ..Contract::default() }),
        Kind::IncomingFlow(incoming) => {
            find_contract(FlowId(incoming.flow)).map(Contract::to_incoming)
        }
        Kind::IncomingFlowRemoved(flow) => Some(create_withdrawal(*flow)),
        Kind::Outranked(outranked) => outranked.flow.map(create_withdrawal),
        Kind::Status(status) => match status.kind {
            Some(ingress_status::Kind::Absent(_)) => Some(create_withdrawal(status.flow)),
            _ => find_contract(FlowId(status.flow)),
        },
        _ => None,
    }
}

/// Returns a batch with only `event`, to which `contract` is added.
fn encode_with_contract(event: Kind, contract: Contract) -> Bytes {
    let mut bytes = proto::Event { kind: Some(event) }.encode_to_vec();
    bytes.extend(ContractField { contract: Some(Box::new(contract)) }.encode_to_vec());
    EncodedBatch { events: vec![bytes] }.encode_to_vec().into()
}
