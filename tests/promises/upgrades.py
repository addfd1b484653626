"""Plans that stop a grid of the previous release, and start it on this one with its stored data."""

import json
import random
import signal
import threading
import time
from collections.abc import Callable
from itertools import product
from pathlib import Path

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
from grid import EDGE_RELAYS, SENDERS, STEADY_SENDERS
from ledger_faults import start_setup_storm
from record import Event
from route_faults import list_permanent_flows
from versions import Version, publish_version

LATEST_CLUSTER_VERSION = 5
# The rows of each relay and stream.
EventLogs = dict[tuple[str, str], list[Event]]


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
        # A column that this release adds must be empty in every old row.
        new_columns = dict.fromkeys(rows[0]) if rows else {}
        expected = [new_columns | row for row in expected]
        assert rows[: len(expected)] == expected, (
            f"event log {key} does not begin with its {len(expected)} old rows"
        )


def list_edit_options(cluster: Cluster) -> list[str]:
    return [
        f"--network-file={cluster.summary['network_file']}",
        f"--authority-key={cluster.summary['authority_key_file']}",
        f"--relay={cluster.nodes['c1']['socket']}",
    ]


def drain_relay(cluster: Cluster, *arguments: str) -> Plan:
    """Publish a network version, and wait until every relay runs it."""
    run_command(
        cluster.binaries["c1"], "drain", *arguments, *list_edit_options(cluster)
    )
    yield from run_without_fault(f"drain {arguments}", 0.5)


def wait_for_mismatch(cluster: Cluster, relay: str, resource: str) -> None:
    def list_missing_faults() -> list[str]:
        status = cluster.query_relay(relay, "status")
        is_named = status and any(
            fault["resource"] == resource and "release mismatch" in fault["cause"]
            for fault in status["relay"]["faults"]
        )
        return [] if is_named else [f"a release mismatch of {resource} at {relay}"]

    wait_until_empty(list_missing_faults)


def stop_grid(cluster: Cluster) -> Callable[[], None]:
    """Stop all nodes and clients, and return the function that starts them with `cluster.binaries`."""
    start_clients = apply_fault(cluster, "terminate", cluster.list_running_clients())
    start_nodes = apply_fault(cluster, "terminate", list(cluster.nodes))

    def start_grid() -> None:
        start_nodes()
        start_clients()

    return start_grid


def finalize_upgrade(cluster: Cluster, *arguments: str) -> None:
    run_command(BINARY, "upgrade", "finalize", *arguments, *list_edit_options(cluster))


def upgrade_grid(cluster: Cluster) -> Plan:
    """Stop all nodes, start them on this release, and finalize the upgrade."""
    start_nodes = stop_grid(cluster)
    old_logs = read_event_logs(cluster, cluster.initial_binary)
    cluster.binaries = dict.fromkeys(cluster.nodes, BINARY)
    yield Fault("stop the grid", has_quorum=False, duration_s=0)
    start_nodes()
    yield Fault("start the grid", has_quorum=False, duration_s=0)
    yield None
    finalize_upgrade(cluster)
    yield from run_without_fault("new release")
    assert_files_are_intact(cluster, old_logs)


def kill_leader(cluster: Cluster) -> Plan:
    fault = Fault("leader", ALL_ENDPOINTS)
    yield from inject_fault(cluster, "kill", sort_planners(cluster)[:1], fault)


def plan_upgrade(cluster: Cluster) -> Plan:
    """Upgrade a grid that has published a version, and publish the next one afterwards."""
    yield from drain_relay(cluster, "t3")
    yield from upgrade_grid(cluster)
    yield from drain_relay(cluster, "t3", "--undo")
    yield from kill_leader(cluster)


def plan_upgrade_after_storm(cluster: Cluster) -> Plan:
    """Upgrade ledgers that have a snapshot and a cut log, and copy one to an empty disk."""
    yield from start_setup_storm(cluster)
    yield from upgrade_grid(cluster)
    # A client repeats its closes at the other home. one-shot-sender holds the `Flow` that it closes,
    # and setup-sender does not.
    for relay in ["a1", "a2"] * 2:
        fault = Fault("home of a client", DUAL_HOMED, duration_s=0.7)
        yield from inject_fault(cluster, "pause", [relay], fault)
    cluster.kill_node("setup-sender", signal.SIGTERM)
    cluster.start_node("one-shot-sender")
    yield from run_without_fault("one-shot flows")
    for relay in ["a1", "a2"] * 4:
        fault = Fault("home of a client", DUAL_HOMED, duration_s=0.7)
        yield from inject_fault(cluster, "pause", [relay], fault)
    cluster.kill_node("one-shot-sender", signal.SIGTERM)
    fault = Fault("follower", ALL_ENDPOINTS)
    yield from inject_fault(cluster, "wipe", sort_planners(cluster)[-1:], fault)
    yield from kill_leader(cluster)


def plan_backup_restore(cluster: Cluster) -> Plan:
    """Restore the previous release's backup, with all nodes on this release."""
    yield from run_without_fault("old release")
    # A restore undoes the opens and closes after its backup, so there must be none.
    start_senders = apply_fault(cluster, "terminate", list(SENDERS))
    backup_file = cluster.directory / "ledger.backup"
    config = f"--config={cluster.nodes[sort_planners(cluster)[0]]['config_file']}"
    run_command(cluster.initial_binary, "planner", "backup", backup_file, config)
    start_planners = apply_fault(cluster, "wipe", cluster.planners)
    start_receivers = apply_fault(cluster, "terminate", cluster.list_running_clients())
    start_relays = apply_fault(cluster, "terminate", cluster.relays)
    cluster.binaries = dict.fromkeys(cluster.nodes, BINARY)
    run_command(BINARY, "planner", "restore", backup_file, config)
    yield Fault("restore", has_quorum=False, duration_s=0)
    for start_nodes in [start_relays, start_planners, start_receivers, start_senders]:
        start_nodes()
    yield None
    yield from kill_leader(cluster)
    yield from inject_fault(cluster, "kill", ["t3"], Fault("transit", ALL_ENDPOINTS))


def finalize_without_nodes(cluster: Cluster, old_network: bytes) -> Plan:
    """Finalize while t3 is stopped. It and a planner then return on the previous release, with its network file."""
    run_command(BINARY, "upgrade", "plan", f"--relay={cluster.nodes['c1']['socket']}")
    start_relay = apply_fault(cluster, "terminate", ["t3"])
    finalize_upgrade(cluster, "--force")
    start_planner = apply_fault(cluster, "wipe", ["planner-c2"])
    network_file = Path(cluster.summary["network_file"])
    finalized_network = network_file.read_bytes()
    network_file.write_bytes(old_network)
    stale_nodes = ["t3", "planner-c2"]
    cluster.binaries |= dict.fromkeys(stale_nodes, cluster.initial_binary)
    start_relay()
    start_planner()
    wait_for_mismatch(cluster, "a1", "handshake with t3")
    wait_for_mismatch(cluster, "c2", "planner socket")
    cluster.binaries |= dict.fromkeys(stale_nodes, BINARY)
    apply_fault(cluster, "terminate", stale_nodes)()
    run_command(BINARY, "upgrade", "plan", f"--relay={cluster.nodes['c1']['socket']}")
    assert (
        cluster.query_relay("t3", "status")["cluster_version"] == LATEST_CLUSTER_VERSION
    )
    network_file.write_bytes(finalized_network)
    yield Fault("finalize without nodes", duration_s=0)


def plan_downgrade(cluster: Cluster) -> Plan:
    """Upgrade, finalize, publish a version, and return to the previous release as docs/operations.md describes."""
    # A restore undoes the opens and closes after its backup, so there must be none.
    start_senders = apply_fault(cluster, "terminate", list(SENDERS))
    for name in STEADY_SENDERS:
        cluster.start_node(name)
    backup_file = cluster.directory / "ledger.backup"
    config = f"--config={cluster.nodes['planner-c1']['config_file']}"
    run_command(cluster.initial_binary, "planner", "backup", backup_file, config)
    network_file = Path(cluster.summary["network_file"])
    old_network = network_file.read_bytes()
    cluster.binaries = dict.fromkeys(cluster.nodes, BINARY)
    stop_grid(cluster)()
    yield Fault("upgrade", duration_s=0)
    list_permanent_flows(cluster)
    yield from finalize_without_nodes(cluster, old_network)
    publish_version(cluster, Version(max_message_bytes=16000), may_be_refused=True)
    yield Fault("new release", duration_s=3)
    start_nodes = stop_grid(cluster)
    cluster.binaries = dict.fromkeys(cluster.nodes, cluster.initial_binary)
    network_file.write_bytes(old_network)
    for node, name in product(cluster.nodes, ["network.toml", "ledger.redb"]):
        (cluster.get_state_directory(node) / name).unlink(missing_ok=True)
    run_command(cluster.initial_binary, "planner", "restore", backup_file, config)
    start_nodes()
    yield Fault("downgrade", duration_s=3)
    for name in STEADY_SENDERS:
        cluster.kill_node(name, signal.SIGTERM)
    start_senders()
    yield None
    yield from kill_leader(cluster)


def finalize_during_faults(cluster: Cluster, rng: random.Random) -> Plan:
    """Repeat `upgrade finalize` until it succeeds. The leader and a relay fail during the first attempt."""

    def list_failures() -> list[str]:
        try:
            finalize_upgrade(cluster, "--force")
        except AssertionError as error:
            cluster.record.append_event("finalize_failure", reason=str(error))
            return [str(error)]
        return []

    leader, relay = sort_planners(cluster)[0], rng.choice([*EDGE_RELAYS, "t3"])
    methods = rng.choice(["kill", "pause"]), rng.choice(["kill", "pause", "wipe"])
    command = threading.Thread(target=wait_until_empty, args=[list_failures])
    command.start()
    time.sleep(rng.uniform(0, 0.3))
    undo_faults = [
        apply_fault(cluster, method, [node])
        for method, node in zip(methods, [leader, relay])
    ]
    yield Fault(f"finalize, {methods} of {leader} and {relay}", DUAL_HOMED)
    for undo_fault in undo_faults:
        undo_fault()
    command.join()
    yield None
    versions = {
        relay: cluster.query_relay(relay, "status")["cluster_version"]
        for relay in cluster.relays
    }
    assert set(versions.values()) == {LATEST_CLUSTER_VERSION}, versions


def plan_mixed_releases(cluster: Cluster) -> Plan:
    """Fail nodes of a grid that runs both releases. A restart changes a node's release."""
    rng, releases = random.Random(cluster.seed), {BINARY, cluster.initial_binary}
    cluster.start_node("one-shot-sender")

    def replace_release(node: str, method: str) -> Plan:
        [cluster.binaries[node]] = releases - {cluster.binaries[node]}
        fault = Fault("other release", DUAL_HOMED, duration_s=rng.uniform(0.3, 1))
        yield from inject_fault(cluster, method, [node], fault)

    for node in rng.sample(list(cluster.nodes), 7):
        yield from replace_release(node, "kill")
    for _ in range(5):
        yield from replace_release(
            sort_planners(cluster)[0], rng.choice(["kill", "wipe"])
        )
        yield from replace_release(
            rng.choice(cluster.relays), rng.choice(["kill", "wipe"])
        )
        method = rng.choice(["pause", "partition", "drop-input"])
        yield from inject_fault(
            cluster, method, [rng.choice(cluster.relays)], Fault("mixed", DUAL_HOMED)
        )
    for node in [name for name, binary in cluster.binaries.items() if binary != BINARY]:
        yield from replace_release(node, "kill")
    yield from finalize_during_faults(cluster, rng)
    yield from kill_leader(cluster)
    cluster.kill_node("one-shot-sender", signal.SIGTERM)
