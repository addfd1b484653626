"""CHG6: `drain` names the flows that it cannot move (exit 1) and the endpoints that stopping the relay cuts off.

The sink has the homes c and d. The operator drains c, and stops it if `drain` exits 0 and names nothing.
Trigger: d has been dead for 3 s. With --slow-home no fault occurs: the flow is unprotected, and no route
to d meets its deadline. Control: d runs and is within the deadline.
"""

import sys
import time

from deployment import IS_CONTROL, Deployment, Receiver, Sender, create_spec, run_case


def main(binary):
    has_slow_home = "--slow-home" in sys.argv
    deployment = Deployment(
        binary, "a-b a-c b-c a-d b-d", "a", {"source": "a", "sink": "cd"}
    )
    if has_slow_home and not IS_CONTROL:
        deployment.links["a-d"]["latency_ms"] = deployment.links["b-d"][
            "latency_ms"
        ] = 200
    deployment.start()
    _receiver, client = (
        Receiver(deployment, "sink"),
        deployment.connect_client("source"),
    )
    sender = Sender(
        client.open_flow(
            "trip",
            **create_spec(["sink"], protection="none" if has_slow_home else "full"),
        )
    )
    if not has_slow_home and not IS_CONTROL:
        deployment.stop_process("d")
    time.sleep(3)
    assert sender.count_results(time.monotonic() - 1).get("confirmed")
    result = deployment.drain("c", "a", check=False)
    print(result.stdout)
    assert result.returncode != 2
    if result.returncode == 1 or "sink" in result.stdout:
        return True, "drain names the flow or its endpoint"
    deployment.stop_process("c")
    start_time = time.monotonic()
    time.sleep(5)
    sender.stop()
    results = sender.count_results(start_time)
    has_passed = results.get("confirmed", 0) >= 0.9 * sum(results.values())
    return (
        has_passed,
        f"drain exited 0 and named nothing; after c stopped the flow is {sender.flow.state}: {results}",
    )


run_case(main)
