"""Checks the least latencies that `storm_host.py` declares, and their check after a run."""

import contextlib
import io
import json
import tempfile
import unittest
from pathlib import Path

import age_check
from host_delays import MS
from link_latencies import HostPaths, declare_latencies
from tables import read_rows
from test_time_table import LAYOUT, S, write_result


class LinkLatenciesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        write_result(self.directory)
        self.scenario = self.directory / "scenario"
        self.write_tables()

    def write_tables(self, limit_ms: float = 1.5) -> None:
        (self.scenario / "links.csv").write_text(
            f"a,b,latency_ms,min_latency_ms,floor_latency_ms\na,b,{limit_ms},0.3,0.5\n"
        )
        (self.scenario / "relays.csv").write_text(
            "name,site,min_client_latency_ms\na,north,0.3\nb,north,0.3\n"
        )

    def create_paths(self) -> HostPaths:
        return HostPaths(self.scenario, LAYOUT | {"network_latency_ns": 1_500_000})

    def test_link_declares_the_higher_limit_that_its_round_trip_permits(self) -> None:
        for limit_ms, measurements, expected in [
            (1.5, {"hb": {"ha": (1.25, 0.5)}}, [0.5, 0.7]),
            (1.5, {"ha": {"hb": (0.65, 0.2)}}, [0.3, 0.5]),
            (1.5, {"ha": {"hb": (0.55, 0.15)}}, [0.15, 0.35]),
            (1.5, {"ha": {"hb": (9.25, 4.5)}}, [1.5, 1.5]),
            (1.5, {"ha": {"hl": (1.25, 0.5)}}, [0.3, 0.5]),
            (1.9, {"ha": {"hb": (1.25, 0.5)}}, [0.3, 0.5]),
        ]:
            self.write_tables(limit_ms)
            declare_latencies(self.create_paths(), measurements)
            (link,) = read_rows(self.scenario / "links.csv")
            values = [float(link[f"{name}_latency_ms"]) for name in ("min", "floor")]
            self.assertEqual(values, expected, measurements)

    def test_relay_declares_the_latency_of_its_fastest_client(self) -> None:
        (self.scenario / "endpoints.csv").write_text("name,home_relays\ns,a;b\nr,b\n")
        layout = LAYOUT | {"network_latency_ns": 0, "endpoint_hosts": (2, 0)}
        paths = HostPaths(self.scenario, layout)
        self.assertEqual(paths.list_pairs(), [("ha", "hb"), ("ha", "hl"), ("hb", "hl")])
        measurements = {
            "hl": {"ha": (1.25, 0.5), "hb": (1.45, 0.6)},
            "ha": {"hb": (1.05, 0.4)},
        }
        declare_latencies(paths, measurements)
        relays = read_rows(self.scenario / "relays.csv")
        values = [float(relay["min_client_latency_ms"]) for relay in relays]
        self.assertEqual(values, [0.5, 0.4])

    def run_check(self, age_ms: float, round_trip_ns: int, receiver_host: int) -> bool:
        """Checks a run whose only delivery took 12 ms, and whose clocks are within 1 ms."""
        files = {
            "bundle.json": json.dumps(LAYOUT | {"endpoint_hosts": [2, receiver_host]}),
            "report.json": json.dumps({"run": {"clock_error_ns": MS}}),
            "activity.jsonl": json.dumps(
                {"counters": {"round_trip_ns.b>a": round_trip_ns}}
            ),
            "history.csv": f"{S},offered,trip,0,,,\n"
            f"{S + 12 * MS},delivered,trip,0,,,{round(age_ms * MS)}\n",
        }
        for name, text in files.items():
            (self.directory / name).write_text(text)
        with contextlib.redirect_stdout(io.StringIO()):
            return age_check.main(self.directory, self.directory)

    def test_check_fails_for_an_understated_age_or_a_faster_link(self) -> None:
        self.assertTrue(self.run_check(12, 600_000, 2))
        self.assertFalse(self.run_check(11.9, 600_000, 2))
        self.assertTrue(self.run_check(11.1, 600_000, 0))
        self.assertFalse(self.run_check(10.9, 600_000, 0))
        self.assertFalse(self.run_check(12, 599_000, 2))


if __name__ == "__main__":
    unittest.main()
