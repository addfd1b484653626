#!/usr/bin/env bash
# Runs two short fault plans of tests/promises with the checks that hold under any host stall.
set -euo pipefail
if ! command -v nft >/dev/null || ! command -v ip >/dev/null; then
    apt-get update -qq && apt-get install -qq -y iproute2 nftables
fi
tests/promises/run.sh --plans short setup-storm --jobs 1 --safety-only
