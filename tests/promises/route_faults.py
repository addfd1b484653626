"""Plans for new routes, for spare copies around failed routes, and for routes across a restore."""

import signal
import time
from itertools import product

from circuit_faults import (
    CIRCUIT_SENDER,
    publish_circuits,
    remove_circuits,
    wait_for_circuits,
)
from cluster import BINARY, Cluster, run_command, wait_until_empty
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
from grid import CIRCUITS, EDGE_RELAYS, SENDERS, STEADY_SENDERS, TRANSIT_RELAYS
from record import list_route_relays
from state_faults import list_named_flows, list_permanent_flows


def plan_first_messages(cluster: Cluster) -> Plan:
    """Fail one relay or the leader while flows send their only message right after the grant."""
    cluster.start_node("one-shot-sender")
    yield from run_without_fault("one-shot flows")
    for method, relay in product(["kill", "pause"], [*EDGE_RELAYS, "t3"]):
        fault = Fault("one-shot flows", DUAL_HOMED, duration_s=1)
        yield from inject_fault(cluster, method, [relay], fault)
    # The limits are those of docs/faults.md.
    for method, gap_s in [("kill", 0.15), ("pause", 1)] * 3:
        fault = Fault("leader", ALL_ENDPOINTS, duration_s=2, max_answer_gap_s=gap_s)
        yield from inject_fault(cluster, method, sort_planners(cluster)[:1], fault)
    cluster.kill_node("one-shot-sender", signal.SIGTERM)
    assert any(
        event["kind"] == "delivery" and "/one-shot-" in event["flow"]
        for event in cluster.record.read_events()
    ), "no message of a one-shot flow was delivered"


def plan_double_failures(cluster: Cluster) -> Plan:
    """With no planner, fail an element of each route of a trip flow, so only copies arrive."""
    name, names = "circuit-trip", list(CIRCUITS)
    flow = f"dual-sender/{name}"
    publish_circuits(cluster, names)
    cluster.start_node(CIRCUIT_SENDER)
    wait_for_circuits(cluster, names, ["protected"])
    yield None
    # An index selects a relay of a path, or for "cut" the link that leaves it.
    for method, indices in [
        ("kill", (1, 1)),
        ("pause", (1, 1)),
        ("kill", (0, -1)),
        ("pause", (0, 1)),
        ("kill", (1, -1)),
        ("cut", (0, 0)),
        ("cut", (0, 1)),
        ("cut", (1, 1)),
    ]:
        routes = list_named_flows(cluster, [name])[flow]["routes"]
        start_planners = apply_fault(cluster, "kill", cluster.planners)
        yield Fault("kill planners", has_quorum=False, duration_s=0.5)
        elements = [
            route["paths"][0][index:][: 2 if method == "cut" else 1]
            for route, index in zip(routes, indices)
        ]
        if method == "cut":
            for link in elements:
                cluster.cut_link(*link)
            undo_fault = cluster.heal_partition
        else:
            undo_fault = apply_fault(cluster, method, [relay for (relay,) in elements])
        yield Fault(
            f"{method} {elements}",
            DUAL_HOMED,
            has_quorum=False,
            duration_s=3,
            expected_states={flow: "down"},
            owed_prefix=name,
        )
        undo_fault()
        wait_for_circuits(cluster, names, ["protected"])
        start_planners()
        yield None
    yield from remove_circuits(cluster)


def wait_for_repairs(cluster: Cluster, relay: str) -> None:
    """Wait until no permanent flow crosses `relay`, and each has its protection."""

    def list_unrepaired_flows() -> list[str]:
        return [
            f"the repair of {name}"
            for name, flow in list_permanent_flows(cluster).items()
            if relay in list_route_relays(flow)
            or flow["health"]["state"] != "protected"
            and flow["spec"]["protection"] != "none"
        ]

    wait_until_empty(list_unrepaired_flows)


def plan_restores_after_repairs(cluster: Cluster) -> Plan:
    """Restore backups whose routes cross a relay that has failed since, while the flows send."""
    config = f"--config={cluster.nodes['planner-c1']['config_file']}"
    for relay, method in zip(TRANSIT_RELAYS, ["kill", "pause", "kill"]):
        # A restore undoes the opens and closes after its backup, so the senders must make none.
        start_senders = apply_fault(cluster, "terminate", list(SENDERS))
        for name in STEADY_SENDERS:
            cluster.start_node(name)
        yield Fault("start the steady senders")
        backup_file = cluster.directory / f"before-{relay}.backup"
        run_command(BINARY, "planner", "backup", backup_file, config)
        undo_fault = apply_fault(cluster, method, [relay])
        wait_for_repairs(cluster, relay)
        yield Fault(f"{method} {relay}", ALL_ENDPOINTS)
        start = time.monotonic()
        start_planners = apply_fault(cluster, "wipe", cluster.planners)
        run_command(BINARY, "planner", "restore", backup_file, config)
        start_planners()
        list_permanent_flows(cluster)
        yield Fault(f"restore without {relay}", ALL_ENDPOINTS, duration_s=4)
        cluster.record.append_event("restore", start=start, failed_relay=relay)
        cluster.record.append_event("recovery", start=start)
        for name in STEADY_SENDERS:
            cluster.kill_node(name, signal.SIGTERM)
        undo_fault()
        start_senders()
        yield None
