"""After a restore, relays drop the flows that the ledger lacks, and identifiers are not reused.

Set-up: a recovery with --lost-planner starts an epoch. A backup is taken and restored, and a flow to breaker-1 is opened.
Trigger: the same backup is restored again, within 4,096 s of the recovery. A flow to breaker-2 is then opened.
Control: the set-up omits the recovery, so the backup is of epoch 0.
"""

import functools
import json
import operator
import time

import flatwire
from case import IS_CONTROL, read_file, wait_until
from deployment import Deployment, Receiver, create_spec, run_case


def read_epoch(deployment):
    return json.loads(read_file("hosts/a/state/planner/status.json"))["term"] >> 32


def main(binary):
    deployment = Deployment(
        binary,
        "a-b b-c a-c",
        "abc",
        {"source": "a", "breaker-1": "b", "breaker-2": "c"},
    ).start()
    receivers = {
        name: Receiver(deployment, name) for name in ["breaker-1", "breaker-2"]
    }
    if not IS_CONTROL:
        for name in deployment.planners:
            deployment.stop_process(name)
        for name in ["planner-a", "planner-b"]:
            deployment.start_planner(name, "--lost-planner planner-c")
        assert (
            wait_until(lambda: read_epoch(deployment) > 0)
            and deployment.wait_until_ready()
        )
    deployment.run_planner_command("a", "backup ledger.backup")
    deployment.restore_backup("a", "ledger.backup")
    first_epoch = read_epoch(deployment)
    with deployment.connect_client("source") as client:
        # Each read commits a log entry, as any activity between the two restores does.
        for _ in range(30):
            client.list_flows()
        client.open_flow("trip-1", **create_spec(["breaker-1"]))
    time.sleep(1)
    deployment.restore_backup("a", "ledger.backup")
    time.sleep(3)
    client = deployment.connect_client("source", timeout_s=8)
    try:
        flow = client.open_flow("trip-2", **create_spec(["breaker-2"]))
        outcomes = flow.send(b"OPEN breaker-2").wait_for_outcomes()
    except flatwire.FlatwireError as error:
        outcomes = repr(error)
    time.sleep(1)
    received = {
        name: functools.reduce(operator.iadd, receiver.payloads.values(), [])
        for name, receiver in receivers.items()
    }
    has_passed = outcomes == ["confirmed"] and received == {
        "breaker-1": [],
        "breaker-2": [b"OPEN breaker-2"],
    }
    return has_passed, (
        f"epochs of the restores: {first_epoch}, {read_epoch(deployment)}; the ledger lists "
        f"{[flow.name for flow in client.list_flows()]}; a trip for breaker-2 is {outcomes}; received: {received}"
    )


run_case(main)
