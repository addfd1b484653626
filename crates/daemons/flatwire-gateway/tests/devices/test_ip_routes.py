"""A peer's prefixes go into the tunnel or nowhere, and an IP service repairs its routes and reports its losses."""

import contextlib
import json
import re
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import pytest
from conftest import SERVICE
from inventory_cluster import InventoryCluster
from routed_site import Host, Router, Site
from test_ip import Sites, sites  # noqa: F401
from test_known_issues import KnownIssueError
from test_services import FORECAST

from testbed import FLATWIRE, Gateway, format_table, wait_until

PEER_ADDRESSES = ["10.2.0.2", "fd00:2::2"]


def add_default_routes(router: Host) -> None:
    """Give `router` a second interface `wan` with both default routes."""
    router.run_ip(
        "link add wan up type veth peer name line",
        "link set line up",
        "address add 172.16.0.2/24 dev wan",
        "address add fd00:ff::2/64 dev wan",
        "route add default via 172.16.0.1",
        "route add default via fd00:ff::1",
    )


def find_exits(router: Host) -> set[str]:
    """Return the interfaces by which the west device's packets for the east site leave `router`."""

    def find_exit(address: str) -> str:
        source = "fd00:1::2" if ":" in address else "10.1.0.2"
        command = ["ip", "route", "get", address, "from", source, "iif", "lan"]
        words = subprocess.run(
            [*router.prefix, *command], capture_output=True, text=True, check=False
        ).stdout.split()
        return words[words.index("dev") + 1][:4] if words else "none"

    return set(map(find_exit, PEER_ADDRESSES))


def test_no_other_route_or_rule_takes_the_prefixes_of_a_running_or_stopped_gateway(
    sites: Sites,  # noqa: F811
) -> None:
    router = sites.west.router
    add_default_routes(router)
    router.run_ip(
        "route add 10.2.0.0/24 via 172.16.0.1",
        "route add fd00:2::/64 via fd00:ff::1 metric 1",
    )
    gateway, _ = sites.start_gateways()
    router.run_ip(
        "route add 10.2.0.0/25 via 172.16.0.1", "route add fd00:2::/96 via fd00:ff::1"
    )
    assert find_exits(router) == {"fwip"}
    table = router.run_command("ip", "rule", "show", "priority", 100).split()[4]
    for command in [
        "rule add priority 50 lookup main",
        f"rule delete lookup {table}",
        f"route flush table {table}",
        f"route add 10.2.0.2 via 172.16.0.1 table {table}",
    ]:
        router.run_ip(command)
        wait_until(lambda: find_exits(router) == {"fwip"})
    router.run_ip("address add 10.2.0.129/28 dev wan")
    wait_until(
        lambda: "dev wan" in router.run_command("ip", "route", "get", "10.2.0.130")
    )
    gateway.close()
    assert find_exits(router) == {"none"}


def test_standby_blocks_the_prefixes(sites: Sites) -> None:  # noqa: F811
    west, east = sites.west, sites.east
    east.start_gateway(sites.cluster, east.format_ip_table(west, SERVICE))
    table = west.format_ip_table(east, SERVICE)
    other = Router(west.stack)
    west.connect_router(other, 4)
    add_default_routes(other)
    addresses = ["10.1.0.1:9000", "10.1.0.4:9000"]
    for router, (listen, partner), kind in [
        (west.router, addresses, "flow_protected"),
        (other, addresses[::-1], "standby"),
    ]:
        header = format_table("[redundancy]", listen=listen, partner=partner)
        gateway = router.start_gateway(sites.cluster, "west", header + table)
        gateway.read_alarm(kind)
    # A stall of the host can cause a takeover.
    assert find_exits(other) <= {"none", "fwip"}


def test_blocks_below_cluster_version_4_yield_only_to_the_routes_of_the_earlier_release(
    tmp_path: Path,
) -> None:
    prefixes = ["10.2.0.0/24", "fd00:2::/64"]
    blocks = {
        "table": 1 << 30,
        "prefixes": prefixes,
        "exemptions": [],
        "is_revertible": True,
    }
    (tmp_path / "gateway.prefixes").write_text(json.dumps(blocks))
    with contextlib.ExitStack() as stack:
        router = Site(stack, "west", 1).router
        add_default_routes(router)
        router.run_command(
            FLATWIRE,
            "gateway",
            "--config",
            tmp_path / "gateway.toml",
            "--block-prefixes",
        )
        assert find_exits(router) == {"none"}
        router.run_ip(*(f"route add {prefix} dev line" for prefix in prefixes))
        assert find_exits(router) == {"line"}


def test_prefixes_of_a_row_stay_blocked_across_a_boot_until_the_row_is_removed() -> (
    None
):
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = InventoryCluster(directory, FORECAST, 10)
        stack.callback(cluster.close)
        header = "name,profile,source,destinations,source_prefixes,destination_prefixes,deadline_ms\n"
        other_row = "other,ip,west,east,10.4.0.0/24,10.3.0.0/24,4000\n"
        office_row = (
            "office,ip,west,east,10.1.0.0/24;fd00:1::/64,10.2.0.0/24;fd00:2::/64,4000\n"
        )
        services = directory / "inventory/services.csv"
        services.write_text(header + other_row + office_row)
        cluster.start_nodes()
        cluster.publish_inventory()
        first, booted = Site(stack, "west", 1), Site(stack, "west", 1)
        for site in [first, booted]:
            add_default_routes(site.router)
        gateway = first.start_gateway(cluster, "")
        wait_until(lambda: find_exits(first.router) == {"fwip"})
        gateway.close()

        arguments = [FLATWIRE, "gateway", "--config", gateway.config_file]
        assert find_exits(booted.router) == {"wan"}
        booted.router.run_command(*arguments, "--block-prefixes")
        assert find_exits(booted.router) == {"none"}

        relay = cluster.processes[0]
        relay.send_signal(signal.SIGSTOP)
        stack.callback(relay.send_signal, signal.SIGCONT)
        gateway = booted.start_gateway(cluster, "")
        wait_until(lambda: gateway.read_metric("active") is not None)
        assert find_exits(booted.router) == {"none"}
        relay.send_signal(signal.SIGCONT)
        wait_until(lambda: find_exits(booted.router) == {"fwip"})
        services.write_text(header + other_row)
        cluster.publish_inventory()
        wait_until(lambda: find_exits(booted.router) == {"wan"})


def start_unprivileged_gateway(
    stack: contextlib.ExitStack,
) -> tuple[InventoryCluster, Router, Gateway]:
    """Start a gateway without CAP_NET_ADMIN, and wait until it has failed to run an IP row."""
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    cluster = InventoryCluster(directory, FORECAST, 10)
    stack.callback(cluster.close)
    (directory / "inventory/services.csv").write_text(
        "name,profile,source,destinations,source_prefixes,destination_prefixes,deadline_ms\n"
        "other,ip,west,east,10.4.0.0/24,10.3.0.0/24,4000\n"
        "office,ip,west,east,10.1.0.0/24;fd00:1::/64,10.2.0.0/24;fd00:2::/64,4000\n"
    )
    cluster.start_nodes()
    cluster.publish_inventory()
    router = Site(stack, "west", 1).router
    add_default_routes(router)
    prefix = [*router.prefix, "setpriv", "--bounding-set=-net_admin"]
    gateway = Gateway(cluster, "west", "", *prefix, host=router.monitor_ip)
    stack.callback(gateway.close)
    gateway.read_alarm("device_error", "CAP_NET_ADMIN")
    return cluster, router, gateway


def test_packaged_unit_blocks_and_frees_the_prefixes_of_a_gateway_without_the_capability() -> (
    None
):
    units = Path(__file__).parents[5] / "packaging/systemd"
    watch = (units / "flatwire-gateway-block.path").read_text()
    [extension] = re.findall(r"PathExists=/var/lib/flatwire-gateway/gateway(.*)", watch)
    command = (units / "flatwire-gateway-block.service").read_text()
    [arguments] = re.findall(r"ExecStart=/usr/bin/flatwired (.*)", command)
    with contextlib.ExitStack() as stack:
        cluster, router, gateway = start_unprivileged_gateway(stack)

        def has_exit(expected: str) -> bool:
            """Do what the path unit does, and then look up the route."""
            if gateway.config_file.with_suffix(extension).exists():
                option = f"--config={gateway.config_file}"
                router.run_command(FLATWIRE, *arguments.split(), option)
            return find_exits(router) == {expected}

        wait_until(lambda: has_exit("none"))
        router.run_ip("route flush type unreachable table all")
        wait_until(lambda: has_exit("none"))
        services = cluster.directory / "inventory/services.csv"
        services.write_text(services.read_text().partition("office")[0])
        cluster.publish_inventory()
        wait_until(lambda: has_exit("wan"))


@pytest.mark.xfail(reason="known issue 11.5", raises=KnownIssueError, strict=True)
def test_gateway_without_the_capability_or_the_unit_blocks_the_prefixes() -> None:
    with contextlib.ExitStack() as stack:
        _, router, _ = start_unprivileged_gateway(stack)
        if find_exits(router) != {"none"}:
            raise KnownIssueError("the default route carries the peer's prefixes")


def test_lost_address_holds_lan_down_and_its_return_restores_the_source(
    sites: Sites,  # noqa: F811
) -> None:
    west, east = sites.west, sites.east
    add_default_routes(east.router)
    _, gateway = sites.start_gateways()
    east.router.run_ip("address delete 10.2.0.1/24 dev lan")
    gateway.read_alarm("lan_down", "the route to 10.2.0.0/24 is missing")
    west.device.open_socket("10.1.0.3").sendto(b"secret", (east.device_ip, 7))
    gateway.read_alarm(
        "device_error", "10.1.0.3 to 10.2.0.2 is for a subnet that is down"
    )
    assert gateway.read_metric("lan_up") == 0
    east.router.run_ip("address add 10.2.0.1/24 dev lan")
    wait_until(lambda: gateway.read_metric("lan_up") == 1)
    interface = east.router.run_command("ip", "route", "get", west.device_ip).split()[2]
    east.router.run_ip(f"link set {interface} mtu 9000")
    wait_until(
        lambda: "mtu 1500" in east.router.run_command("ip", "link", "show", interface)
    )
    assert "src 10.2.0.1" in east.router.run_command(
        "ip", "route", "get", west.device_ip
    )


def test_packet_that_waits_in_the_device_past_its_bound_is_rejected(
    sites: Sites,  # noqa: F811
) -> None:
    west, east = sites.west, sites.east
    gateway, _ = sites.start_gateways()
    receiver = east.device.open_socket(east.device_ip, 7)
    sender = west.device.open_socket(west.device_ip)
    # The pings have used the tokens of the booked share.
    time.sleep(1)
    gateway.process.send_signal(signal.SIGSTOP)
    status = Path(f"/proc/{gateway.process.pid}/task")
    wait_until(
        lambda: all(") T " in (task / "stat").read_text() for task in status.iterdir())
    )
    sender.sendto(b"late", (east.device_ip, 7))
    time.sleep(1.2)
    gateway.process.send_signal(signal.SIGCONT)
    gateway.read_alarm("message_rejected", "37 bytes")
    west.device.run_command("ping", "-c1", "-w20", east.device_ip)
    receiver.setblocking(False)
    with pytest.raises(BlockingIOError):
        receiver.recv(100)
