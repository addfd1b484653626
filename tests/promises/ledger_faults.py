"""Fault plans for setup storms with snapshots, power losses and repairs on full links."""

import signal
import subprocess
import time
from functools import partial

from cluster import Cluster, wait_until_empty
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
from grid import TRANSIT_RELAYS
from record import select_events

# A flow takes at least four log commands, and a snapshot is due after about 20,000.
SNAPSHOT_GRANT_COUNT = 5_500


def count_grants(cluster: Cluster) -> int:
    return len(select_events(cluster.record.read_events(), "grant"))


def wait_for_snapshot(cluster: Cluster) -> Plan:
    """Wait for so many grants that each running planner takes a snapshot and cuts its log."""

    def list_missing_grants(expected: int) -> list[str]:
        return [] if count_grants(cluster) >= expected else [f"{expected} grants"]

    first_count = count_grants(cluster)
    for count in range(0, SNAPSHOT_GRANT_COUNT + 1, 500):
        wait_until_empty(partial(list_missing_grants, first_count + count))
    yield Fault("setup storm", duration_s=0)


def start_setup_storm(cluster: Cluster) -> Plan:
    cluster.start_node("setup-sender")
    yield from run_without_fault("setup storm")
    yield from wait_for_snapshot(cluster)
    for planner in cluster.planners:
        ledger = (cluster.get_state_directory(planner) / "ledger.redb").read_bytes()
        assert b"last_purged_log_id" in ledger, f"{planner} has not cut its log"


def plan_setup_storm(cluster: Cluster) -> Plan:
    """Crash leaders in a setup storm, also while a follower needs a snapshot."""
    yield from inject_fault(
        cluster, "save", cluster.planners, Fault("all", ALL_ENDPOINTS, False)
    )
    yield from start_setup_storm(cluster)
    for method, duration_s in [
        ("kill", 0),
        ("pause", 1),
        ("revert", 0.5),
        ("wipe", 0.5),
    ]:
        fault = Fault("leader", ALL_ENDPOINTS, duration_s=duration_s)
        yield from inject_fault(cluster, method, sort_planners(cluster)[:1], fault)
    for duration_s in [0.1, 0.3, 0.6]:
        leader, follower, _ = sort_planners(cluster)
        apply_fault(cluster, "revert", [follower])()
        yield Fault("follower needs a snapshot", duration_s=duration_s)
        yield from inject_fault(
            cluster, "kill", [leader], Fault("leader", ALL_ENDPOINTS)
        )
    yield from inject_fault(
        cluster, "kill", cluster.planners, Fault("all", ALL_ENDPOINTS, False)
    )
    cluster.kill_node("setup-sender", signal.SIGTERM)


def run_disk_script(cluster: Cluster, node: str, script: str) -> None:
    """Run `script` with the disk image of `node` as $1 and its state directory as $2."""
    paths = [cluster.directory / f"{node}.ext4", cluster.get_state_directory(node)]
    subprocess.run(["sh", "-ec", script, "sh", *paths], check=True)


MOVE_STATE_TO_IMAGE = (
    'mkfs.ext4 -q -b 4096 -d "$2" "$1" 256M >/dev/null; mount -o loop "$1" "$2"'
)
# A copy of a mounted image lacks the writes that are only in the file system's page cache.
# It is the state of one instant only if no writeback changed the image meanwhile.
DROP_UNSYNCED_WRITES = (
    'while mtime=$(stat -c %y "$1"); [ "$mtime" != "$copied_mtime" ]; '
    'do cp "$1" "$1.copy"; copied_mtime=$mtime; done; '
    'umount "$2"; mv "$1.copy" "$1"; mount -o loop "$1" "$2"'
)


def plan_power_losses(round_count: int, cluster: Cluster) -> Plan:
    """Stop nodes at one instant of a setup storm, and discard what they have not synced."""
    mounted_nodes = [*cluster.planners, "a1", "b1"]
    start_nodes = apply_fault(cluster, "terminate", mounted_nodes)
    for node in mounted_nodes:
        run_disk_script(cluster, node, MOVE_STATE_TO_IMAGE)
    start_nodes()
    yield None
    yield from start_setup_storm(cluster)
    outages = [(3, []), (1, []), (2, []), (3, ["a1", "b1"])]
    for planner_count, relays in outages * round_count:
        nodes = sort_planners(cluster)[:planner_count] + relays
        apply_fault(cluster, "pause", nodes)
        start_nodes = apply_fault(cluster, "kill", nodes)
        for node in nodes:
            run_disk_script(cluster, node, DROP_UNSYNCED_WRITES)
        unaffected = [] if relays else ALL_ENDPOINTS
        yield Fault(f"power loss of {nodes}", unaffected, planner_count == 1, 0.5)
        start_nodes()
        yield None
        yield from run_without_fault("setup storm", 1)
    cluster.kill_node("setup-sender", signal.SIGTERM)


def wait_for_full_links(cluster: Cluster) -> None:
    start = time.monotonic()

    def list_unmet_conditions() -> list[str]:
        is_full = any(
            event["time"] > start and "/fill-" in event["flow"]
            for event in select_events(cluster.record.read_events(), "refusal")
        )
        return [] if is_full else ["a refusal for capacity"]

    wait_until_empty(list_unmet_conditions)


def plan_full_link_repairs(cluster: Cluster) -> Plan:
    """Fail a relay, and then the leader, while repairs and new opens compete for capacity."""
    for method, relay in [
        *zip(["kill", "pause", "kill"], TRANSIT_RELAYS),
        ("kill", "b2"),
    ]:
        cluster.start_node("filling-sender")
        wait_for_full_links(cluster)
        # Trips that do not fit make the leader move other flows.
        unaffected = ALL_ENDPOINTS if relay in TRANSIT_RELAYS else DUAL_HOMED
        yield Fault("full links", unaffected)
        undo_fault = apply_fault(cluster, method, [relay])
        yield Fault(f"{method} {relay} on full links", unaffected, duration_s=2)
        start_leader = apply_fault(cluster, "kill", sort_planners(cluster)[:1])
        yield Fault("kill leader during the repairs", unaffected, duration_s=3)
        start_leader()
        undo_fault()
        yield Fault(f"return of {relay} to full links", unaffected, duration_s=2)
        cluster.kill_node("filling-sender", signal.SIGTERM)
        yield None
