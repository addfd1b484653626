#!/usr/bin/env bash
# Follows docs/deployment.md without proxies on three hosts, each a network and mount namespace, up to
# an IEC 104 command. Then checks the firewall against a capture, the alerts with a Prometheus server, failed
# resources of a host, and wrong wall clocks. Needs root.
source "$(dirname "$0")/../suite.sh"
source "$(dirname "$0")/../hosts.sh"
source "$(dirname "$0")/../deployment/monitoring.sh"
source "$(dirname "$0")/../deployment/host_faults.sh"
source "$(dirname "$0")/../deployment/watched_links.sh"
source "$(dirname "$0")/../deployment/interface_stacks.sh"

prepare_suite() {
    install_packages iproute2 nftables tcpdump faketime prometheus
    create_host_environment
}

run_suite() {
    work=$(mktemp -d)
    trap 'rm -rf "$work"' EXIT
    prepare_work_directory "$work"
    cp -r packaging/prometheus "$work"
    run_isolated "$work"
}

if [[ ${1-} != --isolated ]]; then
    dispatch_suite "$@"
    exit
fi

trap '(($? == 0)) || tail -n 20 ./*.log' EXIT

# Starts the relay of the host $1, under the program that the other arguments name, if any.
start_relay() {
    rm -f "$1.pid"
    run_on "$1" "${@:2}" sh -c "echo \$\$ >$1.pid && exec flatwired relay" 2>"$1.log" &
    wait_until test -s "$1.pid"
}

stop_relay() {
    kill "$(<"$1.pid")"
    wait_until test ! -e "/proc/$(<"$1.pid")"
}

create_hosts

echo "--- 1. Create the keys"
create_keys

echo "--- 2. Describe and sign the network"
add_dual_homed_endpoints
flatwire check inventory
flatwire configure inventory --authority-key authority.key --output-directory deployment
flatwire schedule deployment/network.toml

echo "--- 3. Install and start"
for host in "${hosts[@]}"; do
    run_on "$host" cp deployment/hosts/"$host"/* /etc/flatwire/
    run_on "$host" flatwire check /etc/flatwire/relay.toml
    start_relay "$host"
done
run_on center-1 flatwire planner init --config /etc/flatwire/planner.toml
run_on center-1 flatwired planner --config /etc/flatwire/planner.toml 2>planner.log &
wait_until run_on north-1 flatwire status

echo "--- 4. Carry an IEC 104 command"
run_on north-1 flatwired gateway --config iec104/north-gateway.toml 2>north-gateway.log &
run_on center-1 flatwired gateway --config iec104/center-gateway.toml 2>center-gateway.log &
run_on north-1 python iec104/device.py rtu >rtu.log &
wait_until grep listening rtu.log
for site in center north; do wait_until grep -m 1 flow_protected "$site-gateway.log"; done
send_command
wait_until run_on center-1 flatwire flow list

echo "--- The policy denies what it does not list"
wait_until run_on center-1 sh -c \
    "flatwire flow open trip --endpoint center-gateway --to north-gateway --class trip 2>&1 | grep 'denied by policy'"

echo "--- A refused schedule fails the dry run and leaves no trace"
flatwire schedule deployment/network.toml --csv >schedule-in-effect.csv
printf '%s\n' a,b,cell_bytes,period_us,cells_per_slot {center-1\,north-1,center-1\,east-1},192,20000,1 >inventory/schedule.csv
flatwire configure inventory --authority-key authority.key --output-directory deployment
# The paths are absolute, because the working directory is a mount of another namespace.
for options in --dry-run --wait-s=60; do
    exit_code=0
    run_on center-1 flatwire publish "$PWD/deployment/network.toml" $options 2>publish.log || exit_code=$?
    grep "would not fit" publish.log
    ((exit_code == 2))
done
rm inventory/schedule.csv
flatwire configure inventory --authority-key authority.key --output-directory deployment
flatwire schedule deployment/network.toml --csv | diff schedule-in-effect.csv -
run_on center-1 flatwire fetch "$PWD/fetched.toml"
flatwire schedule fetched.toml --csv | diff schedule-in-effect.csv -

echo "--- Healthy trips between dual-homed endpoints raise no alert"
check_monitoring

echo "--- Only cells cross a watched link"
# Makes center-1 attempt UDP, ARP and IPv6 on its link to north-1, and prints what arrives there.
capture_foreign_packets() {
    rm -f tcpdump.log
    run_on north-1 timeout 2 tcpdump -i wan0 -nl --immediate-mode 'not udp port 7460' 2>tcpdump.log &
    wait_until grep -q listening tcpdump.log
    run_on center-1 bash -c 'for host in 10.1.0.2 10.1.0.0 ff02::1%wan0; do echo >/dev/udp/$host/9; done' 2>/dev/null || true
    wait $! || true
}
has_foreign_packets() { [[ -n $(capture_foreign_packets) ]]; }
if has_foreign_packets; then echo "a foreign packet passed the firewall" && exit 1; fi
# A running relay would restore the firewall at once.
stop_relay center-1
run_on center-1 nft delete table netdev flatwire
wait_until has_foreign_packets
run_on center-1 nft -f /etc/flatwire/firewall.nft
run_on center-1 ip -batch /etc/flatwire/neighbors.ip
has_firewall center-1 10.1.0.2
start_relay center-1

check_interface_faults
check_interface_stacks
check_diverted_routes
check_shared_firewall
check_unlisted_link
check_first_cell
check_damaged_event_log
check_start_faults
check_idle_connections
check_translated_address

echo "--- Links and control come up under any wall clock"
for date in 2090-01-01 1971-01-01; do
    stop_relay north-1
    start_relay north-1 faketime -m --exclude-monotonic "$date"
    wait_until grep -m 1 "^${date%%-*}.*relay started" north-1.log
    send_command
done
