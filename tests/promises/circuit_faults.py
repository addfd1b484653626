"""Plans that run standing circuits through restarts with no planner, on current, old and empty disks."""

import signal
import time
from collections.abc import Callable
from itertools import product

import flatwire
from cluster import BINARY, RECOVERY_TIMEOUT_S, Cluster, run_command, wait_until_empty
from faults import DUAL_HOMED, Fault, Plan, apply_fault, assert_refused
from grid import CIRCUITS, EDGE_RELAYS, SENDERS, TRANSIT_RELAYS
from record import get_flow_states, list_confirmed_flows
from versions import Version, publish_version

CIRCUIT_SENDER = "circuit-sender"
KEPT_CIRCUITS = list(CIRCUITS)[:-1]


def publish_circuits(cluster: Cluster, names: list[str]) -> None:
    """Publish `names` while no short-lived flow holds capacity."""
    start_senders = apply_fault(cluster, "terminate", list(SENDERS))
    publish_version(cluster, Version(circuits=names), may_be_refused=True)
    start_senders()


def wait_for_circuits(cluster: Cluster, names: list[str], states: list[str]) -> None:
    """Wait until each of `names` has confirmed a new message, and has one of `states`."""
    start = time.monotonic()

    def list_unmet_conditions() -> list[str]:
        events = cluster.record.read_events()
        confirmed, reports = (
            list_confirmed_flows(events, start),
            get_flow_states(events),
        )
        return [
            f"a confirmed message on {flow} with a state in {states}, which is {reports.get(flow)}"
            for flow in (f"dual-sender/{name}" for name in names)
            if flow not in confirmed or reports[flow] not in states
        ]

    wait_until_empty(list_unmet_conditions)
    cluster.record.append_event("recovery", start=start)


def run_circuits(cluster: Cluster, name: str, names: list[str]) -> Plan:
    """With no planner, the circuits return to `protected` and then lose nothing."""
    yield Fault(name, has_quorum=False, duration_s=0)
    wait_for_circuits(cluster, names, ["protected"])
    yield Fault(f"{name}: start-up", has_quorum=False, duration_s=0.5)
    yield Fault(f"{name}: circuits", DUAL_HOMED, False, owed_prefix="circuit-")
    wait_for_circuits(cluster, names, ["protected"])


def remove_circuits(cluster: Cluster) -> Plan:
    cluster.kill_node(CIRCUIT_SENDER, signal.SIGTERM)
    publish_circuits(cluster, [])
    yield None


def plan_cold_starts(cluster: Cluster) -> Plan:
    """Start the relays and the clients cold, and then fail relays, all with no planner."""
    names = list(CIRCUITS)
    publish_circuits(cluster, names)
    cluster.start_node(CIRCUIT_SENDER)
    wait_for_circuits(cluster, names, ["protected"])
    yield None
    for relay in TRANSIT_RELAYS:
        # A repair moves the circuits, and the cold start returns them to their stored routes.
        cluster.kill_node(relay)
        yield Fault(f"kill {relay}", DUAL_HOMED)
        start_planners = apply_fault(cluster, "kill", cluster.planners)
        yield Fault("kill planners", has_quorum=False, duration_s=0)
        wait_for_circuits(cluster, names, ["protected", "degraded"])
        others = [name for name in cluster.relays if name != relay]
        apply_fault(cluster, "kill", [*others, CIRCUIT_SENDER, "dual-receiver"])()
        wait_for_circuits(cluster, names, ["protected", "degraded"])
        cluster.start_node(relay)
        yield from run_circuits(cluster, f"cold start, {relay} last", names)
        start_planners()
        yield None
    start_planners = apply_fault(cluster, "kill", cluster.planners)
    for relay in ["a1", "a2", "b1", "b2", *TRANSIT_RELAYS]:
        start_relay = apply_fault(cluster, "kill", [relay])
        yield Fault(f"kill {relay}", DUAL_HOMED, False, 1, owed_prefix="circuit-")
        start_relay()
        wait_for_circuits(cluster, names, ["protected"])
        yield Fault(f"return of {relay}", DUAL_HOMED, False, 0, owed_prefix="circuit-")
    start_planners()
    yield None
    yield from remove_circuits(cluster)


def plan_circuit_changes(cluster: Cluster) -> Plan:
    """Move circuits off each link of a home, which must cost them no message."""
    publish_circuits(cluster, KEPT_CIRCUITS)
    sockets = cluster.summary["endpoints"]["dual-sender"]
    with flatwire.Client(
        "dual-sender", sockets, timeout_s=RECOVERY_TIMEOUT_S
    ) as client:
        spec = CIRCUITS["circuit-trip"] | {"max_message_bytes": 41}
        assert_refused(
            lambda: client.open_flow("circuit-trip", **spec), "specification"
        )
        assert_refused(lambda: client.close_flow("circuit-trip"), "circuit")
    cluster.start_node(CIRCUIT_SENDER)
    start_senders = apply_fault(cluster, "terminate", list(SENDERS))
    wait_for_circuits(cluster, KEPT_CIRCUITS, ["protected"])
    yield Fault("stop the other senders", duration_s=0)
    for home, relay in product(["a1", "b2"], TRANSIT_RELAYS):
        version = Version(draining_links=[{home, relay}], circuits=KEPT_CIRCUITS)
        publish_version(cluster, version, may_be_refused=True)
        yield Fault(f"drain {home}-{relay}", DUAL_HOMED)
    wait_for_circuits(cluster, KEPT_CIRCUITS, ["protected"])
    start_senders()
    yield from remove_circuits(cluster)


def save_outdated_disks(cluster: Cluster) -> Plan:
    """Save relay disks that lack the first of KEPT_CIRCUITS, and list the circuit that is then revoked."""
    publish_circuits(cluster, list(CIRCUITS)[1:])
    apply_fault(cluster, "save", cluster.relays)()
    yield None
    publish_circuits(cluster, list(CIRCUITS))
    cluster.start_node(CIRCUIT_SENDER)
    wait_for_circuits(cluster, list(CIRCUITS), ["protected"])
    publish_version(cluster, Version(circuits=KEPT_CIRCUITS))
    yield Fault("revoke a circuit")
    yield None


def plan_outdated_routes(cluster: Cluster) -> Plan:
    """Revive a revoked circuit on every relay of its routes, until the control centers resume."""
    yield from save_outdated_disks(cluster)
    relays = EDGE_RELAYS + TRANSIT_RELAYS
    centers = [relay for relay in cluster.relays if relay not in relays]
    for wiped_relays, has_planners in [
        ([], False),
        (TRANSIT_RELAYS, False),
        ([], True),
    ]:
        start = time.monotonic()
        resume_centers = apply_fault(cluster, "pause", centers)
        start_planners = apply_fault(
            cluster, "kill", [] if has_planners else cluster.planners
        )
        start_nodes = apply_fault(cluster, "kill", [*relays, CIRCUIT_SENDER])
        for relay in relays:
            (cluster.wipe_disk if relay in wiped_relays else cluster.revert_disk)(relay)
        start_nodes()
        yield Fault(f"old disks, and empty ones on {wiped_relays}", [], False, 5)
        resume_centers()
        # Only the later version has the first circuit, so its routes show that the homes run it.
        wait_for_circuits(cluster, KEPT_CIRCUITS, ["protected"])
        cluster.record.append_event("outdated", start=start)
        yield Fault("start-up", duration_s=0.5)
        yield Fault("current version", DUAL_HOMED, owed_prefix=KEPT_CIRCUITS[0])
        start_planners()
        yield None
    yield from remove_circuits(cluster)


def plan_relay_disk_faults(cluster: Cluster) -> Plan:
    """Start cold on disks that lack a circuit and list a revoked one, and on empty disks."""
    yield from save_outdated_disks(cluster)
    disk_faults: list[tuple[Callable[[str], None], list[str]]] = [
        (cluster.revert_disk, ["a1", "a2"]),
        (cluster.revert_disk, ["a1", "a2", *TRANSIT_RELAYS]),
        (cluster.revert_disk, ["b1", "b2", *TRANSIT_RELAYS]),
        (cluster.wipe_disk, ["a1", "a2"]),
        (cluster.wipe_disk, EDGE_RELAYS + TRANSIT_RELAYS),
    ]
    for change_disk, relays in disk_faults:
        yield from start_cold(cluster, change_disk, relays)
    # With no stored version anywhere, the fetched file is the only source.
    socket, network_file = (
        cluster.nodes["c1"]["socket"],
        cluster.summary["network_file"],
    )
    run_command(BINARY, "fetch", network_file, f"--relay={socket}")
    yield from start_cold(cluster, cluster.wipe_disk, cluster.relays)
    yield from remove_circuits(cluster)


def start_cold(
    cluster: Cluster, change_disk: Callable[[str], None], relays: list[str]
) -> Plan:
    start_planners = apply_fault(cluster, "kill", cluster.planners)
    start_nodes = apply_fault(cluster, "kill", [*cluster.relays, CIRCUIT_SENDER])
    for relay in relays:
        change_disk(relay)
    start_nodes()
    yield from run_circuits(cluster, f"{change_disk.__name__} {relays}", KEPT_CIRCUITS)
    start_planners()
    yield None
