"""A plan that pauses processes together with their clock, as a hypervisor pauses a virtual machine."""

import struct
import time
from itertools import product
from pathlib import Path

from cluster import Cluster, run_command
from faults import DUAL_HOMED, Fault, Plan, apply_fault, wait_for_storm

# The nodes of each paused host. None has a receiver, because the promise excludes that.
HOSTS = [["a1"], ["a2"], ["t2"], ["b1"], ["a1", "single-sender"]]


def get_pause_file(cluster: Cluster, node: str) -> Path:
    return cluster.directory / f"{node}.pause"


def restart_with_pausable_clocks(cluster: Cluster, nodes: list[str]) -> None:
    library = cluster.directory / "paused_clock.so"
    source = Path(__file__).with_name("paused_clock.c")
    run_command("cc", "-O2", "-shared", "-fPIC", "-o", library, source)
    for node in nodes:
        get_pause_file(cluster, node).write_bytes(bytes(8))
        cluster.environments[node] = {
            "LD_PRELOAD": str(library),
            "PAUSE_FILE": str(get_pause_file(cluster, node)),
        }
    apply_fault(cluster, "terminate", nodes)()


def is_stopped(pid: int) -> bool:
    return all(
        path.read_text().rsplit(") ", 1)[1].startswith("T")
        for path in Path(f"/proc/{pid}/task").glob("*/stat")
    )


def pause_host(cluster: Cluster, nodes: list[str], duration_s: float) -> None:
    """Stop `nodes`, and take `duration_s` off their clocks."""
    resume_nodes = apply_fault(cluster, "pause", nodes)
    # A thread that still ran would see its clock go back.
    while not all(is_stopped(cluster.pids[node]) for node in nodes):
        time.sleep(0.0005)
    time.sleep(duration_s)
    for node in nodes:
        with get_pause_file(cluster, node).open("r+b") as file:
            (total_ns,) = struct.unpack("q", file.read())
            file.seek(0)
            file.write(struct.pack("q", total_ns + int(duration_s * 1e9)))
        session = cluster.sessions.get(node)
        cluster.record.append_event(
            "clock_pause", session=session, duration_s=duration_s
        )
    resume_nodes()


def count_reported_pauses(cluster: Cluster, relay: str) -> int:
    log = (cluster.directory / "logs" / f"started-{relay}.log").read_text()
    return log.count("the clock stood still")


def plan_clock_pauses(cluster: Cluster) -> Plan:
    """Pause hosts in a storm. Every second pause is followed by a stall of the same length."""
    # The sender is first, because it needs its home to close its flows.
    restart_with_pausable_clocks(cluster, ["single-sender", "a1", "a2", "t2", "b1"])
    yield None
    for index, (duration_s, nodes) in enumerate(product([0.002, 0.03, 0.5, 1], HOSTS)):
        wait_for_storm()
        pause_count = count_reported_pauses(cluster, nodes[0])
        pause_host(cluster, nodes, duration_s)
        if index % 2:
            time.sleep(0.01)
            resume_nodes = apply_fault(cluster, "pause", nodes)
            time.sleep(duration_s)
            resume_nodes()
        name = f"pause the clocks of {nodes} for {duration_s} s"
        yield Fault(name, DUAL_HOMED, duration_s=0.5)
        yield None
        # The jitter of a busy host can hide the shorter pauses.
        assert (
            duration_s < 0.5 or count_reported_pauses(cluster, nodes[0]) > pause_count
        ), f"{name}: the relay logged no pause"
