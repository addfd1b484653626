"""Expected failures for the gateway's rows of the README's known issues."""

import itertools
import socket
import subprocess
import threading
import time

import pytest
from conftest import SERVICE, StartGateway
from device_host import DeviceHost
from test_contracts import PROBE_PREFIX
from test_datagrams import WEST_GROUP, format_goose
from test_lan_faults import LONG_DEADLINE, format_udp
from test_local_addresses import count_sent_frames
from test_pairs import intercept_requests, isolate_standby

from testbed import (
    FLATWIRE,
    PORTS,
    Cluster,
    Gateway,
    build_frame,
    create_lan,
    format_table,
    open_raw_socket,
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
    options = ["--burst-messages", "1", "--peak-messages-per-second", "200"]
    names = (f"filler-{index}" for index in range(200))
    fillers: list[str] = []
    is_filled = threading.Event()

    def fill_links() -> None:
        fillers.extend(
            itertools.takewhile(
                lambda name: cluster.reserve_flow(name, *options), names
            )
        )
        is_filled.set()

    # After the probe, the next request with the service's name closes the old flow.
    patterns = [PROBE_PREFIX, SERVICE.encode()]
    proxied_cluster = intercept_requests(cluster, patterns, fill_links)
    west = Gateway(proxied_cluster, "west", table + "flow.max_message_bytes = 1200")
    try:
        assert is_filled.wait(60)
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline:
            # The new flow cannot fit now, so the old one must never close.
            if SERVICE not in [flow["name"] for flow in cluster.list_flows("west")]:
                raise KnownIssueError("the old flow closed, and the new one is refused")
    finally:
        west.close()
        for name in fillers:
            cluster.close_flow("west", name)


@pytest.mark.xfail(reason="known issue TE3", raises=KnownIssueError, strict=True)
def test_local_frame_with_a_foreign_source_address_on_a_bridge_port_is_sent(
    start_gateway: StartGateway,
) -> None:
    [interface] = create_lan(1)
    west = start_gateway(
        "west", format_goose(f"{interface}s", ["east"], WEST_GROUP) + LONG_DEADLINE
    )
    west.wait_until_protected()
    open_raw_socket(f"{interface}s").send(build_frame(WEST_GROUP, 0))
    if count_sent_frames(west, open_raw_socket(interface)) == 0:
        raise KnownIssueError("a selected frame was ignored")
