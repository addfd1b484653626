#!/usr/bin/env bash
# Runs fault plans of tests/promises, the longest first. Only checks that hold under host stalls fail it.
source "$(dirname "$0")/../suite.sh"

prepare_suite() {
    install_packages iproute2 nftables e2fsprogs
    tests/promises/run.sh --prepare
}

run_suite() {
    tests/promises/run.sh --run --safety-only \
        --plans short-power-loss setup-storm clock-pauses circuits repaired-restore late-restore short "$@"
}

dispatch_suite "$@"
