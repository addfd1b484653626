#!/usr/bin/env python3
"""Measures one release with its own commands, and prints a line for each. Needs root and 32 cores.

Run it alternately for two releases with the same directory. The first run generates the grids, so
begin with the older release.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

BENCHMARKS = Path(__file__).resolve().parent
RECORDINGS = BENCHMARKS.parent / "testbed/flatwire-host-trace/recordings/contended-a"
LAB_SEED = 36121
PLAN_SEED = 36122
TIMEOUT_S = 200


def run_command(*command: object) -> str:
    """Returns the output of `command`. Exit status 1 is a verdict, and no error."""
    process = subprocess.run(
        list(map(str, command)),
        capture_output=True,
        text=True,
        timeout=TIMEOUT_S,
        check=False,
    )
    if process.returncode not in (0, 1):
        raise RuntimeError(f"status {process.returncode}: {process.stderr[-250:]}")
    return process.stdout


def format_report(path: Path) -> str:
    """Summarizes the trips, CPU time, memory and verdicts of a lab's report.json."""
    report = json.loads(path.read_text())
    trips, run = report["history"]["classes"]["trip"], report["run"]
    latencies = [
        "/".join(f"{trips[key][f'{rank}_ns'] / 1e6:.1f}" for rank in ("p50", "p99"))
        for key in ("latency", "eight_hop_latency")
    ]
    relays = [process for process in run["processes"] if not process["is_planner"]]
    return (
        f"missed {trips['missed_count']}/{trips['conforming_count']}, "
        f"{latencies[0]} ms, 8 hops {latencies[1]} ms, "
        f"relays {sum(relay['cpu_cores'] for relay in relays):.2f} cores, "
        f"largest {max(relay['peak_memory_bytes'] for relay in relays) >> 20} MiB, "
        f"probe {run['timer_probe']['late_tick_count']}/{run['timer_probe']['tick_count']}, "
        f"{' '.join(report['verdicts'].values())}"
    )


def measure_lab(binary: Path, grid: Path, *options: object) -> str:
    """Replays `grid` on real processes."""
    with tempfile.TemporaryDirectory() as directory:
        output_directory = Path(directory) / "output"
        command = [binary, "lab", "run", grid, "--network", "netns", *options]
        run_command(*command, "--output-directory", output_directory)
        return format_report(output_directory / "report.json")


def measure_relay(binary: Path) -> str:
    """Measures the cell rate of one core."""
    output = run_command(binary, "bench", "relay", "--duration-s", 2, "--json")
    report = json.loads(output)
    return (
        f"{report['max_cells_per_second']} cells/s, "
        f"{report['late_cells_per_million']:.0f} late per million"
    )


def measure_admission(binary: Path) -> str:
    """Measures setups on 10 relays."""
    output = run_command(binary, "bench", "admission", "--storm-seconds", 4, "--json")
    report = json.loads(output)
    return (
        f"{report['grants_per_second']:.0f} grants/s, p99 {report['p99_ms_at_2000']} ms, "
        f"{report['planner_peak_memory_mib']} MiB, restart {report['full_restart_ms']:.0f} ms"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--binary", type=Path, default=Path("target/release/flatwire"))
    parser.add_argument(
        "--stall-lab",
        type=Path,
        help="a flatwire whose lab replays recorded stalls on the relays of --binary",
    )
    arguments = parser.parse_args()
    binary, grid = arguments.binary.resolve(), arguments.directory / "storm"
    if not grid.exists():
        command = [binary, "lab", "generate", "--seed", LAB_SEED, "--crash-leader"]
        run_command(*command, "--output-directory", grid)
    plan_command = [sys.executable, BENCHMARKS / "plans.py", arguments.directory]
    plan_command += ["mesh1", "--binary", binary, "--first-seed", str(PLAN_SEED)]
    measurements: dict[str, Callable[[], str]] = {
        "lab": lambda: measure_lab(binary, grid),
        "relay": lambda: measure_relay(binary),
        "admission": lambda: measure_admission(binary),
        "plan": lambda: run_command(*plan_command).strip(),
    }
    if arguments.stall_lab:
        options = ["--host-traces", RECORDINGS, "--node-executable", binary]
        measurements["stalls"] = lambda: measure_lab(
            arguments.stall_lab, grid, *options
        )
    for name, measure in measurements.items():
        try:
            print(f"{name}: {measure()}", flush=True)
        except (OSError, RuntimeError, ValueError, subprocess.TimeoutExpired) as error:
            print(f"{name} FAILED: {error}", flush=True)


if __name__ == "__main__":
    main()
