#!/usr/bin/env bash
# Runs the whole storm on one large host. Needs root and a release build.
#
#   benchmarks/single-host.sh full-rate DIRECTORY    12 relays at 200,000 cells a second each, from SEED
#   benchmarks/single-host.sh 400-relays DIRECTORY   400 relays with slots of PERIOD_US (12,000)
set -euo pipefail

source "$(dirname "$0")/common.sh"
directory=$2
scenario=$directory/scenario

prepare_full_rate() {
    "$flatwire" lab generate --relays 12 --flow-scale 24 --setups-per-second 2000 --crash-leader \
        --duration-s 10 ${SEED:+--seed "$SEED"} --output-directory "$scenario"
    edit_rows "$scenario/links.csv" '$4 = "1000000000"'
    # Each relay divides 100 cells a slot among its links.
    awk -F, -v OFS=, '
        function print_row(a, b) { print a, b, 512, 500, int((100 + index_of[a]++) / degree[a]) }
        BEGIN { print "a,b,cell_bytes,period_us,cells_per_slot" }
        FNR == 1 { next }
        NR == FNR { degree[$1]++; degree[$2]++; next }
        { print_row($1, $2); print_row($2, $1) }
    ' "$scenario/links.csv" "$scenario/links.csv" >"$directory/schedule.csv"
}

prepare_400_relays() {
    "$flatwire" lab generate --relays 400 --crash-leader --duration-s 10 --leak-blocks 24 \
        --output-directory "$scenario"
    fit_scenario "$scenario" --min-period-us "${PERIOD_US:-12000}" --no-failure-headroom >&2
    mv "$scenario/schedule.csv" "$directory"
}

# Between 400 namespaces, a cell takes 40% more CPU time than on loopback.
network=$([[ $1 == 400-relays ]] && echo loopback || echo netns)
test -e "$directory/schedule.csv" || "prepare_${1/-/_}" >/dev/null
"$flatwire" lab run "$scenario" --network "$network" --schedule "$directory/schedule.csv" \
    --output-directory "$directory/result" "${@:3}"
