"""Several clients of one UDP service, and devices that keep sending through a restart."""

import itertools
import select
import socket
import time
from functools import partial

import pytest
from conftest import StartGateway
from device_host import DeviceHost
from test_lan_faults import format_udp

from testbed import PORTS, wait_until

Address = tuple[str, int]


def open_device() -> tuple[socket.socket, str]:
    """Return a device's socket on the loopback interface, and its address."""
    device = socket.socket(type=socket.SOCK_DGRAM)
    device.bind(("127.0.0.1", next(PORTS)))
    device.settimeout(20)
    return device, "{}:{}".format(*device.getsockname())


def exchange_datagram(
    sender: socket.socket, address: Address, receiver: socket.socket, payload: bytes
) -> Address:
    """Send `payload` until `receiver` has it, and return its source there."""
    sources = []

    def try_exchange() -> bool:
        sender.sendto(payload, address)
        while select.select([receiver], [], [], 0.005 if sources else 0.1)[0]:
            datagram, source = receiver.recvfrom(2_048)
            sources.extend([source] * (datagram == payload))
        return bool(sources)

    wait_until(try_exchange)
    return sources[0]


@pytest.mark.parametrize("endpoints", [["west"] * 3, ["west", "west2", "west2"]])
def test_reply_goes_only_to_the_client_that_asked(
    start_gateway: StartGateway, endpoints: list[str]
) -> None:
    device, connect = open_device()
    addresses = {endpoint: ("127.0.0.1", next(PORTS)) for endpoint in endpoints}
    table = format_udp("west", connect=connect).replace(
        '["west"]', str(list(addresses))
    )
    start_gateway("east", table).wait_until_protected()
    for endpoint, address in addresses.items():
        start_gateway(endpoint, format_udp("east", listen="{}:{}".format(*address)))
    masters = [open_device()[0] for _ in endpoints]
    sources = [
        exchange_datagram(master, addresses[endpoint], device, b"poll %d" % index)
        for index, (master, endpoint) in enumerate(zip(masters, endpoints, strict=True))
    ]
    for index, source in enumerate(sources):
        device.sendto(b"value %d" % index, source)
    for index, master in enumerate(masters):
        assert master.recv(16) == b"value %d" % index
    assert not select.select(masters, [], [], 0.2)[0]


def test_further_client_exchanges_datagrams_that_fill_an_ethernet_frame(
    start_gateway: StartGateway,
) -> None:
    (device, connect), listen = open_device(), ("127.0.0.1", next(PORTS))
    start_gateway("east", format_udp("west", connect=connect))
    start_gateway("west", format_udp("east", listen="{}:{}".format(*listen)))
    for master in [open_device()[0] for _ in range(2)]:
        payload = master.getsockname()[1].to_bytes(1_472)
        source = exchange_datagram(master, listen, device, payload)
        exchange_datagram(device, source, master, payload)


def test_restarted_master_gets_unsolicited_datagrams(
    start_gateway: StartGateway,
) -> None:
    (device, connect), listen = open_device(), ("127.0.0.1", next(PORTS))
    start_gateway("east", format_udp("west", connect=connect))
    start_gateway("west", format_udp("east", listen="{}:{}".format(*listen)))
    with open_device()[0] as master:
        source = exchange_datagram(master, listen, device, b"first")
    with open_device()[0] as master:
        exchange_datagram(master, listen, device, b"second")
        exchange_datagram(device, source, master, b"event")


def test_stream_continues_after_a_restart_of_the_gateway(
    start_gateway: StartGateway,
) -> None:
    (pmu, connect), listen = open_device(), ("127.0.0.1", next(PORTS))
    east = start_gateway("east", format_udp("west", connect=connect))
    start_gateway("west", format_udp("east", listen="{}:{}".format(*listen)))
    concentrator, _ = open_device()
    source = exchange_datagram(concentrator, listen, pmu, b"start")
    east.close()
    start_gateway("east", format_udp("west", connect=connect))
    exchange_datagram(pmu, source, concentrator, b"phasor")


def test_multicast_stream_continues_when_another_program_leaves_its_group(
    start_gateway: StartGateway, host: DeviceHost
) -> None:
    (concentrator, connect), group = open_device(), ("239.1.2.3", next(PORTS))
    start_gateway("east", format_udp("west", connect=connect))
    start_gateway("west", format_udp("east", listen=f"0.0.0.0:{group[1]}"))
    pmu = host.open_socket(socket.SOCK_DGRAM)
    with socket.socket(type=socket.SOCK_DGRAM) as member:
        request = socket.inet_aton(group[0]) + socket.inet_aton(host.gateway_ip)
        member.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, request)
        exchange_datagram(pmu, group, concentrator, b"first")
    exchange_datagram(pmu, group, concentrator, b"second")


def check_reply_isolation(
    device: socket.socket, source: Address, other_master: socket.socket
) -> None:
    """Send replies to `source` for 20 s, none of which `other_master` may get."""
    for _ in range(200):
        device.sendto(b"value", source)
        while select.select([other_master], [], [], 0.1)[0]:
            assert other_master.recv(16) != b"value"


def test_reply_goes_to_no_other_client_after_a_restart(
    start_gateway: StartGateway,
) -> None:
    (device, connect), listen = open_device(), ("127.0.0.1", next(PORTS))
    table = format_udp("east", listen="{}:{}".format(*listen))
    start_gateway("east", format_udp("west", connect=connect))
    west, masters = start_gateway("west", table), [open_device()[0] for _ in range(2)]
    source = exchange_datagram(masters[0], listen, device, b"first")
    west.close()
    west = start_gateway("west", table)
    exchange_datagram(masters[1], listen, device, b"second")
    check_reply_isolation(device, source, masters[1])
    west.read_alarm("device_error", "since this gateway started")
    assert exchange_datagram(masters[0], listen, device, b"third") == source
    exchange_datagram(device, source, masters[0], b"value")


def test_stream_goes_to_no_other_client_after_a_restart_of_the_device_gateway(
    start_gateway: StartGateway,
) -> None:
    (pmu, connect), listen = open_device(), ("127.0.0.1", next(PORTS))
    east = start_gateway("east", format_udp("west", connect=connect))
    start_gateway("west", format_udp("east", listen="{}:{}".format(*listen)))
    clients = [open_device()[0] for _ in range(3)]
    sources = [
        exchange_datagram(client, listen, pmu, b"start %d" % index)
        for index, client in enumerate(clients[:2])
    ]
    east.close()
    start_gateway("east", format_udp("west", connect=connect))
    exchange_datagram(clients[2], listen, pmu, b"status")
    for client, source in zip(clients, sources, strict=False):
        exchange_datagram(pmu, source, client, b"phasor %d" % source[1])
    assert not select.select(clients[2:], [], [], 0.2)[0]


def test_reply_of_a_device_without_connect_goes_to_no_other_peer(
    start_gateway: StartGateway,
) -> None:
    addresses = {name: ("127.0.0.1", next(PORTS)) for name in ["east", "west", "west2"]}
    for name, address in addresses.items():
        table = format_udp("east", listen="{}:{}".format(*address))
        peers = '["west", "west2"]' if name == "east" else '["east"]'
        start_gateway(name, table.replace('["east"]', peers))
    device, master, other_master = (open_device()[0] for _ in range(3))

    def exchange_request(client: socket.socket, name: str) -> None:
        """Each gateway must first learn its device's address from a datagram."""

        def try_exchange() -> bool:
            device.sendto(b"hello", addresses["east"])
            client.sendto(name.encode(), addresses[name])
            is_readable = select.select([device], [], [], 0.1)[0]
            return bool(is_readable) and device.recv(16) == name.encode()

        wait_until(try_exchange)

    exchange_request(other_master, "west2")
    exchange_request(master, "west")
    check_reply_isolation(device, addresses["east"], other_master)
    exchange_datagram(device, addresses["east"], master, b"last")


def test_collector_without_connect_gets_the_datagrams_of_two_senders(
    start_gateway: StartGateway,
) -> None:
    east, west = (("127.0.0.1", next(PORTS)) for _ in range(2))
    gateways = [
        start_gateway("east", format_udp("west", listen="{}:{}".format(*east))),
        start_gateway("west", format_udp("east", listen="{}:{}".format(*west))),
    ]
    wait_until(lambda: all(gateway.read_metric("healthy") for gateway in gateways))
    collector, *senders = (open_device()[0] for _ in range(3))
    collector.sendto(b"hello", east)
    # A host stall can take the flow down, which fails a datagram before it reaches the far gateway.
    wait_until(
        lambda: (
            gateways[0].read_metric('messages_total.*"sent"')
            or gateways[0].count_alarms("message")
        )
    )
    sent: list[bytes] = []
    received: list[bytes] = []

    def try_delivery(sender: socket.socket) -> bool:
        """Send a datagram once. It must arrive or raise an alarm."""
        alarm_count = gateways[1].count_alarms("message")
        sent.append(b"event %d" % len(sent))
        sender.sendto(sent[-1], west)
        wait_until(
            lambda: (
                received.extend(collect_datagrams(collector, 0.01))
                or sent[-1] in received
                or gateways[1].count_alarms("message") > alarm_count
            )
        )
        return sent[-1] in received

    for sender in senders * 10:
        wait_until(partial(try_delivery, sender))
    received += collect_datagrams(collector, 0.1)
    assert received == [datagram for datagram in sent if datagram in received]
    assert gateways[0].count_alarms("device_error") == 0, "a sender was refused"


def start_clients(
    start_gateway: StartGateway, endpoints: list[str]
) -> list[tuple[socket.socket, Address]]:
    """Return a master at each of `endpoints`, and the address to which it sends."""
    addresses = {endpoint: ("127.0.0.1", next(PORTS)) for endpoint in endpoints}
    for endpoint, address in addresses.items():
        table = format_udp("east", listen="{}:{}".format(*address))
        start_gateway(endpoint, table).wait_until_protected()
    return [(open_device()[0], addresses[endpoint]) for endpoint in endpoints]


def format_device_service(endpoints: list[str], **addresses: str) -> str:
    peers = str(sorted(set(endpoints)))
    return format_udp("west", **addresses).replace('["west"]', peers)


@pytest.mark.parametrize("endpoints", [["west", "west"], ["west", "west2"]])
def test_reply_after_a_restart_without_connect_goes_to_no_other_client(
    start_gateway: StartGateway, endpoints: list[str]
) -> None:
    device, listen = open_device()[0], ("127.0.0.1", next(PORTS))
    table = format_device_service(endpoints, listen="{}:{}".format(*listen))
    east = start_gateway("east", table)
    (first, first_address), (second, second_address) = start_clients(
        start_gateway, endpoints
    )
    first.sendto(b"hello", first_address)
    exchange_datagram(device, listen, first, b"hello")
    exchange_datagram(second, second_address, device, b"poll")
    east.close()
    east = start_gateway("east", table)
    east.wait_until_protected()
    device.sendto(b"value", listen)
    east.read_alarm("message_failed")
    exchange_datagram(second, second_address, device, b"poll")
    exchange_datagram(device, listen, second, b"later value")
    while select.select([first], [], [], 0.2)[0]:
        assert first.recv(16) == b"hello"


def build_poll(protocol: str, master: int, number: int, is_reply: bool) -> bytes:
    """Return a request or reply whose last byte is the index of its master."""
    if protocol == "modbus":
        return number.to_bytes(2) + bytes([0, 0, 0, 3, 1, 3, master])
    addresses = [master, 0, 9, 0] if is_reply else [9, 0, master, 0]
    control = 0x44 if is_reply else 0xC4
    return bytes([0x05, 0x64, 5, control, *addresses, *number.to_bytes(2), master])


@pytest.mark.parametrize(
    ("protocol", "endpoints"),
    [("modbus", ["west", "west"]), ("dnp3", ["west", "west2"])],
)
def test_masters_of_a_device_that_replies_to_a_fixed_port_take_turns(
    start_gateway: StartGateway, protocol: str, endpoints: list[str]
) -> None:
    """Each poll is repeated before its first reply. A DNP3 reply also has two datagrams."""
    (device, connect), listen = open_device(), ("127.0.0.1", next(PORTS))
    table = format_device_service(
        endpoints, connect=connect, listen="{}:{}".format(*listen)
    )
    start_gateway("east", table).wait_until_protected()
    clients, numbers = start_clients(start_gateway, endpoints), itertools.count()

    def try_poll(index: int) -> bool:
        (master, address), number = clients[index], next(numbers)
        for _ in range(2):
            master.sendto(build_poll(protocol, index, number, False), address)
        for request in collect_datagrams(device, 0.1):
            offset = 0 if protocol == "modbus" else 8
            request_number = int.from_bytes(request[offset : offset + 2])
            for _ in range(1 if protocol == "modbus" else 2):
                reply = build_poll(protocol, request[-1], request_number, True)
                device.sendto(reply, listen)
        replies = [collect_datagrams(client, 0.1) for client, _ in clients]
        for other, datagrams in enumerate(replies):
            assert all(datagram[-1] == other for datagram in datagrams)
        return bool(replies[index])

    wait_until(partial(try_poll, 0))
    for _ in range(3):
        # The first master keeps polling while the second waits for its turn.
        wait_until(lambda: try_poll(0) and try_poll(1))


def test_replies_for_two_dnp3_masters_go_to_no_other_after_a_restart(
    start_gateway: StartGateway,
) -> None:
    """With several peers, a reply that matches no request would go to the first client of each."""
    (device, connect), listen = open_device(), ("127.0.0.1", next(PORTS))
    endpoints = ["west", "west2"]
    table = format_device_service(
        endpoints, connect=connect, listen="{}:{}".format(*listen)
    )
    clients = start_clients(start_gateway, endpoints)
    for client, address in clients:
        client.sendto(b"hello", address)
    start_time = time.monotonic()
    east = start_gateway("east", table)
    east.wait_until_protected()
    for index in range(2):
        device.sendto(build_poll("dnp3", index, 0, True), listen)
    datagrams = [collect_datagrams(client, 0.5) for client, _ in clients]
    # The gateway expects replies to earlier requests only for 10 s.
    if time.monotonic() < start_time + 10:
        assert datagrams == [[], []]


def collect_datagrams(receiver: socket.socket, timeout_s: float) -> list[bytes]:
    """Return the datagrams that arrive until none has for `timeout_s`."""
    datagrams = []
    while select.select([receiver], [], [], timeout_s)[0]:
        datagrams.append(receiver.recv(16))
    return datagrams


class FixedPortDevice:
    """A `connect` device that has answered the second of two clients at `listen`. The first gets its events."""

    def __init__(self, start_gateway: StartGateway, endpoints: list[str]) -> None:
        self.socket, connect = open_device()
        self.listen = ("127.0.0.1", next(PORTS))
        addresses = {endpoint: ("127.0.0.1", next(PORTS)) for endpoint in endpoints}
        gateways = [
            start_gateway(name, format_udp("east", listen="{}:{}".format(*address)))
            for name, address in addresses.items()
        ]
        self.first, self.second = (open_device()[0] for _ in endpoints)
        self.first_address, self.second_address = (
            addresses[name] for name in endpoints
        )

        self.table = format_device_service(
            endpoints, connect=connect, listen="{}:{}".format(*self.listen)
        )
        self.gateway = start_gateway("east", self.table)
        for gateway in [self.gateway, *gateways]:
            gateway.wait_until_protected()
        # An oversized datagram makes its sender the first client, but does not reach the device.
        self.first.sendto(bytes(2_000), self.first_address)
        gateways[0].read_alarm("message_rejected")
        exchange_datagram(self.second, self.second_address, self.socket, b"poll")
        exchange_datagram(self.socket, self.listen, self.second, b"reply")


@pytest.mark.parametrize("endpoints", [["west", "west"], ["west", "west2"]])
def test_device_that_replies_to_a_fixed_port_serves_one_client_at_a_time(
    start_gateway: StartGateway, endpoints: list[str]
) -> None:
    device = FixedPortDevice(start_gateway, endpoints)
    for request in [b"poll 1", b"repeated poll"]:
        exchange_datagram(device.second, device.second_address, device.socket, request)
    device.socket.sendto(b"part", device.listen)
    device.first.sendto(b"other poll", device.first_address)
    device.gateway.read_alarm("device_error", "may still answer another client")

    def has_surplus_alarm() -> bool:
        """Another alarm about the device suppresses those of the next second."""
        device.socket.sendto(b"part", device.listen)
        time.sleep(0.15)
        return device.gateway.count_alarms("message_failed") > 10

    wait_until(has_surplus_alarm)
    device.gateway.read_alarm("message_failed", "followed a reply")
    wait_until(lambda: b"part" in collect_datagrams(device.second, 0.1))
    exchange_datagram(device.socket, device.listen, device.second, b"last part")
    assert b"other poll" not in collect_datagrams(device.socket, 0.1)
    assert not collect_datagrams(device.first, 0.1)
    if endpoints[0] == endpoints[1]:
        exchange_datagram(device.socket, device.listen, device.first, b"event")
        exchange_datagram(device.first, device.first_address, device.socket, b"poll 2")
        exchange_datagram(device.socket, device.listen, device.first, b"reply 2")
        assert b"reply 2" not in collect_datagrams(device.second, 0.1)


@pytest.mark.parametrize("endpoints", [["west", "west"], ["west", "west2"]])
@pytest.mark.parametrize("has_next_request", [False, True])
def test_reply_to_a_fixed_port_after_a_restart_goes_to_no_other_client(
    start_gateway: StartGateway, endpoints: list[str], has_next_request: bool
) -> None:
    device = FixedPortDevice(start_gateway, endpoints)
    exchange_datagram(device.second, device.second_address, device.socket, b"poll 1")
    device.gateway.close()
    east = start_gateway("east", device.table)
    east.wait_until_protected()
    if has_next_request:
        exchange_datagram(
            device.first, device.first_address, device.socket, b"other poll"
        )
    device.socket.sendto(b"value", device.listen)
    wait_until(lambda: east.count_alarms("message"))
    assert b"value" not in collect_datagrams(device.first, 0.3)


def test_subscriber_keeps_its_port_beside_clients_that_poll_once(
    start_gateway: StartGateway,
) -> None:
    (device, connect), listen = open_device(), ("127.0.0.1", next(PORTS))
    start_gateway("east", format_udp("west", connect=connect))
    table = format_udp("east", listen="{}:{}".format(*listen))
    start_gateway("west", table + "flow.peak_messages_per_second = 100\n")
    subscriber = open_device()[0]
    source = exchange_datagram(subscriber, listen, device, b"subscribe")
    for index in range(260):
        with open_device()[0] as poller:
            exchange_datagram(poller, listen, device, b"%d" % index)
    exchange_datagram(device, source, subscriber, b"report")
