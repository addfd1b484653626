"""Runs one fault plan under load, and records the ledger and the recovery from each fault."""

import itertools
import re
import signal
import subprocess
import threading
import time
from dataclasses import asdict
from pathlib import Path
from urllib.request import urlopen

import flatwire
from cluster import BINARY, RECOVERY_TIMEOUT_S, SUPERVISOR, Cluster, wait_until_empty
from faults import Plan, apply_fault, record_ledger
from grid import PERMANENT_FLOWS, RECEIVERS, SENDERS
from plans import (
    FIRST_BOOT_PLAN,
    GATEWAY_PLANS,
    INITIAL_CLUSTER_VERSIONS,
    PLANS,
    PROXY_PLANS,
)
from proxy_faults import get_certificate_file, publish_certificate
from record import Record, get_flow_states, list_confirmed_flows, select_events


def wait_for_recovery(cluster: Cluster) -> None:
    """Wait until flows are protected and confirmed, opens are granted, and planners are trusted."""
    start = time.monotonic()

    def list_unmet_conditions() -> list[str]:
        events = cluster.record.read_events()
        states = get_flow_states(events)
        recent = [event for event in events if event["time"] > start]
        working = list_confirmed_flows(recent, start)
        conditions = [] if select_events(recent, "grant") else ["a new grant"]
        for sender, name in itertools.product(SENDERS, PERMANENT_FLOWS):
            flow = f"{sender}/{name}"
            if flow not in working:
                conditions.append(f"a confirmed message on {flow}")
            if name != "unprotected" and states.get(flow) != "protected":
                conditions.append(f"protection of {flow}")
        if conditions:
            return conditions
        status = cluster.query_relay("a2", "status")
        is_trusted = status and all(
            (planner["status"] or {}).get("is_trusted")
            for planner in status["planners"]
        )
        return [] if is_trusted else ["every planner trusted"]

    wait_until_empty(list_unmet_conditions)
    cluster.record.append_event("recovery", start=start)


def poll_ledger(cluster: Cluster, relays: list[str], stop: threading.Event) -> None:
    for relay in itertools.cycle(relays):
        if stop.wait(0.2):
            return
        record_ledger(cluster, relay)


def record_stalls(cluster: Cluster, stop: threading.Event) -> None:
    """Record late wake-ups. They help to explain a timing violation, and excuse none."""
    start = time.monotonic()
    while not stop.wait(0.02):
        if (delay_s := time.monotonic() - start - 0.02) > 0.03:
            cluster.record.append_event("stall", delay_s=delay_s)
        start = time.monotonic()


def record_reservations(cluster: Cluster, url: str) -> dict[str, float]:
    """Record and return the console's reservation metrics, by series."""
    with urlopen(f"{url}/metrics") as response:
        series = re.findall(
            r"^flatwire_link_reserved_(\S+) (\S+)",
            response.read().decode(),
            re.MULTILINE,
        )
    values = {name: float(value) for name, value in series}
    if values:
        cluster.record.append_event(
            "reservations",
            nonzero={name: value for name, value in values.items() if value},
        )
    return values


def close_all_flows(cluster: Cluster) -> None:
    """Close every flow, and record the reservations until none is left or the timeout expires."""
    command = [
        *SUPERVISOR,
        cluster.binaries["c1"],
        "console",
        "--listen=127.0.0.1:0",
        "--max-rate-kbps=1000",
        "--relay",
        cluster.nodes["c1"]["socket"],
    ]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as console:
        try:
            url = next(
                match[0]
                for line in console.stdout or []
                if (match := re.search(r"http://127\.0\.0\.1:\d+", line))
            )
            wait_until_empty(
                lambda: (
                    []
                    if any(record_reservations(cluster, url).values())
                    else ["a reservation of the open flows"]
                )
            )
            cluster.record.append_event("cleanup")
            for name in SENDERS:
                cluster.run_flow_tool(name, "close", "")
            for _ in range(RECOVERY_TIMEOUT_S):
                time.sleep(1)
                if set(record_reservations(cluster, url).values()) == {0}:
                    return
        finally:
            console.kill()


def record_relay_flows(cluster: Cluster) -> None:
    """Record the flows that the relays hold, until none is left or the timeout expires."""
    for _ in range(RECOVERY_TIMEOUT_S):
        counts = {
            f"{relay} {key}": count
            for relay in cluster.relays
            if (status := cluster.query_relay(relay, "status"))
            for key in ["ingress_flow_count", "egress_flow_count"]
            if (count := status["relay"]["edge"][key])
        }
        cluster.record.append_event("relay_flows", nonzero=counts)
        if not counts:
            return
        time.sleep(1)


def record_capacity(cluster: Cluster) -> None:
    """Record how many identical flows the empty grid admits, then close them.

    Unlike the metrics, this also shows capacity that only the leader's route search holds.
    """
    capacity = cluster.run_flow_tool("dual-sender", "fill")
    cluster.record.append_event(
        "capacity",
        **capacity,
        binary=cluster.binaries["a1"],
        has_certificate=get_certificate_file(cluster).exists(),
    )
    record_ledger(cluster, "a2")
    cluster.run_flow_tool("dual-sender", "close", "probe-")


def record_reference_capacity(directory: Path, plan_name: str, seed: int) -> None:
    """Record what a new grid of this release admits, with the certificate that `plan_name` publishes."""
    (directory / "reference").mkdir()
    cluster = Cluster(
        directory / "reference",
        PLANS[plan_name][1],
        seed,
        BINARY,
        plan_name in GATEWAY_PLANS,
    )
    try:
        if plan_name in PROXY_PLANS:
            publish_certificate(cluster)
        record_capacity(cluster)
    finally:
        cluster.stop_cluster()
    [capacity] = select_events(cluster.record.read_events(), "capacity")
    Record(directory).append_event(**capacity)


def run_plan(cluster: Cluster, plan: Plan) -> None:
    for name in [*RECEIVERS, *SENDERS]:
        cluster.start_node(name)
    wait_for_recovery(cluster)
    start = time.monotonic()
    for fault in plan:
        if fault:
            applied = time.monotonic()
            time.sleep(fault.duration_s)
            cluster.record.append_event(
                "fault", start=start, applied=applied, **asdict(fault)
            )
        else:
            wait_for_recovery(cluster)
            time.sleep(0.3)
        start = time.monotonic()
    for name in [*SENDERS, *RECEIVERS]:
        cluster.kill_node(name, signal.SIGTERM)
    wait_until_empty(lambda: record_ledger(cluster, "a2"))


def record_run(directory: Path, plan_name: str, seed: int, initial_binary: str) -> None:
    create_plan, planner_count = PLANS[plan_name]
    cluster = Cluster(
        directory,
        planner_count,
        seed,
        initial_binary,
        plan_name in GATEWAY_PLANS,
        INITIAL_CLUSTER_VERSIONS.get(plan_name),
    )
    cluster.record.append_event("clock", unix_time=time.time())
    stop = threading.Event()
    pollers = [
        threading.Thread(
            target=poll_ledger, args=(cluster, cluster.relays[index::2], stop)
        )
        for index in range(2)
    ]
    pollers.append(threading.Thread(target=record_stalls, args=(cluster, stop)))
    for poller in pollers:
        poller.start()
    try:
        record_capacity(cluster)
        if plan_name != FIRST_BOOT_PLAN:
            # The lab denies real-time priority, which a restarted relay takes. A mix starves the others.
            apply_fault(cluster, "terminate", cluster.relays)()
        run_plan(cluster, create_plan(cluster))
        close_all_flows(cluster)
        record_relay_flows(cluster)
        record_capacity(cluster)
    except (AssertionError, TimeoutError, flatwire.FlatwireError) as error:
        statuses = {
            relay: cluster.query_relay(relay, "status") for relay in cluster.relays
        }
        cluster.record.append_event("failure", reason=str(error), statuses=statuses)
    finally:
        stop.set()
        for poller in pollers:
            poller.join()
        cluster.stop_cluster()
