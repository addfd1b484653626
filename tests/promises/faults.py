"""Fault plans. Each yields a `Fault` while it is in force, and None once it is undone."""

import random
import signal
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import partial
from itertools import product

import flatwire
from cluster import Cluster, wait_until_empty
from grid import EDGE_RELAYS, RECEIVERS, SENDERS, TRANSIT_RELAYS
from record import get_flow_states, is_storm

ALL_ENDPOINTS = [*SENDERS, *RECEIVERS]
DUAL_HOMED = ["dual-sender", "dual-receiver"]


@dataclass
class Fault:
    name: str
    # Protected flows between these endpoints must lose no message.
    unaffected: list[str] = field(default_factory=list)
    has_quorum: bool = True
    duration_s: float = 1.5
    expected_states: dict[str, str] = field(default_factory=dict)
    # The value of `Flow.survives` for each flow.
    expected_tolerances: dict[str, list[str]] = field(default_factory=dict)
    # Only flows whose name starts with this are owed their deliveries.
    owed_prefix: str = ""
    # The longest time in which no request may get an answer, if that is limited.
    max_answer_gap_s: float | None = None


Plan = Iterator[Fault | None]


def apply_fault(cluster: Cluster, method: str, nodes: list[str]) -> Callable[[], None]:
    """Apply `method` to `nodes`, and return the function that undoes it."""
    if method == "partition":
        cluster.partition_relays([node.removeprefix("planner-") for node in nodes])
        return cluster.heal_partition
    methods: dict[str, list[Callable[[str], None]]] = {
        "kill": [cluster.kill_node, cluster.start_node],
        "terminate": [
            lambda node: cluster.kill_node(node, signal.SIGTERM),
            cluster.start_node,
        ],
        "pause": [cluster.pause_node, cluster.resume_node],
        "drop-input": [cluster.isolate_node, cluster.reconnect_node],
        "loss": [
            lambda node: cluster.isolate_node(node, "numgen random mod 10 0"),
            cluster.reconnect_node,
        ],
        "save": [cluster.kill_node, cluster.save_disk, cluster.start_node],
        "revert": [cluster.kill_node, cluster.revert_disk, cluster.start_node],
        "wipe": [cluster.kill_node, cluster.wipe_disk, cluster.start_node],
    }
    *steps, undo_step = methods[method]
    for step in steps:
        for node in nodes:
            step(node)

    def undo_fault() -> None:
        for node in nodes:
            undo_step(node)

    return undo_fault


def inject_fault(cluster: Cluster, method: str, nodes: list[str], fault: Fault) -> Plan:
    fault.name = f"{method} {fault.name} ({' '.join(nodes)})"
    undo_fault = apply_fault(cluster, method, nodes)
    yield fault
    undo_fault()
    yield None


def run_without_fault(name: str, duration_s: float = 3) -> Plan:
    yield Fault(name, ALL_ENDPOINTS, duration_s=duration_s)
    yield None


def assert_refused(request: Callable[[], object], expected: str) -> None:
    try:
        request()
    except flatwire.RefusedError as error:
        assert expected in str(error), f"expected {expected!r} in the refusal: {error}"
    else:
        raise AssertionError(f"expected a refusal with {expected!r}")


def record_ledger(cluster: Cluster, relay: str) -> list[str]:
    start = time.monotonic()
    flows = cluster.query_relay(relay, "flow", "list")
    if not isinstance(flows, list):
        return [f"a flow list from relay {relay}"]
    cluster.record.append_event("ledger", start=start, relay=relay, flows=flows)
    return []


def sort_planners(cluster: Cluster) -> list[str]:
    """Return the planners, with the leader first."""
    status = cluster.query_relay("a2", "status")
    leader = status and status["relay"]["leader"]
    return sorted(cluster.planners, key=lambda name: name != f"planner-{leader}")


def plan_transit_faults(cluster: Cluster) -> Plan:
    for method, relay in zip(
        ["kill", "pause", "partition", "drop-input", "wipe", "loss"], TRANSIT_RELAYS * 2
    ):
        yield from inject_fault(
            cluster, method, [relay], Fault("transit", ALL_ENDPOINTS)
        )
    for method in ["kill", "pause"]:
        fault = Fault(
            "every route",
            has_quorum=False,
            expected_states={"dual-sender/control": "down"},
        )
        yield from inject_fault(cluster, method, TRANSIT_RELAYS, fault)
        yield from inject_fault(
            cluster, method, list(cluster.nodes), Fault("grid", has_quorum=False)
        )


def plan_link_faults(cluster: Cluster) -> Plan:
    """Cut one direction of several links at once, so that repairs must replace both routes."""
    rng = random.Random(cluster.seed)
    for _ in range(8):
        links = rng.sample(list(product(EDGE_RELAYS, TRANSIT_RELAYS)), 3)
        for link in links:
            cluster.cut_link(*rng.sample(link, 2))
        yield Fault(f"cut {links}")
        cluster.heal_partition()
        yield None


def plan_edge_faults(cluster: Cluster) -> Plan:
    for method in ["kill", "pause", "partition", "drop-input", "wipe", "terminate"]:
        for role, relay in [("ingress", "a1"), ("egress", "b1")]:
            fault = Fault(
                role, DUAL_HOMED, expected_states={"dual-sender/control": "degraded"}
            )
            yield from inject_fault(cluster, method, [relay], fault)
    for relays in [["a1", "a2"], ["b1", "b2"]]:
        yield from inject_fault(
            cluster, "kill", relays, Fault("both homes", duration_s=0)
        )


def plan_planner_faults(cluster: Cluster) -> Plan:
    majority = len(cluster.planners) // 2 + 1
    for role, count in [
        ("leader", 1),
        ("majority", majority),
        ("all", len(cluster.planners)),
    ]:
        for method in ["kill", "pause", "partition"]:
            fault = Fault(role, ALL_ENDPOINTS, has_quorum=count == 1, duration_s=2.5)
            yield from inject_fault(
                cluster, method, sort_planners(cluster)[:count], fault
            )


def plan_disk_faults(cluster: Cluster) -> Plan:
    yield from inject_fault(
        cluster, "save", cluster.planners, Fault("all", ALL_ENDPOINTS, False)
    )
    for method in ["revert", "wipe"]:
        yield from inject_fault(
            cluster,
            method,
            sort_planners(cluster)[:1],
            Fault("leader", ALL_ENDPOINTS, duration_s=0),
        )
        # Entries commit on two planners. One loses them, and then forms a majority with the third.
        leader, follower, lagging = sort_planners(cluster)
        cluster.pause_node(lagging)
        yield Fault("pause follower", ALL_ENDPOINTS)
        cluster.pause_node(leader)
        apply_fault(cluster, method, [follower])()
        cluster.resume_node(lagging)
        yield Fault(f"{method} follower beside a lagging one", ALL_ENDPOINTS, False, 3)
        cluster.resume_node(leader)
        yield None
    for method in ["revert", "wipe"]:
        yield from inject_fault(
            cluster,
            method,
            sort_planners(cluster)[1:],
            Fault("followers", ALL_ENDPOINTS, False),
        )
        # Only the former leader has the committed entries, and it restarts too.
        leader, *followers = sort_planners(cluster)
        start_followers = apply_fault(cluster, method, followers)
        apply_fault(cluster, "kill", [leader])()
        yield Fault(f"{method} followers and restart leader", ALL_ENDPOINTS, False)
        start_followers()
        yield None


def plan_client_faults(cluster: Cluster) -> Plan:
    for role, nodes in [("senders", list(SENDERS)), ("receivers", list(RECEIVERS))]:
        for method, duration_s in [
            ("kill", 0),
            ("kill", 1.5),
            ("pause", 0.3),
            ("pause", 3),
            ("terminate", 0),
        ]:
            yield from inject_fault(
                cluster, method, nodes, Fault(role, duration_s=duration_s)
            )
    for nodes in [ALL_ENDPOINTS, ["a1"], ["b1"], TRANSIT_RELAYS]:
        start_planners = apply_fault(cluster, "kill", cluster.planners)
        apply_fault(cluster, "kill", nodes)()
        yield Fault(f"restart {nodes} without planners", has_quorum=False)
        yield Fault(f"restarted {nodes} without planners", DUAL_HOMED, False)
        start_planners()
        yield None


def plan_rolling_restart(cluster: Cluster) -> Plan:
    """Kill each home relay as soon as the other is ready and the sender sees `protected`."""
    for relay in ["b1", "b2", "a1", "a2"] * 2:
        cluster.kill_node(relay)
        yield Fault(f"rolling restart of {relay}", DUAL_HOMED)
        cluster.start_node(relay)
        wait_until_empty(partial(list_unprotected_flows, cluster, relay))
    yield None


def list_unprotected_flows(cluster: Cluster, relay: str) -> list[str]:
    if not (cluster.query_relay(relay, "status") or {}).get("is_ready"):
        return [f"every flow of relay {relay}"]
    states = get_flow_states(cluster.record.read_events())
    return [
        name
        for name in ["control", "slow", "multicast"]
        if states[f"dual-sender/{name}"] != "protected"
    ]


def plan_replay_faults(cluster: Cluster) -> Plan:
    """Replace a session while a paused relay holds copies that are still within their bound."""
    for relay, node in product(["a2", "t2", "b2"], [*DUAL_HOMED, "a1", "b1"]):
        resume_relay = apply_fault(cluster, "pause", [relay])
        yield Fault(f"pause {relay}", duration_s=0.2)
        apply_fault(cluster, "kill", [node] + ["dual-receiver"] * (node == "b1"))()
        yield Fault(f"restart {node}", duration_s=0.5)
        resume_relay()
        yield None
    for name in RECEIVERS:
        yield from replace_paused_receiver(cluster, name, 0)


def replace_paused_receiver(cluster: Cluster, name: str, delay_s: float) -> Plan:
    """Start a successor `delay_s` after the pause, and resume the old receiver 1 s later."""
    cluster.pause_node(name)
    time.sleep(delay_s)
    old_pidfd = cluster.pidfds[name]
    cluster.start_node(name)
    yield Fault(f"second receiver of {name}", duration_s=1)
    signal.pidfd_send_signal(old_pidfd, signal.SIGCONT)
    yield None


def wait_for_storm() -> None:
    """Return within the first 0.2 s of a storm."""
    while is_storm(time.monotonic() - 0.2) or not is_storm(time.monotonic()):
        time.sleep(0.01)


def plan_fenced_receivers(cluster: Cluster) -> Plan:
    """Resume fenced receivers whose sockets hold a storm's messages ahead of the fence."""
    for name in list(RECEIVERS) * 3:
        wait_for_storm()
        yield from replace_paused_receiver(cluster, name, 0.3)


def plan_long_fault(method: str, nodes: list[str], cluster: Cluster) -> Plan:
    """Outlast the 60 s for which the ledger retains a closed name."""
    yield from inject_fault(
        cluster, method, nodes, Fault("long", DUAL_HOMED, duration_s=72)
    )


def plan_random_faults(cluster: Cluster) -> Plan:
    """Overlap faults on up to four nodes of any kind."""
    rng = random.Random(cluster.seed)
    for _ in range(4):
        active: dict[str, Callable[[], None]] = {}
        for _ in range(16):
            node = rng.choice(
                [
                    name
                    for name in [*cluster.nodes, *ALL_ENDPOINTS]
                    if name not in active
                ]
            )
            method = rng.choice(
                ["kill", "pause"]
                + ["drop-input", "loss"] * (node in cluster.relays)
                + ["wipe"] * 2 * (node == cluster.planners[0])
            )
            active[node] = apply_fault(cluster, method, [node])
            yield Fault(f"{method} {node}", duration_s=rng.uniform(0, 0.8))
            while len(active) > rng.randint(1, 3):
                active.pop(rng.choice(list(active)))()
        for undo_fault in active.values():
            undo_fault()
        yield None


def plan_first_boot(cluster: Cluster) -> Plan:
    """Restart no relay, so that all run in their first boot and without real-time priority."""
    yield from run_without_fault("first boot")
    for method, nodes in [
        ("pause", ["t1", "a1"]),
        ("partition", ["a1", "t1", "c1"]),
        ("kill", ["dual-receiver", "dual-sender"]),
        ("wipe", cluster.planners[:1]),
    ]:
        yield from inject_fault(cluster, method, nodes, Fault("nodes"))


def plan_short_faults(cluster: Cluster) -> Plan:
    yield from inject_fault(
        cluster, "save", cluster.planners, Fault("all", has_quorum=False)
    )
    for method, nodes in [
        ("kill", ["t1", "a1", "dual-receiver"]),
        ("pause", ["b1", "dual-receiver"]),
        ("partition", ["a1", "t1", "c1"]),
        ("revert", cluster.planners[:1]),
        ("wipe", cluster.planners[1:2]),
        ("kill", [*cluster.nodes, "dual-sender"]),
    ]:
        yield from inject_fault(cluster, method, nodes, Fault("nodes"))
