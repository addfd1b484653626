"""A restore closes only the flows that were opened after the backup.

Trigger: the planner on which `backup` runs is partitioned from the others (with --leader: it was the leader).
Control: no partition. The case passes if `backup` refuses, or if the restore keeps the flow.
"""

import sys
import time

from case import IS_CONTROL
from deployment import Deployment, Receiver, Sender, create_spec, run_case


def main(binary):
    links = "a-b b-c a-c a-d b-d c-d a-e b-e c-e d-e"
    deployment = Deployment(binary, links, "abc", {"source": "d", "sink": "e"}).start()
    leader_host = deployment.planners[deployment.find_leader()]["host"]
    backup_host = (
        leader_host
        if "--leader" in sys.argv
        else next(host for host in "abc" if host != leader_host)
    )
    if not IS_CONTROL:
        deployment.cut_links([link for link in deployment.links if backup_host in link])
    time.sleep(5)
    _receiver, client = (
        Receiver(deployment, "sink"),
        deployment.connect_client("source"),
    )
    sender = Sender(client.open_flow("trip", **create_spec(["sink"])))
    time.sleep(20)
    backup = deployment.run_planner_command(
        backup_host, "backup ledger.backup", check=False
    )
    print(f"backup exited {backup.returncode}: {backup.stdout}")
    if backup.returncode:
        return True, f"backup was refused: {backup.stdout}"
    deployment.cut_links([])
    time.sleep(3)
    print(deployment.restore_backup(backup_host, "ledger.backup"))
    time.sleep(3)
    results, names = sender.stop(), [flow.name for flow in client.list_flows()]
    return names == ["trip"], (
        f"a flow that was granted 20 s before a backup with exit status 0 is {sender.flow.state} "
        f"after the restore; listed flows: {names}; results: {results}"
    )


run_case(main)
