#!/usr/bin/env python3
"""Runs a bundle on a set of hosts, with the floor before and after it. Start it on every host.

The addresses in the bundle are placeholders: the hosts that a probe finds least stolen from take
their roles, and the others exit. Then they measure and declare the least latency of each link and
client. The collector is one further host. It agrees the times, receives the results,
and writes to OUTPUT_DIRECTORY/result what `lab merge` does, and `summary.md`, which it prints.
"""

import argparse
import json
import re
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import fmean, median

from host_exchange import UPLOAD_ROUND, Collector, exchange_value, upload_directory
from host_selection import Layout, assign_addresses, probe_host
from link_latencies import HostPaths, declare_latencies, measure_paths
from tables import write_rows

LADDER_HOST_COUNT = 27
PLANE_COUNT = 3
DISCARD_PORT = 9
WARM_UP_INTERVAL_S = 0.5
# The time for the collector's reply to arrive, and for a network to set up the paths to the peers
FLOOR_LEAD_S = 8
# The longest that the collector waits for a host beyond the expected time of a step
STEP_TIMEOUT_S = 90
FLOOR_PATTERN = re.compile(r"two routes, with clients +([\d.]+) +([\d.]+)%")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("bundle", type=Path)
    add("--host", required=True, help="this host's address")
    add("--collector", required=True, help="the collector's address")
    add("--port", type=int, default=8_900, help="the collector's TCP port")
    add("--host-count", type=int, required=True, help="without the collector")
    add("--output-directory", type=Path, required=True, help="must not exist")
    add("--binary", default="flatwire")
    add("--probe-s", type=int, default=10)
    add("--measure-s", type=int, default=4, help="0 keeps the bundle's latencies")
    add("--floor-s", type=int, default=20, help="the length of each floor")
    add("--preparation-s", type=int, default=20, help="for reading the bundle")
    add("--launch-lead-time", type=int, default=28, help="that of `lab host`")
    add("--open-lead-time", type=int, default=18, help="that of `lab host`")
    return parser.parse_args()


def list_addresses(layout: Layout, role: str) -> list[str]:
    return [host["address"] for host in layout["hosts"] if host["role"] == role]


def list_ladders(layout: Layout) -> list[list[str]]:
    """Divides the relays' hosts into ladders, and appends a load host to each."""
    indices = dict.fromkeys(layout["relay_hosts"])
    relays = [layout["hosts"][index]["address"] for index in indices]
    starts = range(0, len(relays) - LADDER_HOST_COUNT + 1, LADDER_HOST_COUNT)
    return [
        [*relays[start : start + LADDER_HOST_COUNT], load_host]
        for start, load_host in zip(starts, list_addresses(layout, "Load"))
    ]


def list_ladder_peers(index: int) -> list[int]:
    """Returns the indices of the hosts to which the host `index` of a ladder sends."""
    relays = range(LADDER_HOST_COUNT)
    ends = [*relays[:PLANE_COUNT], *relays[-PLANE_COUNT:]]
    if index == LADDER_HOST_COUNT:
        return ends
    return [
        peer
        for peer in relays
        if peer // PLANE_COUNT == index // PLANE_COUNT
        or abs(peer - index) == PLANE_COUNT
    ] + [LADDER_HOST_COUNT] * (index in ends)


class Step:
    """The state that the steps of a host and of the collector share."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.directory: Path = arguments.output_directory
        self.bundle = self.directory / "bundle"
        self.scenario = self.bundle / "scenario"
        self.result = self.directory / "result"
        self.collector = (arguments.collector, arguments.port)

    def build_lab_command(self, *words: object, **options: object) -> list[str]:
        pairs = (f"--{key.replace('_', '-')}={value}" for key, value in options.items())
        return [self.arguments.binary, "lab", *map(str, words), *pairs]

    def write_bundle(self, probes: dict) -> Layout:
        """Writes a bundle with the selected addresses, whose other files are links."""
        source = self.arguments.bundle.resolve()
        layout = assign_addresses(source, probes)
        self.scenario.mkdir(parents=True)
        (self.bundle / "bundle.json").write_text(json.dumps(layout))
        for path in (source / "secrets.json", *source.glob("scenario/*")):
            (self.bundle / path.relative_to(source)).symlink_to(path)
        return layout

    def get_start_time(self, agreed_time_s: float) -> int:
        arguments = self.arguments
        floor_end_s = int(agreed_time_s) + FLOOR_LEAD_S + arguments.floor_s
        return floor_end_s + arguments.preparation_s + arguments.launch_lead_time


class HostSteps(Step):
    def exchange_value(self, name: str, value: object = None) -> tuple[float, dict]:
        return exchange_value(self.collector, name, self.arguments.host, value)

    def measure_latencies(self, layout: Layout) -> float:
        """Declares all hosts' measurements in the bundle, and returns the time of their exchange."""
        arguments, paths = self.arguments, HostPaths(self.scenario, layout)
        own = measure_paths(
            paths, arguments.binary, arguments.host, arguments.measure_s
        )
        time_s, measurements = self.exchange_value("latencies", own)
        declare_latencies(paths, measurements)
        return time_s

    def record_floor(self, layout: Layout, name: str, agreed_time_s: float) -> None:
        host, start_time = self.arguments.host, int(agreed_time_s) + FLOOR_LEAD_S
        ladder = next((hosts for hosts in list_ladders(layout) if host in hosts), None)
        if ladder is None:
            return
        roles = ["relays"] * LADDER_HOST_COUNT + ["load"]
        rows = [{"address": peer, "role": role} for peer, role in zip(ladder, roles)]
        write_rows(self.directory / "ladder.csv", rows)
        command = self.build_lab_command(
            "floor",
            "record",
            hosts=self.directory / "ladder.csv",
            host=host,
            start_time=start_time,
            duration_s=self.arguments.floor_s,
            output_directory=self.directory / f"output/floor/{name}-{ladder[0]}",
        )
        with subprocess.Popen(command), socket.socket(type=socket.SOCK_DGRAM) as sender:
            while time.time() < start_time - 2 * WARM_UP_INTERVAL_S:
                for peer in list_ladder_peers(ladder.index(host)):
                    sender.sendto(b"", (ladder[peer], DISCARD_PORT))
                time.sleep(WARM_UP_INTERVAL_S)

    def run_steps(self) -> None:
        arguments, output = self.arguments, self.directory / "output"
        self.exchange_value("ready")
        time_s, probes = self.exchange_value("probe", probe_host(arguments.probe_s))
        layout = self.write_bundle(probes)
        if all(host["address"] != arguments.host for host in layout["hosts"]):
            return
        output.mkdir()
        if arguments.measure_s:
            time_s = self.measure_latencies(layout)
        self.record_floor(layout, "before", time_s)
        # Reading the bundle would disturb the floor of a host on the same machine.
        time.sleep(max(time_s + FLOOR_LEAD_S + arguments.floor_s - time.time(), 0))
        command = self.build_lab_command(
            "host",
            self.bundle,
            "--no-timer-probe",
            host=arguments.host,
            start_time=self.get_start_time(time_s),
            launch_lead_time=arguments.launch_lead_time,
            open_lead_time=arguments.open_lead_time,
            work_directory=self.directory / "work",
            output_directory=output,
        )
        with (output / "lab.log").open("w") as log:
            status = subprocess.call(command, stdout=log, stderr=log)
        self.record_floor(layout, "after", self.exchange_value("finished", status)[0])
        upload_directory(self.collector, arguments.host, output)


class CollectorSteps(Step):
    def evaluate_floors(self, name: str) -> str:
        """Returns a line with the ladders' figures for two routes with clients."""
        for path in list(self.directory.glob(f"hosts/*/floor/{name}-*/*")):
            ladder = self.directory / "floor" / path.parent.name
            ladder.mkdir(parents=True, exist_ok=True)
            (ladder / path.name).hardlink_to(path)

        def evaluate_floor(ladder: Path) -> list[tuple[str, str]]:
            command = self.build_lab_command("floor", "evaluate", ladder)
            process = subprocess.run(command, stdout=subprocess.PIPE, check=False)
            return FLOOR_PATTERN.findall(process.stdout.decode())

        ladders = sorted(self.directory.glob(f"floor/{name}-*"))
        with ThreadPoolExecutor(4) as pool:
            rows = [row for rows in pool.map(evaluate_floor, ladders) for row in rows]
        if not rows:
            return f"The floor {name} the run was not measured."
        medians_ms, percents = ([float(row[index]) for row in rows] for index in (0, 1))
        return (
            f"The floor {name} the run, on {len(rows)} of {len(ladders)} ladders:"
            f" p50 {median(medians_ms):.1f} ms; {fmean(percents):.4f}% over 40 ms {percents}"
        )

    def collect_results(self) -> str:
        """Returns a line on the declared latencies."""
        arguments = self.arguments
        collector = Collector(self.collector, self.directory / "hosts")
        _, hosts = collector.finish_round("ready", arguments.host_count, STEP_TIMEOUT_S)
        timeout_s = arguments.probe_s + STEP_TIMEOUT_S
        time_s, probes = collector.finish_round("probe", len(hosts), timeout_s)
        layout = self.write_bundle(probes)
        host_count = len(layout["hosts"])
        (self.directory / "probes.json").write_text(json.dumps(probes))
        latency_summary = "The least latencies were not measured."
        if arguments.measure_s:
            timeout_s = arguments.measure_s + STEP_TIMEOUT_S
            time_s, values = collector.finish_round("latencies", host_count, timeout_s)
            latency_summary = declare_latencies(
                HostPaths(self.scenario, layout), values
            )
            (self.result / "latencies.json").write_text(json.dumps(values))
        start_time = self.get_start_time(time_s)
        print(f"{len(probes)} hosts were probed; time 0 is {start_time}", flush=True)
        manifest = json.loads((self.bundle / "scenario/manifest.json").read_text())
        timeout_s = start_time + manifest["duration_s"] - time.time() + STEP_TIMEOUT_S
        _, statuses = collector.finish_round("finished", host_count, timeout_s)
        timeout_s = FLOOR_LEAD_S + arguments.floor_s + STEP_TIMEOUT_S
        _, uploads = collector.finish_round(UPLOAD_ROUND, len(statuses), timeout_s)
        failed = [host for host, status in statuses.items() if status]
        print(f"{len(uploads)} of {host_count} results; {failed=}", flush=True)
        return latency_summary

    def run_steps(self) -> None:
        result = self.result
        result.mkdir(parents=True)
        latency_summary = self.collect_results()
        merge = self.build_lab_command(
            "merge", self.bundle, self.directory / "hosts", output_directory=result
        )

        def read_output(command: list[str]) -> str:
            process = subprocess.run(command, stdout=subprocess.PIPE, check=False)
            return process.stdout.decode()

        def run_script(name: str, *paths: Path) -> str:
            script = Path(__file__).with_name(name)
            return read_output([sys.executable, *map(str, (script, *paths))])

        with ThreadPoolExecutor() as pool:
            floors = pool.map(self.evaluate_floors, ("before", "after"))
            parts = [
                read_output(merge),
                *floors,
                run_script("storm_targets.py", result),
                latency_summary,
            ]
            scripts = ("age_check.py", "echo_floor.py", "time_table.py")
            parts += pool.map(
                lambda name: run_script(name, self.bundle, result), scripts
            )
        (result / "summary.md").write_text("\n".join(parts))
        print(*parts, sep="\n")


def main() -> None:
    arguments = parse_arguments()
    is_collector = arguments.host == arguments.collector
    (CollectorSteps if is_collector else HostSteps)(arguments).run_steps()


if __name__ == "__main__":
    main()
