"""A restore keeps the backup's flows on their current routes, and closes only those that do not fit.

After the backup, the link a-c is drained, so every flow moves to another path.
Trigger: a further version shrinks the schedule of the vacated link (with --latency: raises its latency).
Control: no further version.
"""

import sys
import time

from case import IS_CONTROL
from deployment import Deployment, Receiver, Sender, create_spec, run_case


def main(binary):
    deployment = Deployment(
        binary, "a-b b-c a-c a-d c-d", "abc", {"source": "a", "sink": "c"}
    ).start()
    _receiver, client = (
        Receiver(deployment, "sink"),
        deployment.connect_client("source"),
    )
    senders = [
        Sender(client.open_flow(f"trip-{index}", **create_spec(["sink"])))
        for index in range(10)
    ]
    assert all(["a", "c"] in sender.flow.info.paths for sender in senders), [
        sender.flow.info.paths for sender in senders
    ]
    deployment.run_planner_command("a", "backup ledger.backup")
    deployment.links["a-c"]["state"] = "draining"
    print(deployment.publish("a").stdout)
    if not IS_CONTROL:
        deployment.links["a-c"].update(
            {"latency_ms": 400}
            if "--latency" in sys.argv
            else {"schedule": (512, 20000, 1)}
        )
        print(deployment.publish("a").stdout)
    time.sleep(2)
    paths_before = {flow.name: flow.paths for flow in client.list_flows()}
    assert len(paths_before) == 10 and all(
        sender.flow.state == "protected" for sender in senders
    )
    print(deployment.restore_backup("a", "ledger.backup"))
    time.sleep(3)
    paths_after = {flow.name: flow.paths for flow in client.list_flows()}
    states = [sender.flow.state for sender in senders]
    return paths_after == paths_before, (
        f"of 10 protected flows of the backup on {paths_before['trip-0']}, "
        f"{states.count('closed')} are closed and {len(paths_after)} are listed after the restore"
    )


run_case(main)
