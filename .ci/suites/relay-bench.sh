#!/usr/bin/env bash
# Forwards records across veth links with GSO and GRO, through `flatwire bench relay`. Needs root.
source "$(dirname "$0")/../suite.sh"

prepare_suite() {
    install_packages ethtool iproute2
}

run_suite() {
    target/release/flatwire bench relay --accuracy-only --cells-per-second 70000 --duration-s 2 --json |
        python3 -c 'import json, sys; assert json.load(sys.stdin)["accuracy_runs"][1]["forwarded_records_per_second"] > 0'
}

dispatch_suite "$@"
