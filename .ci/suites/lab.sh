#!/usr/bin/env bash
# Runs the lab tests that need root (network namespaces) or wait for an agreed start time,
# and the tests of the benchmark scripts.
source "$(dirname "$0")/../suite.sh"

prepare_suite() {
    install_packages iproute2
    cargo test --quiet --workspace --test lab --no-run
}

run_suite() {
    cargo test --workspace --test lab -- --ignored --test-threads 1
    python3 -B -m unittest discover --buffer --start-directory benchmarks
}

dispatch_suite "$@"
