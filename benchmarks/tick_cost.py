#!/usr/bin/env python3
"""Runs a `grids.py leak` scenario behind proxies on this host, and prints the CPU time of each relay's
event loop in the calm and the storm blocks. The relays pad their ticks only as root, with 24 cores or more.
"""

import argparse
import json
import statistics
import subprocess
import tempfile
import time
from bisect import bisect_left
from pathlib import Path

SAMPLE_INTERVAL_S = 0.02
NS_PER_S = 10**9


def read_cpu_times_ns(lab_pid: int) -> dict[str, int]:
    """Return the CPU time of the main thread of each relay, by the name of its directory."""
    times_ns = {}
    for children in Path(f"/proc/{lab_pid}/task").glob("*/children"):
        try:
            for pid in children.read_text().split():
                arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                if arguments[1:2] == ["relay"]:
                    schedstat = Path(f"/proc/{pid}/schedstat").read_text()
                    times_ns[Path(arguments[-2]).parent.name] = int(
                        schedstat.split()[0]
                    )
        except OSError:
            continue  # The thread or the relay has ended.
    return times_ns


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--executable", default="target/release/flatwire")
    arguments = parser.parse_args()
    scenario, samples = arguments.scenario, []
    with tempfile.TemporaryDirectory() as output_directory:
        command = [arguments.executable, "lab", "run", scenario, "--proxies"]
        command += ["--schedule", scenario / "schedule.csv", "--capture", "0"]
        lab = subprocess.Popen([*command, "--output-directory", output_directory])
        while lab.poll() is None:
            samples.append((time.time_ns(), read_cpu_times_ns(lab.pid)))
            time.sleep(SAMPLE_INTERVAL_S)
        report = json.loads(Path(output_directory, "report.json").read_text())
    start_ns = report["history"]["replay_start_ns"]
    blocks = json.loads((scenario / "manifest.json").read_text())["leak_blocks"]
    boundaries = [
        samples[bisect_left(samples, start_ns + index * NS_PER_S, key=lambda s: s[0])]
        for index in range(len(blocks) + 1)
    ]
    print("relay: ms of CPU time a second in calm, in storm")
    for relay in sorted(boundaries[0][1]):
        rates: dict[bool, list[float]] = {False: [], True: []}
        for is_storm, first, last in zip(blocks, boundaries, boundaries[1:]):
            cpu_ns = last[1][relay] - first[1][relay]
            rates[is_storm].append(1000 * cpu_ns / (last[0] - first[0]))
        calm, storm = map(statistics.mean, rates.values())
        print(f"{relay}: {calm:.1f}, {storm:.1f}")


if __name__ == "__main__":
    main()
