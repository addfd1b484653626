"""Fault plans for the queues and the scheduling priority of a relay's event loop."""

import os
import random
import signal
import time
from itertools import product

from cluster import Cluster, wait_until_empty
from faults import (
    DUAL_HOMED,
    Fault,
    Plan,
    apply_fault,
    inject_fault,
    run_without_fault,
    sort_planners,
)
from grid import ALARM_FLOWS, BURST_INTERVAL_S, SENDERS
from record import select_events

BURST_SENDER = "burst-sender"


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


def plan_alarm_bursts(cluster: Cluster) -> Plan:
    """Fail each kind of node while a burst of alarms and trips is in its queues."""
    rng = random.Random(cluster.seed)
    start_alarms(cluster)
    yield from run_without_fault("alarm bursts")
    for method, relay in product(["kill", "pause", "drop-input"], ["a1", "t3", "b1"]):
        leaders = sort_planners(cluster)[: method == "kill"]
        time.sleep(-time.monotonic() % BURST_INTERVAL_S + rng.uniform(0, 0.04))
        yield from inject_fault(
            cluster, method, [relay, *leaders], Fault("in a burst", DUAL_HOMED)
        )
    for method, duration_s in [("pause", 0.5), ("pause", 1.2), ("kill", 0)]:
        time.sleep(-time.monotonic() % BURST_INTERVAL_S + rng.uniform(0, 0.04))
        yield from inject_fault(
            cluster,
            method,
            ["dual-receiver"],
            Fault("in a burst", duration_s=duration_s),
        )
    cluster.kill_node("alarm-sender", signal.SIGTERM)


def start_alarms(cluster: Cluster) -> None:
    """Open ALARM_FLOWS while no short-lived flow holds capacity."""
    start_senders = apply_fault(cluster, "terminate", list(SENDERS))
    cluster.start_node("alarm-sender")
    expected = {f"dual-sender/{name}" for name in ALARM_FLOWS}

    def list_silent_flows() -> list[str]:
        deliveries = select_events(cluster.record.read_events(), "delivery")
        return sorted(expected - {event["flow"] for event in deliveries})

    wait_until_empty(list_silent_flows)
    start_senders()


def plan_realtime_faults(cluster: Cluster) -> Plan:
    """Run three relays at real-time priority, which needs a host with 6 cores."""
    relays = ["a1", "t1", "b1"]
    for relay in relays:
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
