"""Plans that start on the previous release and replace its nodes under load."""

import json
import signal
import subprocess
from itertools import product
from pathlib import Path

from cluster import BINARY, Cluster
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
from grid import EDGE_RELAYS, SENDERS
from ledger_faults import start_setup_storm, wait_for_snapshot
from record import Event

# The rows of each relay and stream.
EventLogs = dict[tuple[str, str], list[Event]]


def run_command(*command: str | Path) -> str:
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 0, (
        f"{command} exited with {result.returncode}: {result.stdout[-500:]}{result.stderr}"
    )
    return result.stdout


def read_event_logs(cluster: Cluster, binary: str) -> EventLogs:
    logs = {}
    for relay, stream in product(cluster.relays, ["trips", "admissions", "changes"]):
        output = run_command(
            binary,
            "events",
            stream,
            "--json",
            "--state-directory",
            cluster.get_state_directory(relay),
        )
        logs[relay, stream] = [json.loads(line) for line in output.splitlines()]
    return logs


def assert_files_are_intact(cluster: Cluster, old_logs: EventLogs) -> None:
    """The new binary accepts each configuration, and its event logs begin with `old_logs`."""
    for path in [
        cluster.summary["network_file"],
        *(node["config_file"] for node in cluster.nodes.values()),
    ]:
        run_command(BINARY, "check", path)
    for key, rows in read_event_logs(cluster, BINARY).items():
        expected = old_logs[key]
        assert expected or key[0] != "a1", f"the old event log {key} is empty"
        assert rows[: len(expected)] == expected, (
            f"event log {key} does not begin with its {len(expected)} old rows"
        )


def upgrade_node(cluster: Cluster, node: str) -> Plan:
    cluster.binaries[node] = BINARY
    unaffected = DUAL_HOMED if node in EDGE_RELAYS else ALL_ENDPOINTS
    yield from inject_fault(
        cluster, "terminate", [node], Fault("upgraded", unaffected, duration_s=0.5)
    )


def kill_leader(cluster: Cluster) -> Plan:
    leader = sort_planners(cluster)[0]
    version = "new" if cluster.binaries[leader] == BINARY else "old"
    yield from inject_fault(
        cluster, "kill", [leader], Fault(f"{version} leader", ALL_ENDPOINTS)
    )


def drain_relay(cluster: Cluster, binary: str, *arguments: str) -> Plan:
    """Publish a network version with `binary`, and wait until relays of both releases run it."""
    run_command(
        binary,
        "drain",
        *arguments,
        f"--network-file={cluster.summary['network_file']}",
        f"--authority-key={cluster.summary['authority_key_file']}",
        f"--relay={cluster.nodes['c1']['socket']}",
    )
    yield from run_without_fault(f"drain {arguments}", 0.5)


def plan_rolling_upgrade(has_planners_first: bool, cluster: Cluster) -> Plan:
    """Replace one node at a time, and kill the leader in each mix of planner versions."""
    yield from run_without_fault("old release")
    old_logs = read_event_logs(cluster, cluster.initial_binary)
    # Each order has a phase with a new ingress and an old egress, and one with the reverse.
    nodes = [
        "a1",
        "b2",
        "c1",
        "c2",
        "t3",
        "c3",
        "t1",
        "b1",
        "a2",
        "t2",
        *cluster.planners,
    ]
    for node in reversed(nodes) if has_planners_first else nodes:
        if node == "t3":
            yield from drain_relay(cluster, BINARY, node)
        yield from upgrade_node(cluster, node)
        if node == "t3":
            yield from drain_relay(cluster, cluster.initial_binary, node, "--undo")
        if node in [*cluster.planners, "c2", "c3"]:
            yield from kill_leader(cluster)
        if node == cluster.planners[1]:
            # A planner of each release copies the ledger from the others.
            for planner in cluster.planners[::2]:
                yield from inject_fault(
                    cluster, "wipe", [planner], Fault("mixed", ALL_ENDPOINTS)
                )
    assert_files_are_intact(cluster, old_logs)


def plan_cold_upgrade(cluster: Cluster) -> Plan:
    """Replace all nodes at once, so that no peer can supply a ledger; then roll back and repeat."""
    yield from run_without_fault("old release")
    for binary in [BINARY, cluster.initial_binary, BINARY]:
        start_nodes = apply_fault(cluster, "kill", list(cluster.nodes))
        old_logs = read_event_logs(cluster, cluster.initial_binary)
        cluster.binaries = dict.fromkeys(cluster.nodes, binary)
        yield Fault(f"restart the grid on {binary}", has_quorum=False, duration_s=0)
        start_nodes()
        yield None
        yield from run_without_fault(f"run {binary}")
        assert_files_are_intact(cluster, old_logs)


def plan_storm_upgrade(cluster: Cluster) -> Plan:
    """Pass snapshots between the releases, over links and on disk, during a setup storm."""
    yield from start_setup_storm(cluster)
    first, second, third = cluster.planners
    for nodes, wiped in [([first, "c1", "a1"], first), ([second, "b2"], third)]:
        for node in nodes:
            yield from upgrade_node(cluster, node)
        # Both other planners run the release that `wiped` does not.
        yield from inject_fault(cluster, "wipe", [wiped], Fault("mixed", ALL_ENDPOINTS))
        yield from kill_leader(cluster)
    for binary in [BINARY, cluster.initial_binary, BINARY]:
        yield from wait_for_snapshot(cluster)
        cluster.binaries = dict.fromkeys(cluster.nodes, binary)
        fault = Fault(f"grid for {binary}", has_quorum=False, duration_s=0)
        yield from inject_fault(cluster, "kill", list(cluster.nodes), fault)
    cluster.kill_node("setup-sender", signal.SIGTERM)


def plan_backup_restore(cluster: Cluster) -> Plan:
    """Restore the previous release's backup on new planners, under relays that stay old."""
    yield from run_without_fault("old release")
    # A restore undoes the opens and closes after its backup, so there must be none.
    start_senders = apply_fault(cluster, "terminate", list(SENDERS))
    backup_file = cluster.directory / "ledger.backup"
    config = f"--config={cluster.nodes[sort_planners(cluster)[0]]['config_file']}"
    run_command(cluster.initial_binary, "planner", "backup", backup_file, config)
    start_planners = apply_fault(cluster, "wipe", cluster.planners)
    start_senders()
    run_command(BINARY, "planner", "restore", backup_file, config)
    cluster.binaries |= dict.fromkeys(cluster.planners, BINARY)
    yield Fault("restore", has_quorum=False)
    start_planners()
    yield Fault("start the restored planners", ALL_ENDPOINTS, duration_s=3)
    yield None
    yield from kill_leader(cluster)
    yield from inject_fault(cluster, "kill", ["t3"], Fault("transit", ALL_ENDPOINTS))
