#!/usr/bin/env python3
"""Times `flatwire plan` on grids of several shapes, each on 8 cores, and prints what it admits.

A grid that is missing from the directory is generated first, so two releases can plan the same files.
"""

import argparse
import os
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import SimpleQueue

from tables import read_rows

CORES_PER_PLAN = 8
GRIDS = {
    "large": "--relays 1000 --seed 8104 --flow-scale 2 --duration-s 5",
    "rings": "--relays 400 --seed 8105 --shape rings",
    "slow": "--relays 400 --seed 8106 --slow-sites 3",
    "radial": "--relays 400 --seed 8107 --shape radial",
    "skewed": "--relays 400 --seed 8108 --skewed-bursts",
    "jumbo": "--relays 400 --seed 8101 --mtu 9000",
    "mesh1": "--relays 400 --seed 8101",
    "mesh2": "--relays 400 --seed 8102",
    "mesh3": "--relays 400 --seed 8103",
}
# A case is the name of a grid, optionally followed by one of these.
OPTIONS = {
    "": "",
    "+advise": "--advise",
    "+hosts": "--size-hosts",
}


def run_case(binary: Path, directory: Path, case: str, cores: list[int]) -> str:
    """Plans `case` on `cores`, and returns one line of figures."""
    name, plus, option = case.partition("+")
    output_directory = directory / f"plan-{case}"
    command = ["taskset", "-c", ",".join(map(str, cores)), str(binary), "plan"]
    command += [str(directory / name), "--output-directory", str(output_directory)]
    start_s = time.monotonic()
    process = subprocess.Popen(
        command + OPTIONS[plus + option].split(), stdout=subprocess.PIPE, text=True
    )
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
    return (
        f"{case}: {wall_s:.1f} s, {usage.ru_utime + usage.ru_stime:.0f} s CPU, "
        f"{usage.ru_maxrss >> 10} MiB, cover {cover}, admitted {counts}, {', '.join(notes)}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument(
        "cases", nargs="*", default=[*GRIDS, "jumbo+hosts", "slow+advise"]
    )
    parser.add_argument("--binary", type=Path, default=Path("target/release/flatwire"))
    parser.add_argument("--generate-only", action="store_true")
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    free_cores: SimpleQueue[list[int]] = SimpleQueue()
    group_count = max(len(cores) // CORES_PER_PLAN, 1)
    for index in range(group_count):
        free_cores.put(cores[index * CORES_PER_PLAN :][:CORES_PER_PLAN])

    def generate_grid(name: str) -> None:
        command = [arguments.binary, "lab", "generate", *GRIDS[name].split()]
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
