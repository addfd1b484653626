"""Fault plans in which a standby replaces a stalled receiver."""

import os
import signal
import time
from collections.abc import Callable
from itertools import product

from cluster import EXIT_TIMEOUT_S, Cluster, wait_for_exit
from faults import Fault, Plan, apply_fault, wait_for_storm
from grid import RECEIVERS


def replace_receiver(
    cluster: Cluster, name: str, homes: list[str]
) -> Callable[[], None]:
    """Stop receiver `name` in a storm and attach a standby to `homes`.

    The returned function resumes the predecessor, and waits until it has exited as fenced.
    """
    pidfd, session = cluster.pidfds[name], cluster.sessions[name]
    cluster.start_node(name, *(cluster.nodes[home]["socket"] for home in homes))
    wait_for_stop(cluster.pidfds[name])
    wait_for_storm()
    # Each sender has then ended its last calm interval.
    time.sleep(0.25)
    signal.pidfd_send_signal(pidfd, signal.SIGUSR1)
    wait_for_stop(pidfd)
    cluster.resume_node(name)

    def resume_predecessor() -> None:
        cluster.record.append_event(
            "action", action="resume", node=name, session=session
        )
        signal.pidfd_send_signal(pidfd, signal.SIGCONT)
        wait_for_exit(pidfd, EXIT_TIMEOUT_S)
        os.close(pidfd)
        assert any(
            event["kind"] == "fenced" and event["session"] == session
            for event in cluster.record.read_events()
        ), f"session {session} of {name} is not fenced after {EXIT_TIMEOUT_S} s"

    return resume_predecessor


def wait_for_stop(pidfd: int) -> None:
    status = os.waitid(os.P_PIDFD, pidfd, os.WSTOPPED | os.WEXITED)
    assert status and status.si_code == os.CLD_STOPPED, f"a receiver exited: {status}"


def plan_short_stalls(cluster: Cluster) -> Plan:
    """Resume the predecessor before and after each flow's bound and the 850 ms of its lease."""
    for duration_s, name in product(
        [0.01, 0.03, 0.06, 0.1, 0.15, 0.3, 0.5, 0.8, 0.9],
        ["dual-receiver", "single-receiver"],
    ):
        resume_predecessor = replace_receiver(cluster, name, RECEIVERS[name].split(";"))
        yield Fault(f"replace {name}", duration_s=duration_s)
        resume_predecessor()
        yield None


def plan_one_home_replacements(cluster: Cluster) -> Plan:
    """Replace the dual-homed receiver while one home is faulty, or unknown to the successor."""
    name = "dual-receiver"
    for duration_s, home in zip([0.05, 0.1, 0.2, 0.6, 1, 1.5], ["b1", "b2"] * 3):
        resume_predecessor = replace_receiver(cluster, name, [home])
        yield Fault(f"replace {name} at {home} only", duration_s=duration_s)
        resume_predecessor()
        apply_fault(cluster, "terminate", [name])()
        yield None
    for method, (duration_s, home) in product(
        ["pause", "drop-input", "kill"], [(0.1, "b1"), (0.6, "b2"), (1.2, "b1")]
    ):
        undo_fault = apply_fault(cluster, method, [home])
        resume_predecessor = replace_receiver(cluster, name, ["b1", "b2"])
        yield Fault(f"{method} {home} and replace {name}", duration_s=duration_s)
        undo_fault()
        resume_predecessor()
        yield None


def plan_lost_fences(cluster: Cluster) -> Plan:
    """Restart every home that fenced the predecessor before it reads the fence."""
    for duration_s, name in product(
        [0, 0.02, 0.05, 0.1, 0.3], ["dual-receiver", "single-receiver"]
    ):
        homes = RECEIVERS[name].split(";")
        resume_predecessor = replace_receiver(cluster, name, homes)
        yield Fault(f"replace {name}", duration_s=1)
        apply_fault(cluster, "kill", homes)()
        yield Fault(f"restart {homes}", duration_s=duration_s)
        resume_predecessor()
        yield None
