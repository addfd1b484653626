#!/usr/bin/env python3
"""Compares what a relay's host does in the calm and the storm blocks of `leak_host.py --count-activity`.

Prints each counter whose means differ, for each `activity.csv`.
"""

import argparse
import statistics
from collections import Counter
from pathlib import Path

from tables import read_rows

# The column of each counter in /proc/PID/task/TID/stat, after the thread's name
MINOR_FAULTS_INDEX = 7
STEAL_TIME_INDEX = 8
MIN_PRINTED_Z_SCORE = 3


def read_fields(path: Path) -> dict[str, str]:
    return dict(line.split(":", 1) for line in path.read_text().splitlines())


def count_thread_activity(directory: Path) -> dict[str, int]:
    status, io = read_fields(directory / "status"), read_fields(directory / "io")
    stat = (directory / "stat").read_text().rsplit(")", 1)[1].split()
    counts = {
        "cpu_us": int((directory / "schedstat").read_text().split()[0]) // 1000,
        "wake_ups": int(status["voluntary_ctxt_switches"]),
        "page_faults": int(stat[MINOR_FAULTS_INDEX]),
        "reads": int(io["syscr"]),
        "writes": int(io["syscw"]),
        "disk_bytes": int(io["write_bytes"]),
    }
    return {f"{status['Name'].strip()} {key}": count for key, count in counts.items()}


def count_activity(relay_pid: int) -> Counter[str]:
    """Return the totals of each thread name of the relay, and those of the host."""
    counts: Counter[str] = Counter()
    for directory in Path(f"/proc/{relay_pid}/task").iterdir():
        try:
            counts.update(count_thread_activity(directory))
        except OSError:
            continue  # The thread has ended.
    lines = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    counts["host stolen_ticks"] = int(lines[0][STEAL_TIME_INDEX])
    for name, *values in lines:
        if name in ("intr", "ctxt"):
            counts[f"host {name}"] = int(values[0])
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        values = line.split(":")[1].split()
        counts["host received_packets"] += int(values[1])
        counts["host sent_packets"] += int(values[9])
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+")
    for path in parser.parse_args().files:
        rows = list(read_rows(path))
        print(path)
        for name in sorted(rows[0].keys() - {"is_storm"}):
            samples = [
                [int(row[name]) for row in rows if row["is_storm"] == label]
                for label in "01"
            ]
            calm, storm = map(statistics.fmean, samples)
            variance = sum(statistics.variance(part) / len(part) for part in samples)
            z_score = (storm - calm) / variance**0.5 if variance else 0
            if abs(z_score) >= MIN_PRINTED_Z_SCORE:
                print(f"  {name:28} {calm:10.1f} {storm:10.1f}  z {z_score:.1f}")


if __name__ == "__main__":
    main()
