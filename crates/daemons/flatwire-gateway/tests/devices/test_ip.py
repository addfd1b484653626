"""Unchanged programs across the routed IP service, and its address checks."""

import concurrent.futures
import contextlib
import os
import socket
import subprocess
import sys
import tempfile
import threading
from collections.abc import Iterator
from pathlib import Path

import pytest
from conftest import SERVICE
from inventory_cluster import InventoryCluster, run_flatwire
from routed_site import Site, count_padding_packets, wait_for_padding
from test_services import FORECAST

from testbed import FLATWIRE, Cluster, Gateway, format_table, wait_until

RECORD_BYTES = 1_000_000
UDP_SEGMENT = 103


class Sites:
    """Two sites, which `start_gateways` joins."""

    def __init__(self, stack: contextlib.ExitStack, cluster: Cluster) -> None:
        self.cluster = cluster
        self.west, self.east = Site(stack, "west", 1), Site(stack, "east", 2)

    def start_gateways(self, west_table: str = "") -> list[Gateway]:
        """Return the gateways once their packets pass in both ways."""
        west, east = self.west, self.east
        gateways = [
            west.start_gateway(
                self.cluster, west_table or west.format_ip_table(east, SERVICE)
            ),
            east.start_gateway(self.cluster, east.format_ip_table(west, SERVICE)),
        ]
        for gateway in gateways:
            gateway.wait_until_protected()
        wait_for_padding(west, east, gateways[0])
        return gateways


@pytest.fixture
def sites(cluster: Cluster) -> Iterator[Sites]:
    with contextlib.ExitStack() as stack:
        yield Sites(stack, cluster)
    cluster.restart_relay()
    for endpoint in ["west", "east"]:
        cluster.close_flow(endpoint, SERVICE)


def check_ping(west: Site, east: Site, _: Path) -> None:
    for address in [east.device_ip, f"{east.ipv6_subnet}2"]:
        for options in [["-s1452", "-Mdo"], ["-s4000"]]:
            west.device.run_command("ping", "-c1", "-w20", *options, address)
    west.router.run_command("ping", "-c1", "-w20", east.device_ip)


def check_scp(west: Site, east: Site, directory: Path) -> None:
    key = directory / "key"
    subprocess.run(["ssh-keygen", "-qted25519", "-N", "", "-f", key], check=True)
    Path("/run/sshd").mkdir(exist_ok=True)
    options = [
        f"AuthorizedKeysFile={key}.pub",
        "StrictModes=no",
        "PidFile=none",
        "Subsystem=sftp internal-sftp",
    ]
    east.device.start_process(
        "/usr/sbin/sshd",
        "-Df/dev/null",
        "-h",
        key,
        *(f"-o{option}" for option in options),
    )
    east.device.wait_for_port(22)
    options = [
        "StrictHostKeyChecking=no",
        "UserKnownHostsFile=/dev/null",
        "BatchMode=yes",
    ]
    paths = [f"{east.device_ip}:{directory}/record", directory / "scp-copy"]
    west.device.run_command(
        "scp", "-qF/dev/null", "-i", key, *(f"-o{option}" for option in options), *paths
    )
    assert (directory / "scp-copy").read_bytes() == (directory / "record").read_bytes()


def check_passive_ftp(west: Site, east: Site, directory: Path) -> None:
    """The reply to PASV has the server's own address, which a port forward would not reach."""
    east.device.start_process(
        sys.executable, "-m", "pyftpdlib", "-i0.0.0.0", "-p21", f"-d{directory}"
    )
    east.device.wait_for_port(21)
    options = ["--silent", "--noproxy", "*", "--disable-epsv", "--no-ftp-skip-pasv-ip"]
    west.device.run_command(
        "curl", *options, f"ftp://{east.device_ip}/record", "-o", directory / "ftp-copy"
    )
    assert (directory / "ftp-copy").read_bytes() == (directory / "record").read_bytes()


def check_ntp(west: Site, east: Site, directory: Path) -> None:
    """Both clients send from port 123. With -x and -Q, no program sets the clock."""
    common = ["-uroot", "cmdport 0", "bindcmdaddress /"]
    server = [
        f"pidfile {directory}/chronyd.pid",
        "local stratum 1",
        f"allow {west.prefixes[0]}",
    ]
    east.device.start_process("/usr/sbin/chronyd", "-dx", *common, *server)
    east.device.wait_for_port(123)
    clients = [
        west.device.start_process(
            *[
                "/usr/sbin/chronyd",
                "-Qt20",
                *common,
                f"pidfile {directory}/{number}.pid",
                "acquisitionport 123",
            ],
            f"bindacqaddress {west.subnet}{number}",
            f"server {east.device_ip} iburst maxsamples 1",
            stderr=subprocess.PIPE,
            text=True,
        )
        for number in [2, 3]
    ]
    for client in clients:
        assert "System clock wrong by" in client.communicate()[1]


def test_ping_scp_passive_ftp_and_two_ntp_clients_work_at_once(
    sites: Sites, tmp_path: Path
) -> None:
    west_gateway, east_gateway = sites.start_gateways()
    (tmp_path / "record").write_bytes(os.urandom(RECORD_BYTES))
    with concurrent.futures.ThreadPoolExecutor() as executor:
        checks = [check_ping, check_scp, check_passive_ftp, check_ntp]
        list(
            executor.map(lambda check: check(sites.west, sites.east, tmp_path), checks)
        )
    assert count_padding_packets(west_gateway) > RECORD_BYTES // 1_500
    assert not west_gateway.count_alarms("message_unexpected")
    assert not east_gateway.count_alarms("message_unexpected")


def test_packets_outside_the_prefixes_are_dropped_in_the_booked_share_and_in_the_padding(
    sites: Sites,
) -> None:
    """The west gateway claims a subnet, and routes to another, that the east one does not grant."""
    west, east = sites.west, sites.east
    table = format_table(
        "[[ip]]",
        name=SERVICE,
        peer="east",
        local_prefixes=[*west.prefixes, "10.3.0.0/24"],
        peer_prefixes=[*east.prefixes, "10.4.0.0/24"],
    )
    west.device.run_ip(
        "address add 10.3.0.2/32 dev lan", "address add 10.5.0.2/32 dev lan"
    )
    west.router.run_ip("route add default dev lan")
    east.device.run_ip("address add 10.4.0.2/32 dev lan")
    east.router.run_ip("route add 10.4.0.0/24 dev lan")
    west_gateway, east_gateway = sites.start_gateways(table)
    receiver = east.device.open_socket("0.0.0.0", 7)
    for source, destination, gateway, kind in [
        ("10.3.0.2", east.device_ip, east_gateway, "message_unexpected"),
        (west.device_ip, "10.4.0.2", east_gateway, "message_unexpected"),
        ("10.5.0.2", east.device_ip, west_gateway, "message_rejected"),
    ]:
        sender = west.device.open_socket(source)
        for _ in range(20):
            sender.sendto(b"refused", (destination, 7))
        gateway.read_alarm(kind, f"from {source} to {destination} is outside")
    wait_until(lambda: east_gateway.count_alarms("message_unexpected") == 40)
    west.device.open_socket(west.device_ip).sendto(b"permitted", (east.device_ip, 7))
    assert receiver.recv(100) == b"permitted"


def test_transfer_survives_a_relay_crash_and_a_deleted_device(sites: Sites) -> None:
    west, east = sites.west, sites.east
    _, east_gateway = sites.start_gateways()
    listener = east.device.open_socket(east.device_ip, 7, socket.SOCK_STREAM)
    listener.listen()
    sender = west.device.open_socket(west.device_ip, 0, socket.SOCK_STREAM)
    sender.settimeout(60)
    sender.connect((east.device_ip, 7))
    data = os.urandom(RECORD_BYTES)
    with (
        concurrent.futures.ThreadPoolExecutor() as executor,
        listener.accept()[0] as receiver,
    ):
        executor.submit(sender.sendall, data)
        receiver.settimeout(20)
        stream = receiver.makefile("rb")
        received = stream.read(100_000)
        sites.cluster.crash_relay()
        received += stream.read(500_000)
        interface = east.router.run_command(
            "ip", "route", "show", west.prefixes[0]
        ).split()[2]
        east.router.run_ip(f"link delete {interface}")
        assert received + stream.read(400_000) == data
    assert count_padding_packets(east_gateway) > RECORD_BYTES // 3_000


def test_rows_of_services_csv_join_subnets_and_carry_a_group_without_a_further_policy_rule() -> (
    None
):
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = InventoryCluster(directory, FORECAST, 10)
        stack.callback(cluster.close)
        cluster.start_nodes()
        west, east = Site(stack, "west", 1), Site(stack, "east", 2)
        gateway, _ = [
            site.start_gateway(cluster, format_table("", interface="lan"))
            for site in [west, east]
        ]
        policy = directory / "inventory/policy.csv"
        policy.write_text(policy.read_text().replace("*,*,*,,,,", "*,*,*,,,,1"))
        rows = [
            "name,profile,source,destinations,source_prefixes,destination_prefixes,group,deadline_ms",
            f"office,ip,west,east,{';'.join(west.prefixes)},{';'.join(east.prefixes)},,4000",
            "phasors,c37118,west,east,,,239.1.1.1:4713,4000",
        ]
        (directory / "inventory/services.csv").write_text("\n".join(rows))
        cluster.publish_inventory()
        wait_until(lambda: gateway.read_metric("healthy") == 2)
        wait_for_padding(west, east, gateway)
        subscriber = east.join_group("239.1.1.1", 4713)
        west.device.open_socket(west.device_ip).sendto(b"phasor", ("239.1.1.1", 4713))
        assert subscriber.recv(100) == b"phasor"
        # The packets that wait in the TUN device outlast a change of its row.
        list_devices = ["sh", "-c", "ip -o link show type tun | cut -d: -f1"]
        device_index = west.router.run_command(*list_devices)
        rows[1] = rows[1].replace(",4000", ",3000")
        (directory / "inventory/services.csv").write_text("\n".join(rows))
        cluster.publish_inventory()
        wait_until(lambda: gateway.read_metric("network_version") == 3)
        wait_for_padding(west, east, gateway)
        assert device_index and west.router.run_command(*list_devices) == device_index


def test_standby_takes_no_packet_until_it_has_taken_over(sites: Sites) -> None:
    west, east = sites.west, sites.east
    east.start_gateway(sites.cluster, east.format_ip_table(west, SERVICE))
    active, standby = west.start_pair(
        sites.cluster, west.format_ip_table(east, SERVICE)
    )
    wait_for_padding(west, east, active)
    assert count_padding_packets(standby) == 0
    active.process.kill()
    west.device.run_ip(f"route replace default via {west.subnet}4")
    wait_for_padding(west, east, standby)


def test_flood_leaves_trips_sparse_connections_and_control_traffic_working(
    sites: Sites,
) -> None:
    """The delays are compared in virtual time, in flatwire-proto's tests, and by measure_transfer.py."""
    west, east, cluster = sites.west, sites.east, sites.cluster
    west_gateway, east_gateway = sites.start_gateways()
    flooder, is_done = west.device.open_socket(west.device_ip), threading.Event()
    east.device.open_socket(east.device_ip, 9)

    def send_flood() -> None:
        # With a system call for each datagram, a busy host stays below the padding's rate.
        flooder.setsockopt(socket.SOL_UDP, UDP_SEGMENT, 1_472)
        while not is_done.wait(0.002):
            flooder.sendto(bytes(20 * 1_472), (east.device_ip, 9))

    def count_dropped_packets() -> int:
        return count_padding_packets(west_gateway, "sent") - count_padding_packets(
            east_gateway
        )

    relays = {
        name: [f"--relay={path}" for path in paths]
        for name, paths in cluster.summary["endpoints"].items()
    }
    with (
        concurrent.futures.ThreadPoolExecutor() as executor,
        contextlib.ExitStack() as stack,
    ):
        stack.callback(is_done.set)
        executor.submit(send_flood)
        receiver = subprocess.Popen(
            [FLATWIRE, "receive", "--endpoint=east2", *relays["east2"]],
            stdout=subprocess.DEVNULL,
        )
        stack.callback(receiver.wait)
        stack.callback(receiver.kill)
        wait_until(lambda: count_dropped_packets() > 2_000)
        stack.callback(cluster.close_flow, "west2", "trip")
        sender = ["--endpoint=west2", *relays["west2"]]
        run_flatwire(
            "flow",
            "open",
            "trip",
            *sender,
            "--to=east2",
            "--class=trip",
            "--deadline-ms=1000",
        )
        run_flatwire("send", "trip", *sender, *range(20))
        assert " 0% packet loss" in west.device.run_command(
            "ping", "-c4", "-i0.25", "-W5", east.device_ip
        )
