#!/usr/bin/env python3
"""Writes the scenarios that run with one relay on each host.

ladder: 9 sites of 3 relays, with 12 trip flows over the 8 hops between the end sites. Its links
        declare the latencies of small virtual machines.
leak:   5 sites of 2 relays, and a schedule.csv. Sites 0, 2 and 4 are control centers, site 1 has
        most senders, and site 3 only forwards. A random half of the one-second blocks are storms,
        and each of those has one burst of simultaneous alarms.
"""

import argparse
import itertools
import json
import random
from collections.abc import Container, Iterable, Sequence
from pathlib import Path

from tables import write_rows

FLOW_COLUMNS = (
    "name,source,destinations,class,deadline_ms,max_message_bytes,burst_messages,"
    "peak_messages_per_second,open_time_s,close_time_s"
)
# The limit, the least and the floor latency of each link
HOST_LATENCIES_MS = (1.95, 0.3, 0.5)
LAN_LATENCIES_MS = (0.05, "", "")
LADDER_FLOW_COUNT = 12
LADDER_TRIP_INTERVAL_S = 0.04
SOURCE_SITES = (1, 1, 1, 0)
DESTINATION_SITES = (2, 4)
ENDPOINTS_PER_SITE = 12
STORM_FACTOR = 20
# One packet a slot carries the burst within its bound.
LEAK_CELL_BYTES = 2800
LEAK_MTU = 9000
# Name, flow count, deadline_ms, max_message_bytes, burst_messages, peak_messages_per_second
LEAK_CLASSES = (("trip", 12, 60, 96, 2, 50), ("alarm", 120, 200, 128, 4, 40))
BURST_CONTRACT = ("alarm", 100, 96, 1, 2)
# A burst starts within this part of its block, so that it also ends there.
BURST_OFFSETS_S = (0.05, 0.8)
TRANSIENT_CONTRACT = ("control", 300, 32, 1, 1)
TRANSIENT_LIFETIME_S = 0.1
# The source and destination of each bulk transfer
TRANSFERS = {"upload": ("s1-e0", "s4-e0"), "download": ("s2-e0", "s0-e0")}
TRANSFER_CONTRACT = ("other", 1000, 64, 1, 1)

Row = Sequence[object]


def write_table(path: Path, header: str, rows: Iterable[Row]) -> None:
    columns = header.split(",")
    write_rows(path, [dict(zip(columns, row)) for row in rows])


def write_ladder(
    directory: Path,
    site_count: int,
    plane_count: int,
    centers: Container[int],
    latencies_ms: Row,
    mtu: int | str = "",
) -> list[tuple[str, str]]:
    """Writes a row of sites whose relays are linked in each site and plane. Returns the links."""
    sites, planes = range(site_count), range(plane_count)
    write_table(
        directory / "sites.csv",
        "name,kind,x_km,y_km",
        (
            (
                f"s{site}",
                "control_center" if site in centers else "substation",
                50 * site,
                0,
            )
            for site in sites
        ),
    )
    write_table(
        directory / "relays.csv",
        "name,site,min_client_latency_ms",
        # The clients' host is as far from a relay as its neighbors are.
        (
            (f"s{site}-r{plane}", f"s{site}", latencies_ms[1])
            for site in sites
            for plane in planes
        ),
    )
    pairs = list(itertools.combinations(planes, 2))
    links = [(f"s{site}-r{a}", f"s{site}-r{b}") for site in sites for a, b in pairs]
    links += [
        (f"s{site}-r{plane}", f"s{site + 1}-r{plane}")
        for site in sites[:-1]
        for plane in planes
    ]
    write_table(
        directory / "links.csv",
        "a,b,capacity_bps,latency_ms,min_latency_ms,floor_latency_ms,mtu",
        ((*link, 100_000_000, *latencies_ms, mtu) for link in links),
    )
    return links


def write_load(
    directory: Path,
    endpoints: Iterable[Row],
    flows: Iterable[Row],
    messages: Iterable[Row],
    manifest: dict[str, object],
) -> None:
    write_table(directory / "endpoints.csv", "name,home_relays", endpoints)
    write_table(directory / "flows.csv", FLOW_COLUMNS, flows)
    write_table(directory / "messages.csv", "time_s,flow,bytes", messages)
    (directory / "manifest.json").write_text(json.dumps(manifest))


def write_ladder_scenario(directory: Path, duration_s: int) -> None:
    write_ladder(directory, 9, 3, (3, 4, 5), HOST_LATENCIES_MS)
    endpoints: list[Row] = []
    flows: list[Row] = []
    messages = []
    for index in range(LADDER_FLOW_COUNT):
        planes = [plane for plane in range(3) if plane != index // 2 % 3]
        names = [f"s{site}-e{index}" for site in (0, 8)]
        endpoints += [
            (name, ";".join(f"{name[:2]}-r{plane}" for plane in planes))
            for name in names
        ]
        source, destination = names[index % 2], names[1 - index % 2]
        flows.append(
            (f"trip{index}", source, destination, "trip", 40, 96, 1, 50, 0, "")
        )
        for step in range(round((duration_s - 1) / LADDER_TRIP_INTERVAL_S)):
            time_s = 0.5 + LADDER_TRIP_INTERVAL_S * step + random.uniform(0, 0.015)
            messages.append((round(time_s, 6), f"trip{index}", 96))
    manifest: dict[str, object] = {
        "duration_s": duration_s,
        "storm_start_s": 0,
        "storm_end_s": 0,
    }
    write_load(directory, endpoints, flows, sorted(messages), manifest)


def draw_endpoints() -> list[str]:
    return [
        f"s{random.choice(sites)}-e{random.randrange(ENDPOINTS_PER_SITE)}"
        for sites in (SOURCE_SITES, DESTINATION_SITES)
    ]


def draw_times(block: int, count: int) -> list[float]:
    return sorted(round(block + random.uniform(1e-4, 1), 5) for _ in range(count))


def write_leak_scenario(
    directory: Path,
    block_count: int,
    calm_message_rate: int,
    setup_rate: int,
    burst_count: int,
    transfer_rate: int,
) -> None:
    links = write_ladder(directory, 5, 2, (0, 2, 4), LAN_LATENCIES_MS, LEAK_MTU)
    write_table(
        directory / "schedule.csv",
        "a,b,cell_bytes,period_us,cells_per_slot",
        (
            (*link[::step], LEAK_CELL_BYTES, 1000, 1)
            for link in links
            for step in (1, -1)
        ),
    )
    endpoints = [
        (f"s{site}-e{index}", f"s{site}-r{index % 2};s{site}-r{1 - index % 2}")
        for site in sorted({*SOURCE_SITES, *DESTINATION_SITES})
        for index in range(ENDPOINTS_PER_SITE)
    ]
    blocks = [index % 2 == 0 for index in range(block_count)]
    random.shuffle(blocks)
    flows: list[Row] = [
        (f"{name}{index}", *draw_endpoints(), name, *contract, 0, "")
        for name, count, *contract in LEAK_CLASSES
        for index in range(count)
    ]
    # Round-robin order keeps each flow within its contract.
    senders = itertools.cycle(list(flows))
    burst_flows = [
        (f"burst{index}", *draw_endpoints(), *BURST_CONTRACT, 0, "")
        for index in range(burst_count)
    ]
    flows += burst_flows
    messages: list[tuple[float, object, object]] = []
    for block, is_storm in enumerate(blocks):
        times_s = draw_times(
            block, calm_message_rate * (STORM_FACTOR if is_storm else 1)
        )
        messages += [
            (time_s, flow[0], flow[5]) for time_s, flow in zip(times_s, senders)
        ]
        if is_storm:
            time_s = round(block + random.uniform(*BURST_OFFSETS_S), 5)
            messages += [(time_s, flow[0], flow[5]) for flow in burst_flows]
        for time_s in draw_times(block, setup_rate if is_storm else 0):
            lifetime_s = (time_s, round(time_s + TRANSIENT_LIFETIME_S, 5))
            flows.append(
                (f"t{len(flows)}", *draw_endpoints(), *TRANSIENT_CONTRACT, *lifetime_s)
            )
    manifest: dict[str, object] = {
        "duration_s": block_count + 1,
        "storm_start_s": block_count,
        "storm_end_s": block_count,
        "leak_blocks": blocks,
    }
    if transfer_rate:
        intervals_s = [
            (block, block + 1) for block, is_storm in enumerate(blocks) if is_storm
        ]
        flows += [
            (name, *ends, *TRANSFER_CONTRACT, 0, "") for name, ends in TRANSFERS.items()
        ]
        manifest["transfers"] = [
            {
                "flow": name,
                "bytes_per_second": transfer_rate,
                "intervals_s": intervals_s,
            }
            for name in TRANSFERS
        ]
    messages.sort(key=lambda message: message[0])
    write_load(directory, endpoints, flows, messages, manifest)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("grid", choices=["ladder", "leak"])
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration-s", type=int, default=340, help="of the ladder")
    parser.add_argument("--blocks", type=int, default=1500)
    parser.add_argument("--calm-messages-per-second", type=int, default=100)
    parser.add_argument("--setups-per-second", type=int, default=500)
    parser.add_argument("--burst-alarms", type=int, default=400)
    parser.add_argument(
        "--transfer-bytes-per-second",
        type=int,
        default=0,
        help="adds bulk transfers to the storms; 3000000 saturates their links",
    )
    arguments = parser.parse_args()
    random.seed(arguments.seed)
    directory = arguments.output_directory
    directory.mkdir(parents=True, exist_ok=True)
    if arguments.grid == "ladder":
        write_ladder_scenario(directory, arguments.duration_s)
    else:
        write_leak_scenario(
            directory,
            arguments.blocks,
            arguments.calm_messages_per_second,
            arguments.setups_per_second,
            arguments.burst_alarms,
            arguments.transfer_bytes_per_second,
        )


if __name__ == "__main__":
    main()
