"""Records fault plans on real clusters and checks the promises. Exits 1 on a violation."""

import argparse
import gc
import multiprocessing
import os
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import check_captures
import check_circuits
import check_devices
import check_gateways
import check_ledger
import check_messages
import check_states
import rolling_upgrade
from cluster import BINARY
from core_sets import split_cores
from plans import PLANS, PROXY_PLANS, ROLLING_PLANS, UPGRADE_PLANS
from record import Record, select_events
from recorder import record_reference_capacity, record_run
from stalls import Stalls, probe_cores

# A cluster takes 2.7 cores, and over 4 in a setup storm. Starved relays skip slots and never recover.
CORES_PER_CLUSTER = 8

# These hold under any host stall, or allow for the measured ones.
SAFETY_CHECKS = [
    check_captures.check_cell_size,
    check_circuits.check_listed_circuits,
    check_circuits.check_revoked_circuits,
    check_devices.check_lan_addresses,
    check_devices.check_lan_age,
    check_devices.check_lan_order,
    check_gateways.check_udp_replies,
    check_gateways.check_reported_failures,
    check_ledger.check_grants,
    check_ledger.check_ledger_contents,
    check_ledger.check_flow_identity,
    check_ledger.check_identifier_order,
    check_ledger.check_close_results,
    check_ledger.check_spurious_close,
    check_ledger.check_disjoint_routes,
    check_ledger.check_booked_rate,
    check_ledger.check_minority,
    check_ledger.check_reservation_leak,
    check_ledger.check_relay_flow_leak,
    check_ledger.check_restored_routes_without_stall,
    check_ledger.check_standby_leak,
    check_messages.check_duplicates,
    check_messages.check_integrity,
    check_messages.check_order,
    check_messages.check_age,
    check_messages.check_outcomes,
    check_messages.check_silent_loss,
    check_messages.check_recovery,
    check_states.check_listed_health,
    rolling_upgrade.check_admission_gaps,
    rolling_upgrade.check_admission_pauses,
    rolling_upgrade.check_gateway_trips,
]
TIMING_CHECKS = [
    check_captures.check_cell_rate,
    check_captures.check_cell_counts,
    check_devices.check_lan_alarms,
    check_devices.check_lan_losses,
    check_gateways.check_circuit_tests,
    check_gateways.check_listed_outages,
    check_gateways.check_reported_outages,
    check_ledger.check_admission_delay,
    check_ledger.check_capacity_excess,
    check_ledger.check_capacity_leak,
    check_ledger.check_failed_homes,
    check_ledger.check_failover_delay,
    check_ledger.check_restored_routes,
    check_ledger.check_standby_expiry,
    check_messages.check_result_delay,
    check_messages.check_owed_delivery,
    check_messages.check_rate_rejections,
    check_messages.check_flow_states,
]
# The timing checks that state what a rolling upgrade promises. Both allow for measured stalls.
ROLLING_CHECKS = [check_captures.check_cell_counts, check_messages.check_owed_delivery]


def check_plan(options: argparse.Namespace, plan_name: str) -> bool:
    """Record and check `plan_name`, print its report, and return whether every check passed."""
    directory = options.output_directory.resolve() / plan_name
    start = time.monotonic()
    if not options.check_only:
        directory.mkdir(parents=True)
        binary = options.old_binary if plan_name in UPGRADE_PLANS else BINARY
        if plan_name in [*UPGRADE_PLANS, *PROXY_PLANS]:
            record_reference_capacity(directory, plan_name, options.seed)
        cores = os.sched_getaffinity(0)
        with probe_cores(directory, cores), probe_cores(directory, cores, "host_stall"):
            record_run(directory, plan_name, options.seed, binary)
    events = Record(directory).read_events()
    events += check_captures.read_link_events(
        directory, select_events(events, "clock")[0]
    )
    outcomes = Counter(
        outcome.split(":")[0]
        for _, _, outcome in check_messages.iterate_outcomes(events)
    )
    recovery_times = [
        round(event["time"] - event["start"], 1)
        for event in select_events(events, "recovery")
    ]
    stall_s = max(
        (event["delay_s"] for event in select_events(events, "stall")), default=0
    )
    lines = [
        f"longest stall of the recorder: {stall_s:.2f} s, of the cores: {Stalls(events).find_longest_stall():.3f} s",
        f"longest stall at real-time priority: {Stalls(events, 'host_stall').find_longest_stall():.3f} s",
        f"events: {dict(Counter(event['kind'] for event in events))}",
        f"outcomes: {dict(outcomes)}",
        f"recovery times in s: {recovery_times}",
    ]
    has_passed = True
    for check in SAFETY_CHECKS + TIMING_CHECKS:
        if violations := list(check(events)):
            is_ignored = options.safety_only and check in TIMING_CHECKS
            is_ignored &= plan_name not in ROLLING_PLANS or check not in ROLLING_CHECKS
            has_passed &= is_ignored
            lines += [
                f"{check.__name__}: {len(violations)} violations"
                + ", ignored with --safety-only" * is_ignored,
                *(f"  {line}" for line in violations[:5]),
            ]
            (directory / f"{check.__name__}.txt").write_text(
                "\n".join(violations) + "\n"
            )
    print(
        "\n  ".join(
            [
                f"{plan_name}, seed {options.seed}: {'passed' if has_passed else 'FAILED'} in {time.monotonic() - start:.0f} s",
                *lines,
            ]
        ),
        flush=True,
    )
    return has_passed


def configure_worker(core_sets: "multiprocessing.Queue[list[int]]") -> None:
    # The events form no cycles, and a collection over all of them stops the recorder for seconds.
    gc.disable()
    os.sched_setaffinity(0, core_sets.get())


def create_executor(plan_count: int) -> ProcessPoolExecutor:
    """Return a pool in which each worker has cores of its own."""
    core_count = max(CORES_PER_CLUSTER, len(os.sched_getaffinity(0)) // plan_count)
    core_sets = split_cores(core_count)
    queue: multiprocessing.Queue[list[int]] = multiprocessing.Queue()
    for cores in core_sets:
        queue.put(cores)
    return ProcessPoolExecutor(
        len(core_sets), initializer=configure_worker, initargs=(queue,)
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--plans", nargs="+", choices=list(PLANS))
    parser.add_argument(
        "--old-binary",
        help="selects the upgrade plans, which start on this executable of the previous release",
    )
    parser.add_argument(
        "--seed", type=int, default=1, help="seeds the load and the random plan"
    )
    parser.add_argument(
        "--safety-only",
        action="store_true",
        help="print the violations that a host stall can cause, but do not fail for them",
    )
    parser.add_argument(
        "--check-only", action="store_true", help="check an existing output directory"
    )
    arguments = parser.parse_args()
    available_plans = [
        name for name in PLANS if bool(arguments.old_binary) == (name in UPGRADE_PLANS)
    ]
    arguments.plans = arguments.plans or available_plans
    if not set(arguments.plans) <= set(available_plans):
        parser.error("the upgrade plans, and only those, need --old-binary")
    with create_executor(len(arguments.plans)) as executor:
        verdicts = list(executor.map(partial(check_plan, arguments), arguments.plans))
    sys.exit(0 if all(verdicts) else 1)
