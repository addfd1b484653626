"""The headroom rates of upgrades.csv also hold the replacement routes.

The trigger is planning on those rates. The control plans on 10 Gbit/s lines, and so shows that faster lines hold them.
"""

from case import IS_CONTROL
from deployment import read_rows, run_case
from random_inventory import copy_with_rates, run_plan, write_random_inventory


def main(deployment):
    write_random_inventory(deployment, 27)  # 16 online flows
    run_plan(deployment, "inventory", "plan")
    rates = {
        (row["a"], row["b"]): row["headroom_capacity_bps"]
        for row in read_rows("plan/upgrades.csv")
    }
    copy_with_rates(
        "upgraded",
        {(row["a"], row["b"]): 10**10 for row in read_rows("inventory/links.csv")}
        if IS_CONTROL
        else rates,
    )
    run_plan(deployment, "upgraded", "plan")
    gap_count = sum(
        int(row["for_lack_of_capacity"])
        for row in read_rows("plan/restoration_gaps.csv")
    )
    return (
        gap_count == 0,
        f"upgrades.csv listed {len(rates)} lines; afterwards {gap_count} replacement routes lack capacity, and it lists {len(read_rows('plan/upgrades.csv'))}",
    )


run_case(main)
