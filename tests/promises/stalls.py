"""The stalls that stall_probe.py measured. Nothing else excuses a missed slot or a missed message."""

from bisect import bisect_left

from record import Event, select_events


class Stalls:
    def __init__(self, events: list[Event]) -> None:
        # The disjoint (start, end) intervals in which at least one core stalled, in order.
        self.intervals: list[tuple[float, float]] = []
        stalls = select_events(events, "core_stall")
        for start, end in sorted((stall["start"], stall["time"]) for stall in stalls):
            if self.intervals and start <= self.intervals[-1][1]:
                start, previous_end = self.intervals.pop()
                end = max(end, previous_end)
            self.intervals.append((start, end))

    def sum_stalled_time(self, start: float, end: float) -> float:
        """Return the seconds between `start` and `end` in which at least one core stalled."""
        first = bisect_left(self.intervals, start, key=lambda interval: interval[1])
        last = bisect_left(self.intervals, end, key=lambda interval: interval[0])
        return sum(
            min(end, stall_end) - max(start, stall_start)
            for stall_start, stall_end in self.intervals[first:last]
        )
