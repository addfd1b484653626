"""A `pending` request cannot take effect after the planners have answered the same client's next open or close.

The destination's relay stalls for 1.4 s, so an open with a timeout of 1 s ends `pending`. The client's next open, of another name, is
granted, and its list lacks the first name. With --control, the next request is a close of the first name.
"""

import threading
import time

import flatwire
from case import IS_CONTROL
from cluster import run_case


def main(cluster):
    cluster.start()
    client = flatwire.Client("a1-x", cluster.get_sockets("a1"), timeout_s=1)
    list_names = lambda: [info.name for info in client.list_flows()]
    cluster.pause("b1")
    threading.Timer(1.4, cluster.resume, ["b1"]).start()
    time.sleep(0.2)
    try:
        client.open_flow("first", ["b1-x"], flow_class="trip", deadline_ms=250)
        raise AssertionError("the open was granted while b1 was paused")
    except (flatwire.PendingError, flatwire.RefusedError) as error:
        first_result = type(error).__name__
    client.close_flow("first") if IS_CONTROL else client.open_flow(
        "second", ["a2-x"], flow_class="trip", deadline_ms=250
    )
    earlier_names = list_names()
    time.sleep(4)
    later_names = list_names()
    return (
        earlier_names == later_names,
        f"first open: {first_result}; flows after the next answer: {earlier_names}; 4 s later: {later_names}",
    )


run_case(main)
