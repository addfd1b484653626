"""A repair between `upgrade plan` and the restart puts both routes of a protected flow into one batch.

The homes a and b are joined by four transit relays. The lines outside one batch fail for a moment.
"""

import json

from case import wait_until
from deployment import Deployment, create_spec, run_case

TRANSIT_RELAYS = {"x", "y", "z", "w"}


def main(binary):
    links = " ".join(f"a-{relay} {relay}-b" for relay in sorted(TRANSIT_RELAYS))
    deployment = Deployment(binary, links, "a", {"source": "a", "sink": "b"}).start()
    client = deployment.connect_client("source")
    client.open_flow("trip", **create_spec(["sink"]))

    def get_transit_relays():
        [flow] = client.list_flows()
        return {path[1] for path in flow.paths}

    plan = json.loads(deployment.run_cli("upgrade plan --json --all", "a").stdout)
    batches = [set(batch["relays"]) & TRANSIT_RELAYS for batch in plan["batches"]]
    used = get_transit_relays()
    batch = next(batch for batch in batches if batch & used and batch - used)
    cut_relays = TRANSIT_RELAYS - batch
    deployment.cut_links([f"a-{relay}" for relay in cut_relays])
    assert wait_until(lambda: not get_transit_relays() & cut_relays, 10)
    deployment.cut_links([])
    has_left_batch = wait_until(lambda: get_transit_relays() - batch, 5)
    return bool(has_left_batch), (
        f"with every line back in service, the routes cross {get_transit_relays()}; the batch is {batch}"
    )


run_case(main)
