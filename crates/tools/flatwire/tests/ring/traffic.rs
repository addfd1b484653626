//! A protected trip flow that runs during a test.
//!
//! With `FLATWIRE_TEST_QUIET_HOST` set, its history must also have no rejected or unconfirmed message,
//! which a host stall can violate.

use std::time::Duration;

use flatwire_client::{Client, Delivery, FlowSender, Outcome};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use super::{Ring, collect_deliveries, create_flow_options, open_flow, send_until_confirmed};

/// A message every 10 ms from `scada` at r0 to `breaker` at r2, through r1 and r3.
pub(crate) struct Traffic {
    _sender: Client,
    receiver: Client,
    pub flow: FlowSender,
    deliveries: JoinHandle<Vec<Delivery>>,
    stop: oneshot::Sender<()>,
    /// For each offered message, its sequence number if it was confirmed.
    outcomes: JoinHandle<Vec<Option<u64>>>,
}

impl Traffic {
    pub(crate) async fn start(ring: &Ring) -> Self {
        let (sender, receiver) =
            (ring.connect_sender("scada").await, ring.connect_receiver("breaker").await);
        let deliveries = collect_deliveries(&receiver);
        let flow = open_flow(&sender, "trip", create_flow_options(&["breaker"])).await;
        send_until_confirmed(&flow).await;
        let (stop, mut stopped) = oneshot::channel();
        let sending_flow = flow.clone();
        let outcomes = tokio::spawn(async move {
            let mut outcomes = Vec::new();
            while tokio::time::timeout(Duration::from_millis(10), &mut stopped).await.is_err() {
                let pending = sending_flow.send_tracked("trip");
                outcomes.push(async {
                    let pending = pending.ok()?;
                    let sequence = pending.sequence;
                    (pending.await.ok()? == [Outcome::Confirmed]).then_some(sequence)
                });
            }
            futures_util::future::join_all(outcomes).await
        });
        Self { _sender: sender, receiver, flow, deliveries, stop, outcomes }
    }

    /// Checks that the flow still works, and that each confirmed message arrived once and in order.
    pub(crate) async fn check_history(self) {
        send_until_confirmed(&self.flow).await;
        drop(self.stop);
        let outcomes = self.outcomes.await.unwrap();
        self.receiver.close().await;
        let delivered: Vec<u64> =
            self.deliveries.await.unwrap().iter().map(|delivery| delivery.sequence).collect();
        assert!(delivered.is_sorted_by(|a, b| a < b));
        assert!(outcomes.iter().flatten().all(|sequence| delivered.contains(sequence)));
        let missed_count = outcomes.iter().filter(|outcome| outcome.is_none()).count();
        println!("{missed_count} of {} trips missed", outcomes.len());
        assert!(missed_count == 0 || std::env::var_os("FLATWIRE_TEST_QUIET_HOST").is_none());
    }
}
