"""A dry run of a refused flow exits 1, and bad input exits 2.

A flow's name is unique only for its source. One flow has an infeasible deadline. The trigger is that an
earlier row of another source has the same name.
"""

from case import IS_CONTROL, write_file
from deployment import FLOW_HEADER, TRIANGLE, run_case


def main(deployment):
    deployment.write_inventory(**TRIANGLE, schedule=None, latency_ms=5)
    write_file(
        "inventory/flows.csv",
        f"{FLOW_HEADER},standing\n{'other' if IS_CONTROL else 'trip'},scada,breaker,trip,100,250,3,10,true\n"
        "trip,meter,breaker,trip,20,250,3,10,true\n",
    )
    deployment.run_cli("check", "inventory")
    result = deployment.run_cli(
        "plan", "inventory", "--dry-run", "--flow", "trip", check=False
    )
    return (
        result.returncode != 0,
        f"meter's flow trip is refused; its dry run exits {result.returncode}: {(result.stdout + result.stderr).splitlines()[0]}",
    )


run_case(main)
