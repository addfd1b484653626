//! An egress whose clock stands still, as in a paused virtual machine, while its receiver runs.

use flatwire_model::NS_PER_MS;

use crate::harness::*;

#[test]
fn record_that_the_pacer_passed_on_before_the_pause_is_not_delivered() {
    // The receiver reconnects after the longer pause.
    for pause_ms in [1_000, 6_000] {
        let mut harness = Harness::start(build_single_homed_grant());
        harness.conditions.as_flattened_mut().iter_mut().for_each(|link| link.loss_percent = 100);
        harness.send(SENDER, "stale").unwrap();
        harness.run_ms(2);
        let record = harness.records.pop().unwrap();
        let egress = *record.relays.last().unwrap();
        harness.pause_relay(egress, pause_ms);
        harness.relays[egress].offset_ns -= pause_ms * NS_PER_MS;
        harness.run_ms(pause_ms);
        if pause_ms > 4_000 {
            harness.disconnect(RECEIVER, 0);
            harness.reconnect(RECEIVER, 0);
        }
        // On the clock of the egress, the record is from just before the pause.
        let origin_ns = harness.now_ns - 2 * NS_PER_MS;
        harness.queue_input(egress, 10, RelayInput::Record { origin_ns, body: record.body });
        harness.run_ms(1_000);

        harness.conditions.as_flattened_mut().iter_mut().for_each(|link| link.loss_percent = 0);
        harness.send(SENDER, "fresh").unwrap();
        harness.run_ms(50);
        assert_eq!(harness.get_payloads(RECEIVER), ["fresh"], "pause_ms = {pause_ms}");
    }
}
