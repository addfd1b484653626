"""Checks the parts of `storm_host.py`, and the floor that `echo_floor.py` derives."""

import contextlib
import io
import json
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import echo_floor
from host_delays import MS
from host_exchange import UPLOAD_ROUND, Collector, exchange_value, upload_directory
from host_selection import assign_addresses
from storm_host import list_ladder_peers, list_ladders
from test_time_table import LAYOUT, S, write_result


class StormHostTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        write_result(self.directory)

    def test_hosts_get_all_values_and_upload_their_files(self) -> None:
        uploads = self.directory / "uploads"
        collector = self.enterContext(Collector(("127.0.0.1", 0), uploads))
        self.addCleanup(collector.shutdown)
        address = ("127.0.0.1", collector.server_address[1])
        with ThreadPoolExecutor() as pool:
            replies = pool.map(
                lambda host: exchange_value(address, "probe", host, len(host)),
                ["a", "bb"],
            )
            expected = collector.finish_round("probe", 2, 60)
            self.assertEqual(list(replies), [expected] * 2)
        self.assertEqual(expected[1], {"a": 1, "bb": 2})
        self.assertEqual(exchange_value(address, "probe", "late", 4), expected)
        upload_directory(address, "a", self.directory / "scenario")
        self.assertEqual(collector.finish_round(UPLOAD_ROUND, 2, 0)[1], {"a": None})
        self.assertIn("a,north", (uploads / "a/relays.csv").read_text())

    def test_load_host_gets_the_least_stolen_host_of_its_size(self) -> None:
        layout = LAYOUT | {"schedules": [[{"period_us": 1_000}] * 2]}
        (self.directory / "bundle.json").write_text(json.dumps(layout))
        (self.directory / "scenario/links.csv").write_text("a,b\na,b\n")
        probes = {"p": (2, 0.9), "q": (2, 0.2), "r": (4, 0.0), "s": (2, 0.1)}
        hosts = assign_addresses(self.directory, probes | {"t": (2, 0.3)})["hosts"]
        self.assertEqual([host["address"] for host in hosts], ["q", "t", "s"])
        del probes["p"]
        with self.assertRaisesRegex(ValueError, "have 2 cores"):
            assign_addresses(self.directory, probes)

    def test_ladders_are_whole_and_their_peers_are_mutual(self) -> None:
        roles = ["Relays"] * 60 + ["Load"] * 3
        hosts = [{"address": index, "role": role} for index, role in enumerate(roles)]
        ladders = list_ladders({"hosts": hosts, "relay_hosts": range(60)})
        self.assertEqual(ladders, [[*range(27), 60], [*range(27, 54), 61]])
        for index in range(28):
            for peer in list_ladder_peers(index):
                self.assertIn(index, list_ladder_peers(peer))

    def compute_trip_row(self, start_ms: int, answered_ms: int, end_ms: int) -> str:
        """Returns the trips' row for one exchange of the egress with the load host."""
        times_ns = (
            10 * S + time_ms * MS for time_ms in (start_ms, end_ms, answered_ms)
        )
        (self.directory / "slow_exchanges.csv").write_text(
            f"host,peer,start_ns,end_ns,answered_ns\nhb,hl,{','.join(map(str, times_ns))}\n"
        )
        with contextlib.redirect_stdout(io.StringIO()) as output:
            echo_floor.main(self.directory, self.directory)
        return next(line for line in output.getvalue().splitlines() if "trips" in line)

    def test_floor_waits_only_for_earlier_packets_of_the_same_direction(self) -> None:
        self.assertEqual(
            self.compute_trip_row(495, 541, 542),
            "| trips | 1 | 1 | 0 | 0 | 100.00 | 1.00 |",
        )
        for times_ms in [(495, 539, 542), (495, 496, 560), (505, 560, 561)]:
            self.assertEqual(
                self.compute_trip_row(*times_ms),
                "| trips | 1 | 0 | 1 | 0 | 100.00 | - |",
            )


if __name__ == "__main__":
    unittest.main()
