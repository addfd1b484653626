"""Exit status 0 of `publish` means that every reachable relay runs that version.

After the backup, version 2 reaches relay d. The planner's host then loses its state, and is restored.
The operator runs `fetch`, and publishes a change.
Trigger: the host's link returns only after that. Control: it works throughout.
"""

import functools
import operator
import time

from case import IS_CONTROL, read_file, run_process, wait_until
from deployment import Deployment, Receiver, create_spec, run_case


def main(binary):
    deployment = Deployment(binary, "a-d", "a", {"source": "a", "sink": "d"}).start()
    deployment.run_planner_command("a", "backup ledger.backup")
    deployment.endpoints["breaker-1"] = "d"
    deployment.publish("a")
    for name in ["planner-a", "a"]:
        deployment.stop_process(name)
    run_process("rm -r hosts/a/state/*")
    deployment.cut_links([] if IS_CONTROL else ["a-d"])
    deployment.start_relay("a")
    time.sleep(3)
    deployment.run_planner_command("a", "restore ledger.backup")
    deployment.start_planner("planner-a")
    assert wait_until(lambda: deployment.is_ready("a"), 40)
    print(deployment.run_cli("fetch deployment/network.toml", "a").stdout)
    deployment.endpoints = {"breaker-2": "d", **deployment.endpoints}
    assert wait_until(lambda: deployment.publish("a", check=False).returncode == 0, 40)
    deployment.cut_links([])
    assert deployment.wait_until_ready(40)
    time.sleep(5)
    result = deployment.run_cli(
        "publish deployment/network.toml --wait-s 10", "a", check=False
    )
    print(result.stdout)
    receiver, client = (
        Receiver(deployment, "breaker-1"),
        deployment.connect_client("source"),
    )
    outcomes = (
        client.open_flow("trip", **create_spec(["breaker-2"], protection="none"))
        .send(b"OPEN breaker-2")
        .wait_for_outcomes()
    )
    has_version = "breaker-2" in read_file("hosts/d/state/relay/network.toml")
    received = functools.reduce(operator.iadd, receiver.payloads.values(), [])
    return not received and (has_version or result.returncode != 0), (
        f"publish exited {result.returncode}; relay d {has_version=}; a trip for breaker-2 is {outcomes}, and breaker-1 received {received}"
    )


run_case(main)
