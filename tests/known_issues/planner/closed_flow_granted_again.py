"""A grant is durable on the planners, and the flow stays open.

A source has the home relays a1 and a2. The links of a1 are cut. Through a2, `flow close` closes the flow, and
`flow open` then opens it again. The planner and a2 are healthy throughout. The links of a1 return.

--control   leaves the links of a1 in service
"""

import time

from case import IS_CONTROL
from mesh import run_case

OPEN_COMMAND = "flow open line --endpoint source --to target --class trip --deadline-ms 200 --protection none"


def main(mesh):
    homes = ["a1", "a2"]
    mesh.build_deployment(
        ["a1-b", "a2-b"], ["b"], {"source": homes, "target": ["b"]}
    ).start_all()
    assert mesh.run_cli(OPEN_COMMAND, homes)[0] == 0
    time.sleep(0.5)
    mesh.set_loss(["a1-b"], 0 if IS_CONTROL else 100)
    time.sleep(2)
    close_status, close_text = mesh.run_cli("flow close line --endpoint source", homes)
    assert close_status == 0 and not mesh.list_flows("b"), close_text
    open_status, open_text = mesh.run_cli(OPEN_COMMAND, homes)
    print(close_text, open_text, sep="\n")
    mesh.set_loss(["a1-b"], 0)
    time.sleep(5)
    names = [flow["name"] for flow in mesh.list_flows("b")]
    send_text = mesh.run_cli("send line OPEN --endpoint source", homes)[1]
    return (
        (open_status == 0) == (names == ["line"]),
        f"the second open exited {open_status}, and the ledger has {names}; send prints: {send_text}",
    )


run_case(main)
