"""Interfaces and addresses that are missing at the start, fail, and return."""

import select
import socket
import subprocess
import time
from pathlib import Path

import pytest
from conftest import SERVICE, StartGateway
from device_host import DeviceHost
from test_datagrams import EAST_GROUP, WEST_GROUP, collect_frames, format_goose

from testbed import (
    PORTS,
    Gateway,
    build_frame,
    create_lan,
    create_port,
    format_table,
    open_raw_socket,
    run_ip,
    wait_until,
)

# With this bound, a host stall costs no message.
LONG_DEADLINE = "flow.deadline_ms = 4000\n"
PUBLISHER = "02:00:00:00:00:01"


def wait_for_lan(gateway: Gateway, is_up: bool) -> None:
    wait_until(lambda: gateway.read_metric(f'lan_up{{service="{SERVICE}"') == is_up)


@pytest.mark.parametrize(
    ("fault", "repair", "cause"),
    [
        ("link set {}s down", "link set {}s up", "has no carrier"),
        ("link set {} down", "link set {} up", "is down"),
        ("link delete {}", None, "does not exist"),
    ],
)
def test_frame_for_a_failed_lan_is_not_confirmed_and_the_next_one_arrives(
    start_gateway: StartGateway, fault: str, repair: str | None, cause: str
) -> None:
    west_lan, east_lan = create_lan(2), create_lan(2)
    east = start_gateway(
        "east", format_goose(east_lan[0], ["west"], EAST_GROUP) + LONG_DEADLINE
    )
    west = start_gateway(
        "west", format_goose(west_lan[0], ["east"], WEST_GROUP) + LONG_DEADLINE
    )
    east.wait_until_protected()
    west.wait_until_protected()
    raw, received = open_raw_socket(west_lan[1]), collect_frames(east_lan[1])
    raw.send(build_frame(WEST_GROUP, 0))
    wait_until(lambda: received)
    run_ip(fault.format(east_lan[0]))
    assert east.read_alarm("lan_down", cause)["device"] == east_lan[0]
    raw.send(build_frame(WEST_GROUP, 1))
    assert (
        west.read_alarm("message_failed", PUBLISHER)["detail"]
        == "not_delivered at east"
    )
    east.read_alarm("device_error", cause)
    if repair:
        run_ip(repair.format(east_lan[0]))
    else:
        create_port(east_lan[0])
    wait_for_lan(east, True)
    # The switch port starts to forward later, and so the reverse direction is probed.
    reverse, reverse_received = (
        open_raw_socket(east_lan[1]),
        collect_frames(west_lan[1]),
    )
    wait_until(lambda: reverse.send(build_frame(EAST_GROUP, 0)) and reverse_received)
    raw.send(build_frame(WEST_GROUP, 2))
    wait_until(lambda: build_frame(WEST_GROUP, 2) in received)
    assert build_frame(WEST_GROUP, 1) not in received


@pytest.mark.parametrize("protocol", ["udp", "tcp"])
def test_missing_address_and_interface_stop_only_their_services(
    start_gateway: StartGateway, protocol: str
) -> None:
    interface, goose_interface = create_lan(2)
    run_ip(f"link delete {goose_interface}")
    listen = ("192.0.2.1" if protocol == "udp" else "192.0.2.2", next(PORTS))
    kind = socket.SOCK_DGRAM if protocol == "udp" else socket.SOCK_STREAM
    peer_key = 'peers = ["{}"]\n' if protocol == "udp" else 'peer = "{}"\n'
    server = socket.socket(type=kind)
    server.bind(("127.0.0.1", next(PORTS)))
    server.settimeout(20)
    table = (
        format_table(f"[[{protocol}]]", name=SERVICE, profile="dnp3") + LONG_DEADLINE
    )
    east = start_gateway(
        "east",
        table
        + peer_key.format("west")
        + format_table("", connect="{}:{}".format(*server.getsockname())),
    )
    west = start_gateway(
        "west",
        table
        + peer_key.format("east")
        + format_table("", listen="{}:{}".format(*listen))
        + format_table(
            "[[goose]]", name="absent", peers=["east"], interface=goose_interface
        ),
    )
    east.wait_until_protected()
    west.wait_until_protected()
    assert west.read_alarm("lan_down", "does not exist")["service"] == "absent"
    assert (
        west.read_alarm("lan_down", f"no interface has address {listen[0]}")["service"]
        == SERVICE
    )
    for _ in range(2):
        wait_for_lan(west, False)
        run_ip(f"address add {listen[0]}/32 dev {interface}")
        wait_for_lan(west, True)
        sent_count = west.read_metric('messages_total.*"sent"') or 0
        if protocol == "tcp":
            server.listen()
            client = socket.socket()
            wait_until(lambda client=client: client.connect_ex(listen) == 0)
            client.send(b"poll")
            assert server.accept()[0].recv(4) == b"poll"
        else:
            client = socket.socket(type=kind)
            wait_until(
                lambda client=client, count=sent_count: (
                    client.sendto(b"poll", listen)
                    and west.read_metric('messages_total.*"sent"') != count
                )
            )
            assert server.recv(4) == b"poll"
        run_ip(f"address delete {listen[0]}/32 dev {interface}")
    create_port(goose_interface)
    wait_until(lambda: west.read_metric('lan_up{service="absent"') == 1)


def test_datagram_that_reaches_no_device_raises_an_alarm(
    start_gateway: StartGateway,
) -> None:
    [interface] = create_lan(1)
    run_ip(f"address add 198.51.100.1/24 dev {interface}")
    listen, device = ("127.0.0.1", next(PORTS)), f"198.51.100.1:{next(PORTS)}"
    table = format_table("[[udp]]", name=SERVICE, profile="dnp3") + LONG_DEADLINE
    east = start_gateway(
        "east", table + format_table("", peers=["west"], connect=device)
    )
    west = start_gateway(
        "west", table + format_table("", peers=["east"], listen="{}:{}".format(*listen))
    )
    east.wait_until_protected()
    west.wait_until_protected()
    client = socket.socket(type=socket.SOCK_DGRAM)
    client.sendto(b"poll", listen)
    assert east.read_alarm("device_error", "Connection refused")["device"] == device
    run_ip(f"link set {interface}s down")
    east.read_alarm("lan_down", "has no carrier")
    client.sendto(b"poll", listen)
    alarm = west.read_alarm("message_failed", "not_delivered at east")
    assert alarm["device"] == f"127.0.0.1:{client.getsockname()[1]}"


def test_tcp_data_for_a_lan_without_carrier_resets_the_connection(
    start_gateway: StartGateway,
) -> None:
    [interface] = create_lan(1)
    run_ip(f"address add 198.51.100.129/32 dev {interface}")
    listen, device = ("127.0.0.1", next(PORTS)), ("198.51.100.129", next(PORTS))
    server = socket.create_server(device)
    server.settimeout(20)
    table = format_table("[[tcp]]", name=SERVICE, profile="iec104") + LONG_DEADLINE
    east = start_gateway(
        "east", table + format_table("", peer="west", connect="{}:{}".format(*device))
    )
    west = start_gateway(
        "west", table + format_table("", peer="east", listen="{}:{}".format(*listen))
    )
    east.wait_until_protected()
    west.wait_until_protected()
    client, (connection, _) = socket.create_connection(listen, 20), server.accept()
    run_ip(f"link set {interface}s down")
    east.read_alarm("lan_down", "has no carrier")
    client.send(b"command")
    west.read_alarm("message_failed", "not_delivered at east")
    east.read_alarm("stream_reset", "{}:{}".format(*device))
    for end in [client, connection]:
        with pytest.raises(ConnectionResetError):
            end.recv(16)


def start_pair(
    start_gateway: StartGateway, interfaces: list[str], hosts: list[str]
) -> list[Gateway]:
    """Start a redundant pair whose heartbeats use `hosts`. The active gateway is the first."""
    addresses = [f"{host}:{next(PORTS)}" for host in hosts]
    pair = []
    for index in range(2):
        redundancy = format_table(
            "[redundancy]", listen=addresses[index], partner=addresses[1 - index]
        )
        pair.append(
            start_gateway(
                "west",
                redundancy + format_goose(interfaces[index], ["east"], WEST_GROUP),
            )
        )
        pair[0].wait_until_protected()
    wait_until(lambda: pair[1].count_alarms("standby"))
    return pair


def test_gateway_with_a_working_lan_takes_over(start_gateway: StartGateway) -> None:
    west_lan, east_lan = create_lan(3), create_lan(2)
    start_gateway("east", format_goose(east_lan[0], ["west"], EAST_GROUP))
    pair = start_pair(start_gateway, west_lan, ["127.0.0.1"] * 2)
    raw, received = open_raw_socket(west_lan[2]), collect_frames(east_lan[1])
    for index in range(2):
        run_ip(f"link set {west_lan[index]}s down")
        pair[index].read_alarm("lan_down", "has no carrier")
        frame = build_frame(WEST_GROUP, index)
        wait_until(lambda frame=frame: raw.send(frame) and frame in received)
        wait_until(lambda gateway=pair[index]: gateway.read_metric("active") == 0)
        run_ip(f"link set {west_lan[index]}s up")
        wait_for_lan(pair[index], True)


def test_standby_without_its_lan_and_heartbeats_does_not_take_over(
    start_gateway: StartGateway,
) -> None:
    lan = create_lan(2)
    run_ip(f"link set {lan[1]} down")
    # The standby's heartbeat address does not exist, so it receives no heartbeat.
    active, standby = start_pair(start_gateway, lan, ["127.0.0.1", "203.0.113.2"])
    standby.read_alarm("lan_down", "no interface has address 203.0.113.2")
    standby.read_alarm("partner_lost")
    time.sleep(0.2)
    assert standby.count_alarms("active") == 0
    assert active.read_metric("active") == 1
    run_ip(f"address add 203.0.113.2/32 dev {lan[0]}")
    standby.read_alarm("partner_found")


def test_standby_that_started_without_carrier_waits_for_heartbeats(
    start_gateway: StartGateway,
) -> None:
    lan = create_lan(2)
    run_ip(f"link set {lan[1]} down")
    _, standby = start_pair(start_gateway, lan, ["127.0.0.1", "203.0.113.3"])
    standby.read_alarm("partner_lost")
    # The heartbeats stay away, as behind a switch port that does not forward yet.
    run_ip(f"link set {lan[1]} up")
    wait_for_lan(standby, True)
    time.sleep(1)
    assert standby.count_alarms("active") == 0


def format_udp(peer: str, **values: object) -> str:
    """Format a UDP service whose bound outlasts a host stall."""
    table = format_table(
        "[[udp]]", name=SERVICE, profile="dnp3", peers=[peer], **values
    )
    return table + LONG_DEADLINE


@pytest.mark.parametrize(
    ("fault", "is_before_start"),
    [
        ("link set {} down", False),
        ("link set {} down", True),
        ("link delete {}", False),
    ],
)
def test_less_specific_route_does_not_replace_the_lan(
    start_gateway: StartGateway, host: DeviceHost, fault: str, is_before_start: bool
) -> None:
    router = DeviceHost()
    run_ip(f"route add default via {router.device_ip}")
    try:
        if is_before_start:
            run_ip(fault.format(host.gateway_interface))
        east = start_gateway("east", format_udp("west", connect=f"{host.device_ip}:1"))
        if not is_before_start:
            wait_for_lan(east, True)
            run_ip(fault.format(host.gateway_interface))
        east.read_alarm("lan_down", f'only on "{router.gateway_interface}"')
        assert east.read_metric("lan_up") == 0
        routed = start_gateway("west", format_udp("east", connect="198.18.0.1:1"))
        wait_for_lan(routed, True)
    finally:
        run_ip("route delete default")
        router.close()


def test_wildcard_listen_address_watches_the_interface_of_its_device(
    start_gateway: StartGateway, host: DeviceHost
) -> None:
    port = next(PORTS)
    west = start_gateway("west", format_udp("east", listen=f"0.0.0.0:{port}"))
    device = host.open_socket(socket.SOCK_DGRAM)
    wait_until(
        lambda: (
            device.sendto(b"poll", (host.gateway_ip, port))
            and west.read_metric('messages_total.*"sent"')
        )
    )
    host.set_gateway_cable(False)
    west.read_alarm("lan_down", f'"{host.gateway_interface}" has no carrier')


def test_receive_only_service_sends_to_the_last_sender(
    start_gateway: StartGateway,
) -> None:
    addresses = [("127.0.0.1", next(PORTS)) for _ in range(2)]
    west, east = ("{}:{}".format(*address) for address in addresses)
    start_gateway("west", format_udp("east", listen=west))
    start_gateway("east", format_udp("west", listen=east, receive_only=True))
    pmu, concentrator = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
    wait_until(
        lambda: (
            concentrator.sendto(b"start", addresses[1])
            and pmu.sendto(b"phasor", addresses[0])
            and select.select([concentrator], [], [], 0.1)[0]
        )
    )
    assert concentrator.recv(16) == b"phasor"


def test_service_with_256_groups_opens_and_turns_off_the_vlan_filter(
    start_gateway: StartGateway,
) -> None:
    # Before Linux 6.8 the limit is global, and already has this value.
    if (limit := Path("/proc/sys/net/core/optmem_max")).exists():
        limit.write_text("20480")
    interface, device = create_lan(2)
    groups = [f"01:0c:cd:01:00:{index:02x}" for index in range(256)]
    table = format_table(
        "[[goose]]", name=SERVICE, interface=interface, peers=["east"], groups=groups
    )
    flow = "flow = { burst_messages = 8, peak_messages_per_second = 100 }\n"
    west, raw = start_gateway("west", table + flow), open_raw_socket(device)
    wait_until(
        lambda: (
            raw.send(build_frame(groups[-1], 0))
            and west.read_metric('messages_total.*"sent"')
        )
    )
    command = ["ip", "-details", "link", "show", interface]
    assert "promiscuity 1" in subprocess.check_output(command, text=True)


def test_standby_keeps_the_lan_fault_of_its_wildcard_address(
    start_gateway: StartGateway, host: DeviceHost
) -> None:
    port, addresses = next(PORTS), [f"127.0.0.1:{next(PORTS)}" for _ in range(2)]

    def start_member(listen: str, partner: str) -> Gateway:
        table = format_table("[redundancy]", listen=listen, partner=partner)
        return start_gateway(
            "west", table + format_udp("east", listen=f"0.0.0.0:{port}")
        )

    first, device = start_member(*addresses), host.open_socket(socket.SOCK_DGRAM)
    wait_until(
        lambda: (
            device.sendto(b"poll", (host.gateway_ip, port))
            and first.read_metric('messages_total.*"sent"')
        )
    )
    host.set_gateway_cable(False)
    first.read_alarm("lan_down")
    second = start_member(*reversed(addresses))
    wait_until(lambda: second.read_metric("active") and not first.read_metric("active"))
    time.sleep(0.5)
    assert first.count_alarms("lan_up") == 0
