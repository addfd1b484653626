"""Gateways whose services come from the published services.csv."""

import contextlib
import json
import select
import socket
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from inventory_cluster import InventoryCluster, run_flatwire
from pyiec61850.goose import GoosePublisher, GooseSubscriber
from test_contracts import build_state
from test_datagrams import WEST_GROUP, collect_frames
from test_udp_clients import exchange_datagram, open_device

from testbed import (
    FLATWIRE,
    PORTS,
    Gateway,
    build_frame,
    create_lan,
    format_table,
    open_raw_socket,
    wait_until,
)

FORECAST = [
    "name,source,destinations,class,deadline_ms,max_message_bytes,burst_messages,peak_messages_per_second",
    "spare,west,east,other,4000,256,1,1",
]
HEADER = "name,profile,protocol,source,destinations,deadline_ms,listen,connect,group,control_block,peak_messages_per_second"
EXAMPLE_DIRECTORY = Path(__file__).parents[5] / "examples/scl"


class Grid:
    """Two sites, whose gateways' files name only their interfaces."""

    def __init__(self, stack: contextlib.ExitStack, latency_ms: int = 100) -> None:
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.services_file = self.directory / "inventory/services.csv"
        self.cluster = InventoryCluster(self.directory, FORECAST, latency_ms)
        stack.callback(self.cluster.close)
        self.cluster.start_nodes()
        self.lans = {name: create_lan(2) for name in ["west", "east"]}
        self.gateways = [
            Gateway(self.cluster, name, format_table("", interface=lan[0]))
            for name, lan in self.lans.items()
        ]
        for gateway in self.gateways:
            stack.callback(gateway.close)
        self.version = 1

    def publish_rows(self, rows: list[str] | None) -> None:
        """Publish `rows`, or the present table, and wait until both gateways have applied it."""
        if rows is not None:
            self.services_file.write_text("\n".join([HEADER, *rows]))
        self.cluster.publish_inventory()
        self.version += 1
        for gateway in self.gateways:
            wait_until(
                lambda gateway=gateway: (
                    gateway.read_metric("network_version") == self.version
                )
            )

    def wait_for_health(self, flow_count: int) -> None:
        wait_until(
            lambda: all(
                gateway.read_metric("healthy") == flow_count
                for gateway in self.gateways
            )
        )


@pytest.fixture
def grid() -> Iterator[Grid]:
    with contextlib.ExitStack() as stack:
        yield Grid(stack)


class Rtu:
    """A TCP device at the east site, which returns what it gets."""

    def __init__(self, rate: int | str = "") -> None:
        self.server = socket.create_server(("127.0.0.1", next(PORTS)))
        self.server.settimeout(20)
        self.listen = ("127.0.0.1", next(PORTS))
        addresses = "{}:{},{}:{}".format(*self.listen, *self.server.getsockname())
        self.row = f"rtu-{self.listen[1]},iec104,,west,east,4000,{addresses},,,{rate}"

    def connect(self) -> socket.socket:
        """Return a master's connection."""
        master = socket.create_connection(self.listen, 20)
        device = self.server.accept()[0]

        def return_data() -> None:
            with contextlib.suppress(OSError):
                while data := device.recv(4_096):
                    device.sendall(data)

        threading.Thread(target=return_data, daemon=True).start()
        return master


def check_echo(master: socket.socket, data: bytes) -> None:
    master.sendall(data)
    assert master.makefile("rb").read(len(data)) == data


def format_trip(control_block: str, deadline_ms: int = 4_000) -> str:
    return f"trip-{control_block},goose,,west,east,{deadline_ms},,,{WEST_GROUP},{control_block}"


def test_added_changed_and_removed_services_disturb_no_other(grid: Grid) -> None:
    """The faster RTU and the second trip enlarge the circuits that carry the first ones."""
    first, second, third = Rtu(), Rtu(), Rtu(400)
    rows = [first.row, format_trip("A")]
    grid.publish_rows(rows)
    raw = open_raw_socket(grid.lans["west"][1])
    received = collect_frames(grid.lans["east"][1])
    grid.wait_for_health(2)
    master, sent, is_done = first.connect(), [], threading.Event()

    def send_load() -> None:
        while not is_done.wait(0.02):
            sent.append(build_state(1, ord("A"), len(sent), 0))
            raw.send(sent[-1])
            master.sendall(sent[-1])

    load = threading.Thread(target=send_load, daemon=True)
    load.start()
    old_flows = {flow["flow"] for flow in grid.cluster.list_flows("west")}
    grid.publish_rows([*rows, second.row])
    check_echo(second.connect(), b"added")
    changed = Rtu()
    changed.listen = second.listen
    changed_row = second.row.replace(
        str(second.server.getsockname()[1]), str(changed.server.getsockname()[1])
    )
    grid.publish_rows([*rows, changed_row, third.row, format_trip("B")])
    for rtu in [changed, third]:
        check_echo(rtu.connect(), b"changed")
    wait_until(
        lambda: old_flows.isdisjoint(
            flow["flow"] for flow in grid.cluster.list_flows("west")
        ),
        40,
    )
    frame = build_state(2, ord("B"), 0, 0)
    wait_until(lambda: raw.send(frame) and frame in received)
    grid.publish_rows(rows)
    with pytest.raises(ConnectionRefusedError):
        third.connect()
    is_done.set()
    load.join()
    wait_until(lambda: sent[-1] in received)
    assert [other for other in received if other != frame] == sent
    assert master.makefile("rb").read(len(sent) * len(frame)) == b"".join(sent)


@pytest.mark.parametrize("is_missing", [False, True])
def test_one_trip_that_the_peer_cannot_deliver_faults_the_shared_circuit(
    grid: Grid, is_missing: bool
) -> None:
    """The peer's file takes the name of the second row, or that row names an absent interface."""
    if is_missing:
        grid.gateways[1].close()
        tables = format_table("", interface=grid.lans["east"][0])
        tables += format_table(
            "[[goose]]", name="trip-B", interface="lo", peers=["west"]
        )
        grid.gateways[1] = Gateway(grid.cluster, "east", tables)
    with contextlib.closing(grid.gateways[1]):
        rows = [
            f"{HEADER},max_time_ms,destination_interface",
            format_trip("A") + ",,60000",
        ]
        grid.services_file.write_text("\n".join(rows))
        grid.publish_rows(None)
        wait_until(lambda: grid.gateways[0].read_metric("healthy") == 1)
        rows.append(format_trip("B") + ",,60000," + ("" if is_missing else "absent"))
        grid.services_file.write_text("\n".join(rows))
        alarm_count = grid.gateways[0].count_alarms("peer_lost")
        grid.publish_rows(None)
        # This times out before gateways with different versions would give up.
        wait_until(lambda: grid.gateways[0].count_alarms("peer_lost") > alarm_count)
        assert grid.gateways[0].read_metric("healthy") == 0


def test_simulated_frames_are_marked_and_do_not_hide_a_silent_publisher(
    grid: Grid,
) -> None:
    grid.services_file.write_text(f"{HEADER},max_time_ms\n{format_trip('A')},,500")
    grid.publish_rows(None)
    raw, received = (
        open_raw_socket(grid.lans["west"][1]),
        collect_frames(grid.lans["east"][1]),
    )
    frame = bytearray(build_state(1, ord("A"), 1, 0))
    frame[18] = 0x80
    command = [
        "events",
        "trips",
        "--json",
        "--relay",
        *grid.cluster.summary["endpoints"]["east"],
    ]
    wait_until(
        lambda: (
            raw.send(frame)
            and grid.gateways[0].count_alarms("device_silent")
            and frame in received
        )
    )
    wait_until(lambda: '"is_simulated":true' in run_flatwire(*command))
    assert not grid.gateways[0].count_alarms("device_found")


def test_frames_past_the_size_limit_fault_the_circuit(grid: Grid) -> None:
    grid.services_file.write_text(f"{HEADER},max_time_ms\n{format_trip('A')},,60000")
    grid.publish_rows(None)
    grid.wait_for_health(1)
    open_raw_socket(grid.lans["west"][1]).send(
        build_state(1, ord("A"), 1, 0).ljust(513, b"\0")
    )
    command = [
        "events",
        "circuits",
        "--relay",
        *grid.cluster.summary["endpoints"]["west"],
    ]
    wait_until(lambda: "frames exceed max_message_bytes" in run_flatwire(*command))


def test_busy_service_leaves_the_others_of_its_flow_their_share(grid: Grid) -> None:
    busy, quiet = Rtu(), Rtu()
    devices = [open_device() for _ in range(2)]
    listens = [("127.0.0.1", next(PORTS)) for _ in devices]
    datagram_rows = [
        f"meter-{port},modbus,udp,west,east,4000,{host}:{port},{connect}"
        for (host, port), (_, connect) in zip(listens, devices, strict=True)
    ]
    grid.publish_rows([busy.row, quiet.row, *datagram_rows])
    grid.wait_for_health(2)
    assert len(grid.cluster.list_flows("west")) == 2
    master = open_device()[0]
    exchange_datagram(master, listens[1], devices[1][0], b"first")
    for index in range(20):
        # The polls stay within their own contract of 50 a second.
        time.sleep(0.03)
        for _ in range(100):
            master.sendto(b"flood", listens[0])
        master.sendto(b"poll %d" % index, listens[1])
        assert b"poll %d" % index in iter(lambda: devices[1][0].recv(16), b"")
    grid.gateways[0].read_alarm("message_rejected", "exceeds the service's burst")
    # These would take minutes at the flow's rate.
    busy_masters = [busy.connect() for _ in range(8)]
    for busy_master in busy_masters:
        busy_master.setblocking(False)
        assert busy_master.send(bytes(1 << 20)) > 1 << 15
    check_echo(quiet.connect(), bytes(10_000))


def test_imported_trip_crosses_between_libiec61850_devices_and_is_supervised(
    grid: Grid,
) -> None:
    ieds = (EXAMPLE_DIRECTORY / "ieds.csv").read_text()
    ieds = ieds.replace("north-gateway", "west").replace("center-gateway", "east")
    (grid.directory / "inventory/ieds.csv").write_text(ieds)
    scd_file = EXAMPLE_DIRECTORY / "line-7.scd"
    run_flatwire("import", "scl", scd_file, "--inventory", grid.services_file.parent)
    # The cluster's link takes up to 100 ms.
    header, *rows = grid.services_file.read_text().splitlines()
    rows = [f"{header},deadline_ms", *(f"{row},4000" for row in rows)]
    grid.services_file.write_text("\n".join(rows))
    grid.publish_rows(None)
    name, reference = "NORTH_P1.PROT.Intertrip", "NORTH_P1PROT/LLN0$GO$Intertrip"
    frames = collect_frames(grid.lans["east"][1])
    states: list[int] = []
    is_done = threading.Event()

    def publish_state(control_block: str, app_id: int, state: int) -> None:
        with GoosePublisher(grid.lans["west"][1]) as publisher:
            publisher.set_go_cb_ref(control_block)
            publisher.set_data_set("NORTH_P1PROT/LLN0$Intertrips")
            publisher.set_dst_mac(bytes.fromhex("010ccd010001"))
            publisher.set_app_id(app_id)
            publisher.start()
            while not is_done.wait(0.1):
                publisher.publish([state])

    for arguments in [
        (reference, 0x10, 1),
        (reference, 0x11, 2),
        ("NORTH_P1PROT/LLN0$GO$LocalTrip", 0x10, 3),
    ]:
        threading.Thread(target=publish_state, args=arguments, daemon=True).start()
    # The subscriber stops only after the last frame. Its stop holds the GIL, and waits for a
    # thread whose callback needs the GIL.
    with GooseSubscriber(grid.lans["east"][1], reference) as subscriber:
        subscriber.set_listener(lambda message: states.extend(message.values))
        subscriber.start()
        wait_until(lambda: len(frames) >= 10 and 1 in states)
        assert all(b"Intertrip\x81" in frame and frame[-1] == 1 for frame in frames)

        def run_test(gateway: Gateway) -> subprocess.CompletedProcess[str]:
            command = [FLATWIRE, "circuit", "test", name, "--gateway", gateway.address]
            command += ["--duration-s", "3", "--json"]
            return subprocess.run(command, check=False, capture_output=True, text=True)

        for gateway, kind in zip(
            grid.gateways, ["confirmation", "one_way"], strict=True
        ):
            wait_until(lambda gateway=gateway: run_test(gateway).returncode == 0, 60)
            [report] = json.loads(run_test(gateway).stdout)["directions"]
            assert report["latency_kind"] == kind and report["probe_count"] > 0
        is_done.set()
        grid.gateways[0].read_alarm("device_silent", "on this LAN")
        time.sleep(0.5)
        result = run_test(grid.gateways[0])
        assert result.returncode == 1 and "a sender is silent" in result.stderr
        grid.gateways[1].close()
        grid.gateways[0].read_alarm("peer_lost", "east")
        assert run_test(grid.gateways[0]).returncode == 1


def test_equal_frames_of_two_lans_reach_the_lans_of_their_rows(grid: Grid) -> None:
    lans = [[create_lan(2) for _ in grid.gateways] for _ in range(2)]
    rows = [
        f"system-{index},goose,west,east,4000,{WEST_GROUP},{west[0]},{east[0]}"
        for index, (west, east) in enumerate(lans)
    ]
    header = "name,profile,source,destinations,deadline_ms,group,source_interface,destination_interface"
    grid.services_file.write_text("\n".join([header, *rows]))
    grid.publish_rows(None)
    grid.wait_for_health(1)
    subscribers = [collect_frames(east[1]) for _, east in lans]
    frames = [build_frame(WEST_GROUP, index) for index in range(2)]
    for (west, _), frame in zip(lans, frames, strict=True):
        open_raw_socket(west[1]).send(frame)
    wait_until(lambda: sum(map(len, subscribers)) == len(frames))
    assert subscribers == [[frame] for frame in frames]


def test_changed_udp_row_keeps_its_ports_and_clients(grid: Grid) -> None:
    """A restart of both gateways then loses the client, which raises an alarm for each report."""
    (device, connect), listen = open_device(), ("127.0.0.1", next(PORTS))
    row = f"meter,dnp3,udp,west,east,4000,{listen[0]}:{listen[1]},{connect},,,"
    grid.publish_rows([row + "100"])
    grid.wait_for_health(1)
    client = open_device()[0]
    source = exchange_datagram(client, listen, device, b"subscribe")
    grid.publish_rows([row + "90"])
    # An earlier datagram counts as a reply.
    time.sleep(1)
    exchange_datagram(device, source, client, b"report")
    port_file = grid.gateways[1].config_file.with_suffix(".ports")
    wait_until(
        lambda: (
            port_file.exists()
            and any(subscriber for *_, subscriber in json.loads(port_file.read_text()))
        )
    )
    for gateway in grid.gateways:
        gateway.process.kill()
        gateway.process.wait()
    for gateway in grid.gateways:
        gateway.process = subprocess.Popen(gateway.process.args)
    wait_until(
        lambda: (
            device.sendto(b"report", source)
            and grid.gateways[0].count_alarms("device_error")
        )
    )
    grid.gateways[0].read_alarm("device_error", "has sent no datagram")


def test_renamed_udp_row_reports_its_new_ports_and_frees_its_name(grid: Grid) -> None:
    devices, addresses = zip(open_device(), open_device(), strict=True)
    ports = [next(PORTS), next(PORTS)]

    def format_udp(name: str, index: int) -> str:
        return f"{name},modbus,udp,west,east,4000,127.0.0.1:{ports[index]},{addresses[index]}"

    grid.publish_rows([format_udp("first", 0)])
    grid.wait_for_health(1)
    grid.publish_rows([format_udp("second", 0), format_udp("first", 1)])
    grid.gateways[1].read_alarm("message_failed", 'the change from row "first"')
    client, _ = open_device()
    for device, port in zip(devices, ports, strict=True):
        wait_until(
            lambda device=device, port=port: (
                client.sendto(b"poll", ("127.0.0.1", port))
                and select.select([device], [], [], 0.5)[0]
            )
        )
