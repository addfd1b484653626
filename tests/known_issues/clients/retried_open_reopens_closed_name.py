"""One open takes effect once, and its retry cannot reopen a name that was closed since.

An application's open takes effect, but its connection fails before the reply. An operator sees the flow and closes it.
The library then reconnects. With --control, the connection fails after the reply.
"""

import time

import flatwire
from case import IS_CONTROL, start_thread
from cluster import StreamProxy, run_case, wait_until


def main(cluster):
    cluster.start()
    proxy = StreamProxy("lan", cluster.get_socket("a1"))
    application = flatwire.Client("a1-x", [proxy.path])
    results = []

    def open_flow():
        try:
            results.append(
                application.open_flow(
                    "trip", ["b1-x"], flow_class="trip", deadline_ms=250
                )
            )
        except flatwire.FlatwireError as error:
            results.append(error)

    if not IS_CONTROL:
        proxy.passes_events.clear()
    thread = start_thread(open_flow)
    first_flows = wait_until(cluster.list_flows)
    time.sleep(0.3)
    proxy.is_refusing = True
    proxy.end_connections()
    proxy.passes_events.set()
    answer = cluster.run_cli(
        f"flow close trip --endpoint a1-x --relay {cluster.get_socket('a1')}"
    )
    assert answer == "flow trip is closed" and not cluster.list_flows(), answer
    proxy.is_refusing = False
    thread.join()
    time.sleep(1)
    last_flows = cluster.list_flows()
    return (
        not last_flows,
        f"one open_flow call opened {first_flows}; then {answer!r}; open flows after the reconnect: {last_flows}",
    )


run_case(main)
