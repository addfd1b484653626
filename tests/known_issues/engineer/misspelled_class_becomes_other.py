"""An unknown keyword exits 2 with file, line and cause, as it does in policy.csv.

The trigger is the class `trips` in a standing row of flows.csv.
"""

import json

from case import IS_CONTROL, write_file
from deployment import FLOW_HEADER, TRIANGLE, run_case


def main(deployment):
    deployment.write_inventory(**TRIANGLE)
    write_file(
        "inventory/flows.csv",
        f"{FLOW_HEADER},standing\nline-7,scada,breaker,{'trip' if IS_CONTROL else 'trips'},400,250,3,10,true\n",
    )
    result = deployment.run_cli("check", "inventory", check=False)
    if "flows.csv" in result.stderr:
        return not IS_CONTROL, f"check reports the row: {result.stderr}"
    deployment.start_cluster()
    flows = json.loads(
        deployment.run_cli("flow", "list", "--json", relay="center-1").stdout
    )
    result = deployment.run_cli(
        "flow",
        "open",
        "line-7",
        "--endpoint",
        "scada",
        "--to",
        "breaker",
        "--class",
        "trip",
        "--deadline-ms",
        400,
        relay="center-1",
        check=False,
    )
    return (
        result.returncode == 0,
        f"check is silent; the circuit has class {flows[0]['spec']['class']}; the trip's open exits {result.returncode} {result.stderr}",
    )


run_case(main)
