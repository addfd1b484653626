"""Fault plans for leader failover, retried requests and the restoration of protection."""

import random
import signal
import time
from contextlib import suppress
from functools import partial
from itertools import permutations, product

import flatwire
from cluster import RECOVERY_TIMEOUT_S, Cluster
from faults import (
    ALL_ENDPOINTS,
    DUAL_HOMED,
    Fault,
    Plan,
    apply_fault,
    inject_fault,
    sort_planners,
)
from grid import TRANSIT_RELAYS, create_spec


def plan_failovers(cluster: Cluster) -> Plan:
    """Cause true and false failure hints, also while the suspected leader keeps running."""
    for method, index, is_relay, duration_s in [
        ("kill", 0, False, 0),
        ("terminate", 0, False, 0.5),
        ("kill", 0, True, 0),
        ("kill", 0, True, 1),
        ("pause", 0, True, 0.3),
        ("pause", 0, True, 1),
        ("drop-input", 0, True, 1),
        ("loss", 0, True, 2),
        ("kill", 1, True, 0.5),
    ]:
        planner = sort_planners(cluster)[index]
        node = planner.removeprefix("planner-") if is_relay else planner
        fault = Fault(
            ["leader", "follower"][index], ALL_ENDPOINTS, duration_s=duration_s
        )
        yield from inject_fault(cluster, method, [node], fault)
    for _ in range(2):
        leader = sort_planners(cluster)[0]
        nodes = [leader.removeprefix("planner-"), leader]
        yield from inject_fault(
            cluster, "kill", nodes, Fault("leader's host", ALL_ENDPOINTS)
        )
    for index in [1, -1]:
        # The hint reaches a follower whose log lacks committed entries.
        planners = sort_planners(cluster)
        resume_follower = apply_fault(cluster, "pause", [planners[index]])
        yield Fault("pause follower", ALL_ENDPOINTS, duration_s=1)
        start_leader = apply_fault(cluster, "kill", planners[:1])
        resume_follower()
        yield Fault("kill leader beside a lagging follower", ALL_ENDPOINTS)
        start_successor = apply_fault(
            cluster,
            "kill",
            [name for name in sort_planners(cluster) if name != planners[0]][:1],
        )
        yield Fault("kill its successor", ALL_ENDPOINTS, len(planners) > 3)
        start_leader()
        start_successor()
        yield None


def plan_retries(cluster: Cluster) -> Plan:
    """Pause homes for about the 400 ms after which a client moves its requests to the other."""
    rng = random.Random(cluster.seed)
    for relay, kills_leader in product(["a1", "a2"] * 3, [False, True]):
        leaders = sort_planners(cluster)[:kills_leader]
        resume_relay = apply_fault(cluster, "pause", [relay])
        yield Fault(f"pause {relay}", DUAL_HOMED, duration_s=rng.uniform(0.3, 1.5))
        start_leader = apply_fault(cluster, "kill", leaders)
        resume_relay()
        yield Fault(f"resume {relay} and kill {leaders}", DUAL_HOMED, duration_s=0.5)
        start_leader()
        yield None
    for index, kills_leader in enumerate([False, True] * 2):
        yield from cancel_pending_open(cluster, f"cancelled-{index}", kills_leader)


def cancel_pending_open(cluster: Cluster, name: str, kills_leader: bool) -> Plan:
    """Close `name` from a second client while a paused home holds the first client's open."""
    sockets, key = cluster.summary["endpoints"]["dual-sender"], f"dual-sender/{name}"
    with (
        flatwire.Client("dual-sender", sockets[:1], timeout_s=1) as opener,
        flatwire.Client(
            "dual-sender", sockets[1:], timeout_s=RECOVERY_TIMEOUT_S
        ) as closer,
    ):
        # Without the current revision, the open would be stale whatever the close does.
        # The opener learns it from a stale attempt, which a too short deadline then has refused.
        opener.close_flow("never-opened")
        with suppress(flatwire.RefusedError):
            opener.open_flow(
                "never-opened", **create_spec(["dual-receiver"], "trip", 1, 40)
            )
        resume_relay = apply_fault(cluster, "pause", ["a1"])
        cluster.record.append_event("request", flow=key)
        try:
            opener.open_flow(
                name, **create_spec(["dual-receiver"], "trip", 400, 40, "none", 1)
            )
            raise AssertionError(f"{key} was granted through a paused relay")
        except flatwire.PendingError:
            cluster.record.append_event(
                "close", flow=key, was_open=closer.close_flow(name)
            )
        start_leader = apply_fault(
            cluster, "kill", sort_planners(cluster)[:kills_leader]
        )
        yield Fault(f"cancel {name} with {kills_leader=}", DUAL_HOMED, duration_s=0.5)
        resume_relay()
        yield Fault(f"deliver the cancelled open of {name}", DUAL_HOMED)
        start_leader()
        yield None


def plan_abandoned_closes(cluster: Cluster) -> Plan:
    """Grant a flow to a new client while a paused home holds its predecessor's close."""
    sockets = cluster.summary["endpoints"]["dual-sender"]
    spec = create_spec(["dual-receiver"], "trip", 400, 40, "full", 1)
    for has_epoch, kills_leader in product([False, True], repeat=2):
        name = f"abandoned-{has_epoch:d}{kills_leader:d}"
        key = f"dual-sender/{name}"
        connect = partial(flatwire.Client, "dual-sender", timeout_s=RECOVERY_TIMEOUT_S)
        with (
            connect(sockets) as opener,
            connect(sockets[:1], timeout_s=1) as predecessor,
            connect(sockets[1:]) as successor,
        ):
            cluster.record.append_event("request", flow=key)
            opener.open_flow(name, **spec)
            if has_epoch:
                predecessor.open_flow(name, **spec)
            resume_relay = apply_fault(cluster, "pause", ["a1"])
            with suppress(flatwire.PendingError):
                predecessor.close_flow(name)
                raise AssertionError(f"{key} was closed through a paused relay")
            cluster.record.append_grant(
                key, spec, successor.open_flow(name, **spec).info
            )
            start_leader = apply_fault(
                cluster, "kill", sort_planners(cluster)[:kills_leader]
            )
            resume_relay()
            yield Fault(f"deliver the abandoned close of {name}", DUAL_HOMED)
            start_leader()
            yield None


def plan_restorations(cluster: Cluster) -> Plan:
    """Kill a second transit relay once protection is restored without the first."""
    for index, (first, second) in enumerate(permutations(TRANSIT_RELAYS, 2)):
        leaders = sort_planners(cluster)[: index % 2]
        start_first = apply_fault(cluster, "kill", [first])
        time.sleep(0.03 * index)
        start_leader = apply_fault(cluster, "kill", leaders)
        yield Fault(f"kill {[first, *leaders]}", ALL_ENDPOINTS, duration_s=0.5)
        start_leader()
        yield None
        start_second = apply_fault(cluster, "kill", [second])
        yield Fault(f"kill {second} after {first}", ALL_ENDPOINTS)
        # Every repair has now failed several times, and must be retried.
        start_first()
        yield None
        start_second()
        yield None


def plan_lossy_links(cluster: Cluster) -> Plan:
    """Take every direct path from a1 to b1 out of service by 40% loss, so that only detours remain.

    Once the loss ends, the admitted routes pass every cell again, and delivery is owed.
    """
    for duration_s, transit in product([0.8, 1.2, 2], TRANSIT_RELAYS):
        links = [("a1", other) for other in TRANSIT_RELAYS if other != transit] + [
            (transit, "b1")
        ]
        for sender, receiver in links:
            cluster.cut_link(sender, receiver, "numgen random mod 10 < 4")
        yield Fault(f"loss on {links}", duration_s=duration_s)
        for _, receiver in links:
            cluster.reconnect_node(receiver)
        yield Fault(f"end of the loss on {links}", ALL_ENDPOINTS, duration_s=0.5)
        yield None


def plan_two_disk_faults(cluster: Cluster) -> Plan:
    """Roll back or wipe the leader and a follower of five planners, alone and in a full restart."""
    yield from inject_fault(
        cluster, "save", cluster.planners, Fault("all", ALL_ENDPOINTS, False)
    )
    for method, restarts_all in product(["revert", "wipe"], [False, True]):
        planners = sort_planners(cluster)
        start_others = apply_fault(
            cluster, "kill", planners[2:] if restarts_all else []
        )
        apply_fault(cluster, method, planners[:2])()
        yield Fault(
            f"{method} {planners[:2]} with {restarts_all=}",
            ALL_ENDPOINTS,
            not restarts_all,
        )
        start_others()
        yield None


def plan_lost_proposals(cluster: Cluster) -> Plan:
    """The egresses install flows whose entries only the leader has, and the leader then fails."""
    rng = random.Random(cluster.seed)
    senders = ["one-shot-sender", "setup-sender"]
    for name in senders:
        cluster.start_node(name)
    yield from inject_fault(
        cluster, "save", cluster.planners, Fault("all", has_quorum=False)
    )
    # A restart empties a relay, so the last rounds only pause it or cut it off.
    for relay_method in ["kill"] * 4 + ["pause", "drop-input", None] * 3:
        leader, *followers = sort_planners(cluster)
        start_followers = apply_fault(cluster, "kill", followers)
        time.sleep(rng.uniform(0.01, 0.1))
        relays = [rng.choice(["a2", "b1", "b2"])] if relay_method else []
        undo_relay_fault = apply_fault(cluster, relay_method or "pause", relays)
        # A restarted planner needs the clearance of both others, so the leader returns soon.
        method = rng.choice(["kill", "pause", "revert", "wipe"])
        undo_leader_fault = apply_fault(cluster, method, [leader])
        start_followers()
        yield Fault(
            f"{method} {leader}, {relay_method} {relays}", duration_s=rng.uniform(0, 1)
        )
        undo_leader_fault()
        yield Fault("return of the leader", duration_s=rng.uniform(0, 2))
        undo_relay_fault()
        yield None
        # The followers keep running, and elect a successor while the leader still proposes.
        leader = sort_planners(cluster)[0]
        fault = Fault("leader", DUAL_HOMED, duration_s=rng.uniform(0.3, 1.5))
        relays = [leader.removeprefix("planner-")]
        yield from inject_fault(
            cluster, rng.choice(["partition", "pause"]), relays, fault
        )
    for name in senders:
        cluster.kill_node(name, signal.SIGTERM)
