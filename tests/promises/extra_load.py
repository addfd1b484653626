"""One process of `EXTRA_SENDERS`. Usage: extra_load.py DIRECTORY NAME SESSION SEED"""

import itertools
import random
import sys
import threading
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import flatwire
from endpoint import Endpoint, create_endpoint, run_threads
from grid import (
    ALARM_FLOWS,
    BURST_FLOWS,
    BURST_INTERVAL_S,
    CIRCUITS,
    EXTRA_SENDERS,
    PERMANENT_FLOWS,
    STEADY_SENDERS,
    create_spec,
)

SETUP_THREAD_COUNT = 32
OPEN_FLOWS_PER_THREAD = 3
ONE_SHOT_THREAD_COUNT = 4


def send_bursts(endpoint: Endpoint, name: str, spec: dict[str, Any]) -> None:
    """Send the whole burst allowance of flow `name` at each multiple of BURST_INTERVAL_S."""
    rng = random.Random(f"{endpoint.seed}/{endpoint.session}/{name}")
    flow = endpoint.open_flow(name, spec)
    assert flow, f"flow {name} was refused"
    with ThreadPoolExecutor(1) as result_executor:
        while not endpoint.stop.wait(-time.monotonic() % BURST_INTERVAL_S):
            for _ in range(spec["burst_messages"]):
                endpoint.send_message(flow, spec, rng, result_executor)


def run_setups(endpoint: Endpoint, thread_index: int) -> None:
    """Open small flows without a pause, and close the oldest. Odd threads reuse their names."""
    names: deque[str] = deque()
    flow_class = ["trip", "alarm", "control"][thread_index % 3]
    # Flows that cross no link are still granted while closed flows hold all capacity.
    destination, protection = [("dual-receiver", "full"), ("local-receiver", "none")][
        thread_index // 2 % 2
    ]
    for index in itertools.count():
        if endpoint.stop.is_set():
            return
        name = f"setup-{thread_index}-{index % 8 if thread_index % 2 else index}"
        # The deadline identifies each flow of a name.
        spec = create_spec(
            [destination], flow_class, 1000 + index / 8, 16, protection, 1
        )
        if endpoint.open_flow(name, spec | {"burst_messages": 1}):
            names.append(name)
        if names and (len(names) > OPEN_FLOWS_PER_THREAD or names[-1] != name):
            endpoint.close_flow(names.popleft())


def run_one_shot_flows(endpoint: Endpoint, thread_index: int) -> None:
    """Open protected flows, send one message as soon as each is granted, and close it."""
    rng = random.Random(f"{endpoint.seed}/{endpoint.session}/{thread_index}")
    flow_class = ["control", "trip"][thread_index % 2]
    spec = create_spec(["dual-receiver"], flow_class, 900, 16, "full", 1)
    for index in itertools.count():
        if endpoint.stop.wait(0.01):
            return
        name = f"one-shot-{thread_index}-{index}"
        if flow := endpoint.open_flow(name, spec | {"burst_messages": 1}):
            with ThreadPoolExecutor(1) as result_executor:
                endpoint.send_message(flow, spec, rng, result_executor)
            endpoint.close_flow(name)


def fill_links(endpoint: Endpoint) -> None:
    """Open idle flows and take any capacity that becomes free; close them all on SIGTERM."""
    names = []
    for index in itertools.count():
        spec = create_spec(
            [["dual-receiver", "single-receiver"][index % 2]],
            ["trip", "alarm", "control"][index % 3],
            100,
            250,
            "none" if index % 5 == 0 else "full",
        )
        if flow := endpoint.open_flow(f"fill-{endpoint.session}-{index}", spec):
            names.append(flow.info.name)
        if endpoint.stop.wait(0 if flow else 0.1):
            break
    for name in names:
        endpoint.close_flow(name)


def run_circuit(endpoint: Endpoint, name: str, spec: dict[str, Any]) -> None:
    """Send on circuit `name`. An open would create the revocable one again, so it is only attached."""
    while not endpoint.stop.wait(0.05):
        try:
            if name == "circuit-revocable":
                flow = endpoint.client.attach_flow(name)
            else:
                flow = endpoint.client.open_flow(name, **spec)
        except flatwire.FlatwireError as error:
            key = f"{endpoint.name}/{name}"
            endpoint.record.append_event("retry", flow=key, reason=str(error))
            continue
        rng = random.Random(f"{endpoint.seed}/{endpoint.session}/{name}")
        endpoint.send_messages(flow, spec, float("inf"), rng)


if __name__ == "__main__":
    sender = create_endpoint(EXTRA_SENDERS[sys.argv[2]])
    tasks = {
        "burst-sender": [
            partial(send_bursts, sender, *item) for item in BURST_FLOWS.items()
        ],
        "alarm-sender": [
            partial(send_bursts, sender, *item) for item in ALARM_FLOWS.items()
        ],
        "setup-sender": [
            partial(run_setups, sender, index) for index in range(SETUP_THREAD_COUNT)
        ],
        "circuit-sender": [
            partial(run_circuit, sender, *item) for item in CIRCUITS.items()
        ],
        "filling-sender": [partial(fill_links, sender)],
        "one-shot-sender": [
            partial(run_one_shot_flows, sender, index)
            for index in range(ONE_SHOT_THREAD_COUNT)
        ],
    }
    for name in STEADY_SENDERS:
        tasks[name] = [
            partial(sender.run_permanent_flow, flow, True) for flow in PERMANENT_FLOWS
        ]
    with sender.client:
        run_threads([threading.Thread(target=task) for task in tasks[sys.argv[2]]])
