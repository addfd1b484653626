# Part of the deployment suite: a Prometheus server with the shipped rules watches trips between
# dual-homed endpoints.

trip_count=100

# Adds the endpoints and their flows to the inventory.
add_dual_homed_endpoints() {
    printf '%s\n' 'protection,center-1;east-1' 'breaker,north-1;east-1' 'scada,center-1' >>inventory/endpoints.csv
    echo 'protection;scada,breaker,trip,4,64,4,50' >>inventory/policy.csv
    printf 'trip,%s,breaker,trip,1000,64,4,50\n' protection scada >>inventory/flows.csv
}

# Prints the result of the expression $1, and fails if it is empty.
query_prometheus() {
    run_on center-1 promtool query instant http://127.0.0.1:9090 "$1" | grep '=>'
}

# Prints the API socket of the host $1, as any host reaches it.
get_socket() {
    echo "/proc/${host_pids[$1]}/root/run/flatwire/api.sock"
}

# Waits until each relay's report is newer than the outcome of every trip so far.
wait_for_trip_outcomes() {
    local age=flatwire_relay_report_age_seconds
    wait_until query_prometheus "count(timestamp($age) - $age > $(date +%s) + 4) == 3"
    wait_until query_prometheus "min(timestamp(flatwire:trips_unconfirmed:last)) > $(date +%s) + 1"
}

check_monitoring() {
    local pids=() endpoint
    local -A options=(
        [scada]="--endpoint scada --relay $(get_socket center-1)"
        [protection]="--endpoint protection --relay $(get_socket center-1) --relay $(get_socket east-1)"
    )
    sed -i 's/15s/500ms/' prometheus/prometheus.yml
    run_on center-1 sh -c 'echo $$ >console.pid && exec flatwired console' >console.log 2>&1 &
    run_on center-1 sh -c 'echo $$ >prometheus.pid && exec prometheus --web.listen-address 127.0.0.1:9090 \
        --config.file prometheus/prometheus.yml --storage.tsdb.path /var/lib/prometheus' 2>prometheus.log &
    for endpoint in "${!options[@]}"; do
        wait_until flatwire flow open trip ${options[$endpoint]} --to breaker --class trip --deadline-ms 1000 \
            --max-message-bytes 64 --burst-messages 4 --peak-messages-per-second 50
    done
    flatwire receive --endpoint breaker --relay "$(get_socket north-1)" --relay "$(get_socket east-1)" \
        >received.txt 2>receiver.log &
    local receiver_pid=$!
    wait_until grep -q receiving receiver.log
    wait_until query_prometheus 'count(flatwire:trips_unconfirmed:last) == 3'

    # Each sender exits at its last confirmation, which the slower ingress gets afterwards.
    for endpoint in "${!options[@]}"; do
        flatwire send trip ${options[$endpoint]} $(seq $trip_count) >"$endpoint.log" &
        pids+=($!)
    done
    for pid in "${pids[@]}"; do wait "$pid"; done
    wait_for_trip_outcomes
    (($(wc -l <received.txt) == 2 * trip_count))
    query_prometheus "count(flatwire_trips_delivered_total >= $trip_count) == 2"
    # A stall of this host makes cells late, which is rightly reported.
    if query_prometheus 'flatwire_trips_unconfirmed_total > 0 or ALERTS{alertstate="firing", alertname!="FlatwireScheduleMissed"}'; then
        echo "healthy trips raised an alert" && return 1
    fi

    echo "--- A trip without a receiver raises an alert"
    kill $receiver_pid
    wait $receiver_pid || true
    if flatwire send trip ${options[scada]} unread; then return 1; fi
    wait_until query_prometheus 'ALERTS{alertstate="firing", alertname="FlatwireTripFailed", relay="center-1"}'
    kill "$(<console.pid)" "$(<prometheus.pid)"
}
