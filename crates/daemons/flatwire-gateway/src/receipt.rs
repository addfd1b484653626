//! The outcomes of messages, which can be known only after the gateway has taken them.

use flatwire_client::Delivery;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout_at};

/// The result of passing a peer's message to the LAN.
pub(crate) enum Injection {
    /// Whether the message was passed on.
    Complete(bool),
    /// The message is confirmed if `acknowledgement` completes by `deadline`, and else unconfirmed.
    Pending { acknowledgement: oneshot::Receiver<()>, deadline: Instant },
}

/// Passes the outcomes of `injections` to `acknowledge` in their order, because a relay's receipts
/// are booked for runs of consecutive messages.
pub(crate) async fn report_outcomes(
    mut injections: mpsc::UnboundedReceiver<(Delivery, Injection)>,
    acknowledge: impl Fn(&Delivery, bool),
) {
    while let Some((delivery, injection)) = injections.recv().await {
        match injection {
            Injection::Complete(is_delivered) => acknowledge(&delivery, is_delivered),
            Injection::Pending { acknowledgement, deadline } => {
                if let Ok(Ok(())) = timeout_at(deadline, acknowledgement).await {
                    acknowledge(&delivery, true);
                }
            }
        }
    }
}
