"""Expected failures for the gateway's rows of the README's known issues."""

import contextlib
import itertools
import signal
import socket
import subprocess
import time

import pytest
from conftest import SERVICE, StartGateway
from device_host import DeviceHost
from test_datagrams import WEST_GROUP, collect_frames, format_goose
from test_lan_faults import LONG_DEADLINE, format_udp
from test_pairs import isolate_standby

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
    table += "flow = {{ deadline_ms = 1000, max_message_bytes = {} }}"
    options = ["--burst-messages", "1", "--peak-messages-per-second", "200"]
    names = (f"filler-{index}" for index in range(200))
    # A host stall can put the stop before the probe or after the switch.
    for _ in range(5):
        with contextlib.closing(Gateway(cluster, "west", table.format(100))) as west:
            west.wait_until_protected()
        west = start_gateway("west", table.format(1_200))
        west.wait_until_protected()
        time.sleep(1.2)
        west.process.send_signal(signal.SIGSTOP)
        time.sleep(1.5)
        fillers = list(
            itertools.takewhile(
                lambda name: cluster.reserve_flow(name, *options), names
            )
        )
        try:
            west.process.send_signal(signal.SIGCONT)
            time.sleep(1)
            if SERVICE not in [flow["name"] for flow in cluster.list_flows("west")]:
                raise KnownIssueError("the old flow closed, and the new one is refused")
        finally:
            west.close()
            for name in [*fillers, SERVICE]:
                cluster.close_flow("west", name)


@pytest.mark.xfail(reason="known issue TE3", raises=KnownIssueError, strict=True)
def test_frame_of_a_local_publisher_on_a_bridge_port_is_sent(
    start_gateway: StartGateway,
) -> None:
    [interface] = create_lan(1)
    west = start_gateway(
        "west", format_goose(f"{interface}s", ["east"], WEST_GROUP) + LONG_DEADLINE
    )
    west.wait_until_protected()
    raw, received = open_raw_socket(f"{interface}s"), collect_frames(interface)
    wait_until(lambda: raw.send(build_frame(WEST_GROUP, 0)) and received)
    time.sleep(0.2)
    if not west.read_metric('messages_total.*"sent"'):
        raise KnownIssueError("a selected frame was ignored")
