"""Fault plans for the queues and the scheduling priority of a relay's event loop."""

import os
import random
import signal
from itertools import product
from pathlib import Path

from cluster import Cluster, wait_until_empty
from faults import DUAL_HOMED, Fault, Plan, apply_fault, inject_fault, run_without_fault
from grid import BURST_SENDER


def plan_backlogs(cluster: Cluster) -> Plan:
    """End sessions while their bursts or acknowledgements wait at the relay."""
    rng = random.Random(cluster.seed)
    cluster.start_node(BURST_SENDER)
    yield from run_without_fault("bursts")
    for method, (relay, node) in product(
        ["kill", "terminate"],
        [
            ("a1", BURST_SENDER),
            ("a1", "local-receiver"),
            ("a1", "local-receiver"),
            ("b1", "single-receiver"),
            ("b1", "dual-receiver"),
        ],
    ):
        # A paused receiver accumulates deliveries, and acknowledges them to the paused relay.
        resume_client = apply_fault(cluster, "pause", [node])
        yield Fault(f"pause {node}", duration_s=rng.uniform(0.2, 0.6))
        resume_relay = apply_fault(cluster, "pause", [relay])
        resume_client()
        yield Fault(f"pause {relay}", duration_s=rng.uniform(0.05, 0.2))
        apply_fault(cluster, method, [node])()
        yield Fault(f"{method} {node}", duration_s=rng.uniform(0, 0.3))
        resume_relay()
        yield None
    for duration_s in [0.3, 0.7, 1.3, 2.5]:
        yield from inject_fault(
            cluster, "pause", ["a1"], Fault("bursts", DUAL_HOMED, duration_s=duration_s)
        )
    stop_bursts(cluster)


def stop_bursts(cluster: Cluster) -> None:
    cluster.kill_node(BURST_SENDER, signal.SIGTERM)
    assert any(
        event["kind"] == "delivery" and "/burst-" in event["flow"]
        for event in cluster.record.read_events()
    ), "no message of a burst was delivered"


def plan_realtime_faults(cluster: Cluster) -> Plan:
    """Run three relays with the default wait strategy, which needs a host with 6 cores."""
    relays = ["a1", "t1", "b1"]
    for relay in relays:
        path = Path(cluster.nodes[relay]["config_file"])
        path.write_text(path.read_text().replace("insecure_coalesce", "auto"))
        yield from inject_fault(
            cluster,
            "terminate",
            [relay],
            Fault("reconfigured", DUAL_HOMED, duration_s=0),
        )
    wait_until_empty(
        lambda: [
            f"real-time priority of the event loop of {relay}"
            for relay in relays
            if os.sched_getparam(cluster.pids[relay]).sched_priority == 0
        ]
    )
    cluster.start_node(BURST_SENDER)
    yield from run_without_fault("bursts", 6)
    for method, relay in product(["pause", "kill"], relays):
        yield from inject_fault(
            cluster, method, [relay], Fault("real-time", DUAL_HOMED)
        )
    stop_bursts(cluster)
