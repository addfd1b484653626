"""Expected failures for the gateway's rows of docs/known-issues.md."""

import hashlib
import socket
import subprocess
import time

import pytest
from conftest import SERVICE, StartGateway
from device_host import DeviceHost
from test_datagrams import EAST_GROUP, WEST_GROUP, format_goose
from test_lan_faults import format_udp, wait_for_lan
from test_pairs import isolate_standby
from test_silence import PACKET_QDISC_BYPASS

from testbed import (
    FLATWIRE,
    SOL_PACKET,
    Cluster,
    build_frame,
    create_lan,
    open_raw_socket,
    run_ip,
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
    message_file = cluster.directory / "datagram"
    service_id = hashlib.sha256(SERVICE.encode()).digest()[:4]
    message_file.write_bytes(b"\x04" + service_id + b"\x01" + bytes(4) + b"command")
    command = [FLATWIRE, "send", SERVICE, f"--file={message_file}", "--endpoint=west"]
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


EXPECTED_FAILURE = pytest.mark.xfail(
    reason="known issue TE3", raises=KnownIssueError, strict=True
)


@pytest.mark.parametrize(
    "bypasses_queue", [False, pytest.param(True, marks=EXPECTED_FAILURE)]
)
def test_frame_of_any_local_publisher_is_sent(
    start_gateway: StartGateway, bypasses_queue: bool
) -> None:
    """One bypasses the queueing discipline, and one has a foreign source address on a bridge's port."""
    [name] = create_lan(1)
    interface = name if bypasses_queue else f"{name}s"
    west = start_gateway("west", format_goose(interface, ["east"], WEST_GROUP))
    west.wait_until_protected()
    raw = open_raw_socket(interface)
    raw.setsockopt(SOL_PACKET, PACKET_QDISC_BYPASS, bypasses_queue)
    for index in range(20):
        raw.send(build_frame(WEST_GROUP, index))
        time.sleep(0.1)
    if not west.read_metric('messages_total.*"sent"'):
        raise KnownIssueError("no frame of the local publisher was sent")


@pytest.mark.xfail(reason="known issue GU3", raises=KnownIssueError, strict=True)
def test_unplugged_bridge_port_without_a_subscriber_raises_no_alarm(
    start_gateway: StartGateway,
) -> None:
    lan = create_lan(2)
    bridge = lan[0].partition("p")[0]
    east = start_gateway("east", format_goose(bridge, ["west"], EAST_GROUP))
    wait_for_lan(east, True)
    run_ip(f"link set {lan[1]} down")
    time.sleep(3)
    if east.count_alarms("lan_down"):
        raise KnownIssueError("a port that leads to no device raised lan_down")
