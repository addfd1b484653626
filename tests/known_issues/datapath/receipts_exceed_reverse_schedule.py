"""DEL11, DEL13, B4: with no fault, a storm of admitted alarms delays no outcome, and a delivered trip is `confirmed`.

400 admitted alarm flows send 8 messages a second each from a to b, beside one trip flow. The direction b>a carries no flow
and has one cell of 512 bytes every 32 ms. With --control it has one every 4 ms.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from overlay import (
    IS_CONTROL,
    Overlay,
    Receiver,
    count_outcomes,
    run_case,
    send_message,
)

FLOW_COUNT, ROUND_COUNT, INTERVAL_S = 400, 64, 0.125


def main(binary):
    overlay = Overlay(
        binary,
        ["a-b"],
        {"meter": "a", "protection": "a", "center": "b", "breaker": "b"},
        ["a"],
        schedule=(1400, 2000, 2),
        schedules={"b-a": (512, 4000 if IS_CONTROL else 32000, 1)},
    ).start_all()
    center, breaker = Receiver(overlay, "center"), Receiver(overlay, "breaker")
    meter, protection = (
        overlay.connect_client("meter"),
        overlay.connect_client("protection"),
    )
    options = {
        "max_message_bytes": 40,
        "burst_messages": 2,
        "peak_messages_per_second": 10,
        "protection": "none",
    }
    trip_flow = protection.open_flow(
        "trip", ["breaker"], flow_class="trip", deadline_ms=200, **options
    )
    open_alarm = lambda index: meter.open_flow(
        f"alarm-{index}", ["center"], flow_class="alarm", deadline_ms=500, **options
    )
    alarm_flows = list(ThreadPoolExecutor(32).map(open_alarm, range(FLOW_COUNT)))
    time.sleep(2)
    start_time, alarms, trips = time.monotonic(), [], []
    for index in range(ROUND_COUNT):
        time.sleep(max(0, start_time + index * INTERVAL_S - time.monotonic()))
        trips.append(send_message(trip_flow, index, 40))
        alarms += [send_message(flow, index, 40) for flow in alarm_flows]
    trip_outcomes, alarm_outcomes = count_outcomes(trips), count_outcomes(alarms)
    return (
        "unconfirmed" not in trip_outcomes | alarm_outcomes,
        (
            f"{len(breaker.indices['trip'])} trips delivered: {trip_outcomes}; "
            f"{sum(map(len, center.indices.values()))} alarms delivered: {alarm_outcomes}"
        ),
    )


run_case(main)
