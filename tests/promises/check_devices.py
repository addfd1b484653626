"""Checks of the streams between the devices of lan_device.py. Each yields one line for each violation."""

import re
from collections import Counter
from collections.abc import Iterator

from lan import DEADLINE_MS, IP_DEADLINE_MS
from record import Event, select_events

# A gateway prints one message alarm of a kind and device in this time, and counts the others.
REPEAT_INTERVAL_S = 1
# An outcome can take 1 s more than the bound, and a gateway is paused for up to 1 s.
MAX_ALARM_DELAY_S = 3


def parse_stream(stream: str) -> tuple[str, int]:
    """Return the kind of `stream`, and the site that sends it."""
    kind, site = stream.split("/")
    return kind, int(site)


def check_lan_order(events: list[Event]) -> Iterator[str]:
    """A packet arrives intact, at most once, in order, and only at the other site."""
    last_indices: dict[str, int] = {}
    for event in select_events(events, "lan_arrival"):
        stream, index = event["stream"], event["index"]
        if not event["is_intact"] or parse_stream(stream)[1] == event["site"]:
            yield f"{event} is corrupt, or has returned to its own site"
        elif index <= last_indices.get(stream, -1):
            yield f"{event} follows index {last_indices[stream]}"
        else:
            last_indices[stream] = index


def check_lan_addresses(events: list[Event]) -> Iterator[str]:
    """No packet from or to an address outside the prefixes arrives, nor one of another publisher."""
    for event in select_events(events, "lan_arrival"):
        if event["stream"].startswith("forbidden-"):
            yield f"{event} has a forbidden address"


def check_lan_age(events: list[Event]) -> Iterator[str]:
    """A send is recorded after it returns, so this age is a lower limit."""
    send_times = {
        (event["stream"], event["index"]): event["time"]
        for event in select_events(events, "lan_send")
    }
    for event in select_events(events, "lan_arrival"):
        sent = send_times.get((event["stream"], event["index"]), event["arrival"])
        bound_ms = IP_DEADLINE_MS if event["stream"].startswith("ip/") else DEADLINE_MS
        if (age_s := event["arrival"] - sent) > bound_ms / 1e3:
            yield f"{event} has {age_s=:.4f} and {bound_ms=}"


def iterate_losses(events: list[Event]) -> Iterator[tuple[Event, Event]]:
    """Yield (period, send) for each permitted packet that did not arrive."""
    arrived = {
        (event["stream"], event["index"])
        for event in select_events(events, "lan_arrival")
    }
    periods = select_events(events, "lan_period")
    for send in select_events(events, "lan_send"):
        is_forbidden = send["stream"].startswith("forbidden-")
        if not is_forbidden and (send["stream"], send["index"]) not in arrived:
            period = next(
                (item for item in periods if send["time"] < item["time"]), None
            )
            if period and send["time"] > periods[0]["start"]:
                yield period, send


def check_lan_losses(events: list[Event]) -> Iterator[str]:
    """Neither a handover nor the failure of one relay loses a packet."""
    for period, send in iterate_losses(events):
        if period["is_lossless"]:
            yield f"{period['name']} +{send['time'] - period['start']:.3f} s: packet {send['index']} of {send['stream']} is lost"


def count_suppressed_alarms(alarm: Event, samples: list[Event], time: float) -> int:
    """Return how many more alarms than `alarm` states its gateway's first sample after `time` has."""
    [(kind, service, count)] = re.findall(
        r'^(\w+) service="(.*?)" total_count=(\d+)', alarm["text"]
    )
    totals = (
        sample["totals"]
        for sample in samples
        if sample["pid"] == alarm["pid"] and sample["time"] > time
    )
    return next(totals, {}).get(f"{kind} {service}", 0) - int(count)


def is_reported(
    send: Event, alarms: list[Event], samples: list[Event], used_counts: Counter[float]
) -> bool:
    """Return whether one of `alarms` follows `send`, or has suppressed an alarm that no other packet has used."""
    if any(0 < alarm["time"] - send["time"] < MAX_ALARM_DELAY_S for alarm in alarms):
        return True
    for alarm in alarms:
        if 0 <= send["time"] - alarm["time"] < REPEAT_INTERVAL_S:
            suppressed_count = count_suppressed_alarms(alarm, samples, send["time"])
            if used_counts[alarm["time"]] < suppressed_count:
                used_counts[alarm["time"]] += 1
                return True
    return False


def check_lan_alarms(events: list[Event]) -> Iterator[str]:
    """A lost packet raises an alarm at its site, if a gateway there has selected it.

    A standby does not listen to unicast datagrams, so a takeover loses some before their selection.
    """
    alarms = select_events(events, "gateway_alarm")
    samples = select_events(events, "alarm_totals")
    used_counts: Counter[float] = Counter()
    for period, send in iterate_losses(events):
        kind, site = parse_stream(send["stream"])
        is_unselected = site == period["stopped_site"] or (
            kind == "udp" and not period["is_lossless"]
        )
        candidates = [
            alarm
            for alarm in alarms
            if alarm["site"] == site
            and alarm["text"].startswith("message_")
            and f'service="gateway-{kind}' in alarm["text"]
        ]
        if not (is_unselected or is_reported(send, candidates, samples, used_counts)):
            yield f"{period['name']} +{send['time'] - period['start']:.3f} s: packet {send['index']} of {send['stream']} is lost without an alarm"
