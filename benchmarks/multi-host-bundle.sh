#!/usr/bin/env bash
# Writes a bundle of the whole storm for small hosts that a slow network joins.
#
#   benchmarks/multi-host-bundle.sh RELAY_COUNT DEADLINE_MS HOSTS_FILE DIRECTORY [bundle options]
#
# Such hosts carry a few thousand cells a second per relay. So the schedules are planned for every
# trip flow and one in 25 of the others; the run then offers all flows until the links are full.
# Deadlines are raised to at least DEADLINE_MS, and those of the 8-hop trips to 150 ms.
set -euo pipefail

source "$(dirname "$0")/common.sh"
scenario=$(mktemp -d)
trap 'rm -rf "$scenario"' EXIT

"$flatwire" lab generate --relays "$1" --crash-leader --output-directory "$scenario"
# Every tenth generated trip has 8 hops.
awk -F, -v OFS=, -v deadline_ms="$2" '
    $1 ~ /^trip-[0-9]*0$/ { $5 = 150 }
    NR > 1 && $5 < deadline_ms { $5 = deadline_ms }
    1
' "$scenario/flows.csv" >"$scenario/all-flows"
awk -F, 'NR == 1 || $4 == "trip" || NR % 25 == 0' "$scenario/all-flows" >"$scenario/flows.csv"
mv "$scenario/messages.csv" "$scenario/all-messages"
head -1 "$scenario/all-messages" >"$scenario/messages.csv"
"$flatwire" lab bundle "$scenario" --hosts "$3" --output-directory "$4" \
    --network-latency-us 1500 --network-min-latency-us 300 "${@:5}"
mv "$scenario/all-flows" "$4/scenario/flows.csv"
mv "$scenario/all-messages" "$4/scenario/messages.csv"

# Hosts open their flows independently. With TRIPS_FIRST=1, the other flows wait until the trips
# are open, and the scenario is delayed by 15 s for them.
if [[ ${TRIPS_FIRST:-0} == 1 ]]; then
    cd "$4/scenario"
    edit_rows messages.csv '$1 += 15'
    edit_rows faults.csv '$1 += 15'
    edit_rows flows.csv 'if ($9 > 0) { $9 += 15; $10 += 15 } else if ($4 != "trip") $9 = NR / 1400'
    echo '{"duration_s": 35, "storm_start_s": 23, "storm_end_s": 31}' >manifest.json
fi
