"""CHG4, FIL4, CIR1: a dry run commits nothing, and `configure` keeps a circuit whose row equals the one in effect.

Trigger: a circuit's row is deleted by mistake, `publish --dry-run` shows that, and the row is put back before
the real `publish` of an unrelated change. Control: the row is never deleted.
Then the source's relay restarts without a planner.
"""

import time

from deployment import IS_CONTROL, Deployment, Receiver, Sender, create_spec, run_case


def main(binary):
    deployment = Deployment(binary, "a-b a-c b-c", "b", {"source": "a", "sink": "c"})
    deployment.circuits["source", "trip"] = spec = create_spec(["sink"])
    deployment.start()
    _receiver, client = (
        Receiver(deployment, "sink"),
        deployment.connect_client("source"),
    )
    sender = Sender(client.open_flow("trip", **spec))
    deployment.endpoints["unrelated"] = "b"
    if not IS_CONTROL:
        deployment.circuits.clear()
    print(deployment.publish("a", "--dry-run").stdout)
    deployment.circuits["source", "trip"] = spec
    print(deployment.publish("a").stdout)
    time.sleep(2)
    assert sender.count_results(time.monotonic() - 1).get("confirmed")
    deployment.stop_process("planner-b")
    deployment.stop_process("a")
    deployment.start_relay("a")
    start_time = time.monotonic() + 4
    time.sleep(8)
    sender.stop()
    results = sender.count_results(start_time)
    has_passed = results.get("confirmed", 0) >= 0.9 * sum(results.values())
    return (
        has_passed,
        f"4 to 8 s after the restart the flow is {sender.flow.state}: {results}",
    )


run_case(main)
