"""Runs one fault plan under load, and records the ledger and the recovery from each fault."""

import itertools
import signal
import threading
import time
from dataclasses import asdict
from pathlib import Path

import flatwire
from cluster import RECOVERY_TIMEOUT_S, Cluster, wait_until_empty
from faults import PLANS, Plan
from grid import PERMANENT_FLOWS, RECEIVERS, SENDERS, create_spec
from record import get_flow_states, select_events

# Exceeds the time for which a closed flow stays booked.
HOLD_TIME_S = 10


def wait_for_recovery(cluster: Cluster) -> None:
    """Wait until flows are protected and confirmed, opens are granted, and planners are trusted."""
    start = time.monotonic()

    def list_unmet_conditions() -> list[str]:
        events = cluster.record.read_events()
        states = get_flow_states(events)
        recent = [event for event in events if event["time"] > start]
        confirmed = {
            event["message"]
            for event in recent
            if set(event.get("outcomes", [])) == {"confirmed"}
        }
        working = {
            event["flow"]
            for event in select_events(recent, "offer")
            if event["message"] in confirmed
        }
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


def record_ledger(cluster: Cluster, relay: str) -> list[str]:
    start = time.monotonic()
    flows = cluster.query_relay(relay, "flow", "list")
    if not isinstance(flows, list):
        return [f"a flow list from relay {relay}"]
    cluster.record.append_event("ledger", start=start, relay=relay, flows=flows)
    return []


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


def measure_capacity(cluster: Cluster, delay_s: float) -> int:
    """Close every flow, and return how many identical flows the grid admits after `delay_s`."""
    clients = [
        flatwire.Client(
            name, cluster.summary["endpoints"][name], timeout_s=RECOVERY_TIMEOUT_S
        )
        for name in SENDERS
    ]

    def close_flows() -> None:
        for client in clients:
            for flow in client.list_flows():
                client.close_flow(flow.name)

    with clients[0], clients[1]:
        close_flows()
        time.sleep(delay_s)
        flow_count = 0
        try:
            while True:
                clients[0].open_flow(
                    f"probe-{flow_count}",
                    **create_spec(["dual-receiver"], "control", 100, 250),
                )
                flow_count += 1
        except flatwire.RefusedError as error:
            cluster.record.append_event(
                "capacity", flow_count=flow_count, reason=str(error)
            )
        record_ledger(cluster, "a2")
        close_flows()
    return flow_count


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


def record_run(directory: Path, plan_name: str, seed: int, has_timing: bool) -> None:
    create_plan, planner_count = PLANS[plan_name]
    cluster = Cluster(directory, planner_count, seed)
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
        capacity = measure_capacity(cluster, 1) if has_timing else 0
        run_plan(cluster, create_plan(cluster))
        cluster.record.append_event("cleanup")
        # A link that a stall takes out of service lowers one measurement; a leak lowers all.
        for _ in range(3 if has_timing else 0):
            if measure_capacity(cluster, HOLD_TIME_S) >= capacity:
                break
    except (TimeoutError, flatwire.FlatwireError) as error:
        statuses = {
            relay: cluster.query_relay(relay, "status") for relay in cluster.relays
        }
        cluster.record.append_event("failure", reason=str(error), statuses=statuses)
    finally:
        stop.set()
        for poller in pollers:
            poller.join()
        cluster.stop_cluster()
