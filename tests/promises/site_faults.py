"""Plans with devices on two LANs: handovers of redundant pairs, and IP transfers beside trips."""

import os
import random
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from cluster import EXIT_TIMEOUT_S, Cluster, wait_for_exit
from faults import (
    ALL_ENDPOINTS,
    DUAL_HOMED,
    Fault,
    Plan,
    apply_fault,
    sort_planners,
)
from grid import GATEWAY_HOMES, TRANSIT_RELAYS
from lan import HEARTBEAT_PORT
from sites import ENDPOINTS, Sites

# A restarted standby has its key after this time.
STANDBY_START_S = 0.6


@contextmanager
def record_period(
    sites: Sites, name: str, is_lossless: bool, stopped_site: int | None = None
) -> Iterator[None]:
    """Record the time until the devices' traffic passes again. `stopped_site` has no gateway for some of it."""
    start = time.monotonic()
    # The previous period's last packets arrive.
    time.sleep(0.1)
    yield
    sites.wait_for_traffic()
    sites.record_alarm_totals()
    sites.cluster.record.append_event(
        "lan_period",
        start=start,
        name=name,
        is_lossless=is_lossless,
        stopped_site=stopped_site,
    )


def send_signal(cluster: Cluster, node: str, signal_number: int) -> None:
    """Unlike `Cluster.signal_node`, this accepts that `node` has just exited."""
    cluster.record_action(f"signal {signal.Signals(signal_number).name}", node)
    with suppress(ProcessLookupError):
        signal.pidfd_send_signal(cluster.pidfds[node], signal_number)


def restart_after_exit(cluster: Cluster, nodes: list[str]) -> None:
    for node in nodes:
        assert wait_for_exit(cluster.pidfds[node], EXIT_TIMEOUT_S), f"{node} still runs"
        os.close(cluster.pidfds.pop(node))
        cluster.record_action("exit", node)
    for node in nodes:
        cluster.start_node(node)
    time.sleep(STANDBY_START_S)


def draw_delay(rng: random.Random) -> float:
    """Return a time after SIGTERM. The sessions move after about 0.1 s."""
    return rng.choice([rng.uniform(0, 0.2), rng.uniform(0.095, 0.115)])


def plan_handovers(cluster: Cluster) -> Plan:
    """Hand over one pair or both, while a relay or the leader fails. No packet may be lost."""
    rng, sites = random.Random(cluster.seed), Sites(cluster, "pair")
    yield None
    faults: list[tuple[str, list[str]]] = [("kill", [])] * 6
    faults += [("kill", [relay]) for relay in TRANSIT_RELAYS]
    for homes in GATEWAY_HOMES.values():
        faults += [(method, [home]) for home in homes for method in ["kill", "pause"]]
    for index, (method, nodes) in enumerate([*faults, ("kill", cluster.planners)]):
        site_indices = [[0], [1], [0, 1]][index] if index < 3 else [0, 1]
        predecessors = [sites.sort_gateways(site)[0] for site in site_indices]
        delay_s = draw_delay(rng)
        name = f"hand over {predecessors}, {method} {nodes} after {delay_s:.3f} s"
        with record_period(sites, name, True):
            for node in predecessors:
                send_signal(cluster, node, signal.SIGTERM)
            time.sleep(delay_s)
            undo_fault = apply_fault(cluster, method, nodes)
            restart_after_exit(cluster, predecessors)
            yield Fault(name, DUAL_HOMED, duration_s=0.2)
            undo_fault()
            yield None
    sites.close()


def plan_interrupted_handovers(cluster: Cluster) -> Plan:
    """Kill or pause either gateway in a handover, or drop some of its datagrams."""
    rng, sites = random.Random(cluster.seed), Sites(cluster, "pair")
    yield None
    methods = ["kill", "pause", "pause", "drop 30%", "drop chunks", "drop all"]
    faults = [(method, role) for method in methods for role in range(2)] * 2
    for index, (method, role) in enumerate(faults):
        site = index * 2 // len(faults)
        pair, delay_s = sites.sort_gateways(site), draw_delay(rng)
        victim, exited = pair[role], pair[: 1 + role * (method == "kill")]
        name = f"hand over {pair[0]}, {method} at {victim} after {delay_s:.3f} s"
        with record_period(sites, name, False, site if exited == pair else None):
            match = {
                "drop 30%": "numgen random mod 10 < 3",
                "drop chunks": "udp length > 300",
            }.get(method)
            if match:
                cluster.isolate_node(victim, f"udp dport {HEARTBEAT_PORT} {match}")
            send_signal(cluster, pair[0], signal.SIGTERM)
            time.sleep(delay_s * (method != "drop all"))
            if method == "kill":
                send_signal(cluster, victim, signal.SIGKILL)
            elif method == "pause":
                send_signal(cluster, victim, signal.SIGSTOP)
                time.sleep(rng.choice([rng.uniform(0.02, 0.15), rng.uniform(0.15, 1)]))
                send_signal(cluster, victim, signal.SIGCONT)
            elif method == "drop all":
                cluster.isolate_node(victim, f"udp dport {HEARTBEAT_PORT}")
            wait_for_exit(cluster.pidfds[pair[0]], EXIT_TIMEOUT_S)
            cluster.reconnect_node(victim)
            restart_after_exit(cluster, exited)
            yield Fault(name, ALL_ENDPOINTS, duration_s=0.6)
    yield None
    sites.close()


def plan_routed_transfers(cluster: Cluster) -> Plan:
    """Fail relays under saturating transfers, a flood and packets with forbidden addresses."""
    rng, sites = random.Random(cluster.seed), Sites(cluster, "routed")
    yield None
    with record_period(sites, "no fault", True):
        yield Fault("transfers", ALL_ENDPOINTS, duration_s=4)
    for relay in [*TRANSIT_RELAYS, "g1", "b1", "g2", "b2"]:
        method = "kill" if relay != "t2" else rng.choice(["pause", "drop-input"])
        nodes = [relay, *sort_planners(cluster)[: relay == "t3"]]
        with record_period(sites, f"{method} {nodes}", True):
            undo_fault = apply_fault(cluster, method, nodes)
            yield Fault(f"{method} {nodes} in transfers", DUAL_HOMED, duration_s=2.5)
            undo_fault()
            yield None
    for site, endpoint in enumerate(ENDPOINTS):
        with record_period(sites, f"kill {endpoint}", False, site):
            apply_fault(cluster, "kill", sites.gateways[site])()
            yield Fault(f"kill {endpoint}", ALL_ENDPOINTS)
    yield None
    sites.close()
