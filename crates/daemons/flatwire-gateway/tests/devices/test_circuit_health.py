"""What the probes and the history say about a flow that several rows share."""

import subprocess
from functools import partial

import pytest
from test_datagrams import WEST_GROUP
from test_services import Grid, Rtu, grid

from testbed import FLATWIRE, create_lan, run_ip, wait_until

__all__ = ["grid"]


def run_command(grid: Grid, *arguments: str) -> subprocess.CompletedProcess[str]:
    [relay] = grid.cluster.summary["endpoints"]["west"]
    command = [FLATWIRE, *arguments, f"--relay={relay}"]
    return subprocess.run(command, check=False, capture_output=True, text=True)


def test_service_that_cannot_deliver_fails_the_probes_of_its_shared_flow(
    grid: Grid, request: pytest.FixtureRequest
) -> None:
    lans = [create_lan(1)[0] for _ in range(2)]
    rows = [
        "name,profile,source,destinations,deadline_ms,group,max_time_ms,destination_interface"
    ]
    for index, lan in enumerate(lans):
        rows.append(
            f"pmu-{index},c37118,west,east,4000,239.1.1.{index}:4713,60000,{lan}"
        )
    for index, lan in enumerate([*lans, grid.lans["west"][0]]):
        run_ip(f"address add 10.77.{index}.1/24 dev {lan}")
        request.addfinalizer(partial(run_ip, f"address flush dev {lan}"))
    grid.services_file.write_text("\n".join(rows))
    grid.publish_rows(None)
    grid.wait_for_health(1)
    run_ip(f"link set {lans[1]}s down")
    grid.gateways[0].read_alarm("peer_lost", "lost its LAN")


def test_slow_tcp_service_becomes_healthy(grid: Grid) -> None:
    grid.publish_rows([Rtu(rate=10).row])
    wait_until(lambda: ",healthy" in run_command(grid, "events", "circuits").stdout)


def test_report_and_events_of_a_service_include_its_earlier_flow(grid: Grid) -> None:
    header = "name,profile,source,destinations,deadline_ms,group,flow"
    for flow in ["first", "second"]:
        row = f"line-7,goose,west,east,4000,{WEST_GROUP},{flow}"
        grid.services_file.write_text(f"{header}\n{row}")
        grid.publish_rows(None)
        wait_until(
            lambda flow=flow: run_command(
                grid, "events", "circuits", "--flow", flow
            ).stdout.count("circuit_state")
        )
    for command in [
        ["report", "availability", "line-7", "--csv"],
        ["events", "circuits", "--flow", "line-7"],
    ]:
        output = run_command(grid, *command).stdout
        assert "west,first," in output and "west,second," in output
