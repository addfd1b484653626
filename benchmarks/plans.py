#!/usr/bin/env python3
"""Times `flatwire plan` on grids of several shapes, each on 8 cores, and prints what it admits.

A grid that is missing from the directory is generated first, so two releases can plan the same files.
"""

import argparse
import math
import os
import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import SimpleQueue

from tables import read_rows, write_rows

CORES_PER_PLAN = 8
# The offset of each grid's seed from --first-seed, and its options.
GRIDS = {
    "large": (3, "--relays 1000 --flow-scale 2 --duration-s 5"),
    "rings": (4, "--relays 400 --shape rings"),
    "slow": (5, "--relays 400 --slow-sites 3"),
    "radial": (6, "--relays 400 --shape radial"),
    "skewed": (7, "--relays 400 --skewed-bursts"),
    "jumbo": (0, "--relays 400 --mtu 9000"),
    "mesh1": (0, "--relays 400"),
    "mesh2": (1, "--relays 400"),
    "mesh3": (2, "--relays 400"),
}
# A case is the name of a grid, optionally followed by one of these.
OPTIONS = {
    "": "",
    "+advise": "--advise",
    "+hosts": "--size-hosts",
    "+previous": "--previous",
}
# For `+previous`, one in this many standing flows is added a second time.
ADDED_FLOW_STRIDE = 50
MAX_SLOTS_PER_SECOND = 4000


def write_grown_grid(grid: Path, grown_grid: Path) -> None:
    """Copies `grid` to `grown_grid`, with further standing flows."""
    shutil.copytree(grid, grown_grid, dirs_exist_ok=True)
    flows = list(read_rows(grid / "flows.csv"))
    standing = [flow for flow in flows if flow["standing"] == "true"]
    flows += [
        {**flow, "name": flow["name"] + "-added"}
        for flow in standing[::ADDED_FLOW_STRIDE]
    ]
    write_rows(grown_grid / "flows.csv", flows)


def format_slot_rates(output_directory: Path) -> str:
    """States the slots a second that nine relays in ten keep in both directions."""
    rates = sorted(
        max(int(row["slots_in_per_second"]), int(row["slots_out_per_second"]))
        for row in read_rows(output_directory / "host_loads.csv")
    )
    rate = rates[math.ceil(len(rates) * 0.9) - 1]
    verdict = "met" if rate <= MAX_SLOTS_PER_SECOND else "MISSED"
    return f"p90 {rate} slots/s ({MAX_SLOTS_PER_SECOND} {verdict})"


def run_case(binary: Path, directory: Path, case: str, cores: list[int]) -> str:
    """Plans `case` on `cores`, and returns one line of figures."""
    name, plus, option = case.partition("+")
    output_directory = directory / f"plan-{case}"
    command = ["taskset", "-c", ",".join(map(str, cores)), str(binary), "plan"]
    grid, options = directory / name, OPTIONS[plus + option].split()
    if option == "previous":
        options.append(f"{output_directory}-first")
        subprocess.run(
            [*command, grid, "--output-directory", options[-1]],
            check=True,
            capture_output=True,
        )
        write_grown_grid(grid, directory / case)
        grid = directory / case
    command += [str(grid), "--output-directory", str(output_directory), *options]
    start_s = time.monotonic()
    process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    assert process.stdout
    summary = process.stdout.read()
    _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        raise SystemExit(f"the plan of {case} ended with wait status {status}")
    wall_s = time.monotonic() - start_s
    rows = read_rows(output_directory / "admissions.csv")
    admitted = [row["flow"] for row in rows if row["outcome"] == "admitted"]
    counts = [
        sum(flow.startswith(prefix) for flow in admitted)
        for prefix in ("trip", "alarm", "")
    ]
    cover = "/".join(re.findall(r"(\d+)\.\d Mbit/s (?:between|within)", summary))
    notes = re.findall(r"(\d+ of \d+ hosts|\d+ leased lines|would admit \d+)", summary)
    if option == "hosts":
        notes.append(format_slot_rates(output_directory))
    return (
        f"{case}: {wall_s:.1f} s, {usage.ru_utime + usage.ru_stime:.0f} s CPU, "
        f"{usage.ru_maxrss >> 10} MiB, cover {cover}, admitted {counts}, {', '.join(notes)}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument(
        "cases",
        nargs="*",
        default=[*GRIDS, "jumbo+hosts", "slow+advise", "mesh1+previous"],
    )
    parser.add_argument("--binary", type=Path, default=Path("target/release/flatwire"))
    parser.add_argument("--first-seed", type=int, default=9101)
    parser.add_argument("--generate-only", action="store_true")
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    free_cores: SimpleQueue[list[int]] = SimpleQueue()
    group_count = max(len(cores) // CORES_PER_PLAN, 1)
    for index in range(group_count):
        free_cores.put(cores[index * CORES_PER_PLAN :][:CORES_PER_PLAN])

    def generate_grid(name: str) -> None:
        seed_offset, options = GRIDS[name]
        command = [arguments.binary, "lab", "generate", *options.split()]
        command += ["--seed", str(arguments.first_seed + seed_offset)]
        if not (grid := arguments.directory / name).exists():
            subprocess.run(
                [*command, "--output-directory", grid], check=True, capture_output=True
            )

    def run_on_free_cores(case: str) -> str:
        group = free_cores.get()
        try:
            return run_case(arguments.binary, arguments.directory, case, group)
        finally:
            free_cores.put(group)

    with ThreadPoolExecutor(2 * group_count) as executor:
        names = dict.fromkeys(case.partition("+")[0] for case in arguments.cases)
        list(executor.map(generate_grid, names))
        if not arguments.generate_only:
            for line in executor.map(run_on_free_cores, arguments.cases):
                print(line, flush=True)


if __name__ == "__main__":
    main()
