"""A circuit whose row is deleted stays closed.

Trigger: all relays restart on empty disks, without a planner. With --control they keep their disks.
"""

import time

from case import IS_CONTROL, run_shell
from mesh import create_spec, get_outcomes, run_case


def main(mesh):
    import flatwire

    spec = create_spec(["dual-b"])
    mesh.build_deployment(circuits={("dual-a", "line-7"): spec}).start_grid()
    mesh.circuits.clear()
    mesh.publish_version()
    time.sleep(2)
    for name in list(mesh.processes):
        mesh.kill_node(name)
    for relay in mesh.relays:
        IS_CONTROL or run_shell(f"rm -r {relay}/state/relay")
        mesh.start_node(relay)
    time.sleep(2)
    mesh.start_receiver("dual-b")
    try:
        flow = mesh.connect_client("dual-a", timeout_s=3).open_flow("line-7", **spec)
    except flatwire.PendingError:
        return True, "the revoked circuit cannot be opened"
    outcomes = get_outcomes(lambda: flow.send(b"OPEN"))
    return outcomes != ["confirmed"], f"a trip on the revoked circuit is {outcomes}"


run_case(main)
