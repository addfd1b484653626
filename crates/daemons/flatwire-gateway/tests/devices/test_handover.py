"""A pair whose active gateway gets SIGTERM."""

import signal
import socket
import threading
import time
from collections.abc import Callable

import pytest
from conftest import SERVICE, StartGateway
from test_datagrams import (
    EAST_GROUP,
    WEST_GROUP,
    check_subsequence,
    collect_frames,
    format_goose,
)

from testbed import (
    PORTS,
    Gateway,
    build_frame,
    create_lan,
    format_table,
    open_raw_socket,
    wait_until,
)

HANDOVER_COUNT = 4
SEND_INTERVAL_S = 0.006
# The deadline leaves room for host stalls, so that no loss needs an excuse.
FLOW = "flow = { deadline_ms = 400, max_message_bytes = 160, burst_messages = 16, peak_messages_per_second = 200 }\n"


class Pair:
    """Two gateways of the endpoint `west`. The first starts as the active one."""

    def __init__(self, start_gateway: StartGateway, services: list[str]) -> None:
        addresses = [f"127.0.0.1:{next(PORTS)}" for _ in range(2)]
        self.start_gateway = start_gateway
        self.tables = [
            format_table("[redundancy]", listen=listen, partner=partner) + service
            for listen, partner, service in zip(addresses, addresses[::-1], services)
        ]
        self.active = start_gateway("west", self.tables[0])
        wait_until(lambda: self.active.read_metric("active"))
        self.start_standby()

    def start_standby(self) -> None:
        self.standby = self.start_gateway("west", self.tables[1])
        wait_until(lambda: self.standby.read_metric("active") == 0)

    def restart_active(self) -> None:
        """Do what `systemctl restart` does, and check that neither gateway reports a loss."""
        assert not self.active.count_alarms("message")
        self.active.process.terminate()
        assert self.active.process.wait(10) == 0
        assert self.standby.read_metric("active")
        self.active, self.tables = self.standby, self.tables[::-1]
        self.start_standby()


class Device:
    """Passes increasing indices to `send` until `stop_sending`."""

    def __init__(self, send: Callable[[int], object]) -> None:
        self.sent_count, self.stop = 0, threading.Event()
        self.thread = threading.Thread(target=self.send_packets, args=[send])
        self.thread.daemon = True
        self.thread.start()

    def send_packets(self, send: Callable[[int], object]) -> None:
        while not self.stop.wait(SEND_INTERVAL_S):
            send(self.sent_count)
            self.sent_count += 1

    def stop_sending(self) -> range:
        self.stop.set()
        self.thread.join()
        return range(self.sent_count)


def run_handovers(pair: Pair, east: Gateway) -> None:
    for _ in range(HANDOVER_COUNT):
        time.sleep(0.3)
        pair.restart_active()
    time.sleep(0.3)
    assert not pair.active.count_alarms("message") + east.count_alarms("message")


def start_goose_pair(start_gateway: StartGateway) -> tuple[Pair, Gateway, list[str]]:
    """Return the pair, its peer, and the device interface of each LAN."""
    (west_device, *interfaces), east_lan = create_lan(3), create_lan(2)
    east = start_gateway("east", format_goose(east_lan[0], ["west"], EAST_GROUP) + FLOW)
    services = [format_goose(name, ["east"], WEST_GROUP) + FLOW for name in interfaces]
    pair = Pair(start_gateway, services)
    for gateway in [east, pair.active]:
        wait_until(lambda: gateway.read_metric("healthy"))  # noqa: B023
    return pair, east, [west_device, east_lan[1]]


def format_udp(peer: str, **values: object) -> str:
    table = format_table(
        "[[udp]]", name=SERVICE, profile="goose", peers=[peer], **values
    )
    return table + FLOW


def start_publisher(interface: str, group: str) -> Device:
    raw = open_raw_socket(interface)
    return Device(lambda index: raw.send(build_frame(group, index)))


def test_handover_loses_no_frame_in_either_direction(
    start_gateway: StartGateway,
) -> None:
    pair, east, interfaces = start_goose_pair(start_gateway)
    groups = [WEST_GROUP, EAST_GROUP]
    collections = [collect_frames(name) for name in interfaces[::-1]]
    publishers = list(map(start_publisher, interfaces, groups))
    run_handovers(pair, east)
    sent_indices = [publisher.stop_sending() for publisher in publishers]
    time.sleep(0.5)
    for indices, group, frames in zip(sent_indices, groups, collections):
        expected = [build_frame(group, index) for index in indices]
        assert [frame for frame in frames if frame[:6] == expected[0][:6]] == expected


def test_handover_loses_no_datagram_that_goes_to_both_gateways(
    start_gateway: StartGateway,
) -> None:
    sender, receiver = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
    receiver.bind(("127.0.0.1", next(PORTS)))
    connect = "{}:{}".format(*receiver.getsockname())
    east = start_gateway("east", format_udp("west", connect=connect))
    ports = [next(PORTS), next(PORTS)]
    services = [format_udp("east", listen=f"127.0.0.1:{port}") for port in ports]
    pair = Pair(start_gateway, services)
    wait_until(lambda: pair.active.read_metric("healthy"))
    received: list[bytes] = []
    threading.Thread(
        target=lambda: received.extend(iter(lambda: receiver.recv(16), b"")),
        daemon=True,
    ).start()
    device = Device(
        lambda index: [
            sender.sendto(index.to_bytes(4), ("127.0.0.1", port)) for port in ports
        ]
    )
    run_handovers(pair, east)
    expected = [index.to_bytes(4) for index in device.stop_sending()]
    time.sleep(0.5)
    assert received == expected


@pytest.mark.parametrize("victim", ["active", "standby"])
def test_interrupted_handover_ends_in_a_takeover_without_a_duplicate(
    start_gateway: StartGateway, victim: str
) -> None:
    """The victim stalls during the overlap, until the other gateway has given up."""
    pair, _, interfaces = start_goose_pair(start_gateway)
    frames = collect_frames(interfaces[1])
    publisher = start_publisher(interfaces[0], WEST_GROUP)
    time.sleep(0.5)
    pair.active.process.terminate()
    time.sleep(0.07)
    process = getattr(pair, victim).process
    process.send_signal(signal.SIGSTOP)
    time.sleep(3 if victim == "standby" else 0.5)
    process.send_signal(signal.SIGCONT)
    assert pair.active.process.wait(10) == 0
    wait_until(lambda: pair.standby.read_metric("healthy"))
    time.sleep(0.3)
    sent = [build_frame(WEST_GROUP, index) for index in publisher.stop_sending()]
    wait_until(lambda: sent[-1] in frames)
    check_subsequence(frames, sent)
    assert len(frames) == len(sent) or pair.standby.count_alarms("message")


def test_takeover_reports_lost_frames_whose_pdu_is_unreadable(
    start_gateway: StartGateway,
) -> None:
    pair, _, interfaces = start_goose_pair(start_gateway)
    publisher = start_publisher(interfaces[0], WEST_GROUP)
    time.sleep(0.3)
    pair.active.process.kill()
    alarm = pair.standby.read_alarm("message_failed", "the takeover may have lost")
    publisher.stop_sending()
    assert WEST_GROUP in alarm["device"]
