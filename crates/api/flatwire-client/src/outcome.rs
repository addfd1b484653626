//! Awaiting the outcomes of one message.

use std::pin::Pin;
use std::task::{Context, Poll};

use flatwire_flow::Outcome;
use flatwire_flow::api::Rejection;
use flatwire_model::MAX_DESTINATION_COUNT;
use tokio::sync::oneshot;

/// One outcome for each destination, in the order of the flow's specification, or the reason why
/// the ingress rejected the message.
pub type MessageResult = Result<Vec<Outcome>, Rejection>;

/// Resolves to the result of a message, at most 1 s after the flow's bound.
#[derive(Debug)]
#[must_use = "the outcome is reported nowhere else"]
pub struct PendingMessage {
    /// The number with which the receiver gets the message.
    pub sequence: u64,
    destination_count: usize,
    receiver: oneshot::Receiver<MessageResult>,
}

impl Future for PendingMessage {
    type Output = MessageResult;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<MessageResult> {
        // The collector is dropped without a result only when the client is closed.
        Pin::new(&mut self.receiver).poll(context).map(|result| {
            result.unwrap_or_else(|_| Ok(vec![Outcome::Unconfirmed; self.destination_count]))
        })
    }
}

/// Collects the events of one message for its [`PendingMessage`].
pub(crate) struct OutcomeCollector {
    outcomes: [Option<Outcome>; MAX_DESTINATION_COUNT],
    destination_count: usize,
    sender: oneshot::Sender<MessageResult>,
}

impl OutcomeCollector {
    pub(crate) fn new(sequence: u64, destination_count: usize) -> (Self, PendingMessage) {
        let (sender, receiver) = oneshot::channel();
        let collector = Self { outcomes: Default::default(), destination_count, sender };
        (collector, PendingMessage { sequence, destination_count, receiver })
    }

    /// Returns the collector while a destination still has no outcome.
    pub(crate) fn record_outcome(mut self, leg_index: usize, outcome: Outcome) -> Option<Self> {
        self.outcomes[leg_index] = Some(outcome);
        let Some(outcomes) = self.outcomes[..self.destination_count].iter().copied().collect()
        else {
            return Some(self);
        };
        let _ = self.sender.send(Ok(outcomes));
        None
    }

    pub(crate) fn record_rejection(self, rejection: Rejection) {
        let _ = self.sender.send(Err(rejection));
    }
}
