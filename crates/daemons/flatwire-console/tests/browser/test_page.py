"""What the page makes of the console's answers. The grid is synthetic, and each test changes the answers that it needs."""

import itertools
import re
from collections.abc import Callable, Iterator
from datetime import UTC, datetime, timedelta

import pytest
from console_harness import (
    REPOSITORY,
    open_page,
    read_url,
    save_screenshot,
    start_process,
)
from playwright.sync_api import Page, expect
from test_console import (
    FAILURE_TILE,
    OTHER_TILE,
    TRIP_TILE,
    get_rows,
    get_tile,
)


@pytest.fixture(scope="module")
def console_url() -> Iterator[str]:
    with start_process(REPOSITORY / "target/debug/examples/synthetic_grid") as console:
        yield read_url(console)


@pytest.fixture
def page(console_url: str) -> Iterator[Page]:
    with open_page(console_url) as opened_page:
        yield opened_page
        opened_page.unroute_all(behavior="ignoreErrors")


def change_answer(page: Page, path: str, get_changes: Callable[[dict], dict]) -> None:
    def fulfill_request(route):
        answer = route.fetch().json()
        route.fulfill(json={**answer, **get_changes(answer)})

    page.route(re.compile(rf"/api/{path}(\?|$)"), fulfill_request)


def create_circuit(name: str, flow_class: str, state: str) -> dict:
    fields = {"source": "west", "cause": "a cause", "age_s": 1, "routes": None}
    return {**fields, "name": name, "class": flow_class, "state": state}


def test_service_without_a_circuit_is_down_in_its_tile(page: Page) -> None:
    circuits = [create_circuit(name, name, "down") for name in ["trip", "control"]]
    counts = dict.fromkeys(["partly_protected", "unprotected", "degraded", "down"], 0)
    flow_counts = [
        {**counts, "protected": 1, "class": name} for name in ["trip", "control"]
    ]
    changes = {"unavailable_circuits": circuits, "flow_counts": flow_counts}
    change_answer(page, "overview", lambda _: changes)
    for title in [TRIP_TILE, OTHER_TILE]:
        expect(get_tile(page, title)).to_contain_text(re.compile("1 / 2.*1 down"))
        expect(get_tile(page, title)).to_have_class("card down")


def test_filter_lists_the_faulted_circuits_that_the_leader_omits(
    page: Page, console_url: str
) -> None:
    circuits = [create_circuit(name, "trip", "faulted") for name in ["a", "b"]]
    change_answer(page, "overview", lambda _: {"unavailable_circuits": circuits})
    row = {**circuits[0], "state": "protected", "destinations": ["east"]}
    listing = {"rows": [], "match_count": 0, "failing_rows": [row], "text": "a"}
    page.route(re.compile(r"/api/flows\?"), lambda route: route.fulfill(json=listing))
    for condition in ["text=line-7", "relay=0"]:
        page.goto(f"{console_url}#view=flows&is_impaired=true&{condition}")
        page.reload()
        expect(get_rows(page)).to_have_text([re.compile("awest → east.*faulted")])


def test_history_has_further_pages(page: Page, console_url: str) -> None:
    start = datetime.now(UTC) - timedelta(hours=2)
    times = [(start + timedelta(minutes=index)).isoformat() for index in range(71)]
    intervals = [
        {"start": first, "end": last, "state": "down", "cause": f"cause {index}."}
        for index, (first, last) in enumerate(itertools.pairwise(times))
    ]
    history = {"errors": [], "intervals": intervals, "state_start": times[0]}
    page.route(re.compile("/api/history"), lambda route: route.fulfill(json=history))
    page.goto(f"{console_url}#view=flows&name=trip-0")
    rows = page.locator("#history tbody tr")
    expect(rows).to_have_count(50)
    page.get_by_role("link", name="Earlier changes").click()
    expect(rows).to_have_count(20)
    expect(rows.last).to_contain_text("cause 0.")


def test_refused_password_is_no_outage(page: Page) -> None:
    page.route("**/api/overview", lambda route: route.fulfill(status=401))
    expect(page.get_by_role("alert")).to_contain_text(
        "refused the user name or password"
    )


def test_alarms_and_failed_trips_stay_without_the_relay(page: Page) -> None:
    counts = {"trip_count": 3, "unknown_count": 0, "is_lower_limit": True}
    flow = {**counts, "source": "west", "name": "line-7", "idle_s": 1, "relays": [0]}
    changes = {"is_connected": False, "failed_flows": [flow]}
    change_answer(page, "overview", lambda _: changes)
    expect(page.get_by_role("alert")).to_contain_text("No current data")
    expect(get_tile(page, FAILURE_TILE)).to_contain_text("≥ 3")
    get_tile(page, FAILURE_TILE).click()
    expect(get_rows(page)).to_have_text([re.compile("line-7")])
    page.get_by_role("link", name="Alarms").click()
    expect(get_rows(page).first).to_contain_text("critical")


def test_links_between_sites_on_one_meridian_are_apart(page: Page) -> None:
    expect(page.locator("#map .relay")).to_have_count(1000)
    pairs = [(0, 2), (1, 3), (2, 4), (3, 5), (0, 4), (1, 5)]
    topology = {
        "sites": [{"name": str(y), "x_km": 5, "y_km": y} for y in [0, 10, 20]],
        "relays": [{"name": str(index), "site": index // 2} for index in range(6)],
        "links": [{"relays": pair, "is_leased": True} for pair in pairs],
    }
    distances = page.evaluate(
        """async (topology) => {
          const { NetworkMap } = await import("./map.js");
          const map = new NetworkMap(document.getElementById("map"));
          map.setTopology(topology);
          const findPoint = (link, share) => link.getPointAtLength(share * link.getTotalLength());
          const shares = Array.from({ length: 101 }, (_, index) => index / 100);
          const computeDistance = (point, link) => Math.min(...shares.map((share) =>
            Math.hypot(findPoint(link, share).x - point.x, findPoint(link, share).y - point.y)));
          return map.links.map((link) => Math.max(...[0.25, 0.5, 0.75].map((share) => Math.min(
            ...map.links.filter((other) => other !== link).map((other) => computeDistance(findPoint(link, share), other))))));
        }""",
        topology,
    )
    save_screenshot(page, "sites-on-one-meridian")
    assert min(distances) > 8
