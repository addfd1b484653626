"""Plans in which clients and planners reach their relays through proxies."""

import json
import random
import re
import signal
import time
from itertools import product
from pathlib import Path

from cluster import BINARY, Cluster, run_command
from faults import (
    ALL_ENDPOINTS,
    DUAL_HOMED,
    Fault,
    Plan,
    apply_fault,
    inject_fault,
    run_without_fault,
    sort_planners,
)
from grid import ALL_HOMES, BURST_INTERVAL_S, EDGE_RELAYS
from relay_faults import start_alarms
from versions import Version, publish_version

TLS_PORT = 7461


def get_certificate_file(cluster: Cluster) -> Path:
    return cluster.directory / "proxy.crt"


def publish_certificate(cluster: Cluster) -> tuple[Path, Path]:
    """Publish a version in which one certificate permits every endpoint. Return its file and that of its key."""
    certificate, key = get_certificate_file(cluster), cluster.directory / "proxy.pem"
    run_command(BINARY, "key", "certificate", certificate, key)
    publish_version(cluster, Version(certificate_file=certificate))
    return certificate, key


def start_proxies(cluster: Cluster, relays: list[str]) -> None:
    """Restart the grid with the node `proxy-RELAY` in front of each of `relays`, on that relay's release."""
    directory = cluster.directory
    certificate, key = publish_certificate(cluster)
    start_clients = apply_fault(cluster, "terminate", cluster.list_running_clients())
    start_nodes = apply_fault(cluster, "terminate", list(cluster.nodes))
    for relay in relays:
        with open(cluster.nodes[relay]["config_file"], "a") as config:
            config.write(
                f'\n[api.tls]\nlisten_address = "127.0.0.1:{TLS_PORT}"\n'
                f'certificate_file = "{certificate}"\nprivate_key_file = "{key}"\n'
            )
        options = []
        if f"planner-{relay}" in cluster.planners:
            options = [f"--planner-socket={directory}/{relay}-planner.sock"]
            path = Path(cluster.nodes[f"planner-{relay}"]["config_file"])
            line = f'relay_socket = "{directory}/{relay}-planner.sock"'
            path.write_text(re.sub("relay_socket = .*", line, path.read_text()))
        cluster.commands[f"proxy-{relay}"] = [
            *cluster.get_namespace_prefix(relay),
            cluster.binaries[relay],
            "proxy",
            f"--relay=tls://127.0.0.1:{TLS_PORT}",
            f"--relay-certificate={certificate}",
            f"--certificate={certificate}",
            f"--private-key={key}",
            f"--socket={directory}/{relay}.sock",
            *options,
        ]
        cluster.start_node(f"proxy-{relay}")
    cluster.summary["endpoints"] = {
        name: [
            f"{directory}/{relay}.sock" if relay in relays else socket
            for relay, socket in zip(ALL_HOMES[name], sockets)
        ]
        for name, sockets in cluster.summary["endpoints"].items()
    }
    (directory / "cluster.json").write_text(json.dumps(cluster.summary))
    start_nodes()
    start_clients()


def cut_attachment(cluster: Cluster, relay: str, fault: Fault, match: str) -> Plan:
    cluster.isolate_node(relay, match, "tcp")
    yield fault
    cluster.reconnect_node(relay)
    yield None


def plan_proxy_faults(cluster: Cluster) -> Plan:
    """Fail proxies, their relays and their connections inside bursts of alarms and trips."""
    rng = random.Random(cluster.seed)
    centers = [planner.removeprefix("planner-") for planner in cluster.planners]
    start_proxies(cluster, EDGE_RELAYS + centers)
    yield Fault("start the proxies", duration_s=0)
    yield None
    start_alarms(cluster)
    yield None
    yield from run_without_fault("bursts behind proxies")
    inputs = [
        cluster.query_relay(relay, "status")["relay"]["input"] for relay in EDGE_RELAYS
    ]
    assert not any(item["ticks"]["burst_frame_count"] for item in inputs), inputs
    for relay in EDGE_RELAYS:
        for method, node in [
            ("kill", f"proxy-{relay}"),
            ("pause", f"proxy-{relay}"),
            (rng.choice(["kill", "pause"]), relay),
        ]:
            time.sleep(-time.monotonic() % BURST_INTERVAL_S + rng.uniform(0, 0.04))
            fault = Fault("in a burst", DUAL_HOMED, duration_s=rng.uniform(0.7, 2))
            yield from inject_fault(cluster, method, [node], fault)
        match = rng.choice(["", f"tcp sport {TLS_PORT}", "numgen random mod 20 0"])
        # The proxy reconnects after 4 s without a frame.
        duration_s = rng.choice([1, 5])
        fault = Fault(f"drop TCP at {relay} {match}", DUAL_HOMED, duration_s=duration_s)
        yield from cut_attachment(cluster, relay, fault, match)
    for relays in [["a1", "a2"], ["b1", "b2"]] * 2:
        fault = Fault("both homes", duration_s=rng.uniform(0, 1.2))
        proxies = [f"proxy-{relay}" for relay in relays]
        yield from inject_fault(cluster, rng.choice(["kill", "pause"]), proxies, fault)
    # The relay of a running leader sees its socket close.
    for method, prefix in [
        ("kill", "proxy"),
        ("pause", "proxy"),
        ("kill", "planner"),
    ] * 2:
        node = sort_planners(cluster)[0].replace("planner", prefix)
        fault = Fault("leader", ALL_ENDPOINTS, duration_s=rng.uniform(0.5, 2))
        yield from inject_fault(cluster, method, [node], fault)
    cluster.kill_node("alarm-sender", signal.SIGTERM)


def plan_proxy_stalls(cluster: Cluster) -> Plan:
    """Hold frames in sockets for less than a bound, so that `check_age` sees each wait.

    Both homes stall together, since the other's copy would otherwise be delivered first. They then
    restart with no planner, and must carry the bursts of the online flows again once one is back.
    """
    rng = random.Random(cluster.seed)
    start_proxies(cluster, EDGE_RELAYS)
    yield Fault("start the proxies", duration_s=0)
    yield None
    start_alarms(cluster)
    yield None
    for homes, prefix in product([["a1", "a2"], ["b1", "b2"]], ["", "proxy-"]):
        for _ in range(20):
            resume = apply_fault(cluster, "pause", [prefix + home for home in homes])
            time.sleep(0.002 * 2 ** rng.uniform(0, 7))
            resume()
            time.sleep(rng.uniform(0.03, 0.2))
        yield Fault(f"short pauses of {prefix}{homes}", duration_s=0)
        yield None
    for homes in [["a1", "a2"], ["b1", "b2"]]:
        start_planners = apply_fault(cluster, "kill", cluster.planners)
        apply_fault(cluster, "kill", homes)()
        yield Fault(f"restart {homes} without planners", duration_s=1)
        start_planners()
        yield None
        time.sleep(2)
        yield from run_without_fault("bursts after the restart")
    cluster.kill_node("alarm-sender", signal.SIGTERM)
