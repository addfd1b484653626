"""A change of a circuit's specification must not disturb the running sender.

Trigger: the row changes in two versions before the sender adopts the new specification.
Control: the second version changes only an unrelated endpoint.
With --online the sender runs an online flow, and the two versions add and then correct its row.
"""

import sys
import time

from case import IS_CONTROL
from deployment import Deployment, Receiver, Sender, create_spec, run_case


def main(binary):
    deployment = Deployment(binary, "a-b b-c a-c", "abc", {"source": "a", "sink": "c"})
    spec = create_spec(["sink"])
    if "--online" not in sys.argv:
        deployment.circuits["source", "trip"] = spec
    deployment.start()
    _receiver, client = (
        Receiver(deployment, "sink"),
        deployment.connect_client("source"),
    )
    sender = Sender(client.open_flow("trip", **spec))
    deployment.circuits["source", "trip"] = create_spec(["sink"], max_message_bytes=120)
    print(deployment.publish("a").stdout)
    time.sleep(2)
    assert sender.flow.state != "closed" and sender.count_results().get("confirmed"), (
        sender.count_results()
    )
    if IS_CONTROL:
        deployment.endpoints["unrelated"] = "b"
    else:
        deployment.circuits["source", "trip"] = create_spec(
            ["sink"], max_message_bytes=140
        )
    start_time = time.monotonic()
    print(deployment.publish("a").stdout)
    time.sleep(3)
    sender.stop()
    results = sender.count_results(start_time)
    has_passed = sender.flow.state != "closed" and not any(
        "not open" in result for result in results
    )
    return (
        has_passed,
        f"after the second version the running flow is {sender.flow.state}; results: {results}",
    )


run_case(main)
