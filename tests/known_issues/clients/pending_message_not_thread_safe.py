"""The Python client's calls may come from several threads, and raise only typed errors.

One thread waits for a message's outcomes, while another reads its `sequence` and waits too.
With --control, the second thread starts after the first has ended.
"""

import time

import flatwire
from case import IS_CONTROL, start_thread
from cluster import run_case


def main(cluster):
    cluster.start()
    flow = flatwire.Client("a1-x", cluster.get_sockets("a1")).open_flow(
        "trip", ["b1-x"], flow_class="trip", deadline_ms=500
    )
    message = flow.send(b"OPEN")
    thread = start_thread(message.wait_for_outcomes)
    thread.join() if IS_CONTROL else time.sleep(0.1)
    errors = []
    for name, call in [
        ("sequence", lambda: message.sequence),
        ("wait_for_outcomes", message.wait_for_outcomes),
    ]:
        try:
            call()
        except Exception as error:  # noqa: BLE001
            errors.append(f"{name}: {error!r}")
    return not errors, f"errors in the second thread: {errors}"


run_case(main)
