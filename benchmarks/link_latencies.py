"""Measures the least latencies between a bundle's hosts, and declares them as an operator would."""

import json
import subprocess
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from socket import gethostbyname
from statistics import fmean

from host_selection import Layout
from tables import Row, read_rows, write_rows

# The limit in the example of docs/deployment.md
MAX_ASYMMETRY_MS = 0.25
# The longest wait beyond the measurement, for the peer's start and its result
PEER_TIMEOUT_S = 15

# The addresses of two hosts, in ascending order
HostPair = tuple[str, ...]
# The `least_round_trip_ms` and `min_latency_ms` of `flatwire link measure`
Measurement = tuple[float, float]


class HostPaths:
    """The pairs of hosts between which a bundle's links and clients send."""

    def __init__(self, scenario: Path, layout: Layout) -> None:
        self.scenario, self.layout = scenario, layout
        self.relays = list(read_rows(scenario / "relays.csv"))
        self.links = list(read_rows(scenario / "links.csv"))
        names = (relay["name"] for relay in self.relays)
        self.relay_hosts = dict(zip(names, layout["relay_hosts"], strict=True))
        self.client_pairs: dict[str, set[HostPair]] = defaultdict(set)
        endpoints = read_rows(scenario / "endpoints.csv")
        for endpoint, host in zip(endpoints, layout["endpoint_hosts"], strict=True):
            for home in endpoint["home_relays"].split(";"):
                pair = self.create_pair(host, self.relay_hosts[home])
                self.client_pairs[home].add(pair)

    def create_pair(self, *indices: int) -> HostPair:
        hosts = self.layout["hosts"]
        return tuple(sorted(hosts[index]["address"] for index in indices))

    def get_link_pair(self, link: Row) -> HostPair:
        return self.create_pair(*(self.relay_hosts[link[end]] for end in "ab"))

    def list_pairs(self) -> list[HostPair]:
        pairs = set(map(self.get_link_pair, self.links))
        pairs = pairs.union(*self.client_pairs.values())
        return sorted(pair for pair in pairs if pair[0] != pair[1])


def measure_paths(
    paths: HostPaths, binary: str, host: str, duration_s: int
) -> dict[str, Measurement]:
    """Measures the paths of `host` while its peers do the same, and returns the results by peer.

    A measurement that fails has no result.
    """

    def measure_path(peer: str, port: int) -> Measurement | None:
        local, remote = (f"{gethostbyname(name)}:{port}" for name in (host, peer))
        command = [
            *(binary, "link", "measure", "--json"),
            *(f"--local={local}", f"--peer={remote}", f"--duration-s={duration_s}"),
            f"--max-asymmetry-ms={MAX_ASYMMETRY_MS}",
        ]
        timeout_s = duration_s + PEER_TIMEOUT_S
        try:
            values = json.loads(subprocess.check_output(command, timeout=timeout_s))
        except subprocess.SubprocessError as error:
            print(f"The path to {peer} was not measured: {error}", flush=True)
            return None
        return values["least_round_trip_ms"], values["min_latency_ms"]

    ports = {
        pair[1 - pair.index(host)]: port
        for port, pair in enumerate(paths.list_pairs(), paths.layout["first_port"])
        if host in pair
    }
    with ThreadPoolExecutor(len(ports) + 1) as pool:
        results = zip(ports, pool.map(measure_path, ports, ports.values()), strict=True)
        return {peer: result for peer, result in results if result}


def declare_latencies(
    paths: HostPaths, measurements: dict[str, dict[str, Measurement]]
) -> str:
    """Replaces the least latencies in the scenario's tables, and returns a summary.

    `measurements` has the result of `measure_paths` for each host. A floor moves with its least
    latency, so the bounds and the plan stay valid.
    """

    def find_measurement(pair: HostPair) -> Measurement | None:
        ends = (
            measurements.get(host, {}).get(peer) for host, peer in (pair, pair[::-1])
        )
        return next(filter(None, ends), None)

    def select_least_ms(declared_ms: float, pair: HostPair) -> float:
        """Returns the higher of the two lower limits, unless the round trip disproves `declared_ms`."""
        round_trip_ms, least_ms = find_measurement(pair) or (2 * declared_ms, 0)
        return max(least_ms, declared_ms * (round_trip_ms >= 2 * declared_ms))

    for link in paths.links:
        least_ms, limit_ms = float(link["min_latency_ms"]), float(link["latency_ms"])
        # A longer link has an emulator, which the measurement does not pass.
        if round(limit_ms * 1e6) <= paths.layout["network_latency_ns"]:
            excess_ms = float(link["floor_latency_ms"] or limit_ms) - least_ms
            least_ms = min(
                select_least_ms(least_ms, paths.get_link_pair(link)), limit_ms
            )
            link["min_latency_ms"] = f"{least_ms:.3f}"
            link["floor_latency_ms"] = f"{min(least_ms + excess_ms, limit_ms):.3f}"
    for relay in paths.relays:
        least_ms = float(relay["min_client_latency_ms"] or 0)
        pairs = paths.client_pairs[relay["name"]]
        values_ms = (select_least_ms(least_ms, pair) for pair in pairs)
        relay["min_client_latency_ms"] = f"{min(values_ms, default=least_ms):.3f}"
    for name, rows in (("links.csv", paths.links), ("relays.csv", paths.relays)):
        # The file is a link to the original bundle's.
        (paths.scenario / name).unlink()
        write_rows(paths.scenario / name, rows)
    results = list(map(find_measurement, paths.list_pairs()))
    links_ms = fmean(float(link["min_latency_ms"]) for link in paths.links)
    clients_ms = fmean(float(relay["min_client_latency_ms"]) for relay in paths.relays)
    return (
        f"{len(results) - results.count(None)} of {len(results)} paths were measured. The mean"
        f" least latency is {links_ms:.3f} ms for links and {clients_ms:.3f} ms for clients."
    )
