"""Once the client has a result, no attempt of its request takes effect.

A dual-homed client opens a flow while the destination's relay b1 is down. Its LAN to a1 stalls for about 2 s with the refusal
in flight, and a2 crashes while it holds the second attempt. The library sends a third attempt to a1. After b1 has restarted
and the LAN has returned, it takes the first attempt's refusal for the third's. With --control, a2 keeps running.
"""

import time

import flatwire
from case import IS_CONTROL, start_thread
from cluster import StreamProxy, run_case


def main(cluster):
    cluster.start()
    proxy = StreamProxy("lan", cluster.get_socket("a1"))
    application = flatwire.Client("src", [proxy.path, cluster.get_socket("a2")])
    options = {"flow_class": "trip", "deadline_ms": 250, "protection": "none"}
    results = []

    def open_flow():
        try:
            application.open_flow("trip", ["b1-x"], **options)
            results.append("granted")
        except flatwire.RefusedError as error:
            results.append(f"refused: {error}")

    # A repeated open gives the client a request epoch, as any long-running client has.
    for _ in range(2):
        application.open_flow("other", ["b2-x"], **options)
    cluster.kill("b1")
    time.sleep(3)
    proxy.passes_events.clear()
    thread = start_thread(open_flow)
    time.sleep(0.05)
    proxy.passes_requests.clear()
    time.sleep(0.25)
    if not IS_CONTROL:
        cluster.pause("a2")
        time.sleep(0.3)
        cluster.kill("a2")
    else:
        thread.join()
    cluster.start_relay("b1")
    cluster.wait_until_ready(["b1"])
    time.sleep(0.5)
    proxy.passes_events.set(), proxy.passes_requests.set()
    thread.join()
    time.sleep(3)
    open_names = list(cluster.list_flows())
    return (results == ["granted"]) == (
        "trip" in open_names
    ), f"open_flow: {results}; open flows 3 s later: {open_names}"


run_case(main)
