"""`flatwire receive` must not confirm a message that it could not pass on.

The program that reads the output of `flatwire receive` has exited before a trip is sent. With --control, it keeps reading.
"""

import collections
import subprocess

import flatwire
from case import IS_CONTROL
from cluster import run_case, send_and_wait


def main(cluster):
    cluster.start()
    flow = flatwire.Client("a1-x", cluster.get_sockets("a1")).open_flow(
        "trip", ["b1-x"], flow_class="trip", deadline_ms=250
    )
    results = collections.Counter()
    for _ in range(10):
        receiver = subprocess.Popen(
            [
                cluster.binary,
                "receive",
                "--count",
                "1",
                "--endpoint",
                "b1-x",
                "--relay",
                cluster.get_socket("b1"),
            ],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        assert receiver.stderr.readline().startswith(b"receiving")
        if not IS_CONTROL:
            receiver.stdout.close()
        outcome = send_and_wait(flow)
        was_written = IS_CONTROL and receiver.stdout.read() == b"OPEN\n"
        receiver.wait(5)
        results[outcome, "written" if was_written else "not written"] += 1
    return not results[
        "confirmed", "not written"
    ], f"trips by outcome and output: {dict(results)}"


run_case(main)
