"""Checks of P3. Each yields one line for each violation."""

from collections import Counter
from collections.abc import Iterator

from grid import ALARM_FLOWS, CIRCUITS, GRPC_FLOWS, PERMANENT_FLOWS
from record import Event, select_events
from stalls import Stalls

# Allowance of the timing checks for the scheduling delay of the recording process.
TOLERANCE_S = 0.25
# The part of a short bound that measured stalls must take to excuse a miss.
MIN_STALLED_FRACTION = 0.25
DEFAULT_BURST_MESSAGES = 3
LONG_LIVED_FLOWS = PERMANENT_FLOWS | ALARM_FLOWS | CIRCUITS | GRPC_FLOWS


def index_messages(events: list[Event], kind: str) -> dict[str, Event]:
    return {event["message"]: event for event in select_events(events, kind)}


def select_actions(events: list[Event], action: str) -> list[Event]:
    return [event for event in events if event.get("action") == action]


def iterate_outcomes(events: list[Event]) -> Iterator[tuple[Event, str, str]]:
    """Yield (offer, destination, outcome) for each message that has a result."""
    offers = index_messages(events, "offer")
    for result in select_events(events, "result"):
        offer = offers[result["message"]]
        for index, destination in enumerate(offer["destinations"]):
            outcome = (
                f"rejected: {result['rejection']}"
                if "rejection" in result
                else result["outcomes"][index]
            )
            yield offer, destination, outcome


def count_deliveries(events: list[Event]) -> Counter[tuple[str, str]]:
    return Counter(
        (event["message"], event["endpoint"])
        for event in select_events(events, "delivery")
    )


def check_duplicates(events: list[Event]) -> Iterator[str]:
    for key, count in count_deliveries(events).items():
        if count > 1:
            yield f"{key} was delivered {count} times"


def check_integrity(events: list[Event]) -> Iterator[str]:
    offers = index_messages(events, "offer")
    for delivery in select_events(events, "delivery"):
        offer = offers.get(delivery["message"])
        if (
            not offer
            or delivery["endpoint"] not in offer["destinations"]
            or any(offer[key] != delivery[key] for key in ["digest", "flow"])
        ):
            yield f"{delivery} does not match {offer}"


def check_order(events: list[Event]) -> Iterator[str]:
    offers = index_messages(events, "offer")
    latest: dict[tuple[str, str], float] = {}
    for delivery in select_events(events, "delivery"):
        if offer := offers.get(delivery["message"]):
            key = (delivery["flow"], delivery["endpoint"])
            if offer["time"] < latest.get(key, 0):
                yield f"{delivery} follows a message that was offered later"
            latest[key] = offer["time"]


def check_age(events: list[Event]) -> Iterator[str]:
    """The time from the return of `send` to the call of `receive` is a lower limit of the age."""
    offers, results = index_messages(events, "offer"), index_messages(events, "result")
    for delivery in select_events(events, "delivery"):
        if result := results.get(delivery["message"]):
            least_age_s, bound_s = (
                delivery["start"] - result["sent"],
                offers[delivery["message"]]["bound_s"],
            )
            if not least_age_s <= delivery["age_s"] <= bound_s:
                yield f"{delivery} has {least_age_s=:.6f} and {bound_s=}"


def check_outcomes(events: list[Event]) -> Iterator[str]:
    delivered, kills = count_deliveries(events), select_actions(events, "kill")
    last_delivery = {
        event["session"]: event["start"] for event in select_events(events, "delivery")
    }
    results = index_messages(events, "result")
    for offer, destination, outcome in iterate_outcomes(events):
        is_delivered = (offer["message"], destination) in delivered
        if is_delivered and outcome not in ["confirmed", "unconfirmed"]:
            yield f"{offer} reached {destination} but is {outcome}"
        if outcome == "confirmed" and not is_delivered:
            # SIGKILL can prevent a receiver from recording its last message, and only that one.
            for kill in kills:
                is_last = offer["time"] < kill["time"] and results[offer["message"]][
                    "time"
                ] > last_delivery.get(kill["session"], 0)
                if kill["node"] == destination and is_last:
                    kills.remove(kill)
                    break
            else:
                yield f"{offer} is confirmed but did not reach {destination}"


def check_silent_loss(events: list[Event]) -> Iterator[str]:
    results = index_messages(events, "result")
    killed_sessions = {kill["session"] for kill in select_actions(events, "kill")}
    for offer in select_events(events, "offer"):
        if offer["message"] not in results and offer["session"] not in killed_sessions:
            yield f"{offer} has no result"


def check_result_delay(events: list[Event]) -> Iterator[str]:
    results = index_messages(events, "result")
    kills = {kill["session"]: kill for kill in select_actions(events, "kill")}
    pauses = select_actions(events, "pause")
    for offer in select_events(events, "offer"):
        end = results.get(offer["message"]) or kills.get(offer["session"], offer)
        delay_s = end["time"] - offer["time"]
        if delay_s > offer["bound_s"] + 1 + TOLERANCE_S and not any(
            pause["session"] == offer["session"]
            and offer["time"] - TOLERANCE_S < pause["time"] < end["time"]
            for pause in pauses
        ):
            yield f"{offer} had no result for {delay_s:.3f} s"


def is_owed_flow(name: str) -> bool:
    """Return whether flow `name` is protected, and stays open until its messages have results."""
    protection = LONG_LIVED_FLOWS.get(name, {}).get("protection")
    return protection in ["full", "relay"] or name.startswith("one-shot-")


def is_stalled(offer: Event, stalls: Stalls) -> bool:
    bound_s = offer["bound_s"]
    stalled_s = stalls.sum_stalled_time(offer["time"], offer["time"] + bound_s)
    return bound_s <= TOLERANCE_S and stalled_s >= MIN_STALLED_FRACTION * bound_s


def check_rate_rejections(events: list[Event]) -> Iterator[str]:
    """A message is rejected for its rate only if the flow's token bucket can have been empty.

    Each earlier message takes its token at the latest possible instant, the return of its `send`.
    A sender session starts with an empty bucket, since a restarted sender gets no fresh burst.
    The bucket does not fill while the sender's clock is paused.
    """
    results = index_messages(events, "result")
    specs: dict[str, Event] = {}
    full_times: dict[tuple[str, int], float] = {}
    for event in events:
        if event["kind"] == "grant":
            specs[event["flow"]] = event["spec"]
        if event["kind"] == "clock_pause":
            for key in full_times:
                if key[1] == event["session"]:
                    full_times[key] += event["duration_s"]
        if event["kind"] != "offer":
            continue
        spec = specs.get(event["flow"]) or LONG_LIVED_FLOWS[event["flow"].split("/")[1]]
        interval_s = 1 / spec["peak_messages_per_second"]
        refill_s = spec.get("burst_messages", DEFAULT_BURST_MESSAGES) * interval_s
        key = (event["flow"], event["session"])
        result = results.get(event["message"], {"sent": float("inf")})
        full_time = full_times.setdefault(key, result["sent"] + refill_s)
        if "peak_messages_per_second" not in result.get("rejection", ""):
            full_times[key] = max(full_time, result["sent"]) + interval_s
        elif (margin_s := event["time"] - (full_time - refill_s + interval_s)) > 0:
            yield f"{event['message']} of {event['flow']} at {event['time']:.3f} was rejected {margin_s:.6f} s after a token was due"


def check_owed_delivery(events: list[Event]) -> Iterator[str]:
    """From a fault to its recovery, protected flows with a surviving route lose no message.

    Measured stalls excuse a miss only if the bound is below TOLERANCE_S.
    `check_rate_rejections` judges the messages that were rejected for their rate.
    """
    stalls = Stalls(events)
    delivered, outcomes = count_deliveries(events), list(iterate_outcomes(events))
    recoveries = [event["time"] for event in select_events(events, "recovery")]
    for fault in select_events(events, "fault"):
        end = min(
            (time for time in recoveries if time > fault["time"]), default=fault["time"]
        )
        has_traffic = False
        for offer, destination, outcome in outcomes:
            source, name = offer["flow"].split("/")
            if (
                fault["start"] <= offer["time"] <= end
                and {source, destination} <= set(fault["unaffected"])
                and name.startswith(fault["owed_prefix"])
                and is_owed_flow(name)
                and "peak_messages_per_second" not in outcome
            ):
                has_traffic |= offer["time"] <= fault["time"]
                is_missed = (offer["message"], destination) not in delivered
                if is_missed and not is_stalled(offer, stalls):
                    yield f"{fault['name']} +{offer['time'] - fault['start']:.3f} s: {offer['message']} of {offer['flow']} to {destination} is {outcome}"
        if fault["unaffected"] and fault["duration_s"] and not has_traffic:
            yield f"{fault['name']}: no unaffected flow had a sender"


def check_flow_states(events: list[Event]) -> Iterator[str]:
    changes = select_events(events, "state")
    for fault in select_events(events, "fault"):
        states = {
            event["flow"]: event for event in changes if event["time"] < fault["time"]
        }
        for key, expected_values in [
            ("state", fault["expected_states"]),
            ("survives", fault["expected_tolerances"]),
        ]:
            for flow, expected in expected_values.items():
                if (actual := states.get(flow, {}).get(key)) != expected:
                    yield f"{fault['name']}: {flow} has {key} {actual}, expected {expected}"


def check_recovery(events: list[Event]) -> Iterator[str]:
    for failure in select_events(events, "failure"):
        yield failure["reason"]
    for kind in ["delivery", "grant", "ledger", "fault", "recovery"]:
        if not select_events(events, kind):
            yield f"the record has no {kind} event"
