"""The relays' record of GOOSE frames that were not delivered."""

import json
import os
import signal
import subprocess
import time
from typing import Any

import pytest
from conftest import SERVICE, StartGateway
from test_contracts import GooseLink, build_state

from testbed import FLATWIRE, Cluster, wait_until

DEADLINE_MS = 1_000
CONTROL_BLOCK = "G"


def wait_for_row(cluster: Cluster, relay: str, event: str, state_number: int) -> Any:
    """Return the trip event of `relay` for the frame with `state_number`."""
    command = [FLATWIRE, "events", "trips", "--json", "--flow", SERVICE]
    command += ["--relay", cluster.summary["relays"][relay]["socket"]]

    def find_row() -> Any:
        rows = map(json.loads, subprocess.check_output(command).splitlines())
        expected = (event, CONTROL_BLOCK, state_number, 7)
        keys = ["event", "control_block", "st_num", "sq_num"]
        return next(
            (row for row in rows if tuple(map(row.get, keys)) == expected), None
        )

    wait_until(find_row)
    return find_row()


def send_state(link: GooseLink, state_number: int) -> None:
    link.raw.send(build_state(1, ord(CONTROL_BLOCK), state_number, 7))


def pause_process(process: subprocess.Popen[bytes]) -> None:
    process.send_signal(signal.SIGSTOP)
    os.waitpid(process.pid, os.WUNTRACED)


@pytest.fixture
def link(start_gateway: StartGateway) -> GooseLink:
    return GooseLink(start_gateway, f"flow.deadline_ms = {DEADLINE_MS}\n")


def test_trip_that_stalls_in_the_sending_gateway(
    cluster: Cluster, link: GooseLink
) -> None:
    pause_process(link.west.process)
    send_state(link, 901)
    time.sleep(1.1 * DEADLINE_MS / 1e3)
    link.west.process.send_signal(signal.SIGCONT)
    link.west.read_alarm("message_rejected", "gocbRef G, stNum 901, sqNum 7")
    for relay in ["a0", "b0"]:
        row = wait_for_row(cluster, relay, "rejected", 901)
        assert "inside the sender or its gateway" in row["detail"]
        assert row["age_us"] > 1_000 * DEADLINE_MS >= row["bound_us"]
        assert "a3>a4>a5" in row["route"] and "b3>b4>b5" in row["route"]


def test_trip_that_stalls_in_the_receiving_gateway(
    cluster: Cluster, link: GooseLink
) -> None:
    send_state(link, 902)
    wait_for_row(cluster, "a8", "delivered", 902)
    pause_process(link.east.process)
    send_state(link, 903)
    row = wait_for_row(cluster, "a8", "unconfirmed", 903)
    assert "did not answer" in row["detail"]
    # The eight emulated links alone take 4 ms.
    assert row["age_us"] >= 4_000
    assert "a3>a4>a5" in row["route"]
    ingress_row = wait_for_row(cluster, "a0", "unconfirmed", 903)
    assert ingress_row["sequence"] == row["sequence"]
    link.west.read_alarm("message_failed", "gocbRef G, stNum 903, sqNum 7")
