#!/usr/bin/env python3
"""Writes a scenario for the leak test on separate hosts, with its schedule.csv.

Five sites of two relays stand in a row. Sites 0, 2 and 4 are control centers, site 1 has most
senders, and site 3 only forwards. A random half of the one-second blocks are storms.
"""

import argparse
import json
import random
from collections.abc import Iterable
from pathlib import Path

SITE_COUNT = 5
PLANES = (0, 1)
SOURCE_SITES = (1, 1, 1, 0)
DESTINATION_SITES = (2, 4)
ENDPOINTS_PER_SITE = 12
STORM_FACTOR = 20
# Name, flow count, deadline_ms, max_message_bytes, burst_messages, peak_messages_per_second
CLASSES = (("trip", 12, 60, 96, 2, 50), ("alarm", 120, 200, 128, 4, 40))
TRANSIENT_LIFETIME_S = 0.1

Row = tuple[object, ...]


def write_rows(path: Path, header: str, rows: Iterable[Row]) -> None:
    with path.open("w") as file:
        file.write(header + "\n")
        file.writelines(",".join(map(str, row)) + "\n" for row in rows)


def write_topology(directory: Path, period_us: int) -> None:
    sites = range(SITE_COUNT)
    kinds = ["substation" if site % 2 else "control_center" for site in sites]
    write_rows(
        directory / "sites.csv",
        "name,kind,x_km,y_km",
        ((f"s{site}", kinds[site], 50 * site, 0) for site in sites),
    )
    write_rows(
        directory / "relays.csv",
        "name,site",
        ((f"s{site}-r{plane}", f"s{site}") for site in sites for plane in PLANES),
    )
    links = [(f"s{site}-r0", f"s{site}-r1") for site in sites] + [
        (f"s{site}-r{plane}", f"s{site + 1}-r{plane}")
        for site in sites[:-1]
        for plane in PLANES
    ]
    write_rows(
        directory / "links.csv",
        "a,b,latency_ms,capacity_bps,shared_risk_group",
        ((*link, 0.05, 100_000_000, "") for link in links),
    )
    write_rows(
        directory / "schedule.csv",
        "a,b,cell_bytes,period_us,cells_per_slot",
        ((*link[::step], 1400, period_us, 1) for link in links for step in (1, -1)),
    )
    write_rows(
        directory / "endpoints.csv",
        "name,home_relays",
        (
            (f"s{site}-e{index}", f"s{site}-r{index % 2};s{site}-r{1 - index % 2}")
            for site in sorted({*SOURCE_SITES, *DESTINATION_SITES})
            for index in range(ENDPOINTS_PER_SITE)
        ),
    )


def draw_endpoints() -> list[str]:
    return [
        f"s{random.choice(sites)}-e{random.randrange(ENDPOINTS_PER_SITE)}"
        for sites in (SOURCE_SITES, DESTINATION_SITES)
    ]


def draw_times(block: int, count: int) -> list[float]:
    return sorted(round(block + random.uniform(1e-4, 1), 5) for _ in range(count))


def write_load(
    directory: Path, block_count: int, calm_message_rate: int, setups_per_second: int
) -> None:
    blocks = [index % 2 == 0 for index in range(block_count)]
    random.shuffle(blocks)
    flows: list[Row] = [
        (f"{name}{index}", *draw_endpoints(), name, *contract, 0, "")
        for name, count, *contract in CLASSES
        for index in range(count)
    ]
    permanent_flows = list(flows)
    messages: list[Row] = []
    for block, is_storm in enumerate(blocks):
        count = calm_message_rate * (STORM_FACTOR if is_storm else 1)
        # Round-robin order keeps each flow within its contract.
        for time_s in draw_times(block, count):
            flow = permanent_flows[len(messages) % len(permanent_flows)]
            messages.append((time_s, flow[0], flow[5]))
        for time_s in draw_times(block, setups_per_second if is_storm else 0):
            lifetime = (time_s, round(time_s + TRANSIENT_LIFETIME_S, 5))
            contract_row = ("control", 300, 32, 1, 1)
            flows.append(
                (f"t{len(flows)}", *draw_endpoints(), *contract_row, *lifetime)
            )
    write_rows(
        directory / "flows.csv",
        "name,source,destinations,class,deadline_ms,max_message_bytes,burst_messages,"
        "peak_messages_per_second,open_time_s,close_time_s",
        flows,
    )
    write_rows(directory / "messages.csv", "time_s,flow,bytes", messages)
    manifest = {
        "duration_s": block_count + 1,
        "storm_start_s": block_count,
        "storm_end_s": block_count,
        "leak_blocks": blocks,
    }
    (directory / "manifest.json").write_text(json.dumps(manifest))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--blocks", type=int, default=1500)
    parser.add_argument("--calm-messages-per-second", type=int, default=100)
    parser.add_argument("--setups-per-second", type=int, default=500)
    parser.add_argument("--period-us", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    random.seed(arguments.seed)
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    write_topology(arguments.output_directory, arguments.period_us)
    write_load(
        arguments.output_directory,
        arguments.blocks,
        arguments.calm_messages_per_second,
        arguments.setups_per_second,
    )


if __name__ == "__main__":
    main()
