"""Measure the one-way delay from device to device through two gateways on the same home relays.

No link is crossed, so the result is the cost of both gateways plus both API hops. Run it as root:
unshare --net sh -c 'ip link set lo up && python3 measure_latency.py [LAB_UP_OPTIONS]'
"""

import contextlib
import socket
import statistics
import struct
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from testbed import (
    PORTS,
    Cluster,
    Gateway,
    build_frame,
    create_lan,
    format_table,
    open_raw_socket,
)

SO_TIMESTAMPNS = 35
SAMPLE_COUNT = 2_000
INTERVAL_S = 0.003
GROUP = "01:0c:cd:01:00:00"
HOST = "127.0.0.1"
FLOW = "flow.peak_messages_per_second = 500\n"


def print_latency(
    name: str, send: Callable[[bytes], object], receiver: socket.socket
) -> None:
    """Print quantiles of the time from `send` to the kernel's receive timestamp."""
    receiver.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    receiver.settimeout(1)
    delays_us: list[float] = []
    for index in range(SAMPLE_COUNT):
        frame = build_frame(GROUP, index)
        time.sleep(INTERVAL_S)
        sent_ns = time.time_ns()
        send(frame)
        with contextlib.suppress(TimeoutError):
            packet = b""
            while packet != frame:
                packet, controls, _, _ = receiver.recvmsg(2048, 256)
            data = next(
                data for level, _, data in controls if level == socket.SOL_SOCKET
            )
            seconds, nanoseconds = struct.unpack("qq", data)
            delays_us.append((seconds * 10**9 + nanoseconds - sent_ns) / 1e3)
    quantiles = statistics.quantiles(delays_us, n=100)
    print(
        f"{name}: p50 {quantiles[49]:.0f} us, p99 {quantiles[98]:.0f} us, max {max(delays_us):.0f} us, lost {SAMPLE_COUNT - len(delays_us)}"
    )


def main() -> None:
    west_lan, east_lan = create_lan(2), create_lan(2)
    gateway_port, device_port = next(PORTS), next(PORTS)
    sides = [
        ("west", "west2", west_lan[0], [GROUP], {"listen": f"{HOST}:{gateway_port}"}),
        ("west2", "west", east_lan[0], [], {"connect": f"{HOST}:{device_port}"}),
    ]
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = Cluster(directory, 2, *sys.argv[1:])
        stack.callback(cluster.close)
        for endpoint, peer, interface, groups, address in sides:
            tables = [
                format_table(
                    "[[goose]]",
                    name="goose",
                    peers=[peer],
                    interface=interface,
                    groups=groups,
                ),
                format_table(
                    "[[udp]]", name="udp", peers=[peer], profile="dnp3", **address
                ),
                format_table(
                    "[[tcp]]", name="tcp", peer=peer, profile="iec104", **address
                ),
            ]
            gateway = Gateway(cluster, endpoint, FLOW.join(tables) + FLOW)
            stack.callback(gateway.close)
            gateway.wait_until_protected()
        time.sleep(1)
        print_latency(
            "goose", open_raw_socket(west_lan[1]).send, open_raw_socket(east_lan[1])
        )
        device = socket.socket(type=socket.SOCK_DGRAM)
        device.bind((HOST, device_port))
        print_latency(
            "udp", lambda data: device.sendto(data, (HOST, gateway_port)), device
        )
        listener = socket.create_server((HOST, device_port))
        client = socket.create_connection((HOST, gateway_port))
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        print_latency("tcp", client.send, listener.accept()[0])


if __name__ == "__main__":
    main()
