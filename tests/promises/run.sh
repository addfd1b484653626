#!/usr/bin/env bash
# Checks the promises on real clusters under faults. Run it as root from the repository root, after
# `cargo build --release`. Needs e2fsprogs, iproute2, nftables and util-linux. Arguments go to main.py.
# The upgrade plans need the previous release's client: set CLIENT_SOURCE to its wheel or its crates/api/flatwire-python.
set -euo pipefail
environment=target/python-client-venv
output_directory=target/promises
python3 -m venv $environment
$environment/bin/pip install --quiet --disable-pip-version-check pytest "${CLIENT_SOURCE:-./crates/api/flatwire-python}"
$environment/bin/pytest -q -p no:cacheprovider tests/promises
rm -rf $output_directory
# The mounts of the power-loss plan end with this mount namespace.
exec unshare --mount $environment/bin/python tests/promises/main.py --output-directory $output_directory "$@"
