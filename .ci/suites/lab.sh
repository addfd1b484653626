#!/usr/bin/env bash
# Runs the lab tests that need root (network namespaces) or wait for an agreed start time,
# and the tests of the benchmark scripts.
set -euo pipefail

command -v tc >/dev/null || apt-get install --yes --quiet iproute2
cargo test --workspace --test lab -- --ignored --test-threads 1
python3 -B -m unittest discover --buffer --start-directory benchmarks
