"""Checks of P2 and P4. Each yields one line for each violation."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from itertools import combinations, pairwise, product

from check_circuits import is_revoked
from check_messages import TOLERANCE_S
from grid import HOMES, SHARED_RISK_LINKS
from record import Event, get_schedule_factor, list_route_relays, select_events
from stalls import LONG_STALL_S, Stalls

# The default operation timeout of the clients.
ANSWER_TIMEOUT_S = 15
# The time in which the leader learns of a crashed relay.
DETECTION_TIME_S = 0.5
# A leader keeps the standby route of a flow other than a trip for 2 s. Its successor restarts that timer.
MAX_STANDBY_TIME_S = 4
# The same limit for any number of elections and repairs that stalls can cause, apart from the stalled time.
MAX_STANDBY_LEAK_TIME_S = 15
# The time for which a link can stay out of service after a stall.
HOLD_DOWN_TIME_S = 5


def format_flow_name(flow: Event) -> str:
    return f"{flow['spec']['source']}/{flow['name']}"


def group_operations(events: list[Event]) -> dict[str, list[Event]]:
    """Return the requests and answers of each flow name, which one thread issues in sequence."""
    operations = defaultdict(list)
    for event in events:
        if event["kind"] in ["request", "grant", "refusal", "close"]:
            operations[event["flow"]].append(event)
    return operations


def check_grants(events: list[Event]) -> Iterator[str]:
    for grant in select_events(events, "grant"):
        if (
            grant["bound_ms"] > grant["spec"]["deadline_ms"]
            or grant["protection"] != grant["spec"]["protection"]
        ):
            yield f"{grant} is weaker than requested"
    for refusal in select_events(events, "refusal"):
        if not refusal["reason"]:
            yield f"{refusal} names no cause"


def check_ledger_contents(events: list[Event]) -> Iterator[str]:
    """A flow list agrees with the last answer for each name that had no request in progress."""
    operations = group_operations(events)
    end = min(
        (event["time"] for event in select_events(events, "cleanup")),
        default=float("inf"),
    )
    for ledger in select_events(events, "ledger"):
        if ledger["time"] > end:
            continue
        bounds = {
            format_flow_name(flow): flow["bound_ns"] / 1e6 for flow in ledger["flows"]
        }
        for name in bounds.keys() - operations.keys():
            if not any(f"/{kind}-" in name for kind in ["probe", "circuit", "gateway"]):
                yield f"{name} is listed but was never requested"
        for name, history in operations.items():
            index = bisect_left(
                history, ledger["time"], key=lambda event: event["time"]
            )
            last = history[index - 1]
            is_settled = (
                index > 0
                and last["kind"] != "request"
                and last["time"] < ledger["start"]
            )
            if is_settled and bounds.get(name) != last.get("bound_ms"):
                yield f"the list at {ledger['time']:.3f} has bound_ms={bounds.get(name)} after {last}"


def check_flow_identity(events: list[Event]) -> Iterator[str]:
    """Each open has one identifier and one bound, however often it was repeated."""
    flows: dict[int, object] = {}
    identifiers: dict[object, int] = {}
    for ledger in select_events(events, "ledger"):
        if len({format_flow_name(flow) for flow in ledger["flows"]}) != len(
            ledger["flows"]
        ):
            yield f"the list at {ledger['time']:.3f} repeats a name"
        for flow in ledger["flows"]:
            key = (format_flow_name(flow), flow["bound_ns"])
            if flows.setdefault(flow["flow"], key) != key:
                yield f"identifier {flow['flow']} denotes {key} and {flows[flow['flow']]}"
            if (
                "/probe-" not in key[0]
                and identifiers.setdefault(key, flow["flow"]) != flow["flow"]
            ):
                yield f"{key} has identifiers {identifiers[key]} and {flow['flow']}"


def check_identifier_order(events: list[Event]) -> Iterator[str]:
    """A later flow has a higher identifier, also after a rollback of every planner's disk."""
    for earlier, later in pairwise(select_events(events, "identifier")):
        if later["value"] <= earlier["value"]:
            yield f"{later} follows {earlier}"


def check_close_results(events: list[Event]) -> Iterator[str]:
    """One call of `close_flow` after a grant finds the flow open, whatever the library repeats."""
    retried = {event["flow"] for event in select_events(events, "retry")}
    for name, history in group_operations(events).items():
        for grant, close in zip(history, history[2:]):
            is_close = (grant["kind"], close["kind"]) == ("grant", "close")
            if is_close and name not in retried and close.get("was_open") is False:
                yield f"{close} follows {grant}"


def check_spurious_close(events: list[Event]) -> Iterator[str]:
    """Senders read the state only between a grant and their own close request."""
    for event in select_events(events, "state"):
        if event["state"] == "closed" and not is_revoked(events, event, "start"):
            yield f"{event} without a close request"


def collect_risks(route: Event, protection: str) -> set[object]:
    risks: set[object] = set()
    for path in route["paths"]:
        risks.update(path[1:-1])
        for link in map(frozenset, pairwise(path)):
            risks.add(
                "duct"
                if protection == "full" and set(link) in SHARED_RISK_LINKS
                else link
            )
    return risks


def has_own_home(route: Event, others: list[Event]) -> bool:
    """Return whether `route` starts or ends at a relay at which none of `others` does."""
    return any(
        all(route["paths"][0][end] != other["paths"][0][end] for other in others)
        for end in (0, -1)
    )


def list_legs(flow: Event) -> list[list[Event]]:
    """Return the routes of `flow` for each destination."""
    legs: dict[str, list[Event]] = defaultdict(list)
    for route in flow["routes"]:
        legs[route["destination"]].append(route)
    return list(legs.values())


def check_disjoint_routes(events: list[Event]) -> Iterator[str]:
    """Only a protected online flow has standby routes after its two disjoint ones, each for one more home relay."""
    for ledger in select_events(events, "ledger"):
        for flow in ledger["flows"]:
            protection = flow["spec"]["protection"]
            for routes in list_legs(flow):
                for first, second in combinations(routes[:2], 2):
                    if collect_risks(first, protection) & collect_risks(
                        second, protection
                    ):
                        yield f"the routes of {flow} are not disjoint"
                for index, route in enumerate(routes[2:], 2):
                    if not (
                        has_own_home(route, routes[:index])
                        and protection != "none"
                        and not flow["name"].startswith("circuit-")
                    ):
                        yield f"{route} of {flow} is no standby route"


def iterate_standby_routes(events: list[Event]) -> Iterator[tuple[str, float, float]]:
    """Yield (route, start, end) for each list with a standby route of a flow other than a trip."""
    start_times: dict[str, float] = {}
    for ledger in select_events(events, "ledger"):
        listed = [
            f"{route} of {format_flow_name(flow)}"
            for flow in ledger["flows"]
            if flow["spec"]["class"] != "trip"
            for routes in list_legs(flow)
            for route in routes[2:]
        ]
        start_times = {key: start_times.get(key, ledger["time"]) for key in listed}
        for key, start in start_times.items():
            yield key, start, ledger["start"]


def check_standby_expiry(events: list[Event]) -> Iterator[str]:
    """Only a trip keeps a standby route for longer than MAX_STANDBY_TIME_S."""
    for route, start, end in iterate_standby_routes(events):
        if end - start > MAX_STANDBY_TIME_S + TOLERANCE_S:
            yield f"standby route {route} is listed from {start:.3f} to {end:.3f}"


def check_standby_leak(events: list[Event]) -> Iterator[str]:
    """The part of `check_standby_expiry` that holds under stalls."""
    stalls = Stalls(events)
    for route, start, end in iterate_standby_routes(events):
        excess_s = end - start - MAX_STANDBY_LEAK_TIME_S
        if excess_s > 0 and excess_s > stalls.sum_stalled_time(start, end):
            yield f"standby route {route} is listed from {start:.3f} to {end:.3f}"


def check_booked_rate(events: list[Event]) -> Iterator[str]:
    """A necessary condition of admission: sustained payload fits each link's schedule."""
    schedules = {
        (event["a"], event["b"]): event for event in select_events(events, "schedule")
    }
    enlargements = select_events(events, "enlargement")
    for ledger in select_events(events, "ledger"):
        rates: dict[tuple[str, str], float] = defaultdict(float)
        for flow in ledger["flows"]:
            rate = (
                flow["spec"]["max_message_bytes"]
                * 1e9
                / flow["spec"]["message_interval_ns"]
            )
            for route in flow["routes"]:
                for link in (
                    link for path in route["paths"] for link in pairwise(path)
                ):
                    rates[link] += rate / len(route["paths"])
        factor = get_schedule_factor(enlargements, ledger["start"], ledger["time"])
        for link, rate in rates.items():
            if (
                rate
                > factor
                * schedules[link]["cell_bytes"]
                * schedules[link]["cells_per_second"]
            ):
                yield f"{rate:.0f} bytes/s are booked on {schedules[link]}"


def check_minority(events: list[Event]) -> Iterator[str]:
    outages = [
        fault for fault in select_events(events, "fault") if not fault["has_quorum"]
    ]
    for history in group_operations(events).values():
        for request, answer in pairwise(history):
            for fault in outages:
                if (
                    answer["kind"] in ["grant", "close"]
                    and fault["applied"] < request["time"]
                    and answer["time"] < fault["time"]
                ):
                    yield f"{fault['name']}: {answer} without a majority"


def check_failed_homes(events: list[Event]) -> Iterator[str]:
    """No new flow gets protection while one of an endpoint's two homes has been down for a while."""
    outages, kill_times = [], {}
    for action in select_events(events, "action"):
        if action["action"] in ["kill", "terminate"]:
            kill_times[action["node"]] = action["time"]
        elif action["action"] == "start" and action["node"] in kill_times:
            start = kill_times.pop(action["node"]) + DETECTION_TIME_S
            outages.append((action["node"], start, action["time"]))
    for name, history in group_operations(events).items():
        for request, grant in pairwise(history):
            if grant["kind"] != "grant" or grant["protection"] == "none":
                continue
            endpoints = [name.split("/")[0], *grant["spec"]["destinations"]]
            for relay, start, end in outages:
                is_home = any(relay in HOMES[endpoint] for endpoint in endpoints)
                if is_home and start < request["time"] and grant["time"] < end:
                    yield f"{grant} while {relay} was down"


def check_admission_delay(events: list[Event]) -> Iterator[str]:
    """While a majority runs, an unaffected sender gets each answer within ANSWER_TIMEOUT_S."""
    faults = [fault for fault in select_events(events, "fault") if fault["has_quorum"]]
    for name, history in group_operations(events).items():
        for (request, answer), fault in product(
            zip(history[::2], history[1::2]), faults
        ):
            delay_s = min(answer["time"], fault["time"]) - max(
                request["time"], fault["applied"]
            )
            if name.split("/")[0] in fault["unaffected"] and delay_s > ANSWER_TIMEOUT_S:
                yield f"{fault['name']}: {name} had no answer for {delay_s:.1f} s"


def check_failover_delay(events: list[Event]) -> Iterator[str]:
    """During a fault with `max_answer_gap_s`, the planners commit a request at least that often."""
    times = [event["time"] for event in events if event["kind"] in ["grant", "close"]]
    for fault in select_events(events, "fault"):
        if limit_s := fault["max_answer_gap_s"]:
            start, end = fault["applied"], fault["time"]
            instants = [
                start,
                *sorted(time for time in times if start < time < end),
                end,
            ]
            gap_s = max(later - earlier for earlier, later in pairwise(instants))
            if gap_s > limit_s + TOLERANCE_S:
                yield f"{fault['name']}: no grant or close for {gap_s:.2f} s"


def iterate_outdated_routes(events: list[Event]) -> Iterator[tuple[str, float]]:
    """Yield (violation, longest earlier stall) for each flow on a failed relay after a restore."""
    stalls = Stalls(events)
    for restore, ledger in product(
        select_events(events, "restore"), select_events(events, "ledger")
    ):
        if restore["start"] < ledger["start"] and ledger["time"] < restore["time"]:
            start = restore["start"] - HOLD_DOWN_TIME_S
            stall_s = stalls.find_longest_stall(start, ledger["time"])
            for flow in ledger["flows"]:
                if restore["failed_relay"] in list_route_relays(flow):
                    line = f"the list at {ledger['time']:.3f} has {format_flow_name(flow)} on {restore['failed_relay']}"
                    yield line, stall_s


def check_restored_routes(events: list[Event]) -> Iterator[str]:
    """A restore returns no flow to a failed relay, from which a repair had moved it."""
    for line, stall_s in iterate_outdated_routes(events):
        yield f"{line}, with {stall_s=:.3f}"


def check_restored_routes_without_stall(events: list[Event]) -> Iterator[str]:
    """The part of `check_restored_routes` that holds under stalls.

    The ledger lists the backup's routes until the ingress reports, which only a long stall delays.
    """
    for line, stall_s in iterate_outdated_routes(events):
        if stall_s < LONG_STALL_S:
            yield line


def check_reservation_leak(events: list[Event]) -> Iterator[str]:
    for last in select_events(events, "reservations")[-1:]:
        if last["nonzero"]:
            yield f"every flow is closed, but these remain: {last['nonzero']}"


def check_relay_flow_leak(events: list[Event]) -> Iterator[str]:
    """An egress installs a flow before its commit, and must remove it if the entry is lost."""
    for last in select_events(events, "relay_flows")[-1:]:
        if last["nonzero"]:
            yield f"every flow is closed, but the relays hold {last['nonzero']}"


def pair_capacities(events: list[Event]) -> Iterator[tuple[Event, Event]]:
    """Yield the probes of a new grid and of the emptied one. The count depends on the release and on a certificate."""
    for before, after in combinations(select_events(events, "capacity"), 2):
        if all(before[key] == after[key] for key in ["binary", "has_certificate"]):
            yield before, after


def check_capacity_leak(events: list[Event]) -> Iterator[str]:
    for before, after in pair_capacities(events):
        if after["flow_count"] < before["flow_count"]:
            yield f"the empty grid admitted {before} before the faults and {after} after them"


def check_capacity_excess(events: list[Event]) -> Iterator[str]:
    """Both probes ran under the same schedules, so a higher count means outdated ones."""
    for before, after in pair_capacities(events):
        if after["flow_count"] > before["flow_count"]:
            yield f"the empty grid admitted {before} before the faults and {after} after them"
