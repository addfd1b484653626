#!/usr/bin/env bash
# Runs the commands of docs/tutorial.md, and then checks the history of its circuits under faults, and the
# console's login and alarms, in Chromium, rsyslog, snmptrapd and Prometheus.
# Needs root. Screenshots go to target/console-screenshots.
source "$(dirname "$0")/../suite.sh"

prepare_suite() {
    install_packages iproute2 nftables chromium openssl prometheus rsyslog snmptrapd
    create_environment pytest==9.2.0 playwright==1.66.1 pyiec61850-ng==1.6.3.1 c104==2.2.1
}

run_suite() {
    PATH=$PWD/target/release:$suite_directory/venv/bin:$PATH PYTHONPATH=crates/daemons/flatwire-console/tests/browser:tests/promises \
        unshare --net --pid --mount-proc --kill-child sh -c '"$@"' sh \
        python -B -m pytest -q -p no:cacheprovider tests/tutorial "$@"
}

dispatch_suite "$@"
