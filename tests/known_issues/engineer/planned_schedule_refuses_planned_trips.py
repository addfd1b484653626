"""With the rates of upgrades.csv and the schedule.csv of `plan` copied into
the inventory, `configure` gives a circuit to every standing flow that `plan` admitted.

The trigger is the copy of schedule.csv. Without it, `configure` chooses the same schedules itself.
"""

import re
import shutil

from case import IS_CONTROL, read_file
from deployment import read_rows, run_case, write_rows
from random_inventory import run_plan, write_random_inventory


def main(deployment):
    write_random_inventory(deployment, 39)  # 7 relays, 8 links, 21 standing flows
    run_plan(deployment, "inventory", "plan")
    rates = {
        (row["a"], row["b"]): row["required_capacity_bps"]
        for row in read_rows("plan/upgrades.csv")
    }
    write_rows(
        "inventory/links.csv",
        [
            {
                **row,
                "capacity_bps": rates.get((row["a"], row["b"]), row["capacity_bps"]),
            }
            for row in read_rows("inventory/links.csv")
        ],
    )
    _, admitted = run_plan(deployment, "inventory", "plan")
    if not IS_CONTROL:
        shutil.copy("plan/schedule.csv", "inventory")
    refusals = re.findall(
        r'flow "([^"]+)" would be refused: (.*)', deployment.run_configure().stderr
    )
    schedules = [
        line.rsplit(",", 2)[0]
        for line in deployment.run_cli(
            "schedule", "deployment/network.toml", "--csv"
        ).stdout.splitlines()
    ]
    print(
        "the version has the plan's schedules:",
        schedules == read_file("plan/schedule.csv").splitlines(),
    )
    classes = {row["name"]: row["class"] for row in read_rows("inventory/flows.csv")}
    refusals = [
        (name, classes[name], cause) for name, cause in refusals if name in admitted
    ]
    return (
        not refusals,
        f"plan admitted {len(admitted)} of {len(classes)} standing flows; configure gave no circuit to {refusals}",
    )


run_case(main)
