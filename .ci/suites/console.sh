#!/usr/bin/env bash
# Tests the alert rules, then the console in Chromium and with a Prometheus server: against a real
# cluster, and against a synthetic grid of 1,000 relays. Screenshots go to target/console-screenshots.
source "$(dirname "$0")/../suite.sh"

prepare_suite() {
    install_packages chromium prometheus
    create_environment pytest==9.2.0 playwright==1.66.1
    cargo build --quiet --workspace --example synthetic_grid
}

run_suite() {
    promtool check config packaging/prometheus/prometheus.yml
    promtool test rules packaging/prometheus/alerts.test.yml
    "$suite_directory/venv/bin/python" -B -m pytest -q -p no:cacheprovider \
        crates/daemons/flatwire-console/tests/browser "$@"
}

dispatch_suite "$@"
