"""A CSV form that is not documented exits 2 with file, line and cause.

Four trip circuits run. The engineer edits the ignored `notes` column of the first row in a text editor.
The trigger is a missing closing quotation mark.
"""

import json
import time

from case import IS_CONTROL, wait_until, write_file
from deployment import FLOW_HEADER, TRIANGLE, run_case


def write_flows(first_note):
    rows = [
        f"trip-{index},scada,breaker,trip,400,250,3,10,true,{note}\n"
        for index, note in enumerate([first_note, "bay 2", "bay 3", "bay 4"])
    ]
    write_file("inventory/flows.csv", FLOW_HEADER + ",standing,notes\n" + "".join(rows))


def main(deployment):
    deployment.write_inventory(**TRIANGLE)
    write_flows("bay 1")
    deployment.start_cluster()
    list_names = lambda: [
        flow["name"]
        for flow in json.loads(
            deployment.run_cli("flow", "list", "--json", relay="center-1").stdout
        )
    ]
    assert wait_until(lambda: len(list_names()) == 4)
    write_flows('"bay 1, north"' if IS_CONTROL else '"bay 1, north')
    if (result := deployment.run_cli("check", "inventory", check=False)).returncode:
        return not IS_CONTROL, f"check refuses the file: {result.stderr}"
    print(
        result.stdout
        + deployment.run_configure().stderr
        + deployment.run_cli(
            "publish", "deployment/network.toml", relay="center-1"
        ).stdout,
        end="",
    )
    time.sleep(2)
    return (
        len(names := list_names()) == 4,
        f"check, configure and publish exit 0; of 4 circuits in flows.csv, these are open: {names}",
    )


run_case(main)
