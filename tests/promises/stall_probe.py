"""Records the late wake-ups of one core, at the nodes' priority. Usage: stall_probe.py DIRECTORY CORE"""

import os
import sys
import time
from pathlib import Path

from record import Record

INTERVAL_S = 0.002
# The lateness that the delivery promise allows a relay.
MIN_STALL_S = 0.001

if __name__ == "__main__":
    record, core = Record(Path(sys.argv[1])), int(sys.argv[2])
    os.sched_setaffinity(0, {core})
    start = time.monotonic()
    while True:
        time.sleep(INTERVAL_S)
        end = time.monotonic()
        if end - start > INTERVAL_S + MIN_STALL_S:
            record.append_event(
                "core_stall", start=start + INTERVAL_S, time=end, core=core
            )
        start = end
