"""U.2 (docs/operations.md, Upgrading): "A relay that carries the last route, home or majority during an outage
is in no batch, and the command exits 1."

Three planners run at the relays a, b and c, which form a triangle. The relays d and e are linked to c and to each other,
and d also to a.
Trigger: the line b-c is cut, so the planner at b reaches the others only through a. `upgrade plan --all` then
lists a in a batch and exits 0. While a and its planner are stopped, the planners at b and c cannot reach each other, and no
flow can be opened or repaired anywhere in the grid.
Control: no line is cut. The same relay and planner are stopped, and the open is granted.
Cause: upgrade/survey.rs sets `lacks_spare_planner` from the count of stopped planners alone, and upgrade/batches.rs
(`stops_planner`) records only whether a relay's restart cuts off any planner, not how many.
"""

import json
import signal
import time

import flatwire
from case import IS_CONTROL
from deployment import Deployment, create_spec, run_case


def main(binary):
    deployment = Deployment(
        binary, "a-b b-c a-c a-d c-d c-e d-e", "abc", {"source": "e", "sink": "c"}
    ).start()
    client = deployment.connect_client("source")
    if not IS_CONTROL:
        deployment.cut_links(["b-c"])
        time.sleep(3)
    client.open_flow("before", **create_spec(["sink"], protection="none"))
    client.close_flow("before")
    output = deployment.run_cli(
        "upgrade plan --json --all --wait-s 3", "c", check=False
    )
    exit_status, plan = output.returncode, json.loads(output.stdout)
    print(f"upgrade plan: {exit_status=}, {plan}")
    batch = next((batch for batch in plan["batches"] if "a" in batch["relays"]), None)
    if batch is None:
        return exit_status == 1, f"relay a is in no batch, and {exit_status=}"
    # The client's own relays keep running, so that only the loss of the majority can stop the open.
    nodes = ["a", "planner-a"]
    for name in nodes:
        deployment.stop_process(name, signal.SIGTERM)
    time.sleep(3)
    try:
        client.open_flow("during", **create_spec(["sink"], protection="none"))
        result = "granted"
    except flatwire.FlatwireError as error:
        result = f"{type(error).__name__}: {error}"
    print(deployment.run_cli("status --timeout-s 3", "c", check=False).stdout)
    return result == "granted", (
        f"upgrade plan exited {exit_status} with relay a in a batch and blocked={plan['blocked']}; "
        f"while only {nodes} are stopped, an open from e to c is {result}"
    )


run_case(main)
