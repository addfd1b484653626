"""Expected failures for the gateway's rows of the README's known issues."""

import socket
import subprocess
import time

import pytest
from conftest import SERVICE, StartGateway
from device_host import DeviceHost
from test_contracts import fill_links_after_probe
from test_lan_faults import format_udp
from test_pairs import isolate_standby

from testbed import (
    FLATWIRE,
    PORTS,
    Cluster,
    format_table,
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


@pytest.mark.xfail(reason="known issue TE1", raises=KnownIssueError, strict=True)
def test_changed_service_keeps_a_flow_if_trips_take_the_probed_capacity(
    cluster: Cluster, start_gateway: StartGateway
) -> None:
    table = format_table(
        "[[udp]]",
        name=SERVICE,
        profile="dnp3",
        peers=["east"],
        listen=f"127.0.0.1:{next(PORTS)}",
    )
    old_gateway = start_gateway("west", table + "flow.max_message_bytes = 100")
    old_gateway.wait_until_protected()
    old_gateway.close()
    [old_id] = [
        flow["flow"] for flow in cluster.list_flows("west") if flow["name"] == SERVICE
    ]
    with fill_links_after_probe(cluster, table) as requests:
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline:
            # The new flow cannot fit now, so the old one must never close.
            if old_id not in [flow["flow"] for flow in cluster.list_flows("west")]:
                # A second open follows only a refusal.
                wait_until(lambda: sum(b"east" in data for data in requests) > 1)
                specs = [flow["spec"] for flow in cluster.list_flows("west")]
                assert 1_200 not in [spec["max_message_bytes"] for spec in specs]
                raise KnownIssueError("the old flow closed, and the new one is refused")


@pytest.mark.xfail(reason="known issue TN1", raises=KnownIssueError, strict=True)
def test_removed_peer_of_several_gets_nothing(start_gateway: StartGateway) -> None:
    listen, master = ("127.0.0.1", next(PORTS)), socket.socket(type=socket.SOCK_DGRAM)
    east2 = start_gateway(
        "east2", format_udp("west", connect=f"127.0.0.1:{next(PORTS)}")
    )
    table = format_udp("east", listen="{}:{}".format(*listen))
    old_table = table.replace('["east"]', '["east", "east2"]')
    west = start_gateway("west", old_table + "flow.max_message_bytes = 100")
    east2.wait_until_protected()
    west.wait_until_protected()
    west.close()
    west = start_gateway("west", table + "flow.peak_messages_per_second = 200000")
    west.read_alarm("flow_outdated", "refused")
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        master.sendto(b"operate", listen)
        if east2.read_metric('messages_total.*"received"'):
            raise KnownIssueError("a removed peer got a message")
