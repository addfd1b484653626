"""Plans for the answers of a deposed leader, and for flow identifiers after elections and rollbacks."""

import itertools
import json
import random
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import flatwire
from cluster import RECOVERY_TIMEOUT_S, Cluster, wait_until_empty
from faults import DUAL_HOMED, Fault, Plan, apply_fault, record_ledger, sort_planners
from grid import SENDERS, create_spec
from record import Event

READER_COUNT = 4


def plan_deposed_leaders(cluster: Cluster) -> Plan:
    """Resume a paused leader, with heartbeat replies in its socket, while flow lists wait at its relay.

    `check_ledger_contents` compares each list with the answers that its successor has given before.
    """
    rng = random.Random(cluster.seed)
    cluster.start_node("setup-sender")
    for method in ["partition", "drop-input", "partition", None] * 3:
        leader = sort_planners(cluster)[0]
        relay = leader.removeprefix("planner-")
        resume_leader = apply_fault(cluster, "pause", [leader])
        time.sleep(rng.uniform(0, 0.02))
        undo_fault = apply_fault(cluster, method or "pause", [relay] * bool(method))
        duration_s = rng.uniform(0.2, 1.2)
        yield Fault(f"pause {leader}, {method}", DUAL_HOMED, duration_s=duration_s)
        with ThreadPoolExecutor(READER_COUNT) as executor:
            for _ in range(READER_COUNT):
                executor.submit(record_ledger, cluster, relay)
                time.sleep(0.03)
            resume_leader()
            yield Fault(f"resume {leader}", DUAL_HOMED, duration_s=rng.uniform(0.1, 1))
            undo_fault()
        yield None
    for method in ["pause", "partition", "kill"] * 2:
        undo_fault = apply_fault(cluster, method, sort_planners(cluster)[1:])
        # Cells of the followers' last replies are still in flight.
        time.sleep(0.02)
        yield Fault(f"{method} both followers", DUAL_HOMED, False, rng.uniform(0.3, 1))
        undo_fault()
        yield None
    cluster.kill_node("setup-sender", signal.SIGTERM)


def open_probe(cluster: Cluster, client: flatwire.Client, name: str) -> None:
    """Open flow `name`, and record its identifier."""
    client.open_flow(
        name, **create_spec(["dual-receiver"], "other", 900, 16, "none", 1)
    )

    def list_missing_flow() -> list[str]:
        flows = cluster.query_relay("a2", "flow", "list")
        for flow in flows if isinstance(flows, list) else []:
            if flow["name"] == name:
                cluster.record.append_event("identifier", name=name, value=flow["flow"])
                return []
        return [f"{name} in a flow list"]

    wait_until_empty(list_missing_flow)


def plan_quick_rollbacks(cluster: Cluster) -> Plan:
    """Kill two of five leaders in a row, and then roll back every disk.

    The first round also restarts all relays, so only the wall clock shows the lost identifiers. Later epochs
    are ahead of that clock, and identifiers then increase only because the relays show the rollback.
    """
    names = (f"probe-rollback-{index}" for index in itertools.count())
    sockets = cluster.summary["endpoints"]["dual-sender"]
    for relays in [cluster.relays, [], [], [], [], []]:
        # The senders close their short-lived flows, so the rollback loses only probes.
        start_senders = apply_fault(cluster, "terminate", list(SENDERS))
        apply_fault(cluster, "save", cluster.planners)()
        with flatwire.Client(
            "dual-sender", sockets, timeout_s=RECOVERY_TIMEOUT_S
        ) as client:
            open_probe(cluster, client, next(names))
            wait_until_empty(lambda: list_untrusted_planners(cluster))
            killed: list[str] = []
            starts: list[Callable[[], None]] = []
            for _ in range(2):
                killed.append(find_leader(cluster, killed))
                starts.append(apply_fault(cluster, "kill", killed[-1:]))
                open_probe(cluster, client, next(names))
            # The first client's latest revision then precedes a lost identifier.
            with flatwire.Client(
                "dual-sender", sockets, timeout_s=RECOVERY_TIMEOUT_S
            ) as other_client:
                open_probe(cluster, other_client, next(names))
            running = [name for name in cluster.planners if name not in killed]
            starts.append(apply_fault(cluster, "kill", running + relays))
            for planner in cluster.planners:
                cluster.revert_disk(planner)
            for start in starts:
                start()
            wait_until_empty(lambda: record_ledger(cluster, "a2"))
            open_probe(cluster, client, next(names))
        cluster.run_flow_tool("dual-sender", "close", "probe-")
        start_senders()
        yield Fault(f"roll back all planners, restart {relays}", duration_s=0)
        yield None


def list_untrusted_planners(cluster: Cluster) -> list[str]:
    return [
        f"{planner} trusted"
        for planner in cluster.planners
        if not read_planner_status(cluster, planner)["is_trusted"]
    ]


def read_planner_status(cluster: Cluster, planner: str) -> Event:
    return json.loads(
        (cluster.get_state_directory(planner) / "status.json").read_text()
    )


def find_leader(cluster: Cluster, killed: list[str]) -> str:
    """Read the planners' files, since `status` would wait for those in `killed`."""
    running = [name for name in cluster.planners if name not in killed]
    return max(
        running, key=lambda name: read_planner_status(cluster, name)["is_leader"]
    )
