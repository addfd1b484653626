"""CHG3, STA1: a version that isolates a running relay is refused without --force.

Relays d and e reach the planners only through c. No fault occurs.
Trigger: a version sets c's `transit` to false. Control: it does so for the leaf relay f.
"""

import time

from deployment import IS_CONTROL, Deployment, Receiver, Sender, create_spec, run_case


def main(binary):
    deployment = Deployment(
        binary, "a-b a-c b-c c-d d-e a-f", "abf", {"source": "a", "sink": "e"}
    ).start()
    receiver, client = Receiver(deployment, "sink"), deployment.connect_client("source")
    sender = Sender(
        client.open_flow("trip", **create_spec(["sink"], protection="none"))
    )
    time.sleep(2)
    assert sender.count_results().get("confirmed")
    deployment.relays["f" if IS_CONTROL else "c"]["transit"] = "false"
    result = deployment.publish("a", check=False)
    print(result.stdout)
    start_time, earlier_count = (
        time.monotonic(),
        len(receiver.payloads["source", "trip"]),
    )
    time.sleep(6)
    sender.stop()
    results = sender.count_results(start_time)
    has_passed = results.get("confirmed", 0) >= 0.9 * sum(
        results.values()
    ) and deployment.is_ready("e")
    return has_passed, (
        f"publish exited {result.returncode}; the flow is {sender.flow.state}; results in the next 6 s: {results}; "
        f"received: {len(receiver.payloads['source', 'trip']) - earlier_count}; e is ready: {deployment.is_ready('e')}"
    )


run_case(main)
