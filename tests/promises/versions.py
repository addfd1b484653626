"""Describes the running grid as an inventory, and publishes changed versions of it."""

import shutil
import time
import tomllib
from dataclasses import dataclass, field
from pathlib import Path

from cluster import BINARY, Cluster, run_command, wait_until_empty
from grid import CIRCUITS, format_schedules, write_tables
from record import select_events


@dataclass
class Version:
    """The differences from the grid's first version."""

    center_transit: bool = True
    center_latency_ms: float = 0.1
    data_cell_count: int = 1
    max_message_bytes: int = 16384
    # Links that share one more risk group.
    river_links: list[set[str]] = field(default_factory=list)
    removed_links: list[set[str]] = field(default_factory=list)
    draining_links: list[set[str]] = field(default_factory=list)
    circuits: list[str] = field(default_factory=list)
    # The identifier for each link that has one.
    pre_shared_keys: dict[frozenset[str], str] = field(default_factory=dict)
    # That of a user with every permission.
    certificate_file: Path | None = None


def format_circuits(names: list[str]) -> list[str]:
    columns = ["deadline_ms", "max_message_bytes", "peak_messages_per_second"]
    return [
        f"name,source,destinations,class,{','.join(columns)},burst_messages,protection,standing"
    ] + [
        f"{name},dual-sender,{';'.join(spec['destinations'])},{spec['flow_class']},"
        f"{','.join(str(spec[column]) for column in columns)},3,full,yes"
        for name, spec in CIRCUITS.items()
        if name in names
    ]


def write_inventory(cluster: Cluster, directory: Path, version: Version) -> None:
    network = tomllib.loads(Path(cluster.summary["network_file"]).read_text())[
        "network"
    ]
    centers = {planner.removeprefix("planner-") for planner in cluster.planners}
    pairs = []
    links = [
        (
            "a,b,a_address,b_address,latency_ms,min_latency_ms,capacity_bps,shared_risk_group,state,"
            "a_interface,a_mac,b_interface,b_mac"
        )
    ]
    for index, link in enumerate(network["links"]):
        ends = set(link["relays"])
        if ends in version.removed_links:
            continue
        pairs.append(tuple(link["relays"]))
        latency_ms = (
            version.center_latency_ms if ends & centers else link["latency_ns"] / 1e6
        )
        groups = link["shared_risk_groups"] + ["river"] * (ends in version.river_links)
        links.append(
            f"{','.join(link['relays'] + link['addresses'])},{latency_ms},0,"
            f"{link['capacity_bps'] * version.data_cell_count},{';'.join(groups)},"
            f"{'draining' if ends in version.draining_links else 'active'},"
            # Only the firewall files, which no plan loads, use these columns.
            f"link{index},02:00:00:00:{index:02x}:01,link{index},02:00:00:00:{index:02x}:02"
        )
    tables = {
        "links": links,
        "schedule": format_schedules(pairs, version.data_cell_count),
        "flows": format_circuits(version.circuits),
        "policy": [
            "sources,destinations,classes,max_flows,max_message_bytes,max_burst_messages,max_messages_per_second",
            f"*,*,trip;alarm;control;telemetry;other,100000,{version.max_message_bytes},1000,1000",
        ],
    }
    if version.pre_shared_keys:
        keys = [version.pre_shared_keys[frozenset(pair)] for pair in pairs]
        tables["links"] = [
            f"{row},{key}" for row, key in zip(links, ["pre_shared_key", *keys])
        ]
    if version.certificate_file:
        tables["users"] = [
            "name,endpoints,role,certificate_file",
            f"proxy,*,operator,{version.certificate_file}",
        ]
    for relay in network["relays"]:
        relay["transit"] = version.center_transit or relay["name"] not in centers
    for table, columns in [
        ("relays", ["name", "site", "public_key", "transit", "speed_percent"]),
        ("planners", ["name", "relay", "public_key"]),
    ]:
        tables[table] = [",".join(columns)] + [
            ",".join(str(node[column]) for column in columns) for node in network[table]
        ]
    # The lab gives each host limits. Only an empty field removes one.
    limits = [
        f"{unit}_{direction}_per_second"
        for unit in ["slots", "bytes"]
        for direction in ["in", "out"]
    ]
    header, *rows = tables["relays"]
    tables["relays"] = [
        ",".join([header, *limits]),
        *(row + "," * len(limits) for row in rows),
    ]
    write_tables(directory, tables)
    for file_name in ["sites.csv", "endpoints.csv"]:
        shutil.copy(cluster.directory / "scenario" / file_name, directory)


def publish_version(
    cluster: Cluster, version: Version, may_be_refused: bool = False
) -> None:
    """Return once every relay runs `version`. With `may_be_refused`, repeat it after a refusal."""
    inventory, deployment = (
        cluster.directory / "inventory",
        cluster.directory / "deployment",
    )
    if not deployment.exists():
        deployment.mkdir()
        shutil.copy(cluster.summary["network_file"], deployment)
    write_inventory(cluster, inventory, version)

    def list_refusals() -> list[str]:
        run_command(
            BINARY,
            "configure",
            inventory,
            f"--authority-key={cluster.summary['authority_key_file']}",
            f"--output-directory={deployment}",
        )
        try:
            run_command(
                BINARY,
                "publish",
                deployment / "network.toml",
                f"--relay={cluster.nodes['c1']['socket']}",
                *["--force"] * bool(version.removed_links),
            )
        except AssertionError as error:
            if not may_be_refused:
                raise
            return [str(error)]
        return []

    start = time.monotonic()
    wait_until_empty(list_refusals)
    flows = {f"dual-sender/{name}" for name in version.circuits}
    versions = select_events(cluster.record.read_events(), "circuits")
    revoked = {flow for event in versions for flow in event["flows"]} - flows
    cluster.record.append_event(
        "circuits", start=start, flows=sorted(flows), revoked=sorted(revoked)
    )
    removed_links = [sorted(link) for link in version.removed_links]
    cluster.record.append_event("version", start=start, removed_links=removed_links)
