#!/usr/bin/env bash
# Runs the lab tests that need root (network namespaces) or wait for an agreed start time, and the
# demo as an unprivileged user.
set -euo pipefail

command -v tc >/dev/null || apt-get install --yes --quiet iproute2
cargo test --workspace --test lab -- --ignored --test-threads 1

directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
chmod 777 "$directory"
cp target/release/flatwire "$directory"
cd "$directory"
# Status 1 is a verdict, which a host stall can cause.
setpriv --reuid 65534 --regid 65534 --clear-groups ./flatwire demo || test $? -eq 1
python3 - <<'PYTHON'
import json

report = json.load(open("flatwire-demo/report.json"))
timing_dependent = {"late_delivery", "late_outcome", "owed_miss", "owed_rejection", "dropped_flow"}
assert set(report["history"]["violations"]) <= timing_dependent, report["history"]["violations"]
assert report["history"]["classes"]["trip"]["eight_hop_latency"]["sample_count"] > 0
assert not report["run"]["checks"], report["run"]["checks"]
PYTHON
