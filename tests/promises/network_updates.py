"""Plans that publish network versions: longer Raft timers, and a restore of an earlier version's ledger."""

import itertools
import signal
import time
from functools import partial

import flatwire
from cluster import BINARY, RECOVERY_TIMEOUT_S, Cluster, run_command
from faults import (
    ALL_ENDPOINTS,
    Fault,
    Plan,
    apply_fault,
    assert_refused,
    run_without_fault,
    sort_planners,
)
from grid import SENDERS, create_spec
from versions import Version, publish_version


def plan_slower_networks(cluster: Cluster) -> Plan:
    """Raise the declared latency between planners in a setup storm, and fail the leader meanwhile."""
    # A version that slows a flow's route is refused, so no route may cross a control center.
    start_senders = apply_fault(cluster, "terminate", list(SENDERS))
    publish_version(cluster, Version(center_transit=False))
    start_senders()
    yield None
    cluster.start_node("setup-sender")
    yield from run_without_fault("setup storm")
    for latency_ms, method, leader_count in [
        (35, "kill", 0),
        (50, "kill", 1),
        (70, "pause", 1),
        (100, "wipe", 1),
    ]:
        leaders = sort_planners(cluster)[:leader_count]
        publish_version(
            cluster, Version(center_transit=False, center_latency_ms=latency_ms)
        )
        undo_fault = apply_fault(cluster, method, leaders)
        yield Fault(
            f"publish {latency_ms=} and {method} {leaders}", ALL_ENDPOINTS, duration_s=3
        )
        undo_fault()
        yield None
    cluster.kill_node("setup-sender", signal.SIGTERM)


def open_probes(client: flatwire.Client) -> int:
    """Fill the links with flows of the class that a restore closes first, and return their count."""
    spec = create_spec(["dual-receiver"], "other", 100, 250)
    for flow_count in itertools.count():
        try:
            client.open_flow(f"probe-{flow_count}", **spec)
        except flatwire.RefusedError:
            break
    return flow_count


def close_probes(client: flatwire.Client) -> None:
    for flow in client.list_flows():
        if flow.name.startswith("probe-"):
            client.close_flow(flow.name)


def plan_late_restores(cluster: Cluster) -> Plan:
    """Back up full links, publish half the cells and a stricter policy, and restore the backup."""
    large_spec = create_spec(["single-receiver"], "other", 2500, 3000, "none", 1)
    sockets = cluster.summary["endpoints"]["dual-sender"]
    config = f"--config={cluster.nodes['planner-c1']['config_file']}"
    cluster.remove_rate_limits()
    for index, stopped_relays in enumerate([[], ["c1"]]):
        # A restore undoes the opens and closes after its backup, so the senders must make none.
        start_senders = apply_fault(cluster, "terminate", list(SENDERS))
        backup_file = cluster.directory / f"ledger-{index}.backup"
        with flatwire.Client(
            "dual-sender", sockets, timeout_s=RECOVERY_TIMEOUT_S
        ) as client:
            start = time.monotonic()
            publish_version(cluster, Version(data_cell_count=2))
            client.open_flow("probe-large", **large_spec)
            large_count = open_probes(client)
            run_command(BINARY, "planner", "backup", backup_file, config)
            close_probes(client)
            # Closed flows stay booked for their hold time, which refuses the version meanwhile.
            publish_version(cluster, Version(max_message_bytes=2500), True)
            cluster.record.append_event("enlargement", start=start, cell_count=2)
            start_planners = apply_fault(cluster, "wipe", cluster.planners)
            start_relays = apply_fault(cluster, "kill", stopped_relays)
            run_command(BINARY, "planner", "restore", backup_file, config)
            yield Fault(f"restore without {stopped_relays}", [], False, 0)
            start_relays()
            start_planners()
            assert_refused(
                partial(client.open_flow, "probe-large", **large_spec), "policy"
            )
            flow_count = open_probes(client)
            assert flow_count < 0.75 * large_count, (
                f"{flow_count} flows fit after the restore, and {large_count} before it"
            )
            yield Fault("restored ledger on full links", duration_s=1)
            close_probes(client)
        start_senders()
        yield None
        yield from run_without_fault("restored ledger", 1)
