"""Multicast UDP, as R-GOOSE and synchrophasors use it."""

import contextlib
import functools
import os
import signal
import socket
import time
from collections.abc import Iterator

import pytest
from conftest import SERVICE
from routed_site import Site

from testbed import Cluster, Gateway, format_table, wait_until

PORT = 102


@pytest.fixture
def sites(cluster: Cluster) -> Iterator[list[Site]]:
    endpoints = ["west", "east", "east2"]
    with contextlib.ExitStack() as stack:
        yield [
            Site(stack, endpoint, index) for index, endpoint in enumerate(endpoints, 1)
        ]
    for endpoint in endpoints:
        cluster.close_flow(endpoint, SERVICE)


def format_service(peers: list[str], group: str, **values: object) -> str:
    """The long deadline keeps a stall of the host from failing a datagram."""
    address = f"[{group}]:{PORT}" if ":" in group else f"{group}:{PORT}"
    table = format_table(
        "[[multicast]]",
        name=SERVICE,
        peers=peers,
        profile="goose",
        interface="lan",
        group=address,
        **values,
    )
    return table + "flow = { deadline_ms = 2000, peak_messages_per_second = 50 }\n"


def start_service(
    cluster: Cluster, site: Site, peers: list[str], group: str, **values: object
) -> Gateway:
    return site.start_gateway(cluster, format_service(peers, group, **values))


def count_messages(gateway: Gateway, direction: str) -> int | None:
    return gateway.read_metric(f'messages_total.*"{direction}"')


def wait_for_health(gateway: Gateway) -> None:
    wait_until(lambda: gateway.read_metric("healthy") == 1)


@pytest.mark.parametrize("group", ["239.1.1.1", "ff15::1"])
def test_datagrams_reach_the_group_at_each_peer_once_and_never_return(
    cluster: Cluster, sites: list[Site], group: str
) -> None:
    """Two sites publish to the same group."""
    west, east, east2 = sites
    gateways = [
        start_service(cluster, west, ["east", "east2"], group),
        start_service(cluster, east, ["west"], group),
        start_service(cluster, east2, ["west"], group, receive_only=True),
    ]
    devices = [site.join_group(group, PORT) for site in sites]
    for gateway in gateways[:2]:
        wait_for_health(gateway)
    devices[2].sendto(b"not selected", (group, PORT))
    for size in [0, 1, 300, 1_472]:
        state, reply = os.urandom(size), os.urandom(size)
        devices[0].sendto(state, (group, PORT))
        assert [device.recv(2_000) for device in devices[1:]] == [state, state]
        devices[1].sendto(reply, (group, PORT))
        assert devices[0].recv(2_000) == reply
    devices[0].sendto(bytes(1_473), (group, PORT))
    gateways[0].read_alarm("message_rejected", "max_message_bytes")
    assert [count_messages(gateway, "sent") for gateway in gateways] == [4, 4, 0]
    assert [count_messages(gateway, "received") for gateway in gateways] == [4, 4, 4]


def test_only_the_publisher_is_carried_and_each_fault_raises_an_alarm(
    cluster: Cluster, sites: list[Site]
) -> None:
    west, east, _ = sites
    group = "239.1.1.1"
    source = start_service(
        cluster, west, ["east"], group, publisher=west.device_ip, max_time_ms=100
    )
    destination = start_service(cluster, east, ["west"], group, receive_only=True)
    publisher, other = [
        west.device.open_socket(f"{west.subnet}{number}") for number in [2, 3]
    ]
    subscriber = east.join_group(group, PORT)
    wait_for_health(source)
    other.sendto(b"other source", (group, PORT))
    publisher.sendto(b"other port", (group, PORT + 1))
    publisher.sendto(b"selected", (group, PORT))
    assert subscriber.recv(100) == b"selected"
    source.read_alarm("device_silent", group)

    subscriber.close()
    east.router.run_ip("link delete lan")
    destination.read_alarm("lan_down")
    publisher.sendto(b"lost", (group, PORT))
    source.read_alarm("message_failed", west.device_ip)
    east.connect_router(east.router, 1)
    subscriber = east.join_group(group, PORT)
    subscriber.settimeout(0.2)

    def is_carried() -> bool:
        publisher.sendto(b"resumed", (group, PORT))
        with contextlib.suppress(socket.timeout):
            return subscriber.recv(100) == b"resumed"
        return False

    wait_until(is_carried)


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGKILL])
def test_pair_loses_no_datagram_in_a_handover_and_reports_those_of_a_takeover(
    cluster: Cluster, sites: list[Site], stop_signal: signal.Signals
) -> None:
    """Both sites publish, so the standby also hears what its partner sends to the group."""
    west, east, _ = sites
    group, indices = "239.1.1.1", range(50)
    peer = start_service(cluster, east, ["west"], group)
    active, standby = west.start_pair(cluster, format_service(["east"], group))
    devices = [site.join_group(group, PORT) for site in [west, east]]
    for gateway in [peer, active]:
        wait_for_health(gateway)

    def publish_index(index: int) -> None:
        for site_index, device in enumerate(devices):
            device.sendto(bytes([site_index, index]), (group, PORT))
        time.sleep(0.025)

    for index in indices:
        publish_index(index)
        if index == 20:
            active.process.send_signal(stop_signal)
    wait_for_health(standby)
    publish_index(len(indices))
    for site_index, device in enumerate(devices[::-1]):
        last = bytes([site_index, len(indices)])
        received = list(iter(functools.partial(device.recv, 2), last))
        expected = [bytes([site_index, index]) for index in indices]
        assert received == [datagram for datagram in expected if datagram in received]
        lost_count = len(expected) - len(received)
        sender = [standby, peer][site_index]
        wait_until(lambda: lost_count <= sender.count_alarms("message"))  # noqa: B023
        assert lost_count == 0 or stop_signal == signal.SIGKILL


def test_lost_membership_is_renewed_and_a_missing_address_raises_lan_down(
    cluster: Cluster, sites: list[Site]
) -> None:
    west, east, _ = sites
    group = "ff15::1"
    source = start_service(cluster, west, ["east"], group)
    destination = start_service(cluster, east, ["west"], group, receive_only=True)
    wait_for_health(source)
    # Linux discards the IPv6 addresses and memberships of an interface with such an MTU.
    west.router.run_ip("link set lan mtu 1200", "link set lan mtu 1500")
    wait_until(lambda: group in west.router.run_command("ip", "maddress"))
    east.router.run_ip("address flush dev lan")
    destination.read_alarm("lan_down", "has no IPv6 address")
    west.device.open_socket(f"{west.ipv6_subnet}2").sendto(b"trip", (group, PORT))
    source.read_alarm("message_failed")
