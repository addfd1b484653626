"""What the hosts of a run on several hosts did in each second, from its `activity.jsonl`."""

import json
from bisect import bisect_left
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

from tables import read_rows

SECOND_NS = 1_000_000_000


@dataclass
class Host:
    """One host. `samples[i]` has the counters that had changed by `times_ns[i]`."""

    address: str
    role: str
    core_count: int
    # The relays, planners or sites that it runs
    labels: list[str] = field(default_factory=list)
    times_ns: list[int] = field(default_factory=list)
    samples: list[dict[str, int]] = field(default_factory=list)
    seconds: dict[int, Counter[str]] = field(default_factory=dict)

    def get_second(self, second: int) -> Counter[str]:
        """Returns the rates in that second of Unix time."""
        if second not in self.seconds:
            middle_ns = second * SECOND_NS + SECOND_NS // 2
            self.seconds[second] = self.compute_rates(middle_ns, middle_ns)
        return self.seconds[second]

    def get_name(self) -> str:
        return "+".join(self.labels) or self.address

    def compute_rates(self, start_ns: int, end_ns: int) -> Counter[str]:
        """Returns each counter's increase per second between the samples around the interval.

        The unit of a counter whose name has `_ns` becomes cores.
        """
        first_index = max(bisect_left(self.times_ns, start_ns) - 1, 0)
        last_index = min(bisect_left(self.times_ns, end_ns), len(self.times_ns) - 1)
        if last_index <= first_index:
            return Counter()
        totals: Counter[str] = Counter()
        for increases in self.samples[first_index + 1 : last_index + 1]:
            totals.update(increases)
        duration_s = (self.times_ns[last_index] - self.times_ns[first_index]) / 1e9
        return Counter(
            {
                name: total / duration_s / (1e9 if "_ns" in name else 1)
                for name, total in totals.items()
            }
        )


def read_layout(bundle: Path) -> tuple[list[Host], dict[str, Host]]:
    """Returns the hosts, and the host of each relay and endpoint by its name."""
    layout = json.loads((bundle / "bundle.json").read_text())
    hosts = [
        Host(host["address"], host["role"].lower(), host["core_count"])
        for host in layout["hosts"]
    ]
    relays = list(read_rows(bundle / "scenario/relays.csv"))
    sites = {relay["name"]: relay["site"] for relay in relays}
    node_hosts = {}
    for relay, index in zip(relays, layout["relay_hosts"], strict=True):
        node_hosts[relay["name"]] = hosts[index]
        hosts[index].labels.append(relay["name"])
    endpoints = read_rows(bundle / "scenario/endpoints.csv")
    for endpoint, index in zip(endpoints, layout["endpoint_hosts"], strict=True):
        node_hosts[endpoint["name"]] = hosts[index]
        label = f"{sites[endpoint['home_relays'].split(';')[0]]}-clients"
        if hosts[index].role == "load" and label not in hosts[index].labels:
            hosts[index].labels.append(label)
    for planner_index, index in enumerate(layout["planner_hosts"]):
        hosts[index].labels.append(f"planner{planner_index}")
    return hosts, node_hosts


def read_hosts(bundle: Path, result: Path) -> tuple[list[Host], dict[str, Host]]:
    """Returns the result of `read_layout`, with each host's samples."""
    hosts, node_hosts = read_layout(bundle)
    read_samples({host.address: host for host in hosts}, result / "activity.jsonl")
    return hosts, node_hosts


def read_samples(hosts: dict[str, Host], path: Path) -> None:
    """Appends to each host its samples, as increases. A counter that restarts adds nothing."""
    totals: dict[str, dict[str, int]] = defaultdict(dict)
    with path.open() as file:
        for sample in map(json.loads, file):
            host, previous = hosts[sample["host"]], totals[sample["host"]]
            host.times_ns.append(sample["time_ns"])
            host.samples.append(
                {
                    name: max(total - previous.get(name, 0), 0)
                    for name, total in sample["counters"].items()
                }
            )
            previous.update(sample["counters"])


def split_cores(rates: Counter[str]) -> dict[str, float]:
    """Returns the cores that each kind of work took, given the result of `compute_rates`."""

    def sum_threads(*prefixes: str) -> float:
        names = tuple(f"run_ns.{prefix}" for prefix in prefixes)
        return sum(cores for name, cores in rates.items() if name.startswith(names))

    pacer_spin = rates["relay.input.pacer_spin_ns"] + sum_threads("relay/pacer-spinner")
    tick_spin = rates["relay.input.ticks.spin_ns"]
    pacer, proxies = sum_threads("relay/pacer"), sum_threads("lab/proxy", "lab/frame-")
    return {
        "pacer, work": pacer - pacer_spin,
        "pacer, spinning": pacer_spin,
        "event loop, work": sum_threads("relay/") - pacer - tick_spin,
        "event loop, spinning": tick_spin,
        "planner": sum_threads("planner/"),
        "proxies": proxies,
        "load driver and lab": sum_threads("lab/") - proxies,
        "tunnel and kernel": sum_threads("")
        - sum_threads("relay/", "planner/", "lab/"),
        "stolen": rates["host.steal_ns"],
        "idle": rates["host.idle_ns"],
        "waiting for a core": sum(
            cores for name, cores in rates.items() if name.startswith("queue_ns.")
        ),
        "waiting for the disk": rates["host.disk_wait_ns"],
    }
