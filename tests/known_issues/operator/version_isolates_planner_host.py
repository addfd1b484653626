"""CHG3: a version that isolates a running relay is refused without --force.

Relay c hosts one of three planners, and is the sink's home. A version readdresses both of its links.
Trigger: c's planner process is stopped; its relay runs. Control: c hosts no planner.
With --running the planner keeps running.
"""

import sys
import time

from deployment import IS_CONTROL, Deployment, Receiver, Sender, create_spec, run_case


def main(binary):
    deployment = Deployment(
        binary,
        "a-b a-c b-c a-d b-d",
        "abd" if IS_CONTROL else "abc",
        {"source": "a", "sink": "c"},
    ).start()
    _receiver, client = (
        Receiver(deployment, "sink"),
        deployment.connect_client("source"),
    )
    sender = Sender(client.open_flow("trip", **create_spec(["sink"])))
    if "--running" not in sys.argv:
        deployment.stop_process("planner-d" if IS_CONTROL else "planner-c")
    time.sleep(3)
    assert sender.count_results().get("confirmed")
    deployment.links["a-c"]["index"], deployment.links["b-c"]["index"] = 50, 51
    result = deployment.publish("a", check=False)
    print(result.stdout)
    start_time = time.monotonic()
    time.sleep(8)
    sender.stop()
    results = sender.count_results(start_time)
    has_passed = results.get("confirmed", 0) >= 0.9 * sum(results.values())
    return (
        has_passed,
        f"publish exited {result.returncode}; the flow is {sender.flow.state}; results in the next 8 s: {results}",
    )


run_case(main)
