"""`configure` ignores row order. The trigger is sorting policy.csv."""

from case import IS_CONTROL, write_file
from deployment import POLICY_HEADER, TRIANGLE, run_case


def main(deployment):
    deployment.write_inventory(**TRIANGLE)
    rows = ["scada,*,*,,,,\n", "meter,*,*,,,,\n"]
    write_file("inventory/policy.csv", POLICY_HEADER + "".join(rows))
    deployment.run_configure()
    write_file(
        "inventory/policy.csv",
        POLICY_HEADER + "".join(rows if IS_CONTROL else sorted(rows)),
    )
    line = deployment.run_configure().stdout.splitlines()[0]
    return "unchanged" in line, f"the second configure printed: {line}"


run_case(main)
