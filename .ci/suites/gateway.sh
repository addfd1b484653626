#!/usr/bin/env bash
# Carries real protocol stacks and sample captures through gateways, across 8 hops and a relay
# crash. Needs root. Everything runs in new network and PID namespaces, which end with the suite.
# SHARD_COUNT and SHARD_INDEX (from 0) select a part of the test files.
source "$(dirname "$0")/../suite.sh"

prepare_suite() {
    install_packages iproute2 nftables iputils-ping openssh-client openssh-server curl chrony
    create_environment pytest==9.2.0 dpkt==1.9.8 pyiec61850-ng==1.6.3.1 c104==2.2.1 dnp3py==0.6.0 pyftpdlib==2.2.0
}

run_suite() {
    local index files=(crates/daemons/flatwire-gateway/tests/devices/test_*.py) selected_files=()
    for ((index = ${SHARD_INDEX:-0}; index < ${#files[@]}; index += ${SHARD_COUNT:-1})); do
        selected_files+=("${files[index]}")
    done
    unshare --net --pid --mount-proc --kill-child sh -c 'ip link set lo up && "$@"' sh \
        "$suite_directory/venv/bin/python" -B -m pytest -q -p no:cacheprovider \
        "${selected_files[@]}" "$@"
}

dispatch_suite "$@"
