"""Opens and closes flows for the recorder, in a process that has the client of the running release."""

import itertools
import json
import sys

import flatwire
from cluster import RECOVERY_TIMEOUT_S
from grid import create_spec


def fill_grid(client: flatwire.Client) -> dict[str, object]:
    """Open identical flows until one is refused, and return their number and the reason."""
    spec = create_spec(["dual-receiver"], "control", 100, 250)
    for flow_count in itertools.count():
        try:
            client.open_flow(f"probe-{flow_count}", **spec)
        except flatwire.RefusedError as error:
            return {"flow_count": flow_count, "reason": str(error)}
    raise AssertionError("unreachable")


def close_flows(client: flatwire.Client, prefix: str) -> None:
    for flow in client.list_flows():
        if flow.name.startswith(prefix):
            client.close_flow(flow.name)


if __name__ == "__main__":
    endpoint, sockets, command, *arguments = sys.argv[1:]
    with flatwire.Client(
        endpoint, json.loads(sockets), timeout_s=RECOVERY_TIMEOUT_S
    ) as client:
        commands = {"fill": fill_grid, "close": close_flows}
        print(json.dumps(commands[command](client, *arguments)))
