"""The devices of one LAN. Usage: lan_device.py DIRECTORY SITE pair|routed

A stream is named KIND/SITE, after the site that sends it.
"""

import itertools
import random
import socket
import struct
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

import lan
from endpoint import run_threads
from lan import DEVICE, MEMBERS, create_payload, format_ip
from record import Record

SO_TIMESTAMPNS = 35
SEND_INTERVAL_S = 0.012
OPAQUE_INTERVAL_S = 0.05
SPARSE_INTERVAL_S = 0.33
FLOOD_INTERVAL_S = 0.01
POLL_CLIENT_COUNT = 3
TRANSFER_BLOCK = random.Random(0).randbytes(10_007)

Send = Callable[[bytes], object]
record, site = Record(Path(sys.argv[1])), int(sys.argv[2])
own_ip, peer_ip = format_ip(site, DEVICE), format_ip(1 - site, DEVICE)


def open_socket(address: str = own_ip, port: int = 0) -> socket.socket:
    device = socket.socket(type=socket.SOCK_DGRAM)
    device.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_LOOP, 0)
    device.bind((address, port))
    return device


def create_sender(source: str, *destinations: tuple[str, int]) -> Send:
    sender = open_socket(source)
    return lambda payload: [sender.sendto(payload, item) for item in destinations]


def send_stream(kind: str, interval_s: float, send: Send) -> None:
    stream = f"{kind}/{site}"
    for index in itertools.count():
        time.sleep(interval_s * random.uniform(0.7, 1.3))
        send(create_payload(stream, index))
        record.append_event("lan_send", stream=stream, index=index)


def receive_streams(device: socket.socket, header_bytes: int = 0) -> None:
    """Record each packet with the kernel's time of its arrival."""
    device.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    offset_s = time.clock_gettime(time.CLOCK_MONOTONIC) - time.time()
    while True:
        packet, [(_, _, timestamp)], _, _ = device.recvmsg(2048, 64)
        seconds, nanoseconds = struct.unpack("qq", timestamp)
        payload = packet[header_bytes:]
        stream, index, _ = payload.decode("latin-1").split(" ", 2)
        record.append_event(
            "lan_arrival",
            stream=stream,
            index=int(index),
            site=site,
            arrival=seconds + nanoseconds / 1e9 + offset_s,
            is_intact=payload == create_payload(stream, int(index)),
        )


def build_goose_header(kind: str, state_number: int) -> bytes:
    """Return a GOOSE frame up to its `allData`, which is a payload of 48 bytes."""
    group = lan.format_goose_group(kind, site).replace(":", "")
    return bytes.fromhex(
        f"{group} 02000000000{site + 1} {lan.GOOSE_ETHER_TYPE:x} 0003 004e 00000000"
        f"{lan.PDU_TAGS[kind]:02x}44 8003676362 810207d0 8504{state_number:08x} 860100 ab30"
    )


def list_group_tasks() -> list[Callable[[], None]]:
    raw = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    raw.bind(("lan", lan.GOOSE_ETHER_TYPE))
    state_numbers = itertools.count(1)

    def send_frame(kind: str, payload: bytes) -> None:
        raw.send(build_goose_header(kind, next(state_numbers)) + payload)

    subscriber = open_socket(*lan.MULTICAST_ADDRESS)
    request = socket.inet_aton(lan.MULTICAST_ADDRESS[0]) + socket.inet_aton(own_ip)
    subscriber.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, request)
    publish = create_sender(own_ip, lan.MULTICAST_ADDRESS)
    return [
        partial(send_stream, "goose", SEND_INTERVAL_S, partial(send_frame, "goose")),
        partial(
            send_stream, "opaque", OPAQUE_INTERVAL_S, partial(send_frame, "opaque")
        ),
        partial(receive_streams, raw, len(build_goose_header("goose", 0))),
        partial(send_stream, "multicast", SEND_INTERVAL_S, publish),
        partial(receive_streams, subscriber),
    ]


def answer_polls(kind: str, port: int) -> None:
    device = open_socket(own_ip, port)
    while True:
        request, source = device.recvfrom(64)
        time.sleep(random.uniform(0, 0.04))
        device.sendto(request, source if kind == "source-port" else (source[0], port))


def poll_device(client: str, port: int) -> None:
    """Send each request to both gateways, and the next after a timeout or a reply and a pause."""
    master = open_socket()
    master.settimeout(0.25)
    for index in itertools.count():
        time.sleep(random.uniform(0, 0.3))
        request = f"{client} {index}"
        for member in MEMBERS:
            master.sendto(request.encode(), (format_ip(site, member), port))
        with suppress(TimeoutError):
            reply = ""
            while reply != request:
                reply = master.recv(64).decode()
                record.append_event("udp_reply", client=client, reply=reply)


def list_pair_tasks() -> list[Callable[[], None]]:
    gateways = [(format_ip(site, member), lan.UDP_LISTEN_PORT) for member in MEMBERS]
    tasks: list[Callable[[], None]] = [
        partial(send_stream, "udp", SEND_INTERVAL_S, create_sender(own_ip, *gateways)),
        partial(receive_streams, open_socket(own_ip, lan.UDP_PORT)),
    ]
    for kind, port in lan.POLL_PORTS.items():
        if site:
            tasks.append(partial(answer_polls, kind, port))
        else:
            for index in range(POLL_CLIENT_COUNT):
                tasks.append(partial(poll_device, f"{kind}/{index}", port))
    return tasks


def send_transfer() -> None:
    while True:
        try:
            connection = socket.create_connection((peer_ip, lan.TRANSFER_PORT))
            break
        except OSError:
            time.sleep(0.2)
    # The peer exits first at the end. Any earlier reset fails the next wait for traffic.
    with suppress(ConnectionError):
        while True:
            connection.sendall(TRANSFER_BLOCK)


def receive_transfer() -> None:
    server = socket.create_server((own_ip, lan.TRANSFER_PORT))
    stream = server.accept()[0].makefile("rb")
    with suppress(ConnectionError):
        while block := stream.read(len(TRANSFER_BLOCK)):
            assert TRANSFER_BLOCK.startswith(block), "the transfer is corrupt"
            record.append_event("transfer", site=site, byte_count=len(block))


def send_flood() -> None:
    """Offer 1.4 MB/s, which exceeds every link, in one second of each four."""
    send = create_sender(own_ip, (peer_ip, 9))
    while True:
        time.sleep(FLOOD_INTERVAL_S)
        for _ in range(10 * (int(time.monotonic()) % 4 == 0)):
            send(bytes(1400))


def list_routed_tasks() -> list[Callable[[], None]]:
    sparse = create_sender(own_ip, (peer_ip, lan.SPARSE_PORT))
    tasks: list[Callable[[], None]] = [
        partial(send_stream, "ip", SPARSE_INTERVAL_S, sparse),
        partial(receive_streams, open_socket(own_ip, lan.SPARSE_PORT)),
        partial(receive_streams, open_socket("0.0.0.0", lan.FORBIDDEN_PORT)),
        send_transfer,
        receive_transfer,
    ]
    if site:
        return tasks
    port = lan.FORBIDDEN_PORT
    # The short interval makes a connection busy, so that its packets also travel in the padding.
    for kind, source, destination in [
        ("source", lan.CLAIMED_SOURCE, (peer_ip, port)),
        ("destination", own_ip, (lan.CLAIMED_DESTINATION, port)),
        ("unlisted", lan.UNLISTED_SOURCE, (peer_ip, port)),
        ("publisher", format_ip(site, lan.OTHER_DEVICE), lan.MULTICAST_ADDRESS),
    ]:
        send = create_sender(source, destination)
        tasks.append(partial(send_stream, f"forbidden-{kind}", 0.05, send))
    return [*tasks, send_flood]


if __name__ == "__main__":
    list_tasks = {"pair": list_pair_tasks, "routed": list_routed_tasks}[sys.argv[3]]
    run_threads(
        [threading.Thread(target=task) for task in list_group_tasks() + list_tasks()]
    )
