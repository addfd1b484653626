"""Measure one TCP stream of the IP service over 4 hops, and of WireGuard on lines of the same rates.

The third hop is the narrowest, and the others have twice its rate. Trips and pings run before and during the
transfer. It needs iperf3, wireguard-go and wg. Run as root:
unshare --net sh -c 'ip link set lo up && python3 measure_transfer.py [OPTIONS] [LAB_UP_OPTIONS]'
"""

import argparse
import concurrent.futures
import contextlib
import json
import re
import statistics
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any
from unittest import mock

from inventory_cluster import run_flatwire
from routed_site import Host, Site, wait_for_padding

from testbed import PORTS, Cluster, format_table, wait_until, write_scenario

HOP_COUNT = 4
NARROW_HOP_INDEX = 2
CELL_OVERHEAD_BYTES = 28
# UDP, IPv4, Ethernet, preamble and gap. A queueing discipline counts all but the last 24.
PACKET_OVERHEAD_BYTES = 66
UNCOUNTED_BYTES = 24
WARMUP_S = 2
TRIP_GROUP = ("239.1.1.1", 102)
TRIP_INTERVAL_S = 0.0213


def count_cells(arguments: argparse.Namespace, hop_index: int) -> int:
    """Return the cells in each slot of a hop."""
    return int(arguments.cells_per_slot) * (1 if hop_index == NARROW_HOP_INDEX else 2)


def compute_line_bps(arguments: argparse.Namespace, hop_index: int) -> int:
    """Return the rate that the cells of a hop take on the wire."""
    slot_bits = (
        8
        * (arguments.cell_bytes + PACKET_OVERHEAD_BYTES)
        * count_cells(arguments, hop_index)
    )
    return int(slot_bits * 1_000_000 // arguments.period_us)


def start_cluster(
    directory: Path, arguments: argparse.Namespace, options: list[str]
) -> Cluster:
    """Start two chains of relays, whose only flows are those of the gateways."""

    def write_tables(scenario: Path, hop_count: int) -> None:
        write_scenario(scenario, hop_count)
        links, flows = scenario / "links.csv", scenario / "flows.csv"
        values = f",{arguments.latency_ms},1000000000,,{arguments.loss_rate}"
        links.write_text(links.read_text().replace(",0.5,100000000,,0", values))
        flows.write_text(
            flows.read_text().splitlines()[0]
            + "\nspare,west,east,other,1000,64,1,1,false\n"
        )

    rows = ["a,b,cell_bytes,period_us,cells_per_slot"] + [
        f"{chain}{a},{chain}{b},{arguments.cell_bytes},{arguments.period_us},{count_cells(arguments, index)}"
        for chain in "ab"
        for index in range(HOP_COUNT)
        for a, b in [(index, index + 1), (index + 1, index)]
    ]
    (directory / "lines.csv").write_text("\n".join(rows))
    with mock.patch("testbed.write_scenario", write_tables):
        return Cluster(
            directory, HOP_COUNT, f"--schedule={directory}/lines.csv", *options
        )


def read_idle_bytes(cluster: Cluster, cell_bytes: int) -> tuple[int, int]:
    """Return the cells of a narrowest link so far, and their bytes that carried only padding or bulk records."""
    socket_path = cluster.summary["relays"][f"a{NARROW_HOP_INDEX}"]["socket"]
    links = json.loads(run_flatwire("status", "--json", "--relay", socket_path))[
        "relay"
    ]["links"]
    [link] = [
        link["statistics"]
        for link in links
        if link["neighbor"] == f"a{NARROW_HOP_INDEX + 1}"
    ]
    used_bytes = sum(
        link[f"{kind}_bytes"] for kind in ["guaranteed", "control", "spare", "copy"]
    )
    return link["sent_cells"], link["sent_cells"] * (
        cell_bytes - CELL_OVERHEAD_BYTES
    ) - used_bytes


def measure_stream(
    client: Host, server: Host, address: str, arguments: argparse.Namespace
) -> dict[str, Any]:
    """Return the goodput of one stream after its warm-up, and its retransmissions."""
    port = next(PORTS)
    server.start_process("iperf3", "-s1", f"-p{port}", stdout=subprocess.DEVNULL)
    server.wait_for_port(port)
    options = [
        f"-p{port}",
        f"-t{arguments.duration_s}",
        f"-O{WARMUP_S}",
        f"-C{arguments.congestion}",
    ]
    result = json.loads(client.run_command("iperf3", "-J", "-c", address, *options))[
        "end"
    ]
    return {
        "mbit_s": round(result["sum_received"]["bits_per_second"] / 1e6, 2),
        "retransmits": result["sum_sent"]["retransmits"],
    }


def measure_delays(west: Site, east: Site, duration_s: int) -> dict[str, float]:
    """Return the one-way delays of trips from device to device, and the round trip of pings."""
    command = ["ping", "-qi0.25", f"-w{duration_s}", east.device_ip]
    ping = west.device.start_process(*command, stdout=subprocess.PIPE, text=True)
    delays_ms, lost_count = [], 0
    with (
        west.device.open_socket(west.device_ip) as publisher,
        east.join_group(*TRIP_GROUP) as subscriber,
    ):
        subscriber.settimeout(0.2)
        start = time.monotonic()
        for index in range(int(duration_s / TRIP_INTERVAL_S)):
            time.sleep(max(0, start + index * TRIP_INTERVAL_S - time.monotonic()))
            sent = time.monotonic()
            publisher.sendto(bytes(160), TRIP_GROUP)
            try:
                subscriber.recv(200)
                delays_ms.append((time.monotonic() - sent) * 1e3)
            except TimeoutError:
                lost_count += 1
    percentiles = statistics.quantiles(delays_ms, n=100)
    return {
        "trip_p50_ms": round(percentiles[49], 2),
        "trip_p99_ms": round(percentiles[98], 2),
        "lost_trips": lost_count,
        "ping_mean_ms": float(
            re.findall(r"= [\d.]+/([\d.]+)/", ping.communicate()[0])[0]
        ),
    }


def measure_overlay(
    stack: contextlib.ExitStack, arguments: argparse.Namespace, options: list[str]
) -> dict[str, Any]:
    """Return the figures of the IP service."""
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    cluster = stack.enter_context(
        contextlib.closing(start_cluster(directory, arguments, options))
    )
    west, east = Site(stack, "west", 1), Site(stack, "east", 2)
    gateways = []
    for site, peer in [(west, east), (east, west)]:
        trips = format_table(
            "[[multicast]]",
            name="trips",
            peers=[peer.endpoint],
            profile="goose_compact",
            interface="lan",
            group="{}:{}".format(*TRIP_GROUP),
            receive_only=site is east,
        )
        flow = "flow = { max_message_bytes = 200, deadline_ms = 150, peak_messages_per_second = 60 }\n"
        gateways.append(
            site.start_gateway(
                cluster, trips + flow + site.format_ip_table(peer, "subnets")
            )
        )
    wait_until(lambda: gateways[0].read_metric("healthy") == 2)
    wait_for_padding(west, east, gateways[0])
    idle_delays = measure_delays(west, east, arguments.duration_s)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        stream = executor.submit(
            measure_stream, west.device, east.device, east.device_ip, arguments
        )
        time.sleep(WARMUP_S)
        first = read_idle_bytes(cluster, arguments.cell_bytes)
        busy_delays = measure_delays(west, east, arguments.duration_s)
        last = read_idle_bytes(cluster, arguments.cell_bytes)
    cells_per_second = arguments.cells_per_slot * 1e6 / arguments.period_us
    idle_mbit_s = (
        (last[1] - first[1]) / (last[0] - first[0]) * cells_per_second * 8 / 1e6
    )
    return stream.result() | {
        "idle_padding_mbit_s": round(idle_mbit_s, 2),
        "share_of_padding": round(stream.result()["mbit_s"] / idle_mbit_s, 3),
        "before": idle_delays,
        "during": busy_delays,
    }


def measure_wireguard(
    stack: contextlib.ExitStack, arguments: argparse.Namespace
) -> dict[str, Any]:
    """Return the figures of a tunnel across three routers. Its lines have a rate, but no latency or loss."""
    hosts = [Host(stack) for _ in range(HOP_COUNT + 1)]
    for index in range(HOP_COUNT):
        near, far = hosts[index : index + 2]
        near.run_ip(f"link add east type veth peer name west netns {far.pid}")
        for host, interface, number in [(near, "east", 1), (far, "west", 2)]:
            host.run_ip(
                f"address add 10.9.{index}.{number}/24 dev {interface}",
                f"link set {interface} up",
            )
            line_bps = compute_line_bps(arguments, index)
            shaper = f"tbf rate {line_bps} burst {3_200 + line_bps // 8_000} latency 100ms overhead {UNCOUNTED_BYTES}"
            host.run_command(
                "tc", "qdisc", "add", "dev", interface, "root", *shaper.split()
            )
            host.run_command("sh", "-c", "echo 1 >/proc/sys/net/ipv4/ip_forward")
        near.run_ip(f"route add default via 10.9.{index}.2")
        if index > 0:
            far.run_ip(f"route add 10.9.0.0/24 via 10.9.{index}.1")
    ends = [(hosts[0], "10.9.0.1"), (hosts[-1], f"10.9.{HOP_COUNT - 1}.2")]
    keys = [subprocess.check_output(["wg", "genkey"], text=True) for _ in ends]
    for index, (host, _) in enumerate(ends):
        name = f"wg{host.pid}"
        process = host.start_process(
            "wireguard-go", "-f", name, stderr=subprocess.DEVNULL
        )
        stack.callback(process.communicate)
        stack.callback(process.terminate)
        wait_until(Path(f"/run/wireguard/{name}.sock").exists)
        peer_key = subprocess.check_output(
            ["wg", "pubkey"], input=keys[1 - index], text=True
        ).strip()
        settings = f"listen-port 51820 private-key /dev/stdin peer {peer_key} allowed-ips 10.8.0.0/24"
        endpoint = f"{ends[1 - index][1]}:51820"
        host.run_command(
            "wg",
            "set",
            name,
            *settings.split(),
            "endpoint",
            endpoint,
            input=keys[index],
        )
        host.run_ip(
            f"address add 10.8.0.{index + 1}/24 dev {name}", f"link set {name} up"
        )
    return measure_stream(hosts[0], hosts[-1], "10.8.0.2", arguments)


def main() -> None:
    """Print one JSON object."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cell-bytes", type=int, default=512)
    parser.add_argument("--period-us", type=int, default=1_000)
    parser.add_argument("--cells-per-slot", type=int, default=1)
    parser.add_argument("--latency-ms", type=float, default=0.5)
    parser.add_argument("--loss-rate", type=float, default=0)
    parser.add_argument("--congestion", default="cubic")
    parser.add_argument("--duration-s", type=int, default=10)
    arguments, options = parser.parse_known_args()
    result: dict[str, Any] = {
        "line_mbit_s": compute_line_bps(arguments, NARROW_HOP_INDEX) / 1e6
    }
    with contextlib.ExitStack() as stack:
        result["flatwire"] = measure_overlay(stack, arguments, options)
    with contextlib.ExitStack() as stack:
        result["wireguard"] = measure_wireguard(stack, arguments)
    print(json.dumps(result))


if __name__ == "__main__":
    main()
