#!/usr/bin/env python3
"""Prints how many trips and alarms a forwarder without work would have missed during a run on several hosts.

Usage: echo_floor.py BUNDLE RESULT

Each message follows its admitted routes, with the hops from and to its endpoints. A hop takes `HOP_NS`,
but the message overtakes no packet of an echo exchange that left earlier on that hop. The echo service
runs outside the overlay, on the same hosts at the same time, and shares their network with the relays.
It sends every 10 ms on average, and does not see the start of a stall. So the count is a lower limit.
"""

import csv
import sys
from bisect import bisect_right
from collections import Counter, defaultdict
from itertools import accumulate, pairwise
from pathlib import Path

from host_delays import Interval
from run_history import History, Message, read_history
from run_hosts import read_layout
from tables import Row
from time_table import count_hops, is_long_trip, print_table

# A tenth of the floor's median over 8 hops and two client hops, on quiet two-core hosts
HOP_NS = 1_300_000
# Alarms cross about as many hops, so their misses are compared with those of such trips.
SHORT_TRIP_HOP_COUNT = 4


class Hop:
    """The slow packets from one host to another."""

    def __init__(self, packets: list[Interval]) -> None:
        packets.sort()
        self.sent_ns = [sent_ns for sent_ns, _ in packets]
        arrivals_ns = (arrival_ns for _, arrival_ns in packets)
        self.arrivals_ns = list(accumulate(arrivals_ns, max, initial=0))

    def get_arrival_ns(self, sent_ns: int) -> int:
        earlier_count = bisect_right(self.sent_ns, sent_ns)
        return max(sent_ns + HOP_NS, self.arrivals_ns[earlier_count])


def read_hops(path: Path) -> dict[tuple[str, str], Hop]:
    """Returns the hop of each pair of addresses."""
    packets = defaultdict(list)
    with path.open(newline="") as file:
        for host, peer, start_ns, end_ns, answered_ns in csv.reader(file):
            if answered_ns.isdigit():
                # The error of the peer's clock may put the answer outside the exchange.
                middle_ns = min(max(int(answered_ns), int(start_ns)), int(end_ns))
                packets[host, peer].append((int(start_ns), middle_ns))
                packets[peer, host].append((middle_ns, int(end_ns)))
    hops = {hosts: Hop(intervals) for hosts, intervals in packets.items()}
    return defaultdict(lambda: Hop([]), hops)


class Forwarder:
    def __init__(self, bundle: Path, result: Path, history: History) -> None:
        self.history = history
        self.node_hosts = read_layout(bundle)[1]
        self.hops = read_hops(result / "slow_exchanges.csv")
        self.routes: dict[str, list[list[Hop]]] = {}

    def list_routes(self, name: str) -> list[list[Hop]]:
        """Returns the hops of each route of a flow, to its first destination."""
        if name not in self.routes:
            flow = self.history.flows[name]
            source, destination = flow["source"], flow["destinations"].split(";")[0]
            self.routes[name] = []
            for path in filter(None, flow["paths"].split("|")):
                nodes = [source, *path.split(">"), destination]
                addresses = (self.node_hosts[node].address for node in nodes)
                hops = [self.hops[pair] for pair in pairwise(addresses)]
                self.routes[name].append(hops)
        return self.routes[name]

    def is_missed(self, message: Message) -> bool:
        """The crash of a relay is ignored, since the flows are then rerouted."""
        bound_us = int(self.history.flows[message.flow]["bound_us"] or 0)
        routes = self.list_routes(message.flow)
        for hops in routes:
            time_ns = message.offered_ns
            for hop in hops:
                time_ns = hop.get_arrival_ns(time_ns)
            if time_ns - message.offered_ns <= bound_us * 1_000:
                return False
        return bool(routes)


def list_group_names(flow: Row) -> list[str]:
    names = [f"{flow['class']}s"]
    if is_long_trip(flow):
        names.append("trips over 8 hops")
    elif flow["class"] == "trip" and count_hops(flow) <= SHORT_TRIP_HOP_COUNT:
        names.append(f"trips of at most {SHORT_TRIP_HOP_COUNT} hops")
    return names


def format_ratio(numerator: float, denominator: float) -> str:
    return f"{numerator / denominator:.2f}" if denominator else "-"


def format_group(name: str, counts: Counter[tuple[bool, bool]]) -> list[str]:
    """`counts` is keyed by whether the relays, and whether the floor, missed a message."""
    both, relays, floor = counts[True, True], counts[True, False], counts[False, True]
    return [
        name,
        *(f"{count:,}" for count in (counts.total(), both, relays, floor)),
        format_ratio(100 * (both + relays), counts.total()),
        format_ratio(both + relays, both + floor),
    ]


def main(bundle: Path, result: Path) -> None:
    history = read_history(bundle / "scenario", result)
    forwarder = Forwarder(bundle, result, history)
    groups: dict[str, Counter[tuple[bool, bool]]] = defaultdict(Counter)
    for name, messages in history.messages.items():
        group_names = {
            key: list_group_names(flow)
            for key, flow in history.flows.items()
            if flow["class"] == name
        }
        for message in messages:
            key = (bool(history.get_miss_cause(message)), forwarder.is_missed(message))
            for group_name in group_names[message.flow]:
                groups[group_name][key] += 1
    rows = (format_group(name, counts) for name, counts in sorted(groups.items()))
    header = [
        "Messages",
        "Offered",
        "By both",
        "Only by the relays",
        "Only by the floor",
        "By the relays, %",
        "Over the floor's",
    ]
    print_table("Misses of the floor during the run", header, rows)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(Path(sys.argv[1]), Path(sys.argv[2]))
