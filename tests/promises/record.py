"""The record: JSON lines that every process of a run appends to, on one monotonic clock."""

import json
import os
import time
from pathlib import Path
from typing import Any

Event = dict[str, Any]


class Record:
    def __init__(self, directory: Path) -> None:
        self.path = directory / "record.jsonl"
        self.descriptor = os.open(
            self.path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644
        )
        self.events: list[Event] = []
        self.read_offset = 0

    def append_event(self, kind: str, **fields: Any) -> None:
        """Append one event with a single unbuffered write."""
        event = {"kind": kind, "time": time.monotonic(), **fields}
        os.write(self.descriptor, (json.dumps(event) + "\n").encode())

    def append_grant(self, flow: str, spec: dict[str, Any], info: Any) -> None:
        """Append the answer to an open. `info` is the client's `FlowInfo`."""
        self.append_event(
            "grant",
            flow=flow,
            spec=spec,
            bound_ms=info.bound_ms,
            protection=info.protection,
            paths=info.paths,
        )

    def read_events(self) -> list[Event]:
        """Return all complete lines, parsing only those added since the last call."""
        with self.path.open("rb") as file:
            file.seek(self.read_offset)
            for line in file.read().split(b"\n")[:-1]:
                self.read_offset += len(line) + 1
                self.events.append(json.loads(line))
        return self.events


def select_events(events: list[Event], kind: str) -> list[Event]:
    return [event for event in events if event["kind"] == kind]


def get_flow_states(events: list[Event]) -> dict[str, str]:
    return {event["flow"]: event["state"] for event in select_events(events, "state")}


def list_confirmed_flows(events: list[Event], start: float) -> set[str]:
    """Return the flows with a message that was offered after `start` and confirmed everywhere."""
    recent = [event for event in events if event["time"] > start]
    confirmed = {
        event["message"]
        for event in recent
        if set(event.get("outcomes", [])) == {"confirmed"}
    }
    return {
        event["flow"]
        for event in select_events(recent, "offer")
        if event["message"] in confirmed
    }


def list_route_relays(flow: Event) -> set[str]:
    """Return the relays on the routes of `flow`, which is an element of a flow list."""
    return {
        relay for route in flow["routes"] for path in route["paths"] for relay in path
    }


def get_schedule_factor(enlargements: list[Event], start: float, end: float) -> int:
    """Return the most cells per slot that a version allowed between `start` and `end`."""
    return max(
        (
            event["cell_count"]
            for event in enlargements
            if event["start"] < end and start < event["time"]
        ),
        default=1,
    )


def is_storm(time_s: float) -> bool:
    """Return whether the senders offer twentyfold load at monotonic time `time_s`."""
    return int(time_s) % 3 == 0
