"""A plan of random faults, during which `circuit test` runs at both ends of a trip flow."""

import random
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from cluster import BINARY, Cluster
from faults import Fault, Plan, apply_fault
from gateway_faults import (
    EAST,
    WEST,
    Task,
    format_service,
    open_socket,
    receive_trips,
    record_report,
    run_gateways,
    send_trips,
    wait_for_trip,
)
from gateways import create_address
from grid import GATEWAY_HOMES, SENDERS

ROUND_COUNT = 20
TEST_DURATION_S = 7
# The empty list makes a round without a fault.
FAULTY_NODES = [[], [WEST], [EAST], ["g1"], ["g1", WEST], *GATEWAY_HOMES.values()]


def record_circuit_test(cluster: Cluster, endpoint: str, nodes: list[str]) -> None:
    config = tomllib.loads((cluster.directory / f"{endpoint}.toml").read_text())
    command = [BINARY, "circuit", "test", "gateway-trip"]
    command += [f"--gateway={config['monitor_address']}"]
    command += [f"--duration-s={TEST_DURATION_S}"]
    start = time.monotonic()
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    cluster.record.append_event(
        "circuit_test",
        endpoint=endpoint,
        nodes=nodes,
        start=start,
        end=start + TEST_DURATION_S,
        exit_code=result.returncode,
        output=result.stdout + result.stderr,
    )


def plan_status(cluster: Cluster) -> Plan:
    """Each fault has a random kind, start and duration, and may outlast the tests."""
    rng = random.Random(cluster.seed)
    device, listen = open_socket(1), create_address()
    format_trip = partial(
        format_service, "trip", profile="goose_compact", deadline_ms=100
    )
    services = {
        WEST: format_trip(EAST, listen=listen),
        EAST: format_trip(WEST, connect=device.getsockname()) + "receive_only = true",
    }
    tasks: list[Task] = [
        partial(send_trips, cluster, listen),
        partial(receive_trips, cluster, device),
    ]
    periods = []
    # Waiting for their flows to recover would take most of each round.
    start_senders = apply_fault(cluster, "terminate", list(SENDERS))
    with run_gateways(cluster, services, tasks):
        wait_for_trip(cluster)
        time.sleep(2)
        for _ in range(ROUND_COUNT):
            method, nodes = rng.choice(["kill", "pause"]), rng.choice(FAULTY_NODES)
            name, start = f"{method} {nodes}", time.monotonic()
            with ThreadPoolExecutor() as executor:
                tests = [
                    executor.submit(record_circuit_test, cluster, end, nodes)
                    for end in services
                ]
                time.sleep(rng.uniform(0.5, 4))
                undo_fault = apply_fault(cluster, method, nodes)
                yield Fault(name, duration_s=rng.choice([0.3, 1.2, 2, 5]))
                undo_fault()
                for test in tests:
                    test.result()
            wait_for_trip(cluster)
            time.sleep(3)
            periods.append((name, nodes, start, time.monotonic()))
        for period in periods:
            record_report(cluster, *period)
    start_senders()
    yield None
