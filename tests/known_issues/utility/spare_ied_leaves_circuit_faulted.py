"""After an IED is replaced by its spare, a working circuit stays `faulted` and its alarms are never cleared.

Promise (docs/services.md, columns `group`, `app_id`, `control_block`): "The destination MAC address and, optionally, the
APPID and gocbRef. A spare IED needs no change". Also W.2, W.3 and M.4.

Trigger: a row selects its control block by `group` and `app_id`, without the optional `control_block`. The IED is
switched off, and 3 s later a spare with the same configuration and another MAC address takes its place. Its trips
arrive, but `circuit_outage` and `device_silent` stay raised, and the report counts the circuit as unavailable until the
gateway restarts. The control states `control_block`.

Cause: crates/daemons/flatwire-gateway/src/goose/publishers.rs:70 and 77. A control block's identity includes the source
address, and only with `has_one_block` does a new source end the expectation of the old one, although the group, APPID
and gocbRef of the frames are equal.
"""

import time

from case import IS_CONTROL
from substations import (
    Grid,
    Publisher,
    Subscriber,
    create_goose_row,
    format_now,
    require,
    run_case,
    wait_until,
)


def main(flatwire):
    row = create_goose_row("line-7", "north", "center", 0x10)
    grid = Grid(
        flatwire, [row if IS_CONTROL else {**row, "control_block": ""}]
    ).start_grid()
    publisher, subscriber = Publisher("north", 0x10), Subscriber("center")
    grid.wait_for_healthy()
    receiver = grid.start_console()
    receiver.print_event("the IED is switched off")
    publisher.is_running = False
    require(
        wait_until(lambda: receiver.list_actions(kind="circuit_outage")),
        "circuit_outage to be raised",
    )
    time.sleep(3)
    receiver.print_event("the spare starts")
    spare = Publisher("north", 0x10, unit_number=1)
    time.sleep(20)
    since, trips = format_now(), []
    for _ in range(20):
        trips.append(spare.send_trip())
        time.sleep(0.5)
    require(
        all((0x10, trip) in subscriber.states for trip in trips),
        "every trip of the spare to arrive",
    )
    [report] = grid.read_report(since)
    alarms = sorted(
        f"{alarm['kind']} of {alarm['source']}" for alarm in grid.fetch_json("alarms")
    )
    return report["outages"] == "0" and not alarms, (
        f"from 20 to 30 s after the spare started, all {len(trips)} trips arrived; "
        f"available_percent is {report['available_percent']}, and the alarms are {alarms}"
    )


run_case(main)
