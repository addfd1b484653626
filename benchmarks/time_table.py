#!/usr/bin/env python3
"""Prints, as Markdown, where the time of a storm on several hosts went and what missed its messages.

Usage: time_table.py BUNDLE RESULT

RESULT also gets `misses.csv`, with a row for each missed trip and alarm, and `host_load.csv`, with
each host's cores and counters per second during the last storm, or during the whole run if it has none.
"""

import json
import math
import re
import sys
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean

from host_delays import MS
from run_history import History, Message, read_history
from run_hosts import SECOND_NS, Host, read_hosts, split_cores
from tables import Row, write_rows
from trace_trips import read_storm_interval

# The setups that are requested within this time after the leader's crash wait for the next leader.
FAILOVER_WINDOW_NS = 100 * MS
# The alarms of the burst are offered within this time, the clock error included.
BURST_WINDOW_NS = 20 * MS
# A flow that loses a route within this time after a relay's crash has lost it to the crash.
CRASH_WINDOW_NS = SECOND_NS
LISTED_COUNT = 6
# The upper ends of the ranges of a host's stolen share
STEAL_LIMITS = (0.05, 0.15, 0.3, math.inf)


@dataclass
class Phase:
    """`items` has, for each unit of work, the time until it finished or None, and its host."""

    name: str
    start_ns: int
    items: list[tuple[int | None, Host]]

    def list_durations_ns(self) -> list[int]:
        return sorted(time_ns for time_ns, _ in self.items if time_ns is not None)


def get_quantile(ordered: Sequence[int], fraction: float) -> int:
    return ordered[max(math.ceil(len(ordered) * fraction) - 1, 0)] if ordered else 0


def format_quantiles(durations_ns: Iterable[int], *fractions: float) -> list[str]:
    ordered = sorted(durations_ns)
    return [f"{get_quantile(ordered, share) / MS:,.1f}" for share in fractions]


def count_hops(flow: Row) -> int:
    """Returns the number of links of the flow's shortest route."""
    return min(path.count(">") for path in flow["paths"].split("|"))


def is_long_trip(flow: Row) -> bool:
    return flow["class"] == "trip" and count_hops(flow) >= 8


def format_counts(counts: Counter[str]) -> str:
    return "; ".join(f"{key} ({n:,})" for key, n in counts.most_common(LISTED_COUNT))


def print_table(title: str, header: list[str], rows: Iterable[list[str]]) -> None:
    print(f"\n### {title}\n")
    for row in [header, ["---"] * len(header), *rows]:
        print(f"| {' | '.join(row)} |")


def format_late_slots(rates: Counter[str]) -> str:
    """Returns the late and skipped slots per second, if the host runs a relay."""
    prefix = "relay.links.statistics"
    return f"{rates[f'{prefix}.late_slots'] + rates[f'{prefix}.skipped_slots']:.0f}"


class Run:
    """The files of one run."""

    def __init__(self, bundle: Path, result: Path) -> None:
        self.result = result
        self.hosts, self.node_hosts = read_hosts(bundle, result)
        self.history: History = read_history(bundle / "scenario", result)
        self.storm_ns = read_storm_interval(result)
        self.start_ns = int(
            float((result / "windows.csv").read_text().split(",")[0]) * 1e9
        )
        requested = (
            (int(flow["requested_ns"] or 0), int(flow["decided_ns"] or 0), flow)
            for flow in self.history.flows.values()
        )
        self.requests = [request for request in requested if request[0]]

    def get_source_host(self, flow: str) -> Host:
        return self.node_hosts[self.history.flows[flow]["source"]]

    def find_cold_start(self) -> Phase:
        report = json.loads((self.result / "report.json").read_text())
        details = report["run"]["details"]["hosts"]
        hosts = [host for host in self.hosts if host.role != "load" and host.times_ns]
        items = [
            (details.get(host.address, {}).get("cold_start_ns"), host) for host in hosts
        ]
        return Phase(
            "Cold start, by host", min(host.times_ns[0] for host in hosts), items
        )

    def collect_requests(self, name: str, interval_ns: range, start_ns: int) -> Phase:
        items = [
            (
                decided_ns - start_ns if decided_ns else None,
                self.node_hosts[flow["source"]],
            )
            for requested_ns, decided_ns, flow in self.requests
            if requested_ns in interval_ns
        ]
        return Phase(name, start_ns, items)

    def find_alarm_burst(self) -> Phase:
        alarms = self.history.messages["alarm"]
        times_ns = [alarm.offered_ns for alarm in alarms]
        first_index, end_index = max(
            (
                (index, bisect_left(times_ns, time_ns + BURST_WINDOW_NS))
                for index, time_ns in enumerate(times_ns)
            ),
            key=lambda indices: indices[1] - indices[0],
        )
        # Other alarms precede the burst in the window, so its start is that of the first percent.
        start_ns = get_quantile(times_ns[first_index:end_index], 0.01)
        items = [
            (
                alarm.delivered_ns and alarm.delivered_ns - start_ns,
                self.get_source_host(alarm.flow),
            )
            for alarm in alarms[first_index:end_index]
        ]
        return Phase("Alarm burst, by alarm", start_ns, items)

    def find_restoration(self, crash_ns: int) -> Phase:
        items = []
        for flow, states in self.history.states.items():
            later = [
                (time_ns - crash_ns, state)
                for time_ns, state in states
                if time_ns > crash_ns
            ]
            is_trip = self.history.flows[flow]["class"] == "trip"
            if (
                is_trip
                and later
                and later[0][0] < CRASH_WINDOW_NS
                and later[0][1] != "protected"
            ):
                protected_ns = (
                    time_ns for time_ns, state in later if state == "protected"
                )
                items.append((next(protected_ns, None), self.get_source_host(flow)))
        return Phase(
            "Protection after the relay's crash, by trip flow", crash_ns, items
        )

    def list_phases(self) -> list[Phase]:
        first_ns = min(requested_ns for requested_ns, _, _ in self.requests)
        opening_ns = range(first_ns, self.start_ns)
        phases = [
            self.find_cold_start(),
            self.collect_requests(
                "Opening the initial flows, by flow", opening_ns, first_ns
            ),
        ]
        if self.history.messages["alarm"]:
            phases.append(self.find_alarm_burst())
        if fault := self.history.faults.get("crash_planner"):
            window_ns = range(fault[0], fault[0] + FAILOVER_WINDOW_NS)
            phases.append(
                self.collect_requests("Leader failover, by setup", window_ns, fault[0])
            )
        if fault := self.history.faults.get("crash_relay"):
            phases.append(self.find_restoration(fault[0]))
        return phases

    def print_phases(self, phases: list[Phase]) -> None:
        rows = []
        for phase in phases:
            durations_ns = phase.list_durations_ns()
            limit_ns = get_quantile(durations_ns, 0.9)
            last = Counter(
                host.get_name()
                for time_ns, host in phase.items
                if (time_ns or 0) > limit_ns
            )
            unfinished = Counter(
                host.get_name() for time_ns, host in phase.items if time_ns is None
            )
            rows.append(
                [
                    phase.name,
                    f"{len(phase.items):,}",
                    *format_quantiles(durations_ns, 0.5, 0.9, 1),
                    format_counts(last),
                    f"{unfinished.total():,}: {format_counts(unfinished)}"
                    if unfinished
                    else "0",
                ]
            )
        header = [
            "Phase",
            "Count",
            "50%",
            "90%",
            "Last",
            "Hosts of the last tenth",
            "Unfinished",
        ]
        print_table("Phases, in ms from their start", header, rows)

    def print_requests(self) -> None:
        groups: dict[str, list[int]] = defaultdict(list)
        for name, messages in self.history.messages.items():
            for message in messages:
                if message.delivered_ns is not None:
                    latency_ns = message.delivered_ns - message.offered_ns
                    groups[f"Delivered {name}s"].append(latency_ns)
                    if is_long_trip(self.history.flows[message.flow]):
                        groups["Delivered trips over 8 hops"].append(latency_ns)
        for requested_ns, decided_ns, flow in self.requests:
            if decided_ns:
                kind = "Initial flows" if requested_ns < self.start_ns else "Setups"
                groups[f"{kind}, {flow['outcome']}"].append(decided_ns - requested_ns)
        rows = (
            [name, f"{len(times_ns):,}", *format_quantiles(times_ns, 0.5, 0.9, 0.99, 1)]
            for name, times_ns in sorted(groups.items())
        )
        print_table(
            "Single requests, in ms",
            ["Request", "Count", "p50", "p90", "p99", "Maximum"],
            rows,
        )

    def print_refusals(self) -> None:
        reasons = Counter(
            re.sub(r"\d+", "N", flow["reason"])
            for _, _, flow in self.requests
            if flow["outcome"] == "refused"
        )
        rows = ([reason, f"{count:,}"] for reason, count in reasons.most_common())
        print_table("Refused flows", ["Reason", "Count"], rows)

    def print_packets(self) -> None:
        groups = defaultdict(list)
        for host in self.hosts:
            if rates := host.compute_rates(self.storm_ns.start, self.storm_ns.stop):
                groups[f"{host.role}, {host.core_count} cores"].append(rates)
        counters = ("sent_packets", "received_packets", "tcp_retransmissions")
        rows = (
            [name]
            + [
                f"{fmean(values):,.0f} / {max(values):,.0f}"
                for counter in counters
                for values in [[rates[f"host.{counter}"] for rates in group]]
            ]
            for name, group in groups.items()
        )
        header = ["Mean / maximum", "Sent", "Received", "TCP retransmissions"]
        print_table("Packets of a host in each second", header, rows)

    def print_shares(self, title: str, start_ns: int, end_ns: int) -> None:
        groups = defaultdict(list)
        for host in self.hosts:
            if rates := host.compute_rates(start_ns, end_ns):
                groups[f"{host.role}, {host.core_count} cores"].append(
                    split_cores(rates)
                )
        rows = [
            [kind]
            + [
                f"{fmean(values):.2f} / {max(values):.2f}"
                for shares in groups.values()
                for values in [[share[kind] for share in shares]]
            ]
            for kind in split_cores(Counter())
        ]
        header = [
            "Mean / maximum",
            *(f"{len(shares)} × {name}" for name, shares in groups.items()),
        ]
        print_table(f"Cores of a host: {title}", header, rows)

    def write_host_load(self) -> None:
        rates = [
            host.compute_rates(self.storm_ns.start, self.storm_ns.stop)
            for host in self.hosts
        ]
        names = sorted(set().union(*rates))
        rows = [
            {"name": host.get_name(), "host": host.address, "cores": host.core_count}
            | {kind: round(cores, 3) for kind, cores in split_cores(host_rates).items()}
            | {name: round(host_rates[name], 3) for name in names}
            for host, host_rates in zip(self.hosts, rates, strict=True)
        ]
        write_rows(self.result / "host_load.csv", rows)

    def describe_miss(self, message: Message) -> dict[str, object]:
        """Returns a row of `misses.csv`. Its hosts are the most stolen from in that second, one for each route."""
        flow, second = self.history.flows[message.flow], message.offered_ns // SECOND_NS
        crash_ns, crashed = self.history.faults.get("crash_relay", (0, ""))
        routes = [path.split(">") for path in flow["paths"].split("|") if path]
        is_after_crash = (
            message.offered_ns + int(flow["bound_us"] or 0) * 1_000 > crash_ns
        )
        intact = [
            route for route in routes if not (is_after_crash and crashed in route)
        ]
        ends = [flow["source"], *flow["destinations"].split(";")]
        worst = [
            max(
                ends + route,
                key=lambda node: self.node_hosts[node].get_second(second)[
                    "host.steal_ns"
                ],
            )
            for route in intact
        ]
        return {
            "class": flow["class"],
            "flow": message.flow,
            "time_s": round((message.offered_ns - self.start_ns) / 1e9, 4),
            "cause": self.history.get_miss_cause(message)
            + ("" if intact or not routes else ", routes crashed"),
            "source": self.node_hosts[ends[0]].get_name(),
            "destination": self.node_hosts[ends[1]].get_name(),
            "hosts": ";".join(self.node_hosts[node].get_name() for node in worst),
            "stolen_cores": ";".join(
                f"{self.node_hosts[node].get_second(second)['host.steal_ns']:.2f}"
                for node in worst
            ),
            "late_slots": ";".join(
                format_late_slots(self.node_hosts[node].get_second(second))
                for node in worst
            ),
            "paths": flow["paths"],
        }

    def print_misses_by_steal(self) -> None:
        """An endpoint's host is on all routes, so no protection covers its stalls."""
        groups = [*self.history.messages, "trips over 8 hops"]
        totals: Counter[tuple[float, str]] = Counter()
        missed: Counter[tuple[float, str]] = Counter()
        for name, messages in self.history.messages.items():
            for message in messages:
                flow = self.history.flows[message.flow]
                ends = (
                    self.node_hosts[flow[key].split(";")[0]]
                    for key in ("source", "destinations")
                )
                share = max(
                    host.get_second(message.offered_ns // SECOND_NS)["host.steal_ns"]
                    / host.core_count
                    for host in ends
                )
                limit = next(limit for limit in STEAL_LIMITS if share <= limit)
                keys = [(limit, name)] + [(limit, groups[-1])] * is_long_trip(flow)
                totals.update(keys)
                missed.update(keys if self.history.get_miss_cause(message) else [])
        rows = (
            [f"Up to {min(limit, 1):.0%}"]
            + [f"{missed[limit, name]:,} of {totals[limit, name]:,}" for name in groups]
            for limit in STEAL_LIMITS
        )
        title = "Misses by the stolen share of the worse endpoint's host in that second"
        print_table(title, ["Stolen", *groups], rows)

    def print_misses(self) -> None:
        misses, rows = [], []
        for name, messages in self.history.messages.items():
            missed = [
                self.describe_miss(message)
                for message in messages
                if self.history.get_miss_cause(message)
            ]
            misses += missed
            rows.append([f"{name}s", "Missed", f"{len(missed):,} of {len(messages):,}"])
            for key in ("cause", "source", "destination", "hosts") if missed else ():
                values = (
                    value for miss in missed for value in set(str(miss[key]).split(";"))
                )
                rows.append(["", key.capitalize(), format_counts(Counter(values))])
            seconds = Counter(f"{miss['time_s']:.0f} s" for miss in missed)
            rows.append(["", "Time", format_counts(seconds)])
        write_rows(self.result / "misses.csv", misses)
        print_table("Misses", ["Class", "By", "Most frequent"], rows)


def main(bundle: Path, result: Path) -> None:
    run = Run(bundle, result)
    phases = run.list_phases()
    run.print_phases(phases)
    run.print_requests()
    run.print_refusals()
    run.print_packets()
    run.print_shares("the last storm", run.storm_ns.start, run.storm_ns.stop)
    for phase in phases:
        end_ns = phase.start_ns + get_quantile(phase.list_durations_ns(), 0.9)
        run.print_shares(
            f"{phase.name}, in the seconds until 90%", phase.start_ns, end_ns
        )
    run.print_misses()
    run.print_misses_by_steal()
    run.write_host_load()


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(Path(sys.argv[1]), Path(sys.argv[2]))
