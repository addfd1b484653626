"""`flatwire plan` fails on an inventory that has `services.csv` and no `flows.csv`, which `configure` accepts."""

from substations import Grid, create_goose_row, run_case


def main(flatwire):
    grid = Grid(flatwire, [create_goose_row("line-7", "north", "center", 0x10)])
    grid.configure_network()
    result = grid.capture_cli("plan inventory --output-directory plan")
    return result.returncode == 0, f"plan exited {result.returncode}: {result.stderr}"


run_case(main)
