"""`configure` warns of a standing flow that gets no circuit, and names the cause.

One trip has an infeasible deadline. The trigger is 20 alarm rows on a spur, each of which gets a routine
warning about its protection.
"""

from case import IS_CONTROL, write_file
from deployment import FLOW_HEADER, TRIANGLE, run_case


def main(deployment):
    deployment.write_inventory(
        links=[*TRIANGLE["links"], ("north-1", "spur-1")],
        endpoints={**TRIANGLE["endpoints"], "rtu": ["spur-1"]},
        planners=["center-1", "north-1", "east-1"],
        schedule=None,
        latency_ms=5,
    )
    alarms = "".join(
        f"alarm-{index},rtu,scada,alarm,100,64,1,1,true\n"
        for index in range(1 if IS_CONTROL else 20)
    )
    write_file(
        "inventory/flows.csv",
        f"{FLOW_HEADER},standing\nline-7,scada,breaker,trip,20,250,3,10,true\n{alarms}",
    )
    result = deployment.run_configure(check=False)
    is_named = "line-7" in result.stdout + result.stderr
    return (
        is_named,
        f"trip line-7 gets no circuit; configure exits {result.returncode}, and its last warning is: {result.stderr.splitlines()[-1]}",
    )


run_case(main)
