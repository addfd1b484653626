"""Plants disturbances in a run with one missed trip, and checks the cause that is reported."""

import json
import tempfile
import unittest
from pathlib import Path

import trace_trips
from host_delays import MS
from tables import read_rows

LINKS = ["a,b", "b,d", "a,c", "c,d"]
LAYOUT = {
    "hosts": [{"address": name} for name in "abcde"],
    "relay_hosts": [0, 1, 2, 3],
    "endpoint_hosts": [0, 4],
    "network_latency_ns": MS,
}
TABLES = {
    "scenario/relays.csv": ["name", *"abcd"],
    "scenario/links.csv": ["a,b,latency_ms", *(f"{link},1" for link in LINKS)],
    "scenario/flows.csv": ["name,class,source,destinations", "f,trip,sender,receiver"],
    "scenario/endpoints.csv": ["name", "sender", "receiver"],
    "schedule.csv": ["a,b,period_us", *(f"{link},1000" for link in LINKS)],
    "admissions.csv": ["flow,outcome,bound_us,paths", "f,admitted,40000,a>b>d|a>c>d"],
    "history.csv": [
        "time_ns,event,flow,message_index,detail",
        f"{100 * MS},offered,f,0,",
    ],
    "windows.csv": ["0,1,1"],
    "stalls.csv": ["host,start_ns,end_ns"],
    "slow_exchanges.csv": ["host,peer,start_ns,end_ns"],
}


def format_interval(duration_ms: int) -> str:
    return f"{100 * MS},{(100 + duration_ms) * MS}"


def trace_causes(**added_rows: list[str]) -> set[str]:
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        (directory / "scenario").mkdir()
        (directory / "bundle.json").write_text(json.dumps(LAYOUT))
        for file_name, rows in TABLES.items():
            path = directory / file_name
            path.write_text("\n".join(rows + added_rows.get(path.stem, [])))
        trace_trips.main(directory / "scenario", directory)
        return {row["cause"] for row in read_rows(directory / "trip_trace.csv")}


class TraceTest(unittest.TestCase):
    def test_stall_on_one_of_two_routes_excuses_nothing(self) -> None:
        self.assertEqual(trace_causes(stalls=[f"b,{format_interval(50)}"]), {"product"})

    def test_delay_on_both_routes_counts_by_its_duration(self) -> None:
        for duration_ms, expected in [(50, "host"), (25, "shared"), (8, "product")]:
            causes = trace_causes(
                stalls=[f"b,{format_interval(50)}"],
                slow_exchanges=[f"d,c,{format_interval(duration_ms)}"],
            )
            self.assertEqual(causes, {expected})

    def test_crashed_route_is_left_out(self) -> None:
        causes = trace_causes(
            stalls=[f"b,{format_interval(50)}"], history=["0,fault,,,crash_relay c"]
        )
        self.assertEqual(causes, {"host"})

    def test_delay_to_the_host_of_an_endpoint_counts_on_both_routes(self) -> None:
        causes = trace_causes(slow_exchanges=[f"e,d,{format_interval(50)}"])
        self.assertEqual(causes, {"host"})
