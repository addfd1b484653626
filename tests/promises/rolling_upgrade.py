"""Upgrades a running grid of the previous release as docs/operations.md describes, and checks the effects."""

import json
import shutil
import signal
import time
from collections.abc import Iterator
from itertools import pairwise, product
from pathlib import Path

from check_messages import TOLERANCE_S
from cluster import BINARY, Cluster, run_command, wait_until_empty
from faults import ALL_ENDPOINTS, Fault, Plan, apply_fault
from gateways import Gateways
from grid import GATEWAY_HOMES, HOMES, RECEIVERS, SENDERS
from proxy_faults import start_proxies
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
# The longest time in which no probe is admitted. Without an election, requests wait only until
# the neighbors of a stopped relay have noticed that, which takes 100 ms, and are then repeated.
MAX_PROBE_GAP_S = 0.3
MAX_ELECTION_GAP_S = 0.6
# An open that starts or ends at a restarted relay waits until that has registered with the leader.
MAX_HOME_START_S = 1
# A relay reports a gateway for 3 s after its last poll, and a relay's restart takes 2 s of those.
GATEWAY_EXPIRY_S = 1
ADMISSION_PROBE = "admission-probe"
# A sender's and a receiver's second home. Each has a proxy, which changes its release after all relays.
PROXIED_RELAYS = ["a2", "b2"]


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
        record_term(cluster)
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
            record_term(cluster)
            yield from replace_proxies(cluster, binary)
            return
    raise AssertionError(f"the plan omits nodes: {cluster.binaries}")


def replace_proxies(cluster: Cluster, binary: str) -> Plan:
    for relay in PROXIED_RELAYS:
        command = cluster.commands[f"proxy-{relay}"]
        command[command.index("proxy") - 1] = binary
        apply_fault(cluster, "terminate", [f"proxy-{relay}"])()
        yield Fault(f"restart the proxy of {relay}", ALL_ENDPOINTS, duration_s=0.5)
        yield None


def remove_proxies(cluster: Cluster, relay_sockets: dict[str, list[str]]) -> Plan:
    """Their frames would limit the grid's capacity, which is compared with that of a new grid with their certificate."""
    start_clients = apply_fault(cluster, "terminate", [*SENDERS, *RECEIVERS])
    for relay in PROXIED_RELAYS:
        cluster.kill_node(f"proxy-{relay}", signal.SIGTERM)
    cluster.summary["endpoints"] = relay_sockets
    (cluster.directory / "cluster.json").write_text(json.dumps(cluster.summary))
    start_clients()
    yield Fault("remove the proxies", duration_s=0)
    yield None


def restart_active_gateways(gateways: Gateways) -> Plan:
    """Move the role of both pairs to the standby, and back."""
    for _ in range(2):
        hosts = gateways.list_active_hosts()
        assert len(hosts) == len(GATEWAY_HOMES), hosts
        gateways.restart_gateways(hosts)
        yield Fault("restart the active gateways", ALL_ENDPOINTS, duration_s=0.5)


def record_term(cluster: Cluster) -> None:
    statuses = (
        planner["status"] for planner in cluster.query_relay("a2", "status")["planners"]
    )
    terms = [status["version"]["term"] for status in statuses if status]
    cluster.record.append_event("term", term=max(terms))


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
    release = run_command(cluster.initial_binary, "--version").split()[1]
    expected = [
        f'relay "c2" runs {release}',
        f'planner "c3" runs {release}',
        '"west-gateway" runs an earlier',
    ]
    assert all(part in message for part in [*expected, "3 nodes"]), message
    restart_nodes(BINARY)


def raise_cluster_version(
    cluster: Cluster, gateways: Gateways, initial_version: int
) -> Plan:
    assert_finalization_is_refused(cluster, gateways)
    record_term(cluster)
    time.sleep(GATEWAY_EXPIRY_S)
    assert list_outdated_links(cluster, LATEST_CLUSTER_VERSION), (
        "no link has the previous protocol"
    )
    assert read_ledger_format(cluster) == initial_version + 7, (
        "the ledger has left the previous format"
    )
    finalize_upgrade(cluster)
    wait_until_empty(lambda: list_outdated_links(cluster, LATEST_CLUSTER_VERSION))
    assert read_ledger_format(cluster) == LATEST_CLUSTER_VERSION + 7, (
        "the ledger has kept the previous format"
    )
    yield Fault("finalize", ALL_ENDPOINTS, duration_s=0.5)


def plan_rolling_upgrade(cluster: Cluster) -> Plan:
    """Upgrade, go back, upgrade again and finalize. Each release publishes versions that the other replays."""
    relay_sockets = cluster.summary["endpoints"]
    start_proxies(cluster, PROXIED_RELAYS)
    shutil.copy(
        cluster.directory / "deployment" / "network.toml",
        cluster.summary["network_file"],
    )
    yield Fault("start the proxies", duration_s=0)
    yield None
    initial_version = cluster.query_relay("c1", "status")["cluster_version"]
    probe_script = Path(__file__).with_name("admission_probe.py")
    cluster.commands[ADMISSION_PROBE] = [
        *cluster.get_python_command(),
        str(probe_script),
        str(cluster.directory),
    ]
    cluster.start_node(ADMISSION_PROBE)
    schedule_command = ["schedule", "--csv", f"--relay={cluster.nodes['c1']['socket']}"]
    schedules = run_command(cluster.initial_binary, *schedule_command)
    gateways, start = Gateways(cluster), time.monotonic()
    yield from drain_relay(cluster, "c3")
    old_logs = read_event_logs(cluster, cluster.initial_binary)
    yield from replace_release(cluster, gateways, BINARY)
    yield from restart_active_gateways(gateways)
    yield from drain_relay(cluster, "c3", "--undo")
    yield from replace_release(cluster, gateways, cluster.initial_binary)
    yield from replace_release(cluster, gateways, BINARY)
    if initial_version < LATEST_CLUSTER_VERSION:
        yield from raise_cluster_version(cluster, gateways, initial_version)
    yield from restart_active_gateways(gateways)
    yield from drain_relay(cluster, "c3")
    record_term(cluster)
    yield from kill_leader(cluster)
    record_term(cluster)
    yield from drain_relay(cluster, "c3", "--undo")
    cluster.record.append_event("rolling_upgrade", start=start)
    cluster.kill_node(ADMISSION_PROBE, signal.SIGTERM)
    gateways.close()
    yield from remove_proxies(cluster, relay_sockets)
    assert run_command(BINARY, *schedule_command) == schedules
    assert_files_are_intact(cluster, old_logs)


def check_admission_gaps(events: list[Event]) -> Iterator[str]:
    """Throughout the upgrade, the senders' own requests are answered."""
    stalls, upgrades = Stalls(events), select_events(events, "rolling_upgrade")
    for upgrade, (kinds, limit_s) in product(upgrades, MAX_ANSWER_GAPS_S.items()):
        start, end = upgrade["start"], upgrade["time"]
        times = (event["time"] for event in events if event["kind"] in kinds)
        inner_times = sorted(time for time in times if start < time < end)
        for earlier, later in pairwise([start, *inner_times, end]):
            if later - earlier - stalls.sum_stalled_time(earlier, later) > limit_s:
                yield f"no answer of {kinds} from {earlier:.3f} to {later:.3f}"


def check_admission_pauses(events: list[Event]) -> Iterator[str]:
    """The leader keeps deciding the opens of admission_probe.py, except during an election."""
    stalls, terms = Stalls(events), select_events(events, "term")
    elections = [
        (before["time"], after["time"])
        for before, after in pairwise(terms)
        if before["term"] != after["term"]
    ]
    home_starts = [
        (event["time"], event["time"] + MAX_HOME_START_S)
        for event in select_events(events, "action")
        if event["action"] == "start"
        and event["node"] in HOMES["dual-sender"] + HOMES["dual-receiver"]
    ]
    decisions = select_events(events, "probe_grant") + [
        event
        for event in select_events(events, "probe_failure")
        if "unreserved capacity" in event["reason"]
    ]
    upgrades = select_events(events, "rolling_upgrade")
    for upgrade, scope in product(upgrades, ["local", "remote"]):
        start, end = upgrade["start"], upgrade["time"]
        times = (event["time"] for event in decisions if event["scope"] == scope)
        inner_times = sorted(time for time in times if start < time < end)
        longer_limits = [(MAX_ELECTION_GAP_S, elections)]
        longer_limits += [(MAX_HOME_START_S, home_starts)] * (scope == "remote")
        for earlier, later in pairwise([start, *inner_times, end]):
            limit_s = max(
                (
                    limit_s
                    for limit_s, periods in longer_limits
                    for first, last in periods
                    if first < later and earlier < last
                ),
                default=MAX_PROBE_GAP_S,
            )
            if later - earlier - stalls.sum_stalled_time(earlier, later) > limit_s:
                yield f"no {scope} probe was decided from {earlier:.3f} to {later:.3f}, with {limit_s=}"


def check_gateway_trips(events: list[Event]) -> Iterator[str]:
    """Each trip arrives once and in order. Only a takeover from or by the previous release loses any."""
    restarts = [
        event["time"]
        for event in select_events(events, "gateway_restart")
        if event["change"] == "takeover"
    ]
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
