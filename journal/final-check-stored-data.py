"""Writes a deployment with OLD_BINARY, kills it, and opens its disks and its backup with the first argument.

It needs root, and the directory of the model testers' operator scripts in PYTHONPATH.
"""

import json
import os
import re
import signal
import time

from deployment import Deployment, create_spec, run_case  # type: ignore[attr-defined]
from releases import list_unconfirmed_flows, open_flow, start_nodes, stop_nodes

FLOW_COUNT = 20
CLOSED_FLOW_COUNT = 5
STREAMS = ("trips", "admissions", "changes")


def get_flows(deployment: Deployment) -> dict[str, dict]:
    return {flow["name"]: flow for flow in deployment.list_flows("a")}


def get_network_version(deployment: Deployment) -> str:
    return re.findall(
        r"version (\d+)",
        re.sub(
            r"(?s).*?network", "", deployment.run_cli("status", "c").stdout, count=1
        ),
    )[0]


def read_events(deployment: Deployment) -> dict[str, list[dict]]:
    outputs = {
        stream: deployment.run_cli(f"events {stream} --json", "a", check=False)
        for stream in STREAMS
    }
    return {
        stream: [
            json.loads(line)
            for line in result.stdout.splitlines()
            if line.startswith("{")
        ]
        for stream, result in outputs.items()
        if result.returncode == 0
    }


def assert_flows_work(
    deployment: Deployment, expected: dict[str, dict], stage: str
) -> None:
    time.sleep(3)
    actual = get_flows(deployment)
    assert actual.keys() == expected.keys(), (
        f"{stage}: flows differ: {actual.keys() ^ expected.keys()}"
    )
    for name, flow in expected.items():
        assert flow["flow"] == actual[name]["flow"], (
            f"{stage}: the identifier of {name} differs"
        )
        assert flow["spec"].items() <= actual[name]["spec"].items(), (
            f"{stage}: {flow} became {actual[name]}"
        )
    assert get_network_version(deployment) == "2", (
        f"{stage}: the network version is not 2"
    )
    unconfirmed = list_unconfirmed_flows(deployment, list(expected))
    assert not unconfirmed, f"{stage}: unconfirmed flows: {unconfirmed}"


def main(binary: str) -> tuple[bool, str]:
    deployment = Deployment(
        os.environ["OLD_BINARY"],
        "a-b b-c a-c",
        "abc",
        {"source": "a", "sink": "c"},
        (1400, 5000, 4),
    )
    if "0.3.0" not in deployment.run_cli("--version").stdout:
        deployment.circuits["source", "circuit"] = create_spec(["sink"])
    deployment.start()
    for index in range(FLOW_COUNT):
        open_flow(deployment, f"flow-{index}")
    deployment.endpoints["added"] = "b"
    deployment.publish("a")
    for index in range(CLOSED_FLOW_COUNT):
        deployment.run_cli(f"flow close flow-{index} --endpoint source", "a")
    time.sleep(3)
    expected = get_flows(deployment)
    assert len(expected) == FLOW_COUNT - CLOSED_FLOW_COUNT + len(deployment.circuits)
    assert not list_unconfirmed_flows(deployment, list(expected)), (
        "the old release confirmed no message"
    )
    deployment.run_planner_command("a", "backup ledger.backup")
    time.sleep(3)
    old_events = read_events(deployment)
    stop_nodes(deployment, signal.SIGKILL)

    deployment.binary = binary
    assert start_nodes(deployment), "the nodes did not start from the old disks"
    assert_flows_work(deployment, expected, "disks")
    new_events = read_events(deployment)
    for stream, rows in old_events.items():
        assert len(new_events[stream]) >= len(rows), f"{stream} lost rows"
        for old_row, new_row in zip(rows, new_events[stream]):
            assert all(new_row.get(key) == value for key, value in old_row.items()), (
                f"{stream}: {old_row} became {new_row}"
            )
    deployment.restore_backup("a", "ledger.backup")
    assert_flows_work(deployment, expected, "backup")
    open_flow(deployment, "new", sink="added")
    return (
        True,
        f"{len(expected)} flows and {sum(map(len, old_events.values()))} events",
    )


run_case(main)
