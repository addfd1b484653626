"""Checks of what devices get through gateways, and of what the status commands say about it."""

from collections import Counter
from collections.abc import Iterator
from itertools import groupby

from check_messages import TOLERANCE_S
from grid import GATEWAY_HOMES
from record import Event, select_events

# docs/services.md: every fault is detected within the first, and its two ends are exact to the second.
DETECTION_TIME_S = 3
MAX_EDGE_ERROR_S = 0.4
# A shorter loss can fall between two probes, and within their permitted delay.
MIN_TESTED_OUTAGE_S = 1.7


def check_udp_replies(events: list[Event]) -> Iterator[str]:
    """Each reply reaches only the client that asked, and at most once."""
    replies = select_events(events, "udp_reply")
    for event in replies:
        if event["reply"].split()[0] != event["client"]:
            yield f"client {event['client']} got {event['reply']!r} at {event['time']:.3f}"
    for reply, count in Counter(event["reply"] for event in replies).items():
        if count > 1:
            yield f"reply {reply!r} arrived {count} times"


def list_trips(events: list[Event]) -> list[tuple[float, bool]]:
    """Return (send time, is_delivered) for each of the device's trips."""
    arrived = {event["index"] for event in select_events(events, "device_arrival")}
    return [
        (event["time"], event["index"] in arrived)
        for event in select_events(events, "device_trip")
    ]


def iterate_runs(
    trips: list[tuple[float, bool]],
) -> Iterator[tuple[float, float, bool]]:
    """Yield (start, end, is_delivered) for each run of trips with one result."""
    for is_delivered, run in groupby(trips, key=lambda trip: trip[1]):
        times = [time for time, _ in run]
        yield times[0], times[-1], is_delivered


def iterate_reports(
    events: list[Event],
) -> Iterator[tuple[Event, list[tuple[float, bool]]]]:
    """Yield each report, with the device's trips in its period."""
    trips = list_trips(events)
    for report in select_events(events, "availability"):
        yield (
            report,
            [trip for trip in trips if report["start"] <= trip[0] < report["end"]],
        )


def sum_overlap(rows: list[Event], start: float, end: float) -> float:
    return sum(max(0, min(end, row["end"]) - max(start, row["start"])) for row in rows)


def check_reported_outages(events: list[Event]) -> Iterator[str]:
    """A long run of lost trips is an outage or a gap, and a run of delivered ones is no outage.

    A link leaves service in both directions, so a flow is `down` and still delivers while the
    source's homes lose only their input.
    """
    for report, trips in iterate_reports(events):
        is_one_way = report["name"] == f"drop-input {GATEWAY_HOMES['west-gateway']}"
        outages = [
            row
            for row in report["outages"]
            if row["state"] != "gap" and not (is_one_way and row["state"] == "down")
        ]
        for start, end, is_delivered in iterate_runs(trips):
            if is_delivered:
                error_s = sum_overlap(outages, start, end)
            else:
                error_s = end - start - sum_overlap(report["outages"], start, end)
            is_detectable = is_delivered or end - start > DETECTION_TIME_S
            if is_detectable and error_s > 2 * MAX_EDGE_ERROR_S + TOLERANCE_S:
                yield f"{report['name']}: {error_s:.2f} s from {start:.2f} to {end:.2f}, with {is_delivered=}, contradict {report['outages']}"


def check_reported_failures(events: list[Event]) -> Iterator[str]:
    """A report that says it is complete counts at least the lost trips. Some delivered ones are unconfirmed."""
    for report, trips in iterate_reports(events):
        lost_count = sum(not is_delivered for _, is_delivered in trips)
        failed_count = int(report["summary"]["failed_trips"])
        is_complete = report["summary"]["complete"] == "true"
        if failed_count > len(trips) or is_complete and failed_count < lost_count:
            yield f"{report['name']}: {lost_count} of {len(trips)} trips were lost, and the report has {report['summary']}"


def check_circuit_tests(events: list[Event]) -> Iterator[str]:
    """A test fails over a run of lost trips, and passes if there is neither a fault nor a loss."""
    trips = list_trips(events)
    for test in select_events(events, "circuit_test"):
        runs = iterate_runs(
            [trip for trip in trips if test["start"] <= trip[0] < test["end"]]
        )
        losses_s = [
            end - start for start, end, is_delivered in runs if not is_delivered
        ]
        if test["exit_code"] == 0 and max(losses_s, default=0) > MIN_TESTED_OUTAGE_S:
            yield f"trips were lost for {max(losses_s):.2f} s during {test}"
        if test["exit_code"] != 0 and not losses_s and not test["nodes"]:
            yield f"no trip was lost during {test}"


def check_listed_outages(events: list[Event]) -> Iterator[str]:
    """`flow list` shows the routes: as `down` while failed homes lose the trips, and not while those arrive."""
    states = [
        (ledger["start"], ledger["time"], flow["health"]["state"])
        for ledger in select_events(events, "ledger")
        for flow in ledger["flows"]
        if flow["name"] == "gateway-trip" and "health" in flow
    ]
    for report, trips in iterate_reports(events):
        if report["name"].startswith("drop-input"):
            continue
        has_no_route = report["nodes"] in GATEWAY_HOMES.values()
        for start, end, is_delivered in iterate_runs(trips):
            for query_start, query_end, state in states:
                is_settled = start + 1 < query_start and query_end < end - 2 * (
                    not is_delivered
                )
                if (
                    is_settled
                    and (is_delivered or has_no_route)
                    and (state == "down") == is_delivered
                ):
                    yield f"{report['name']}: the flow is {state} at {query_start:.2f}, with {is_delivered=}"
