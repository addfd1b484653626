#!/usr/bin/env bash
# Tests the alert rules, then the console in Chromium and with a Prometheus server: against a real
# cluster, and against a synthetic grid of 1,000 relays. Screenshots go to target/console-screenshots.
set -euo pipefail

if ! type chromium prometheus promtool >/dev/null 2>&1; then
    apt-get update -qq && apt-get install -qq -y --no-install-recommends chromium prometheus
fi
promtool check config packaging/prometheus/prometheus.yml
promtool test rules packaging/prometheus/alerts.test.yml

environment=$(mktemp -d)
trap 'rm -rf "$environment"' EXIT
python3 -m venv "$environment"
"$environment/bin/pip" install --quiet --disable-pip-version-check pytest playwright==1.66.1

cargo build --workspace --example synthetic_grid
"$environment/bin/python" -B -m pytest -q -p no:cacheprovider crates/daemons/flatwire-console/tests/browser "$@"
