//! The admission limit of a relay's processing time, on real processes.

mod ring;

use std::cell::Cell;
use std::time::{Duration, Instant};

use flatwire_client::{
    ConnectOptions, FlowClass, FlowOptions, FlowSender, OperationError, Outcome, Protection,
    Refusal,
};
use flatwire_model::MAX_SPEED_PERCENT;
use nix::sys::signal::Signal;
use ring::certificates::Certificates;
use ring::checks::wait_for_status;
use ring::updates::{count_skipped_slots, publish_change};
use ring::*;
use tokio::time::sleep;

/// The flow stays inside r0, so no link limits it.
fn create_local_options(peak_messages_per_second: f64) -> FlowOptions {
    FlowOptions {
        deadline: Duration::from_secs(2),
        max_message_bytes: 128,
        burst_messages: 1,
        peak_messages_per_second,
        protection: Protection::None,
        ..FlowOptions::new(FlowClass::Alarm, ["local"])
    }
}

/// Sends 100 messages on each flow at its peak rate, and counts those that are not confirmed.
async fn count_missed_messages(flows: &[FlowSender]) -> usize {
    let mut pending = Vec::new();
    for flow in flows.iter().cycle().take(100 * flows.len()) {
        flow.wait_for_capacity().await;
        pending.push(flow.send_tracked(vec![0; 128]));
    }
    let mut missed_count = pending.len();
    for message in pending.into_iter().flatten() {
        missed_count -= usize::from(message.await.is_ok_and(|all| all == [Outcome::Confirmed]));
    }
    missed_count
}

#[tokio::test]
async fn relay_with_a_cpu_quota_delivers_what_its_speed_admits_and_refuses_the_rest() {
    let certificates = Certificates::create(&["relay", "scada"]);
    let ring = certificates.start_ring().await;
    publish_change(&ring, |network| {
        network.relays[0].speed_percent = 6;
        network.add_endpoint("local", &[flatwire_model::RelayId(0)]).unwrap();
    })
    .await;
    let options = ConnectOptions::new("local", [ring.get_socket(0)]).unwrap();
    collect_deliveries(&connect_client(options.enable_receiving()).await);
    let channels = vec![certificates.create_channel("scada", "relay")];
    let sender = connect_client(ConnectOptions::from_channels("scada", channels)).await;
    let mut flows = Vec::new();
    let relay = retry_until_ok(async || {
        loop {
            assert!(flows.len() < 100, "the relay has no limit");
            match sender.open_flow(&flows.len().to_string(), create_local_options(100.0)).await {
                Err(OperationError::Refused(Refusal::RelayCapacity { relay })) => return Ok(relay),
                Err(error) => return Err(error),
                Ok(flow) => flows.push(flow),
            }
        }
    })
    .await;
    assert!(relay == "r0" && flows.len() >= 10);

    let client_stall_count = Cell::new(0);
    let enforce_quota = async {
        loop {
            for (signal, duration_ms) in [(Signal::SIGSTOP, 30), (Signal::SIGCONT, 20)] {
                ring.relays[0].as_ref().unwrap().send_signal(signal);
                let start = Instant::now();
                sleep(Duration::from_millis(duration_ms)).await;
                let has_stalled = start.elapsed() > Duration::from_millis(duration_ms + 50);
                client_stall_count.update(|count| count + u64::from(has_stalled));
            }
        }
    };
    let mut stall_count = 0;
    let send_rounds = retry_until_ok(async || {
        let missed_count = count_missed_messages(&flows).await;
        let previous_count = stall_count;
        stall_count = count_skipped_slots(&ring).await + client_stall_count.get();
        assert!(
            missed_count == 0 || stall_count > previous_count,
            "{missed_count} missed with no stall"
        );
        if missed_count == 0 { Ok(()) } else { Err(missed_count) }
    });
    tokio::select! {
        () = enforce_quota => {}
        () = send_rounds => {}
    }
}

#[tokio::test]
#[should_panic(expected = "known issue K15")]
async fn relay_that_is_slower_than_stated_refuses_what_it_cannot_carry() {
    let mut network = create_network();
    network.relays[0].speed_percent = MAX_SPEED_PERCENT;
    network.add_endpoint("local", &[flatwire_model::RelayId(0)]).unwrap();
    let ring = Ring::start_with(network, |_, _| {}).await;
    wait_for_status(&ring, 0, &["host speed"]).await;
    let sender = ring.connect_sender("scada").await;
    for name in (0..100).map(|index| index.to_string()) {
        let is_refused = retry_until_ok(async || {
            match sender.reserve_flow(&name, create_local_options(20_000.0)).await {
                Err(OperationError::Refused(Refusal::RelayCapacity { .. })) => Ok(true),
                result => result.map(|_| false),
            }
        });
        if is_refused.await {
            return;
        }
    }
    panic!("known issue K15: r0 has admitted 2 million messages a second");
}
