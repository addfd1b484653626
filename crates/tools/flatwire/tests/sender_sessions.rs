//! The lifetime of a sender session under cancelled and concurrent opens, on real processes.

mod ring;

use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use flatwire_client::{Client, EndpointEvent, FlowId};
use ring::{
    Ring, collect_deliveries, create_flow_options, open_flow, retry_until_ok, run_with_timeout,
    send_until_confirmed,
};

/// Polls `future` once, which submits its operation.
fn start_operation<F: Future>(future: F) -> Pin<Box<F>> {
    let mut future = Box::pin(future);
    assert!(matches!(future.as_mut().poll(&mut Context::from_waker(Waker::noop())), Poll::Pending));
    future
}

async fn wait_for_ended_flow(client: &Client) -> FlowId {
    loop {
        let event = run_with_timeout(client.next_event()).await;
        if let EndpointEvent::FlowEnded { flow, .. } = event.unwrap() {
            return flow;
        }
    }
}

#[tokio::test]
async fn cancelled_open_leaves_no_sender_session() {
    let ring = Ring::start().await;
    let [first, second] = [ring.connect_sender("scada").await, ring.connect_sender("scada").await];
    let options = create_flow_options(&["breaker"]);
    let names = ["cancelled-before-result", "cancelled-after-result", "retained"];
    for name in names {
        retry_until_ok(async || first.reserve_flow(name, options.clone()).await).await;
    }
    drop(start_operation(first.attach_flow(names[0])));
    let completed = start_operation(first.attach_flow(names[1]));
    let retained = open_flow(&first, names[2], options.clone()).await;
    drop(completed);

    // Only a session that `first` still holds is reported as fenced.
    for name in names {
        open_flow(&second, name, options.clone()).await;
    }
    assert_eq!(wait_for_ended_flow(&first).await, retained.get_info().flow);
}

#[tokio::test]
async fn dropping_the_last_sender_does_not_end_a_concurrent_open() {
    let ring = Ring::start().await;
    collect_deliveries(&ring.connect_receiver("breaker").await);
    let [first, second] = [ring.connect_sender("scada").await, ring.connect_sender("scada").await];
    let options = create_flow_options(&["breaker"]);

    // The open has its result, but its future has not been polled since.
    let original = open_flow(&first, "trip", options.clone()).await;
    let reopening = start_operation(first.attach_flow("trip"));
    drop(first.attach_flow("trip").await.unwrap());
    drop(original);
    let reopened = reopening.await.unwrap();
    assert!(reopened.get_state().is_some(), "the session was released");

    // The open waits for the messages of `second` to drain when the fenced sender is dropped.
    let replacement = open_flow(&second, "trip", options).await;
    wait_for_ended_flow(&first).await;
    replacement.send("in flight").unwrap();
    let reopening = start_operation(first.attach_flow("trip"));
    wait_for_ended_flow(&second).await;
    drop(reopened);
    send_until_confirmed(&reopening.await.unwrap()).await;
}
