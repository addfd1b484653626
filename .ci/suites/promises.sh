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
        --plans setup-storm clock-pauses udp-polls circuits short-power-loss short late-restore repaired-restore first-boot "$@"
}

dispatch_suite "$@"
