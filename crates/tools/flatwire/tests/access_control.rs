//! Authentication, policy, revocation and the event log, on real processes.

mod ring;

use flatwire_client::{
    ConnectError, ConnectOptions, EndpointEvent, OperationError, Refusal, RelayChannel,
};
use flatwire_config::{KeyKind, SecretKey, SignedNetwork};
use flatwire_model::{FlowRule, NamePattern, Network, Principal, Role, UnixAccount};
use flatwire_relay::ManagementClient;
use flatwire_relay::event_log::{EventKind, EventRow};
use ring::certificates::{Certificates, create_principal, expect_connect_error};
use ring::{
    Ring, collect_deliveries, connect_client, create_flow_options, create_network, open_flow,
    retry_until_ok, run_command, run_with_timeout, send_until_confirmed,
};

/// Waits until `flatwire events ARGUMENTS --json` at `r0` prints a row that matches.
async fn wait_for_event(
    ring: &Ring,
    arguments: &str,
    is_match: impl Fn(&EventRow) -> bool,
) -> EventRow {
    retry_until_ok(async || {
        let result = run_command(
            &mut ring.create_client_command(0, &format!("events {arguments} --json")),
            "",
        );
        let row =
            result.stdout.lines().map(|line| serde_json::from_str(line).unwrap()).find(&is_match);
        row.ok_or(result)
    })
    .await
}

#[tokio::test]
async fn certificate_grants_only_its_permissions_until_it_is_revoked() {
    let certificates = Certificates::create(&["relay", "scada", "unlisted"]);
    let ring = certificates.start_ring().await;
    let channel = certificates.create_channel("scada", "relay");
    expect_connect_error(
        "scada",
        certificates.create_channel("unlisted", "relay"),
        "not in the network's policy",
    )
    .await;
    expect_connect_error(
        "scada",
        certificates.create_channel("scada", "unlisted"),
        "invalid peer certificate",
    )
    .await;
    expect_connect_error("dual-source", channel.clone(), "may not attach").await;

    collect_deliveries(&ring.connect_receiver("breaker").await);
    let sender =
        connect_client(ConnectOptions::from_channels("scada", vec![channel.clone()])).await;
    let flow = open_flow(&sender, "trip", create_flow_options(&["breaker"])).await;
    send_until_confirmed(&flow).await;

    let (_idle_requests, mut idle_events) = channel.open_stream().await.unwrap();
    let mut next = Network::clone(ring.deployment.network.get_network());
    next.version += 1;
    next.policy.credentials.clear();
    let next = SignedNetwork::sign(
        &next,
        &SecretKey::read(&ring.deployment.authority_key_file, KeyKind::Authority).unwrap(),
    )
    .unwrap();
    let observer = ManagementClient::new(channel);
    retry_until_ok(async || match observer.publish_network(&next, false).await.unwrap_err() {
        ConnectError::Refused { cause, .. } if cause.contains("operator role") => Ok(()),
        error => Err(error),
    })
    .await;
    retry_until_ok(async || ring.create_management_client(0).publish_network(&next, false).await)
        .await;
    wait_for_event(&ring, "changes", |row| {
        row.event == EventKind::NetworkApplied && row.network_version == 2
    })
    .await;
    wait_for_event(&ring, "changes", |row| {
        row.event == EventKind::OperatorCommand && row.detail.starts_with("publish by \"uid ")
    })
    .await;
    assert_ne!(flow.send_and_wait("revoked").await, Ok(vec![flatwire_client::Outcome::Confirmed]));
    assert!(observer.get_status().await.is_err());
    let is_down = |event| {
        matches!(
            event,
            Some(EndpointEvent::FlowState { state: flatwire_client::FlowState::Down, .. })
        )
    };
    run_with_timeout(async { while !is_down(sender.next_event().await) {} }).await;
    // A stream that has not attached yet ends only with its connection.
    assert!(run_with_timeout(idle_events.receive_batch()).await.is_err());
}

/// Each relay's `relay.toml` keeps the account, as in the files that release 0.8.0 wrote.
#[tokio::test]
async fn version_adds_and_removes_the_permissions_of_an_account() {
    let account = nix::unistd::User::from_uid(nix::unistd::Uid::effective()).unwrap();
    let account = account.map_or(nix::unistd::Uid::effective().to_string(), |user| user.name);
    let operator = Principal { role: Role::Operator, ..create_principal(&account, "scada") };
    let ring = Ring::start_with(create_network(), |_, config| {
        config.api.unix_users = vec![operator.clone()]
    })
    .await;
    let sender = ring.connect_sender("scada").await;

    let mut next = Network::clone(ring.deployment.network.get_network());
    next.version += 1;
    let create_account =
        |relay, principal| UnixAccount { relays: vec![NamePattern::new(relay)], principal };
    next.unix_accounts = Some(vec![
        create_account("r0", create_principal(&account, "dual-source")),
        create_account("r1", operator.clone()),
    ]);
    let key = SecretKey::read(&ring.deployment.authority_key_file, KeyKind::Authority).unwrap();
    let next = SignedNetwork::sign(&next, &key).unwrap();
    retry_until_ok(async || ring.create_management_client(1).publish_network(&next, false).await)
        .await;
    retry_until_ok(async || if sender.is_attached() { Err("still attached") } else { Ok(()) })
        .await;
    let channel = RelayChannel::new(ring.get_socket(0)).unwrap();
    expect_connect_error("scada", channel.clone(), "may not attach").await;
    let result = ring.create_management_client(0).publish_network(&next, false).await;
    assert!(result.unwrap_err().to_string().contains("operator role"));
    connect_client(ConnectOptions::from_channels("dual-source", vec![channel])).await;
}

#[tokio::test]
async fn account_and_policy_limit_what_an_endpoint_opens() {
    let mut network = create_network();
    network.policy.rules = vec![FlowRule {
        destinations: vec![NamePattern::new("break*")],
        max_flows: Some(1),
        ..FlowRule::allow_all()
    }];
    let account = nix::unistd::Uid::effective().to_string();
    let ring = Ring::start_with(network, |_, config| {
        config.api.unix_users = vec![create_principal(&account, "scada")]
    })
    .await;
    expect_connect_error(
        "dual-source",
        RelayChannel::new(ring.get_socket(0)).unwrap(),
        "may not attach",
    )
    .await;
    let sender = ring.connect_sender("scada").await;
    open_flow(&sender, "first", create_flow_options(&["breaker"])).await;
    for (destination, expected_text) in [("meter", "no rule"), ("breaker", "max_flows = 1")] {
        retry_until_ok(async || {
            match sender
                .reserve_flow("=second", create_flow_options(&[destination]))
                .await
                .unwrap_err()
            {
                OperationError::Refused(Refusal::Policy(cause))
                    if cause.contains(expected_text) =>
                {
                    Ok(())
                }
                error => Err(error),
            }
        })
        .await;
    }
    wait_for_event(&ring, "admissions", |row| row.event == EventKind::Refused).await;
    let export =
        run_command(&mut ring.create_client_command(0, "events admissions --timeout-s 90"), "");
    assert!(
        export.stdout.contains(",installed,scada,first,")
            && export.stdout.contains(",refused,scada,'=second,"),
        "{export:?}"
    );
    retry_until_ok(async || sender.close_flow("first").await).await;
    open_flow(&sender, "third", create_flow_options(&["breaker"])).await;
}

#[tokio::test]
async fn record_shows_after_a_crash_that_a_trip_arrived_on_time() {
    let mut ring = Ring::start().await;
    collect_deliveries(&ring.connect_receiver("breaker").await);
    let flow =
        open_flow(&ring.connect_sender("scada").await, "trip-7", create_flow_options(&["breaker"]))
            .await;
    let sequence = Some(send_until_confirmed(&flow).await);
    wait_for_event(&ring, "trips", |row| {
        row.event == EventKind::Confirmed && row.sequence == sequence
    })
    .await;
    let is_delivery =
        |row: &EventRow| row.event == EventKind::Delivered && row.sequence == sequence;
    let delivery =
        wait_for_event(&ring, "trips r2 --flow trip-7 --since 2000-01-01T00:00Z", is_delivery)
            .await;
    assert!(delivery.age_us.is_some() && delivery.age_us <= delivery.bound_us, "{delivery:?}");
    assert_eq!(
        [delivery.source.as_deref(), delivery.destination.as_deref()],
        [Some("scada"), Some("breaker")]
    );
    ring.relays[2] = None;
    let arguments = format!(
        "trips --state-directory {}",
        ring.deployment.relays[2].config.node.state_directory.display()
    );
    assert_eq!(wait_for_event(&ring, &arguments, is_delivery).await, delivery);
}
