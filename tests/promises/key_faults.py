"""A plan that gives every link a pre-shared key, and rotates the keys, while nodes fail."""

import random
import shutil
import tomllib
from pathlib import Path

from cluster import BINARY, Cluster, run_command
from faults import (
    ALL_ENDPOINTS,
    DUAL_HOMED,
    Fault,
    Plan,
    apply_fault,
    inject_fault,
    sort_planners,
)
from grid import EDGE_RELAYS
from versions import Version, publish_version


def get_key_directory(cluster: Cluster, relay: str) -> Path:
    path = Path(cluster.nodes[relay]["config_file"])
    return path.parent / tomllib.loads(path.read_text())["node"]["key_directory"]


def publish_keys(cluster: Cluster, key_index: int) -> None:
    """Create a key for each link, copy it to both ends, and publish the identifiers."""
    network = tomllib.loads(Path(cluster.summary["network_file"]).read_text())[
        "network"
    ]
    identifiers = {}
    for a, b in (link["relays"] for link in network["links"]):
        path = get_key_directory(cluster, a) / f"{a}-{b}-{key_index}.psk"
        output = run_command(BINARY, "key", "pre-shared", path, a, b)
        identifiers[frozenset([a, b])] = output.strip()
        shutil.copy(path, get_key_directory(cluster, b))
    publish_version(cluster, Version(pre_shared_keys=identifiers), may_be_refused=True)


def plan_pre_shared_keys(cluster: Cluster) -> Plan:
    """Each absent relay misses a rotation. One with an empty disk has only the version without keys."""
    rng = random.Random(cluster.seed)
    publish_keys(cluster, 0)
    yield Fault("first keys", ALL_ENDPOINTS)
    yield None
    methods = rng.sample(["kill", "pause", "partition", "wipe", "loss"], 5)
    for key_index, method in enumerate(methods, 1):
        relay = rng.choice([*EDGE_RELAYS, "t3"])
        undo_fault = apply_fault(cluster, method, [relay])
        start_leader = apply_fault(
            cluster, "kill", sort_planners(cluster)[: key_index % 2]
        )
        publish_keys(cluster, key_index)
        yield Fault(f"rotate during {method} {relay}", DUAL_HOMED, duration_s=0.5)
        undo_fault()
        start_leader()
        yield None
    for method in ["kill", "wipe"]:
        yield from inject_fault(
            cluster, method, cluster.relays, Fault("grid", duration_s=0)
        )
