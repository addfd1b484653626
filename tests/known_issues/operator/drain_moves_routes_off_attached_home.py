"""CHG6; docs/operations.md: "Flows of dual-homed endpoints keep their route at the relay".

The sink has the homes c and d; its receiver is attached only to c, as a client on c's Unix socket is.
Trigger: c is drained, and keeps running. Control: no drain.
"""

import time

from deployment import IS_CONTROL, Deployment, Receiver, Sender, create_spec, run_case


def main(binary):
    deployment = Deployment(
        binary, "a-b a-c b-c a-d b-d", "a", {"source": "a", "sink": "cd"}
    )
    specs = {
        "circuit": create_spec(["sink"]),
        "trip": create_spec(["sink"]),
        "alarm": create_spec(["sink"], flow_class="alarm"),
    }
    deployment.circuits["source", "circuit"] = specs["circuit"]
    deployment.start()
    _receiver, client = (
        Receiver(deployment, "sink", "c"),
        deployment.connect_client("source"),
    )
    senders = {
        name: Sender(client.open_flow(name, **spec)) for name, spec in specs.items()
    }
    time.sleep(2)
    assert all(sender.count_results().get("confirmed") for sender in senders.values())
    if not IS_CONTROL:
        result = deployment.drain("c", "a", check=False)
        print(result.stdout)
        assert result.returncode != 2
    start_time = time.monotonic()
    time.sleep(5)
    for sender in senders.values():
        sender.stop()
    results = {
        name: sender.count_results(start_time) for name, sender in senders.items()
    }
    has_passed = all(
        counts.get("confirmed", 0) >= 0.9 * sum(counts.values())
        for counts in results.values()
    )
    return (
        has_passed,
        f"results: {results}; paths: { {flow.name: flow.paths for flow in client.list_flows()} }",
    )


run_case(main)
