"""`max_flows` limits the open flows of one source in one class, and a version that breaks the policy is refused.

The quota is 1, and the source has one online trip flow. Trigger: a version adds two trip circuits. Control: the quota is 3.
"""

from case import IS_CONTROL
from deployment import Deployment, create_spec, run_case


def main(binary):
    deployment = Deployment(binary, "a-b b-c a-c", "abc", {"source": "a", "sink": "c"})
    max_flows, spec = 3 if IS_CONTROL else 1, create_spec(["sink"])
    deployment.policy = [f"*,*,*,{max_flows},,,"]
    client = deployment.start().connect_client("source")
    client.open_flow("online", **spec)
    deployment.circuits = {("source", name): spec for name in ["first", "second"]}
    print(deployment.configure(check=False).stdout)
    result = deployment.run_cli("publish deployment/network.toml", "a", check=False)
    flow_count = len(client.list_flows())
    return (
        flow_count <= max_flows,
        f"publish exited {result.returncode}; the source has {flow_count} trip flows with {max_flows=}",
    )


run_case(main)
