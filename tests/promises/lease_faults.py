"""A plan for the leases by which the two homes of a plain gRPC sender agree on a receiver."""

import os
import random
import signal
import time
from itertools import product

from cluster import EXIT_TIMEOUT_S, Cluster, wait_for_exit, wait_until_empty
from faults import DUAL_HOMED, Fault, Plan, apply_fault, inject_fault, run_without_fault
from grid import EDGE_RELAYS, GRPC_FLOWS, GRPC_SENDER
from receiver_faults import wait_for_stop
from record import list_confirmed_flows

RECEIVER = "dual-receiver"


def start_receiver(cluster: Cluster, home: str) -> None:
    """Start a receiver that knows only `home`."""
    cluster.start_node(RECEIVER, cluster.nodes[home]["socket"])
    wait_for_stop(cluster.pidfds[RECEIVER])
    cluster.resume_node(RECEIVER)


def fail_ingresses(cluster: Cluster, rng: random.Random) -> Plan:
    """Stop each ingress for about the length of a lease."""
    for relay in rng.sample(["a1", "a2"], 2):
        method = rng.choice(["kill", "pause"])
        undo_fault = apply_fault(cluster, method, [relay])
        yield Fault(f"{method} {relay}", duration_s=rng.uniform(0, 1))
        undo_fault()
        yield Fault(f"return of {relay}", duration_s=rng.uniform(0.2, 1.5))


def run_two_receivers(cluster: Cluster, rng: random.Random) -> Plan:
    """Give each egress its own receiver while they have no path to each other."""
    first, second = rng.sample(["b1", "b2"], 2)
    cluster.kill_node(RECEIVER, signal.SIGTERM)
    start_receiver(cluster, first)
    yield Fault(f"receiver at {first} only", duration_s=1.5)
    side = [first, "t3", *rng.sample(["a1", "a2"], rng.randint(0, 2))]
    heal_partition = apply_fault(cluster, "partition", side)
    predecessor = cluster.pidfds[RECEIVER]
    start_receiver(cluster, second)
    yield Fault(f"a receiver on each side of {side}", duration_s=2)
    yield from fail_ingresses(cluster, rng)
    heal_partition()
    assert wait_for_exit(predecessor, EXIT_TIMEOUT_S), "no receiver was fenced"
    os.close(predecessor)
    apply_fault(cluster, "terminate", [RECEIVER])()
    yield None


def plan_unnamed_receivers(cluster: Cluster) -> Plan:
    rng = random.Random(cluster.seed)
    cluster.start_node(GRPC_SENDER)
    flows = {f"dual-sender/{name}" for name in GRPC_FLOWS}
    wait_until_empty(
        lambda: sorted(flows - list_confirmed_flows(cluster.record.read_events(), 0))
    )
    yield None
    yield from run_without_fault("gRPC sender")
    for relay in EDGE_RELAYS:
        for method in rng.sample(["kill", "pause", "partition", "drop-input"], 2):
            yield from inject_fault(cluster, method, [relay], Fault("home", DUAL_HOMED))
    for method, egress in product(["kill", "pause", "partition"], ["b1", "b2"]):
        undo_fault = apply_fault(cluster, method, [egress])
        apply_fault(cluster, rng.choice(["kill", "terminate"]), [RECEIVER])()
        yield Fault(f"{method} {egress} and restart the receiver", duration_s=3)
        yield Fault(f"unconfirmed receiver, {method} {egress}", DUAL_HOMED)
        if rng.random() < 0.5:
            # The end of the time in which delivery is owed.
            cluster.record.append_event("recovery", start=time.monotonic())
            yield from fail_ingresses(cluster, rng)
        undo_fault()
        yield None
    for _ in range(4):
        yield from run_two_receivers(cluster, rng)
    cluster.kill_node(GRPC_SENDER, signal.SIGTERM)
