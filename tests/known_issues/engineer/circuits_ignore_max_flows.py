"""Quotas apply. The policy has max_flows = 1, and a source requests three trip flows. The trigger is that they are standing."""

from case import IS_CONTROL, write_file
from deployment import FLOW_HEADER, POLICY_HEADER, TRIANGLE, run_case


def main(deployment):
    deployment.write_inventory(**TRIANGLE)
    write_file("inventory/policy.csv", POLICY_HEADER + "*,*,*,1,,,\n")
    write_file(
        "inventory/flows.csv",
        FLOW_HEADER
        + ",standing\n"
        + "".join(
            f"trip-{index},scada,breaker,trip,400,250,3,10,{not IS_CONTROL}\n"
            for index in range(3)
        ),
    )
    if "max_flows" in (
        warnings := deployment.run_cli("check", "inventory", check=False).stderr
    ):
        return True, warnings
    deployment.start_cluster()
    exit_statuses = [
        deployment.run_cli(
            "flow",
            "open",
            f"trip-{index}",
            "--endpoint",
            "scada",
            "--to",
            "breaker",
            "--class",
            "trip",
            "--deadline-ms",
            400,
            relay="center-1",
            check=False,
        ).returncode
        for index in range(3)
    ]
    return exit_statuses.count(
        0
    ) == 1, f"check does not mention max_flows; the three opens exit {exit_statuses}"


run_case(main)
