"""An idle leader refuses many setups as overloaded if their home relay is a round trip of 500 ms away.

Promise (A.1, A.8, B.8): a flow that fits is granted, and only an overloaded leader refuses for overload. This is one way to get the
refusals of known issue X1 on one machine.

Trigger: relay a is four links of 65 ms away from the planners. Its endpoint opens 400 telemetry flows a second for 10 s, and
then as many alarm flows, which are exempt from the test and show that the capacity exists.
  --control  The links take 40 ms.

Cause: `Outbox::is_congested` (flatwire-planner/src/leader/outbox.rs:194) takes 128 unanswered instructions, the oldest for 500 ms,
for a queue. It does not subtract the path's round trip, so it holds at any rate above about 250 instructions a second.
"""

import collections
import time

import flatwire
from case import IS_CONTROL, start_thread
from mesh import create_spec, run_case

LATENCY_MS, RATE, DURATION_S, THREAD_COUNT = 40 if IS_CONTROL else 65, 400, 10, 600
LONG_LINKS = [("m1", "t1"), ("m2", "m1"), ("m3", "m2"), ("a", "m3")]


def open_at_rate(client, flow_class):
    results, start_time = [], time.monotonic() + 0.5

    def open_share(thread_index):
        for index in range(thread_index, RATE * DURATION_S, THREAD_COUNT):
            time.sleep(max(0, start_time + index / RATE - time.monotonic()))
            try:
                client.open_flow(
                    f"{flow_class}-{index}",
                    **create_spec(["panel"], flow_class, 2000, 16, 1, 0.1, "none"),
                )
                results.append("granted")
            except flatwire.FlatwireError as error:
                results.append(str(error)[:60])

    [
        thread.join()
        for thread in [start_thread(open_share, index) for index in range(THREAD_COUNT)]
    ]
    return dict(collections.Counter(results)), time.monotonic() - start_time


def main(mesh):
    links = [("t1", "t2"), ("t1", "t3"), ("t2", "t3"), ("a", "b")] + LONG_LINKS
    mesh.build_deployment(
        links,
        {"site": ["a"], "panel": ["b"]},
        schedule=lambda a, b: (1400, 5000, 8 if {a, b} == {"a", "b"} else 2),
        latency_ms=lambda a, b: LATENCY_MS + 25 if (a, b) in LONG_LINKS else 5,
        delays_ms={link: (LATENCY_MS, 0) for link in LONG_LINKS},
    ).start_grid()
    client = mesh.connect_client("site")
    client.open_flow("first", **create_spec(["panel"], protection="none"))
    telemetry_results, _ = open_at_rate(client, "telemetry")
    alarm_results, duration_s = open_at_rate(client, "alarm")
    assert set(alarm_results) == {"granted"} and duration_s < DURATION_S + 3, (
        alarm_results,
        duration_s,
    )
    return (
        telemetry_results["granted"] >= 0.99 * RATE * DURATION_S,
        f"telemetry: {telemetry_results}; alarms at the same rate: {alarm_results} in {duration_s:.1f} s",
    )


run_case(main)
