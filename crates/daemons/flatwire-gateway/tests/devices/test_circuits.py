"""Gateways on the standing circuits that `flatwire gateway --check --csv` printed."""

import contextlib
import socket
import tempfile
from pathlib import Path

from conftest import SERVICE
from inventory_cluster import InventoryCluster, run_flatwire

from testbed import PORTS, Gateway, format_table, wait_until


def format_service(peer: str, deadline_ms: int, **address: str) -> str:
    table = format_table(
        "[[tcp]]", name=SERVICE, profile="iec104", peer=peer, **address
    )
    return table + f'flow = {{ deadline_ms = {deadline_ms}, protection = "none" }}\n'


def list_standing_rows(directory: Path, endpoint: str, tables: str) -> list[str]:
    config_file = directory / f"{endpoint}.toml"
    settings = format_table("", format_version=1, endpoint=endpoint, relays=["unused"])
    config_file.write_text(settings + tables)
    return run_flatwire(
        "gateway", "--config", config_file, "--check", "--csv"
    ).splitlines()


def check_exchange(port: int, server: socket.socket) -> None:
    """Pass a request and its reply through the gateway that listens on `port`."""
    with socket.create_connection(("127.0.0.1", port), 20) as client:
        client.sendall(b"request")
        with server.accept()[0] as connection:
            connection.settimeout(20)
            assert connection.recv(7, socket.MSG_WAITALL) == b"request"
            connection.sendall(b"reply")
            assert client.recv(5, socket.MSG_WAITALL) == b"reply"


def test_gateways_attach_to_their_circuits_and_keep_them_after_a_change() -> None:
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        server = stack.enter_context(socket.create_server(("127.0.0.1", next(PORTS))))
        server.settimeout(20)
        port, connect = next(PORTS), "{}:{}".format(*server.getsockname())
        tables = {
            "west": format_service("east", 2_000, listen=f"127.0.0.1:{port}"),
            "east": format_service("west", 2_000, connect=connect),
        }
        west_rows, east_rows = (
            list_standing_rows(directory, *item) for item in tables.items()
        )
        cluster = InventoryCluster(directory, west_rows + east_rows[1:])
        stack.callback(cluster.close)
        cluster.start_nodes()

        def list_flows() -> list[tuple[str, int, int]]:
            flows = (
                flow for endpoint in tables for flow in cluster.list_flows(endpoint)
            )
            return [
                (flow["name"], flow["flow"], flow["spec"]["deadline_ns"])
                for flow in flows
            ]

        def start_gateway(endpoint: str, table: str) -> Gateway:
            gateway = Gateway(cluster, endpoint, table)
            stack.callback(gateway.close)
            gateway.wait_until_protected()
            return gateway

        circuits = list_flows()
        assert [name for name, *_ in circuits] == [SERVICE, SERVICE]
        west, east = (start_gateway(*item) for item in tables.items())
        check_exchange(port, server)
        assert list_flows() == circuits
        assert (
            west.count_alarms("flow_outdated")
            == east.count_alarms("flow_outdated")
            == 0
        )

        east.close()
        east = start_gateway("east", format_service("west", 1_500, connect=connect))
        east.read_alarm("flow_outdated", "circuit")
        check_exchange(port, server)
        assert set(circuits) <= set(list_flows())


def test_running_gateway_moves_to_its_published_circuit() -> None:
    """West starts on an online flow, and east on a circuit whose row is changed and restored."""
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        tables = {
            endpoint: format_service(peer, 2_000, listen=f"127.0.0.1:{next(PORTS)}")
            for endpoint, peer in [("west", "east"), ("east", "west")]
        }
        (header, west_row), (_, east_row) = (
            list_standing_rows(directory, *item) for item in tables.items()
        )
        cluster = InventoryCluster(
            directory, [header, west_row.replace("true", "false"), east_row]
        )
        stack.callback(cluster.close)
        cluster.start_nodes()
        gateways = [
            stack.enter_context(contextlib.closing(Gateway(cluster, *item)))
            for item in tables.items()
        ]
        for gateway in gateways:
            gateway.wait_until_protected()

        def list_flows() -> set[int]:
            return {
                flow["flow"] for name in tables for flow in cluster.list_flows(name)
            }

        old_flows = list_flows()
        assert len(old_flows) == 2
        cluster.publish_flows([header, west_row, east_row.replace("2000", "2100")])
        cluster.publish_flows([header, west_row, east_row])
        wait_until(lambda: old_flows.isdisjoint(list_flows()), timeout_s=40)
        for gateway in gateways:
            gateway.wait_until_protected()
            assert gateway.count_alarms("active") == 1


def test_service_that_its_new_circuit_does_not_cover_uses_it_with_an_alarm() -> None:
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        listen = f"127.0.0.1:{next(PORTS)}"
        rows = list_standing_rows(
            directory, "west", format_service("east", 2_000, listen=listen)
        )
        cluster = InventoryCluster(
            directory, [rows[0], rows[1].replace("true", "false")]
        )
        stack.callback(cluster.close)
        cluster.start_nodes()
        west = Gateway(cluster, "west", format_service("east", 1_900, listen=listen))
        stack.callback(west.close)
        west.wait_until_protected()
        [online_flow] = cluster.list_flows("west")
        cluster.publish_flows(rows)
        west.read_alarm("flow_outdated", "circuit")
        west.wait_until_protected()
        [circuit] = cluster.list_flows("west")
        assert circuit["flow"] != online_flow["flow"]
