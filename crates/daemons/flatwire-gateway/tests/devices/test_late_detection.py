"""Alarms for the frames that a fault may have lost before it was detected."""

import signal

from conftest import StartGateway
from test_contracts import build_state
from test_datagrams import EAST_GROUP, WEST_GROUP, collect_frames, format_goose
from test_lan_faults import LONG_DEADLINE, PUBLISHER, start_pair, wait_for_lan

from testbed import create_lan, open_raw_socket, run_ip, wait_until


def test_lan_fault_names_the_frames_that_were_confirmed_just_before_it(
    start_gateway: StartGateway,
) -> None:
    west_lan, east_lan = create_lan(2), create_lan(2)
    east = start_gateway("east", format_goose(east_lan[0], ["west"], EAST_GROUP))
    start_gateway(
        "west", format_goose(west_lan[0], ["east"], WEST_GROUP) + LONG_DEADLINE
    )
    raw, received = open_raw_socket(west_lan[1]), collect_frames(east_lan[1])

    def cut_cable_after_frame() -> int:
        """Return the alarm count, which is zero if a host stall outlasted the history."""
        run_ip(f"link set {east_lan[0]}s up")
        wait_for_lan(east, True)
        received.clear()
        wait_until(lambda: raw.send(build_state(1, 65, 7, 0)) and received)
        run_ip(f"link set {east_lan[0]}s down")
        wait_for_lan(east, False)
        return east.count_alarms("message_failed")

    wait_until(cut_cable_after_frame)
    alarm = east.read_alarm("message_failed", "the LAN fault may have lost")
    assert PUBLISHER in alarm["device"] and "stNum 7" in alarm["detail"]


def test_takeover_names_the_frames_that_no_gateway_carried(
    start_gateway: StartGateway,
) -> None:
    lan = create_lan(3)
    pair = start_pair(start_gateway, lan, ["127.0.0.1"] * 2)
    raw = open_raw_socket(lan[2])

    def stop_active_gateway() -> int:
        """Send frames during a takeover, and return the count of its alarms."""
        wait_until(
            lambda: sum(gateway.read_metric("active") or 0 for gateway in pair) == 1
        )
        pair.sort(key=lambda gateway: not gateway.read_metric("active"))
        pair[0].process.send_signal(signal.SIGSTOP)
        wait_until(
            lambda: raw.send(build_state(1, 65, 7, 0)) and pair[1].read_metric("active")
        )
        pair[0].process.send_signal(signal.SIGCONT)
        return pair[1].count_alarms("message_failed")

    wait_until(stop_active_gateway)
    alarm = pair[1].read_alarm("message_failed", "the takeover may have lost")
    assert PUBLISHER in alarm["device"] and "stNum 7" in alarm["detail"]
