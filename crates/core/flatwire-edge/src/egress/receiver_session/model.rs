//! Checks [`ReceiverSession`] with two homes, two senders and two receivers, in every order of events.
//!
//! The homes run the real code. The clients and the network are abstract, and may do more than the real ones:
//!
//! - Any step may be late by any time, which covers pauses. A receiver need never read its fence.
//! - A query or its answer may be lost, and a home may consider the other unreachable at any time.
//! - A sender may name either home or none, which covers every state of the advertisements.
//! - A copy may reach a home any number of times until its message expires.
//!
//! The clock advances only when a message is sent, since only the order of an instant and an origin matters.
//! A receiver's lease is not modeled: a successor waits until its predecessor's messages have expired.

use flatwire_flow::api::{RelayEvent, SessionRank, Verdict};
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::{Action, ReceiverSession, ReceiverState};
use crate::ConnectionId;
use crate::peer::OtherReceiver;

const AT_MOST_ONCE: &str = "at most one receiver takes a message";
const IN_ORDER: &str = "no message is taken after a later one";
const TRUE_FAILURES: &str = "no receiver takes a message whose outcome is not_delivered";
const ONE_CONFIRMED: &str = "two sessions are never confirmed at once";
const RIVALS_MEET: &str = "a home queries the other while they serve different sessions";
const OWED: &str = "a receiver that was ready at both homes gets the message";
const HANDOVER: &str = "each receiver takes a message";

/// A deviation from the protocol: a planted error, or the alternative design.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Variant {
    Correct,
    UnconfirmedSessionGetsAll,
    QueryKeepsConfirmation,
    StaleAnswerCounts,
    ConfirmationWithoutPing,
    /// The earliest `exclusive_ns` of a receiver's homes applies to the copies of both.
    CopyIgnoresItsHome,
    /// A receiver states each failure to each home.
    FailureIgnoresItsHome,
    EveryFailureIsFinal,
    SuccessorDoesNotWait,
    GapDoesNotWait,
    SendersAreNotOrdered,
    /// Each message names the receiver session that its sender last heard of, and either home passes it
    /// on to that one. With `awaits_senders`, a receiver is ready only once both senders name it.
    FencingTokens {
        awaits_senders: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Address {
    BothHomes,
    Home(usize),
    Session(usize),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Message {
    sender: usize,
    origin_ns: u64,
    address: Address,
    is_expired: bool,
    /// The receiver to which it is owed, until the next fault or subscription.
    owed_receiver: Option<usize>,
    /// By receiver: whether a copy is in its inbox, and whether the application has taken it.
    has_arrived: [bool; 2],
    is_taken: [bool; 2],
    /// By home: whether it has discarded the message because of the failure in [`Scope::Failure`].
    is_discarded: [bool; 2],
    is_not_delivered: bool,
}

/// The answer to a query, on its way back. It `is_stale` if the query precedes the home's `min_query_ns`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Answer {
    session: u64,
    other_receiver: OtherReceiver,
    is_stale: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Home {
    session: ReceiverSession,
    is_querying: bool,
    answer: Option<Answer>,
}

/// A receiver's view of its subscription at one home.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Subscription {
    exclusive_ns: u64,
    /// A `ConfirmSubscription` on its way to this home.
    confirmation_ns: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Receiver {
    /// Set once it has started.
    rank: Option<SessionRank>,
    subscriptions: [Option<Subscription>; 2],
    /// Set once it is ready: it ignores earlier messages.
    exclusive_ns: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    homes: [Home; 2],
    receivers: [Receiver; 2],
    messages: Vec<Message>,
    /// With fencing tokens, the receiver that each sender names.
    tokens: [usize; 2],
    fault_count: u8,
    is_reordered: bool,
}

/// The fields are the index of a receiver and that of a home or message, unless they have names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Subscribe(usize, usize),
    PingOtherHome(usize, usize),
    Confirm(usize, usize),
    Take(usize, usize),
    Query { home: usize },
    ReadAnswer { home: usize },
    Send { sender: usize, address: Address },
    Expire { message: usize },
    Advertise { home: usize, sender: usize },
    // The faults.
    Disconnect(usize, usize),
    RaiseGeneration(usize),
    LateQuery(usize, usize),
    LosePath { home: usize },
    Restart { home: usize },
}

fn get_connection(receiver: usize) -> ConnectionId {
    ConnectionId(receiver as u64)
}

impl State {
    fn get_now_ns(&self) -> u64 {
        2 * self.messages.len() as u64 + 1
    }

    fn is_connected(&self, receiver: usize, home: usize) -> bool {
        self.homes[home].session.connection == Some(get_connection(receiver))
    }

    /// Applies `input` to a home, and does what the egress does with the actions.
    fn update_home<T>(
        &mut self,
        index: usize,
        input: impl FnOnce(&mut ReceiverSession, &mut Vec<Action>) -> T,
    ) -> T {
        let (home, mut actions) = (&mut self.homes[index], Vec::new());
        let result = input(&mut home.session, &mut actions);
        for action in actions {
            let (connection, exclusive_ns) = match action {
                Action::SendEvent(connection, RelayEvent::Subscribed { exclusive_ns }) => {
                    (connection, exclusive_ns)
                }
                Action::StartSession(connection) => (connection, home.session.exclusive_ns),
                Action::ContinueQueries | Action::StopQueries => {
                    home.is_querying = action == Action::ContinueQueries;
                    home.answer.iter_mut().for_each(|answer| answer.is_stale = true);
                    continue;
                }
                Action::SendEvent(..) | Action::ReleaseMessages { .. } => continue,
            };
            self.receivers[connection.0 as usize].subscriptions[index] =
                Some(Subscription { exclusive_ns, confirmation_ns: None });
            if matches!(action, Action::StartSession(_)) {
                home.is_querying = true;
                home.answer.iter_mut().for_each(|answer| answer.is_stale = true);
            }
        }
        result
    }
}

/// The part of the history that a run tracks. All at once would multiply the states.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Scope {
    /// The receivers that one message reaches.
    Delivery,
    /// The outcome of one message, which the receiver with this index fails.
    Failure(usize),
    /// The order in which two messages are taken.
    Order,
}

#[derive(Debug)]
struct SessionModel {
    variant: Variant,
    scope: Scope,
    /// `None` permits any number.
    fault_count: Option<u8>,
}

/// Disables a step unless `condition` holds.
fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl SessionModel {
    /// Returns the receiver to which `home` passes a copy of `message`.
    fn find_recipient(&self, state: &State, home: usize, message: &Message) -> Option<usize> {
        let session = &state.homes[home].session;
        let connection = match message.address {
            Address::Session(receiver) => {
                session.connection.filter(|&connection| connection == get_connection(receiver))
            }
            Address::Home(named) => {
                session.find_recipient(message.origin_ns, true).filter(|_| named == home)
            }
            Address::BothHomes => session.find_recipient(
                message.origin_ns,
                self.variant == Variant::UnconfirmedSessionGetsAll,
            ),
        };
        let index = connection?.0 as usize;
        let receiver = &state.receivers[index];
        let exclusive_ns = match self.variant {
            Variant::CopyIgnoresItsHome => {
                receiver.subscriptions.iter().flatten().map(|known| known.exclusive_ns).min()?
            }
            _ => receiver.subscriptions[home]?.exclusive_ns,
        };
        (exclusive_ns.max(receiver.exclusive_ns?) <= message.origin_ns).then_some(index)
    }

    /// Returns whether the rules of the resequencer and the inbox let `index` take `message` now.
    fn is_next(&self, state: &State, index: usize, message: &Message) -> bool {
        let receiver = &state.receivers[index];
        state.messages.iter().all(|other| {
            let is_taken = other.is_taken[index];
            if other.origin_ns >= message.origin_ns {
                let is_compared =
                    other.sender == message.sender || self.variant != Variant::SendersAreNotOrdered;
                !(is_compared && is_taken)
            } else if other.is_expired || is_taken {
                true
            } else if Some(other.origin_ns) < receiver.exclusive_ns {
                self.variant == Variant::SuccessorDoesNotWait
            } else {
                other.sender != message.sender || self.variant == Variant::GapDoesNotWait
            }
        })
    }

    /// Makes each receiver ready, for the earliest origin that any time of its start could give it.
    fn start_receivers(&self, state: &mut State) {
        let now_ns = state.get_now_ns();
        for (index, receiver) in state.receivers.iter_mut().enumerate() {
            let awaits_senders = self.variant == Variant::FencingTokens { awaits_senders: true };
            let exclusive_ns = match receiver.subscriptions {
                _ if awaits_senders && state.tokens != [index; 2] => continue,
                [None, None] => continue,
                [Some(first), Some(second)] => first.exclusive_ns.max(second.exclusive_ns),
                _ => now_ns,
            };
            receiver.exclusive_ns = Some(receiver.exclusive_ns.unwrap_or(now_ns).min(exclusive_ns));
        }
    }

    /// Records all that could happen to each message now. Neither an arrival nor a failure disables a step.
    fn advance_messages(&self, state: &mut State) {
        let mut messages = state.messages.clone();
        for (message, home) in (0..messages.len()).flat_map(|index| [(index, 0), (index, 1)]) {
            let message = &mut messages[message];
            if let Some(index) = self.find_recipient(state, home, message) {
                message.has_arrived[index] |= !message.is_expired;
            }
            for (index, receiver) in state.receivers.iter().enumerate() {
                let is_own = receiver.exclusive_ns.is_some_and(|ns| ns <= message.origin_ns);
                let is_stated = self.variant == Variant::FailureIgnoresItsHome
                    || receiver.subscriptions[home]
                        .is_some_and(|subscription| subscription.exclusive_ns <= message.origin_ns);
                if self.scope != Scope::Failure(index) || !(is_own && is_stated) {
                    continue;
                }
                let verdict = state.homes[home].session.judge_failure(get_connection(index), 0);
                let Some(verdict) = verdict else { continue };
                let is_final = verdict == Verdict::NotDelivered
                    || self.variant == Variant::EveryFailureIsFinal;
                message.is_discarded[home] = message.address == Address::BothHomes;
                message.is_not_delivered |= match message.address {
                    Address::BothHomes => is_final || message.is_discarded == [true; 2],
                    Address::Home(named) => named == home,
                    Address::Session(named) => named == index,
                };
                if message.is_not_delivered {
                    message.is_discarded = [true; 2];
                }
            }
        }
        state.messages = messages;
    }

    /// Merges the states that differ in nothing that a later step reads.
    fn remove_irrelevant_details(&self, state: &mut State) {
        for (index, Home { session, answer, .. }) in state.homes.iter_mut().enumerate() {
            // `Answer::is_stale` stands for this.
            (session.min_query_ns, session.subscribed_ns) = (1, 0);
            // This only withholds messages, so no property may depend on it.
            session.queried_session = None;
            if session.connection.is_some() {
                session.disconnected_ns = 0;
            }
            answer.take_if(|answer| {
                let is_effective = match answer.other_receiver {
                    OtherReceiver::Connected(ref mut rival) => {
                        rival.started_ns = 0;
                        rival.outranks(session.rank)
                    }
                    _ => !answer.is_stale || self.variant == Variant::StaleAnswerCounts,
                };
                session.get_session() != Some(answer.session) || !is_effective
            });
            for (receiver_index, receiver) in state.receivers.iter_mut().enumerate() {
                if receiver.exclusive_ns.is_some()
                    && session.connection != Some(get_connection(receiver_index))
                    && !matches!(
                        self.variant,
                        Variant::CopyIgnoresItsHome | Variant::ConfirmationWithoutPing
                    )
                {
                    receiver.subscriptions[index] = None;
                }
                let Some(subscription) = &mut receiver.subscriptions[index] else { continue };
                subscription.confirmation_ns.take_if(|&mut time_ns| {
                    session.connection != Some(get_connection(receiver_index))
                        || matches!(session.state, ReceiverState::Confirmed { since_ns } if since_ns <= time_ns)
                });
            }
        }
    }

    fn answer_query(&self, state: &mut State, home: usize, session: u64) -> OtherReceiver {
        let (now_ns, previous_state) = (state.get_now_ns(), state.homes[home].session.state);
        let answer =
            state.update_home(home, |own, actions| own.handle_query(now_ns, session, actions));
        if self.variant == Variant::QueryKeepsConfirmation {
            state.homes[home].session.state = previous_state;
        }
        answer
    }

    fn apply_receiver_step(&self, state: &mut State, step: Step) -> Option<()> {
        let now_ns = state.get_now_ns();
        match step {
            Step::Subscribe(index, home) => {
                // The receivers start in the order of their indices, and a fault may reverse their ranks.
                require(state.receivers[0].rank.is_some() || index == 0)?;
                let (session, started_ns) = (index as u64, now_ns as i64);
                let first_rank = SessionRank { session, started_ns, ..Default::default() };
                let rank = *state.receivers[index].rank.get_or_insert(first_rank);
                require(!state.is_connected(index, home))?;
                state.receivers[index].subscriptions[home] = None;
                state.messages.iter_mut().for_each(|message| message.owed_receiver = None);
                state.update_home(home, |session, actions| {
                    session.handle_subscribe(now_ns, get_connection(index), rank, true, actions)
                });
            }
            Step::PingOtherHome(index, home) => {
                let is_answered = state.is_connected(index, 1 - home)
                    || self.variant == Variant::ConfirmationWithoutPing;
                require(state.is_connected(index, home))?;
                let subscriptions = &mut state.receivers[index].subscriptions;
                let exclusive_ns = subscriptions[1 - home].filter(|_| is_answered)?.exclusive_ns;
                subscriptions[home].as_mut()?.confirmation_ns = Some(exclusive_ns);
            }
            Step::Confirm(index, home) => {
                let subscription = state.receivers[index].subscriptions[home].as_mut()?;
                let exclusive_ns = subscription.confirmation_ns.take()?;
                state.update_home(home, |session, actions| {
                    session.confirm_session(exclusive_ns, actions)
                });
            }
            Step::Take(index, message_index) => {
                let message = &state.messages[message_index];
                let is_due = message.has_arrived[index] && !message.is_expired;
                require(is_due && self.is_next(state, index, message))?;
                // Two senders that both run have no order at two receivers.
                state.is_reordered |= state.messages[message_index + 1..].iter().any(|later| {
                    later.is_taken[index]
                        || later.sender == message.sender && later.is_taken[1 - index]
                });
                state.messages[message_index].is_taken[index] = true;
            }
            _ => return self.apply_network_step(state, step),
        }
        Some(())
    }

    fn apply_network_step(&self, state: &mut State, step: Step) -> Option<()> {
        let now_ns = state.get_now_ns();
        match step {
            Step::Query { home } => {
                let Home { session, is_querying, .. } = &state.homes[home];
                let session =
                    session.connection.filter(|_| *is_querying).map(|_| session.rank.session)?;
                let other_receiver = self.answer_query(state, 1 - home, session);
                state.homes[home].answer =
                    Some(Answer { session, other_receiver, is_stale: false });
            }
            Step::ReadAnswer { home } => {
                let answer = state.homes[home].answer.take()?;
                let sent_ns =
                    u64::from(!answer.is_stale || self.variant == Variant::StaleAnswerCounts);
                state.update_home(home, |own, actions| {
                    let query = (sent_ns, answer.session);
                    own.handle_report(now_ns, query, answer.other_receiver, actions)
                });
            }
            Step::Send { sender, address } => {
                // The instant in an answer is exact, which is the least safe case.
                for answer in state.homes.iter_mut().filter_map(|home| home.answer.as_mut()) {
                    if let OtherReceiver::Absent { idle_ns } = &mut answer.other_receiver {
                        *idle_ns += 2;
                    }
                }
                let is_served = |&index: &usize| {
                    state.receivers[index].exclusive_ns.is_some()
                        && (0..2).all(|home| state.is_connected(index, home))
                };
                state.messages.push(Message {
                    sender,
                    origin_ns: now_ns + 1,
                    address,
                    is_expired: false,
                    owed_receiver: (0..2).find(is_served).filter(|_| self.scope == Scope::Delivery),
                    has_arrived: Default::default(),
                    is_taken: Default::default(),
                    is_discarded: Default::default(),
                    is_not_delivered: false,
                });
            }
            Step::Expire { message } => state.messages[message].is_expired = true,
            Step::Advertise { home, sender } => {
                state.tokens[sender] = state.homes[home].session.connection?.0 as usize
            }
            _ => return self.apply_fault(state, step),
        }
        Some(())
    }

    fn apply_fault(&self, state: &mut State, step: Step) -> Option<()> {
        let now_ns = state.get_now_ns();
        if let Some(fault_count) = self.fault_count {
            (state.fault_count < fault_count).then(|| state.fault_count += 1)?;
        }
        state.messages.iter_mut().for_each(|message| message.owed_receiver = None);
        match step {
            Step::Disconnect(index, home) => {
                state.receivers[index].subscriptions[home].take()?;
                state.homes[home].session.handle_disconnect(now_ns, get_connection(index));
            }
            Step::RaiseGeneration(index) => {
                let generation = state.receivers[1 - index].rank?.generation + 1;
                // The earlier receiver may get ahead once, and the later one may then answer that.
                require(generation == index as u64 + 1)?;
                state.receivers[index].rank.as_mut()?.generation = generation;
            }
            Step::LateQuery(index, home) => {
                self.answer_query(state, home, state.receivers[index].rank?.session);
            }
            Step::LosePath { home } => {
                require(state.homes[home].session.state == ReceiverState::Contested)?;
                state.update_home(home, |session, actions| {
                    session.handle_missing_path(now_ns, actions)
                });
            }
            Step::Restart { home } => {
                state.homes[home] = Home::default();
                state.update_home(home, |session, _| *session = ReceiverSession::new(now_ns));
                state.receivers.iter_mut().for_each(|receiver| receiver.subscriptions[home] = None);
            }
            _ => unreachable!("{step:?} is no fault"),
        }
        Some(())
    }
}

impl Model for SessionModel {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        (0..2).for_each(|home| state.update_home(home, |own, _| *own = ReceiverSession::new(1)));
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        let has_tokens = matches!(self.variant, Variant::FencingTokens { .. });
        for index in 0..2 {
            let home = index;
            steps.push(RaiseGeneration(index));
            steps.extend([Query { home }, ReadAnswer { home }]);
            steps.extend([LosePath { home }, Restart { home }]);
            for home in 0..2 {
                steps.extend(
                    [Subscribe, PingOtherHome, Confirm, Disconnect, LateQuery]
                        .map(|step| step(index, home)),
                );
                steps.extend(has_tokens.then_some(Advertise { home, sender: index }));
            }
            if self.scope == Scope::Order {
                steps.extend((0..state.messages.len()).map(|message| Take(index, message)));
            }
        }
        // The last message gains nothing from its expiry, and the first is from sender 0.
        steps.extend((1..state.messages.len()).map(|index| Expire { message: index - 1 }));
        let sender_count = match state.messages.len() {
            0 => 1,
            1 if self.scope == Scope::Order => 2,
            _ => 0,
        };
        for sender in 0..sender_count {
            let addresses = match has_tokens {
                true => vec![Address::Session(state.tokens[sender])],
                // The homes are symmetric for the first message.
                false if state.messages.is_empty() => vec![Address::BothHomes, Address::Home(0)],
                false => vec![Address::BothHomes, Address::Home(0), Address::Home(1)],
            };
            steps.extend(addresses.into_iter().map(|address| Send { sender, address }));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.apply_receiver_step(&mut next, step)?;
        self.start_receivers(&mut next);
        self.advance_messages(&mut next);
        self.remove_irrelevant_details(&mut next);
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AT_MOST_ONCE, |_, state: &State| {
                state.messages.iter().all(|message| message.has_arrived != [true; 2])
            }),
            Property::always(IN_ORDER, |_, state: &State| !state.is_reordered),
            Property::always(TRUE_FAILURES, |model: &Self, state: &State| {
                state.messages.iter().all(|message| {
                    let Scope::Failure(index) = model.scope else { return true };
                    !(message.is_not_delivered && message.has_arrived[1 - index])
                })
            }),
            Property::always(ONE_CONFIRMED, |_, state: &State| {
                let [first, second] = state.homes.each_ref().map(|home| &home.session);
                !(first.is_confirmed() && second.is_confirmed())
                    || first.rank.session == second.rank.session
            }),
            Property::always(RIVALS_MEET, |_, state: &State| {
                let connections = state.homes.each_ref().map(|home| home.session.connection);
                !matches!(connections, [Some(first), Some(second)] if first != second)
                    || state.homes.iter().any(|home| home.is_querying)
            }),
            Property::always(OWED, |model: &Self, state: &State| {
                state.messages.iter().all(|message| {
                    let Some(receiver) = message.owed_receiver else { return true };
                    let is_settled = |home| {
                        state.is_connected(receiver, home)
                            && state.homes[home].session.is_confirmed()
                    };
                    !(0..2).all(is_settled)
                        || (0..2).any(|home| model.find_recipient(state, home, message).is_some())
                })
            }),
            Property::sometimes(HANDOVER, |model: &Self, state: &State| {
                let has_taken =
                    |index: usize| state.messages.iter().any(|message| message.has_arrived[index]);
                has_taken(1) && (has_taken(0) || model.scope != Scope::Order)
            }),
        ]
    }
}

impl SessionModel {
    fn new(variant: Variant, scope: Scope, fault_count: Option<u8>) -> Self {
        Self { variant, scope, fault_count }
    }

    /// Explores every state, or those up to the first failure, and returns the properties that fail.
    fn list_failed_properties(self, stop_condition: HasDiscoveries) -> Vec<&'static str> {
        let (label, properties) = (format!("{self:?}"), self.properties());
        let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
        let checker = self.checker().threads(thread_count).finish_when(stop_condition);
        let checker = checker.spawn_bfs().join();
        println!("{label}: {} states", checker.unique_state_count());
        let names = properties.into_iter().map(|property| property.name);
        Vec::from_iter(names.filter(|&name| {
            let steps = checker.discovery(name).map(|path| path.into_actions());
            let has_failed = steps.is_some() != (name == HANDOVER);
            has_failed.then(|| println!("  {name}: {steps:?}")).is_some()
        }))
    }
}

fn check_protocol(fault_count: Option<u8>, order_fault_count: u8) {
    let scopes = [Scope::Delivery, Scope::Failure(0), Scope::Failure(1)];
    let scopes = scopes.map(|scope| (scope, fault_count)).into_iter();
    for (scope, fault_count) in scopes.chain([(Scope::Order, Some(order_fault_count))]) {
        let model = SessionModel::new(Variant::Correct, scope, fault_count);
        assert_eq!(model.list_failed_properties(HasDiscoveries::AnyFailures), [""; 0], "{scope:?}");
    }
}

#[test]
fn protocol_keeps_every_property_through_two_faults() {
    check_protocol(Some(2), 0);
}

#[test]
#[ignore = "takes minutes"]
fn protocol_keeps_every_property_through_any_number_of_faults() {
    check_protocol(None, 1);
}

#[test]
fn each_planted_error_breaks_its_property() {
    for (variant, scope, expected) in [
        (Variant::UnconfirmedSessionGetsAll, Scope::Delivery, AT_MOST_ONCE),
        (Variant::QueryKeepsConfirmation, Scope::Delivery, AT_MOST_ONCE),
        (Variant::StaleAnswerCounts, Scope::Delivery, RIVALS_MEET),
        (Variant::ConfirmationWithoutPing, Scope::Delivery, ONE_CONFIRMED),
        (Variant::CopyIgnoresItsHome, Scope::Delivery, AT_MOST_ONCE),
        (Variant::FailureIgnoresItsHome, Scope::Failure(1), TRUE_FAILURES),
        (Variant::EveryFailureIsFinal, Scope::Failure(1), TRUE_FAILURES),
        (Variant::SuccessorDoesNotWait, Scope::Order, IN_ORDER),
        (Variant::GapDoesNotWait, Scope::Order, IN_ORDER),
        (Variant::SendersAreNotOrdered, Scope::Order, IN_ORDER),
    ] {
        let model = SessionModel::new(variant, scope, Some(u8::from(scope != Scope::Order)));
        let failed = model.list_failed_properties(HasDiscoveries::AnyOf([expected].into()));
        assert!(failed.contains(&expected), "{variant:?}: {failed:?}");
    }
}

/// This is why the protocol has no such tokens. See `journal/session-protocol.md`.
#[test]
fn fencing_tokens_duplicate_no_message_but_lose_an_owed_one() {
    for awaits_senders in [false, true] {
        let variant = Variant::FencingTokens { awaits_senders };
        let model = SessionModel::new(variant, Scope::Delivery, Some(1));
        assert_eq!(model.list_failed_properties(HasDiscoveries::All), [OWED]);
    }
}
