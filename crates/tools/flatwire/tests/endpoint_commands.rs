//! `flatwire flow`, `send`, `receive`, `status` and `relay` as a user runs them.

mod ring;

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use flatwire_client::EndpointEvent;
use ring::{
    CommandResult, Process, Ring, connect_client, create_command, retry_until_ok, run_command,
};
use serde_json::Value;

/// Runs a command at `r0` until it exits with `exit_code` and prints `expected_text`.
async fn expect_result(
    ring: &Ring,
    arguments: &str,
    exit_code: i32,
    expected_text: &str,
) -> CommandResult {
    retry_until_ok(async || {
        let result = run_command(&mut ring.create_client_command(0, arguments), "OPEN 7\nOPEN 7\n");
        let has_text =
            result.stdout.contains(expected_text) || result.stderr.contains(expected_text);
        if result.exit_code == exit_code && has_text {
            Ok(result)
        } else {
            Err((arguments, result))
        }
    })
    .await
}

#[tokio::test]
async fn flow_is_opened_used_listed_and_closed() {
    let ring = Ring::start().await;
    let open = "flow open trip-7 --endpoint scada --to breaker --class trip --deadline-ms 1000";
    let grant = expect_result(&ring, open, 0, "route to breaker: r0>r1>r2").await;
    assert!(grant.stdout.contains("route to breaker: r0>r3>r2"), "{grant:?}");
    expect_result(&ring, open, 0, grant.stdout.lines().next().unwrap()).await;
    expect_result(&ring, &format!("{open} --burst-messages 4"), 1, "another specification").await;
    expect_result(&ring, "send trip-7 unread --endpoint scada", 1, "to breaker: not_delivered")
        .await;

    let mut command =
        ring.create_client_command(2, "receive --endpoint breaker --json --timeout-s 90");
    let mut receiver =
        Process(command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap());
    expect_result(&ring, "send trip-7 --endpoint scada", 0, "message 1 to breaker: confirmed")
        .await;
    let line = BufReader::new(receiver.0.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
    let delivery: Value = serde_json::from_str(&line).unwrap();
    assert_eq!(
        [&delivery["source"], &delivery["flow"], &delivery["text"]],
        ["scada", "trip-7", "OPEN 7"]
    );
    expect_result(
        &ring,
        &format!("send trip-7 {} --endpoint scada", "x".repeat(251)),
        1,
        "max_message_bytes",
    )
    .await;

    expect_result(&ring, "flow list", 0, "scada   trip-7").await;
    let flows = expect_result(&ring, "flow list --endpoint scada --json", 0, "").await;
    assert_eq!(serde_json::from_str::<Value>(&flows.stdout).unwrap()[0]["spec"]["class"], "trip");
    expect_result(&ring, "status", 0, "1 outgoing").await;
    let status = expect_result(&ring, "status r2 --json", 0, r#""role":"leader""#).await;
    assert_eq!(
        serde_json::from_str::<Value>(&status.stdout).unwrap()["relay"]["edge"]["egress_flow_count"],
        1
    );

    expect_result(&ring, "flow close trip-7 --endpoint scada", 0, "flow trip-7").await;
    expect_result(&ring, "flow list --json", 0, "[]").await;
    expect_result(&ring, "send trip-7 late --endpoint scada", 2, "no open flow").await;
}

#[tokio::test]
async fn status_names_no_dead_leader() {
    let mut ring = Ring::start().await;
    ring.planners.clear();
    let status = expect_result(&ring, "status --json", 1, r#""role":"unreachable""#).await;
    let status = serde_json::from_str::<Value>(&status.stdout).unwrap();
    assert_eq!(status["relay"].get("leader"), Some(&Value::Null));
}

#[tokio::test]
async fn bad_input_gets_a_message_that_names_its_cause() {
    let ring = Ring::start().await;
    let open = "flow open bad --endpoint scada --class trip --to";
    let cases = [
        (format!("{open} breaker --deadline-ms 1"), 1, "least feasible deadline"),
        (format!("{open} breaker --deadline-ms NaN"), 2, "--deadline-ms"),
        (format!("{open} unknown"), 1, r#"unknown endpoint "unknown""#),
        (format!("{open} breaker --max-message-bytes 4000000000"), 1, "max_message_bytes"),
        (format!("{open} breaker --burst-messages 0"), 1, "burst_messages"),
        (format!("{open} breaker --peak-messages-per-second 0"), 1, "must be positive"),
        (
            format!("{open} breaker --deadline-ms 1000 --peak-messages-per-second 1e-11"),
            1,
            "peak_messages_per_second must exceed",
        ),
        (
            format!("{open} breaker --deadline-ms 1000 --peak-messages-per-second 90000"),
            1,
            "link r",
        ),
        ("receive --endpoint unknown".into(), 2, "unknown"),
        ("receive --endpoint breaker".into(), 2, "home relay"),
        ("status unknown".into(), 2, r#"unknown relay "unknown""#),
        (
            format!("status --relay {}/absent", ring.directory.path().display()),
            2,
            "absent is unreachable",
        ),
    ];
    for (arguments, exit_code, expected_text) in cases {
        expect_result(&ring, &arguments, exit_code, expected_text).await;
    }
    let second_relay = run_command(
        create_command().args(["relay", "--config"]).arg(&ring.deployment.relays[0].config_file),
        "",
    );
    assert!(
        second_relay.exit_code == 2 && second_relay.stderr.contains("another relay"),
        "{second_relay:?}"
    );
    expect_result(&ring, "flow list --json", 0, "[]").await;
}

#[tokio::test]
async fn send_and_receive_displace_a_protected_client_only_with_force() {
    let ring = Ring::start().await;
    let open = "flow open trip --endpoint scada --to breaker --class trip --deadline-ms 1000";
    expect_result(&ring, open, 0, "route to breaker").await;
    let connect = async |endpoint| {
        let options = ring.create_connect_options(endpoint);
        connect_client(options.enable_receiving().protect_senders()).await
    };
    let (scada, breaker) = (connect("scada").await, connect("breaker").await);
    let sender = scada.attach_flow("trip").await.unwrap();
    let run_receive =
        |arguments: &str| run_command(&mut ring.create_client_command(2, arguments), "");

    // After a stall, the protected client may be reconnecting.
    retry_until_ok(async || {
        let result = run_receive("receive --endpoint breaker --count 0");
        if result.exit_code == 2 && result.stderr.contains("--force") {
            Ok(())
        } else {
            Err(result)
        }
    })
    .await;
    expect_result(&ring, "send trip OPEN --endpoint scada", 2, "running gateway").await;
    assert!(sender.get_state().is_some());

    expect_result(&ring, "send trip OPEN --endpoint scada --force", 1, "message 0 to breaker")
        .await;
    while !matches!(scada.next_event().await.unwrap(), EndpointEvent::FlowEnded { .. }) {}
    assert_eq!(run_receive("receive --endpoint breaker --count 0 --force").exit_code, 0);
    assert!(breaker.receive().await.is_none());
}
