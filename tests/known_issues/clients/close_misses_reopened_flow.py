"""`close_flow(name)` closes the flow of that name, and returns whether it was open.

An application has sent on `trip`. An operator sends a test message, which fences the application, and then changes the
contract with `flow close` and `flow open`. Later the application closes `trip`.
With --control, the operator sends no test message.
"""

import time

import flatwire
from case import IS_CONTROL
from cluster import run_case, send_and_wait


def main(cluster):
    cluster.start()
    cluster.start_receiver("b1-x", cluster.get_sockets("b1"))
    application = flatwire.Client("a1-x", cluster.get_sockets("a1"))
    flow = application.open_flow("trip", ["b1-x"], flow_class="trip", deadline_ms=250)
    assert send_and_wait(flow) == "confirmed"
    connection = f"--endpoint a1-x --relay {cluster.get_socket('a1')}"
    if not IS_CONTROL:
        cluster.run_cli(f"send trip TEST {connection}")
    cluster.run_cli(f"flow close trip {connection}")
    cluster.run_cli(
        f"flow open trip --to b1-x --class trip --deadline-ms 300 {connection}"
    )
    time.sleep(2)
    was_open = application.close_flow("trip")
    open_names = list(cluster.list_flows())
    return (
        was_open and not open_names,
        f"close_flow('trip') returned {was_open}; open flows afterwards: {open_names}",
    )


run_case(main)
