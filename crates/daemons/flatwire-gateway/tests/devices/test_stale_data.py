"""Data for a device that is cut off while the gateway's interface works, and lost resets."""

import contextlib
import os
import select
import signal
import socket
import subprocess
import time

import pytest
from conftest import SERVICE, StartGateway
from device_host import DeviceHost
from test_lan_faults import format_udp, wait_for_lan

from testbed import PORTS, Gateway, format_table, run_ip, wait_until

TCP_TABLE = (
    format_table("[[tcp]]", name=SERVICE, profile="iec104")
    + "flow.deadline_ms = 4000\n"
)


def connect_device(
    start_gateway: StartGateway, host: DeviceHost, is_device_server: bool
) -> tuple[Gateway, socket.socket, socket.socket]:
    """Return the gateway on the LAN of `host`, and that device's and the other's end of a connection."""
    device, remote = host.open_socket(socket.SOCK_STREAM), socket.socket()
    remote.bind(("127.0.0.1", next(PORTS)))
    remote.settimeout(20)
    server, client = (device, remote) if is_device_server else (remote, device)
    listen = ("127.0.0.1" if is_device_server else host.gateway_ip, next(PORTS))
    server.listen()
    connect = "{}:{}".format(*server.getsockname())
    east = start_gateway(
        "east", TCP_TABLE + format_table("", peer="west", connect=connect)
    )
    west = start_gateway(
        "west",
        TCP_TABLE + format_table("", peer="east", listen="{}:{}".format(*listen)),
    )
    east.wait_until_protected()
    west.wait_until_protected()
    client.connect(listen)
    client.sendall(b"select")
    connection = server.accept()[0]
    connection.settimeout(20)
    assert connection.recv(6, socket.MSG_WAITALL) == b"select"
    return (
        (east, connection, client) if is_device_server else (west, client, connection)
    )


def test_datagram_does_not_wait_for_address_resolution(
    start_gateway: StartGateway, host: DeviceHost
) -> None:
    device, master = (
        host.open_socket(socket.SOCK_DGRAM),
        socket.socket(type=socket.SOCK_DGRAM),
    )
    listen = ("127.0.0.1", next(PORTS))
    host.set_device_cable(False)
    start_gateway(
        "east", format_udp("west", connect="{}:{}".format(*device.getsockname()))
    ).wait_until_protected()
    west = start_gateway("west", format_udp("east", listen="{}:{}".format(*listen)))
    west.wait_until_protected()
    master.sendto(b"stale", listen)
    west.read_alarm("message_failed", "not_delivered at east")
    host.set_device_cable(True)
    wait_until(
        lambda: (
            master.sendto(b"fresh", listen) and select.select([device], [], [], 0.1)[0]
        )
    )
    assert device.recv(16) == b"fresh"


@pytest.mark.parametrize(
    ("is_device_server", "is_neighbor_known"),
    [(True, True), (False, True), (True, False)],
)
def test_command_for_a_silent_device_is_discarded_and_both_ends_are_reset(
    start_gateway: StartGateway,
    host: DeviceHost,
    is_device_server: bool,
    is_neighbor_known: bool,
) -> None:
    gateway, device, remote = connect_device(start_gateway, host, is_device_server)
    host.set_device_cable(False)
    if not is_neighbor_known:
        run_ip(f"neighbor flush dev {host.gateway_interface}")
    remote.sendall(b"operate")
    with pytest.raises(ConnectionResetError):
        remote.recv(16)
    gateway.read_alarm("stream_reset", host.device_ip)
    host.set_device_cable(True)
    with pytest.raises(ConnectionResetError):
        device.recv(16)


def test_command_is_not_confirmed_unless_the_device_acknowledges_it(
    start_gateway: StartGateway, host: DeviceHost
) -> None:
    server, listen = host.open_socket(socket.SOCK_STREAM), ("127.0.0.1", next(PORTS))
    server.listen()
    connect = "{}:{}".format(*server.getsockname())
    east = start_gateway(
        "east", TCP_TABLE + format_table("", peer="west", connect=connect)
    )
    west = start_gateway(
        "west",
        TCP_TABLE + format_table("", peer="east", listen="{}:{}".format(*listen)),
    )
    east.wait_until_protected()
    west.wait_until_protected()
    with socket.create_connection(listen, 20) as master, server.accept()[0]:
        host.set_device_cable(False)
        master.sendall(b"operate")
        west.read_alarm("message_failed", "unconfirmed at east")


def test_command_that_waits_in_a_paused_gateway_is_discarded(
    start_gateway: StartGateway, host: DeviceHost
) -> None:
    gateway, device, remote = connect_device(start_gateway, host, False)
    gateway.process.send_signal(signal.SIGSTOP)
    os.waitpid(gateway.process.pid, os.WUNTRACED)
    device.sendall(b"operate")
    time.sleep(4.1)
    gateway.process.send_signal(signal.SIGCONT)
    with pytest.raises(ConnectionResetError):
        remote.recv(16)


@pytest.mark.parametrize("is_announced", [False, True])
def test_command_that_waits_for_a_token_after_a_pause_is_discarded(
    start_gateway: StartGateway, is_announced: bool
) -> None:
    """The connection waits for a token before the pause, and the device writes again after it."""
    server = socket.create_server(("127.0.0.1", next(PORTS)))
    server.settimeout(20)
    listen, connect = ("127.0.0.1", next(PORTS)), "{}:{}".format(*server.getsockname())
    east = start_gateway(
        "east", TCP_TABLE + format_table("", peer="west", connect=connect)
    )
    table = format_table(
        "[[tcp]]",
        name=SERVICE,
        profile="iec104",
        peer="east",
        listen="{}:{}".format(*listen),
    )
    flow = "deadline_ms = 1000, burst_messages = 1, peak_messages_per_second = 0.25"
    gateway = start_gateway("west", table + f"flow = {{ {flow} }}\n")
    east.wait_until_protected()
    gateway.wait_until_protected()
    # The announcement of the first connection takes the only token for 4 s.
    first = socket.create_connection(listen, 20)
    with server.accept()[0]:
        device = first if is_announced else socket.create_connection(listen, 20)
        device.sendall(b"select")
        # Each reply takes the gateway's runtime through a poll of its sockets and timers.
        gateway.read_metric("active")
        gateway.read_metric("active")
        gateway.process.send_signal(signal.SIGSTOP)
        os.waitpid(gateway.process.pid, os.WUNTRACED)
        device.sendall(b"operate")
        time.sleep(1.1)
        gateway.process.send_signal(signal.SIGCONT)
        gateway.read_metric("active")
        # The gateway attributes the data of the next 140 ms to the pause.
        time.sleep(0.25)
        with contextlib.suppress(ConnectionError):
            device.sendall(b"retry")
        gateway.read_alarm("stream_reset", "during a stall")


def test_reset_reaches_an_idle_device_after_a_lan_outage(
    start_gateway: StartGateway, host: DeviceHost
) -> None:
    gateway, device, remote = connect_device(start_gateway, host, False)
    host.set_gateway_cable(False)
    wait_for_lan(gateway, False)
    remote.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, (1).to_bytes(8, "little"))
    remote.close()
    gateway.read_alarm("stream_reset", host.device_ip)
    # Discards the RST if it waits for address resolution, as a long outage does.
    run_ip(
        f"link set {host.gateway_interface} down",
        f"link set {host.gateway_interface} up",
    )
    host.set_gateway_cable(True)
    with pytest.raises(ConnectionResetError):
        device.recv(16)


def test_tcp_segments_fit_the_old_flow_while_a_larger_one_is_refused(
    start_gateway: StartGateway,
) -> None:
    server = socket.create_server(("127.0.0.1", next(PORTS)))
    server.settimeout(20)
    listen, connect = ("127.0.0.1", next(PORTS)), "{}:{}".format(*server.getsockname())
    table = TCP_TABLE + format_table("", peer="east", listen="{}:{}".format(*listen))
    east = start_gateway(
        "east", TCP_TABLE + format_table("", peer="west", connect=connect)
    )
    west = start_gateway("west", table)
    east.wait_until_protected()
    west.wait_until_protected()
    west.close()
    change = "flow.max_message_bytes = 1024\nflow.peak_messages_per_second = 200000\n"
    start_gateway("west", table + change).read_alarm("flow_outdated")
    client = socket.create_connection(listen, 20)
    client.sendall(bytes(1_000))
    assert server.accept()[0].makefile("rb").read(1_000) == bytes(1_000)


def test_firewall_that_refuses_the_discard_port_stops_no_datagram(
    start_gateway: StartGateway, host: DeviceHost
) -> None:
    device, listen = host.open_socket(socket.SOCK_DGRAM), ("127.0.0.1", next(PORTS))
    rule = f"ip daddr {host.device_ip} udp dport 9 drop"
    table = f"table ip lan {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}"
    subprocess.run(["nft", table], check=True)
    connect = "{}:{}".format(*device.getsockname())
    start_gateway("east", format_udp("west", connect=connect))
    start_gateway("west", format_udp("east", listen="{}:{}".format(*listen)))
    master = socket.socket(type=socket.SOCK_DGRAM)
    wait_until(
        lambda: (
            master.sendto(b"poll", listen) and select.select([device], [], [], 0.1)[0]
        )
    )


def test_departed_client_of_a_wildcard_listener_is_not_watched(
    start_gateway: StartGateway, host: DeviceHost
) -> None:
    server, port = socket.create_server(("127.0.0.1", next(PORTS))), next(PORTS)
    server.settimeout(20)
    connect = "{}:{}".format(*server.getsockname())
    east = start_gateway(
        "east", TCP_TABLE + format_table("", peer="west", connect=connect)
    )
    west = start_gateway(
        "west", TCP_TABLE + format_table("", peer="east", listen=f"0.0.0.0:{port}")
    )
    east.wait_until_protected()
    west.wait_until_protected()
    laptop = host.open_socket(socket.SOCK_STREAM)
    laptop.connect((host.gateway_ip, port))
    laptop_end = server.accept()[0]
    host.set_gateway_cable(False)
    wait_for_lan(west, False)
    with laptop_end, socket.create_connection(("127.0.0.1", port), 20):
        wait_for_lan(west, True)
        host.set_gateway_cable(True)
