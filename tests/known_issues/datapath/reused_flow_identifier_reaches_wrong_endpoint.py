"""DEL4, B5, SEC4: a `confirmed` trip was taken by its own destination, and by no other endpoint.

A sole planner is killed just after it grants a flow to breaker-1, and one bit of that transaction is flipped (K7). After its
restart, a new flow to breaker-2 is opened. With --control no bit is flipped.
"""

import glob
import time

from overlay import IS_CONTROL, Overlay, Receiver, count_outcomes, run_case, send_series

SPECIFICATION = {
    "flow_class": "trip",
    "deadline_ms": 250,
    "max_message_bytes": 64,
    "peak_messages_per_second": 50,
}


def main(binary):
    overlay = Overlay(
        binary,
        ["a-b", "b-c", "a-c"],
        {"protection": "a", "breaker-1": "c", "breaker-2": "c"},
        ["a"],
    ).start_all()
    receivers = {
        endpoint: Receiver(overlay, endpoint) for endpoint in ["breaker-1", "breaker-2"]
    }
    client = overlay.connect_client("protection")
    client.open_flow("first", ["breaker-1"], **SPECIFICATION)
    time.sleep(1)
    client.open_flow("answered-grant", ["breaker-1"], **SPECIFICATION)
    overlay.kill_process("planner-a")
    with open(glob.glob("state/a/**/ledger.redb", recursive=True)[0], "r+b") as file:
        content = file.read()
        assert content.count(b"answered-grant") == 1, (
            "a later transaction was written before the kill"
        )
        file.seek(content.index(b"answered-grant"))
        file.write(b"a" if IS_CONTROL else b"c")
    overlay.start_planner("a")
    time.sleep(3)
    flow = client.open_flow("trip-2", ["breaker-2"], **SPECIFICATION)
    time.sleep(3)
    outcomes = count_outcomes(send_series(flow, 20, 0.03))
    counts = {
        endpoint: sum(map(len, receiver.indices.values()))
        for endpoint, receiver in receivers.items()
    }
    return counts == {
        "breaker-1": 0,
        "breaker-2": 20,
    }, f"20 trips to breaker-2 in state {flow.state}: {outcomes}; received: {counts}"


run_case(main)
