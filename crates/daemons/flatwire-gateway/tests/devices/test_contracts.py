"""What the default profiles carry, how devices share a flow, and how a flow is replaced."""

import contextlib
import csv
import itertools
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import SERVICE, StartGateway
from test_datagrams import EAST_GROUP, WEST_GROUP, collect_frames, format_goose
from test_lan_faults import LONG_DEADLINE, PUBLISHER, format_udp
from test_pairs import inspect_requests

from testbed import (
    FLATWIRE,
    PORTS,
    Cluster,
    Gateway,
    build_frame,
    create_lan,
    format_table,
    open_raw_socket,
    wait_until,
)

# The messages a second that a trip flow books for its probes.
PROBE_RATE = 10


class GooseLink:
    """A publisher's socket on the west LAN, and the frames that arrive on the east LAN."""

    def __init__(self, start_gateway: StartGateway, flow: str = LONG_DEADLINE) -> None:
        west_lan, east_lan = create_lan(2), create_lan(2)
        self.east: Gateway = start_gateway(
            "east", format_goose(east_lan[0], ["west"], EAST_GROUP)
        )
        self.table = format_goose(west_lan[0], ["east"], WEST_GROUP)
        self.west: Gateway = start_gateway("west", self.table + flow)
        self.east.wait_until_protected()
        self.west.wait_until_protected()
        self.raw, self.received = (
            open_raw_socket(west_lan[1]),
            collect_frames(east_lan[1]),
        )

    def wait_for_frames(self, frames: list[bytes]) -> None:
        wait_until(lambda: set(frames) <= set(self.received))


def is_open_request(data: bytes) -> bool:
    """Only an open or replace names the flow and its source; a claim names its destinations."""
    return SERVICE.encode() in data and b"\x0a\x04west" in data


@contextlib.contextmanager
def fill_links_before_replace(cluster: Cluster, tables: str) -> Iterator[Gateway]:
    """Enlarge the service of `tables`, and fill the links with trips while its replace is on its way."""
    options = ["--burst-messages", "1", "--peak-messages-per-second"]
    names = (f"filler-{index}" for index in range(200))
    fillers: list[str] = []
    is_filled = threading.Event()

    def reserve_filler(name: str) -> bool:
        # Links that refuse another 40 ms trip still have rate left, which a longer bound can take.
        is_granted = cluster.reserve_flow(
            name, *options, "200"
        ) or cluster.reserve_flow(name, *options, "1000", deadline_ms=1000)
        fillers.extend([name] * is_granted)
        return is_granted

    def fill_links() -> None:
        """Open in batches, since serial opens would outlast the timeout of the held replace.

        An open can be refused for a concurrent one, so only a lone refusal shows full links.
        The last pass takes any capacity of closed flows that was released late.
        """
        with ThreadPoolExecutor(10) as executor:
            for batch_size, delay_s in [(10, 0), (1, 0), (1, 2)]:
                time.sleep(delay_s)
                while batch := list(itertools.islice(names, batch_size)):
                    if not all(list(executor.map(reserve_filler, batch))):
                        break

    def inspect_request(data: bytes) -> None:
        if is_open_request(data) and not is_filled.is_set():
            fill_links()
            is_filled.set()

    tables += "\nflow.max_message_bytes = 1200\nflow.deadline_ms = 1000"
    # Links that refuse another 40 ms trip can still have room for a small flow with a longer bound.
    tables += "\nflow.peak_messages_per_second = 400"
    west = Gateway(inspect_requests(cluster, inspect_request), "west", tables)
    try:
        assert is_filled.wait(60)
        assert 0 < len(fillers) < 200
        yield west
    finally:
        west.close()
        for name in fillers:
            cluster.close_flow("west", name)


def build_state(publisher: int, control_block: int, state: int, repeat: int) -> bytes:
    """Build a frame with a reference, a state number and a sequence number."""
    fields = bytes(
        [
            0x80,
            1,
            control_block,
            0x85,
            2,
            *state.to_bytes(2),
            0x86,
            2,
            *repeat.to_bytes(2),
        ]
    )
    header = build_frame(WEST_GROUP, 0)[:11] + bytes([publisher, 0x88, 0xB8]) + bytes(8)
    return (header + bytes([0x61, len(fields)]) + fields).ljust(60, b"\0")


# This test comes first: after the others in this file, the fill leaves room for the new flow.
def test_changed_service_keeps_its_flow_if_trips_take_the_capacity_of_the_new_one(
    cluster: Cluster, start_gateway: StartGateway
) -> None:
    table = format_table(
        "[[udp]]", name=SERVICE, profile="dnp3", listen=f"127.0.0.1:{next(PORTS)}"
    )
    old_gateway = start_gateway(
        "west", table + 'peers = ["east"]\nflow.max_message_bytes = 100'
    )
    old_gateway.wait_until_protected()
    old_gateway.close()
    table += 'peers = ["east", "east2"]'
    [old_flow] = cluster.list_flows("west")
    with fill_links_before_replace(cluster, table) as west:
        west.read_alarm("flow_outdated", "refused")
        assert old_flow["flow"] in [flow["flow"] for flow in cluster.list_flows("west")]
        assert west.count_alarms("flow_unavailable") == 0


@pytest.mark.parametrize("changes_state", [False, True])
def test_storm_of_one_publisher_costs_another_no_trip(
    start_gateway: StartGateway, changes_state: bool
) -> None:
    link = GooseLink(start_gateway)
    trips = []
    for index in range(2_000):
        link.raw.send(build_state(2, 0, index * changes_state, index))
        if index % 200 == 199:
            trips.append(build_state(1, 0, index, 0))
            link.raw.send(trips[-1])
        time.sleep(0.0005)
    link.wait_for_frames(trips)
    link.west.read_alarm(
        "message_rejected" if changes_state else "message_throttled",
        "02:00:00:00:00:02",
    )


def test_repeats_leave_tokens_for_the_new_states_of_three_control_blocks(
    start_gateway: StartGateway,
) -> None:
    link = GooseLink(start_gateway)
    for state in range(3):
        for repeat in range(5):
            for control_block in range(3):
                link.raw.send(build_state(1, control_block, state, repeat))
        time.sleep(0.03)
    link.wait_for_frames(
        [build_state(1, block, state, 0) for block in range(3) for state in range(3)]
    )
    link.west.read_alarm("message_throttled", PUBLISHER)


def test_tagged_frames_cross_and_other_frames_raise_an_alarm(
    start_gateway: StartGateway,
) -> None:
    link = GooseLink(start_gateway)
    hsr = "892f009a0001"
    tags = [
        hsr,
        "81008007" + hsr,
        "8100000581008007",
        "88a8000581008007",
        "9100000581008007",
    ]
    frame = build_frame(WEST_GROUP, 0)
    frames = [frame[:12] + bytes.fromhex(tag) + frame[12:] for tag in tags]
    for tagged in frames:
        link.raw.send(tagged)
    link.wait_for_frames(frames)
    link.raw.send(frame[:12] + b"\x88\xba" + frame[14:])
    assert link.west.read_alarm("message_rejected", "not GOOSE")["device"] == PUBLISHER


def test_overflow_of_the_receive_buffer_raises_an_alarm(
    start_gateway: StartGateway,
) -> None:
    link = GooseLink(start_gateway)
    link.west.process.send_signal(signal.SIGSTOP)
    for index in range(10_000):
        link.raw.send(build_frame(WEST_GROUP, index, 500))
    link.west.process.send_signal(signal.SIGCONT)
    link.west.read_alarm("message_rejected", "the kernel dropped")
    wait_until(
        lambda: (
            link.west.count_alarms("message_(?:rejected|throttled)")
            + (link.west.read_metric('messages_total.*"sent"') or 0)
            >= 10_000
        )
    )


@pytest.mark.parametrize(("profile", "length"), [("c37118", 554), ("dnp3", 584)])
def test_default_profile_carries_large_datagrams(
    start_gateway: StartGateway, profile: str, length: int
) -> None:
    client, server = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
    server.bind(("127.0.0.1", next(PORTS)))
    server.settimeout(20)
    port = next(PORTS)
    table = format_table("[[udp]]", name=SERVICE, profile=profile)
    east = start_gateway(
        "east",
        table
        + format_table(
            "", peers=["west"], connect=f"127.0.0.1:{server.getsockname()[1]}"
        ),
    )
    west = start_gateway(
        "west",
        table
        + LONG_DEADLINE
        + format_table("", peers=["east"], listen=f"127.0.0.1:{port}"),
    )
    east.wait_until_protected()
    west.wait_until_protected()
    for payload in [bytes(length), bytes(1_472)]:
        client.sendto(payload, ("127.0.0.1", port))
        assert server.recv(2_048) == payload


@pytest.mark.parametrize(
    "excess", ["flow.burst_messages = 400", "flow.peak_messages_per_second = 20000"]
)
def test_old_flow_stays_if_the_new_one_does_not_fit(
    cluster: Cluster, start_gateway: StartGateway, excess: str
) -> None:
    link = GooseLink(start_gateway, "")
    [old_flow] = cluster.list_flows("west")
    link.west.close()
    west = start_gateway("west", link.table + excess)
    west.read_alarm("flow_outdated", "refused")
    assert [flow["flow"] for flow in cluster.list_flows("west")] == [old_flow["flow"]]
    frame = build_frame(WEST_GROUP, 0)
    wait_until(lambda: link.raw.send(frame) and frame in link.received)


def test_flow_that_fits_only_without_the_old_one_replaces_it_after_a_close(
    cluster: Cluster, start_gateway: StartGateway
) -> None:
    link = GooseLink(start_gateway, "")
    link.west.close()
    options = [
        "--max-message-bytes",
        "512",
        "--burst-messages",
        "4",
        "--peak-messages-per-second",
        "50",
    ]
    names = (f"filler-{index}" for index in range(200))
    fillers: list[str] = []

    def list_intervals() -> list[int]:
        flows = cluster.list_flows("west")
        specs = [flow["spec"] for flow in flows if flow["name"] == SERVICE]
        return [spec["message_interval_ns"] for spec in specs]

    def request_rate(rate: int) -> bool:
        """Fill the links but for one filler, and return whether the change to `rate` is refused."""
        fillers.extend(
            itertools.takewhile(
                lambda name: cluster.reserve_flow(name, *options), names
            )
        )
        assert 0 < len(fillers) < 200
        cluster.close_flow("west", fillers.pop())
        old_flows = [flow["flow"] for flow in cluster.list_flows("west")]
        table = f"{link.table}flow.peak_messages_per_second = {rate}"
        west = start_gateway("west", table)
        wait_until(
            lambda: (
                west.count_alarms("flow_outdated")
                or list_intervals() == [int(1e9 / (rate + PROBE_RATE))]
            )
        )
        if not west.count_alarms("flow_outdated"):
            west.close()
            # The change was right only if nearly the old flow fits beside the new one.
            fillers.append(next(names))
            old_options = ["--max-message-bytes", "512", "--burst-messages", "7"]
            old_options += ["--peak-messages-per-second", "88"]
            wait_until(lambda: cluster.reserve_flow(fillers[-1], *old_options))
            return False
        west.read_alarm("flow_outdated", "refused")
        assert [flow["flow"] for flow in cluster.list_flows("west")] == old_flows
        return True

    try:
        # The change fits if an earlier test's flow releases its capacity after the links are filled.
        rate = next(filter(request_rate, range(110, 115)))
        cluster.close_flow("west", SERVICE)
        wait_until(
            lambda: list_intervals() == [int(1e9 / (rate + PROBE_RATE))], timeout_s=40
        )
        frame = build_frame(WEST_GROUP, 0)
        wait_until(lambda: link.raw.send(frame) and frame in link.received)
    finally:
        for name in fillers:
            cluster.close_flow("west", name)


def test_shrinking_flow_stays_open_on_links_that_trips_have_filled(
    cluster: Cluster, start_gateway: StartGateway
) -> None:
    flow = 'flow = {{ class = "telemetry", peak_messages_per_second = {} }}'
    link = GooseLink(start_gateway, flow.format(100))
    link.west.close()
    names = (f"filler-{index}" for index in range(200))
    options = ["--burst-messages", "1", "--peak-messages-per-second", "100"]
    fillers = list(
        itertools.takewhile(lambda name: cluster.reserve_flow(name, *options), names)
    )
    try:
        west = start_gateway("west", link.table + flow.format(99))
        wait_until(
            lambda: (
                west.count_alarms("flow_outdated")
                or west.count_alarms("flow_protected") > 1
            )
        )
        assert SERVICE in [flow["name"] for flow in cluster.list_flows("west")]
    finally:
        for name in fillers:
            cluster.close_flow("west", name)


def test_service_keeps_a_flow_if_a_relay_crashes_during_its_replace(
    cluster: Cluster, start_gateway: StartGateway
) -> None:
    link = GooseLink(start_gateway)
    link.west.close()
    has_crashed = threading.Event()

    def inspect_request(data: bytes) -> None:
        if is_open_request(data) and not has_crashed.is_set():
            cluster.crash_relay()
            has_crashed.set()

    proxied_cluster = inspect_requests(cluster, inspect_request)
    table = link.table + "flow.deadline_ms = 2001"
    with contextlib.closing(Gateway(proxied_cluster, "west", table)) as west:
        assert has_crashed.wait(20)

        def has_result() -> bool:
            [flow] = cluster.list_flows("west")
            is_replaced = flow["spec"]["deadline_ns"] == 2_001_000_000
            return is_replaced or west.count_alarms("flow_outdated") > 0

        wait_until(has_result)
        assert west.count_alarms("flow_unavailable") == 0


def test_former_peer_gets_nothing_and_a_missing_one_raises_an_alarm(
    start_gateway: StartGateway,
) -> None:
    listen, master = ("127.0.0.1", next(PORTS)), socket.socket(type=socket.SOCK_DGRAM)
    gateways = {
        peer: start_gateway(
            peer, format_udp("west", connect=f"127.0.0.1:{next(PORTS)}")
        )
        for peer in ["east", "east2"]
    }
    table = format_udp("east", listen="{}:{}".format(*listen))

    def count_received(peer: str) -> int:
        return gateways[peer].read_metric('messages_total.*"received"') or 0

    west = start_gateway("west", table)
    for gateway in [west, *gateways.values()]:
        gateway.wait_until_protected()
    west.close()
    changed_table = table.replace('["east"]', '["east2"]').replace(
        LONG_DEADLINE, "flow.deadline_ms = 500\n"
    )
    west = start_gateway("west", changed_table)
    wait_until(lambda: master.sendto(b"operate", listen) and count_received("east2"))
    west.close()
    assert count_received("east") == 0
    # The changed flow is refused, so the old one keeps serving the peer that it has.
    table = table.replace('["east"]', '["east2", "east"]')
    west = start_gateway("west", table + "flow.peak_messages_per_second = 200000\n")
    west.read_alarm("flow_outdated")
    west.wait_until_protected()
    wait_until(
        lambda: (
            master.sendto(b"operate", listen) and west.count_alarms("message_failed")
        )
    )
    west.read_alarm("message_failed", "not_delivered at east")


@pytest.mark.parametrize(
    ("old_peers", "alarm_kind"),
    [('["east", "east2"]', "flow_outdated"), ('["east2"]', "flow_unavailable")],
)
def test_refused_removal_of_a_peer_keeps_the_old_flow(
    cluster: Cluster, start_gateway: StartGateway, old_peers: str, alarm_kind: str
) -> None:
    """The old flow carries the traffic only if it reaches a remaining peer."""
    table = format_udp("east", listen=f"127.0.0.1:{next(PORTS)}")
    old_table = table.replace('["east"]', old_peers) + "flow.max_message_bytes = 100"
    west = start_gateway("west", old_table)
    west.wait_until_protected()
    west.close()
    old_flows = [flow["flow"] for flow in cluster.list_flows("west")]
    west = start_gateway("west", table + "flow.peak_messages_per_second = 200000")
    west.read_alarm(alarm_kind, "refused")
    assert [flow["flow"] for flow in cluster.list_flows("west")] == old_flows


def test_removed_peer_of_several_gets_nothing_while_the_change_is_refused(
    start_gateway: StartGateway,
) -> None:
    listen, master = ("127.0.0.1", next(PORTS)), socket.socket(type=socket.SOCK_DGRAM)
    devices = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(2)]
    gateways = []
    for peer, device in zip(["east", "east2"], devices):
        device.bind(("127.0.0.1", next(PORTS)))
        connect = "{}:{}".format(*device.getsockname())
        gateways.append(start_gateway(peer, format_udp("west", connect=connect)))
    table = format_udp("east", listen="{}:{}".format(*listen))
    old_table = table.replace('["east"]', '["east", "east2"]')
    west = start_gateway("west", old_table + "flow.max_message_bytes = 100")
    for gateway in [west, *gateways]:
        gateway.wait_until_protected()
    west.close()
    west = start_gateway("west", table + "flow.peak_messages_per_second = 200000")
    west.read_alarm("flow_outdated", "refused")

    def count_received(gateway: Gateway) -> int:
        return gateway.read_metric('messages_total.*"received"') or 0

    wait_until(
        lambda: master.sendto(b"operate", listen) and count_received(gateways[0]) >= 10
    )
    assert count_received(gateways[1]) == 0


def test_printed_row_has_the_parameters_of_the_open_flow(
    cluster: Cluster, start_gateway: StartGateway
) -> None:
    link = GooseLink(start_gateway, "flow.peak_messages_per_second = 33.3")
    command = [
        FLATWIRE,
        "gateway",
        "--config",
        link.west.config_file,
        "--check",
        "--csv",
    ]
    [row] = csv.DictReader(subprocess.check_output(command, text=True).splitlines())
    [flow] = cluster.list_flows("west")
    assert (row["name"], row["standing"]) == (flow["name"], "true")
    assert flow["spec"] == {
        **{key: row[key] for key in ["source", "class", "protection"]},
        **{key: int(row[key]) for key in ["max_message_bytes", "burst_messages"]},
        "destinations": row["destinations"].split(";"),
        "deadline_ns": int(row["deadline_ms"]) * 1_000_000,
        "message_interval_ns": int(1e9 / float(row["peak_messages_per_second"])),
    }
