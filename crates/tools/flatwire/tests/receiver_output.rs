//! A receiver confirms only what it has passed on, and one that polls misses nothing.

mod ring;

use std::io::{BufRead, BufReader, Read};
use std::process::Stdio;
use std::time::Duration;

use flatwire_client::{FlowOptions, FlowSender, Outcome};
use futures_util::FutureExt;
use ring::{Process, Ring, create_flow_options, open_flow, run_with_timeout};

fn start_receiver(ring: &Ring) -> Process {
    start_receiver_with_output(ring, Stdio::piped())
}

fn start_receiver_with_output(ring: &Ring, output: Stdio) -> Process {
    let mut command = ring.create_client_command(2, "receive --endpoint breaker --timeout-s 90");
    let mut process = Process(command.stdout(output).stderr(Stdio::piped()).spawn().unwrap());
    let line = BufReader::new(process.0.stderr.as_mut().unwrap()).lines().next().unwrap().unwrap();
    assert_eq!(line, "receiving as breaker");
    process
}

/// Returns `None` for a rejected message.
async fn send_message(flow: &FlowSender, size_bytes: usize) -> Option<Outcome> {
    flow.wait_for_capacity().await;
    tokio::task::yield_now().await;
    Some(flow.send_tracked(vec![b'x'; size_bytes]).ok()?.await.ok()?[0])
}

#[tokio::test]
async fn message_for_a_closed_pipe_is_not_confirmed() {
    let ring = Ring::start().await;
    let sender = ring.connect_sender("scada").await;
    let flow = open_flow(&sender, "trip", create_flow_options(&["breaker"])).await;
    for _ in 0..3 {
        let mut receiver = start_receiver(&ring);
        drop(receiver.0.stdout.take());
        run_with_timeout(async {
            while receiver.0.try_wait().unwrap().is_none() {
                assert_ne!(send_message(&flow, 4).await, Some(Outcome::Confirmed));
            }
        })
        .await;
        assert_eq!(receiver.0.wait().unwrap().code(), Some(141));
    }
}

#[tokio::test]
async fn message_for_a_full_pipe_is_neither_confirmed_nor_printed_later() {
    const MESSAGE_BYTES: usize = 4_000;
    let ring = Ring::start().await;
    let sender = ring.connect_sender("scada").await;
    let options = FlowOptions {
        max_message_bytes: MESSAGE_BYTES as u32,
        burst_messages: 1,
        peak_messages_per_second: 10.0,
        ..create_flow_options(&["breaker"])
    };
    let flow = open_flow(&sender, "trip", options).await;
    let mut receiver = start_receiver(&ring);
    let mut pipe = receiver.0.stdout.take().unwrap();
    let pipe_bytes = nix::fcntl::fcntl(&pipe, nix::fcntl::FcntlArg::F_SETPIPE_SZ(1)).unwrap();
    let capacity_count = pipe_bytes as usize / (MESSAGE_BYTES + 1);
    let mut confirmed_count = 0;
    for _ in 0..capacity_count + 2 {
        confirmed_count +=
            usize::from(send_message(&flow, MESSAGE_BYTES).await == Some(Outcome::Confirmed));
    }
    let reader = std::thread::spawn(move || pipe.read_to_end(&mut Vec::new()).unwrap());
    tokio::time::sleep(Duration::from_millis(300)).await;
    drop(receiver);
    let printed_count = reader.join().unwrap() / (MESSAGE_BYTES + 1);
    assert!(
        (confirmed_count..=capacity_count).contains(&printed_count),
        "{confirmed_count} confirmed, {printed_count} printed"
    );
}

#[tokio::test]
async fn receiver_exits_if_its_terminal_stalls_inside_a_line() {
    let ring = Ring::start().await;
    let sender = ring.connect_sender("scada").await;
    let options = FlowOptions {
        max_message_bytes: 16_384,
        burst_messages: 1,
        peak_messages_per_second: 2.0,
        ..create_flow_options(&["breaker"])
    };
    let flow = open_flow(&sender, "trip", options).await;
    let terminal = nix::pty::openpty(None, None).unwrap();
    let mut receiver = start_receiver_with_output(&ring, terminal.slave.into());
    run_with_timeout(async {
        while receiver.0.try_wait().unwrap().is_none() {
            send_message(&flow, 16_381).await;
        }
    })
    .await;
    assert_eq!(receiver.0.wait().unwrap().code(), Some(2));
}

#[tokio::test]
async fn receiver_that_polls_each_future_once_gets_a_burst() {
    let ring = Ring::start().await;
    let (sender, receiver) =
        (ring.connect_sender("scada").await, ring.connect_receiver("breaker").await);
    let options =
        FlowOptions { deadline: Duration::from_secs(4), ..create_flow_options(&["breaker"]) };
    let flow = open_flow(&sender, "trip", options).await;
    // Messages keep arriving faster than the polls, so the inbox is never empty.
    run_with_timeout(async {
        let mut received_count = 0;
        while received_count < 10 {
            for _ in 0..2 {
                flow.wait_for_capacity().await;
                let _ = flow.send(vec![0]);
            }
            tokio::time::sleep(Duration::from_millis(1)).await;
            received_count += usize::from(receiver.receive().now_or_never().flatten().is_some());
        }
    })
    .await;
}

#[tokio::test]
async fn each_poll_of_a_periodic_receiver_returns_a_waiting_message() {
    let ring = Ring::start().await;
    let (sender, receiver) =
        (ring.connect_sender("scada").await, ring.connect_receiver("breaker").await);
    let options =
        FlowOptions { deadline: Duration::from_secs(4), ..create_flow_options(&["breaker"]) };
    let flow = open_flow(&sender, "trip", options).await;
    run_with_timeout(async {
        let mut consecutive_count = 0;
        while consecutive_count < 3 {
            for _ in 0..2 {
                flow.wait_for_capacity().await;
                let _ = flow.send(vec![0]);
            }
            tokio::time::sleep(Duration::from_millis(1)).await;
            let is_received = receiver.receive().now_or_never().flatten().is_some();
            consecutive_count = if is_received { consecutive_count + 1 } else { 0 };
        }
    })
    .await;
}

#[tokio::test]
async fn flow_list_exits_141_for_a_closed_pipe() {
    let ring = Ring::start().await;
    open_flow(&ring.connect_sender("scada").await, "trip", create_flow_options(&["breaker"])).await;
    let (_, pipe) = std::io::pipe().unwrap();
    let status =
        ring.create_client_command(2, "flow list --endpoint breaker").stdout(pipe).status();
    assert_eq!(status.unwrap().code(), Some(141));
}
