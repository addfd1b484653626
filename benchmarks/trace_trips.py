#!/usr/bin/env python3
"""Attributes each missed or slow trip of a lab run to the hosts or to the product.

Usage: trace_trips.py SCENARIO OUTPUT_DIRECTORY

Follows each trip along each admitted route that no crash had cut. A route's nominal latency is its
propagation, plus half a period at each hop. Its host delay is the sum of the stalls and slow echo
exchanges that the trip met. The limit is the bound for a missed trip, and 20 ms for a slow one.

  refused   The flow was not admitted.
  crashed   Every admitted route crosses a crashed relay.
  schedule  The nominal latency of every route exceeds the limit.
  host      On every route, the host delay takes all the time that is left to the limit.
  shared    On every route, it takes at least half of that time.
  product   Some route was less disturbed.

Stalls of any core count, so the host delay is an upper estimate. The last line applies the rule for
missed trips to the delivered ones, which shows how often it wrongly attributes a miss to the hosts.
OUTPUT_DIRECTORY/trip_trace.csv gets a row for each route of each missed or slow trip.
"""

import sys
from collections import Counter, defaultdict
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

from host_delays import MS, HostDelays, format_endpoint
from tables import Row, read_rows, write_rows

SLOW_NS = 20 * MS
# The nominal time between an application and its home relay.
API_HOP_NS = MS // 2


@dataclass
class Trip:
    """One offered message. `routes` are the admitted routes that were intact."""

    admission: Row
    endpoints: list[str]
    offered_ns: int
    routes: list[list[str]]
    answer: str = ""
    latency_ns: int | None = None


@dataclass
class RouteTrace:
    """The modelled latency of one trip on one route."""

    nominal_ns: int = 0
    host_delay_ns: int = 0
    # The largest single delay, and the relay at whose hop it occurred.
    worst_hop: tuple[int, str] = (0, "")


class Tracer:
    """Follows trips along routes."""

    def __init__(self, scenario: Path, output_directory: Path) -> None:
        self.delays = HostDelays(scenario, output_directory)
        latencies_ns = {
            frozenset([row["a"], row["b"]]): int(float(row["latency_ms"]) * MS)
            for row in read_rows(scenario / "links.csv")
        }
        self.hops_ns = {
            (row["a"], row["b"]): latencies_ns[frozenset([row["a"], row["b"]])]
            + int(row["period_us"]) * 500
            for row in read_rows(output_directory / "schedule.csv")
        }

    def trace_route(self, trip: Trip, route: list[str]) -> RouteTrace:
        """Returns the delays that `trip` met from its source over `route` to its destination."""
        trace = RouteTrace()
        for sender, receiver in pairwise(
            [trip.endpoints[0], *route, trip.endpoints[1]]
        ):
            time_ns = trip.offered_ns + trace.nominal_ns + trace.host_delay_ns
            hop_ns = self.hops_ns.get((sender, receiver), API_HOP_NS)
            # A stall also slows the echo exchanges, so the two are not added.
            delay_ns = max(
                self.delays.compute_stall_delay_ns(sender, time_ns, hop_ns),
                self.delays.compute_network_delay_ns(sender, receiver, time_ns),
            )
            trace.nominal_ns += hop_ns
            trace.host_delay_ns += delay_ns
            trace.worst_hop = max(trace.worst_hop, (delay_ns, sender))
        return trace


def read_trips(scenario: Path, output_directory: Path) -> dict[str, Trip]:
    """Returns the offered trips by message index."""
    endpoints = {
        row["name"]: [
            format_endpoint(name)
            for name in [row["source"], *row["destinations"].split(";")]
        ]
        for row in read_rows(scenario / "flows.csv")
        if row["class"] == "trip"
    }
    admissions = {
        row["flow"]: row for row in read_rows(output_directory / "admissions.csv")
    }
    trips: dict[str, Trip] = {}
    crash_times_ns: dict[str, int] = {}
    for row in read_rows(output_directory / "history.csv"):
        event, index, time_ns = row["event"], row["message_index"], int(row["time_ns"])
        if event == "fault" and row["detail"].startswith("crash_relay "):
            crash_times_ns.setdefault(row["detail"].split()[1], time_ns)
        elif event == "offered" and row["flow"] in endpoints:
            trips[index] = Trip(
                admissions[row["flow"]], endpoints[row["flow"]], time_ns, []
            )
    # The clock error between hosts can put a delivery before its offer.
    for row in read_rows(output_directory / "history.csv"):
        if trip := trips.get(row["message_index"]):
            elapsed_ns = int(row["time_ns"]) - trip.offered_ns
            if row["event"] == "delivered":
                trip.latency_ns = elapsed_ns
            elif row["event"] in ("accepted", "rejected"):
                trip.answer = f"{row['event']} after {elapsed_ns / MS:.1f} ms {row['detail']}".strip()
    for trip in trips.values():
        if trip.admission["outcome"] == "admitted":
            end_ns = trip.offered_ns + int(trip.admission["bound_us"]) * 1_000
            crashed = {
                relay for relay, crash_ns in crash_times_ns.items() if crash_ns < end_ns
            }
            routes = (path.split(">") for path in trip.admission["paths"].split("|"))
            trip.routes = [route for route in routes if crashed.isdisjoint(route)]
    return trips


def read_storm_interval(output_directory: Path) -> range:
    """Returns the times in ns of the last storm, which follows any leak blocks, or of a run without one."""
    lines = (output_directory / "windows.csv").read_text().split()
    rows = [line.split(",") for line in lines]
    storms = [row[:2] for row in rows if row[2] == "1"]
    start_s, end_s = storms[-1] if storms else (rows[0][0], rows[-1][1])
    return range(int(float(start_s) * 1e9), int(float(end_s) * 1e9))


def find_cause(trip: Trip, traces: list[RouteTrace], limit_ns: int) -> str:
    """Returns why `trip` exceeded `limit_ns`, in the terms of the module's description."""
    if not traces:
        return "crashed" if trip.admission["outcome"] == "admitted" else "refused"
    for cause, factor in [("schedule", 0), ("host", 1), ("shared", 2)]:
        if all(
            trace.nominal_ns + factor * trace.host_delay_ns >= limit_ns
            for trace in traces
        ):
            return cause
    return "product"


def describe_routes(trip: Trip, traces: list[RouteTrace]) -> list[dict[str, object]]:
    """Returns the columns of trip_trace.csv for each route of `trip`."""
    return [
        {
            "flow": trip.admission["flow"],
            "offered_ns": trip.offered_ns,
            "bound_us": trip.admission["bound_us"],
            "latency_ns": trip.latency_ns,
            "nominal_ns": trace.nominal_ns,
            "host_delay_ns": trace.host_delay_ns,
            "worst_hop": trace.worst_hop[1] if trace.host_delay_ns else "",
            "answer": trip.answer,
            "route": ">".join(route),
        }
        for route, trace in zip(trip.routes, traces, strict=True)
    ]


def main(scenario: Path, output_directory: Path) -> None:
    tracer = Tracer(scenario, output_directory)
    counts: dict[str, Counter[str]] = defaultdict(Counter)
    rows = []
    storm_ns = read_storm_interval(output_directory)
    for index, trip in read_trips(scenario, output_directory).items():
        traces = [tracer.trace_route(trip, route) for route in trip.routes]
        group = "missed" if trip.latency_ns is None else "delivered"
        cause = find_cause(trip, traces, int(trip.admission["bound_us"] or 0) * 1_000)
        counts[group][cause] += 1
        counts["storm"][group] += trip.offered_ns in storm_ns
        if (trip.latency_ns or 0) > SLOW_NS:
            group, cause = "slow", find_cause(trip, traces, SLOW_NS)
            counts[group][cause] += 1
        if group != "delivered":
            rows += [
                {"message_index": index, "group": group, "cause": cause, **columns}
                for columns in describe_routes(trip, traces)
            ]
    write_rows(output_directory / "trip_trace.csv", rows)
    print(
        f"in the last storm: {counts['storm']['missed']} of {counts['storm'].total()} missed"
    )
    for group in ["missed", "slow"]:
        print(f"{group}: {counts[group].total()}", dict(counts[group].most_common()))
    delivered = counts["delivered"]
    print(
        f"delivered: {delivered.total()}, of which {delivered['host']} would count as host and {delivered['shared']} as shared"
    )


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(Path(sys.argv[1]), Path(sys.argv[2]))
