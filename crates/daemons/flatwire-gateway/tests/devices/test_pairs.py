"""A redundant pair whose heartbeats or relay connections fail."""

import contextlib
import copy
import select
import socket
import threading

import pytest
from conftest import SERVICE, StartGateway

from testbed import PORTS, Cluster, Gateway, format_table, wait_until


def format_member(listen_port: int, partner_port: int) -> str:
    """Format the tables of a gateway with one TCP service."""
    redundancy = format_table(
        "[redundancy]",
        listen=f"127.0.0.1:{listen_port}",
        partner=f"127.0.0.1:{partner_port}",
    )
    return redundancy + format_table(
        "[[tcp]]",
        name=SERVICE,
        profile="iec104",
        peer="east",
        listen=f"127.0.0.1:{next(PORTS)}",
    )


class RelayProxy:
    """Forwards the connections to `path` to the socket `relay`, until `is_running` is false."""

    def __init__(self, path: str, relay: str) -> None:
        self.path, self.is_running = path, True
        self.listener = socket.socket(socket.AF_UNIX)
        self.listener.bind(path)
        self.listener.listen()
        self.peers: dict[socket.socket, socket.socket] = {}
        threading.Thread(target=self.forward_bytes, args=[relay], daemon=True).start()

    def forward_bytes(self, relay: str) -> None:
        while self.is_running:
            for source in select.select([self.listener, *self.peers], [], [], 0.01)[0]:
                if source is self.listener:
                    client, server = source.accept()[0], socket.socket(socket.AF_UNIX)
                    server.connect(relay)
                    self.peers |= {client: server, server: client}
                    continue
                with contextlib.suppress(OSError):
                    if data := source.recv(65_536):
                        self.peers[source].sendall(data)
                        continue
                self.peers.pop(source).shutdown(socket.SHUT_RDWR)


def test_gateway_whose_relays_fall_silent_yields_to_its_partner(
    cluster: Cluster, start_gateway: StartGateway
) -> None:
    proxies = [
        RelayProxy(f"{cluster.directory}/proxy-{next(PORTS)}", relay)
        for relay in cluster.summary["endpoints"]["west"]
    ]
    proxied_cluster = copy.copy(cluster)
    proxied_cluster.summary = {"endpoints": {"west": [proxy.path for proxy in proxies]}}
    ports = [next(PORTS), next(PORTS)]
    with contextlib.closing(
        Gateway(proxied_cluster, "west", format_member(*ports))
    ) as first:
        first.wait_until_protected()
        second = start_gateway("west", format_member(*reversed(ports)))
        wait_until(lambda: second.count_alarms("standby"))
        for proxy in proxies:
            proxy.is_running = False
        second.wait_until_protected()
        wait_until(lambda: first.read_metric("active") == 0)


def test_gateway_without_heartbeats_replaces_a_dead_partner_before_30_s(
    start_gateway: StartGateway,
) -> None:
    first = start_gateway("west", format_member(next(PORTS), next(PORTS)))
    first.wait_until_protected()
    first.read_alarm("partner_lost")
    second = start_gateway("west", format_member(next(PORTS), next(PORTS)))
    first.read_alarm("standby", "the partner took over")
    second.close()
    wait_until(lambda: first.read_metric("active"))


def test_used_heartbeat_port_is_retried(start_gateway: StartGateway) -> None:
    ports = [next(PORTS), next(PORTS)]
    holder, partner = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
    holder.bind(("127.0.0.1", ports[0]))
    partner.bind(("127.0.0.1", ports[1]))
    partner.settimeout(20)
    west = start_gateway("west", format_member(*ports))
    west.read_alarm("device_error", "cannot bind redundancy address")
    west.wait_until_protected()
    holder.close()
    assert partner.recv(64).startswith(b"flatwire-gateway")


@pytest.mark.parametrize("endpoint", [None, "west2"])
def test_forged_heartbeats_do_not_prevent_a_takeover(
    start_gateway: StartGateway, endpoint: str | None
) -> None:
    """The heartbeats have no key, or that of another `endpoint` of the same homes."""
    ports = [next(PORTS), next(PORTS)]
    forger = socket.socket(type=socket.SOCK_DGRAM)
    if endpoint:
        start_gateway(endpoint, format_member(*reversed(ports))).wait_until_protected()
    else:
        forger.bind(("127.0.0.1", ports[1]))
    west = start_gateway("west", format_member(*ports))
    wait_until(
        lambda: (
            forger.sendto(b"flatwire-gateway 1 active", ("127.0.0.1", ports[0]))
            and west.count_alarms("partner_lost")
            and west.read_metric("flow_state") == 0
        )
    )
    assert west.count_alarms("partner_found") == 0


def test_gateways_at_different_homes_accept_each_other(
    cluster: Cluster, start_gateway: StartGateway, monkeypatch: pytest.MonkeyPatch
) -> None:
    ports, homes = [next(PORTS), next(PORTS)], cluster.summary["endpoints"]["west"]
    monkeypatch.setitem(cluster.summary["endpoints"], "west", homes[:1])
    first = start_gateway("west", format_member(*ports))
    first.read_alarm("partner_lost")
    monkeypatch.setitem(cluster.summary["endpoints"], "west", homes[1:])
    start_gateway("west", format_member(*reversed(ports)))
    first.read_alarm("partner_found")
