"""The gateway has real-time priority, except while a device floods it."""

import contextlib
import os
import socket
import subprocess

import pytest
from conftest import SERVICE, StartGateway
from testbed import PORTS, format_table, wait_until

FLOOD_PROCESS_COUNT = 4


@pytest.mark.skipif(
    len(os.sched_getaffinity(0)) <= FLOOD_PROCESS_COUNT,
    reason="the gateway and each flooding process need a core",
)
def test_flood_suspends_realtime_priority(start_gateway: StartGateway) -> None:
    port = next(PORTS)
    table = format_table(
        "[[udp]]",
        name=SERVICE,
        peers=["east"],
        profile="dnp3",
        listen=f"127.0.0.1:{port}",
    )
    gateway = start_gateway("west", table)
    gateway.wait_until_protected()
    pid = gateway.process.pid
    wait_until(lambda: os.sched_getscheduler(pid) == os.SCHED_FIFO)
    with contextlib.ExitStack() as stack:
        device = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        device.connect(("127.0.0.1", port))
        for _ in range(FLOOD_PROCESS_COUNT):
            process = subprocess.Popen(
                ["dd", "if=/dev/zero", "bs=64"], stdout=device.fileno()
            )
            stack.enter_context(process)
            stack.callback(process.kill)
        wait_until(lambda: os.sched_getscheduler(pid) == os.SCHED_OTHER)
    wait_until(lambda: os.sched_getscheduler(pid) == os.SCHED_FIFO)
