"""Starts opens at a fixed rate, whether or not the earlier ones are answered.

A `remote` probe crosses the grid. A `local` one stays inside one home of its destination, so those of
the other home need only the planners while that home restarts.
"""

import itertools
import json
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import flatwire
from grid import create_spec
from record import Record

PROBE_INTERVAL_S = 0.05
# Only this protection is granted while a home is down.
SPEC = create_spec(["dual-receiver"], "other", 400, 16, "none", 1)


def probe_admission(
    client: flatwire.Client, record: Record, scope: str, name: str
) -> None:
    start = time.monotonic()
    try:
        client.open_flow(name, **SPEC)
        record.append_event("probe_grant", scope=scope, start=start)
    except flatwire.FlatwireError as error:
        record.append_event(
            "probe_failure", scope=scope, start=start, reason=str(error)
        )
    while True:
        try:
            client.close_flow(name)
            return
        except flatwire.FlatwireError:
            time.sleep(PROBE_INTERVAL_S)


if __name__ == "__main__":
    directory, stop = Path(sys.argv[1]), threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    sockets = json.loads((directory / "cluster.json").read_text())["endpoints"]
    record = Record(directory)
    sources = [("remote", "dual-sender", sockets["dual-sender"])]
    sources += [("local", "east-gateway", [home]) for home in sockets["east-gateway"]]
    with ExitStack() as stack:
        probes = [
            (stack.enter_context(flatwire.Client(endpoint, homes)), record, scope)
            for scope, endpoint, homes in sources
        ]
        executor = stack.enter_context(ThreadPoolExecutor(128))
        for index, probe in enumerate(itertools.cycle(probes)):
            if stop.wait(PROBE_INTERVAL_S / len(probes)):
                break
            executor.submit(probe_admission, *probe, f"probe-admission-{index}")
