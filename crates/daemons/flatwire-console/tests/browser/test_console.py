"""The console as an operator uses it."""

import contextlib
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from console_harness import (
    FLATWIRE,
    REPOSITORY,
    Cluster,
    Prometheus,
    open_page,
    read_url,
    save_screenshot,
    start_process,
    wait_until,
)
from playwright.sync_api import Locator, Page, expect

SOUTH_RELAY = '<img src=x "south" \\1'
POLL_FLOW = "<i poll"
TRIP_TILE = "Trip flows protected"
FAILURE_TILE = "Trips failed in 15"
OTHER_TILE = "Other flows healthy"
HEALTHY_ELEMENTS = (
    ":is(#summary, #map, #panel) :is(.up, .protected, .in_service, .load-low)"
)


@pytest.fixture
def stack() -> Iterator[contextlib.ExitStack]:
    with contextlib.ExitStack() as exit_stack:
        yield exit_stack


def get_tile(page: Page, title: str) -> Locator:
    return page.locator("#summary a", has_text=title)


def expect_tile(page: Page, title: str, value: str, detail: str) -> None:
    expect(get_tile(page, title).locator("strong, span")).to_have_text([value, detail])


def get_rows(page: Page) -> Locator:
    return page.locator("#panel tbody tr")


def check_link_search(page: Page) -> None:
    expect(page.locator("#active-filter")).to_have_text("Filter: class tripClear")
    page.get_by_role("link", name="Links", exact=True).click()
    expect(get_rows(page).locator(".leased")).to_have_count(4)
    for text in [" west-1 - north-1 ", "NORTH\u20111\u2014west\u22121"]:
        page.get_by_label("Search").fill(text)
        expect(page.locator("#active-filter")).to_contain_text(text.strip())
        expect(get_rows(page)).to_have_text([re.compile("west-1 . north-1leased")])
    page.get_by_role("link", name="Clear").click()
    expect(get_rows(page)).to_have_count(6)


def check_failed_trip(page: Page, cluster: Cluster) -> None:
    """No receiver is attached, so a trip fails although both its routes are in service."""
    options = cluster.get_endpoint_options("protection")
    command = [FLATWIRE, "send", "line-7", "OPEN", *options]
    assert subprocess.run(command, check=False).returncode != 0
    expect(get_tile(page, FAILURE_TILE)).to_have_class("card down")
    expect(get_tile(page, TRIP_TILE)).to_have_class("card down")
    get_tile(page, FAILURE_TILE).click()
    expect(get_rows(page)).to_have_text([re.compile("line-7from protection[1-9]")])
    save_screenshot(page, "cluster-failed-trip")
    page.get_by_role("link", name="line-7").click()
    expect(page.locator("#panel .badge.down")).to_contain_text("failed trips: ")


def check_healthy_cluster(page: Page, prometheus: Prometheus) -> None:
    expect(get_tile(page, "Relays up")).to_contain_text("6 / 6")
    expect(get_tile(page, "Links up")).to_contain_text("6 / 6")
    expect_tile(page, "Planners up", "3 / 3", "no faults")
    expect(get_tile(page, TRIP_TILE)).to_contain_text("1 / 10 on one route, 0 down")
    expect(get_tile(page, OTHER_TILE)).to_contain_text("1 / 1")
    expect(get_tile(page, FAILURE_TILE)).to_contain_text("every relay reports")
    expect(page.get_by_role("alert")).to_be_hidden()
    expect(get_rows(page)).to_have_text([re.compile("line-7.*protected")])
    save_screenshot(page, "cluster-first-screen")
    check_link_search(page)
    page.get_by_role("link", name="Flows", exact=True).click()
    expect(get_tile(page, "Cover reserved")).to_contain_text(re.compile(r"[1-9]\d*%of"))
    expect(get_rows(page).filter(has_text=POLL_FLOW)).to_contain_text(
        re.compile("partly protectedsurvives any one link.* except")
    )
    for text in ["BREAK", " Line \u2013 7\u00a0"]:
        with page.expect_response(re.compile(r"api/flows\?.*text=")):
            page.get_by_label("Search").fill(text)
        expect(get_rows(page)).to_have_text([re.compile("line-7.*protected")])
    page.get_by_role("link", name="line-7").click()
    expect(page).to_have_url(re.compile("#view=flows&source=protection&name=line-7$"))
    page.reload()
    expect(page.locator("#panel")).to_contain_text("west-1 → north-1 → east-1")
    expect(page.locator("#panel")).to_contain_text(f"west-2 → {SOUTH_RELAY} → east-2")
    # The emulated links alone take 2 ms.
    expect(page.locator("#panel")).to_contain_text(
        re.compile(r"maximum ([2-9]|\d\d+)\.\d\sms of 200\.0")
    )
    save_screenshot(page, "cluster-flow")

    rules = (REPOSITORY / "packaging/prometheus/alerts.yml").read_text()
    rule_metrics = set(re.findall(r"flatwire_(?!gateway)\w+", rules))
    # It has no series without a fault. The tutorial's suite causes one.
    rule_metrics.remove("flatwire_circuit_unavailable")
    wait_until(
        lambda: rule_metrics <= prometheus.query_labels('{job="flatwire"}', "__name__")
    )
    wait_until(
        lambda: prometheus.query_labels("flatwire_trips_confirmed_total > 0", "relay")
    )


def check_relay_crash(page: Page, prometheus: Prometheus) -> None:
    expect(page.locator("#panel h2 .badge")).to_have_text("degraded")
    expect(page.locator("#map .selection.down")).not_to_have_count(0)
    expect_tile(page, "Relays up", "5 / 6", "1 unreachable")
    expect(get_tile(page, TRIP_TILE)).to_contain_text("0 / 11 on one route, 0 down")
    expect_tile(page, OTHER_TILE, "0 / 1", "1 down")
    expect(get_tile(page, FAILURE_TILE)).to_contain_text("no report from 1 relay")
    expect(page.locator("#map .link.down")).to_have_count(2)
    get_tile(page, TRIP_TILE).click()
    expect(get_rows(page)).to_have_text([re.compile("line-7.*degraded")])
    get_tile(page, OTHER_TILE).click()
    expect(get_rows(page)).to_have_text(
        [re.compile(f"{POLL_FLOW}.*down"), re.compile("line-7.*degraded")]
    )
    save_screenshot(page, "cluster-crash")
    page.locator("#map .relay.unreachable", has_text=SOUTH_RELAY).click()
    expect(page.locator("#panel h2")).to_have_text(f"{SOUTH_RELAY}unreachable")
    expect(page.locator("#panel")).to_contain_text("No current report")
    expect(page.locator("main :is(img, b)")).to_have_count(0)

    for alert, label, expected in [
        ("RelayUnreachable", "relay", SOUTH_RELAY),
        ("LinkDown", "neighbor", SOUTH_RELAY),
        ("FlowsDegraded", "class", "trip"),
        ("FlowsDown", "class", "control"),
    ]:
        wait_for_alert(prometheus, alert, label, expected)
    assert SOUTH_RELAY not in prometheus.query_labels(
        "flatwire_relay_uptime_seconds", "relay"
    )


def wait_for_alert(
    prometheus: Prometheus, alert: str, label: str, expected: str
) -> None:
    """Waits until the alert is pending or firing."""
    expression = f'ALERTS{{alertname="Flatwire{alert}"}}'
    wait_until(lambda: expected in prometheus.query_labels(expression, label))


def check_unanswered_flow_query(page: Page) -> None:
    """The panel drops a flow's state while the leader does not confirm it."""
    expect(page.locator("#panel h2 .badge")).to_have_count(1)
    held_routes = []
    page.route("**/api/flows/*", lambda route: held_routes.append(route))
    expect(page.locator("#panel")).to_have_text("Waiting for current data…")
    for route in held_routes:
        route.continue_()
    page.unroute("**/api/flows/*")
    expect(page.locator("#panel h2 .badge")).to_have_count(1)


def check_replaced_circuit(page: Page) -> None:
    """The panel shows both flows if a search finds two of one source and name."""

    def duplicate_rows(route):
        listing = route.fetch().json()
        route.fulfill(json={**listing, "rows": listing["rows"] * 2})

    def is_search(url):
        return "/api/flows?" in url

    page.route(is_search, duplicate_rows)
    page.reload()
    expect(page.locator("#panel h2 .badge")).to_have_count(2)
    page.unroute(is_search)
    page.reload()
    expect(page.locator("#panel h2 .badge")).to_have_count(1)


def check_console_stop(page: Page, console: subprocess.Popen[str]) -> None:
    expect(page.locator(HEALTHY_ELEMENTS)).not_to_have_count(0)
    console.terminate()
    expect(page.get_by_role("alert")).to_contain_text("the console does not answer")
    expect(page.locator(HEALTHY_ELEMENTS)).to_have_count(0)


def test_flow_page_drops_its_state_when_cut_off_from_the_leader(
    stack: contextlib.ExitStack, tmp_path: Path
) -> None:
    cluster = Cluster(stack, tmp_path / "cluster")
    # The leader is then at another site, behind the relays of the flow's routes.
    cluster.crash_node("planners", "west")
    relay_option = f"--relay={cluster.summary['relays']['west-1']['socket']}"
    console = start_process(FLATWIRE, "console", "--listen=127.0.0.1:0", relay_option)
    url = read_url(stack.enter_context(console))

    with open_page(url) as page:
        page.get_by_role("link", name="line-7").click()
        expect(page.locator("#panel h2 .badge")).to_have_text("protected")
        cluster.crash_node("relays", "north-1")
        cluster.crash_node("relays", SOUTH_RELAY)
        expect(page.locator("#panel .protected")).to_have_count(0, timeout=8000)
        expect(page.locator("#panel .error")).to_have_text(
            "No current data: no planner leader is reachable"
        )
        expect(page.locator("#panel h2, #panel dl")).to_have_count(0)
        expect(page.locator("#state-since")).to_contain_text("down since")
        expect(get_tile(page, TRIP_TILE)).to_have_class("card unknown")
        expect(page.get_by_role("alert")).to_contain_text("This console is cut off")


def test_real_cluster_through_crashes(
    stack: contextlib.ExitStack, tmp_path: Path
) -> None:
    cluster = Cluster(stack, tmp_path / "cluster")
    relay_option = f"--relay={cluster.summary['relays']['west-1']['socket']}"
    console = start_process(FLATWIRE, "console", "--listen=127.0.0.1:0", relay_option)
    url = read_url(stack.enter_context(console))
    prometheus = Prometheus(stack, tmp_path / "prometheus", url)
    # The flow line-7 is a standing circuit.
    options = ["--deadline-ms=200", "--to=meter", "--class=control"]
    cluster.run_until_success("protection", "flow", "open", POLL_FLOW, *options)
    receiver = stack.enter_context(
        start_process(FLATWIRE, "receive", *cluster.get_endpoint_options("breaker"))
    )
    cluster.run_until_success("protection", "send", "line-7", "OPEN", "CLOSE", "OPEN")

    with open_page(url) as page:
        check_healthy_cluster(page, prometheus)
        check_unanswered_flow_query(page)
        check_replaced_circuit(page)
        receiver.terminate()
        receiver.wait()
        check_failed_trip(page, cluster)
        assert page.request.post(f"{url}api/flows").status == 405
        assert page.request.get(f"{url}api/flows/999").status == 404
        assert page.request.get(f"{url}api/flows?text={'x' * 129}").status == 400
        assert page.request.get(url, headers={"Host": "console.invalid"}).status == 403

        cluster.crash_node("relays", SOUTH_RELAY)
        check_relay_crash(page, prometheus)

        # No relay is left to report the link inside the site, which the new flow uses.
        cluster.run_until_success(
            "breaker",
            "flow",
            "open",
            "interlock",
            "--to=recorder",
            "--class=alarm",
            "--deadline-ms=200",
        )
        expect(get_tile(page, OTHER_TILE)).to_contain_text("1 / 2")
        cluster.crash_node("relays", "east-1")
        cluster.crash_node("relays", "east-2")
        expect_tile(page, OTHER_TILE, "0 / 2", "2 down")
        expect(get_tile(page, TRIP_TILE)).to_contain_text("0 on one route, 1 down")
        # Both links of east-2 have no reachable end.
        expect(get_tile(page, "Links up")).to_contain_text("2 down, 2 unknown")

        cluster.crash_node("planners", "north")
        expect_tile(page, "Planners up", "1 / 3", "no leader")
        expect(get_tile(page, TRIP_TILE)).to_contain_text("no current data")
        expect(page.get_by_role("alert")).to_contain_text(
            re.compile(
                "Admission has stopped: no planner leads.*Remedy: start or reconnect"
            )
        )
        save_screenshot(page, "cluster-admission-stopped")
        get_tile(page, TRIP_TILE).click()
        expect(page.locator("#panel")).to_contain_text(
            "No current data: no planner leader"
        )
        wait_for_alert(prometheus, "NoPlannerLeader", "severity", "critical")

        cluster.crash_node("relays", "north-1")
        expect(page.get_by_role("alert")).to_contain_text(
            "This console is cut off: its relay west-1 reaches 2 of 6 relays"
        )
        expect(page.get_by_role("alert")).not_to_contain_text("Remedy")
        save_screenshot(page, "cluster-cut-off")

        cluster.crash_node("relays", "west-1")
        expect(page.get_by_role("alert")).to_contain_text("is unreachable")
        expect(page.locator(HEALTHY_ELEMENTS)).to_have_count(0)
        save_screenshot(page, "cluster-disconnected")
        wait_for_alert(prometheus, "ConsoleDisconnected", "severity", "critical")


def test_failed_trips_outlast_a_restart_and_lead_the_list(
    stack: contextlib.ExitStack, tmp_path: Path
) -> None:
    cluster = Cluster(stack, tmp_path / "cluster")
    relay_option = f"--relay={cluster.summary['relays']['north-1']['socket']}"
    options = ["--deadline-ms=200", "--to=recorder", "--class=trip"]
    cluster.run_until_success("protection", "flow", "open", "line-9", *options)
    # No receiver is attached.
    command = [FLATWIRE, "send", "line-9", "OPEN", "OPEN"]
    command += cluster.get_endpoint_options("protection")
    wait_until(lambda: subprocess.run(command, check=False).returncode == 1)
    for home in ["west-1", "west-2"]:
        cluster.restart_relay(stack, home)

    console = start_process(FLATWIRE, "console", "--listen=127.0.0.1:0", relay_option)
    with open_page(read_url(stack.enter_context(console))) as page:
        expect(get_tile(page, FAILURE_TILE)).to_have_class("card down")
        expect(get_rows(page)).to_have_text(
            [re.compile("line-9.*failed trips: "), re.compile("line-7")]
        )
        save_screenshot(page, "cluster-failed-trips-after-restart")
        cluster.crash_node("relays", "west-2")
        expect(get_tile(page, FAILURE_TILE).locator("strong")).to_contain_text("≥")


def test_grid_of_1000_relays(stack: contextlib.ExitStack) -> None:
    console = stack.enter_context(
        start_process(REPOSITORY / "target/debug/examples/synthetic_grid")
    )
    with open_page(read_url(console)) as page:
        expect(page.locator("#map .relay")).to_have_count(1000)
        expect(get_rows(page).locator("td:nth-child(2)")).to_have_text(["trip"] * 50)
        expect(page.locator("#map .relay.unknown")).to_have_count(0)
        save_screenshot(page, "large-first-screen")
        page.get_by_role("link", name="Clear").click()
        expect(page.locator("#panel")).to_contain_text("100,000 found")
        expect(get_rows(page)).to_have_count(50)
        expect(get_rows(page).first).to_contain_text("down")
        expect(get_tile(page, "Cover reserved")).to_contain_text("%")

        first_row_text = get_rows(page).first.text_content() or ""
        page.get_by_role("link", name="Next page").click()
        expect(get_rows(page).first).not_to_have_text(first_row_text)
        page.get_by_label("Search").fill("-99999")
        expect(get_rows(page)).to_have_count(1)
        page.get_by_label("Search").fill("trip-0")
        page.get_by_role("link", name="trip-0", exact=True).click()
        expect(page.locator("#map .selection.route-0")).not_to_have_count(0)
        expect(page.locator("#map .selection.route-1")).not_to_have_count(0)
        save_screenshot(page, "large-flow")

        get_tile(page, "Links up").click()
        expect(get_rows(page)).to_have_count(100)
        expect(get_rows(page).first).to_contain_text("down")
        page.get_by_label("Zoom in").click(click_count=2)
        expect(page.locator("#map text:visible")).to_have_count(
            page.locator("#map .site").count()
        )
        save_screenshot(page, "large-links")

        expect(get_tile(page, "Relays up")).to_contain_text("1 with a host fault")
        get_tile(page, "Relays up").click()
        get_rows(page).filter(has_text="host fault").get_by_role("link").click()
        expect(page.locator("#panel .error")).to_have_text(
            "Host fault: event log: the disk is full"
        )
        expect(page.locator("#panel")).to_contain_text("Uptime")
        expect(page.locator("#map .selection")).to_be_in_viewport()
        save_screenshot(page, "large-relay")
        page.get_by_role("link", name="Flows through this relay").click()
        expect(page.locator("#active-filter")).to_contain_text("through")
        expect(page.locator("#panel")).to_contain_text("found")
        check_console_stop(page, console)
