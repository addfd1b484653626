"""Checks the ledger's verdicts on standard input against pyRTA's EDF analysis.

One unit of time is the time in which the link supplies one guaranteed byte.
"""

import json
import sys
from dataclasses import dataclass

from response_time_analysis import edf
from response_time_analysis.model import (
    WCET,
    ArrivalCurvePrefix,
    Deadline,
    FullyPreemptive,
    Priority,
    RateDelayModel,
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


def create_arrival_curve(flow: Flow, slot_bytes: int) -> ArrivalCurvePrefix:
    """Returns the nominal starts of a sender that uses every token at once."""
    counts: dict[int, int] = {}
    token_slot = (1 - flow.burst_messages) * flow.interval_slots - flow.tolerance_slots
    next_slot = record_count = 0
    while (start_slot := max(token_slot, next_slot)) < HORIZON_SLOTS:
        record_count += 1
        counts[start_slot * slot_bytes + 1] = record_count
        next_slot = start_slot + flow.spacing_slots
        if record_count % flow.records_per_message == 0:
            token_slot += flow.interval_slots
    return ArrivalCurvePrefix(HORIZON_SLOTS * slot_bytes, list(counts.items()))


def is_schedulable(flows: list[Flow], slot_bytes: int, blocking_bytes: int) -> bool:
    """Returns whether every flow's response time is within its budget."""
    tasks = [
        Task(
            create_arrival_curve(flow, slot_bytes),
            FullyPreemptive(WCET(flow.record_bytes)),
            Deadline(flow.budget_slots * slot_bytes),
            Priority(index),  # Keeps equal flows distinct; EDF ignores it.
        )
        for index, flow in enumerate(flows)
    ]
    supply = RateDelayModel(period=1, allocation=1, delay=blocking_bytes)
    for task in tasks:
        solution = edf.rta(taskset(*tasks), task, supply, HORIZON_SLOTS * slot_bytes)
        bound = solution.response_time_bound
        if bound is None or bound > deadline_of(task).value:
            return False
    return True


def main() -> int:
    """Returns 0 if pyRTA confirms every admission and at least 99% of all verdicts.

    The ledger's grid is coarser than a slot above 40 ms, so it refuses a few more sets.
    """
    cases = [json.loads(line) for line in sys.stdin]
    agreed_count = 0
    for case in cases:
        flows = [Flow(**flow) for flow in case["flows"]]
        verdict = is_schedulable(flows, case["slot_bytes"], case["blocking_bytes"])
        if case["is_admitted"] and not verdict:
            print(f"pyRTA finds a missed deadline in {json.dumps(case)}", file=sys.stderr)
            return 1
        agreed_count += verdict == case["is_admitted"]
    print(f"pyRTA agrees on {agreed_count} of {len(cases)} flow sets")
    return 0 if cases and agreed_count >= 0.99 * len(cases) else 1


if __name__ == "__main__":
    sys.exit(main())
