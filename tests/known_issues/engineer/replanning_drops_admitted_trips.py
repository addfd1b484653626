"""Scarce capacity goes first to the permanent flows of the previous plan.

The same inventory is planned twice. The trigger is `--previous` in the second run.
"""

from case import IS_CONTROL
from deployment import read_rows, run_case
from random_inventory import run_plan, write_random_inventory


def main(deployment):
    write_random_inventory(deployment, 46)  # 35 permanent flows, 21 of them standing
    _, first = run_plan(deployment, "inventory", "first")
    _, second = run_plan(
        deployment,
        "inventory",
        "second",
        *([] if IS_CONTROL else ["--previous", "first"]),
    )
    flows = {
        row["name"]: (row["name"], row["class"], f"standing={row['standing']}")
        for row in read_rows("inventory/flows.csv")
    }
    dropped, added = (
        [flows[name] for name in a if name not in b]
        for a, b in [(first, second), (second, first)]
    )
    return (
        not dropped,
        f"the second plan of an unchanged inventory refuses {dropped}, and newly admits {added}",
    )


run_case(main)
