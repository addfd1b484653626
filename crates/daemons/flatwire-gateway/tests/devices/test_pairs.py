"""A redundant pair whose heartbeats or relay connections fail."""

import contextlib
import copy
import select
import socket
import subprocess
import threading
import time
from collections.abc import Callable

import pytest
from conftest import SERVICE, StartGateway
from device_host import DeviceHost
from test_datagrams import WEST_GROUP, format_goose
from test_lan_faults import format_udp, wait_for_lan

from testbed import (
    FLATWIRE,
    PORTS,
    Cluster,
    Gateway,
    create_lan,
    format_table,
    open_raw_socket,
    run_ip,
    wait_until,
)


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
        # Gets each chunk of a client's bytes before the relay does.
        self.inspect_request: Callable[[bytes], None] = lambda _: None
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
                        if source.getsockname() == self.path:
                            self.inspect_request(data)
                        self.peers[source].sendall(data)
                        continue
                self.peers.pop(source).shutdown(socket.SHUT_RDWR)


class HeartbeatProxy:
    """Carries the heartbeats of the two gateways that use `tables`, until `is_running` is false."""

    def __init__(self) -> None:
        self.is_running = True
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind(("127.0.0.1", next(PORTS)))
        self.ports = [next(PORTS), next(PORTS)]
        partner = "{}:{}".format(*self.socket.getsockname())
        self.tables = [
            format_table("[redundancy]", listen=f"127.0.0.1:{port}", partner=partner)
            for port in self.ports
        ]
        threading.Thread(target=self.forward_datagrams, daemon=True).start()

    def forward_datagrams(self) -> None:
        while self.is_running:
            datagram, (address, port) = self.socket.recvfrom(256)
            self.socket.sendto(datagram, (address, sum(self.ports) - port))

    def start_pair(
        self, start_gateway: StartGateway, services: list[str]
    ) -> list[Gateway]:
        """Return two gateways that hear each other."""
        first = start_gateway("west", self.tables[0] + services[0])
        first.read_alarm("partner_lost")
        second = start_gateway("west", self.tables[1] + services[1])
        first.read_alarm("partner_found")
        time.sleep(1)
        return [first, second]


def test_cut_of_the_heartbeat_path_changes_the_roles_at_most_once(
    start_gateway: StartGateway,
) -> None:
    proxy = HeartbeatProxy()
    services = [format_udp("east", listen=f"127.0.0.1:{next(PORTS)}") for _ in range(2)]
    pair = proxy.start_pair(start_gateway, services)
    takeover_count = sum(gateway.count_alarms("active") for gateway in pair)
    proxy.is_running = False
    time.sleep(2)
    assert sum(gateway.count_alarms("active") for gateway in pair) <= takeover_count + 1


def isolate_standby(
    start_gateway: StartGateway, has_publisher: bool = True
) -> tuple[Gateway, Gateway]:
    """Return the active gateway, and a standby that has lost its LAN but not its carrier."""
    proxy, (device_interface, *interfaces) = HeartbeatProxy(), create_lan(3)
    services = [format_goose(name, ["east"], WEST_GROUP) for name in interfaces]
    pair = proxy.start_pair(start_gateway, services)
    # The timeAllowedToLive is 3 s.
    header = WEST_GROUP.replace(":", "") + "020000000001 88b8 0003 0017 00000000"
    frame = bytes.fromhex(header + "610d 800161 81020bb8 850101 860100")
    if has_publisher:
        open_raw_socket(device_interface).send(frame)
    time.sleep(0.5)
    wait_until(lambda: sum(gateway.read_metric("active") for gateway in pair) == 1)
    index = pair[0].read_metric("active")
    standby, active = pair[index], pair[1 - index]
    run_ip(f"link set {interfaces[index]}s nomaster")
    proxy.is_running = False
    return active, standby


def test_standby_behind_a_failed_switch_returns_the_role(
    start_gateway: StartGateway,
) -> None:
    active, standby = isolate_standby(start_gateway)
    standby.read_alarm("standby", "most of the LAN is down")
    wait_until(
        lambda: not standby.read_metric("active") and active.read_metric("active")
    )


def check_survivor_stays_active(start_gateway: StartGateway) -> None:
    """Stop the active gateway and its publisher, and check that the standby keeps the role."""
    active, standby = isolate_standby(start_gateway)
    active.close()
    wait_until(lambda: standby.read_metric("active"))
    standby_count = standby.count_alarms("standby")
    time.sleep(3.5)
    assert standby.count_alarms("standby") == standby_count


def test_survivor_stays_active_if_its_partner_and_the_publishers_fail_together(
    start_gateway: StartGateway,
) -> None:
    check_survivor_stays_active(start_gateway)


def test_survivor_stays_active_beside_a_third_client(
    cluster: Cluster, start_gateway: StartGateway
) -> None:
    wait_until(lambda: cluster.reserve_flow("third"))
    command = [FLATWIRE, "send", "third", "--endpoint", "west"]
    command += [f"--relay={relay}" for relay in cluster.summary["endpoints"]["west"]]
    # The client stays connected while it waits for its input.
    client = subprocess.Popen(command, stdin=subprocess.PIPE)
    try:
        check_survivor_stays_active(start_gateway)
        assert client.poll() is None
    finally:
        client.kill()
        client.wait()
        cluster.close_flow("west", "third")


@pytest.mark.parametrize("is_neighbor_known", [False, True])
def test_standby_that_reaches_no_device_returns_the_role(
    start_gateway: StartGateway, host: DeviceHost, is_neighbor_known: bool
) -> None:
    proxy = HeartbeatProxy()
    host.set_device_cable(False)
    if is_neighbor_known:
        entry = (
            f"{host.device_ip} dev {host.gateway_interface} lladdr 02:00:00:00:00:02"
        )
        run_ip(f"neighbor replace {entry} nud stale")
    services = [
        format_udp("east", connect=f"{address}:{next(PORTS)}")
        for address in ["127.0.0.1", host.device_ip]
    ]
    connected, isolated = proxy.start_pair(start_gateway, services)
    proxy.is_running = False
    isolated.read_alarm("standby", "most of the LAN is down")
    wait_until(
        lambda: connected.read_metric("active") and not isolated.read_metric("active")
    )


def test_unreachable_device_does_not_outweigh_a_goose_service(
    start_gateway: StartGateway, host: DeviceHost
) -> None:
    proxy = HeartbeatProxy()
    host.set_device_cable(False)
    tables = format_table(
        "[[goose]]", name="in", interface=host.gateway_interface, peers=["east"]
    )
    tables += format_udp("east", connect=f"{host.device_ip}:{next(PORTS)}")
    pair = proxy.start_pair(start_gateway, [tables] * 2)
    lost_counts = {gateway: gateway.count_alarms("partner_lost") for gateway in pair}
    proxy.is_running = False
    wait_until(
        lambda: all(
            gateway.count_alarms("partner_lost") > count
            for gateway, count in lost_counts.items()
        )
    )
    # Three checks of the device take 1.5 s. A stall can add takeovers, but no resignation.
    time.sleep(2)
    assert not any(gateway.has_resigned() for gateway in pair)


def test_wildcard_standby_without_its_heartbeat_interface_asks_the_relays(
    start_gateway: StartGateway, host: DeviceHost
) -> None:
    active = start_gateway("west", format_udp("east", listen=f"0.0.0.0:{next(PORTS)}"))
    active.wait_until_protected()
    run_ip(f"link set {host.gateway_interface} down")
    redundancy = format_table(
        "[redundancy]",
        listen=f"{host.gateway_ip}:{next(PORTS)}",
        partner=f"{host.device_ip}:{next(PORTS)}",
    )
    standby = start_gateway(
        "west", redundancy + format_udp("east", listen=f"0.0.0.0:{next(PORTS)}")
    )
    standby.read_alarm("partner_lost")
    assert standby.count_alarms("active") == 0
    active.close()
    standby.wait_until_protected()


def start_relay_proxies(cluster: Cluster) -> tuple[list[RelayProxy], Cluster]:
    """Return a proxy for each home of endpoint west, and a `cluster` that uses them."""
    proxies = [
        RelayProxy(f"{cluster.directory}/proxy-{next(PORTS)}", relay)
        for relay in cluster.summary["endpoints"]["west"]
    ]
    proxied_cluster = copy.copy(cluster)
    proxied_cluster.summary = {"endpoints": {"west": [proxy.path for proxy in proxies]}}
    return proxies, proxied_cluster


def inspect_requests(cluster: Cluster, callback: Callable[[bytes], None]) -> Cluster:
    """Return a `cluster` in which each request of endpoint west waits for `callback`."""
    (proxies, proxied_cluster), lock = start_relay_proxies(cluster), threading.Lock()

    def inspect_request(data: bytes) -> None:
        with lock:
            callback(data)

    for proxy in proxies:
        proxy.inspect_request = inspect_request
    return proxied_cluster


def test_resigned_gateway_does_not_return_before_a_relay_answers(
    cluster: Cluster,
) -> None:
    (proxies, proxied_cluster), [interface] = (
        start_relay_proxies(cluster),
        create_lan(1),
    )
    tables = HeartbeatProxy().tables[0] + format_goose(interface, ["east"], WEST_GROUP)
    with contextlib.ExitStack() as stack:
        stack.callback(cluster.close_flow, "west", SERVICE)
        gateway = Gateway(proxied_cluster, "west", tables)
        stack.callback(gateway.close)
        gateway.wait_until_protected()
        gateway.read_alarm("partner_lost")
        for proxy in proxies:
            proxy.is_running = False
        time.sleep(1)
        wait_until(lambda: gateway.read_metric("flow_state") == 2)
        run_ip(f"link set {interface}s down")
        wait_until(lambda: gateway.read_metric("active") == 0)
        run_ip(f"link set {interface}s up")
        wait_for_lan(gateway, True)
        time.sleep(0.2)
        assert gateway.count_alarms("active") == 1


def test_gateway_whose_relays_fall_silent_yields_to_its_partner(
    cluster: Cluster, start_gateway: StartGateway
) -> None:
    proxies, proxied_cluster = start_relay_proxies(cluster)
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
