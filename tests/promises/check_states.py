"""Derives a flow's state from its routes by trying each single failure, as docs/promises.md defines it."""

from collections.abc import Iterator
from itertools import pairwise

from grid import ALL_HOMES, SHARED_RISK_LINKS
from record import Event, select_events

# A relay's name, a link as the set of its relays, or a shared-risk group as a tuple of its name.
Element = str | frozenset[str] | tuple[str]
GROUPS = {"duct": SHARED_RISK_LINKS}
REQUESTED_TOLERANCES = {
    "none": set(),
    "relay": {"link", "transit_relay"},
    "full": {"link", "transit_relay", "shared_risk_group"},
}


def collect_elements(route: Event, groups: dict[str, list[set[str]]]) -> set[Element]:
    links = {frozenset(link) for path in route["paths"] for link in pairwise(path)}
    return {
        *(relay for path in route["paths"] for relay in path),
        *links,
        *((name,) for name in groups if any(link in groups[name] for link in links)),
    }


def compute_health(
    flow: Event, failed: set[Element], groups: dict[str, list[set[str]]] = GROUPS
) -> tuple[str, list[str]]:
    """Return the state and `Flow.survives` of the listed `flow` while `failed` is out of service."""
    source, protection = flow["spec"]["source"], flow["spec"]["protection"]
    state, survived = "protected", {"source_home", "destination_home"}
    survived |= REQUESTED_TOLERANCES["full"]
    for destination in flow["spec"]["destinations"]:
        routes = [
            collect_elements(route, groups)
            for route in flow["routes"]
            if route["destination"] == destination
        ]
        routes = [route for route in routes if not route & failed]
        if not routes:
            return "down", []
        for element in set.intersection(*routes):
            kinds = {
                kind
                for kind, name in [
                    ("source_home", source),
                    ("destination_home", destination),
                ]
                if element in ALL_HOMES[name]
            }
            if kinds:
                is_permitted = [element] in [ALL_HOMES[source], ALL_HOMES[destination]]
            elif isinstance(element, tuple):
                kinds, is_permitted = {"shared_risk_group"}, protection == "relay"
            else:
                kinds, is_permitted = REQUESTED_TOLERANCES["full"], False
            survived -= kinds
            if not is_permitted and protection != "none":
                state = "degraded"
    return state, sorted(survived)


def check_listed_health(events: list[Event]) -> Iterator[str]:
    """No list reports more than a flow's routes would give with every link in service."""
    ranks = ["down", "degraded", "protected"]
    for ledger in select_events(events, "ledger"):
        # The previous release lists no health.
        for flow in (flow for flow in ledger["flows"] if "health" in flow):
            state, survived = compute_health(flow, set())
            tolerance = flow["health"]["tolerance"]
            reported = REQUESTED_TOLERANCES[tolerance["protection"]] | {
                kind
                for kind in ["source_home", "destination_home"]
                if tolerance[f"survives_{kind}"]
            }
            is_better = ranks.index(flow["health"]["state"]) > ranks.index(state)
            if is_better or reported - set(survived):
                yield f"the routes of {flow} give only {state} and {survived}"
