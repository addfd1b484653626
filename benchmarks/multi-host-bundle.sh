#!/usr/bin/env bash
# Writes a bundle of the whole storm for small hosts that a slow network joins.
#
#   benchmarks/multi-host-bundle.sh RELAY_COUNT HOSTS_FILE DIRECTORY [fit_scenario.py options]
#
# LATENCY_US and MIN_LATENCY_US are the limits of the one-way latency between two hosts.
set -euo pipefail

source "$(dirname "$0")/common.sh"
scenario=$(mktemp -d)
trap 'rm -rf "$scenario"' EXIT
bundle_options=(--hosts "$2" --output-directory "$3" --capture 4
    --network-latency-us "${LATENCY_US:-1500}" --network-min-latency-us "${MIN_LATENCY_US:-300}")

"$flatwire" lab generate --relays "$1" --crash-leader --duration-s 10 --leak-blocks 24 \
    --output-directory "$scenario"
# The first bundle only declares the latencies of the links between hosts.
"$flatwire" lab bundle "$scenario" "${bundle_options[@]}" >/dev/null
fit_scenario "$scenario" --links "$3/scenario/links.csv" "${@:4}"
"$flatwire" lab bundle "$scenario" "${bundle_options[@]}" --schedule "$scenario/schedule.csv"
