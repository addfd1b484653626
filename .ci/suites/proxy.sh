#!/usr/bin/env bash
# Follows docs/deployment.md on five hosts, each a network and mount namespace. The planner and every kind
# of client run on the two site computers, behind proxies. Needs root.
source "$(dirname "$0")/../suite.sh"
source "$(dirname "$0")/../hosts.sh"

package=crates/api/flatwire-python

prepare_suite() {
    install_packages iproute2 nftables curl
    # The target directory of python-client.sh, which has built the same package.
    CARGO_TARGET_DIR=$PWD/target/python-client create_environment c104==2.2.1 grpcio-tools==1.86.1 ./$package
}

run_suite() {
    work=$(mktemp -d)
    trap 'rm -rf "$work"' EXIT
    prepare_work_directory "$work"
    cp .ci/proxy/plain_grpc_client.py $package/examples/trip.py "$work"
    "$suite_directory/venv/bin/python" -m grpc_tools.protoc -Icrates/api/flatwire-api/proto/flatwire/v1 \
        --python_out="$work" --grpc_python_out="$work" relay.proto
    sed -n 's/^pub const PROTOCOL_VERSION: u32 = \(.*\);/\1/p' crates/core/flatwire-flow/src/api.rs >"$work/protocol-version"
    run_isolated "$work"
}

if [[ ${1-} != --isolated ]]; then
    dispatch_suite "$@"
    exit
fi

trap '(($? == 0)) || tail -n 20 ./*.log' EXIT
declare -A lan_prefixes=([center]=192.168.1 [north]=192.168.2)
master_host=center-apps

# Starts the proxy of the site $1. The other arguments are further options.
start_proxy() {
    run_on "$1-apps" flatwired proxy --relay "tls://${lan_prefixes[$1]}.1:7461" --relay-certificate "$1-1.crt" \
        --certificate /etc/flatwire/proxy.crt --private-key /etc/flatwire/proxy.pem "${@:2}" 2>"$1-proxy.log" &
}

create_hosts
for site in center north; do
    create_host "$site-apps"
    ip link add lan0 netns "${host_pids[$site-1]}" type veth peer lan0 netns "${host_pids[$site-apps]}"
    configure_interface "$site-1" "${lan_prefixes[$site]}.1" lan0 02:00:00:00:04:01
    configure_interface "$site-apps" "${lan_prefixes[$site]}.2" lan0 02:00:00:00:04:02
done

echo "--- 1. Create the keys"
create_keys center-apps
for site in center north; do
    run_on "$site-1" flatwire key certificate /etc/flatwire/keys/api.{crt,pem}
    run_on "$site-1" cp /etc/flatwire/keys/api.crt "$site-1.crt"
    run_on "$site-apps" flatwire key certificate /etc/flatwire/proxy.{crt,pem}
    run_on "$site-apps" cp /etc/flatwire/proxy.crt "inventory/$site-apps.crt"
    sed -i "/^$site-1,/s/\$/${lan_prefixes[$site]}.1:7461/" inventory/relays.csv
done

echo "--- 2. Describe and sign the network"
cat >inventory/users.csv <<EOF
name,endpoints,role,certificate_file
center-apps,center-*,operator,center-apps.crt
north-apps,north-*,,north-apps.crt
EOF
printf '%s\n' center-program,center-1 north-program,north-1 >>inventory/endpoints.csv
echo center-program,north-program,trip,4,256,12,200 >>inventory/policy.csv
flatwire configure inventory --authority-key authority.key --output-directory deployment

echo "--- 3. Start the relays"
for host in "${hosts[@]}"; do
    run_on "$host" cp deployment/hosts/"$host"/* /etc/flatwire/
    run_on "$host" flatwired relay 2>"$host.log" &
done

echo "--- 4. Start the proxies and the planner"
start_proxy center --planner-socket /run/flatwire/planner.sock
start_proxy north
run_on center-apps cp deployment/hosts/center-1/{planner,network}.toml /etc/flatwire/
run_on center-apps flatwire planner init --config /etc/flatwire/planner.toml
run_on center-apps flatwired planner --config /etc/flatwire/planner.toml 2>planner.log &
wait_until run_on center-apps flatwire status

echo "--- 5. The gateways carry an IEC 104 command"
for site in center north; do
    run_on "$site-apps" flatwired gateway --config "iec104/$site-gateway.toml" 2>"$site-gateway.log" &
done
run_on north-apps python iec104/device.py rtu >rtu.log &
wait_until grep listening rtu.log
for site in center north; do wait_until grep -m 1 flow_protected "$site-gateway.log"; done
send_command

echo "--- The console reads the other relays"
run_on center-apps flatwired console 2>console.log &
wait_until run_on center-apps sh -c 'curl -fsS --noproxy "*" 127.0.0.1:9470/metrics | grep -m 1 "sent_cells_total{relay=.north-1"'

echo "--- The Python library carries a trip"
get_socket() { echo "/proc/${host_pids[$1-apps]}/root/run/flatwire/api.sock"; }
timeout 60 python trip.py center-program "$(get_socket center)" north-program "$(get_socket north)" | tee trip.log
grep -q "received OPEN" trip.log

echo "--- A plain gRPC client is served"
timeout 60 python plain_grpc_client.py "$(get_socket center)" center-program "$(<protocol-version)"

echo "--- No relay has input that follows the load"
for site in center north; do
    run_on "$site-1" flatwire status >status.log
    grep "paced attachments: 1;" status.log
    if grep "input that follows the load" status.log; then exit 1; fi
done
