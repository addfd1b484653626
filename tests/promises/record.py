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


def is_storm(time_s: float) -> bool:
    """Return whether the senders offer twentyfold load at monotonic time `time_s`."""
    return int(time_s) % 3 == 0
