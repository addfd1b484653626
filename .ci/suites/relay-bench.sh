#!/usr/bin/env bash
# Forwards records across veth links with GSO and GRO, through `flatwire bench relay`. Needs root.
set -euo pipefail

if ! command -v ip >/dev/null || ! command -v ethtool >/dev/null; then
    apt-get update -qq && apt-get install -y -qq ethtool iproute2
fi
target/release/flatwire bench relay --accuracy-only --cells-per-second 70000 --duration-s 2 --json |
    python3 -c 'import json, sys; assert json.load(sys.stdin)["accuracy_runs"][1]["forwarded_records_per_second"] > 0'
