"""A granted flow is not closed by a request that ended earlier.

Trigger: a paused home holds one process's close, which ends `pending`. A running process then repeats the open.
With --control, a process that starts later repeats it.
"""

import time

from case import IS_CONTROL
from mesh import create_spec, run_case


def main(mesh):
    import flatwire

    mesh.build_deployment().start_grid()
    spec = create_spec(["dual-b"])
    opener, closer = (
        mesh.connect_client("dual-a", ["a2", "a1"]),
        mesh.connect_client("dual-a", timeout_s=0.3),
    )
    # The repeated opens give both clients the current request epoch.
    for client in [opener, closer] * 3:
        client.open_flow("trip-7", **spec)
    mesh.pause_node("a1")
    try:
        closer.close_flow("trip-7")
        raise AssertionError("the close did not end pending")
    except flatwire.PendingError:
        pass
    flow = (mesh.connect_client("dual-a", ["a2"]) if IS_CONTROL else opener).open_flow(
        "trip-7", **spec
    )
    mesh.resume_node("a1")
    time.sleep(3)
    return flow.state != "closed", f"3 s after the grant, the flow is {flow.state}"


run_case(main)
