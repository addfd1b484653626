"""A gateway's alarm gets `cleared` while its fault holds, when the gateway is out of reach or its only home restarts.

Promise (M.4, docs/alarms.md): each fault gets one `raised` and one `cleared` notification. While its subject is out of
reach, an alarm stays as it is.

Trigger: a publisher dies and stays dead, so its gateway raises `device_silent`. The gateway's host then freezes for 25 s
(SIGSTOP). The console sends `cleared`, and after SIGCONT a second `raised`. Other triggers:
  --kill           the gateway is killed, and stays down
  --restart-relay  the gateway keeps running, and its only home relay is restarted (up to five times; it is a race)
"""

import signal
import sys
import time

from case import IS_CONTROL
from substations import Grid, Publisher, create_goose_row, require, run_case, wait_until


def main(flatwire):
    restarts_relay = "--restart-relay" in sys.argv
    grid = Grid(
        flatwire,
        [create_goose_row("line-7", "north", "center", 0x10)],
        home_count=1 if restarts_relay else 2,
    ).start_grid()
    publisher = Publisher("north", 0x10)
    grid.wait_for_healthy()
    receiver = grid.start_console()
    list_actions = lambda: receiver.list_actions(
        kind="device_silent", source="north-gateway"
    )
    receiver.print_event("the publisher dies, and stays dead")
    publisher.is_running = False
    require(wait_until(list_actions), "device_silent to be raised")
    if IS_CONTROL:
        time.sleep(35)
    elif restarts_relay:
        for _ in range(5):
            receiver.print_event("north-1 restarts")
            grid.stop_process("north-1")
            time.sleep(1)
            grid.start_relay("north-1")
            if wait_until(lambda: len(list_actions()) > 2, 12.3):
                break
    else:
        receiver.print_event("the gateway stops")
        grid.processes["north-gateway"].send_signal(
            signal.SIGKILL if "--kill" in sys.argv else signal.SIGSTOP
        )
        time.sleep(25)
        if "--kill" not in sys.argv:
            receiver.print_event("the gateway continues")
            grid.processes["north-gateway"].send_signal(signal.SIGCONT)
            time.sleep(10)
    return (
        list_actions() == ["raised"],
        f"the publisher never returned, and its device_silent had the notifications {list_actions()}",
    )


run_case(main)
