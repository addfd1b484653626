"""The stalls that stall_probe.py measured. Nothing else excuses a missed slot or a missed message."""

import subprocess
import sys
from bisect import bisect_left
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

from cluster import SUPERVISOR
from record import Event, select_events

# After a stall of this length a pacer skips slots, which can take its links out of service.
LONG_STALL_S = 0.05


@contextmanager
def probe_cores(
    directory: Path, cores: Iterable[int], kind: str = "core_stall"
) -> Iterator[None]:
    """Run stall_probe.py on each of `cores`, with the record in `directory`."""
    script = Path(__file__).with_name("stall_probe.py")
    probes = [
        subprocess.Popen(
            [*SUPERVISOR, sys.executable, script, directory, str(core), kind]
        )
        for core in cores
    ]
    try:
        yield
    finally:
        for probe in probes:
            probe.kill()
            probe.wait()


class Stalls:
    def __init__(self, events: list[Event], kind: str = "core_stall") -> None:
        # The disjoint (start, end) intervals in which at least one core stalled, in order.
        self.intervals: list[tuple[float, float]] = []
        stalls = select_events(events, kind)
        for start, end in sorted((stall["start"], stall["time"]) for stall in stalls):
            if self.intervals and start <= self.intervals[-1][1]:
                start, previous_end = self.intervals.pop()
                end = max(end, previous_end)
            self.intervals.append((start, end))

    def select_intervals(self, start: float, end: float) -> list[tuple[float, float]]:
        """Return the intervals that overlap the time from `start` to `end`."""
        first = bisect_left(self.intervals, start, key=lambda interval: interval[1])
        last = bisect_left(self.intervals, end, key=lambda interval: interval[0])
        return self.intervals[first:last]

    def sum_stalled_time(self, start: float, end: float) -> float:
        """Return the seconds between `start` and `end` in which at least one core stalled."""
        return sum(
            min(end, stall_end) - max(start, stall_start)
            for stall_start, stall_end in self.select_intervals(start, end)
        )

    def find_longest_stall(self, start: float = 0, end: float = float("inf")) -> float:
        """Return the seconds of the longest interval that overlaps the time from `start` to `end`."""
        intervals = self.select_intervals(start, end)
        return max((last - first for first, last in intervals), default=0)
