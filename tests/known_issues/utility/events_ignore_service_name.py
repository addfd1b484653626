"""`flatwire events trips --flow SERVICE` prints nothing and exits 0, although the other commands take a service's name."""

import time

from substations import Grid, Publisher, create_goose_row, require, run_case, wait_until


def main(flatwire):
    grid = Grid(
        flatwire, [create_goose_row("line-7", "north", "center", 0x10)]
    ).start_grid()
    publisher = Publisher("north", 0x10)

    def has_trip_row():
        publisher.send_trip()
        time.sleep(0.5)
        return "accepted" in grid.run_cli("events trips north-1", check=False)

    require(wait_until(has_trip_row), "a row for a trip")
    result = grid.capture_cli("events trips north-1 --flow line-7")
    has_row = "accepted" in result.stdout
    return (
        has_row or result.returncode != 0,
        f"the command exited {result.returncode}, with {has_row=}",
    )


run_case(main)
