"""Plans that compare each sender's reported state with the one that its routes give."""

import random
from itertools import product

from check_states import GROUPS, Element, compute_health
from cluster import Cluster, wait_until_empty
from faults import Fault, Plan, apply_fault
from grid import EDGE_RELAYS, PERMANENT_FLOWS, TRANSIT_RELAYS
from record import Event, select_events
from versions import Version, publish_version


def list_named_flows(cluster: Cluster, names: list[str]) -> dict[str, Event]:
    flows: dict[str, Event] = {}

    def list_missing_answers() -> list[str]:
        answer = cluster.query_relay("a2", "flow", "list")
        for flow in answer if isinstance(answer, list) else []:
            if flow["name"] in names:
                flows[f"{flow['spec']['source']}/{flow['name']}"] = flow
        return [] if flows else ["a flow list"]

    wait_until_empty(list_missing_answers)
    return flows


def list_permanent_flows(cluster: Cluster) -> dict[str, Event]:
    return list_named_flows(cluster, list(PERMANENT_FLOWS))


def plan_frozen_routes(cluster: Cluster) -> Plan:
    """Fail relays and links while no planner runs, so that the listed routes stay."""
    rng = random.Random(cluster.seed)
    for relay_count, link_count in [(0, 0), (1, 0), (0, 1), (2, 0), (1, 2), (0, 3)] * 2:
        flows = list_permanent_flows(cluster)
        start_planners = apply_fault(cluster, "kill", cluster.planners)
        relays = rng.sample(EDGE_RELAYS + TRANSIT_RELAYS, relay_count)
        links = rng.sample(list(product(EDGE_RELAYS, TRANSIT_RELAYS)), link_count)
        undo_fault = apply_fault(cluster, rng.choice(["kill", "pause"]), relays)
        for link in links:
            cluster.cut_link(*rng.sample(link, 2))
        failed: set[Element] = {*relays, *map(frozenset, links)}
        healths = {name: compute_health(flow, failed) for name, flow in flows.items()}
        yield Fault(
            f"fail {relays} and {links}",
            has_quorum=False,
            duration_s=2,
            expected_states={name: health[0] for name, health in healths.items()},
            expected_tolerances={name: health[1] for name, health in healths.items()},
        )
        cluster.heal_partition()
        undo_fault()
        start_planners()
        yield None


def plan_weaker_networks(cluster: Cluster) -> Plan:
    """Publish versions under which no routes give the requested protection, and undo them."""
    river_links = [{a, b} for a, b in product(["b1", "b2"], TRANSIT_RELAYS)]
    for version, degraded_flow in [
        (Version(river_links=river_links), "dual-sender/control"),
        (Version(removed_links=[{"a1", "t1"}, {"a1", "t2"}]), "single-sender/control"),
        (Version(removed_links=[{"b1", "t2"}, {"b1", "t3"}]), "dual-sender/fragmented"),
    ]:
        publish_version(cluster, version)
        yield Fault(f"publish {version}", duration_s=3)
        yield from wait_for_listed_states(cluster, version, degraded_flow)
        publish_version(cluster, Version())
        yield None


def wait_for_listed_states(
    cluster: Cluster, version: Version, degraded_flow: str
) -> Plan:
    """Wait until repairs have ended: the senders and the list report what the routes give."""
    groups = GROUPS | {"river": version.river_links}
    removed: set[Element] = set(map(frozenset, version.removed_links))

    def list_wrong_states() -> list[str]:
        flows = list_permanent_flows(cluster)
        events = select_events(cluster.record.read_events(), "state")
        reports = {
            event["flow"]: (event["state"], event["survives"]) for event in events
        }
        return [
            f"{name} has {reports[name]} and {flow}, expected {health}"
            for name, flow in flows.items()
            if (health := compute_health(flow, removed, groups)) != reports[name]
            or health[0] not in {"protected", "degraded"} & {flow["health"]["state"]}
        ]

    wait_until_empty(list_wrong_states)
    yield Fault(
        f"run {version}", duration_s=0, expected_states={degraded_flow: "degraded"}
    )
