"""A granted flow is in the ledger, and stays open until it is closed.

The links of a1, the first home of a dual-homed endpoint, are cut; its API, a2 and the planner work. The endpoint closes
`trip` and opens it again. Then the links return. With --control, the links are not cut.
"""

import subprocess
import time

from case import IS_CONTROL, run_shell
from cluster import LINKS, run_case


def main(cluster):
    cluster.start()
    cluster.start_receiver("dst", cluster.get_sockets("b1", "b2"))
    connection = f"--endpoint src --relay {','.join(cluster.get_sockets('a1', 'a2'))}"
    open_command = f"flow open trip --to dst --class trip --deadline-ms 250 --protection none {connection}"
    cluster.run_cli(open_command)
    ports = ",".join(
        f"{7000 + 2 * index}-{7001 + 2 * index}"
        for index, link in enumerate(LINKS)
        if "a1" in link
    )
    run_shell(
        "nft 'add table inet cut; add chain inet cut input { type filter hook input priority 0; }'"
    )
    if not IS_CONTROL:
        run_shell(f"nft 'add rule inet cut input udp dport {{ {ports} }} drop'")
    time.sleep(2)
    assert cluster.run_cli(f"send trip OPEN {connection}").endswith(": confirmed")
    assert cluster.run_cli(f"flow close trip {connection}") == "flow trip is closed"
    result = subprocess.run(
        [cluster.binary, *open_command.split()],
        check=False,
        capture_output=True,
        text=True,
    )
    open_names = list(cluster.list_flows())
    run_shell("nft delete table inet cut")
    time.sleep(5)
    outcome = cluster.run_cli(f"send trip OPEN {connection}", check=False)
    has_passed = (
        result.returncode != 0
        or open_names == ["trip"]
        and outcome.endswith(": confirmed")
    )
    return (
        has_passed,
        f"""`flow open` exited {result.returncode} with {(result.stdout + result.stderr).splitlines()[:2]};
        the ledger's flows: {open_names}; `send` 5 s after the links' return: {outcome!r}""",
    )


run_case(main)
