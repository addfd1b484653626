"""The topology, endpoints and permanent flows of the check."""

from itertools import combinations, permutations, product
from pathlib import Path
from typing import Any

TRANSIT_RELAYS = ["t1", "t2", "t3"]
EDGE_RELAYS = ["a1", "a2", "b1", "b2"]
SENDERS = {"dual-sender": "a1;a2", "single-sender": "a1"}
RECEIVERS = {"dual-receiver": "b1;b2", "single-receiver": "b1", "local-receiver": "a1"}
# These send on the permanent flows, and neither open nor close a flow.
STEADY_SENDERS = {f"steady-{name}": name for name in SENDERS}
GRPC_SENDER = "grpc-sender"
# The processes of extra_load.py and grpc_sender.py, each with the endpoint as which it attaches.
EXTRA_SENDERS = {
    GRPC_SENDER: "dual-sender",
    "burst-sender": "single-sender",
    "alarm-sender": "dual-sender",
    "setup-sender": "dual-sender",
    "filling-sender": "dual-sender",
    "circuit-sender": "dual-sender",
    "one-shot-sender": "dual-sender",
    **STEADY_SENDERS,
}
# The endpoints of gateways. Only the grid of a plan with gateways has them, and the first one's relays.
GATEWAY_HOMES = {"west-gateway": ["g1", "g2"], "east-gateway": ["b1", "b2"]}
SHARED_RISK_LINKS = [{"a1", "t1"}, {"a2", "t2"}]
HOMES = {name: homes.split(";") for name, homes in (SENDERS | RECEIVERS).items()}
ALL_HOMES = HOMES | GATEWAY_HOMES


def create_spec(
    destinations: list[str],
    flow_class: str,
    deadline_ms: float,
    max_message_bytes: int,
    protection: str = "full",
    peak_messages_per_second: int = 50,
) -> dict[str, Any]:
    """Return the keyword arguments of `Client.open_flow`."""
    return {
        "destinations": destinations,
        "flow_class": flow_class,
        "deadline_ms": deadline_ms,
        "max_message_bytes": max_message_bytes,
        "protection": protection,
        "peak_messages_per_second": peak_messages_per_second,
    }


# Each sender opens all of these and never closes them.
PERMANENT_FLOWS = {
    "trip": create_spec(["dual-receiver"], "trip", 40, 100),
    "control": create_spec(["dual-receiver"], "control", 400, 200),
    "slow": create_spec(["dual-receiver"], "telemetry", 2500, 60),
    "multicast": create_spec(list(RECEIVERS), "alarm", 400, 100),
    "fragmented": create_spec(["single-receiver"], "telemetry", 900, 2000, "relay", 10),
    "unprotected": create_spec(["single-receiver"], "other", 400, 100, "none"),
}

BURST_INTERVAL_S = 0.6

# These cross no link, so their bursts can exceed what one step of the relay's event loop serves.
BURST_FLOWS = {
    f"burst-{index}": create_spec(["local-receiver"], flow_class, 900, 40, "none", 200)
    | {"burst_messages": 100}
    for index, flow_class in enumerate(["alarm", "alarm", "telemetry", "trip"] * 2)
}

# These burst at the same instant, over both homes of both endpoints.
ALARM_FLOWS = {
    f"alarm-{index}": create_spec(["dual-receiver"], flow_class, 900, 40, "full", 100)
    | {"burst_messages": 40}
    for index, flow_class in enumerate(["alarm", "alarm", "alarm", "trip"] * 2)
}

GRPC_FLOWS = {
    "grpc-trip": create_spec(["dual-receiver"], "trip", 400, 40),
    "grpc-multicast": create_spec(list(RECEIVERS), "control", 900, 40),
}

# Standing flows of dual-sender. A version lists some of them, and may revoke the last.
CIRCUITS = {
    "circuit-control": create_spec(["dual-receiver"], "control", 400, 100),
    "circuit-multicast": create_spec(list(RECEIVERS), "alarm", 400, 60),
    "circuit-trip": create_spec(["dual-receiver"], "trip", 400, 40),
    "circuit-revocable": create_spec(["dual-receiver"], "trip", 400, 60),
}


def get_cell_bytes(sender: str, receiver: str) -> int:
    """Return the size of the one cell that a link direction sends every 2 ms."""
    return 884 if sender[0] + receiver[0] in ["at", "tb"] else 512


def write_tables(directory: Path, tables: dict[str, list[str]]) -> None:
    directory.mkdir(exist_ok=True)
    for name, rows in tables.items():
        (directory / f"{name}.csv").write_text("\n".join(rows) + "\n")


def format_schedules(links: list[tuple[str, str]], data_cell_count: int) -> list[str]:
    """Return schedule.csv, with `data_cell_count` cells per slot on the links of EDGE_RELAYS."""
    return ["a,b,cell_bytes,period_us,cells_per_slot"] + [
        f"{a},{b},{get_cell_bytes(a, b)},2000,{data_cell_count if {a, b} & set(EDGE_RELAYS) else 1}"
        for link in links
        for a, b in permutations(link)
    ]


def write_scenario(directory: Path, planner_count: int, has_gateways: bool) -> None:
    centers = [f"c{index + 1}" for index in range(planner_count)]
    gateway_homes = GATEWAY_HOMES if has_gateways else {}
    edge_relays = EDGE_RELAYS + gateway_homes.get("west-gateway", [])
    relays = edge_relays + TRANSIT_RELAYS + centers
    links = [*product(edge_relays, TRANSIT_RELAYS), *combinations(centers, 2)]
    for index, center in enumerate(centers):
        links += [(center, TRANSIT_RELAYS[(index + step) % 3]) for step in range(2)]
    tables = {
        "sites": ["name,kind"]
        + [
            f"{name},{'control_center' if name in centers else 'substation'}"
            for name in relays
        ],
        "relays": ["name,site"] + [f"{name},{name}" for name in relays],
        "links": ["a,b,latency_ms,capacity_bps,shared_risk_group"]
        + [
            f"{a},{b},0.1,4000000,{'duct' if {a, b} in SHARED_RISK_LINKS else ''}"
            for a, b in links
        ],
        "endpoints": ["name,home_relays"]
        + [
            f"{name},{';'.join(homes)}"
            for name, homes in (HOMES | gateway_homes).items()
        ],
        "flows": [
            "name,source,destinations,class,deadline_ms,max_message_bytes,burst_messages,peak_messages_per_second,standing"
        ]
        + [
            f"forecast-{index},dual-sender,dual-receiver,trip,40,200,3,100,no"
            for index in range(12)
        ],
        "messages": ["time_s,flow,bytes"],
        # Fixed schedules keep the load on the links the same in every release.
        "schedule": format_schedules(links, 1),
    }
    write_tables(directory, tables)
    (directory / "manifest.json").write_text('{"duration_s": 1}')
