#!/usr/bin/env bash
# The slow simulator tests and a quick sweep over random scenarios.
set -euo pipefail

cargo test --workspace --test simulated_faults -- --ignored
target/release/flatwire lab sweep --seed 12 --seed-count 100
