"""Commands that the gateway's own kernel would deliver after their bound."""

import contextlib
import itertools
import select
import socket
import subprocess
import time
from collections.abc import Iterator

import pytest
from conftest import SERVICE, StartGateway
from device_host import DeviceHost
from test_datagrams import EAST_GROUP, WEST_GROUP, collect_frames, format_goose
from test_lan_faults import LONG_DEADLINE, format_udp
from test_stacked_interfaces import SO_SNDBUFFORCE

from testbed import (
    PORTS,
    build_frame,
    create_lan,
    format_table,
    open_raw_socket,
    wait_until,
)

TCP_RTO_MIN_US = 45
BOUND_S = 0.1


class Tunnel:
    """Gateways between a master on the loopback interface and the device of `host`."""

    def __init__(
        self,
        start_gateway: StartGateway,
        host: DeviceHost,
        flow: str,
        is_device_server: bool = True,
    ) -> None:
        self.host, self.is_device_server = host, is_device_server
        self.server = (
            host.open_socket(socket.SOCK_STREAM)
            if is_device_server
            else socket.create_server(("127.0.0.1", next(PORTS)))
        )
        self.server.settimeout(2)
        self.server.listen()
        self.listen = (
            "127.0.0.1" if is_device_server else host.gateway_ip,
            next(PORTS),
        )
        table = format_table("[[tcp]]", name=SERVICE, profile="iec104")
        table += f"flow = {{ {flow} }}\n"
        connect = "{}:{}".format(*self.server.getsockname())
        listen = "{}:{}".format(*self.listen)
        self.east = start_gateway(
            "east", table + format_table("", peer="west", connect=connect)
        )
        self.west = start_gateway(
            "west", table + format_table("", peer="east", listen=listen)
        )
        self.east.wait_until_protected()
        self.west.wait_until_protected()

    @contextlib.contextmanager
    def connect_devices(self) -> Iterator[tuple[socket.socket, socket.socket]]:
        """Yield the master's and the device's end of a new connection."""
        # A host stall may have delayed an earlier connection past its timeout.
        while select.select([self.server], [], [], 0)[0]:
            self.server.accept()[0].close()
        with (
            socket.socket()
            if self.is_device_server
            else self.host.open_socket(socket.SOCK_STREAM)
        ) as client:
            client.connect(self.listen)
            with self.server.accept()[0] as connection:
                client.settimeout(20)
                connection.settimeout(20)
                ends = (client, connection)
                yield ends if self.is_device_server else (connection, client)


def require_short_retransmission_timeout() -> None:
    try:
        socket.socket().getsockopt(socket.IPPROTO_TCP, TCP_RTO_MIN_US)
    except OSError:
        pytest.skip("needs Linux 6.15")


def drop_commands(host: DeviceHost, condition: str) -> None:
    """Make the device drop the segments with data that meet the nftables `condition`."""
    chain = f"type filter hook input priority 0; tcp flags & psh != 0 {condition} drop"
    rules = f"flush ruleset; table ip lan {{ chain input {{ {chain}; }}; }}"
    subprocess.run(["nsenter", f"--net={host.namespace}", "nft", rules], check=True)


@pytest.mark.parametrize("is_device_server", [True, False])
def test_lost_command_is_retransmitted_within_its_bound(
    start_gateway: StartGateway, host: DeviceHost, is_device_server: bool
) -> None:
    require_short_retransmission_timeout()
    tunnel = Tunnel(start_gateway, host, "deadline_ms = 100", is_device_server)

    def send_command() -> bool:
        """Return whether it was on time, which a host stall can prevent."""
        drop_commands(host, "limit rate 1/hour burst 1 packets")
        with contextlib.suppress(OSError), tunnel.connect_devices() as (master, device):
            start = time.monotonic()
            master.sendall(b"operate")
            return device.recv(16) == b"operate" and time.monotonic() < start + BOUND_S
        return False

    wait_until(send_command, 60)


def test_command_that_is_lost_for_its_bound_is_not_retransmitted(
    start_gateway: StartGateway, host: DeviceHost
) -> None:
    """The default retransmission, after 0.2 s, would reach the device."""
    require_short_retransmission_timeout()
    tunnel = Tunnel(start_gateway, host, "deadline_ms = 100")

    def send_command() -> bool:
        """Return whether the gateway discarded it, which a host stall can prevent."""
        drop_commands(host, "")
        with contextlib.suppress(OSError), tunnel.connect_devices() as (master, device):
            master.sendall(b"operate")
            time.sleep(1.2 * BOUND_S)
            drop_commands(host, "tcp dport 1")
            if device.recv(16):
                return False
        count = tunnel.east.count_alarms("stream_reset")
        alarms = itertools.islice(tunnel.east.iter_alarms("stream_reset"), count)
        with contextlib.suppress(OSError):
            return any("lacked a command" in alarm["detail"] for alarm in alarms)
        return False

    wait_until(send_command, 60)


@pytest.mark.parametrize("flow_class", ["trip", "control"])
def test_command_behind_a_closed_window_is_discarded_or_reported(
    start_gateway: StartGateway, host: DeviceHost, flow_class: str
) -> None:
    flow = f'class = "{flow_class}", deadline_ms = 4000, peak_messages_per_second = 50'
    tunnel = Tunnel(start_gateway, host, flow)
    tunnel.server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
    with tunnel.connect_devices() as (master, _):
        master.sendall(bytes(4_000))
        tunnel.west.read_alarm("message_failed", "unconfirmed at east")
        if flow_class == "trip":
            tunnel.east.read_alarm("stream_reset", "lacked a command")
        else:
            tunnel.east.read_alarm("device_error", "may have reached the device late")


def change_queue(port: str, command: str) -> None:
    action, *arguments = command.split()
    subprocess.run(["tc", "qdisc", action, "dev", port, *arguments], check=True)


def fill_queue(port: str) -> None:
    """Send the traffic of 80 s at 10 kbit/s."""
    bulk = open_raw_socket(port)
    bulk.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 1 << 22)
    for _ in range(500):
        bulk.send(bytes(200))


class DatagramPath:
    """Gateways that carry frames or datagrams to the LAN of `host`, with a bound of 1 s."""

    def __init__(
        self, start_gateway: StartGateway, host: DeviceHost, protocol: str
    ) -> None:
        self.port, self.listen = host.gateway_interface, ("127.0.0.1", next(PORTS))
        self.device = host.open_socket(socket.SOCK_DGRAM)
        self.master = socket.socket(type=socket.SOCK_DGRAM)
        lan = create_lan(2)
        self.raw, self.packets = (
            open_raw_socket(lan[1]),
            collect_frames(f"{self.port}s"),
        )
        if protocol == "udp":
            connect = "{}:{}".format(*self.device.getsockname())
            east_table = format_udp("west", connect=connect)
            west_table = format_udp("east", listen="{}:{}".format(*self.listen))
        else:
            east_table = format_goose(self.port, ["west"], EAST_GROUP)
            west_table = format_goose(lan[0], ["east"], WEST_GROUP) + LONG_DEADLINE
        self.east = start_gateway("east", east_table)
        self.west = start_gateway("west", west_table.replace("4000", "1000"))
        wait_until(lambda: self.send_packet(0) or self.has_packet(0))

    def send_packet(self, index: int) -> None:
        frame = build_frame(WEST_GROUP, index, 60)
        self.master.sendto(frame, self.listen)
        self.raw.send(frame)

    def has_packet(self, index: int) -> bool:
        """Return whether packet `index` has arrived, after a pause of 0.2 s."""
        while select.select([self.device], [], [], 0.2)[0]:
            self.packets.append(self.device.recv(64))
        return build_frame(WEST_GROUP, index, 60) in self.packets

    def congest_port(self) -> None:
        """Fill the port's queue, and return when a packet with index 1 is overdue in it."""
        change_queue(self.port, f"add root tbf rate 10kbit burst 1600 limit {1 << 20}")
        fill_queue(self.port)
        wait_until(
            lambda: (
                self.send_packet(1)
                or self.has_packet(1)
                or self.east.count_alarms("device_error")
            )
        )
        self.east.read_alarm("device_error", "did not leave the physical port")

    def drain_port(self) -> None:
        """Return when the queue has sent its packets."""
        change_queue(self.port, f"change root tbf rate 1gbit burst 1m limit {1 << 20}")
        fill_queue(self.port)
        wait_until(lambda: self.send_packet(3) or self.has_packet(3))


@pytest.mark.parametrize("protocol", ["goose", "udp"])
def test_no_packet_is_queued_behind_an_overdue_one(
    start_gateway: StartGateway, host: DeviceHost, protocol: str
) -> None:
    path = DatagramPath(start_gateway, host, protocol)
    path.congest_port()
    for _ in range(10):
        path.send_packet(2)
        time.sleep(0.2)
    path.east.read_alarm("device_error", "still holds a packet past its bound")
    # No copy of packet 2 is on its way once its bound has ended.
    time.sleep(1)
    path.drain_port()
    assert not path.has_packet(2)


def test_datagram_that_the_queue_drops_is_not_confirmed(
    start_gateway: StartGateway, host: DeviceHost
) -> None:
    """A new client's socket has seen no transmit timestamp, as with a driver that gives none."""
    path = DatagramPath(start_gateway, host, "udp")
    change_queue(path.port, "add root handle 1: tbf rate 80bit burst 1600 limit 1600")
    change_queue(path.port, "add parent 1:1 pfifo_head_drop limit 100")
    fill_queue(path.port)

    def send_dropped_datagram() -> int:
        path.master = socket.socket(type=socket.SOCK_DGRAM)
        path.send_packet(1)
        for _ in range(15):
            time.sleep(0.1)
            fill_queue(path.port)
        return path.east.count_alarms("device_error")

    wait_until(send_dropped_datagram)
    path.west.read_alarm("message_failed", "unconfirmed at east")
