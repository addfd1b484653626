#!/usr/bin/env bash
# Runs two short fault plans of tests/promises with the checks that hold under any host stall.
source "$(dirname "$0")/../suite.sh"

prepare_suite() {
    install_packages iproute2 nftables
    tests/promises/run.sh --prepare
}

run_suite() {
    tests/promises/run.sh --run --plans short setup-storm --safety-only \
        --jobs "$(allows_parallel_jobs && echo 2 || echo 1)"
}

dispatch_suite "$@"
