"""The states of the tutorial's circuits, in the console and in the availability report.

Hosts stall, so the tests assert least durations, and print the measured ones.
"""

import datetime
import json
import signal
import time
import urllib.request

import pytest
from conftest import Tutorial
from console_harness import open_page, save_screenshot, wait_until
from playwright.sync_api import expect

CONSOLE_URL = "http://127.0.0.1:9470/"
SERVICE = "NORTH_P1.PROT.Intertrip"
FLOW = "trip-goose-north-gateway+center-gateway"
RELAYS = ["north-1", "north-2", "center-1", "center-2"]


def read_time() -> str:
    return datetime.datetime.now(datetime.UTC).isoformat()


def read_report(tutorial: Tutorial, since: str, *options: str) -> list[dict[str, str]]:
    return tutorial.read_rows(
        "report", "availability", SERVICE, "--csv", f"--since={since}", *options
    )


def wait_for_health() -> None:
    def is_healthy() -> bool:
        with urllib.request.urlopen(CONSOLE_URL + "api/overview") as response:
            overview = json.load(response)
        is_ready = overview["relay_states"] == ["up"] * len(RELAYS)
        return is_ready and not overview["unavailable_circuits"]

    wait_until(is_healthy)


def test_trip_and_command_arrive_and_repeats_are_counted(tutorial: Tutorial) -> None:
    assert "NORTH_P1PROT/LLN0$GO$Intertrip = True" in tutorial.output
    assert "command confirmed" in tutorial.output
    rows = tutorial.read_rows("events", "trips", "--flow", FLOW)
    delivered = [row for row in rows if row["event"] == "delivered"]
    assert [(row["st_num"], bool(row["repeat_count"])) for row in delivered] == [
        ("1", False),
        ("1", True),
        ("2", False),
    ]


def test_cut_reads_the_same_after_a_stop_and_a_crash_of_every_relay(
    tutorial: Tutorial,
) -> None:
    wait_for_health()
    since = read_time()
    with tutorial.cut_lines():
        time.sleep(2)
        tutorial.send_signal("ied.py north", signal.SIGUSR1)
        tutorial.stop_job("north-1/relay.toml")
        tutorial.start_relay("north-1")
        time.sleep(8)
    time.sleep(3)
    until = f"--until={read_time()}"
    [expected] = read_report(tutorial, since, until)
    print(expected)
    assert float(expected["longest_s"]) >= 9.8 and int(expected["failed_trips"]) >= 1
    assert (expected["gap_s"], expected["services"]) == ("0.00", SERVICE)
    for number in [signal.SIGTERM, signal.SIGKILL]:
        stop_time = read_time()
        for relay in RELAYS:
            tutorial.stop_job(f"{relay}/relay.toml", number)
        time.sleep(2)
        for relay in RELAYS:
            tutorial.start_relay(relay)
        wait_until(lambda: tutorial.run_flatwire("status").returncode == 0)
        wait_for_health()
        [row] = read_report(tutorial, since, until)
        assert row["outage_s"] == expected["outage_s"] and row["gap_s"] == "0.00"
        # The gateway has seen the outage of its homes. Whatever it cannot vouch for is a gap.
        rows = read_report(tutorial, stop_time, "--outages")
        print(rows)
        assert sum(float(row["duration_s"]) for row in rows) >= 2


def test_time_without_any_record_is_a_gap(tutorial: Tutorial) -> None:
    since = read_time()
    jobs = ["north-gateway.toml", "north-1/relay.toml", "north-2/relay.toml"]
    for job in jobs:
        tutorial.stop_job(job)
    result = tutorial.run_flatwire("report", "availability", SERVICE)
    assert result.returncode == 1 and "no record from relay north-1" in result.stderr
    tutorial.start_relay("north-1")
    tutorial.start_relay("north-2")
    tutorial.start_gateway("north")
    wait_for_health()
    [row] = read_report(tutorial, since)
    assert float(row["gap_s"]) >= 4 and row["complete"] == "false"
    assert "the relay stopped" in read_report(tutorial, since, "--outages")[0]["cause"]


def test_spare_ied_with_another_address_trips_and_is_supervised(
    tutorial: Tutorial,
) -> None:
    tutorial.stop_job("ied.py north")
    tutorial.run_commands(
        "ip link set north-ied address 02:00:00:00:00:99; : >center-ied.log\n"
        "python3 ied.py north >north-ied.log &"
    )
    log_file = tutorial.directory / "center-ied.log"
    wait_until(lambda: "Intertrip = False" in log_file.read_text())
    tutorial.send_signal("ied.py north", signal.SIGUSR1)
    wait_until(lambda: "Intertrip = True" in log_file.read_text())
    # By then, a gateway that still expected the old address would have raised its alarm.
    time.sleep(3)
    wait_until(
        lambda: tutorial.run_commands(
            f"flatwire circuit test {SERVICE} --duration-s 2 && echo passed"
        ).endswith("passed\n")
    )


@pytest.mark.parametrize(
    ("job", "state", "cause"),
    [
        ("center-gateway.toml", "faulted", "peer center-gateway"),
        ("north-gateway.toml", "no gateway", "the gateway at the source"),
        ("ied.py north", "faulted", "a sender is silent"),
    ],
)
def test_circuit_with_working_routes_is_not_shown_as_healthy(
    tutorial: Tutorial, job: str, state: str, cause: str
) -> None:
    wait_for_health()
    with open_page(CONSOLE_URL) as page:
        tile = page.locator("#summary a", has_text="Trip flows protected")
        expect(tile).to_contain_text("2 / 2")
        since, start = read_time(), time.monotonic()
        tutorial.send_signal(job, signal.SIGSTOP)
        try:
            row = page.locator("#panel tr", has_text=SERVICE)
            expect(row).to_contain_text(cause)
            expect(row.locator(".badge").first).to_have_text(state)
            expect(tile).to_contain_text("faulted")
            expect(tile).not_to_contain_text("2 / 2")
            series = f'unavailable{{source="north-gateway",flow="{FLOW}",state="{state.replace(" ", "_")}"}} 1'
            assert (
                f"flatwire_circuit_{series}"
                in page.request.get(CONSOLE_URL + "metrics").text()
            )
            save_screenshot(page, f"circuit-list-{job.split('.')[0]}")
            page.get_by_role("link", name="Alarms").click()
            expect(page.locator("#panel")).to_contain_text(
                f"circuit outage · north-gateway · {FLOW}"
            )
            save_screenshot(page, "alarms")
            page.go_back()
            row.get_by_role("link").first.click()
            expect(page.locator("#state-since")).to_contain_text(f"{state} since")
        finally:
            tutorial.send_signal(job, signal.SIGCONT)
        duration_s = time.monotonic() - start
        expect(page.locator("#state-since")).to_contain_text("healthy since")
        expect(page.locator("#history tr", has_text=cause).first).to_be_visible()
        expect(
            page.locator(f".timeline i.{state.replace(' ', '_')}").last
        ).to_be_visible()
        save_screenshot(page, f"circuit-history-{job.split('.')[0]}")
    rows = read_report(tutorial, since, "--outages")
    print(f"stopped for {duration_s:.2f} s", rows)
    assert any(cause in row["cause"] for row in rows)
