"""Check the parts of a demo's report.json that no host stall excuses."""

import json
import sys
from pathlib import Path

TIMING_DEPENDENT_VIOLATIONS: set[str] = {
    "late_delivery",
    "late_outcome",
    "owed_miss",
    "owed_rejection",
    "dropped_flow",
}

report = json.loads(Path(sys.argv[1]).read_text())
violations = report["history"]["violations"]
assert set(violations) <= TIMING_DEPENDENT_VIOLATIONS, violations
assert report["history"]["classes"]["trip"]["eight_hop_latency"]["sample_count"] > 0
assert not report["run"]["checks"], report["run"]["checks"]
for name, capture in report["captures"].items():
    assert capture["foreign_packet_count"] == capture["wrong_size_count"] == 0, name
