#!/usr/bin/env python3
"""Compares the merged result of a storm on several hosts with its targets.

Usage: storm_targets.py RESULT_DIRECTORY

Exits with 1 unless every target is met.
"""

import json
import sys
from pathlib import Path
from typing import Any

from tables import read_rows

MS = 1_000_000
OVERLOAD_REASON = "the planner's request queue is full"
OBSERVER_CHECKS = ("one size and rate at the far ends", "no leak at the far ends")

# The name, the measured value, the target, and whether that is met
Result = tuple[str, str, str, bool]


def check_share(name: str, count: int, total: int, one_in: int) -> Result:
    is_met = total > 0 and count * one_in <= total
    return name, f"{count} of {total}", f"1 in {one_in}", is_met


def check_duration(name: str, duration_ns: int | None, limit_ms: int) -> Result:
    if not duration_ns:
        return name, "not measured", f"{limit_ms} ms", False
    is_met = duration_ns <= limit_ms * MS
    return name, f"{duration_ns / MS:.0f} ms", f"{limit_ms} ms", is_met


def check_none(name: str, count: int) -> Result:
    return name, str(count), "0", count == 0


def list_results(report: dict[str, Any], overload_count: int) -> list[Result]:
    history = report["history"]
    trips, alarms = (history["classes"][name] for name in ("trip", "alarm"))
    homeless_count = alarms["missed_without_home_count"]
    checks = {check["name"]: check for check in report["run"]["checks"]}
    absent = {"detail": "not measured", "has_passed": False}
    return [
        check_share(
            "Missed trips", trips["missed_count"], trips["conforming_count"], 10_000
        ),
        check_share(
            "  over 8 hops",
            trips["eight_hop_missed_count"],
            trips["eight_hop_conforming_count"],
            10_000,
        ),
        check_none(
            "Alarm flows not admitted",
            alarms["flow_count"] - alarms["admitted_flow_count"],
        ),
        check_share(
            "Missed alarms with a surviving home",
            alarms["missed_count"] - homeless_count,
            alarms["conforming_count"] - homeless_count,
            1_000,
        ),
        check_duration("Setups, p99", history["setup_latency"]["p99_ns"], 200),
        check_none("Setups refused for overload", overload_count),
        check_duration(
            "Trips protected again, maximum", trips["restoration_time"]["max_ns"], 1_000
        ),
        check_none(
            "Flows down at the end",
            sum(figures["down_flow_count"] for figures in history["classes"].values()),
        ),
        check_duration("Cold start", report["run"]["cold_start_ns"], 5_000),
        *(
            (name.capitalize(), check["detail"], "passes", check["has_passed"])
            for name in OBSERVER_CHECKS
            for check in [checks.get(name, absent)]
        ),
    ]


def main() -> None:
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    directory = Path(sys.argv[1])
    report = json.loads((directory / "report.json").read_text())
    admissions = read_rows(directory / "admissions.csv")
    overload_count = sum(row["reason"] == OVERLOAD_REASON for row in admissions)
    results = list_results(report, overload_count)
    for name, value, target, is_met in results:
        print(f"{'met' if is_met else 'MISSED':<7}{name}: {value} (target: {target})")
    sys.exit(not all(is_met for *_, is_met in results))


if __name__ == "__main__":
    main()
