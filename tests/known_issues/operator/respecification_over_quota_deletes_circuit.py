"""A change of a circuit's specification must not disturb the running sender.

Trigger: the row's new max_message_bytes exceeds the quota of policy.csv. Control: it is within the quota.
The case passes if `configure` or `publish` refuses the change, or if the previous circuit is kept.
"""

import time

from case import IS_CONTROL
from deployment import Deployment, Receiver, Sender, create_spec, run_case


def main(binary):
    deployment = Deployment(binary, "a-b b-c a-c", "abc", {"source": "a", "sink": "c"})
    deployment.policy = ["*,*,*,,250,,"]
    deployment.circuits["source", "trip"] = spec = create_spec(["sink"])
    deployment.start()
    _receiver, client = (
        Receiver(deployment, "sink"),
        deployment.connect_client("source"),
    )
    sender = Sender(client.open_flow("trip", **spec))
    time.sleep(1)
    deployment.circuits["source", "trip"] = create_spec(
        ["sink"], max_message_bytes=250 if IS_CONTROL else 256
    )
    print(deployment.configure(check=False).stdout)
    result = deployment.run_cli(
        "publish deployment/network.toml --wait-s 10", "a", check=False
    )
    print(result.stdout)
    time.sleep(3)
    results = sender.stop()
    has_passed = sender.flow.state != "closed" and not any(
        "not open" in result for result in results
    )
    return (
        has_passed,
        f"publish without --force exited {result.returncode}; the running circuit is {sender.flow.state}; results: {results}",
    )


run_case(main)
