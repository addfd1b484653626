"""Devices on the gateway's own host, and hosts with several addresses."""

import select
import socket
from pathlib import Path

import pytest
from conftest import SERVICE, StartGateway
from test_datagrams import EAST_GROUP, WEST_GROUP, collect_frames, format_goose
from test_lan_faults import LONG_DEADLINE, format_udp

from testbed import (
    PORTS,
    Cluster,
    Gateway,
    build_frame,
    build_library,
    create_lan,
    format_table,
    open_raw_socket,
    run_ip,
    wait_until,
)


def test_frame_of_a_publisher_on_the_interface_of_the_gateway_is_carried(
    start_gateway: StartGateway,
) -> None:
    [interface], east_lan = create_lan(1), create_lan(2)
    start_gateway("east", format_goose(east_lan[0], ["west"], EAST_GROUP))
    start_gateway("west", format_goose(interface, ["east"], WEST_GROUP) + LONG_DEADLINE)
    raw, received = open_raw_socket(interface), collect_frames(east_lan[1])
    untagged = build_frame(WEST_GROUP, 0)
    for frame in [untagged, untagged[:12] + bytes.fromhex("81008005") + untagged[12:]]:
        wait_until(lambda frame=frame: raw.send(frame) and frame in received)


def count_sent_frames(gateway: Gateway, raw: socket.socket) -> int:
    """Return how many frames `gateway` has sent once it has read all that preceded this call.

    `raw` must reach the gateway's interface from the LAN.
    """
    marker = build_frame(WEST_GROUP, 0).replace(b"\x88\xb8", b"\x88\xba")
    raw.send(marker)
    gateway.read_alarm("message_rejected", "not GOOSE")
    return gateway.read_metric('messages_total.*"sent"') or 0


@pytest.fixture(params=["marked", "unmarked"])
def socket_marks(
    request: pytest.FixtureRequest, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Run the test also with gateways that cannot set `SO_MARK`."""
    if request.param == "unmarked":
        monkeypatch.setenv("LD_PRELOAD", build_library("unmarked_sockets.c", tmp_path))


@pytest.mark.usefixtures("socket_marks")
@pytest.mark.parametrize("is_bridge_port", [False, True])
def test_frame_with_an_address_of_the_host_is_sent_once(
    start_gateway: StartGateway, is_bridge_port: bool
) -> None:
    [name] = create_lan(1)
    interface, remote = (f"{name}s", name) if is_bridge_port else (name, f"{name}s")
    west = start_gateway(
        "west", format_goose(interface, ["east"], WEST_GROUP) + LONG_DEADLINE
    )
    west.wait_until_protected()
    raw, frame = open_raw_socket(interface), build_frame(WEST_GROUP, 0)
    raw.send(frame[:6] + raw.getsockname()[4] + frame[12:])
    assert count_sent_frames(west, open_raw_socket(remote)) == 1


@pytest.mark.parametrize("source", ["020000000001", "000000000000"])
def test_frame_on_the_loopback_device_is_sent_once(
    start_gateway: StartGateway, source: str
) -> None:
    west = start_gateway(
        "west", format_goose("lo", ["east"], WEST_GROUP) + LONG_DEADLINE
    )
    west.wait_until_protected()
    raw, frame = open_raw_socket("lo"), build_frame(WEST_GROUP, 0)
    raw.send(frame[:6] + bytes.fromhex(source) + frame[12:])
    assert count_sent_frames(west, raw) == 1


@pytest.mark.usefixtures("socket_marks")
@pytest.mark.parametrize("is_injected", [False, True])
def test_frame_that_the_host_bridges_or_injects_is_not_sent(
    cluster: Cluster, start_gateway: StartGateway, is_injected: bool
) -> None:
    west_lan, east_lan = create_lan(2), create_lan(2)
    run_ip(f"link add link {west_lan[0]} name {west_lan[0]}m up type macvlan")
    east = start_gateway(
        "east",
        format_goose(east_lan[0], ["west"], WEST_GROUP).replace(SERVICE, "in")
        + LONG_DEADLINE,
    )
    tables = format_table(
        "[[goose]]", name="in", interface=f"{west_lan[0]}m", peers=["east"]
    )
    interface = west_lan[0] if is_injected else f"{west_lan[1]}s"
    west = start_gateway(
        "west", tables + format_goose(interface, ["east"], WEST_GROUP) + LONG_DEADLINE
    )
    west.wait_until_protected()
    raw = open_raw_socket(east_lan[1] if is_injected else west_lan[0])
    received = collect_frames(west_lan[1])
    wait_until(lambda: raw.send(build_frame(WEST_GROUP, 0)) and received)
    east.close()
    cluster.close_flow("east", "in")
    assert count_sent_frames(west, open_raw_socket(west_lan[1])) == 0


def test_injected_frame_that_returns_at_another_interface_is_not_sent(
    cluster: Cluster, start_gateway: StartGateway
) -> None:
    west_lan, east_lan = create_lan(3), create_lan(2)
    table = format_goose(east_lan[0], ["west"], WEST_GROUP).replace(SERVICE, "in")
    east = start_gateway("east", table + LONG_DEADLINE)
    tables = format_table("[[goose]]", name="in", interface=west_lan[1], peers=["east"])
    tables += format_goose(west_lan[0], ["east"], WEST_GROUP) + LONG_DEADLINE
    west = start_gateway("west", tables)
    west.wait_until_protected()
    raw, received = open_raw_socket(east_lan[1]), collect_frames(west_lan[2])
    wait_until(lambda: raw.send(build_frame(WEST_GROUP, 0)) and received)
    east.close()
    cluster.close_flow("east", "in")
    # The same publisher's other states are still carried.
    local = open_raw_socket(west_lan[2])
    local.send(build_frame(WEST_GROUP, 1))
    assert count_sent_frames(west, local) == 1
    west.read_alarm("message_unexpected", "would loop")


@pytest.mark.parametrize(
    ("wildcard", "master_ip", "gateway_ip"),
    [
        ("0.0.0.0", "127.0.0.1", "127.0.0.2"),
        ("[::]", "127.0.0.1", "127.0.0.2"),
        ("[::]", "::1", "fd00::2"),
    ],
)
def test_wildcard_udp_service_replies_from_the_address_that_was_polled(
    start_gateway: StartGateway, wildcard: str, master_ip: str, gateway_ip: str
) -> None:
    run_ip("address replace fd00::2 dev lo nodad")
    family = socket.AF_INET6 if ":" in master_ip else socket.AF_INET
    master = socket.socket(family, socket.SOCK_DGRAM)
    device, port = socket.socket(type=socket.SOCK_DGRAM), next(PORTS)
    master.bind((master_ip, next(PORTS)))
    device.bind(("127.0.0.1", next(PORTS)))
    connect = "{}:{}".format(*device.getsockname())
    start_gateway("east", format_udp("west", connect=connect))
    start_gateway("west", format_udp("east", listen=f"{wildcard}:{port}"))
    wait_until(
        lambda: (
            master.sendto(b"poll", (gateway_ip, port))
            and select.select([device], [], [], 0.1)[0]
        )
    )
    reply = device.recvfrom(16)
    wait_until(
        lambda: device.sendto(*reply) and select.select([master], [], [], 0.1)[0]
    )
    assert master.recvfrom(16)[1][:2] == (gateway_ip, port)
