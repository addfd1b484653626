//! Every timer of the session protocol, for the client library and the relays.
//!
//! [`LEASE_NS`] keeps the order of messages when a receiver is replaced, and [`EGRESS_RESTRICTION_NS`] prevents
//! duplicates. Any other value decides how soon a fault is noticed or a session is served. The assertions at
//! the end state how the values depend on each other.

use flatwire_model::{NS_PER_MS, NS_PER_S};

// Between a client and a home.

/// The ping interval of a client that only sends. It sees a home's power loss within 1 s.
pub const SENDER_PING_INTERVAL_NS: u64 = 500 * NS_PER_MS;
/// The ping interval of a receiver, which must have reconnected when a restarted home is in service.
pub const RECEIVER_PING_INTERVAL_NS: u64 = 250 * NS_PER_MS;
/// The time after which a client follows an unanswered request with a ping.
pub const REPLY_TIMEOUT_NS: u64 = 200 * NS_PER_MS;
/// A home asks for a ping once a client has sent none for this long.
pub const OVERDUE_PING_TIMEOUT_NS: u64 = SENDER_PING_INTERVAL_NS + 100 * NS_PER_MS;
/// A home considers a client stalled once that has sent no ping for this long.
pub const SILENCE_TIMEOUT_NS: u64 = NS_PER_S;
/// For this long after its disconnection, a client may be restarting, and keeps its flows at that home.
pub const RECONNECTION_TIMEOUT_NS: u64 = 4 * NS_PER_S;
/// A receiver takes messages only this long after it sent a ping that was answered.
pub const LEASE_NS: u64 = 850 * NS_PER_MS;
/// Consecutive unanswered pings after which a receiver needs no lease at that home.
pub const UNREACHABLE_PING_COUNT: u8 = 3;

// The start of a session.

/// Ages are overestimated, so a message from just after a change of session looks older than the change.
/// A new session waits this much longer, and also for the age error of its routes.
pub const SESSION_MARGIN_NS: u64 = 20 * NS_PER_MS;
/// How long a new client waits for its second home after the first has answered.
pub const SECOND_HOME_TIMEOUT_NS: u64 = 500 * NS_PER_MS;
/// How long a new sender waits for a granted route that an ingress reports out of service. The planner can
/// learn that a link is in service before the ingress does.
pub const DEGRADED_START_TIMEOUT_NS: u64 = 25 * NS_PER_MS;
/// The same wait if the flow would otherwise start `down`.
pub const DOWN_START_TIMEOUT_NS: u64 = 500 * NS_PER_MS;
/// How long a new sender with a usable route waits for a home that is not ready.
pub const PARTIAL_START_TIMEOUT_NS: u64 = NS_PER_S;
/// How long a new sender waits for one home to pass its claim on to the other.
pub const FORWARDING_TIMEOUT_NS: u64 = 2 * NS_PER_S;
/// How long a new sender waits for any home to be ready.
pub const START_TIMEOUT_NS: u64 = 4 * NS_PER_S;
/// How long a move to a circuit with a shorter bound waits for an instant without unresolved messages.
/// The leader closes the old flow after 5 s.
pub const MOVE_TIMEOUT_NS: u64 = 3 * NS_PER_S;

// Between relays.

/// How long a query, a claim report or an advertisement waits for others that can share its message.
pub const BATCH_DELAY_NS: u64 = 5 * NS_PER_MS;
/// The interval of a home's queries, claim reports and checks of its advertisements. A home also
/// waits this long for the other one before it advertises its receiver.
pub const PEER_RETRY_INTERVAL_NS: u64 = 200 * NS_PER_MS;
/// A claim report without an acknowledgement is repeated after this time. A slower report of a rival
/// receiver is ignored, because its delay makes the rival look more recent.
pub const MAX_REPORT_DELAY_NS: u64 = NS_PER_S;
/// The interval at which a home repeats an unchanged advertisement.
pub const ADVERTISEMENT_INTERVAL_NS: u64 = 2 * NS_PER_S;
/// An ingress drops an advertisement that has not been repeated for this long.
pub const ADVERTISEMENT_LIFETIME_NS: u64 = 3 * ADVERTISEMENT_INTERVAL_NS;
/// How long after its request an ingress may name an egress for a sender that names none.
pub const EGRESS_LEASE_NS: u64 = 700 * NS_PER_MS;
/// How long the grantor of that lease sends to no other egress. The excess covers the drift of the clocks.
pub const EGRESS_RESTRICTION_NS: u64 = EGRESS_LEASE_NS + 20 * NS_PER_MS;
/// How long a changed request for such a lease waits for those of other flows.
pub const LEASE_REQUEST_DELAY_NS: u64 = NS_PER_MS;
/// The interval at which a home looks for changes of its live clients, and queries the other home about those.
pub const COMPARISON_INTERVAL_NS: u64 = 200 * NS_PER_MS;
/// A client counts as reaching only one home once that has held in two answers this far apart.
pub const MIN_DIFFERENCE_NS: u64 = 150 * NS_PER_MS;
/// The interval of the queries about such a client.
pub const DIFFERENCE_CHECK_INTERVAL_NS: u64 = 2 * NS_PER_S;

// A lease on an egress outlasts two lost renewals.
const _: () = assert!(3 * PEER_RETRY_INTERVAL_NS < EGRESS_LEASE_NS);
// A home that fails suspends no delivery: the receiver gives it up before its lease there ends.
const _: () = assert!(UNREACHABLE_PING_COUNT as u64 * RECEIVER_PING_INTERVAL_NS < LEASE_NS);
// A receiver that reaches one home is ready after one lease, and by then the senders can name that home.
const _: () = assert!(2 * PEER_RETRY_INTERVAL_NS + BATCH_DELAY_NS < LEASE_NS);
// A client with one late ping is not silent.
const _: () = assert!(2 * SENDER_PING_INTERVAL_NS <= SILENCE_TIMEOUT_NS);
// A new sender outwaits one repetition of a lost claim report.
const _: () = assert!(MAX_REPORT_DELAY_NS + 2 * PEER_RETRY_INTERVAL_NS < FORWARDING_TIMEOUT_NS);
// A new receiver that reaches one home gets the other home's report before it starts without one.
const _: () = assert!(2 * PEER_RETRY_INTERVAL_NS + BATCH_DELAY_NS < SECOND_HOME_TIMEOUT_NS);
