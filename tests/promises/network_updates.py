"""A plan that publishes network versions for which every planner needs longer Raft timers."""

import shutil
import signal
import tomllib
from pathlib import Path

from cluster import BINARY, Cluster
from faults import (
    ALL_ENDPOINTS,
    Fault,
    Plan,
    apply_fault,
    run_without_fault,
    sort_planners,
)
from grid import SENDERS
from upgrades import run_command


def write_inventory(
    cluster: Cluster, directory: Path, center_latency_ms: float
) -> None:
    """Describe the running network, with `center_latency_ms` and no transit at the control centers."""
    network = tomllib.loads(Path(cluster.summary["network_file"]).read_text())[
        "network"
    ]
    links = [
        (
            "a,b,a_address,b_address,latency_ms,min_latency_ms,capacity_bps,shared_risk_group,"
            "a_interface,a_mac,b_interface,b_mac"
        )
    ]
    for index, link in enumerate(network["links"]):
        has_center = any(
            f"planner-{relay}" in cluster.planners for relay in link["relays"]
        )
        latency_ms = center_latency_ms if has_center else link["latency_ns"] / 1e6
        links.append(
            f"{','.join(link['relays'] + link['addresses'])},{latency_ms},0,"
            f"{link['capacity_bps']},{';'.join(link['shared_risk_groups'])},"
            # Only the firewall files, which this plan does not load, use these columns.
            f"link{index},02:00:00:00:{index:02x}:01,link{index},02:00:00:00:{index:02x}:02"
        )
    tables = {
        "links": links,
        "policy": [
            "sources,destinations,classes,max_flows,max_message_bytes,max_burst_messages,max_messages_per_second",
            "*,*,trip;alarm;control;telemetry;other,100000,16384,1000,1000",
        ],
    }
    for relay in network["relays"]:
        relay["transit"] = (
            "false" if f"planner-{relay['name']}" in cluster.planners else "true"
        )
    for table, columns in [
        ("relays", ["name", "site", "public_key", "transit"]),
        ("planners", ["name", "relay", "public_key"]),
    ]:
        tables[table] = [",".join(columns)] + [
            ",".join(node[column] for column in columns) for node in network[table]
        ]
    directory.mkdir(exist_ok=True)
    for table, rows in tables.items():
        (directory / f"{table}.csv").write_text("\n".join(rows) + "\n")
    for file_name in ["sites.csv", "endpoints.csv"]:
        shutil.copy(cluster.directory / "scenario" / file_name, directory)


def publish_network(cluster: Cluster, center_latency_ms: float) -> None:
    inventory, deployment = (
        cluster.directory / "inventory",
        cluster.directory / "deployment",
    )
    if not deployment.exists():
        deployment.mkdir()
        shutil.copy(cluster.summary["network_file"], deployment)
    write_inventory(cluster, inventory, center_latency_ms)
    run_command(
        BINARY,
        "configure",
        inventory,
        f"--authority-key={cluster.summary['authority_key_file']}",
        f"--output-directory={deployment}",
    )
    run_command(
        BINARY,
        "publish",
        deployment / "network.toml",
        f"--relay={cluster.nodes['c1']['socket']}",
    )


def plan_slower_networks(cluster: Cluster) -> Plan:
    """Raise the declared latency between planners in a setup storm, and fail the leader meanwhile."""
    # A version that slows a flow's route is refused, so no route may cross a control center.
    start_senders = apply_fault(cluster, "terminate", list(SENDERS))
    publish_network(cluster, 0.1)
    start_senders()
    yield None
    cluster.start_node("setup-sender")
    yield from run_without_fault("setup storm")
    for latency_ms, method, leader_count in [
        (35, "kill", 0),
        (50, "kill", 1),
        (70, "pause", 1),
        (100, "wipe", 1),
    ]:
        leaders = sort_planners(cluster)[:leader_count]
        publish_network(cluster, latency_ms)
        undo_fault = apply_fault(cluster, method, leaders)
        yield Fault(
            f"publish {latency_ms=} and {method} {leaders}", ALL_ENDPOINTS, duration_s=3
        )
        undo_fault()
        yield None
    cluster.kill_node("setup-sender", signal.SIGTERM)
