"""Check a demo's report.json. Only a measured stall excuses a violation."""

import json
import sys
from pathlib import Path

# The shortest stall that can cause each violation. A bound allows each relay 1 ms of lateness.
MIN_STALLS_MS: dict[str, int] = {
    "late_delivery": 1,
    "owed_miss": 1,
    "owed_rejection": 1,
    "late_outcome": 10,
    "dropped_flow": 10,
}

report = json.loads(Path(sys.argv[1]).read_text())
run = report["run"]
assert len(run["core_probes"]) == run["core_count"], "a core had no timer probe"
waits_ns = [
    wait["duration_ns"]
    for timing in run["relay_timings"]
    for wait in timing.get("run_queue_waits", [])
]
stall_ms = max([run["timer_probe"]["max_lateness_ns"], *waits_ns]) / 1e6
for kind, occurrences in report["history"]["violations"].items():
    print(f"{kind} with {stall_ms=:.1f}: {occurrences}")
    assert stall_ms > MIN_STALLS_MS.get(kind, float("inf")), f"no stall excuses {kind}"
assert report["history"]["classes"]["trip"]["eight_hop_latency"]["sample_count"] > 0
assert report["verdicts"]["P4"] != "not_checked", "no planner was crashed"
assert not run["checks"], run["checks"]
for name, capture in report["captures"].items():
    assert capture["foreign_packet_count"] == capture["wrong_size_count"] == 0, name
