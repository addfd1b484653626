//! The receiver session: subscription, merging of both homes' copies, and the age check.

mod provisional;
mod snapshot;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap, VecDeque};
use std::sync::{Arc, Mutex};

use flatwire_model::timing::EGRESS_ALLOWANCE_NS;
use flatwire_model::{FlowClass, FlowId, NS_PER_S};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use self::provisional::Listing;
pub(super) use self::snapshot::ReceiverSnapshot;
use super::home::Context;
use super::inbox::Inbox;
use super::rank::{FenceResponse, LocalRank};
use super::{EndpointEvent, MAX_HOME_COUNT};
use crate::api::{ClientRequest, IncomingFlow, Message, SessionRank};
use crate::clock::{ClockOffset, compute_drift_ns};
use crate::origin_filter::{OriginFilter, OriginSample};
use crate::resequencer::{Arrival, NameOrder, Resequencer};
use crate::timers::LEASE_NS;
use crate::{prefetch_entries, prefetch_shared};

/// How long past a flow's bound its duplicate filter is kept once it is no longer in use.
const RETENTION_MARGIN_NS: u64 = NS_PER_S;
/// Most messages of one home that wait for its offset to be measured again. The oldest is dropped first.
const MAX_DEFERRED_COUNT: usize = 4_096;

#[derive(Debug)]
struct Flow {
    info: Arc<IncomingFlow>,
    resequencer: Resequencer,
    /// The homes that have announced the flow on their current connection.
    home_mask: u8,
    retention_ns: u64,
    listing: Listing,
    origin_filter: OriginFilter,
}

impl Flow {
    /// Returns the timer that removes the flow if no other home has announced it.
    fn remove_home(&mut self, home_index: usize) -> Option<Reverse<(u64, Timer)>> {
        // A new connection does not show a pause of this clock since the last one.
        self.origin_filter = OriginFilter::default();
        let was_last = self.home_mask == 1 << home_index;
        self.home_mask &= !(1 << home_index);
        was_last.then(|| Reverse((self.retention_ns, Timer::Remove { flow: self.info.flow })))
    }
}

fn create_name_key(flow: &IncomingFlow) -> (String, String) {
    (flow.source.clone(), flow.name.clone())
}

/// The flows of one source and name, and the order that they share.
#[derive(Debug, Default)]
struct NamedFlows {
    order: Arc<Mutex<NameOrder>>,
    ids: SmallVec<[FlowId; 2]>,
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Release { flow: FlowId, sequence: u64 },
    Remove { flow: FlowId },
}

#[derive(Debug)]
pub(super) struct Receiver {
    rank: LocalRank,
    /// The most by which a route to this endpoint overstates an age.
    pub age_error_ns: u64,
    /// The time of the latest answer to `Subscribe`.
    subscribed_ns: u64,
    /// For each home, its report of the last time that the other home served another session.
    reported_exclusive_ns: [Option<i64>; MAX_HOME_COUNT],
    /// For each home that has answered, the last time that it served another session.
    home_exclusive_ns: [Option<i64>; MAX_HOME_COUNT],
    /// Messages that originate from this time on reach no earlier session. Nothing is delivered
    /// before it is known.
    exclusive_ns: Option<i64>,
    is_fenced: bool,
    /// Whether a protected session has caused that fence.
    pub has_yielded: bool,
    /// After the reuse of an identifier, the homes can disagree on its flow, or return to an earlier one.
    flows: FxHashMap<FlowId, SmallVec<[Box<Flow>; 1]>>,
    /// By source and name. An entry lasts as long as one of `flows` shares it.
    names: HashMap<(String, String), NamedFlows>,
    timers: BinaryHeap<Reverse<(u64, Timer)>>,
    /// For each home, the messages whose age is unknown while its offset is outdated.
    pub deferred_messages: [VecDeque<Message>; MAX_HOME_COUNT],
    pub inbox: Inbox,
}

impl Receiver {
    pub(crate) fn new(now_ns: u64, rank: LocalRank) -> Self {
        Self {
            rank,
            age_error_ns: 0,
            subscribed_ns: now_ns,
            reported_exclusive_ns: [None; MAX_HOME_COUNT],
            home_exclusive_ns: [None; MAX_HOME_COUNT],
            exclusive_ns: None,
            is_fenced: false,
            has_yielded: false,
            flows: FxHashMap::default(),
            names: HashMap::new(),
            timers: BinaryHeap::new(),
            deferred_messages: Default::default(),
            inbox: Inbox::default(),
        }
    }

    pub(crate) fn handle_attached(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        home_index: usize,
        offset: ClockOffset,
    ) {
        self.inbox.acknowledger.repeat_acknowledgements(
            context,
            &self.inbox.lease,
            home_index,
            true,
        );
        if !self.is_fenced {
            self.inbox.lease.record_subscribe(now_ns, home_index);
            self.send_subscribe(context, home_index, offset);
        }
    }

    fn send_subscribe(&self, context: &mut Context, home_index: usize, offset: ClockOffset) {
        let rank = self.rank.to_relay_rank(offset);
        context.send_request(home_index, ClientRequest::Subscribe { rank });
    }

    pub(crate) fn handle_other_home_checked(&mut self, home_index: usize, exclusive_ns: i64) {
        self.reported_exclusive_ns[home_index] = Some(exclusive_ns);
    }

    /// Returns whether a home has checked the other one for a predecessor.
    pub(crate) fn has_other_home_report(&self) -> bool {
        self.reported_exclusive_ns.iter().any(Option::is_some)
    }

    pub(crate) fn handle_subscribed(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        home_index: usize,
        exclusive_ns: i64,
    ) {
        let has_replaced_session =
            self.inbox.lease.handle_subscribed(now_ns, home_index, exclusive_ns);
        // A predecessor that never read its fence can reach a restarted home first.
        if has_replaced_session && self.home_exclusive_ns[home_index].is_some() {
            self.inbox.raise_exclusive_time(now_ns, exclusive_ns);
        }
        self.home_exclusive_ns[home_index].get_or_insert(exclusive_ns);
        self.subscribed_ns = now_ns;
        self.inbox.acknowledger.repeat_acknowledgements(
            context,
            &self.inbox.lease,
            home_index,
            false,
        );
    }

    pub(crate) fn has_answer(&self, home_index: usize) -> bool {
        self.is_fenced || self.home_exclusive_ns[home_index].is_some()
    }

    /// Starts delivery and returns the earliest origin that is delivered. A home that has not
    /// answered may serve another session until now, or until its lease at the other home expires.
    pub(crate) fn start_delivery(&mut self, now_ns: u64, home_count: usize) -> i64 {
        let homes = &self.home_exclusive_ns[..home_count];
        let fenced_ns = homes.iter().flatten().copied().max().unwrap_or(now_ns as i64);
        self.inbox.raise_exclusive_time(now_ns, fenced_ns);
        let reported_ns = self.reported_exclusive_ns.iter().flatten().copied().max();
        let lease_start_ns = fenced_ns.max(reported_ns.unwrap_or(self.subscribed_ns as i64));
        let lease_expiry_ns =
            lease_start_ns.saturating_add(LEASE_NS as i64 + compute_drift_ns(LEASE_NS));
        let exclusive_ns =
            if homes.contains(&None) { lease_expiry_ns.max(now_ns as i64) } else { fenced_ns };
        *self.exclusive_ns.insert(exclusive_ns)
    }

    pub(crate) fn handle_fenced(
        &mut self,
        context: &mut Context,
        home_index: usize,
        offset: ClockOffset,
        rival: SessionRank,
    ) {
        if self.is_fenced {
            return;
        }
        self.inbox.lease.handle_disconnected(home_index);
        let is_starting = self.exclusive_ns.is_none();
        if is_starting {
            self.home_exclusive_ns[home_index] = None;
            self.reported_exclusive_ns[home_index] = None;
        }
        match self.rank.handle_fence(context, offset, rival, is_starting) {
            FenceResponse::Ignore => {}
            FenceResponse::Repeat => context
                .iter_attached()
                .for_each(|(index, offset)| self.send_subscribe(context, index, offset)),
            response @ (FenceResponse::Yield | FenceResponse::Refused) => {
                self.has_yielded = response == FenceResponse::Refused;
                self.end_session();
                context.events.push_back(EndpointEvent::ReceiverFenced);
            }
        }
    }

    fn end_session(&mut self) {
        self.is_fenced = true;
        self.flows.clear();
        self.names.clear();
        self.inbox.discard_messages();
    }

    pub(crate) fn handle_flow_added(&mut self, home_index: usize, info: IncomingFlow) {
        if self.is_fenced {
            return;
        }
        self.deferred_messages[home_index].retain(|message| message.flow != info.flow);
        let flows = self.flows.get_mut(&info.flow).into_iter().flatten();
        let others = flows.filter(|flow| *flow.info != info);
        self.timers.extend(others.filter_map(|flow| flow.remove_home(home_index)));
        self.insert_flow(info).home_mask |= 1 << home_index;
    }

    /// Returns the flow of `info`, which is created if it is unknown.
    fn insert_flow(&mut self, info: IncomingFlow) -> &mut Flow {
        let flows = self.flows.entry(info.flow).or_default();
        let index = flows.iter().position(|flow| *flow.info == info).unwrap_or_else(|| {
            let NamedFlows { order, ids } = self.names.entry(create_name_key(&info)).or_default();
            ids.push(info.flow);
            flows.push(Box::new(Flow {
                info: Arc::new(info),
                resequencer: Resequencer::new(order.clone()),
                home_mask: 0,
                retention_ns: 0,
                listing: Listing::default(),
                origin_filter: OriginFilter::default(),
            }));
            flows.len() - 1
        });
        &mut flows[index]
    }

    pub(crate) fn handle_flow_removed(&mut self, home_index: usize, id: FlowId) {
        let flows = self.flows.get_mut(&id).into_iter().flatten();
        self.timers.extend(flows.filter_map(|flow| flow.remove_home(home_index)));
    }

    pub(crate) fn handle_disconnected(&mut self, home_index: usize) {
        self.inbox.lease.handle_disconnected(home_index);
        self.deferred_messages[home_index].clear();
        let flows = self.flows.values_mut().flatten();
        self.timers.extend(flows.filter_map(|flow| flow.remove_home(home_index)));
    }

    pub(crate) fn prefetch_flows(&self, ids: impl Iterator<Item = FlowId>) {
        let flows = ids.filter_map(|id| self.flows.get(&id)?.last().map(Box::as_ref));
        for flow in prefetch_entries(flows) {
            prefetch_shared(&flow.info);
        }
    }

    pub(crate) fn handle_message(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        home_index: usize,
        offset: ClockOffset,
        message: Message,
    ) {
        if offset.outdated_ns.is_some() {
            let deferred = &mut self.deferred_messages[home_index];
            if deferred.len() == MAX_DEFERRED_COUNT {
                deferred.pop_front();
            }
            return deferred.push_back(message);
        }
        let Message {
            flow: id,
            sequence,
            predecessor_distance,
            predecessor_gap_ns,
            timestamp,
            origin_ns,
            is_provisional,
            age_excess_ns,
            included_pause_ns,
            payload,
            ..
        } = message;
        let mut flows = self.flows.get_mut(&id).into_iter().flatten();
        let flow = flows.find(|flow| flow.home_mask & (1 << home_index) != 0);
        let (Some(flow), Some(exclusive_ns)) = (flow, self.exclusive_ns) else { return };
        if flow.info.class == FlowClass::Trip {
            context.record_trip(now_ns, home_index);
        }
        if offset.may_hide_age(now_ns, origin_ns, flow.info.bound_ns) {
            return;
        }
        let origin_ns = offset.to_client_origin_ns(now_ns, origin_ns);
        let uncertainty_ns = offset.get_uncertainty_ns(now_ns);
        let max_error_ns = if is_provisional { age_excess_ns } else { Some(0) }
            .map(|excess_ns| excess_ns.saturating_add(self.age_error_ns + uncertainty_ns));
        let total_pause_ns = self.inbox.clock_pauses.get_total_ns();
        // A message that allows for a pause may have overtaken its notice.
        let gain_ns = timestamp.filter(|_| included_pause_ns == 0).map_or(0, |timestamp| {
            let sample = OriginSample { sequence, timestamp, origin_ns, total_pause_ns };
            flow.origin_filter.add_sample(sample, max_error_ns)
        });
        let origin_ns = origin_ns.saturating_add_unsigned(gain_ns);
        // This home may have passed such a message to another session, which the other home does not know.
        if (exclusive_ns..self.inbox.lease.get_home_exclusive_ns(home_index)).contains(&origin_ns) {
            return;
        }
        let expiry_ns = flow.info.bound_ns.saturating_add_signed(origin_ns);
        // A message is delivered only before `expiry_ns`, and then it was also sent before.
        let latest_origin_ns = now_ns.min(expiry_ns);
        let arrival = Arrival {
            sequence,
            predecessor_distance,
            predecessor_gap_ns,
            origin_ns: origin_ns.max(0) as u64..=latest_origin_ns,
            expiry_ns,
            is_exclusive: origin_ns >= exclusive_ns,
            is_provisional,
            max_age_error_ns: max_error_ns.map(|error_ns| error_ns - gain_ns),
            included_pause_ns: offset.convert_included_pause_ns(included_pause_ns, total_pause_ns),
            payload,
        };
        // A copy that looks expired only because of an imprecise clock offset must not preempt the
        // other home's copy.
        let is_ambiguous = !is_provisional
            && uncertainty_ns > EGRESS_ALLOWANCE_NS
            && (arrival.get_release_ns()..expiry_ns + uncertainty_ns).contains(&now_ns);
        if is_ambiguous
            && context
                .iter_attached()
                .any(|(_, other)| 2 * other.get_uncertainty_ns(now_ns) < uncertainty_ns)
        {
            return;
        }
        flow.retention_ns = now_ns + flow.info.bound_ns + RETENTION_MARGIN_NS;
        let emit = |release| {
            flow.listing.copy = None;
            self.inbox.push(now_ns, &flow.info, release)
        };
        if let Some(release_ns) = flow.resequencer.insert(now_ns, flow.retention_ns, arrival, emit)
        {
            self.timers.push(Reverse((release_ns, Timer::Release { flow: id, sequence })));
        }
        flow.list_provisional(now_ns, &mut self.inbox);
        self.resume_named_flows(now_ns, id);
    }

    /// Handles the deferred messages of a home, once its offset has been measured again.
    pub(crate) fn resume_messages(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        home_index: usize,
    ) {
        if let Some(offset) = context.get_offset(home_index)
            && offset.outdated_ns.is_none()
        {
            for message in std::mem::take(&mut self.deferred_messages[home_index]) {
                self.handle_message(context, now_ns, home_index, offset, message);
            }
        }
    }

    /// Releases the messages of other flows of its name that have waited for a message of `id`.
    fn resume_named_flows(&mut self, now_ns: u64, id: FlowId) {
        let mut flows = self.flows.get(&id).into_iter().flatten();
        let Some(flow) = flows.find(|flow| flow.resequencer.is_order_shared()) else { return };
        for other in
            self.names[&create_name_key(&flow.info)].ids.iter().filter(|&&other| other != id)
        {
            for flow in self.flows.get_mut(other).into_iter().flatten() {
                flow.resequencer.resume_sessions(|release| {
                    flow.listing.copy = None;
                    self.inbox.push(now_ns, &flow.info, release)
                });
                flow.list_provisional(now_ns, &mut self.inbox);
            }
        }
    }

    pub(crate) fn handle_timeout(&mut self, now_ns: u64) {
        while self.timers.peek().is_some_and(|Reverse((timeout_ns, _))| *timeout_ns <= now_ns)
            && let Some(Reverse((_, timer))) = self.timers.pop()
        {
            match timer {
                Timer::Release { flow: id, sequence } => {
                    for flow in self.flows.get_mut(&id).into_iter().flatten() {
                        let emit = |release| {
                            flow.listing.copy = None;
                            self.inbox.push(now_ns, &flow.info, release)
                        };
                        let next_ns = flow.resequencer.handle_timeout(now_ns, sequence, emit);
                        let timer = Timer::Release { flow: id, sequence };
                        self.timers.extend(next_ns.map(|next_ns| Reverse((next_ns, timer))));
                        flow.list_provisional(now_ns, &mut self.inbox);
                    }
                    self.resume_named_flows(now_ns, id);
                }
                Timer::Remove { flow: id } => {
                    let Some(flows) = self.flows.get_mut(&id) else { continue };
                    let is_unused =
                        |flow: &mut Box<Flow>| flow.home_mask == 0 && flow.retention_ns <= now_ns;
                    while let Some(index) = flows.iter_mut().position(is_unused) {
                        let key = create_name_key(&flows.remove(index).info);
                        let ids = &mut self.names.get_mut(&key).expect("`names` has each flow").ids;
                        ids.remove(
                            ids.iter().position(|&other| other == id).expect("`ids` has `id`"),
                        );
                        if ids.is_empty() {
                            self.names.remove(&key);
                        }
                    }
                    if flows.is_empty() {
                        self.flows.remove(&id);
                    }
                }
            }
        }
        self.inbox.handle_timeout(now_ns);
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        let timer_ns = self.timers.peek().map(|Reverse((timeout_ns, _))| *timeout_ns);
        timer_ns.into_iter().chain(self.inbox.poll_timeout()).min()
    }
}
