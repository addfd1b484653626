"""Builds the result of a small run with known times, and checks the figures of its table."""

import contextlib
import io
import json
import tempfile
import unittest
from pathlib import Path

import time_table
from host_delays import MS
from tables import read_rows

S = 1_000 * MS
LAYOUT = {
    "hosts": [
        {"address": address, "role": role, "core_count": 2}
        for address, role in [("ha", "Relays"), ("hb", "Relays"), ("hl", "Load")]
    ],
    "relay_hosts": [0, 1],
    "endpoint_hosts": [2, 2],
    "planner_hosts": [],
}
TABLES = {
    "scenario/relays.csv": ["name,site", "a,north", "b,north"],
    "scenario/endpoints.csv": ["name,home_relays", "sender,a", "receiver,b"],
    "scenario/flows.csv": [
        "name,class,source,destinations",
        *(f"{name},{name},sender,receiver" for name in ("trip", "alarm", "control")),
    ],
    "admissions.csv": [
        "flow,outcome,bound_us,paths,requested_ns,decided_ns",
        *(
            f"{name},admitted,40000,a>b,{9 * S},{9 * S + MS}"
            for name in ("trip", "alarm")
        ),
        f"control,admitted,40000,a>b,{11 * S + 10 * MS},{11 * S + 130 * MS}",
    ],
    "history.csv": [
        "time_ns,event,flow,message_index,endpoint,crc32,detail",
        f"{10 * S},offered,alarm,0,,,",
        f"{10 * S + 12 * MS},delivered,alarm,0,,,",
        f"{10 * S + 500 * MS},offered,trip,1,,,",
        f"{10 * S + 600 * MS},failed,trip,1,,,not_delivered",
        f"{11 * S},fault,,,,,crash_planner leader",
        f"{11 * S + 500 * MS},fault,,,,,crash_relay c",
        f"{11 * S + 600 * MS},degraded,trip,,,,",
        f"{11 * S + 750 * MS},protected,trip,,,,",
    ],
    "windows.csv": ["10,12,1"],
}
# The increase of each counter in a second, by host
INCREASES = {
    "ha": {"run_ns.relay/pacer": 500 * MS, "relay.input.pacer_spin_ns": 200 * MS},
    "hb": {"host.steal_ns": 700 * MS},
    "hl": {"run_ns.lab/proxy": 100 * MS},
}


def write_result(directory: Path) -> None:
    (directory / "scenario").mkdir()
    (directory / "bundle.json").write_text(json.dumps(LAYOUT))
    for name, rows in TABLES.items():
        (directory / name).write_text("\n".join(rows))
    hosts = {"ha": {"cold_start_ns": 300 * MS}, "hb": {"cold_start_ns": 900 * MS}}
    report = {"run": {"details": {"hosts": hosts}}}
    (directory / "report.json").write_text(json.dumps(report))
    samples = (
        {"host": host, "time_ns": second * S, "counters": totals}
        for host, increases in INCREASES.items()
        for second in range(8, 14)
        for totals in [{name: second * value for name, value in increases.items()}]
    )
    (directory / "activity.jsonl").write_text("\n".join(map(json.dumps, samples)))


class TimeTableTest(unittest.TestCase):
    def test_phases_shares_and_the_host_of_a_miss(self) -> None:
        with tempfile.TemporaryDirectory() as name:
            directory = Path(name)
            write_result(directory)
            with contextlib.redirect_stdout(io.StringIO()) as output:
                time_table.main(directory, directory)
            (miss,) = read_rows(directory / "misses.csv")
        for expected in [
            "| Cold start, by host | 2 | 300.0 | 900.0 | 900.0 |",
            "| Alarm burst, by alarm | 1 | 12.0 |",
            "| Leader failover, by setup | 1 | 130.0 |",
            "by trip flow | 1 | 250.0 |",
            "| pacer, work | 0.15 / 0.30 | 0.00 / 0.00 |",
            "| Up to 5% | 1 of 1 | 0 of 1 | 0 of 0 |",
            "| proxies | 0.00 / 0.00 | 0.10 / 0.10 |",
        ]:
            self.assertIn(expected, output.getvalue())
        self.assertEqual(
            [miss[key] for key in ("flow", "cause", "hosts", "stolen_cores")],
            ["trip", "failed: not_delivered", "b", "0.70"],
        )

    def test_run_without_a_storm_or_alarms(self) -> None:
        with tempfile.TemporaryDirectory() as name:
            directory = Path(name)
            write_result(directory)
            (directory / "windows.csv").write_text("10,12,0")
            rows = (row for row in TABLES["history.csv"] if ",alarm," not in row)
            (directory / "history.csv").write_text("\n".join(rows))
            with contextlib.redirect_stdout(io.StringIO()) as output:
                time_table.main(directory, directory)
        self.assertIn("| proxies | 0.00 / 0.00 | 0.10 / 0.10 |", output.getvalue())
        self.assertNotIn("Alarm burst", output.getvalue())
