"""Records the late wake-ups of one core. Usage: stall_probe.py DIRECTORY CORE KIND

KIND `core_stall` has the priority of clients and planners. `host_stall` preempts even the relays.
"""

import os
import sys
import time
from pathlib import Path

from record import Record

INTERVAL_S = 0.002
# The lateness that the delivery promise allows a relay.
MIN_STALL_S = 0.001

if __name__ == "__main__":
    record, core, kind = Record(Path(sys.argv[1])), int(sys.argv[2]), sys.argv[3]
    os.sched_setaffinity(0, {core})
    if kind == "host_stall":
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(99))
    start = time.monotonic()
    while True:
        time.sleep(INTERVAL_S)
        end = time.monotonic()
        if end - start > INTERVAL_S + MIN_STALL_S:
            record.append_event(kind, start=start + INTERVAL_S, time=end, core=core)
        start = end
