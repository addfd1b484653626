"""The probes between two gateways."""

import json
import socket
import subprocess

import pytest
from conftest import SERVICE, StartGateway
from test_contracts import GooseLink, build_state
from test_datagrams import WEST_GROUP, format_goose
from test_lan_faults import LONG_DEADLINE, format_udp

from testbed import (
    FLATWIRE,
    PORTS,
    Cluster,
    Gateway,
    create_lan,
    format_table,
    run_ip,
    wait_until,
)


def format_tcp(peer: str, role: str) -> str:
    address = {role: f"127.0.0.1:{next(PORTS)}"}
    table = format_table("[[tcp]]", name=SERVICE, profile="dnp3", peer=peer, **address)
    return table + LONG_DEADLINE


def wait_for_health(gateway: Gateway, is_healthy: bool) -> None:
    wait_until(lambda: gateway.read_metric("healthy") == is_healthy)


@pytest.mark.parametrize("protocol", ["goose", "udp", "tcp"])
@pytest.mark.parametrize("stopped_endpoint", ["east", "west"])
def test_idle_peer_that_stops_raises_an_alarm(
    start_gateway: StartGateway, protocol: str, stopped_endpoint: str
) -> None:
    """The GOOSE service has a flow only from west to east."""
    if protocol == "goose":
        [west_lan], [east_lan] = create_lan(1), create_lan(1)
        west = format_goose(west_lan, ["east"], WEST_GROUP, max_time_ms=60_000)
        west += LONG_DEADLINE
        east = format_table(
            "[[goose]]", name=SERVICE, interface=east_lan, peers=["west"]
        )
    elif protocol == "udp":
        west = format_udp("east", listen=f"127.0.0.1:{next(PORTS)}")
        east = format_udp("west", connect=f"127.0.0.1:{next(PORTS)}")
    else:
        west, east = format_tcp("east", "listen"), format_tcp("west", "connect")
    tables = {"west": west, "east": east}
    gateways = {name: start_gateway(name, table) for name, table in tables.items()}
    for gateway in gateways.values():
        wait_for_health(gateway, True)
    gateways.pop(stopped_endpoint).close()
    [survivor] = gateways.values()
    wait_for_health(survivor, False)
    assert survivor.read_alarm("peer_lost")["device"] == stopped_endpoint
    start_gateway(stopped_endpoint, tables[stopped_endpoint])
    wait_for_health(survivor, True)
    assert survivor.count_alarms("peer_found") == survivor.count_alarms("peer_lost")


@pytest.mark.parametrize("is_other_protocol", [False, True])
def test_mismatched_service_raises_an_alarm_at_both_ends(
    start_gateway: StartGateway, is_other_protocol: bool
) -> None:
    udp_table = format_udp("west", connect=f"127.0.0.1:{next(PORTS)}")
    east_table = udp_table if is_other_protocol else format_tcp("west", "listen")
    for gateway in [
        start_gateway("east", east_table),
        start_gateway("west", format_tcp("east", "listen")),
    ]:
        gateway.read_alarm("peer_lost", "other services")
        assert gateway.read_metric("healthy") == 0


def test_lost_lan_of_the_peer_raises_an_alarm(start_gateway: StartGateway) -> None:
    [west_lan], [east_lan] = create_lan(1), create_lan(1)
    table = format_table("[[goose]]", name=SERVICE, interface=east_lan, peers=["west"])
    start_gateway("east", table)
    table = format_goose(west_lan, ["east"], WEST_GROUP, max_time_ms=60_000)
    west = start_gateway("west", table + LONG_DEADLINE)
    wait_for_health(west, True)
    run_ip(f"link set {east_lan}s down")
    wait_for_health(west, False)
    west.read_alarm("peer_lost", "lost its LAN")


def test_probes_reach_no_lan_and_no_event_log(
    cluster: Cluster, start_gateway: StartGateway
) -> None:
    def list_rows(relay: str) -> list[dict[str, object]]:
        command = [FLATWIRE, "events", "trips", "--json", "--flow", SERVICE]
        command += ["--relay", cluster.summary["relays"][relay]["socket"]]
        return list(map(json.loads, subprocess.check_output(command).splitlines()))

    link = GooseLink(start_gateway)
    wait_for_health(link.west, True)
    relays = [name for name in cluster.summary["relays"] if name.startswith("a")]

    def send_state(state: int) -> list[dict[str, object]]:
        """Return the rows up to those of a new frame."""
        link.raw.send(build_state(1, 80, state, 0))
        wait_until(lambda: any(row.get("st_num") == state for row in list_rows("a0")))
        return [row for relay in relays for row in list_rows(relay)]

    # The cluster is shared, and other tests leave rows with state numbers up to 1,999.
    earlier_rows = send_state(7001)
    link.west.read_probes(10)
    rows = [row for row in send_state(7002) if row not in earlier_rows]
    assert rows and all(row.get("st_num") in [7001, 7002] for row in rows)
    link.wait_for_frames([build_state(1, 80, 7002, 0)])
    assert len(link.received) == 2


def test_probes_take_no_token_of_a_burst(start_gateway: StartGateway) -> None:
    device, listen = socket.socket(type=socket.SOCK_DGRAM), ("127.0.0.1", next(PORTS))
    device.bind(("127.0.0.1", next(PORTS)))
    device.settimeout(20)
    connect = "{}:{}".format(*device.getsockname())
    start_gateway("east", format_udp("west", connect=connect))
    table = format_udp("east", listen="{}:{}".format(*listen))
    table += "flow.burst_messages = 3\nflow.peak_messages_per_second = 0.001\n"
    west = start_gateway("west", table)
    wait_for_health(west, True)
    master = socket.socket(type=socket.SOCK_DGRAM)
    # The datagrams follow a probe at once.
    west.read_probes(4)
    for index in range(3):
        master.sendto(b"%d" % index, listen)
    assert [device.recv(1) for _ in range(3)] == [b"0", b"1", b"2"]
