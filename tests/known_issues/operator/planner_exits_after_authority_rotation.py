"""A planner that was stopped, or lost its disk, catches up; the authority key can be rotated.

Trigger: one planner is stopped (its relay runs) while a second authority key is added and signs a version.
The first key stays an authority. Control: the first key signs that version.
With --empty-disk the planner runs during the rotation, and loses its state directory afterwards.
"""

import json
import sys
import time

from case import IS_CONTROL, read_file, run_process, wait_until
from deployment import Deployment, run_case


def main(binary):
    deployment = Deployment(
        binary, "a-b b-c a-c", "abc", {"source": "a", "sink": "c"}
    ).start()
    has_empty_disk = "--empty-disk" in sys.argv
    if not has_empty_disk:
        deployment.stop_process("planner-c")
    new_key = deployment.run_cli(
        "key generate --authority new-authority.key"
    ).stdout.strip()
    print(
        deployment.publish("a", configure_options=f"--add-authority {new_key}").stdout
    )
    if not IS_CONTROL:
        deployment.authority_key = "new-authority.key"
    deployment.endpoints["unrelated"] = "b"
    print(deployment.publish("a").stdout)
    if has_empty_disk:
        deployment.stop_process("planner-c")
        run_process("rm -r hosts/c/state/planner/*")
    exit_statuses = []
    for _ in range(3):
        run_process("rm -f hosts/c/state/planner/status.json")
        deployment.start_planner("planner-c")
        time.sleep(4)
        if (exit_status := deployment.processes["planner-c"].poll()) is None:
            is_trusted = wait_until(
                lambda: json.loads(read_file("hosts/c/state/planner/status.json"))[
                    "is_trusted"
                ]
            )
            return is_trusted, f"the planner runs, {is_trusted=}"
        exit_statuses.append(exit_status)
    return (
        False,
        f"the planner exits at each start, {exit_statuses=}: {read_file('planner-c.log').splitlines()[-1]}",
    )


run_case(main)
