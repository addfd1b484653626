"""CHG3: a version that breaks the planners' majority is refused.

Three planners are on a, c and e of the chain a-b-c-d-e. No fault occurs.
Trigger: a version sets `transit` to false for b and d. Control: for the leaves a and e.
The operator then tries to undo that.
"""

import time

from deployment import IS_CONTROL, Deployment, run_case


def main(binary):
    deployment = Deployment(
        binary, "a-b b-c c-d d-e", "ace", {"source": "a", "sink": "e"}
    ).start()
    stub_relays = "ae" if IS_CONTROL else "bd"
    for name in stub_relays:
        deployment.relays[name]["transit"] = "false"
    dry_run = deployment.publish("c", "--dry-run", check=False)
    result = deployment.publish("c", check=False)
    time.sleep(3)
    for name in stub_relays:
        deployment.relays[name]["transit"] = "true"
    undo = deployment.publish("c", check=False)
    print(
        dry_run.stdout,
        result.stdout,
        undo.stdout,
        deployment.run_cli("status", "c", check=False).stdout,
        sep="\n",
    )
    ready_relays = [name for name in "ace" if deployment.is_ready(name)]
    return len(ready_relays) == 3, (
        f"the dry run exited {dry_run.returncode}, publish {result.returncode}, "
        f"the undo {undo.returncode}; planner hosts with admission: {ready_relays}"
    )


run_case(main)
