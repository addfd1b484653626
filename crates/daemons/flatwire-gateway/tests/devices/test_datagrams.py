"""GOOSE and UDP across 8 hops. A host stall may cost a message, but never silently."""

import os
import select
import signal
import socket
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import dpkt
import pytest
from conftest import SERVICE, StartGateway
from pyiec61850.goose import GoosePublisher, GooseSubscriber

from testbed import (
    PORTS,
    Cluster,
    Gateway,
    build_frame,
    create_lan,
    drain_frames,
    format_table,
    open_raw_socket,
    wait_until,
)

WEST_GROUP = "01:0c:cd:01:00:00"
EAST_GROUP = "01:0c:cd:01:00:02"


def read_capture(name: str) -> list[bytes]:
    """Return the frames of a sample capture, which is not part of the repository."""
    path = Path(os.environ.get("CAPTURE_DIRECTORY", "../shared/captures")) / name
    if not path.exists():
        pytest.skip(f"{path} does not exist")
    with path.open("rb") as file:
        return [frame for _, frame in dpkt.pcap.Reader(file)]


def format_goose(interface: str, peers: list[str], group: str, **values: object) -> str:
    return format_table(
        "[[goose]]",
        name=SERVICE,
        interface=interface,
        peers=peers,
        groups=[group],
        **values,
    )


def replay_packets(
    packets: list[bytes],
    send: Callable[[bytes], object],
    fault: Callable[[], object],
    interval_s: float,
) -> None:
    """Send `packets`, and apply `fault` after the first third."""
    for index, packet in enumerate(packets):
        send(packet)
        if index == len(packets) // 3:
            fault()
        time.sleep(interval_s)


def check_subsequence(received: list[bytes], sent: list[bytes]) -> None:
    remaining = iter(sent)
    assert all(packet in remaining for packet in received), (
        "duplicate, reordering or corruption"
    )


def check_delivery(received: list[bytes], sent: list[bytes], gateway: Gateway) -> None:
    """Check that each packet arrived unchanged or raised an alarm, and that traffic resumed."""
    wait_until(lambda: len(received) + gateway.count_alarms("message") >= len(sent))
    print(f"received {len(received)} of {len(sent)}")
    check_subsequence(received, sent)
    assert len(received) > len(sent) // 3 + 1


def collect_frames(interface: str) -> list[bytes]:
    """Return a list to which a thread appends the GOOSE frames seen on `interface`."""
    frames: list[bytes] = []
    raw = open_raw_socket(interface)

    def receive_frames() -> None:
        while raw.recv(1, socket.MSG_PEEK):
            frames.extend(drain_frames(raw))

    threading.Thread(target=receive_frames, daemon=True).start()
    return frames


def start_goose_pair(
    start_gateway: StartGateway,
) -> tuple[Gateway, list[str], list[str]]:
    """Return the west gateway, and the gateway and device interface of each LAN."""
    west_lan, east_lan = create_lan(2), create_lan(2)
    east = start_gateway("east", format_goose(east_lan[0], ["west"], EAST_GROUP))
    west = start_gateway("west", format_goose(west_lan[0], ["east"], WEST_GROUP))
    east.wait_until_protected()
    west.wait_until_protected()
    return west, west_lan, east_lan


def test_goose_capture_reaches_two_substations_byte_for_byte(
    cluster: Cluster, start_gateway: StartGateway
) -> None:
    frames = read_capture("Sample_File_GOOSE.pcap")
    publishers = sorted({frame[6:12].hex(":") for frame in frames})
    collections = []
    for endpoint in ["east", "east2"]:
        interface, device = create_lan(2)
        start_gateway(
            endpoint, format_goose(interface, ["west"], EAST_GROUP)
        ).wait_until_protected()
        collections.append(collect_frames(device))
    interface, device = create_lan(2)
    tables = format_goose(
        interface, ["east", "east2"], WEST_GROUP, publishers=publishers
    )
    west = start_gateway(
        "west", tables + "flow = { max_message_bytes = 256, burst_messages = 8 }\n"
    )
    west.wait_until_protected()
    replay_packets(frames, open_raw_socket(device).send, cluster.crash_relay, 0.004)
    for received in collections:
        check_delivery(received, frames, west)


def test_libiec61850_subscriber_gets_each_state_once(
    cluster: Cluster, start_gateway: StartGateway
) -> None:
    west, west_lan, east_lan = start_goose_pair(start_gateway)
    memberships = [
        line.split() for line in Path("/proc/net/dev_mcast").read_text().splitlines()
    ]
    assert [west_lan[0], WEST_GROUP.replace(":", "")] in [
        [row[1], row[4]] for row in memberships
    ]
    control_block = "relay/LLN0$GO$trip"
    states = [bytes([index]) for index in range(60)]
    received: list[bytes] = []
    with (
        GooseSubscriber(east_lan[1], control_block) as subscriber,
        GoosePublisher(west_lan[1]) as publisher,
    ):
        subscriber.set_listener(lambda message: received.append(bytes(message.values)))
        subscriber.start()
        publisher.set_go_cb_ref(control_block)
        publisher.set_data_set("relay/LLN0$trips")
        publisher.set_dst_mac(bytes.fromhex(WEST_GROUP.replace(":", "")))
        publisher.set_vlan(7)
        publisher.start()
        # The subscriber listens on all interfaces until its first frame, and loses frames while
        # it binds, also without a gateway.
        wait_until(lambda: publisher.publish([255]) or received)
        time.sleep(0.5)
        received.clear()
        replay_packets(
            states,
            lambda state: publisher.publish(list(state)),
            cluster.crash_relay,
            0.015,
        )
        check_delivery(received, states, west)


def test_c37118_capture_crosses_in_both_directions(
    cluster: Cluster, start_gateway: StartGateway
) -> None:
    datagrams: list[Any] = [
        dpkt.ethernet.Ethernet(frame).ip.udp
        for frame in read_capture("C37.118_1PMU_UDP.pcap")
    ]
    measurements = [datagram.data for datagram in datagrams if datagram.sport == 4713]
    command = next(datagram.data for datagram in datagrams if datagram.dport == 4713)
    pmu, concentrator = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
    pmu_port, gateway_port = next(PORTS), next(PORTS)
    pmu.bind(("127.0.0.1", pmu_port))
    concentrator.connect(("127.0.0.1", gateway_port))
    table = format_table("[[udp]]", name=SERVICE, profile="c37118")
    east = start_gateway(
        "east",
        table + format_table("", peers=["west"], connect=f"127.0.0.1:{pmu_port}"),
    )
    west = start_gateway(
        "west",
        table + format_table("", peers=["east"], listen=f"127.0.0.1:{gateway_port}"),
    )
    east.wait_until_protected()
    west.wait_until_protected()
    wait_until(
        lambda: concentrator.send(command) and select.select([pmu], [], [], 1)[0]
    )
    request, address = pmu.recvfrom(2048)
    assert request == command
    received: list[bytes] = []
    threading.Thread(
        target=lambda: received.extend(iter(lambda: concentrator.recv(2048), b"")),
        daemon=True,
    ).start()
    replay_packets(
        measurements, lambda data: pmu.sendto(data, address), cluster.crash_relay, 0.009
    )
    check_delivery(received, measurements, east)


def test_alarms_reach_the_event_stream_syslog_and_metrics(
    cluster: Cluster, start_gateway: StartGateway
) -> None:
    interface, device = create_lan(2)
    west = start_gateway("west", format_goose(interface, ["east"], WEST_GROUP))
    west.wait_until_protected()
    raw = open_raw_socket(device)
    raw.send(build_frame(WEST_GROUP, 0, 1_000))
    wait_until(
        lambda: (
            raw.send(build_frame(WEST_GROUP, 1)) and west.count_alarms("message_failed")
        )
    )
    cluster.crash_relay()
    for kind in ["message_rejected", "message_failed", "flow_degraded"]:
        assert west.read_alarm(kind)["service"] == SERVICE
        assert west.count_alarms(kind) > 0
        while kind.encode() not in (line := west.syslog.recv(2048)):
            pass
        assert line.startswith(b"<28>flatwire-gateway[")


def test_paused_gateway_forwards_no_stale_frame(start_gateway: StartGateway) -> None:
    west, west_lan, east_lan = start_goose_pair(start_gateway)
    raw, received = open_raw_socket(west_lan[1]), collect_frames(east_lan[1])
    west.process.send_signal(signal.SIGSTOP)
    os.waitpid(west.process.pid, os.WUNTRACED)
    raw.send(build_frame(WEST_GROUP, 0))
    time.sleep(0.1)
    west.process.send_signal(signal.SIGCONT)
    assert "older than" in west.read_alarm("message_rejected")["detail"]
    wait_until(lambda: raw.send(build_frame(WEST_GROUP, 1)) and received)
    assert build_frame(WEST_GROUP, 0) not in received


def test_frame_that_could_loop_is_not_injected(start_gateway: StartGateway) -> None:
    west_lan, east_lan = create_lan(2), create_lan(2)
    east = start_gateway("east", format_goose(east_lan[0], ["west"], WEST_GROUP))
    start_gateway("west", format_goose(west_lan[0], ["east"], WEST_GROUP))
    raw, received = open_raw_socket(west_lan[1]), collect_frames(east_lan[1])
    wait_until(
        lambda: (
            raw.send(build_frame(WEST_GROUP, 0))
            and east.count_alarms("message_unexpected")
        )
    )
    assert not received


def test_flow_is_reopened_after_a_close_and_a_configuration_change(
    cluster: Cluster, start_gateway: StartGateway
) -> None:
    west, west_lan, east_lan = start_goose_pair(start_gateway)
    cluster.close_flow("west", SERVICE)
    west.read_alarm("flow_unavailable")
    west.wait_until_protected()
    west.close()
    start_gateway(
        "west",
        format_goose(west_lan[0], ["east"], WEST_GROUP)
        + "flow = { max_message_bytes = 1518, burst_messages = 2 }\n",
    )
    raw, received = open_raw_socket(west_lan[1]), collect_frames(east_lan[1])
    frame = build_frame(WEST_GROUP, 0, 1_514)
    wait_until(lambda: raw.send(frame) and frame in received)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_standby_takes_over_without_loop_or_duplicate(
    start_gateway: StartGateway, fault: signal.Signals
) -> None:
    west_lan, east_lan = create_lan(3), create_lan(2)
    addresses = [f"127.0.0.1:{next(PORTS)}" for _ in range(2)]
    start_gateway(
        "east", format_goose(east_lan[0], ["west"], EAST_GROUP)
    ).wait_until_protected()
    pair = [
        start_gateway(
            "west",
            format_table(
                "[redundancy]", listen=addresses[index], partner=addresses[1 - index]
            )
            + format_goose(west_lan[index], ["east"], WEST_GROUP),
        )
        for index in range(2)
    ]
    wait_until(
        lambda: {gateway.read_metric("flow_state") for gateway in pair} == {0, None}
    )
    active = next(gateway for gateway in pair if gateway.read_metric("active"))
    devices = {WEST_GROUP: west_lan[2], EAST_GROUP: east_lan[1]}
    sockets = {group: open_raw_socket(device) for group, device in devices.items()}
    collections = [collect_frames(device) for device in devices.values()]
    sent: dict[str, list[bytes]] = {group: [] for group in devices}

    def send_frames() -> bool:
        """Send 20 frames each way, and return whether the 15th crossed."""
        for _ in range(20):
            for group, frames in sent.items():
                frames.append(build_frame(group, len(frames)))
                sockets[group].send(frames[-1])
            time.sleep(0.011)
        return all(
            frames[-5] in seen for frames in sent.values() for seen in collections
        )

    wait_until(send_frames)
    active.process.send_signal(fault)
    wait_until(send_frames)
    if fault == signal.SIGSTOP:
        active.process.send_signal(signal.SIGCONT)
        wait_until(lambda: send_frames() and active.read_metric("active") == 0)
    for seen in collections:
        for frames in sent.values():
            received = [frame for frame in seen if frame[:6] == frames[0][:6]]
            print(f"received {len(received)} of {len(frames)}")
            check_subsequence(received, frames)
