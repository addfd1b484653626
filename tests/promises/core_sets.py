"""Divides the cores of this process among clusters that run side by side."""

import os


def split_cores(min_core_count: int) -> list[list[int]]:
    """Return as many disjoint sets of at least `min_core_count` cores as fit, or one smaller set."""
    cores = sorted(os.sched_getaffinity(0))
    set_count = max(1, len(cores) // min_core_count)
    return [
        cores[index * len(cores) // set_count : (index + 1) * len(cores) // set_count]
        for index in range(set_count)
    ]
