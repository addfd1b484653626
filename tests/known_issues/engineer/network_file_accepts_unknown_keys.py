"""An unknown key is an error, and any edit invalidates network.toml. The trigger is a key added to a schedule."""

from case import IS_CONTROL, read_file, write_file
from deployment import TRIANGLE, run_case


def main(deployment):
    deployment.write_inventory(**TRIANGLE).run_configure()
    table = "[[network.links]]\n" if IS_CONTROL else "[[network.links.schedules]]\n"
    write_file(
        "edited.toml",
        read_file("deployment/network.toml").replace(
            table, table + "period_ms = 1\n", 1
        ),
    )
    result = deployment.run_cli("check", "edited.toml", check=False)
    return (
        result.returncode == 2,
        f"with period_ms added to {table}, check exits {result.returncode} {result.stdout}",
    )


run_case(main)
