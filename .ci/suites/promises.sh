#!/usr/bin/env bash
# Runs fault plans of tests/promises, in an order that keeps three clusters equally busy.
# Only checks that hold under host stalls fail it.
source "$(dirname "$0")/../suite.sh"

prepare_suite() {
    install_packages iproute2 nftables e2fsprogs
    tests/promises/run.sh --prepare
}

run_suite() {
    tests/promises/run.sh --run --safety-only \
        --plans clock-pauses setup-storm short-power-loss late-restore circuits repaired-restore short first-boot "$@"
}

dispatch_suite "$@"
