#!/usr/bin/env python3
"""Fits a generated scenario to hosts that cannot carry the schedules of its whole load.

Plans schedules for every trip flow and a sample of the other flows, and writes them to
SCENARIO/schedule.csv. A run still offers all flows, until the links are full. The deadline of a trip
is raised only if the plan refuses it. No other flow keeps a deadline below the median trip's.
Unknown options are passed to `flatwire plan`.
"""

import argparse
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

from tables import Row, read_rows, write_rows

DEADLINE_STEP_MS = 10
# A deadline at the least feasible value leaves no time for queueing behind other flows.
DEADLINE_MARGIN = 1.15
# The running planner gets the requests in a slightly different order, so the plan keeps a reserve.
RESERVE_MS = 2
MAX_ROUND_COUNT = 12


def raise_deadline(trip: Row, reason: str) -> None:
    """Raises the deadline of `trip`, which a plan refused with `reason`."""
    match = re.search(r"least feasible deadline of ([\d.]+) ms", reason)
    least_ms = DEADLINE_MARGIN * float(match[1] if match else trip["deadline_ms"])
    trip["deadline_ms"] = str((least_ms // DEADLINE_STEP_MS + 1) * DEADLINE_STEP_MS)


def fit_deadlines(
    flows: list[Row], sample_interval: int, plan_command: list[str], directory: Path
) -> None:
    """Raises deadlines in `flows` until `plan_command` admits every trip in `directory`."""
    trips = {flow["name"]: flow for flow in flows if flow["class"] == "trip"}
    others = [flow for flow in flows if flow["class"] != "trip"]
    for _ in range(MAX_ROUND_COUNT):
        planned_trips = [
            trip | {"deadline_ms": float(trip["deadline_ms"]) - RESERVE_MS}
            for trip in trips.values()
        ]
        write_rows(
            directory / "flows.csv", [*planned_trips, *others[::sample_interval]]
        )
        subprocess.run(plan_command, check=True, stdout=subprocess.DEVNULL)
        admissions = read_rows(directory / "admissions.csv")
        refusals = [
            row
            for row in admissions
            if row["flow"] in trips and row["outcome"] == "refused"
        ]
        if not refusals:
            return
        for refusal in refusals:
            raise_deadline(trips[refusal["flow"]], refusal["reason"])
        median_ms = statistics.median_low(
            float(trip["deadline_ms"]) for trip in trips.values()
        )
        for flow in others:
            flow["deadline_ms"] = str(max(float(flow["deadline_ms"]), median_ms))
    sys.exit(f"trips are still refused after {MAX_ROUND_COUNT} plans")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--flatwire", default="flatwire", help="the executable")
    parser.add_argument(
        "--sample-interval",
        type=int,
        default=100,
        metavar="N",
        help="plan for one in N other flows",
    )
    arguments, plan_options = parser.parse_known_args()
    flows = list(read_rows(arguments.scenario / "flows.csv"))
    with tempfile.TemporaryDirectory() as directory:
        shutil.copytree(arguments.scenario, directory, dirs_exist_ok=True)
        command = [
            arguments.flatwire,
            "plan",
            directory,
            "--output-directory",
            directory,
            *plan_options,
        ]
        fit_deadlines(flows, arguments.sample_interval, command, Path(directory))
        shutil.copy(Path(directory, "schedule.csv"), arguments.scenario)
    write_rows(arguments.scenario / "flows.csv", flows)
    counts = Counter(
        float(flow["deadline_ms"]) for flow in flows if flow["class"] == "trip"
    )
    print("Trip flows by deadline in ms:", dict(sorted(counts.items())))


if __name__ == "__main__":
    main()
