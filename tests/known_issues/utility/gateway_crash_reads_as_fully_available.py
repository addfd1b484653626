"""A crash of the source's gateway that lasts up to about 2 s loses trips, and the report shows 100% and `complete`.

Promise (W.3, docs/services.md "Availability"): the report times a stopped gateway to 0.4 s on a trip flow, and
`complete` is `false` with a time without a gateway, or if the failures are a lower limit.

Trigger: the gateway at the publisher is killed and started again after 1 s, which is what the packaged unit does
(`Restart=always`, `RestartSec=1`). The publisher sends a new state every 100 ms meanwhile. The case has four
crashes, since the relay's check once a second happens to see about one in four.

Cause: crates/daemons/flatwire-relay/src/event_log/circuit_states.rs. `expire_reports` records `no_gateway` only once a
report is 1.5 to 2.5 s overdue (its `cutoff_ns` is the trips' outcome timeout). `handle_report` neither compares the
time since the previous report nor notices a new run of the gateway, so the earlier `healthy` covers the crash.
"""

import signal
import threading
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
)


def main(flatwire):
    grid = Grid(
        flatwire, [create_goose_row("line-7", "north", "center", 0x10)]
    ).start_grid()
    publisher, subscriber = Publisher("north", 0x10), Subscriber("center")
    grid.wait_for_healthy()
    time.sleep(2)
    results = [measure_crash(grid, publisher, subscriber) for _ in range(4)]
    wrong_texts = [text for is_right, text in results if not is_right]
    return (
        not wrong_texts,
        f"{len(wrong_texts)} of {len(results)} reports are wrong. {(wrong_texts or [results[0][1]])[0]}",
    )


def measure_crash(grid, publisher, subscriber):
    since, trips = format_now(), []

    def send_trips():
        for _ in range(40):
            trips.append(publisher.send_trip())
            time.sleep(0.1)

    sender = threading.Thread(target=send_trips)
    sender.start()
    time.sleep(1)
    if not IS_CONTROL:
        grid.stop_process("north-gateway", signal.SIGKILL)
        time.sleep(1)
        grid.start_gateway("north")
    sender.join()
    time.sleep(1)
    lost_count = sum((0x10, trip) not in subscriber.states for trip in trips)
    require(
        IS_CONTROL or lost_count >= 8,
        f"the crash to lose 8 or more trips, not {lost_count}",
    )
    [row] = grid.read_report(since)
    is_timed = abs(float(row["outage_s"]) - (0 if IS_CONTROL else 1.1)) <= 0.7
    is_counted = row["complete"] == "false" or int(row["failed_trips"]) >= lost_count
    text = (
        f"{lost_count} of {len(trips)} trips were lost; the report has available_percent {row['available_percent']}, "
        f"outage_s {row['outage_s']}, failed_trips {row['failed_trips']} and complete {row['complete']}"
    )
    print(text)
    return is_timed and is_counted, text


run_case(main)
