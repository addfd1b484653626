"""VLAN and bond interfaces. Both are simulated, since a test host's kernel may lack them."""

import subprocess
from pathlib import Path

import pytest
from conftest import StartGateway
from test_contracts import build_state
from test_datagrams import EAST_GROUP, WEST_GROUP, collect_frames, format_goose
from test_lan_faults import LONG_DEADLINE, wait_for_lan

from testbed import build_library, create_lan, open_raw_socket, run_ip, wait_until


def test_vlan_interface_raises_lan_down_and_gets_no_frame(
    start_gateway: StartGateway, tmp_path: Path
) -> None:
    west_lan, east_lan = create_lan(2), create_lan(2)
    east = start_gateway("east", format_goose(east_lan[0], ["west"], EAST_GROUP))
    start_gateway(
        "west", format_goose(west_lan[0], ["east"], WEST_GROUP) + LONG_DEADLINE
    )
    wait_for_lan(east, True)
    (tmp_path / "vlan").mkdir()
    (tmp_path / "vlan" / east_lan[0]).touch()
    # The suite has its own /proc, and the mount ends with the gateway.
    subprocess.run(
        ["mount", "--bind", tmp_path, f"/proc/{east.process.pid}/net"], check=True
    )
    east.read_alarm("lan_down", "set interface to its parent")
    raw, received = open_raw_socket(west_lan[1]), collect_frames(east_lan[1])
    wait_until(
        lambda: raw.send(build_state(1, 65, 7, 0)) and east.count_alarms("device_error")
    )
    assert not received


def test_failed_bond_member_names_the_frames_that_were_confirmed_just_before(
    start_gateway: StartGateway, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    west_lan, east_lan = create_lan(2), create_lan(2)
    start_gateway(
        "west", format_goose(west_lan[0], ["east"], WEST_GROUP) + LONG_DEADLINE
    )
    monkeypatch.setenv("LD_PRELOAD", build_library("bond_members.c", tmp_path))
    bond = east_lan[0].partition("p")[0]
    east = start_gateway("east", format_goose(bond, ["west"], EAST_GROUP))
    raw, received = open_raw_socket(west_lan[1]), collect_frames(east_lan[1])

    def fail_member_after_frame() -> int:
        """Return the alarm count, which is zero until the gateway has seen a failure."""
        run_ip(f"link set {east_lan[1]}s up")
        received.clear()
        wait_until(lambda: raw.send(build_state(1, 65, 7, 0)) and received)
        run_ip(f"link set {east_lan[1]}s down")
        return east.count_alarms("message_failed")

    wait_until(fail_member_after_frame)
    east.read_alarm("message_failed", "the LAN fault may have lost")
