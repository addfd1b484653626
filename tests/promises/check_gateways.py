"""Checks of what devices get through gateways, and of the availability report."""

from collections import Counter
from collections.abc import Iterator
from itertools import groupby

from check_messages import TOLERANCE_S
from grid import GATEWAY_HOMES
from record import Event, select_events

# docs/services.md: every fault is detected within the first, and its two ends are exact to the second.
DETECTION_TIME_S = 3
MAX_EDGE_ERROR_S = 0.4


def check_udp_replies(events: list[Event]) -> Iterator[str]:
    """Each reply reaches only the client that asked, and at most once."""
    replies = select_events(events, "udp_reply")
    for event in replies:
        if event["reply"].split()[0] != event["client"]:
            yield f"client {event['client']} got {event['reply']!r} at {event['time']:.3f}"
    for reply, count in Counter(event["reply"] for event in replies).items():
        if count > 1:
            yield f"reply {reply!r} arrived {count} times"


def iterate_reports(
    events: list[Event],
) -> Iterator[tuple[Event, list[tuple[float, bool]]]]:
    """Yield each report, with (send time, is_delivered) for the device's trips in its period."""
    arrived = {event["index"] for event in select_events(events, "device_arrival")}
    trips = [
        (event["time"], event["index"] in arrived)
        for event in select_events(events, "device_trip")
    ]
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
        for is_delivered, run in groupby(trips, key=lambda trip: trip[1]):
            times = [time for time, _ in run]
            start, end = times[0], times[-1]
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
