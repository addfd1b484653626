"""Measures how much other tenants slow a host down, and gives a bundle's busiest parts the best hosts."""

import json
import os
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

from tables import read_rows

STEAL_TIME_INDEX = 8
PERIOD_S = 0.001
SPIN_S = 0.0004
# A host of any size asks for the same time, so that the probes of all hosts compare.
PROBE_PROCESS_COUNT = 2

# A host's number of cores, and the cores that its hypervisor withheld during the probe
Probe = tuple[int, float]
Layout = dict[str, Any]


def read_stolen_seconds() -> float:
    ticks = Path("/proc/stat").read_text().split()[STEAL_TIME_INDEX]
    return int(ticks) / os.sysconf("SC_CLK_TCK")


def alternate_sleep_and_work(end_time_s: float) -> None:
    while time.time() < end_time_s:
        time.sleep(PERIOD_S - SPIN_S)
        spin_end_s = time.perf_counter() + SPIN_S
        while time.perf_counter() < spin_end_s:
            pass


def probe_host(duration_s: float) -> Probe:
    """A hypervisor delays the wake-ups of an idle core, so the probe wakes as often as a relay."""
    initial_s, end_time_s = read_stolen_seconds(), time.time() + duration_s
    with ProcessPoolExecutor(PROBE_PROCESS_COUNT) as pool:
        list(pool.map(alternate_sleep_and_work, [end_time_s] * PROBE_PROCESS_COUNT))
    stolen_cores = (read_stolen_seconds() - initial_s) / duration_s
    return len(os.sched_getaffinity(0)), round(stolen_cores, 4)


def count_slots_per_second(bundle: Path, layout: Layout) -> Counter[int]:
    """Returns the slots that each host sends and receives, by its index."""
    relays = (row["name"] for row in read_rows(bundle / "scenario/relays.csv"))
    relay_hosts = dict(zip(relays, layout["relay_hosts"], strict=True))
    links = read_rows(bundle / "scenario/links.csv")
    slot_counts: Counter[int] = Counter()
    for link, schedules in zip(links, layout["schedules"], strict=True):
        slot_count = sum(10**6 // schedule["period_us"] for schedule in schedules)
        slot_counts.update({relay_hosts[link[end]]: slot_count for end in "ab"})
    return slot_counts


def assign_addresses(bundle: Path, probes: dict[str, Probe]) -> Layout:
    """Returns the bundle's `bundle.json`, with an address of `probes` for each of its hosts.

    Each gets a host with its number of cores. Load hosts choose first, since they are on all routes
    of a flow, then planners, and then relays by their slots.
    """
    layout: Layout = json.loads((bundle / "bundle.json").read_text())
    hosts, slot_counts = layout["hosts"], count_slots_per_second(bundle, layout)
    free = sorted(probes, key=lambda address: (probes[address][1], address))
    roles = ("Load", "Planner", "Relays")
    for index in sorted(
        range(len(hosts)),
        key=lambda index: (roles.index(hosts[index]["role"]), -slot_counts[index]),
    ):
        core_count = hosts[index]["core_count"]
        matches = (address for address in free if probes[address][0] == core_count)
        if (address := next(matches, None)) is None:
            raise ValueError(f"too few of the hosts have {core_count} cores")
        free.remove(address)
        hosts[index]["address"] = address
    return layout
