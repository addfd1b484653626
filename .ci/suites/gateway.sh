#!/usr/bin/env bash
# Carries real protocol stacks and sample captures through gateways, across 8 hops and a relay
# crash. Needs root. Everything runs in new network and PID namespaces, which end with the suite.
set -euo pipefail

environment=$(mktemp -d)
trap 'rm -rf "$environment"' EXIT
python3 -m venv "$environment"
"$environment/bin/pip" install --quiet --disable-pip-version-check \
    pytest dpkt==1.9.8 pyiec61850-ng==1.6.3.1 c104==2.2.1 dnp3py==0.6.0

unshare --net --pid --mount-proc --kill-child sh -c 'ip link set lo up && "$@"' sh \
    "$environment/bin/python" -B -m pytest -q -p no:cacheprovider \
    crates/daemons/flatwire-gateway/tests/devices "$@"
