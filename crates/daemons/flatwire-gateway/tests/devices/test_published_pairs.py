"""Rows of services.csv at a redundant pair, and while a version changes them."""

import contextlib
import signal
import socket
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from inventory_cluster import InventoryCluster
from routed_site import Router, Site
from test_datagrams import WEST_GROUP, collect_frames
from test_handover import Device
from test_services import FORECAST

from testbed import (
    PORTS,
    Gateway,
    build_frame,
    create_lan,
    format_table,
    open_raw_socket,
    wait_until,
)

GROUP, PORT = "239.1.1.1", 102
HEADER = "name,profile,source,destinations,deadline_ms,max_message_bytes,burst_messages,peak_messages_per_second,group,publisher,max_time_ms,source_interface,destination_interface"


@pytest.fixture
def stack() -> Iterator[contextlib.ExitStack]:
    with contextlib.ExitStack() as exit_stack:
        yield exit_stack


@pytest.fixture
def network(stack: contextlib.ExitStack) -> InventoryCluster:
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    cluster = InventoryCluster(directory, FORECAST, 20)
    stack.callback(cluster.close)
    cluster.start_nodes()
    return cluster


def format_row(
    name: str,
    group: str = f"{GROUP}:{PORT}",
    is_idle: bool = False,
    publisher: str = "",
    max_time_ms: int = 60_000,
    ends: str = "west,east",
    interfaces: str = "lan,lan",
) -> str:
    """The long deadline keeps a stall of the host from failing a packet."""
    profile, rate = (
        "c37118" if "." in group else "goose",
        "1,1" if is_idle else "64,200",
    )
    return f"{name},{profile},{ends},2000,160,{rate},{group},{publisher},{max_time_ms},{interfaces}"


def publish_rows(network: InventoryCluster, rows: list[str]) -> None:
    (network.directory / "inventory/services.csv").write_text(
        "\n".join([HEADER, *rows])
    )
    network.publish_inventory()


def wait_for_version(gateways: list[Gateway], version: int) -> None:
    for gateway in gateways:
        wait_until(lambda: gateway.read_metric("network_version") == version)  # noqa: B023


def wait_for_health(gateway: Gateway, flow_count: int = 1) -> None:
    wait_until(lambda: gateway.read_metric("healthy") == flow_count)


def start_publisher(site: Site) -> Device:
    device = site.device.open_socket(site.device_ip)
    return Device(lambda index: device.sendto(index.to_bytes(4), (GROUP, PORT)))


def test_takeover_reports_the_datagrams_of_a_row_without_trips(
    stack: contextlib.ExitStack, network: InventoryCluster
) -> None:
    publish_rows(network, [format_row("phasors")])
    west = Site(stack, "west", 1)
    pair = west.start_pair(network, "")
    wait_for_version(pair, 2)
    publisher = start_publisher(west)
    stack.callback(publisher.stop_sending)
    time.sleep(0.3)
    standby, active = sorted(
        pair, key=lambda gateway: gateway.read_metric("active") or 0
    )
    active.process.kill()
    standby.read_alarm("message_failed", "the takeover may have lost")


def test_changed_rows_miss_no_datagram(
    stack: contextlib.ExitStack, network: InventoryCluster
) -> None:
    def list_rows(max_time_ms: int) -> list[str]:
        idle_rows = [
            format_row(
                f"idle-{index}", f"239.1.2.{index}:{PORT}", True, "", max_time_ms
            )
            for index in range(100)
        ]
        return [*idle_rows, format_row("phasors", max_time_ms=max_time_ms)]

    publish_rows(network, list_rows(60_000))
    west = Site(stack, "west", 1)
    gateway = west.start_gateway(network, "")
    wait_until(lambda: gateway.read_metric("flow_state") is not None)
    publisher = start_publisher(west)
    publish_rows(network, list_rows(50_000))
    wait_for_version([gateway], 3)
    time.sleep(0.3)
    sent_count = len(publisher.stop_sending())
    counters = '(?:messages_total.*"sent"|alarms_total.*"message_rejected")'
    wait_until(lambda: gateway.read_metric(counters) == sent_count)


def test_no_gateway_selects_the_datagrams_of_another_but_each_selects_a_device_on_their_port(
    stack: contextlib.ExitStack, network: InventoryCluster
) -> None:
    """Both gateways are on one LAN, and ten rows deliver to its group."""
    site, router = Site(stack, "west", 1), Router(stack)
    site.connect_router(router, 4)
    addresses = [f"{site.subnet}{10 + index}" for index in range(10)]
    site.device.run_ip(*(f"address add {address}/24 dev lan" for address in addresses))
    rows = [format_row(f"from-{ip}", publisher=ip, is_idle=True) for ip in addresses]
    publish_rows(network, [*rows, format_row("return", ends="east,west")])
    west, east = (
        site.start_gateway(network, ""),
        router.start_gateway(network, "east", ""),
    )
    subscriber = site.join_group(GROUP, PORT)
    for gateway in [west, east]:
        wait_for_health(gateway, 2)
    time.sleep(2)

    def publish_datagram(address: str, port: int = 0) -> list[tuple[str, int]]:
        """Return the sources from which the subscriber gets it again."""
        device = site.device.open_socket(address, port)
        device.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_LOOP, 0)
        device.sendto(address.encode(), (GROUP, PORT))
        copies = [subscriber.recvfrom(16) for _ in range(1 + (address in addresses))]
        assert all(datagram == address.encode() for datagram, _ in copies)
        return [source for _, source in copies]

    sources = {source for address in addresses for source in publish_datagram(address)}
    [port] = {port for _, port in sources}
    assert publish_datagram(site.device_ip, port) == [(f"{site.subnet}1", port)]
    east.read_alarm("message_unexpected", "could loop")
    assert east.read_metric('messages_total.*"sent"') == len(addresses) + 1


def start_trips(
    stack: contextlib.ExitStack, network: InventoryCluster, lans: list[list[str]]
) -> tuple[Device, list[bytes]]:
    """Start the east gateway, and return the west publisher and the frames that cross."""
    east = Gateway(network, "east", format_table("", interface=lans[1][0]))
    stack.callback(east.close)
    raw, frames = open_raw_socket(lans[0][-1]), collect_frames(lans[1][-1])
    wait_for_health(east)
    return Device(lambda index: raw.send(build_frame(WEST_GROUP, index))), frames


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGKILL])
def test_standby_without_the_rows_loses_no_frame_silently(
    stack: contextlib.ExitStack, network: InventoryCluster, stop_signal: signal.Signals
) -> None:
    """The standby's second home never answers, which delays its first table by 1 s."""
    publish_rows(network, [format_row("trip", WEST_GROUP, interfaces=",")])
    lans, ports = [create_lan(3), create_lan(2)], [next(PORTS), next(PORTS)]
    silent_home = stack.enter_context(socket.socket(socket.AF_UNIX))
    silent_home.bind(str(network.directory / "silent.sock"))
    silent_home.listen()

    def start_member(index: int) -> Gateway:
        listen, partner = (
            f"127.0.0.1:{port}" for port in [ports[index], ports[1 - index]]
        )
        tables = format_table("", interface=lans[0][index])
        tables += format_table("[redundancy]", listen=listen, partner=partner)
        tables += format_table("[[goose]]", name="own", interface="lo", peers=["east"])
        gateway = Gateway(network, "west", tables)
        stack.callback(gateway.close)
        return gateway

    active = start_member(0)
    publisher, frames = start_trips(stack, network, lans)
    network.summary["endpoints"]["west"].insert(0, silent_home.getsockname())
    active.read_alarm("partner_lost")
    standby = start_member(1)
    wait_until(lambda: active.count_alarms("partner_found"))
    time.sleep(0.1)
    active.process.send_signal(stop_signal)
    wait_until(lambda: standby.read_metric("active") and standby.read_metric("healthy"))
    time.sleep(0.1)
    sent = [build_frame(WEST_GROUP, index) for index in publisher.stop_sending()]
    wait_until(lambda: sent[-1] in frames)
    assert frames == sent or standby.count_alarms("message_failed")


def test_removed_goose_rows_stall_no_other_trip(
    stack: contextlib.ExitStack, network: InventoryCluster
) -> None:
    """Closing their sockets one after the other takes longer than the trip's bound."""
    lans, row = (
        [create_lan(2), create_lan(2)],
        format_row("trip", WEST_GROUP, interfaces=","),
    )
    idle_rows = [
        format_row(f"idle-{index}", f"01:0c:cd:02:00:{index:02x}", True, interfaces=",")
        for index in range(80)
    ]
    publish_rows(network, [row, *idle_rows])
    west = Gateway(network, "west", format_table("", interface=lans[0][0]))
    stack.callback(west.close)
    publisher, frames = start_trips(stack, network, lans)
    publish_rows(network, [row])
    wait_for_version([west], 3)
    time.sleep(0.3)
    sent = [build_frame(WEST_GROUP, index) for index in publisher.stop_sending()]
    wait_until(lambda: sent[-1] in frames)
    assert frames == sent


def test_raw_sockets_do_not_grow_with_the_goose_rows(
    stack: contextlib.ExitStack, network: InventoryCluster
) -> None:
    """The kernel offers each frame to every one, which delays the trips of a handover."""
    interface, row_count = create_lan(1)[0], 20
    rows = [
        format_row(f"idle-{index}", f"01:0c:cd:02:00:{index:02x}", True, interfaces=",")
        for index in range(row_count)
    ]
    publish_rows(network, rows)
    west = Gateway(network, "west", format_table("", interface=interface))
    stack.callback(west.close)
    wait_until(lambda: west.read_metric("flow_state") is not None)
    lines = Path("/proc/net/packet").read_text().splitlines()
    index = str(socket.if_nametoindex(interface))
    assert sum(line.split()[4] == index for line in lines) < row_count


def test_rows_that_share_a_socket_keep_their_frames_while_all_of_them_change(
    stack: contextlib.ExitStack, network: InventoryCluster
) -> None:
    """There are more groups than sockets, and more changes than one batch holds."""
    lans = [create_lan(2), create_lan(2)]
    groups = [f"01:0c:cd:02:00:{index:02x}" for index in range(40)]

    def format_rows(max_time_ms: int) -> list[str]:
        return [
            format_row(f"row-{index}", group, True, "", max_time_ms, interfaces=",")
            for index, group in enumerate(groups)
        ]

    publish_rows(network, format_rows(60_000))
    gateways = [
        Gateway(network, name, format_table("", interface=lan[0]))
        for name, lan in zip(["west", "east"], lans, strict=True)
    ]
    for gateway in gateways:
        stack.callback(gateway.close)
    wait_until(lambda: gateways[0].read_metric("healthy") == 1)
    publish_rows(network, format_rows(50_000))
    wait_for_version(gateways, 3)
    raw, frames = open_raw_socket(lans[0][1]), collect_frames(lans[1][1])
    time.sleep(1)
    sent = [build_frame(group, 1) for group in groups]
    for frame in sent:
        raw.send(frame)
    wait_until(lambda: len(frames) >= len(sent))
    assert sorted(frames) == sent


@pytest.mark.parametrize("change", ["name", "selection", "exchange"])
def test_renamed_rows_miss_no_frame_without_an_alarm(
    stack: contextlib.ExitStack, network: InventoryCluster, change: str
) -> None:
    """The row with the frames is in the last batch. It can also get an APPID, or the name of another row."""
    lan, row_count = create_lan(2), 200
    groups = [f"01:0c:cd:02:00:{index:02x}" for index in range(1, row_count)]

    def publish_names(names: list[str], app_id: str = "") -> None:
        rows = [
            format_row(name, group, group != WEST_GROUP, interfaces=",") + f",{app_id}"
            for name, group in zip(names, [*groups, WEST_GROUP], strict=True)
        ]
        table = "\n".join([f"{HEADER},app_id", *rows])
        (network.directory / "inventory/services.csv").write_text(table)
        network.publish_inventory()

    names = [f"row-{index:03}" for index in range(row_count)]
    publish_names(names)
    west = Gateway(network, "west", format_table("", interface=lan[0]))
    stack.callback(west.close)
    wait_until(lambda: west.read_metric("flow_state") is not None)
    raw = open_raw_socket(lan[1])
    sent_pattern, first_count = 'messages_total.*"sent"', 0
    while not west.read_metric(sent_pattern):
        first_count += bool(raw.send(build_frame(WEST_GROUP, 0xFFFF)))
        time.sleep(0.1)

    def count_frames() -> int:
        alarm_count = west.count_alarms("message_(?:rejected|throttled)")
        return (west.read_metric(sent_pattern) or 0) + alarm_count

    earlier_count = count_frames()
    publisher = Device(lambda index: raw.send(build_frame(WEST_GROUP, index)))
    publish_names(
        names[::-1] if change == "exchange" else [f"{name}-new" for name in names],
        "0x0000" if change == "selection" else "",
    )
    wait_for_version([west], 3)
    time.sleep(0.3)
    sent_count = len(publisher.stop_sending())
    wait_until(lambda: count_frames() >= earlier_count + sent_count)
    assert (west.read_metric(sent_pattern) or 0) <= first_count + sent_count


@pytest.mark.parametrize("protocol", ["multicast", "udp"])
def test_renamed_rows_miss_no_datagram(
    stack: contextlib.ExitStack, network: InventoryCluster, protocol: str
) -> None:
    west = Site(stack, "west", 1)

    def publish_names(suffix: str) -> None:
        rows = [
            format_row(f"idle-{index}{suffix}", f"239.1.2.{index}:{PORT}", True) + ",,,"
            for index in range(100)
        ]
        rows.append(
            format_row(f"phasors{suffix}") + ",,,"
            if protocol == "multicast"
            else f"phasors{suffix},c37118,west,east,2000,160,64,200,,,,,,10.1.0.1:{PORT},127.0.0.1:{PORT},udp"
        )
        table = "\n".join([f"{HEADER},listen,connect,protocol", *rows])
        (network.directory / "inventory/services.csv").write_text(table)
        network.publish_inventory()

    publish_names("")
    gateway = west.start_gateway(network, "")
    device = west.device.open_socket(west.device_ip)
    address = (GROUP if protocol == "multicast" else f"{west.subnet}1", PORT)
    counters = '(?:messages_total.*"sent"|alarms_total.*"message_rejected")'
    wait_until(lambda: device.sendto(b"", address) or gateway.read_metric(counters))
    time.sleep(0.1)
    earlier_count = gateway.read_metric(counters) or 0
    publisher = Device(lambda index: device.sendto(index.to_bytes(4), address))
    publish_names("-new")
    wait_for_version([gateway], 3)
    time.sleep(0.3)
    expected_count = earlier_count + len(publisher.stop_sending())
    wait_until(lambda: (gateway.read_metric(counters) or 0) >= expected_count)
