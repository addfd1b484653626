"""The trips, alarms, flow states and faults in a run's `history.csv`."""

import csv
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

from tables import Row, read_rows

TRACED_CLASSES = ("trip", "alarm")


@dataclass(slots=True)
class Message:
    """One offered message. `failure` is the reason for its rejection or failure notice."""

    flow: str
    offered_ns: int = 0
    delivered_ns: int | None = None
    # The age that the receiver's library stated
    age_ns: int | None = None
    failure: str = ""


@dataclass
class History:
    """`flows` has the columns of both `flows.csv` and `admissions.csv`."""

    flows: dict[str, Row]
    messages: dict[str, list[Message]] = field(default_factory=dict)
    # The time and the new state, by flow
    states: dict[str, list[tuple[int, str]]] = field(default_factory=dict)
    # The time and the target of the first fault of each action
    faults: dict[str, tuple[int, str]] = field(default_factory=dict)

    def get_miss_cause(self, message: Message) -> str:
        """Returns why `message` counts as missed, or an empty string."""
        flow = self.flows[message.flow]
        if flow["outcome"] != "admitted":
            return f"flow {flow['outcome']}"
        if message.delivered_ns is None:
            return message.failure or "lost"
        if message.delivered_ns - message.offered_ns > int(flow["bound_us"]) * 1_000:
            return "late"
        return message.failure


def read_history(scenario: Path, result: Path) -> History:
    flows = {row["name"]: row for row in read_rows(scenario / "flows.csv")}
    for row in read_rows(result / "admissions.csv"):
        flows[row["flow"]] |= row
    traced = {name for name, row in flows.items() if row["class"] in TRACED_CLASSES}
    history, states = History(flows), defaultdict(list)
    messages: dict[str, Message] = {}
    with (result / "history.csv").open(newline="") as file:
        for time_ns, event, flow, index, _, _, detail in csv.reader(file):
            if event == "fault":
                action, _, target = detail.partition(" ")
                history.faults.setdefault(action, (int(time_ns), target))
            elif event in ("degraded", "protected", "down"):
                states[flow].append((int(time_ns), event))
            elif flow in traced:
                # The clock error between hosts can put a delivery before its offer.
                message = messages.setdefault(index, Message(flow))
                if event == "offered":
                    message.offered_ns = int(time_ns)
                elif event == "delivered":
                    message.delivered_ns = int(time_ns)
                    message.age_ns = int(detail) if detail else None
                elif event in ("rejected", "failed"):
                    message.failure = f"{event}: {detail}"
    history.states = dict(states)
    history.messages = {name: [] for name in TRACED_CLASSES}
    for message in sorted(messages.values(), key=lambda message: message.offered_ns):
        history.messages[flows[message.flow]["class"]].append(message)
    return history
