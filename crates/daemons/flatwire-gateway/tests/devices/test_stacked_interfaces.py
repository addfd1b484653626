"""Stacked interfaces, address labels, and the queue in front of the physical port.

A VLAN interface is simulated, and bonds have unit tests, since a test host's kernel may lack both.
"""

import select
import socket
import subprocess
import time
from pathlib import Path

import pytest
from conftest import StartGateway
from device_host import DeviceHost
from test_contracts import build_state
from test_datagrams import EAST_GROUP, WEST_GROUP, collect_frames, format_goose
from test_lan_faults import LONG_DEADLINE, format_udp, start_pair, wait_for_lan
from test_udp_clients import exchange_datagram

from testbed import (
    PORTS,
    build_frame,
    create_lan,
    create_port,
    open_raw_socket,
    run_ip,
    wait_until,
)

SO_SNDBUFFORCE = 32


def test_vlan_interface_raises_lan_down_and_gets_no_frame(
    start_gateway: StartGateway, tmp_path: Path
) -> None:
    west_lan, east_lan = create_lan(2), create_lan(2)
    east = start_gateway("east", format_goose(east_lan[0], ["west"], EAST_GROUP))
    start_gateway(
        "west", format_goose(west_lan[0], ["east"], WEST_GROUP) + LONG_DEADLINE
    )
    wait_for_lan(east, True)
    (tmp_path / "vlan").mkdir()
    (tmp_path / "vlan" / east_lan[0]).touch()
    # The suite has its own /proc, and the mount ends with the gateway.
    subprocess.run(
        ["mount", "--bind", tmp_path, f"/proc/{east.process.pid}/net"], check=True
    )
    east.read_alarm("lan_down", "set interface to its parent")
    raw, received = open_raw_socket(west_lan[1]), collect_frames(east_lan[1])
    wait_until(
        lambda: raw.send(build_state(1, 65, 7, 0)) and east.count_alarms("device_error")
    )
    assert not received


@pytest.mark.parametrize("fault", ["down", "nomaster"])
def test_failed_port_names_the_frames_that_were_confirmed_just_before(
    start_gateway: StartGateway, fault: str
) -> None:
    """A port that leaves its bridge, like a failed member of a bond, causes no `lan_down`."""
    west_lan, east_lan = create_lan(2), create_lan(2)
    start_gateway(
        "west", format_goose(west_lan[0], ["east"], WEST_GROUP) + LONG_DEADLINE
    )
    bridge = east_lan[0].partition("p")[0]
    east = start_gateway("east", format_goose(bridge, ["west"], EAST_GROUP))
    raw, received = open_raw_socket(west_lan[1]), collect_frames(east_lan[1])

    def fail_port_after_frame() -> int:
        """Return the alarm count, which is zero until the gateway has seen a failure."""
        run_ip(f"link set {east_lan[1]}s master {bridge} up")
        received.clear()
        wait_until(lambda: raw.send(build_state(1, 65, 7, 0)) and received)
        run_ip(f"link set {east_lan[1]}s {fault}")
        return east.count_alarms("message_failed")

    wait_until(fail_port_after_frame)
    east.read_alarm("message_failed", "the LAN fault may have lost")


def create_bridge(cable: str) -> str:
    """Put `cable` in a new bridge behind a guest's port, and return the bridge's name."""
    bridge = f"br{next(PORTS)}"
    run_ip(
        f"link add {bridge} up type bridge",
        f"link add {bridge}g up type veth peer name {bridge}h",
        f"link set {bridge}h master {bridge} up",
        f"link set {cable} master {bridge}",
    )
    return bridge


@pytest.mark.parametrize("is_macvlan", [False, True])
def test_pulled_cable_behind_a_bridge_confirms_no_frame(
    start_gateway: StartGateway, is_macvlan: bool
) -> None:
    west_lan, east_lan = create_lan(2), create_lan(2)
    interface = bridge = create_bridge(east_lan[0])
    if is_macvlan:
        run_ip(
            f"link add link {bridge} name {(interface := bridge + 'm')} up type macvlan"
        )
    east = start_gateway("east", format_goose(interface, ["west"], EAST_GROUP))
    west = start_gateway(
        "west", format_goose(west_lan[0], ["east"], WEST_GROUP) + LONG_DEADLINE
    )
    raw, guest_frames = open_raw_socket(west_lan[1]), collect_frames(f"{bridge}g")
    wait_until(lambda: raw.send(build_state(1, 65, 7, 0)) and guest_frames)
    run_ip(f"link set {east_lan[0]}s down")
    east.read_alarm("lan_down", f'port "{east_lan[0]}" of bridge')
    frame = build_state(2, 65, 8, 0)
    wait_until(lambda: raw.send(frame) and frame in guest_frames)
    assert (
        "unconfirmed at east" in west.read_alarm("message_failed", "stNum 8")["detail"]
    )


def test_standby_takes_over_for_a_pulled_cable_behind_a_bridge(
    start_gateway: StartGateway,
) -> None:
    lan = create_lan(2)
    pair = start_pair(start_gateway, list(map(create_bridge, lan)), ["127.0.0.1"] * 2)
    run_ip(f"link set {lan[0]}s down")
    wait_until(lambda: [gateway.read_metric("active") for gateway in pair] == [0, 1])


@pytest.mark.parametrize("has_bands", [False, True])
@pytest.mark.parametrize("protocol", ["goose", "bridged_goose", "udp"])
def test_packet_passes_the_traffic_of_the_host_or_is_unconfirmed(
    start_gateway: StartGateway, host: DeviceHost, protocol: str, has_bands: bool
) -> None:
    """The host's own traffic fills the port's queue for 80 s."""
    port, listen = host.gateway_interface, ("127.0.0.1", next(PORTS))
    device, master = (
        host.open_socket(socket.SOCK_DGRAM),
        socket.socket(type=socket.SOCK_DGRAM),
    )
    lan = create_lan(2)
    raw, frames = open_raw_socket(lan[1]), collect_frames(f"{port}s")
    if protocol == "udp":
        east_table = format_udp("west", connect="{}:{}".format(*device.getsockname()))
        west_table = format_udp("east", listen="{}:{}".format(*listen))
    else:
        interface = port if protocol == "goose" else create_bridge(port)
        east_table = format_goose(interface, ["west"], EAST_GROUP)
        west_table = format_goose(lan[0], ["east"], WEST_GROUP) + LONG_DEADLINE
    east = start_gateway("east", east_table)
    west = start_gateway("west", west_table.replace("4000", "1000"))

    def send_packet(index: int) -> bool:
        """Return whether an earlier packet with `index` has arrived."""
        frame = build_frame(WEST_GROUP, index, 60)
        master.sendto(frame, listen)
        raw.send(frame)
        is_readable = select.select([device], [], [], 0.2)[0]
        return frame in frames or bool(is_readable and device.recv(64) == frame)

    wait_until(lambda: send_packet(0))
    commands = [f"root handle 1: tbf rate 10kbit burst 1600 limit {1 << 20}"]
    commands += ["parent 1:1 pfifo_fast"] * has_bands
    for command in commands:
        subprocess.run(
            ["tc", "qdisc", "add", "dev", port, *command.split()], check=True
        )
    bulk = open_raw_socket(port)
    bulk.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 1 << 22)
    for _ in range(500):
        bulk.send(bytes(200))
    if has_bands:
        wait_until(lambda: send_packet(1))
    else:
        wait_until(lambda: send_packet(1) or east.count_alarms("device_error"))
        east.read_alarm("device_error", "did not leave the physical port")
        west.read_alarm("message_failed", "unconfirmed at east")


@pytest.mark.parametrize("suffix", [":1", "a"])
def test_address_label_is_not_taken_for_an_interface(
    start_gateway: StartGateway, host: DeviceHost, suffix: str
) -> None:
    name, subnet = host.gateway_interface, host.gateway_ip.removesuffix(".1")
    run_ip(f"address add {subnet}.3/25 dev {name} label {name}{suffix}")
    east = start_gateway("east", format_udp("west", connect=f"{host.device_ip}:1"))
    wait_for_lan(east, True)
    run_ip(f"address delete {subnet}.3/25 dev {name}")
    host.set_gateway_cable(False)
    assert east.read_alarm("lan_down")["detail"] == f'interface "{name}" has no carrier'


def test_unplugged_bridge_port_concerns_only_the_device_behind_it(
    start_gateway: StartGateway, host: DeviceHost
) -> None:
    bridge = host.gateway_interface.partition("p")[0]
    create_port(spare := f"{bridge}p2")
    run_ip(
        f"address flush dev {host.gateway_interface}",
        f"address add {host.gateway_ip}/24 dev {bridge}",
    )
    device, listen = host.open_socket(socket.SOCK_DGRAM), ("127.0.0.1", next(PORTS))
    connect = "{}:{}".format(*device.getsockname())
    east = start_gateway("east", format_udp("west", connect=connect))
    start_gateway("west", format_udp("east", listen="{}:{}".format(*listen)))
    master = socket.socket(type=socket.SOCK_DGRAM)
    exchange_datagram(master, listen, device, b"first")
    error_count = east.count_alarms("(?:device_error|lan_down|message_failed)")
    run_ip(f"link set {spare} down")
    time.sleep(2.5)
    exchange_datagram(master, listen, device, b"second")
    assert east.count_alarms("(?:device_error|lan_down|message_failed)") == error_count
    host.run_ip(f"link set {host.device_interface} down")
    east.read_alarm("lan_down", "has no carrier")
