"""The delays that the hosts of a lab run imposed, as probes outside the overlay measured them."""

import json
from bisect import bisect_left, bisect_right
from collections import defaultdict
from pathlib import Path

from tables import read_rows

MS = 1_000_000
# An echo exchange stands for the packets within this time of it, which is half the echo interval.
ECHO_MARGIN_NS = 10 * MS
MAX_ROUND_TRIP_NS = 1_000 * MS

Interval = tuple[int, int]


def format_endpoint(name: str) -> str:
    """Returns the node name of an endpoint, which differs from that of any relay."""
    return f">{name}"


def merge_intervals(intervals: list[Interval]) -> list[Interval]:
    """Returns the union of `intervals` as ordered, disjoint intervals."""
    merged: list[Interval] = []
    for start_ns, end_ns in sorted(intervals):
        if merged and start_ns <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(merged[-1][1], end_ns))
        else:
            merged.append((start_ns, end_ns))
    return merged


class HostDelays:
    """The timer probes' stalls and the slow echo exchanges of one run."""

    def __init__(self, scenario: Path, output_directory: Path) -> None:
        names = [row["name"] for row in read_rows(scenario / "relays.csv")]
        names += [
            format_endpoint(row["name"])
            for row in read_rows(scenario / "endpoints.csv")
        ]
        self.hosts = dict.fromkeys(names, "localhost")
        self.declared_round_trip_ns = 0
        self.exchanges: dict[frozenset[str], list[Interval]] = defaultdict(list)
        if (output_directory / "slow_exchanges.csv").exists():
            layout = json.loads((scenario.parent / "bundle.json").read_text())
            addresses = [
                layout["hosts"][host]["address"]
                for host in layout["relay_hosts"] + layout["endpoint_hosts"]
            ]
            self.hosts = dict(zip(names, addresses, strict=True))
            self.declared_round_trip_ns = 2 * layout["network_latency_ns"]
            for row in read_rows(output_directory / "slow_exchanges.csv"):
                hosts = frozenset([row["host"], row["peer"]])
                self.exchanges[hosts].append((int(row["start_ns"]), int(row["end_ns"])))
            for exchanges in self.exchanges.values():
                exchanges.sort()
        stalls = defaultdict(list)
        for row in read_rows(output_directory / "stalls.csv"):
            stalls[row["host"]].append((int(row["start_ns"]), int(row["end_ns"])))
        self.stalls = {host: merge_intervals(rows) for host, rows in stalls.items()}

    def compute_stall_delay_ns(self, node: str, start_ns: int, duration_ns: int) -> int:
        """Returns by how much stalls of any core of the host of `node` delay a step that is due
        `duration_ns` after `start_ns`."""
        stalls = self.stalls.get(self.hosts[node], [])
        first_index = bisect_right(stalls, start_ns, key=lambda stall: stall[1])
        end_index = bisect_right(stalls, (start_ns + duration_ns, 0))
        return sum(
            end_ns - max(start_ns, stall_ns)
            for stall_ns, end_ns in stalls[first_index:end_index]
        )

    def compute_network_delay_ns(self, sender: str, receiver: str, time_ns: int) -> int:
        """Returns the largest excess round trip between the hosts of two nodes around `time_ns`."""
        exchanges = self.exchanges[
            frozenset(self.hosts[node] for node in (sender, receiver))
        ]
        first_index = bisect_left(exchanges, (time_ns - MAX_ROUND_TRIP_NS, 0))
        end_index = bisect_left(exchanges, (time_ns + ECHO_MARGIN_NS, 0))
        excesses_ns = (
            end_ns - start_ns - self.declared_round_trip_ns
            for start_ns, end_ns in exchanges[first_index:end_index]
            if end_ns > time_ns - ECHO_MARGIN_NS
        )
        return max(excesses_ns, default=0)
