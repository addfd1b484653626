"""One open takes effect once, and cannot reopen a name that a later close has closed.

One client opens a name in one thread, and closes it in another thread 5 ms later. The egress is 4 ms away. If the
close reports that the flow was open, the name must be closed afterwards. No fault is injected.

--control   waits for the open's result before the close
"""

import threading
import time

from case import IS_CONTROL
from mesh import run_case

TRIAL_COUNT = 30


def main(mesh):
    mesh.build_deployment(
        [("a-b", {"is_proxied": True})],
        ["a"],
        {"source": ["a"], "target": ["b"]},
        latency_ms=20,
    ).start_all()
    mesh.set_delay(["a-b"], 4)
    client, closed_names = mesh.connect_client("source"), set()
    spec = {"flow_class": "trip", "deadline_ms": 400, "protection": "none"}
    client.open_flow("first", ["target"], **spec)
    client.close_flow("first")
    for name in (f"flow-{index}" for index in range(TRIAL_COUNT)):
        opener = threading.Thread(
            target=client.open_flow, args=(name, ["target"]), kwargs=spec
        )
        opener.start()
        opener.join(None if IS_CONTROL else 0.005)
        if client.close_flow(name):
            closed_names.add(name)
        opener.join()
        time.sleep(0.1)
    time.sleep(2)
    reopened = [flow for flow in mesh.list_flows("a") if flow["name"] in closed_names]
    return not reopened, (
        f"each of {TRIAL_COUNT} names got one open and one close; {len(closed_names)} closes reported an open flow, and "
        f"{len(reopened)} of those names are still open, with the identifiers {[flow['flow'] for flow in reopened][:6]}"
    )


run_case(main)
