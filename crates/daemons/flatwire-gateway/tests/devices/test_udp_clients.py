"""Several clients of one UDP service, and devices that keep sending through a restart."""

import select
import socket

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
        while select.select([receiver], [], [], 0.1)[0]:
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
