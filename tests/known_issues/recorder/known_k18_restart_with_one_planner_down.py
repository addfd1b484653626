"""Admission continues while two of three planners run.

Trigger: one planner is dead, and another restarts. With --control none restarts.
"""

import time

from case import IS_CONTROL
from mesh import create_spec, run_case


def main(mesh):
    import flatwire

    mesh.build_deployment().start_grid()
    mesh.kill_node("planner-t1")
    time.sleep(2)
    if not IS_CONTROL:
        mesh.kill_node("planner-t2")
        mesh.start_node("planner-t2")
    try:
        return True, "the open is " + mesh.connect_client("dual-a").open_flow(
            "trip-7", **create_spec(["dual-b"])
        ).state
    except flatwire.PendingError:
        return (
            False,
            "the open is pending after 15 s, with two of three planners running",
        )


run_case(main)
