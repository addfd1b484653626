"""Devices and publishers that are replaced, or fall silent."""

import contextlib
import socket
import time

import pytest
from conftest import SERVICE, StartGateway
from device_host import DeviceHost
from test_datagrams import EAST_GROUP, WEST_GROUP, collect_frames, format_goose
from test_lan_faults import LONG_DEADLINE, PUBLISHER, format_udp
from test_services import Grid
from test_udp_clients import exchange_datagram, open_device

from testbed import (
    PORTS,
    SOL_PACKET,
    Cluster,
    build_frame,
    create_lan,
    format_table,
    open_raw_socket,
    run_ip,
    wait_until,
)

PACKET_QDISC_BYPASS = 20


@pytest.mark.parametrize("is_ipv6", [False, True])
def test_replaced_device_gets_datagrams_again_and_the_lost_ones_are_reported(
    start_gateway: StartGateway, host: DeviceHost, is_ipv6: bool
) -> None:
    prefix, listen = f"fd01:{next(PORTS):x}::", ("127.0.0.1", next(PORTS))
    run_ip(f"address add {prefix}1/64 dev {host.gateway_interface} nodad")
    host.run_ip(f"address add {prefix}2/64 dev {host.device_interface} nodad")
    # The kernel alone would keep the old address for ten minutes or more.
    cache = "ndisc_cache" if is_ipv6 else "arp_cache"
    run_ip(
        f"ntable change name {cache} dev {host.gateway_interface} base_reachable 1200000"
    )
    device = host.open_socket(socket.SOCK_DGRAM, f"{prefix}2" * is_ipv6)
    connect = ("[{}]:{}" if is_ipv6 else "{}:{}").format(*device.getsockname())
    east = start_gateway("east", format_udp("west", connect=connect))
    start_gateway("west", format_udp("east", listen="{}:{}".format(*listen)))
    master, _ = open_device()
    exchange_datagram(master, listen, device, b"first")

    def replace_device() -> int:
        """Return the alarm count, which is zero if no datagram went to the old address."""
        suffix = next(PORTS).to_bytes(2).hex(":")
        host.run_ip(f"link set {host.device_interface} address 02:00:00:01:{suffix}")
        exchange_datagram(master, listen, device, suffix.encode())
        return east.count_alarms("message_failed")

    wait_until(replace_device)
    assert east.read_alarm("message_failed", "link address")["device"] == connect


@pytest.mark.parametrize("protocol", ["udp", "tcp"])
def test_idle_device_that_falls_silent_raises_an_alarm(
    start_gateway: StartGateway, host: DeviceHost, protocol: str
) -> None:
    connect = f"{host.device_ip}:1"
    tcp_table = format_table(
        "[[tcp]]", name=SERVICE, profile="dnp3", peer="west", connect=connect
    )
    host.set_device_cable(False)
    east = start_gateway(
        "east", tcp_table if protocol == "tcp" else format_udp("west", connect=connect)
    )
    assert east.read_alarm("device_silent")["device"] == connect
    host.set_device_cable(True)
    assert east.read_alarm("device_found")["device"] == connect


def test_unheard_group_spare_device_and_silent_publisher_raise_alarms(
    start_gateway: StartGateway,
) -> None:
    west_lan, east_lan = create_lan(2), create_lan(2)
    east = start_gateway("east", format_goose(east_lan[0], ["west"], EAST_GROUP))
    table = format_goose(west_lan[0], ["east"], WEST_GROUP) + LONG_DEADLINE
    west = start_gateway("west", table + f'publishers = ["{PUBLISHER}"]')
    raw, received = open_raw_socket(west_lan[1]), collect_frames(east_lan[1])
    frame = build_frame(WEST_GROUP, 0)
    wait_until(lambda: raw.send(frame) and received)
    spare_frame = frame[:11] + b"\x09" + frame[12:]

    def is_spare_reported() -> bool:
        raw.send(spare_frame)
        count = west.count_alarms("message_rejected")
        return count > rejected_count

    rejected_count = west.count_alarms("message_rejected")
    wait_until(is_spare_reported)
    alarm = west.read_alarm("message_rejected", f"publisher {PUBLISHER} is silent")
    assert alarm["device"].startswith("02:00:00:00:00:09")
    assert east.read_alarm("device_silent", "since the start")["device"] == EAST_GROUP
    assert PUBLISHER in west.read_alarm("device_silent", "on this LAN")["device"]
    assert PUBLISHER in east.read_alarm("device_silent", "from the peers")["device"]
    raw.send(frame)
    assert PUBLISHER in west.read_alarm("device_found", "APPID")["device"]


def test_publisher_of_another_service_is_not_taken_for_a_spare_device(
    cluster: Cluster, start_gateway: StartGateway
) -> None:
    interface, device = create_lan(2)
    table = format_goose(interface, ["east"], WEST_GROUP) + LONG_DEADLINE
    silent_service = table + 'publishers = ["02:00:00:00:00:08"]\n'
    other_service = table.replace(SERVICE, "other") + f'publishers = ["{PUBLISHER}"]\n'
    west = start_gateway("west", silent_service + other_service)
    west.wait_until_protected()
    raw, frame = open_raw_socket(device), build_frame(WEST_GROUP, 0)

    def count_rejections() -> int:
        return west.read_metric(f'alarms_total.*"{SERVICE}".*"message_rejected"') or 0

    wait_until(
        lambda: raw.send(frame[:11] + b"\x09" + frame[12:]) and count_rejections()
    )
    time.sleep(0.3)
    expected = count_rejections()
    raw.send(frame)
    wait_until(lambda: west.read_metric('messages_total.*"other".*"sent"'))
    assert count_rejections() == expected
    west.close()
    cluster.close_flow("west", "other")


def test_local_publisher_that_linux_hides_raises_an_alarm(
    start_gateway: StartGateway,
) -> None:
    """One bypasses the queueing discipline, and one has a foreign source address on a bridge's port."""
    [plain], [name] = create_lan(1), create_lan(1)
    gateways = []
    for endpoint, interface in [("west", plain), ("west2", f"{name}s")]:
        table = format_goose(interface, ["east"], WEST_GROUP)
        gateways.append(
            start_gateway(endpoint, table + f'publishers = ["{PUBLISHER}"]')
        )
        gateways[-1].wait_until_protected()
        raw = open_raw_socket(interface)
        raw.setsockopt(SOL_PACKET, PACKET_QDISC_BYPASS, interface == plain)
        raw.send(build_frame(WEST_GROUP, 0))
    for gateway in gateways:
        assert (
            gateway.read_alarm("device_silent", "of this publisher")["device"]
            == PUBLISHER
        )


def test_changed_udp_row_reports_its_silent_device_again(host: DeviceHost) -> None:
    """The alarm of the row's previous version ends unless the next one raises it."""
    host.set_device_cable(False)
    row = f"meter,dnp3,udp,west,east,4000,127.0.0.1:{next(PORTS)},{host.device_ip}:1,,,"
    with contextlib.ExitStack() as stack:
        grid = Grid(stack)
        east = grid.gateways[1]
        grid.publish_rows([row + "100"])
        wait_until(lambda: east.count_alarms("device_silent"))
        alarm_count = east.count_alarms("device_silent")
        grid.publish_rows([row + "90"])
        wait_until(lambda: east.count_alarms("device_silent") > alarm_count)
