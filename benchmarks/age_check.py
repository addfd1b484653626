#!/usr/bin/env python3
"""Checks that the declared least latencies have understated no age in a run on several hosts.

Usage: age_check.py BUNDLE RESULT

Exits with 1 if a delivery states an age below its latency by more than the error of the hosts' clocks,
or if a relay has measured a round trip below twice the least latency of its link.
"""

import json
import sys
from pathlib import Path
from statistics import median

from host_delays import MS
from run_history import read_history
from run_hosts import read_layout
from tables import read_rows

# The name of a link's counter in `activity.jsonl` continues with `RELAY>NEIGHBOR`.
ROUND_TRIP_PREFIX = "round_trip_ns."

# A line of the output, and whether its check has passed
Result = tuple[str, bool]


def check_margins(name: str, margins_ns: list[int], error_ns: int) -> Result:
    """A margin is evidence of an understated age if it is below `-error_ns`."""
    if not margins_ns:
        return f"{name}: not measured", True
    negative_count = sum(margin_ns < 0 for margin_ns in margins_ns)
    line = (
        f"{name}: least {min(margins_ns) / MS:.2f} ms, median {median(margins_ns) / MS:.2f} ms;"
        f" {negative_count} of {len(margins_ns)} are negative, and the error is at most {error_ns / MS:.2f} ms"
    )
    return line, min(margins_ns) >= -error_ns


def check_deliveries(bundle: Path, result: Path) -> list[Result]:
    history, hosts = read_history(bundle / "scenario", result), read_layout(bundle)[1]
    local_ns: list[int] = []
    remote_ns: list[int] = []
    for messages in history.messages.values():
        for message in messages:
            if message.delivered_ns is None or message.age_ns is None:
                continue
            flow = history.flows[message.flow]
            ends = (hosts[name] for name in flow["destinations"].split(";"))
            is_local = all(host is hosts[flow["source"]] for host in ends)
            margin_ns = message.age_ns - (message.delivered_ns - message.offered_ns)
            (local_ns if is_local else remote_ns).append(margin_ns)
    error_ns = json.loads((result / "report.json").read_text())["run"]["clock_error_ns"]
    return [
        check_margins("Age less latency, with both endpoints on one host", local_ns, 0),
        check_margins("Age less latency, between hosts", remote_ns, error_ns),
    ]


def check_links(bundle: Path, result: Path) -> Result:
    round_trips_ns: dict[frozenset[str], int] = {}
    with (result / "activity.jsonl").open() as file:
        for line in filter(lambda line: f'"{ROUND_TRIP_PREFIX}' in line, file):
            for name, value_ns in json.loads(line)["counters"].items():
                if name.startswith(ROUND_TRIP_PREFIX) and value_ns:
                    ends = frozenset(name.removeprefix(ROUND_TRIP_PREFIX).split(">"))
                    least_ns = round_trips_ns.get(ends, value_ns)
                    round_trips_ns[ends] = min(least_ns, value_ns)
    margins_ns = [
        round_trip_ns - round(2 * float(link["min_latency_ms"]) * MS)
        for link in read_rows(bundle / "scenario/links.csv")
        if (round_trip_ns := round_trips_ns.get(frozenset((link["a"], link["b"]))))
    ]
    return check_margins("Round trip less twice the least latency", margins_ns, 0)


def main(bundle: Path, result: Path) -> bool:
    """Prints the checks, and returns whether all have passed."""
    results = [*check_deliveries(bundle, result), check_links(bundle, result)]
    for line, has_passed in results:
        print(f"{'held' if has_passed else 'VIOLATED':<9}{line}")
    return all(has_passed for _, has_passed in results)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    sys.exit(not main(Path(sys.argv[1]), Path(sys.argv[2])))
