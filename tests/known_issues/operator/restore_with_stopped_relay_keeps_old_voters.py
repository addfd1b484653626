"""A restored ledger adopts the relays' version; "if that relay is stopped, the leader does the same".

After the backup, two of three planners are replaced, one per version. Then every planner's state is lost.
Trigger: `restore` runs before the local relay has started. Control: the local relay runs.
"""

import time

from case import IS_CONTROL, run_process
from deployment import Deployment, create_spec, run_case


def main(binary):
    deployment = Deployment(
        binary, "a-b b-c a-c", "abc", {"source": "b", "sink": "c"}
    ).start()
    client = deployment.connect_client("source")
    client.open_flow("trip", **create_spec(["sink"]))
    time.sleep(0.5)
    deployment.run_planner_command("a", "backup ledger.backup")
    for host in "bc":
        deployment.stop_process(f"planner-{host}")
        del deployment.planners[f"planner-{host}"]
        deployment.add_planner(f"new-planner-{host}", host)
        deployment.publish("a")
        run_process(f"rm -r hosts/{host}/state/planner")
        deployment.install_host_files(host)
        deployment.start_planner(f"new-planner-{host}")
        time.sleep(3)
    for name in deployment.planners:
        deployment.stop_process(name)
    run_process("rm -r hosts/*/state/planner")
    if not IS_CONTROL:
        deployment.stop_process("a")
    restore = deployment.run_planner_command("a", "restore ledger.backup", check=False)
    if not IS_CONTROL:
        deployment.start_relay("a")
        time.sleep(1)
    if restore.returncode:
        deployment.run_planner_command("a", "restore ledger.backup")
    for name in deployment.planners:
        deployment.start_planner(name)
    time.sleep(1)
    if not deployment.wait_until_ready(40):
        return False, "40 s after the restore: " + deployment.run_cli(
            "status", "b", check=False
        ).stdout.splitlines()[1]
    names = [flow.name for flow in client.list_flows()]
    return names == ["trip"], f"admission resumed with the flows {names}"


run_case(main)
