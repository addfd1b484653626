"""Plants a fault in a valid record for each check, and expects that check to report it."""

from collections.abc import Callable, Iterator

import pytest
from main import SAFETY_CHECKS, TIMING_CHECKS
from record import Event

CHECKS: dict[str, Callable[[list[Event]], Iterator[str]]] = {
    check.__name__.removeprefix("check_"): check
    for check in SAFETY_CHECKS + TIMING_CHECKS
}
FLOW, RECEIVER = "dual-sender/control", "dual-receiver"
CELL_COUNTS = dict.fromkeys(range(3, 8), 1000)


def create_listed_flow(other_paths: str = "a2 t3 b2", **fields: object) -> Event:
    spec = {
        "source": "dual-sender",
        "destinations": [RECEIVER],
        "class": "trip",
        "protection": "full",
        "max_message_bytes": 200,
        "message_interval_ns": 1e7,
    }
    routes = [
        {"destination": RECEIVER, "paths": [path.split()]}
        for path in ["a1 t1 b1", *other_paths.split(",")]
    ]
    return {
        "flow": 1,
        "name": "control",
        "bound_ns": 4e8,
        "spec": spec,
        "routes": routes,
        "health": {
            "state": "protected",
            "tolerance": {
                "protection": "full",
                "survives_source_home": True,
                "survives_destination_home": True,
            },
        },
        **fields,
    }


def create_standby_flow(name: str = "control", **spec_fields: str) -> Event:
    """Return a listed alarm flow with two routes from a1 and a standby route from a2."""
    flow = create_listed_flow("a1 t3 b2,a2 t3 b2", name=name)
    flow["spec"] |= {"class": "alarm", **spec_fields}
    return flow


def create_record() -> dict[str, Event]:
    """Return a valid record. The part of each key before a colon is the event's kind."""
    link = {"a": "a1", "b": "t1", "cell_bytes": 512, "cells_per_second": 1000}
    record: dict[str, Event] = {
        "request": {"time": 1, "flow": FLOW},
        "grant": {
            "time": 2,
            "flow": FLOW,
            "bound_ms": 400,
            "protection": "full",
            "spec": {
                "deadline_ms": 400,
                "peak_messages_per_second": 50,
                "protection": "full",
                "destinations": [RECEIVER],
            },
        },
        "state": {"time": 2, "flow": FLOW, "state": "degraded", "survives": []},
        "fault": {
            "time": 9,
            "start": 3,
            "applied": 3,
            "name": "kill",
            "duration_s": 6,
            "has_quorum": False,
            "unaffected": ["dual-sender", RECEIVER],
            "expected_states": {FLOW: "degraded"},
            "expected_tolerances": {FLOW: []},
            "owed_prefix": "",
            "max_answer_gap_s": None,
        },
        "restore": {"start": 3, "time": 9, "failed_relay": "t2"},
        "outdated": {"start": 3, "time": 4.5},
        "recovery": {"time": 10},
        "action:kill": {"time": 3, "action": "kill", "node": "b2", "session": None},
        "action:start": {"time": 9, "action": "start", "node": "b2", "session": None},
        "action:stop": {"time": 8, "action": "pause", "node": "a1", "session": None},
        "circuits": {"start": 0, "time": 1, "flows": [], "revoked": []},
        "request:close": {"time": 11, "flow": FLOW},
        "close": {"time": 30, "flow": FLOW},
        "ledger:empty": {"start": 31, "time": 32, "flows": []},
        "relay_flows": {"nonzero": {}},
        "udp_reply:0": {"time": 4, "client": "a", "reply": "a 0"},
        "udp_reply:1": {"time": 5, "client": "a", "reply": "a 1"},
        "alarm_totals": {
            "time": 9,
            "pid": 1,
            "totals": {"message_failed gateway-goose": 1},
        },
        "identifier:0": {"value": 5},
        "identifier:1": {"value": 6},
        "lan_period": {
            "start": 3,
            "time": 9,
            "name": "kill",
            "is_lossless": False,
            "stopped_site": None,
        },
        "lan_send:lost": {"time": 6, "stream": "goose/0", "index": 6},
        "gateway_alarm": {
            "time": 7,
            "site": 0,
            "pid": 1,
            "text": 'message_failed service="gateway-goose" total_count=1',
        },
        "availability": {
            "name": "cut",
            "nodes": ["g1", "g2"],
            "start": 0,
            "end": 10,
            "summary": {"failed_trips": "5", "complete": "true"},
            "outages": [{"state": "down", "start": 5, "end": 10}],
        },
        "circuit_test": {"nodes": [], "start": 0, "end": 10, "exit_code": 1},
        "capture": {**link, "sizes": {512}, "counts": CELL_COUNTS},
        "rolling_upgrade": {"start": 4, "time": 5},
        "term:before": {"time": 4.3, "term": 1},
        "term:after": {"time": 4.9, "term": 2},
        "probe_grant": {"time": 4.25, "scope": "local"},
        "probe_failure": {
            "time": 4.75,
            "scope": "local",
            "reason": "link has too little unreserved capacity",
        },
        "probe_grant:remote": {"time": 4.1, "scope": "remote"},
        "action:home": {"time": 4.05, "action": "start", "node": "b2", "session": None},
        "gateway_restart": {"time": 4, "change": "takeover"},
        "gateway_trips": {
            "start": 2,
            "send_times": [1, 3, 4.1, 6],
            "received_indices": [1, 3],
        },
    }
    for a, b in [("a1", "t1"), ("t1", "b1"), ("a2", "t3"), ("t3", "b2")]:
        record[f"schedule:{a}"] = link | {"a": a, "b": b}
    for index in range(10):
        record[f"device_trip:{index}"] = {"time": index, "index": index}
        record[f"device_arrival:{index // 2}"] = {"time": index, "index": index // 2}
    for time in [4, 5]:
        message = {"message": str(time), "flow": FLOW, "digest": "a"}
        record |= {
            f"offer:{time}": {
                **message,
                "time": time,
                "session": 0,
                "bound_s": 0.4,
                "destinations": [RECEIVER],
            },
            f"delivery:{time}": {
                **message,
                "time": time + 0.1,
                "start": time,
                "session": 1,
                "endpoint": RECEIVER,
                "age_s": 0.1,
            },
            f"result:{time}": {
                **message,
                "time": time + 0.2,
                "sent": time,
                "outcomes": ["confirmed"],
            },
            f"ledger:{time}": {
                "start": time,
                "time": time + 0.1,
                "flows": [create_listed_flow()],
            },
            f"lan_send:{time}": {"time": time, "stream": "goose/0", "index": time},
            f"lan_arrival:{time}": {
                "arrival": time + 0.1,
                "stream": "goose/0",
                "index": time,
                "site": 1,
                "is_intact": True,
            },
            f"capacity:{time}": {
                "flow_count": 20,
                "binary": "flatwire",
                "has_certificate": False,
            },
            f"reservations:{time}": {"nonzero": {}},
        }
    return record


def list_events(record: dict[str, Event]) -> list[Event]:
    return [{"kind": key.split(":")[0], **event} for key, event in record.items()]


# The check, the event's key, and the fields to set. None deletes the event.
PLANTED_FAULTS: list[tuple[str, str, Event | None]] = [
    ("admission_gaps", "rolling_upgrade", {"time": 6.2}),
    ("admission_gaps", "rolling_upgrade", {"start": 2.5, "time": 5.9}),
    ("admission_pauses", "term:after", {"term": 1}),
    ("admission_pauses", "probe_grant", {"time": 4.05}),
    ("admission_pauses", "action:home", {"node": "t1"}),
    ("admission_pauses", "probe_failure", {"reason": "pending"}),
    ("gateway_trips", "gateway_restart", None),
    ("gateway_trips", "gateway_restart", {"change": "handover"}),
    ("gateway_trips", "gateway_restart", {"change": None}),
    ("gateway_trips", "gateway_trips", {"received_indices": [1]}),
    ("gateway_trips", "gateway_trips", {"received_indices": [1, 3, 3]}),
    ("cell_size", "capture", {"sizes": {512, 511}}),
    ("cell_size", "capture", None),
    ("cell_rate", "capture", {"counts": {3: 1020, 4: 1000}}),
    ("cell_rate", "capture", {"counts": {3: 1000, 4: 980}}),
    ("cell_counts", "capture", {"counts": CELL_COUNTS | {5: 980}}),
    ("cell_counts", "capture", {"counts": CELL_COUNTS | {5: 1020}}),
    ("cell_counts", "action:stop", {"time": 9}),
    ("listed_circuits", "circuits", {"flows": ["dual-sender/circuit-trip"]}),
    ("listed_circuits", "ledger:5", {"flows": [create_listed_flow(name="circuit-a")]}),
    ("revoked_circuits", "circuits", {"revoked": [FLOW]}),
    ("listed_health", "ledger:5", {"flows": [create_listed_flow("a2 t2 b2")]}),
    ("listed_health", "ledger:5", {"flows": [create_listed_flow("a1 t3 b2")]}),
    ("listed_health", "ledger:5", {"flows": [create_listed_flow("a2 t3 b1")]}),
    ("listed_health", "ledger:5", {"flows": [create_listed_flow(routes=[])]}),
    ("flow_states", "state", {"survives": ["link"]}),
    ("grants", "grant", {"bound_ms": 401}),
    ("grants", "grant", {"protection": "relay"}),
    ("grants", "refusal", {"reason": ""}),
    ("ledger_contents", "ledger:5", {"flows": []}),
    ("ledger_contents", "ledger:5", {"flows": [create_listed_flow(bound_ns=5e8)]}),
    ("ledger_contents", "ledger:empty", {"flows": [create_listed_flow()]}),
    (
        "ledger_contents",
        "ledger:empty",
        {"flows": [create_listed_flow(name="unknown")]},
    ),
    ("flow_identity", "ledger:5", {"flows": [create_listed_flow()] * 2}),
    ("flow_identity", "ledger:5", {"flows": [create_listed_flow(flow=2)]}),
    ("flow_identity", "ledger:5", {"flows": [create_listed_flow(name="other")]}),
    ("close_results", "close", {"was_open": False}),
    ("failed_homes", "action:kill", {"time": 0}),
    ("spurious_close", "state", {"state": "closed"}),
    ("disjoint_routes", "ledger:5", {"flows": [create_listed_flow("a2 t1 b2")]}),
    ("disjoint_routes", "ledger:5", {"flows": [create_listed_flow("a2 t2 b2")]}),
    (
        "disjoint_routes",
        "ledger:5",
        {"flows": [create_listed_flow("a2 t3 b2,a2 t1 b1")]},
    ),
    ("disjoint_routes", "ledger:5", {"flows": [create_standby_flow("circuit-a")]}),
    (
        "disjoint_routes",
        "ledger:5",
        {"flows": [create_standby_flow(protection="none")]},
    ),
    ("standby_expiry", "ledger:5", {"flows": [create_standby_flow()], "start": 10}),
    ("booked_rate", "schedule:a1", {"cells_per_second": 39}),
    ("minority", "fault", {"applied": 0}),
    ("admission_delay", "fault", {"has_quorum": True, "time": 27}),
    ("failover_delay", "fault", {"max_answer_gap_s": 5}),
    ("standby_leak", "ledger:5", {"flows": [create_standby_flow()], "start": 21}),
    ("restored_routes", "restore", {"failed_relay": "t1"}),
    ("restored_routes_without_stall", "restore", {"failed_relay": "t1"}),
    ("capacity_excess", "capacity:5", {"flow_count": 21}),
    ("rate_rejections", "result:5", {"rejection": "over peak_messages_per_second"}),
    ("capacity_leak", "capacity:5", {"flow_count": 19}),
    ("reservation_leak", "reservations:5", {"nonzero": {"ratio": 0.01}}),
    ("relay_flow_leak", "relay_flows", {"nonzero": {"b1 egress_flow_count": 1}}),
    ("identifier_order", "identifier:1", {"value": 5}),
    ("lan_order", "lan_arrival:5", {"index": 4}),
    ("lan_order", "lan_arrival:5", {"site": 0}),
    ("lan_order", "lan_arrival:5", {"is_intact": False}),
    ("lan_addresses", "lan_arrival:5", {"stream": "forbidden-source/0"}),
    ("lan_age", "lan_arrival:5", {"arrival": 5.41}),
    ("lan_losses", "lan_period", {"is_lossless": True}),
    ("lan_alarms", "gateway_alarm", {"site": 1}),
    ("lan_alarms", "gateway_alarm", {"time": 5.9}),
    ("lan_alarms", "gateway_alarm", {"text": 'device_silent service="gateway-goose"'}),
    ("udp_replies", "udp_reply:1", {"client": "b"}),
    ("udp_replies", "udp_reply:1", {"reply": "a 0"}),
    ("circuit_tests", "circuit_test", {"exit_code": 0}),
    ("circuit_tests", "circuit_test", {"end": 4}),
    (
        "listed_outages",
        "ledger:gateway",
        {"start": 6.5, "time": 6.6, "flows": [create_listed_flow(name="gateway-trip")]},
    ),
    (
        "listed_outages",
        "ledger:gateway",
        {
            "start": 2,
            "time": 2.1,
            "flows": [
                create_listed_flow(name="gateway-trip", health={"state": "down"})
            ],
        },
    ),
    ("reported_outages", "availability", {"outages": []}),
    (
        "reported_outages",
        "availability",
        {"outages": [{"state": "faulted", "start": 2, "end": 10}]},
    ),
    (
        "reported_outages",
        "availability",
        {"outages": [{"state": "down", "start": 2, "end": 10}]},
    ),
    ("reported_failures", "device_arrival:0", None),
    (
        "reported_failures",
        "availability",
        {"summary": {"failed_trips": "11", "complete": "false"}},
    ),
    ("duplicates", "delivery:5", {"message": "4"}),
    ("integrity", "delivery:5", {"digest": "b"}),
    ("integrity", "delivery:5", {"message": "unknown"}),
    ("integrity", "delivery:5", {"endpoint": "single-receiver"}),
    ("order", "offer:4", {"time": 6}),
    ("age", "delivery:5", {"age_s": 0.41}),
    ("age", "delivery:5", {"start": 5.2}),
    ("outcomes", "delivery:5", None),
    ("outcomes", "result:5", {"outcomes": ["not_delivered"]}),
    ("outcomes", "result:5", {"rejection": "no route"}),
    ("silent_loss", "result:5", None),
    ("result_delay", "result:5", {"time": 6.7}),
    ("owed_delivery", "delivery:5", None),
    ("owed_delivery", "fault", {"start": 6}),
    ("flow_states", "state", {"state": "protected"}),
    ("recovery", "failure", {"reason": "timeout"}),
    ("recovery", "recovery", None),
]


@pytest.mark.parametrize("name", CHECKS)
def test_check_accepts_valid_record_and_has_a_planted_fault(name: str) -> None:
    assert not list(CHECKS[name](list_events(create_record())))
    assert name in [fault[0] for fault in PLANTED_FAULTS]


@pytest.mark.parametrize(("name", "key", "fields"), PLANTED_FAULTS)
def test_check_reports_planted_fault(name: str, key: str, fields: Event | None) -> None:
    record = create_record()
    if fields is None:
        del record[key]
    else:
        record.setdefault(key, {}).update(fields)
    assert list(CHECKS[name](list_events(record)))


@pytest.mark.parametrize(
    ("flow_class", "duration_s", "is_valid"),
    [("alarm", 2, True), ("alarm", 5, False), ("trip", 60, True)],
)
def test_standby_route_expires_except_for_trips(
    flow_class: str, duration_s: int, is_valid: bool
) -> None:
    flows = [create_standby_flow(**{"class": flow_class})]
    events = [
        {"kind": "ledger", "start": time, "time": time, "flows": flows}
        for time in [0, duration_s]
    ]
    assert not list(CHECKS["disjoint_routes"](events))
    assert (not list(CHECKS["standby_expiry"](events))) == is_valid


@pytest.mark.parametrize(
    ("bound_s", "start", "end", "is_excused"),
    [
        (0.04, 4.99, 5.02, True),
        (0.04, 4.9, 5.002, False),
        (0.04, 5.04, 6, False),
        (0.4, 5, 6, False),
    ],
)
def test_only_a_stall_within_a_short_bound_excuses_a_miss(
    bound_s: float, start: float, end: float, is_excused: bool
) -> None:
    record = create_record()
    del record["delivery:5"]
    record["offer:5"]["bound_s"] = bound_s
    for core in range(8):
        record[f"core_stall:{core}"] = {"start": start, "time": end}
    assert is_excused != any(CHECKS["owed_delivery"](list_events(record)))


def test_only_a_loss_of_the_sources_input_permits_deliveries_while_down() -> None:
    record = create_record()
    record["availability"]["outages"] = [{"state": "down", "start": 2, "end": 10}]
    for name, is_valid in [
        ("drop-input ['g1', 'g2']", True),
        ("drop-input ['b1', 'b2']", False),
    ]:
        record["availability"]["name"] = name
        assert is_valid != any(CHECKS["reported_outages"](list_events(record)))


@pytest.mark.parametrize(("cell_count", "is_excused"), [(900, True), (880, False)])
def test_stall_excuses_only_its_own_slots(cell_count: int, is_excused: bool) -> None:
    record = create_record() | {"core_stall": {"start": 5.2, "time": 5.3}}
    record["capture"]["counts"] = CELL_COUNTS | {5: cell_count}
    assert is_excused != any(CHECKS["cell_counts"](list_events(record)))


@pytest.mark.parametrize(
    ("start", "end", "is_excused"), [(3, 3.06, True), (3, 3.04, False), (6, 7, False)]
)
def test_only_an_earlier_long_stall_excuses_outdated_routes(
    start: float, end: float, is_excused: bool
) -> None:
    record = create_record() | {"core_stall": {"start": start, "time": end}}
    record["restore"]["failed_relay"] = "t1"
    events = list_events(record)
    assert is_excused != any(CHECKS["restored_routes_without_stall"](events))
    assert any(CHECKS["restored_routes"](events))


@pytest.mark.parametrize(
    ("link", "second", "cell_count", "is_valid"),
    [
        (["a1", "t1"], 5, 0, True),
        (["a1", "t1"], 5, 1020, False),
        (["a1", "t1"], 4, 980, False),
        (["a1", "t1"], 7, 980, False),
        (["a1", "t2"], 5, 0, False),
    ],
)
def test_only_a_removed_link_may_lack_cells(
    link: list[str], second: int, cell_count: int, is_valid: bool
) -> None:
    record = create_record() | {
        "version:removal": {"start": 5.1, "time": 5.2, "removed_links": [link]},
        "version:return": {"start": 6.1, "time": 6.9, "removed_links": []},
    }
    record["capture"]["counts"] = CELL_COUNTS | {second: cell_count}
    assert is_valid != any(CHECKS["cell_counts"](list_events(record)))


@pytest.mark.parametrize("kind", ["core_stall", "host_stall"])
def test_only_the_host_excuses_a_realtime_relay(kind: str) -> None:
    restart = {"action:restart": {"time": 1, "action": "start", "node": "a1"}}
    record = restart | create_record() | {kind: {"start": 5.2, "time": 5.3}}
    record["capture"]["counts"] = CELL_COUNTS | {5: 900}
    assert any(CHECKS["cell_counts"](list_events(record))) == (kind == "core_stall")


@pytest.mark.parametrize(
    ("time", "pid", "is_valid"), [(5.9, 1, True), (5.9, 2, False), (4.9, 1, False)]
)
def test_only_a_counted_alarm_within_the_repeat_interval_may_be_suppressed(
    time: float, pid: int, is_valid: bool
) -> None:
    record = create_record()
    record["gateway_alarm"] |= {"time": time, "pid": pid}
    record["alarm_totals"]["totals"] = {"message_failed gateway-goose": 2}
    assert is_valid != any(CHECKS["lan_alarms"](list_events(record)))
    record["lan_send:second"] = record["lan_send:lost"] | {"index": 7}
    assert any(CHECKS["lan_alarms"](list_events(record)))
