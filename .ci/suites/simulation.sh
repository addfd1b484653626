#!/usr/bin/env bash
# The slow simulator tests and a quick sweep over random scenarios.
source "$(dirname "$0")/../suite.sh"

prepare_suite() {
    cargo test --quiet --workspace --test simulated_faults --no-run
}

run_suite() {
    cargo test --workspace --test simulated_faults -- --ignored
    target/release/flatwire lab sweep --seed 12 --seed-count 100
}

dispatch_suite "$@"
