//! A plain gRPC receiver chooses its own ping interval.

use flatwire_edge::ConnectionId;
use flatwire_flow::api::{ClientRequest, PROTOCOL_VERSION, SessionRank};

use crate::harness::*;

#[test]
fn receiver_is_missing_only_once_it_is_silent_for_twice_its_own_interval() {
    const HOME: usize = 3;
    for interval_ms in [250, 3_000] {
        let mut harness = Harness::start(build_dual_homed_grant());
        harness.crash_client(RECEIVER);
        harness.isolate_relay(2);
        let send_request = |harness: &mut Harness, request| {
            harness.queue_input(HOME, 0, RelayInput::Request(ConnectionId(u64::MAX), request));
        };
        let attach = ClientRequest::Attach {
            protocol_version: PROTOCOL_VERSION,
            endpoint: "dual_sink".into(),
            client_ns: 0,
            confirms_pauses: false,
            is_gateway: false,
        };
        let rank = SessionRank {
            generation: 1 << 40,
            session: 1,
            started_ns: i64::MAX,
            kind: Default::default(),
        };
        send_request(&mut harness, attach);
        send_request(&mut harness, ClientRequest::Subscribe { rank });
        let is_missing =
            |harness: &Harness| !harness.relays[HOME].differences.missing_receivers.is_empty();
        for time_ms in (0..12_000).step_by(50) {
            if time_ms % interval_ms == 0 {
                send_request(&mut harness, ClientRequest::Ping { client_ns: 0 });
            }
            harness.run_ms(50);
            assert!(!is_missing(&harness), "interval_ms = {interval_ms}, time_ms = {time_ms}");
        }
        harness.run_ms(interval_ms + 2_000);
        assert!(is_missing(&harness), "interval_ms = {interval_ms}");
    }
}
