//! Sends one trip and receives it: `trip SENDER SENDER_SOCKET RECEIVER RECEIVER_SOCKET`.

use std::time::Duration;

use flatwire_client::{Client, ConnectOptions, FlowClass, FlowOptions};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [sender_name, sender_socket, receiver_name, receiver_socket] = arguments.as_slice() else {
        return Err("expected SENDER SENDER_SOCKET RECEIVER RECEIVER_SOCKET".into());
    };
    let receiver =
        Client::connect(ConnectOptions::new(receiver_name, [receiver_socket])?.enable_receiving())
            .await?;
    let sender = Client::connect(ConnectOptions::new(sender_name, [sender_socket])?).await?;

    let options = FlowOptions {
        deadline: Duration::from_millis(500),
        ..FlowOptions::new(FlowClass::Trip, [receiver_name])
    };
    let flow = sender.open_flow("example", options).await?;
    let pending = flow.send_tracked("OPEN")?;
    let message = tokio::time::timeout(Duration::from_secs(2), receiver.receive())
        .await?
        .ok_or("the receiver was fenced")?;
    println!(
        "received {} after at most {} µs",
        message.payload.escape_ascii(),
        message.age_ns / 1_000
    );
    println!("{}", pending.await?[0].as_str());
    sender.close_flow("example").await?;
    Ok(())
}
