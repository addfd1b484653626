"""With a majority of planners down, a restarted sender gets its flow back by repeating its open.

Trigger: the client's timeout_s is 3. With --control it is the default of 15.
"""

import time

from case import IS_CONTROL
from mesh import create_spec, get_outcomes, run_case


def main(mesh):
    import flatwire

    mesh.build_deployment().start_grid()
    mesh.start_receiver("dual-b")
    spec, timeout_s = create_spec(["dual-b"]), 15 if IS_CONTROL else 3
    with mesh.connect_client("dual-a", timeout_s=timeout_s) as client:
        client.open_flow("trip-7", **spec)
    mesh.kill_node("planner-t1")
    mesh.kill_node("planner-t2")
    time.sleep(3)
    client, start = mesh.connect_client("dual-a", timeout_s=timeout_s), time.monotonic()
    for _ in range(10):
        try:
            flow = client.open_flow("trip-7", **spec)
            return get_outcomes(lambda flow=flow: flow.send(b"OPEN")) == [
                "confirmed"
            ], f"the flow returned after {time.monotonic() - start:.1f} s"
        except flatwire.PendingError:
            pass
    return (
        False,
        f"10 opens in {time.monotonic() - start:.0f} s ended pending, although both homes hold the flow",
    )


run_case(main)
