"""Checks the ledger's verdicts on standard input against pyRTA's EDF analysis.

One unit of time is the time in which the link supplies one guaranteed byte.
Records are not preempted, so pyRTA derives their blocking itself.
"""

import json
import sys
from bisect import bisect_right
from collections.abc import Sequence
from dataclasses import dataclass

from response_time_analysis import edf
from response_time_analysis.model import (
    WCET,
    ArrivalCurvePrefix,
    Deadline,
    FullyNonPreemptive,
    IdealProcessor,
    Priority,
    Task,
    deadline_of,
    taskset,
)

HORIZON_SLOTS = 1_000


@dataclass(frozen=True)
class Flow:
    """One flow on the link."""

    record_bytes: int
    records_per_message: int
    burst_messages: int
    interval_slots: int
    tolerance_slots: int
    spacing_slots: int
    budget_slots: int


def create_arrival_curve(
    flow: Flow, slot_bytes: int, grid_slots: Sequence[int]
) -> ArrivalCurvePrefix:
    """Returns the nominal starts of a sender that uses every token at once.

    Each start is advanced until its deadline is one of `grid_slots`.
    """
    counts: dict[int, int] = {}
    token_slot = (1 - flow.burst_messages) * flow.interval_slots - flow.tolerance_slots
    next_slot = record_count = 0
    while (start_slot := max(token_slot, next_slot)) < HORIZON_SLOTS:
        record_count += 1
        grid_index = bisect_right(grid_slots, start_slot + flow.budget_slots) - 1
        rounded_slot = grid_slots[grid_index] - flow.budget_slots
        counts[rounded_slot * slot_bytes + 1] = record_count
        next_slot = start_slot + flow.spacing_slots
        if record_count % flow.records_per_message == 0:
            token_slot += flow.interval_slots
    return ArrivalCurvePrefix(HORIZON_SLOTS * slot_bytes, list(counts.items()))


def is_schedulable(
    flows: list[Flow], slot_bytes: int, grid_slots: Sequence[int]
) -> bool:
    """Returns whether every flow's response time is within its budget."""
    tasks = [
        Task(
            create_arrival_curve(flow, slot_bytes, grid_slots),
            FullyNonPreemptive(WCET(flow.record_bytes)),
            Deadline(flow.budget_slots * slot_bytes),
            Priority(index),  # Keeps equal flows distinct; EDF ignores it.
        )
        for index, flow in enumerate(flows)
    ]
    supply = IdealProcessor()
    for task in tasks:
        solution = edf.rta(taskset(*tasks), task, supply, HORIZON_SLOTS * slot_bytes)
        bound = solution.response_time_bound
        if bound is None or bound > deadline_of(task).value:
            return False
    return True


def main() -> int:
    """Returns 0 if pyRTA confirms every verdict.

    An admitted set must be schedulable as it is. A refused set must be unschedulable
    once its deadlines are rounded down to the ledger's grid.
    """
    cases = [json.loads(line) for line in sys.stdin]
    for case in cases:
        flows = [Flow(**flow) for flow in case["flows"]]
        grid = range(2 * HORIZON_SLOTS) if case["is_admitted"] else case["grid_slots"]
        verdict = is_schedulable(flows, case["slot_bytes"], grid)
        if verdict != case["is_admitted"]:
            print(
                f"pyRTA contradicts is_admitted in {json.dumps(case)}", file=sys.stderr
            )
            return 1
    print(f"pyRTA agrees on all {len(cases)} flow sets")
    return 0 if cases else 1


if __name__ == "__main__":
    sys.exit(main())
