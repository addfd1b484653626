"""`plan` caps slots at 95% of a link.

A line's capacity_bps is lowered to just above its present cover. The trigger is `--previous`.
"""

from case import IS_CONTROL, write_file
from deployment import FLOW_HEADER, TRIANGLE, read_rows, run_case, write_rows
from random_inventory import HEADER_BYTES, run_plan


def main(deployment):
    deployment.write_inventory(**TRIANGLE, schedule=None, latency_ms=2)
    write_file(
        "inventory/flows.csv",
        f"{FLOW_HEADER},standing\nline-7,scada,breaker,trip,40,250,3,10,true\n",
    )
    run_plan(deployment, "inventory", "first")
    rows = read_rows("inventory/links.csv")
    rows[0]["capacity_bps"] = 2_304_000
    write_rows("inventory/links.csv", rows)
    run_plan(
        deployment,
        "inventory",
        "second",
        *([] if IS_CONTROL else ["--previous", "first"]),
    )
    row = read_rows("second/schedule.csv")[0]
    ratio = (
        (int(row["cell_bytes"]) + HEADER_BYTES)
        * 8e6
        * int(row["cells_per_slot"])
        / int(row["period_us"])
        / 2_304_000
    )
    return (
        ratio <= 0.95,
        f"the schedule takes {ratio:.1%} of the link; upgrades.csv has {len(read_rows('second/upgrades.csv'))} rows",
    )


run_case(main)
