"""At the receiving gateway, `flatwire circuit test` exits 0 for a `faulted` circuit that has never carried a frame.

Promise (W.4, docs/services.md "Testing a circuit"; `--gateway` is "the active gateway at either end"): it exits with 1 on a loss or fault.

Trigger: at commissioning, the IED's gocbRef differs from the row's `control_block`, so no frame is selected. The sending gateway reports
`faulted`, and the test there exits 1. The test of the tutorial's step 4, at the receiving gateway, exits 0. In the control, the two agree.

Cause: a probe does not carry the sender's service fault, and the receiving gateway expects a control block only after its first frame
(crates/daemons/flatwire-gateway/src/supervision.rs:196; goose/publishers.rs, `PublisherMonitor::new`).
"""

import time

from case import IS_CONTROL
from substations import Grid, Publisher, Subscriber, create_goose_row, require, run_case


def main(flatwire):
    grid = Grid(
        flatwire, [create_goose_row("line-7", "north", "center", 0x10, max_time_ms=500)]
    ).start_grid()
    publisher = Publisher(
        "north", 0x10, reference=None if IS_CONTROL else "IED16PROT/LLN0$GO$Trip1"
    )
    subscriber = Subscriber("center")
    time.sleep(8)
    trip = publisher.send_trip()
    statuses = {
        site: grid.capture_cli(
            f"circuit test line-7 --gateway {grid.get_monitor_address(site)} --duration-s 3"
        ).returncode
        for site in grid.sites
    }
    has_arrived = (0x10, trip) in subscriber.states
    require(has_arrived == IS_CONTROL, "the trigger alone to lose the trip")
    return set(statuses.values()) == {
        0 if IS_CONTROL else 1
    }, f"the trip arrived: {has_arrived}; the tests at the gateways exited {statuses}"


run_case(main)
