"""Expected failures for the gateway's rows of the README's known issues."""

import select
import socket
import subprocess
import time

import pytest
from conftest import SERVICE, StartGateway
from device_host import DeviceHost
from test_lan_faults import format_udp
from test_pairs import isolate_standby
from test_udp_clients import exchange_datagram, open_device

from testbed import (
    FLATWIRE,
    PORTS,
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


def check_reply_isolation(
    device: socket.socket, source: tuple[str, int], other_master: socket.socket
) -> None:
    """Send replies to `source` for 20 s, and raise KnownIssueError if `other_master` gets one."""
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        device.sendto(b"value", source)
        if (
            select.select([other_master], [], [], 0.1)[0]
            and other_master.recv(16) == b"value"
        ):
            raise KnownIssueError("a master got the reply to another master's request")


@pytest.mark.xfail(reason="known issue GU1", raises=KnownIssueError, strict=True)
def test_reply_goes_to_no_other_client_after_a_restart(
    start_gateway: StartGateway,
) -> None:
    (device, connect), listen = open_device(), ("127.0.0.1", next(PORTS))
    table = format_udp("east", listen="{}:{}".format(*listen))
    start_gateway("east", format_udp("west", connect=connect))
    west, masters = start_gateway("west", table), [open_device()[0] for _ in range(2)]
    source = exchange_datagram(masters[0], listen, device, b"first")
    west.close()
    start_gateway("west", table)
    exchange_datagram(masters[1], listen, device, b"second")
    check_reply_isolation(device, source, masters[1])


@pytest.mark.xfail(reason="known issue GU1", raises=KnownIssueError, strict=True)
def test_reply_of_a_device_without_connect_goes_to_no_other_peer(
    start_gateway: StartGateway,
) -> None:
    addresses = {name: ("127.0.0.1", next(PORTS)) for name in ["east", "west", "west2"]}
    for name, address in addresses.items():
        table = format_udp("east", listen="{}:{}".format(*address))
        peers = '["west", "west2"]' if name == "east" else '["east"]'
        start_gateway(name, table.replace('["east"]', peers))
    device, master, other_master = (open_device()[0] for _ in range(3))

    def exchange_request(client: socket.socket, name: str) -> None:
        """Each gateway must first learn its device's address from a datagram."""

        def try_exchange() -> bool:
            device.sendto(b"hello", addresses["east"])
            client.sendto(name.encode(), addresses[name])
            is_readable = select.select([device], [], [], 0.1)[0]
            return bool(is_readable) and device.recv(16) == name.encode()

        wait_until(try_exchange)

    exchange_request(other_master, "west2")
    exchange_request(master, "west")
    check_reply_isolation(device, addresses["east"], other_master)


@pytest.mark.xfail(reason="known issue GU2", raises=KnownIssueError, strict=True)
def test_idle_peer_that_stops_raises_an_alarm(start_gateway: StartGateway) -> None:
    (device, connect), listen = open_device(), ("127.0.0.1", next(PORTS))
    east = start_gateway("east", format_udp("west", connect=connect))
    west = start_gateway("west", format_udp("east", listen="{}:{}".format(*listen)))
    exchange_datagram(open_device()[0], listen, device, b"poll")
    east.close()
    # An idle TCP connection is reset after 8 s without its peer gateway.
    time.sleep(10)
    if not west.count_alarms("device_silent"):
        raise KnownIssueError("no alarm names the stopped peer")
