"""Reads captures, and checks P1 for cell size and rate."""

import csv
import struct
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from statistics import median_high

from record import Event, get_schedule_factor, is_storm, select_events
from stalls import Stalls

HEADER_BYTES = 14 + 20 + 8
# The pacer skips older slots, so a stall moves cells by at most this time.
MAX_SLOT_AGE_S = 0.05


def read_frames(path: Path) -> Iterator[tuple[float, int]]:
    """Yield each frame's Unix time and UDP payload size, or size -1 unless it is UDP over IPv4."""
    data, offset = path.read_bytes(), 24
    byte_order = {b"\xa1\xb2\x3c\x4d": ">", b"\x4d\x3c\xb2\xa1": "<"}[data[:4]]
    while offset < len(data):
        seconds, nanoseconds, stored_bytes, frame_bytes = struct.unpack_from(
            f"{byte_order}4I", data, offset
        )
        offset += 16
        is_udp = (
            data[offset + 12 : offset + 14] == b"\x08\x00" and data[offset + 23] == 17
        )
        yield seconds + nanoseconds / 1e9, frame_bytes - HEADER_BYTES if is_udp else -1
        offset += stored_bytes


def read_link_events(directory: Path, clock: Event) -> Iterator[Event]:
    """Yield a `schedule` event for each link direction, and a `capture` event for each capture."""
    for row in csv.DictReader((directory / "schedule.csv").read_text().splitlines()):
        schedule = {
            "a": row["a"],
            "b": row["b"],
            "cell_bytes": int(row["cell_bytes"]),
            "cells_per_second": int(row["cells_per_slot"])
            * 1e6
            / int(row["period_us"]),
        }
        yield {"kind": "schedule", **schedule}
        path = directory / "captures" / f"{row['a']}__{row['b']}.pcap"
        if path.exists():
            frames = list(read_frames(path))
            counts = Counter(
                int(time - clock["unix_time"] + clock["time"]) for time, _ in frames
            )
            yield {
                "kind": "capture",
                "sizes": {size for _, size in frames},
                "counts": counts,
                **schedule,
            }


def check_cell_size(events: list[Event]) -> Iterator[str]:
    captures = select_events(events, "capture")
    if not captures:
        yield "the run has no capture"
    for capture in captures:
        if capture["sizes"] != {capture["cell_bytes"]}:
            yield f"{capture['a']}>{capture['b']} has sizes {capture['sizes']}, expected {capture['cell_bytes']}"


def check_cell_rate(events: list[Event]) -> Iterator[str]:
    """The median second of calm, and that of storm, has the scheduled cell count within 1%.

    Seconds in which the sending relay was stopped or started, or had a larger schedule, are left out.
    """
    actions = [
        event
        for event in events
        if event.get("action") in ["kill", "terminate", "start", "pause", "resume"]
    ]
    enlargements = select_events(events, "enlargement")
    for capture in select_events(events, "capture"):
        excluded = {
            int(action["time"]) for action in actions if action["node"] == capture["a"]
        }
        for storm in [False, True]:
            counts = [
                count
                for second, count in capture["counts"].items()
                if is_storm(second) == storm
                and second not in excluded
                and get_schedule_factor(enlargements, second, second + 1) == 1
            ]
            rate, expected = median_high(counts or [0]), capture["cells_per_second"]
            if abs(rate - expected) > 0.01 * expected:
                yield f"{capture['a']}>{capture['b']} has {rate} cells/s with {storm=}, expected {expected:.0f}"


def list_running_seconds(events: list[Event], capture: Event) -> Iterator[int]:
    """Yield the whole seconds from the first cell after each start or resumption of the sender to its next stop."""
    start: float | None = float("-inf")
    for action in select_events(events, "action"):
        if action["node"] != capture["a"]:
            continue
        if action["action"] in ["start", "resume"]:
            start = action["time"]
        elif action["action"] in ["kill", "terminate", "pause"] and start is not None:
            end = int(action.get("start", action["time"]))
            seconds = [second for second in capture["counts"] if second > start]
            yield from range(min(seconds, default=end) + 1, end)
            start = None


def may_be_removed(versions: list[Event], capture: Event, second: int) -> bool:
    """Return whether a relay may run a version without the link of `capture` during `second`."""
    return any(
        sorted([capture["a"], capture["b"]]) in version["removed_links"]
        and version["start"] < second + 1
        and second < successor["time"]
        for version, successor in pairwise([*versions, {"time": float("inf")}])
    )


def check_cell_counts(events: list[Event]) -> Iterator[str]:
    """Each second has the scheduled cell count within 1%, apart from the slots of measured stalls.

    A relay has real-time priority from its first restart on, so only the host can stall it then.
    A link that a version has removed may send fewer cells, but never more.
    """
    versions = select_events(events, "version")
    core_stalls, host_stalls = Stalls(events), Stalls(events, "host_stall")
    enlargements = select_events(events, "enlargement")
    restart_times = {
        event["node"]: event["time"]
        for event in reversed(events)
        if event.get("action") == "start"
    }
    for capture in select_events(events, "capture"):
        for second in list_running_seconds(events, capture):
            is_realtime = second > restart_times.get(capture["a"], float("inf"))
            stalls = host_stalls if is_realtime else core_stalls
            count, expected = (
                capture["counts"].get(second, 0),
                capture["cells_per_second"],
            )
            stalled_s = stalls.sum_stalled_time(second - MAX_SLOT_AGE_S, second + 1)
            factor = get_schedule_factor(enlargements, second, second + 1)
            minimum = 0 if may_be_removed(versions, capture, second) else 0.99
            if (
                not minimum - stalled_s
                <= count / expected
                <= factor * (1.01 + stalled_s)
            ):
                yield f"{capture['a']}>{capture['b']} has {count} cells in {second=} with {stalled_s=:.3f}, expected {expected:.0f}"
