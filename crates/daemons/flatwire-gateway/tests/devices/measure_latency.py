"""Measure the delay from device to device through two gateways on the same home relays, by stage.

timestamps.c records when each process wakes up and when it writes each message. Run as root:
unshare --net sh -c 'ip link set lo up && python3 measure_latency.py [OPTIONS] [LAB_UP_OPTIONS]'
"""

import argparse
import contextlib
import os
import socket
import statistics
import struct
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path
from unittest import mock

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
INTERVAL_S = 0.003
GROUP = "01:0c:cd:01:00:00"
HOST = "127.0.0.1"
FLOW = "flow.peak_messages_per_second = 500\n"
RECORD = struct.Struct("QQ")
RECORD_COUNT = 1 << 16
LOAD_POLICIES = {"idle": os.SCHED_IDLE, "normal": os.SCHED_OTHER}

# A function that sends a message, and the socket on which the message arrives.
Channel = tuple[Callable[[bytes], object], socket.socket]


class Stage:
    """The timestamps of the processes that make up one stage of the path."""

    def __init__(self, name: str) -> None:
        self.name = name
        self.descriptor = os.memfd_create(name)
        self.clear_records()

    def clear_records(self) -> None:
        """Set every timestamp to zero."""
        os.pwrite(self.descriptor, bytes(RECORD.size * RECORD_COUNT), 0)

    def read_record(self, index: int) -> tuple[int, ...]:
        """Return the times of the wake-up and of the write for message `index`."""
        return RECORD.unpack(
            os.pread(self.descriptor, RECORD.size, RECORD.size * index)
        )

    @contextlib.contextmanager
    def preload_library(self, library: Path) -> Iterator[None]:
        """Assign the processes that start inside the context to this stage."""
        path = f"/proc/{os.getpid()}/fd/{self.descriptor}"
        with mock.patch.dict(os.environ, LD_PRELOAD=str(library), TIMESTAMP_FILE=path):
            yield


def transfer_frame(channel: Channel, frame: bytes) -> tuple[int, int]:
    """Return the time before the send call, and the kernel's receive timestamp."""
    send, receiver = channel
    receiver.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    receiver.settimeout(1)
    time.sleep(INTERVAL_S / 3)
    sent_ns = time.time_ns()
    send(frame)
    packet = b""
    while packet != frame:
        packet, controls, _, _ = receiver.recvmsg(2048, 256)
        if not packet:
            raise ConnectionError("the gateway closed the TCP connection")
    for level, _, data in controls:
        if level == socket.SOL_SOCKET:
            seconds, nanoseconds = struct.unpack("qq", data)
            return sent_ns, seconds * 10**9 + nanoseconds
    raise OSError("the packet has no SO_TIMESTAMPNS timestamp")


def open_udp_socket(port: int = 0) -> socket.socket:
    """Bind a UDP socket on the loopback interface."""
    device = socket.socket(type=socket.SOCK_DGRAM)
    device.bind((HOST, port))
    return device


def open_controls(stack: contextlib.ExitStack) -> dict[str, Channel]:
    """Open two paths without flatwire: a direct one, and one with `cat` as the gateway."""
    sender, forwarder, device = (open_udp_socket() for _ in range(3))
    sender.connect(forwarder.getsockname())
    output = open_udp_socket()
    output.connect(device.getsockname())
    process = subprocess.Popen(
        ["cat"], stdin=forwarder.fileno(), stdout=output.fileno()
    )
    stack.enter_context(process)
    stack.callback(process.kill)
    return {
        "control: driver": (output.send, device),
        "control: cat": (sender.send, device),
    }


def start_spinners(stack: contextlib.ExitStack, policy: int) -> None:
    """Start a busy loop with scheduling policy `policy` on each core of this process."""
    for core in os.sched_getaffinity(0):
        process = stack.enter_context(
            subprocess.Popen(["sh", "-c", "while :; do :; done"])
        )
        stack.callback(process.kill)
        os.sched_setaffinity(process.pid, {core})
        os.sched_setscheduler(process.pid, policy, os.sched_param(0))


def measure_delays(
    channel: Channel,
    stages: list[Stage],
    controls: dict[str, Channel],
    sample_count: int,
) -> dict[str, list[int]]:
    """Return the delays of each stage in nanoseconds. Controls alternate with the messages."""
    delays_ns = defaultdict(list)
    # The second home relay may still have to write the previous channel's last message.
    time.sleep(0.1)
    for stage in stages:
        stage.clear_records()
    for index in range(sample_count):
        frame = build_frame(GROUP, index)
        try:
            start_ns, received_ns = transfer_frame(channel, frame)
        except TimeoutError:
            continue
        except ConnectionError:
            break
        delays_ns["total"].append(received_ns - start_ns)
        for stage in stages:
            wake_ns, write_ns = stage.read_record(index)
            assert write_ns, f"{stage.name} has no timestamp for message {index}"
            end_ns = received_ns if stage is stages[-1] else write_ns
            delays_ns[stage.name].append(end_ns - start_ns)
            delays_ns[f"{stage.name}, awake"].append(end_ns - max(start_ns, wake_ns))
            start_ns = end_ns
        for name, control in controls.items():
            start_ns, received_ns = transfer_frame(control, frame)
            delays_ns[name].append(received_ns - start_ns)
    return delays_ns


def print_table(results: dict[str, dict[str, list[int]]], sample_count: int) -> None:
    """Print a column for each protocol and a row for each stage."""
    rows = defaultdict(list, {"p50/p99/max, us": list(results)})
    for delays_ns in results.values():
        for name, samples in delays_ns.items():
            quantiles = statistics.quantiles(samples, n=100, method="inclusive")
            values = quantiles[49], quantiles[98], max(samples)
            rows[name].append("/".join(f"{value / 1e3:.0f}" for value in values))
        rows["missing samples"].append(str(sample_count - len(delays_ns["total"])))
    for name, cells in rows.items():
        print(f"{name:23}" + " ".join(f"{cell:14}" for cell in cells).rstrip())


def start_path(
    stack: contextlib.ExitStack, stages: list[Stage], lab_options: list[str]
) -> dict[str, Channel]:
    """Start the relays and both gateways, and return the channel of each protocol."""
    west_lan, east_lan = create_lan(2), create_lan(2)
    gateway_port, device_port = next(PORTS), next(PORTS)
    sides = [
        ("west", "west2", west_lan[0], [GROUP], {"listen": f"{HOST}:{gateway_port}"}),
        ("west2", "west", east_lan[0], [], {"connect": f"{HOST}:{device_port}"}),
    ]
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    library, source = (
        directory / "timestamps.so",
        Path(__file__).with_name("timestamps.c"),
    )
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source], check=True)
    with stages[1].preload_library(library):
        cluster = Cluster(directory, 2, *lab_options)
    stack.callback(cluster.close)
    for stage, (endpoint, peer, interface, groups, address) in zip(stages[::2], sides):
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
            format_table("[[tcp]]", name="tcp", peer=peer, profile="iec104", **address),
        ]
        with stage.preload_library(library):
            gateway = Gateway(cluster, endpoint, FLOW.join(tables) + FLOW)
        stack.callback(gateway.close)
        gateway.wait_until_protected()
    time.sleep(1)
    device = open_udp_socket(device_port)
    listener = socket.create_server((HOST, device_port))
    listener.settimeout(10)
    client = socket.create_connection((HOST, gateway_port))
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return {
        "tcp": (client.send, listener.accept()[0]),
        "udp": (lambda data: device.sendto(data, (HOST, gateway_port)), device),
        "goose": (open_raw_socket(west_lan[1]).send, open_raw_socket(east_lan[1])),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument(
        "--sample-count", type=int, default=2_000, help="messages for each protocol"
    )
    parser.add_argument(
        "--load",
        choices=LOAD_POLICIES,
        help="a busy loop on each core: idle only keeps the core from halting, normal competes for it",
    )
    arguments, lab_options = parser.parse_known_args()
    if not 2 <= arguments.sample_count <= RECORD_COUNT:
        parser.error(f"--sample-count must be from 2 to {RECORD_COUNT}")
    stages = [Stage("ingress gateway"), Stage("relay"), Stage("egress gateway")]
    with contextlib.ExitStack() as stack:
        channels, controls = (
            start_path(stack, stages, lab_options),
            open_controls(stack),
        )
        if arguments.load:
            start_spinners(stack, LOAD_POLICIES[arguments.load])
        results = {
            protocol: measure_delays(channel, stages, controls, arguments.sample_count)
            for protocol, channel in channels.items()
        }
    print_table(results, arguments.sample_count)


if __name__ == "__main__":
    main()
