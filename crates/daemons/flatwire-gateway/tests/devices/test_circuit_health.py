"""What the probes and the history say about a flow that several rows share."""

import subprocess
import time
from functools import partial

import pytest
from test_contracts import build_state
from test_datagrams import WEST_GROUP
from test_handover import Device
from test_known_issues import KnownIssueError
from test_services import HEADER, Grid, Rtu, format_trip, grid

from testbed import FLATWIRE, create_lan, open_raw_socket, run_ip, wait_until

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
    directory = grid.directory / "hosts/west/relay"
    arguments = ["--flow=line-7", f"--state-directory={directory}"]

    def has_stored_rows() -> bool:
        output = run_command(grid, "events", "circuits", *arguments).stdout
        return "west,first," in output and "west,second," in output

    wait_until(has_stored_rows)


def test_removed_circuit_is_not_unavailable(grid: Grid) -> None:
    """The relay closes it before the gateway has the version. A stall of 3 s excuses the alarm."""
    grid.publish_rows([format_trip("A")])
    grid.wait_for_health(1)
    start = time.monotonic()
    grid.publish_rows([])
    alarm_count = grid.gateways[0].count_alarms("flow_unavailable")
    assert alarm_count == 0 or time.monotonic() > start + 3


@pytest.mark.xfail(reason="known issue 22.4", raises=KnownIssueError, strict=True)
def test_frame_of_a_row_that_is_being_removed_raises_no_alarm(grid: Grid) -> None:
    raw, blocks = open_raw_socket(grid.lans["west"][1]), list("ABCDEFGH")

    def publish_blocks() -> None:
        rows = [f"{format_trip(block)},,flow-{block}" for block in blocks]
        grid.services_file.write_text("\n".join([f"{HEADER},flow", *rows]))
        grid.publish_rows(None)

    publish_blocks()
    wait_until(lambda: grid.gateways[0].count_alarms("flow_protected") >= len(blocks))
    while blocks:
        frame = partial(build_state, 1, ord(blocks.pop()), repeat=0)
        publisher = Device(lambda index, frame=frame: raw.send(frame(index)))
        publish_blocks()
        publisher.stop_sending()
        if grid.gateways[0].count_alarms("message_rejected"):
            raise KnownIssueError("a publication raised message_rejected")


@pytest.mark.xfail(reason="known issue 21.30", raises=KnownIssueError, strict=True)
def test_flow_with_an_unheard_publisher_is_not_healthy(grid: Grid) -> None:
    grid.services_file.write_text(f"{HEADER},max_time_ms\n{format_trip('A')},,60000")
    grid.publish_rows(None)
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        if grid.gateways[0].read_metric("healthy"):
            raise KnownIssueError("the metric is 1 before the publisher's first frame")
        time.sleep(0.1)
