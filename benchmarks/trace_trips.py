#!/usr/bin/env python3
"""Matches the missed and slow trips of a lab run against what the independent probes saw.

Usage: trace_trips.py SCENARIO OUTPUT_DIRECTORY

A trip counts as disturbed if, while it was in flight, a host on one of its admitted paths stalled
for over 3 ms, or an echo exchange between two of those hosts took over 10 ms. The share among the
fast trips is the rate at which that happens by coincidence.
"""

import csv
import json
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

MS = 1_000_000
SLOW_NS = 20 * MS
MIN_STALL_NS = 3 * MS

# The hosts of each stall or slow exchange, keyed by each millisecond that it covers.
Disturbances = dict[int, list[set[str]]]


def read_rows(path: Path) -> Iterator[dict[str, str]]:
    if path.exists():
        with path.open(newline="") as file:
            yield from csv.DictReader(file)


def read_relay_hosts(scenario: Path) -> dict[str, str]:
    names = [row["name"] for row in read_rows(scenario / "relays.csv")]
    layout_file = scenario.parent / "bundle.json"
    if not layout_file.exists():
        return dict.fromkeys(names, "localhost")
    layout = json.loads(layout_file.read_text())
    addresses = [layout["hosts"][host]["address"] for host in layout["relay_hosts"]]
    return dict(zip(names, addresses, strict=True))


def read_trip_hosts(scenario: Path, output_directory: Path) -> dict[str, set[str]]:
    relay_hosts = read_relay_hosts(scenario)
    trips = {
        row["name"]
        for row in read_rows(scenario / "flows.csv")
        if row["class"] == "trip"
    }
    hosts = {}
    for row in read_rows(output_directory / "admissions.csv"):
        if row["flow"] in trips:
            relays = row["paths"].replace("|", ">").split(">")
            hosts[row["flow"]] = {relay_hosts[relay] for relay in relays if relay}
    return hosts


def read_disturbances(output_directory: Path) -> Disturbances:
    disturbances = defaultdict(list)
    for name in ["stalls.csv", "slow_exchanges.csv"]:
        for row in read_rows(output_directory / name):
            start_ns, end_ns = int(row["start_ns"]), int(row["end_ns"])
            if end_ns - start_ns > MIN_STALL_NS:
                for time_ms in range(start_ns // MS, end_ns // MS + 1):
                    disturbances[time_ms].append(
                        {row["host"], row.get("peer", row["host"])}
                    )
    return disturbances


def classify_latency(latency_ns: int | None) -> str:
    if latency_ns is None:
        return "not delivered"
    if latency_ns > 2 * SLOW_NS:
        return "over 40 ms"
    return "20 to 40 ms" if latency_ns > SLOW_NS else "under 20 ms"


def main(scenario: Path, output_directory: Path) -> None:
    trip_hosts = read_trip_hosts(scenario, output_directory)
    disturbances = read_disturbances(output_directory)
    offers, deliveries = {}, {}
    for row in read_rows(output_directory / "history.csv"):
        if row["flow"] in trip_hosts and row["event"] == "offered":
            offers[row["message_index"]] = (
                int(row["time_ns"]),
                trip_hosts[row["flow"]],
            )
        elif row["event"] == "delivered":
            deliveries[row["message_index"]] = int(row["time_ns"])
    totals: Counter[str] = Counter()
    disturbed: Counter[str] = Counter()
    for index, (offered_ns, hosts) in offers.items():
        label = classify_latency(
            deliveries[index] - offered_ns if index in deliveries else None
        )
        times_ms = range(offered_ns // MS, (offered_ns + SLOW_NS) // MS)
        totals[label] += 1
        disturbed[label] += any(
            affected <= hosts
            for time_ms in times_ms
            for affected in disturbances.get(time_ms, [])
        )
    for label, count in sorted(totals.items()):
        print(f"{label}: {count} trips, {disturbed[label]} disturbed")


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(Path(sys.argv[1]), Path(sys.argv[2]))
