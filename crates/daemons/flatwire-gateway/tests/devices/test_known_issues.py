"""Expected failures for the gateway's rows of the README's known issues."""

import socket
import subprocess
import time

import pytest
from conftest import SERVICE, StartGateway
from device_host import DeviceHost
from test_lan_faults import format_udp
from test_pairs import isolate_standby

from testbed import (
    FLATWIRE,
    Cluster,
    wait_until,
)


class KnownIssueError(Exception):
    """The expected failure. Any other exception is a failed set-up."""


@pytest.mark.xfail(reason="known issue K4", raises=KnownIssueError, strict=True)
def test_datagram_is_not_confirmed_before_a_cable_fault_is_detected(
    cluster: Cluster, start_gateway: StartGateway, host: DeviceHost
) -> None:
    device = host.open_socket(socket.SOCK_DGRAM)
    connect = "{}:{}".format(*device.getsockname())
    start_gateway("east", format_udp("west", connect=connect))
    # This gateway only opens the flow, and has it closed after the test.
    west = start_gateway("west", format_udp("east", connect=connect))
    west.wait_until_protected()
    west.close()
    command = [FLATWIRE, "send", SERVICE, "command", "--endpoint", "west"]
    command += [f"--relay={relay}" for relay in cluster.summary["endpoints"]["west"]]

    def is_confirmed() -> bool:
        return subprocess.run(command, check=False).returncode == 0

    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        host.set_device_cable(True)
        wait_until(is_confirmed, 60)
        assert device.recv(16) == b"command"
        # The gateway keeps its carrier, as it does until its adapter reports a pulled cable.
        host.set_device_cable(False)
        if is_confirmed():
            raise KnownIssueError("a datagram that reached no device was confirmed")


@pytest.mark.xfail(reason="known issue U10", raises=KnownIssueError, strict=True)
def test_standby_behind_a_failed_switch_never_takes_over(
    start_gateway: StartGateway,
) -> None:
    _, standby = isolate_standby(start_gateway)
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        if standby.read_metric("active"):
            raise KnownIssueError("a gateway without a LAN replaced its partner")


@pytest.mark.xfail(reason="known issue U10", raises=KnownIssueError, strict=True)
def test_isolated_standby_returns_the_role_without_publishers_or_devices(
    start_gateway: StartGateway,
) -> None:
    _, standby = isolate_standby(start_gateway, has_publisher=False)
    wait_until(lambda: standby.read_metric("active"))
    # With a publisher or a device, it resigns within 3.5 s of its takeover.
    time.sleep(3.5)
    if not standby.has_resigned():
        raise KnownIssueError("a gateway without a LAN kept the role")
