"""Plans with one gateway at each end: polls of UDP devices, and the availability report of a trip flow."""

import csv
import itertools
import json
import random
import socket
import struct
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from datetime import UTC, datetime
from functools import partial

from cluster import BINARY, Cluster, run_command, wait_until_empty
from faults import Fault, Plan, apply_fault
from gateways import SEND_INTERVAL_S, create_address, format_address
from grid import GATEWAY_HOMES, TRANSIT_RELAYS
from record import select_events

WEST, EAST = GATEWAY_HOMES
CLIENT_COUNT = 3
# Exceeds the 10 s after which an idle client loses its turn.
STARVATION_TIMEOUT_S = 12
# The address to which each kind of device replies, and whether its datagrams have a Modbus header.
DEVICE_KINDS = {
    "source-port": ("source-port", False),
    "fixed-port": ("fixed-port", False),
    "no-connect": ("no-connect", False),
    "modbus-fixed": ("fixed-port", True),
    "modbus-listen": ("no-connect", True),
}
Address = tuple[str, int]
Task = Callable[[threading.Event], None]


def open_socket(timeout_s: float) -> socket.socket:
    device = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    device.bind(create_address())
    device.settimeout(timeout_s)
    return device


@contextmanager
def run_gateways(
    cluster: Cluster, services: dict[str, str], tasks: list[Task]
) -> Iterator[None]:
    """Run a gateway with each text of `services`, and a thread for each of `tasks`."""
    for endpoint, text in services.items():
        path = cluster.directory / f"{endpoint}.toml"
        path.write_text(f"""
            format_version = 1
            endpoint = "{endpoint}"
            relays = {json.dumps(cluster.summary["endpoints"][endpoint])}
            monitor_address = {format_address(create_address())}
            syslog_socket = "{cluster.directory}/no-syslog"
            {text}
        """)
        cluster.commands[endpoint] = [BINARY, "gateway", f"--config={path}"]
        cluster.start_node(endpoint)
    stop = threading.Event()
    threads = [threading.Thread(target=task, args=[stop]) for task in tasks]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        stop.set()
        for thread in threads:
            thread.join()
    for endpoint in services:
        cluster.kill_node(endpoint)
        cluster.run_flow_tool(endpoint, "close", "")


def format_service(
    name: str, peer: str, profile: str, deadline_ms: int, **addresses: Address
) -> str:
    lines = [f"{key} = {format_address(value)}" for key, value in addresses.items()]
    return f"""
        [[udp]]
        name = "gateway-{name}"
        peers = ["{peer}"]
        profile = "{profile}"
        flow = {{ max_message_bytes = 32, deadline_ms = {deadline_ms} }}
    """ + "\n".join([*lines, ""])


def answer_polls(
    device: socket.socket, kind: str, listen: Address, stop: threading.Event
) -> None:
    """Return each request once and in order, after up to 60 ms."""
    while not stop.is_set():
        try:
            request, source = device.recvfrom(64)
        except TimeoutError:
            # A gateway without `connect` learns the device's address only from a datagram.
            if kind == "no-connect":
                device.sendto(b"hello", listen)
            continue
        time.sleep(random.uniform(0, 0.06))
        device.sendto(request, source if kind == "source-port" else listen)


def poll_device(
    cluster: Cluster,
    client: str,
    is_modbus: bool,
    address: Address,
    stop: threading.Event,
) -> None:
    """Send a request, and the next after a timeout or a reply and a pause."""
    with open_socket(0.25) as master:
        for index in itertools.count():
            if stop.wait(random.uniform(0, 0.3)):
                return
            request = f"{client} {index}".encode()
            header = struct.pack("!HHHBB", index, 0, len(request) + 2, 1, 3) * is_modbus
            master.sendto(header + request, address)
            with suppress(TimeoutError):
                while (datagram := master.recv(64)) != b"hello":
                    reply = datagram[len(header) :].decode()
                    cluster.record.append_event("udp_reply", client=client, reply=reply)
                    if reply == f"{client} {index}":
                        break


def list_clients(is_exclusive: bool) -> set[str]:
    """A device whose replies show their addressee neither by port nor by header serves one client at a time."""
    return {
        f"{name}/{index}"
        for name, (kind, is_modbus) in DEVICE_KINDS.items()
        if is_exclusive == (kind != "source-port" and not is_modbus)
        for index in range(CLIENT_COUNT)
    }


def list_answered_clients(cluster: Cluster, start: float) -> set[str]:
    replies = select_events(cluster.record.read_events(), "udp_reply")
    return {event["client"] for event in replies if event["time"] > start}


def wait_for_replies(cluster: Cluster) -> None:
    """Wait for a reply of each device, and for one to each client that need not exclude the others."""
    start, expected = time.monotonic(), list_clients(False) | set(DEVICE_KINDS)

    def list_unanswered_clients() -> list[str]:
        clients = list_answered_clients(cluster, start)
        return sorted(expected - clients - {name.split("/")[0] for name in clients})

    wait_until_empty(list_unanswered_clients)


def check_exclusive_clients(cluster: Cluster) -> None:
    """The expected failure of known issue GU1: every client of the other devices must get a reply too."""
    start = time.monotonic()
    time.sleep(STARVATION_TIMEOUT_S)
    starved = sorted(list_clients(True) - list_answered_clients(cluster, start))
    assert starved, (
        "known issue GU1 is fixed; let wait_for_replies wait for all clients"
    )
    print(f"expected failure, known issue GU1: no reply for {starved}", flush=True)


def plan_udp_polls(cluster: Cluster) -> Plan:
    """Three clients poll each kind of device, while the gateways and their homes fail."""
    rng = random.Random(cluster.seed)
    services, tasks = dict.fromkeys(GATEWAY_HOMES, ""), list[Task]()
    for name, (kind, is_modbus) in DEVICE_KINDS.items():
        device, west, east = open_socket(2), create_address(), create_address()
        connect = {} if kind == "no-connect" else {"connect": device.getsockname()}
        services[WEST] += format_service(name, EAST, "modbus", 900, listen=west)
        services[EAST] += format_service(
            name, WEST, "modbus", 900, listen=east, **connect
        )
        tasks.append(partial(answer_polls, device, kind, east))
        for index in range(CLIENT_COUNT):
            tasks.append(
                partial(poll_device, cluster, f"{name}/{index}", is_modbus, west)
            )
    with run_gateways(cluster, services, tasks):
        wait_for_replies(cluster)
        for nodes in [[EAST], [WEST], [EAST], ["b1", "b2"], ["g1", "g2"]] * 3:
            for method in ["kill", "pause"]:
                undo_fault = apply_fault(cluster, method, nodes)
                duration_s = rng.uniform(0.2, 1.2) * (method == "pause")
                yield Fault(f"{method} {nodes}", duration_s=duration_s)
                undo_fault()
                wait_for_replies(cluster)
        check_exclusive_clients(cluster)
        yield None


def send_trips(cluster: Cluster, address: Address, stop: threading.Event) -> None:
    with open_socket(1) as sender:
        for index in itertools.count():
            if stop.wait(SEND_INTERVAL_S):
                return
            cluster.record.append_event("device_trip", index=index)
            sender.sendto(index.to_bytes(4), address)


def receive_trips(
    cluster: Cluster, device: socket.socket, stop: threading.Event
) -> None:
    while not stop.is_set():
        with suppress(TimeoutError):
            index = int.from_bytes(device.recv(64))
            cluster.record.append_event("device_arrival", index=index)


def wait_for_trip(cluster: Cluster) -> None:
    start = time.monotonic()

    def list_missing_trips() -> list[str]:
        arrivals = select_events(cluster.record.read_events(), "device_arrival")
        return [] if arrivals and arrivals[-1]["time"] > start else ["a device's trip"]

    wait_until_empty(list_missing_trips)


def record_report(
    cluster: Cluster, name: str, nodes: list[str], start: float, end: float
) -> None:
    """Record the availability report for the monotonic times from `start` to `end`."""
    offset_s = time.time() - time.monotonic()
    command = [
        BINARY,
        "report",
        "availability",
        "--csv",
        f"--relay={cluster.nodes['c1']['socket']}",
    ]
    for option, value in [("since", start), ("until", end)]:
        command.append(
            f"--{option}={datetime.fromtimestamp(value + offset_s, UTC).isoformat()}"
        )
    [summary] = csv.DictReader(run_command(*command).splitlines())
    outages = [
        row
        | {
            key: datetime.fromisoformat(row[key]).timestamp() - offset_s
            for key in ["start", "end"]
        }
        for row in csv.DictReader(run_command(*command, "--outages").splitlines())
    ]
    cluster.record.append_event(
        "availability",
        name=name,
        nodes=nodes,
        start=start,
        end=end,
        summary=summary,
        outages=outages,
    )


def plan_availability(cluster: Cluster) -> Plan:
    """Interrupt a device's trips in every way, and then request the report of each fault's period."""
    rng = random.Random(cluster.seed)
    device, listen = open_socket(1), create_address()
    services = {
        WEST: format_service("trip", EAST, "goose_compact", 100, listen=listen),
        EAST: format_service(
            "trip", WEST, "goose_compact", 100, connect=device.getsockname()
        )
        + "receive_only = true",
    }
    tasks: list[Task] = [
        partial(send_trips, cluster, listen),
        partial(receive_trips, cluster, device),
    ]
    faults = [
        *itertools.product(
            ["kill", "pause"], [[WEST], [EAST], ["g1", WEST], ["g2", EAST]]
        ),
        *itertools.product(
            ["kill", "pause", "drop-input"], [["g1", "g2"], ["b1", "b2"], ["g1"]]
        ),
        ("kill", TRANSIT_RELAYS),
        ("partition", ["g1", "g2"]),
    ]
    periods = []
    with run_gateways(cluster, services, tasks):
        wait_for_trip(cluster)
        time.sleep(2)
        for method, nodes in rng.sample(faults, len(faults)):
            start = time.monotonic()
            time.sleep(1)
            undo_fault = apply_fault(cluster, method, nodes)
            yield Fault(f"{method} {nodes}", duration_s=rng.uniform(3.2, 5))
            undo_fault()
            wait_for_trip(cluster)
            yield None
            time.sleep(2)
            periods.append((f"{method} {nodes}", nodes, start, time.monotonic()))
        for period in periods:
            record_report(cluster, *period)
