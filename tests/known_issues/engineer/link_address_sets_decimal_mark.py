"""A comma-separated file whose numbers do not decide the decimal mark uses the point.

links.csv has latencies with three decimals. The trigger is a link address whose last three octets
have three digits each, such as 192.168.100.101.
"""

import re

from case import IS_CONTROL, read_file
from deployment import TRIANGLE, read_rows, run_case, write_rows


def main(deployment):
    deployment.write_inventory(**TRIANGLE)
    rows, host_number = read_rows("inventory/links.csv"), 1 if IS_CONTROL else 101
    for row in rows:
        row.update(latency_ms="2.125", min_latency_ms="1.250")
    rows[-1].update(
        a_address=f"192.168.100.{host_number}",
        b_address=f"192.168.100.{host_number + 1}",
    )
    write_rows("inventory/links.csv", rows)
    print(
        deployment.run_cli("check", "inventory").stdout
        + deployment.run_configure().stderr,
        end="",
    )
    values = sorted(
        set(
            re.findall(
                r"^(\w*latency_ns) = (\d+)",
                read_file("deployment/network.toml"),
                re.MULTILINE,
            )
        )
    )
    return values == [
        ("latency_ns", "2125000"),
        ("min_latency_ns", "1250000"),
    ], f"latency_ms 2.125 and min_latency_ms 1.250 were signed as {values}"


run_case(main)
