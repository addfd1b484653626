"""A port that is in use raises an alarm and is retried, and the other services run.

Trigger: another process holds the port of [redundancy] for 2 s.
Control: it holds the port of a UDP service.
"""

import socket
import time

from case import IS_CONTROL, read_file

from testbed import enter_host, run_case

TABLES = (
    '[redundancy]\nlisten = "127.0.0.1:9472"\npartner = "127.0.0.2:9472"\n'
    '[[udp]]\nname = "pmu"\nprofile = "c37118"\nlisten = "127.0.0.1:4713"\npeers = ["east"]\n'
)


def main(testbed):
    testbed.start_cluster()
    testbed.add_host("west")
    with enter_host("west"):
        holder = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        holder.bind(("127.0.0.1", 4713 if IS_CONTROL else 9472))
    gateway = testbed.start_gateway("west", "west", TABLES)
    time.sleep(2)
    holder.close()
    time.sleep(2)
    if gateway.poll() is not None:
        return (
            False,
            f"the gateway exited with status {gateway.returncode}: {read_file('gateway-west.log').splitlines()[-1]}",
        )
    return bool(
        testbed.read_alarms("west", "device_error")
        and testbed.read_alarms("west", "flow_protected")
    ), "the gateway runs"


run_case(main)
