"""The firewall, the static neighbor and the routes of a link are in place before its first cell.

The link north-east is added by the steps of docs/operations.md. It is a routed line, so the neighbor's address is in no
subnet of its interface. The host has a default route into its site LAN, on which no cell may appear.

--control stops north during the publication, so that it starts with the new version.
"""

import os
import re
import time

from case import IS_CONTROL, read_file, wait_until
from mesh import Link, iter_packets, run_case, run_shell

SCHEDULE = (1400, 1000, 1)


def main(mesh):
    links = [
        Link("north", "center", SCHEDULE),
        Link("north", "east", SCHEDULE),
        Link("center", "east", SCHEDULE),
    ]
    links[1].is_listed = False
    mesh.build_grid(links, planner="center")
    run_shell(
        "ip address flush dev wan1; ip address add 10.2.0.1/32 dev wan1; ip link add lan0 up type veth peer port9x1 netns carrier;"
        "ip -n carrier link set port9x1 up; ip address add 192.168.0.2/24 dev lan0; ip route add default via 192.168.0.1;"
        "ip neighbor add 192.168.0.1 lladdr 02:00:00:00:09:09 dev lan0",
        "north",
    )
    mesh.start_grid()
    mesh.start_capture("lan", 9, 1)
    links[1].is_listed = True
    mesh.configure_version()
    time.sleep(3)
    if IS_CONTROL:
        mesh.stop_process("north")
        time.sleep(1)
    mesh.publish_version()
    if IS_CONTROL:
        network_file = re.search(
            r'network_file = "(.*)"', read_file("deployment/hosts/north/relay.toml")
        )[1]
        mesh.run_cli(
            f"fetch {os.path.join('deployment/hosts/north', network_file)}", "center"
        )
        mesh.start_relay("north")
    assert wait_until(lambda: mesh.is_healthy("north")), (
        "the new link did not enter service"
    )
    mesh.stop_captures()
    cell_count = sum(
        wire_bytes >= SCHEDULE[0] + 42 for _, wire_bytes, _ in iter_packets("lan.pcap")
    )
    return (
        cell_count == 0,
        f"{cell_count} cells of the new link left through the site LAN",
    )


run_case(main)
