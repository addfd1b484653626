"""Upgrades a running grid of the previous release as docs/operations.md describes, and checks the effects."""

import json
import time
from collections.abc import Iterator
from itertools import pairwise, product

from check_messages import TOLERANCE_S
from cluster import BINARY, Cluster, run_command, wait_until_empty
from faults import ALL_ENDPOINTS, Fault, Plan, apply_fault
from gateways import Gateways
from record import Event, select_events
from stalls import Stalls
from upgrades import (
    LATEST_CLUSTER_VERSION,
    assert_files_are_intact,
    drain_relay,
    finalize_upgrade,
    kill_leader,
    read_event_logs,
)

# A standby takes over after 120 ms, and then attaches to the flows.
MAX_TAKEOVER_S = 1
# The longest time without each kind of answer. A list or refusal also needs a commit, so only an
# election delays all four. The senders' opens may all be waiting for a relay that has just stopped.
MAX_ANSWER_GAPS_S = {("grant", "close", "refusal", "ledger"): 1, ("grant", "close"): 3}
# A relay reports a gateway for 3 s after its last poll, and a relay's restart takes 2 s of those.
GATEWAY_EXPIRY_S = 1


def query_plan(cluster: Cluster, *arguments: str) -> Event:
    socket = cluster.nodes["c1"]["socket"]
    command = [BINARY, "upgrade", "plan", "--json", "--wait-s=30", f"--relay={socket}"]
    plan = json.loads(run_command(*command, *arguments))
    assert not plan["out_of_service"], plan
    return plan


def replace_release(cluster: Cluster, gateways: Gateways, binary: str) -> Plan:
    """Restart the first batch on `binary`, and plan again, until none is left."""
    arguments = ["--revert"] * (binary != BINARY)
    batches = query_plan(cluster, *arguments)["batches"]
    while batches:
        batch = batches[0]
        nodes = batch["relays"] + [f"planner-{name}" for name in batch["planners"]]
        assert all(cluster.binaries[node] != binary for node in nodes), batches
        cluster.binaries |= dict.fromkeys(nodes, binary)
        start_nodes = apply_fault(cluster, "terminate", nodes)
        cluster.record.append_event("batch", **batch)
        unaffected = sorted(set(ALL_ENDPOINTS) - set(batch["interrupted_endpoints"]))
        yield Fault(f"restart {' '.join(nodes)}", unaffected, duration_s=0.5)
        start = time.monotonic()
        start_nodes()
        batches = query_plan(cluster, *arguments)["batches"]
        cluster.record.append_event("recovery", start=start)
        # A takeover is fastest while both homes run.
        gateways.restart_gateways(batch["relays"])
        # Messages that are in flight belong to this batch's time.
        time.sleep(0.5)
        yield Fault("end of the batch", duration_s=0)
        if set(cluster.binaries.values()) == {binary}:
            assert not batches, batches
            return
    raise AssertionError(f"the plan omits nodes: {cluster.binaries}")


def list_outdated_links(cluster: Cluster, cluster_version: int) -> list[str]:
    return [
        f"cluster version {cluster_version} on {relay}>{link['neighbor']}"
        for relay in cluster.relays
        for link in cluster.query_relay(relay, "status")["relay"]["links"]
        if link["handshake"]["cluster_version"] != cluster_version
    ]


def read_ledger_format(cluster: Cluster) -> int:
    backup_file = cluster.directory / f"{time.monotonic_ns()}.backup"
    config = f"--config={cluster.nodes['planner-c1']['config_file']}"
    run_command(BINARY, "planner", "backup", backup_file, config)
    content = backup_file.read_bytes().removeprefix(b"flatwire ledger backup\n")
    return int.from_bytes(content[:4])


def assert_finalization_is_refused(cluster: Cluster, gateways: Gateways) -> None:
    """Return a relay, a planner and a gateway to the previous release for one attempt."""
    nodes = ["c2", "planner-c3"]

    def restart_nodes(binary: str) -> None:
        cluster.binaries |= dict.fromkeys([*nodes, "g1"], binary)
        gateways.restart_gateways(["g1"])
        for node in nodes:
            apply_fault(cluster, "terminate", [node])()
            query_plan(cluster)

    restart_nodes(cluster.initial_binary)
    message = "the upgrade was finalized"
    try:
        finalize_upgrade(cluster, "--force")
    except AssertionError as error:
        message = str(error)
    expected = [
        'relay "c2" runs 0.11.0',
        'planner "c3" runs 0.11.0',
        '"west-gateway" runs an earlier',
    ]
    assert all(part in message for part in [*expected, "3 nodes"]), message
    restart_nodes(BINARY)


def plan_rolling_upgrade(cluster: Cluster) -> Plan:
    """Upgrade, go back, upgrade again and finalize. Each release publishes versions that the other replays."""
    schedule_command = ["schedule", "--csv", f"--relay={cluster.nodes['c1']['socket']}"]
    schedules = run_command(cluster.initial_binary, *schedule_command)
    gateways, start = Gateways(cluster), time.monotonic()
    yield from drain_relay(cluster, "c3")
    old_logs = read_event_logs(cluster, cluster.initial_binary)
    yield from replace_release(cluster, gateways, BINARY)
    yield from drain_relay(cluster, "c3", "--undo")
    yield from replace_release(cluster, gateways, cluster.initial_binary)
    yield from replace_release(cluster, gateways, BINARY)
    assert_finalization_is_refused(cluster, gateways)
    time.sleep(GATEWAY_EXPIRY_S)
    assert list_outdated_links(cluster, LATEST_CLUSTER_VERSION), (
        "no link has the previous protocol"
    )
    assert read_ledger_format(cluster) == 9, "the ledger has left the previous format"
    finalize_upgrade(cluster)
    wait_until_empty(lambda: list_outdated_links(cluster, LATEST_CLUSTER_VERSION))
    assert read_ledger_format(cluster) == 10, "the ledger has kept the previous format"
    yield Fault("finalize", ALL_ENDPOINTS, duration_s=0.5)
    yield from drain_relay(cluster, "c3")
    yield from kill_leader(cluster)
    yield from drain_relay(cluster, "c3", "--undo")
    cluster.record.append_event("rolling_upgrade", start=start)
    gateways.close()
    assert run_command(BINARY, *schedule_command) == schedules
    assert_files_are_intact(cluster, old_logs)


def check_admission_gaps(events: list[Event]) -> Iterator[str]:
    """Throughout the upgrade, admission pauses for no longer than an election."""
    stalls, upgrades = Stalls(events), select_events(events, "rolling_upgrade")
    for upgrade, (kinds, limit_s) in product(upgrades, MAX_ANSWER_GAPS_S.items()):
        start, end = upgrade["start"], upgrade["time"]
        times = (event["time"] for event in events if event["kind"] in kinds)
        inner_times = sorted(time for time in times if start < time < end)
        for earlier, later in pairwise([start, *inner_times, end]):
            if later - earlier - stalls.sum_stalled_time(earlier, later) > limit_s:
                yield f"no answer of {kinds} from {earlier:.3f} to {later:.3f}"


def check_gateway_trips(events: list[Event]) -> Iterator[str]:
    """Each trip arrives once and in order. Only the takeover after a gateway's own restart loses any."""
    restarts = [event["time"] for event in select_events(events, "gateway_restart")]
    for trips in select_events(events, "gateway_trips"):
        for earlier, later in pairwise(trips["received_indices"]):
            if earlier >= later:
                yield f"trip {later} arrived after trip {earlier}"
        received = set(trips["received_indices"])
        for index, sent in enumerate(trips["send_times"]):
            is_excused = sent < trips["start"] or any(
                -TOLERANCE_S < sent - restart < MAX_TAKEOVER_S for restart in restarts
            )
            if index not in received and not is_excused:
                yield f"trip {index}, which was sent at {sent:.3f}, is lost"
