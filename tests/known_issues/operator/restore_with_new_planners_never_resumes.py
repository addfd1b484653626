"""After the loss of a majority of the planners' hosts, the documented restore resumes admission.

docs/planner.md: "Stop all planners and delete each ledger.redb. Run restore on one, and start all. To replace
planners too, first install a version that lists the new ones on all planners' hosts."

Trigger: hosts b and c are lost, and new planners are installed on the running relays d and e.
With --new-hosts: b and c are rebuilt with new relay and planner keys.
Control: b and c are rebuilt with empty state and their old keys, so no planner is replaced.
"""

import signal
import sys
import time

from case import IS_CONTROL, run_process
from deployment import Deployment, Receiver, create_spec, run_case


def main(binary):
    links = "a-b b-c a-c a-d b-d c-e a-e d-e"
    deployment = Deployment(binary, links, "abc", {"source": "d", "sink": "e"}).start()
    with deployment.connect_client("source") as client:
        client.open_flow("trip", **create_spec(["sink"]))
    time.sleep(0.5)
    deployment.run_planner_command("a", "backup ledger.backup")
    for host in "bc":
        deployment.stop_process(f"planner-{host}")
        deployment.stop_process(host)
        run_process(f"rm -r hosts/{host}/state")
    deployment.stop_process("planner-a", signal.SIGTERM)
    for lost_host, other_host in [] if IS_CONTROL else ["bd", "ce"]:
        run_process(f"rm -r hosts/{lost_host}")
        del deployment.planners[f"planner-{lost_host}"]
        if "--new-hosts" in sys.argv:
            deployment.relays[lost_host]["key"] = deployment.generate_key(
                lost_host, "relay"
            )
            other_host = lost_host
        deployment.add_planner(f"new-planner-{other_host}", other_host)
    deployment.configure()
    for planner in deployment.planners.values():
        deployment.install_host_files(planner["host"])
        if planner["host"] in deployment.processes:
            deployment.stop_process(planner["host"], signal.SIGTERM)
        deployment.start_relay(planner["host"])
    time.sleep(3)
    run_process("rm hosts/a/state/planner/ledger.redb")
    print(deployment.run_planner_command("a", "restore ledger.backup").stdout)
    for name in deployment.planners:
        deployment.start_planner(name)
    if not deployment.wait_until_ready(60):
        print(
            deployment.run_cli("status", "a", check=False).stdout,
            run_process(
                "tail -n 2 planner-a.log new-planner-*.log", check=False
            ).stdout,
        )
        return (
            False,
            f"60 s after the documented restore the leader is {deployment.find_leader()}, and admission is stopped",
        )
    _receiver, client = (
        Receiver(deployment, "sink"),
        deployment.connect_client("source"),
    )
    time.sleep(2)
    outcomes = client.attach_flow("trip").send(b"trip").wait_for_outcomes()
    return outcomes == [
        "confirmed"
    ], f"admission resumed; a message on the backup's flow is {outcomes}"


run_case(main)
