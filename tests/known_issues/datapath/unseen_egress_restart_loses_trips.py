"""B5, DEL5, STA1: a trip that is accepted in state `protected`, with every relay and link working, is delivered.

The ingress a is cut off for 2.5 s, and the egress b restarts meanwhile. A trip is sent every 4 ms from the moment at which the
sender sees `protected` again. With --control, b does not restart.
"""

import time

from overlay import (
    IS_CONTROL,
    Overlay,
    Receiver,
    count_outcomes,
    run_case,
    send_series,
    wait_until,
)


def main(binary):
    overlay = Overlay(
        binary,
        ["a-m", "m-b", "a-n", "n-b"],
        {"protection": "a", "breaker": "b"},
        ["m"],
        latency=(8, 2),
    )
    overlay.delay_links(dict.fromkeys(["a-m", "m-b", "a-n", "n-b"], 2))
    overlay.start_all()
    receiver, client = (
        Receiver(overlay, "breaker"),
        overlay.connect_client("protection"),
    )
    flow = client.open_flow(
        "trip",
        ["breaker"],
        flow_class="trip",
        deadline_ms=200,
        max_message_bytes=64,
        peak_messages_per_second=300,
    )
    time.sleep(1)
    lost_counts, pending_messages = [], []
    for first_index in range(0, 300, 50):
        for neighbor in "mn":
            overlay.drop_cells("a", neighbor)
            overlay.drop_cells(neighbor, "a")
        time.sleep(0.3)
        if not IS_CONTROL:
            overlay.kill_process("b")
            overlay.start_relay("b")
        time.sleep(2.2)
        overlay.restore_links()
        assert wait_until(lambda: flow.state == "protected", interval_s=0.001), (
            "the flow did not return to state protected"
        )
        pending_messages += send_series(flow, 50, 0.004, first_index=first_index)
        time.sleep(2)
        lost_counts.append(
            len(
                set(range(first_index, first_index + 50))
                - set(receiver.indices["trip"])
            )
        )
    return (
        not any(lost_counts),
        f"trips lost of 50 in each round: {lost_counts}; outcomes: {count_outcomes(pending_messages)}",
    )


run_case(main)
