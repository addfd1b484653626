"""Opens are granted although a home stalls periodically, and starved relays return to service.

Trigger: a2 stalls for 150 ms of every 500 ms; then every relay runs for only 10 ms of every 200 ms. With --control none stalls.
"""

import collections
import time

from case import IS_CONTROL, start_thread
from mesh import create_spec, run_case, wait_until


def main(mesh):
    import flatwire

    mesh.build_deployment().start_grid()
    client, results = mesh.connect_client("dual-a"), collections.Counter()

    def stall_relays(relays, stall_s, run_s, cycle_count):
        for _ in range(cycle_count):
            (
                [mesh.pause_node(relay) for relay in relays if not IS_CONTROL],
                time.sleep(stall_s),
            )
            [mesh.resume_node(relay) for relay in relays], time.sleep(run_s)

    thread = start_thread(stall_relays, ["a2"], 0.15, 0.35, 40)
    while thread.is_alive():
        try:
            results[client.open_flow("trip-7", **create_spec(["dual-b"])).state] += 1
        except flatwire.FlatwireError as error:
            results[type(error).__name__] += 1
        client.close_flow("trip-7")
        time.sleep(0.2)
    stall_relays(mesh.relays, 0.19, 0.01, 75)
    start = time.monotonic()
    wait_until(lambda: all(map(mesh.is_ready, mesh.relays)), 70)
    recovery_s = time.monotonic() - start
    return (
        results["RefusedError"] < results.total() / 2 and recovery_s < 10,
        f"opens: {dict(results)}; all links in service after {recovery_s:.1f} s",
    )


run_case(main)
