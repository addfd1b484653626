#!/usr/bin/env bash
# Installs the Python client with pip, and runs it and the examples against a real cluster.
set -euo pipefail
environment=target/python-client-venv
package=crates/api/flatwire-python
python3 -m venv $environment
$environment/bin/pip install --quiet --disable-pip-version-check pytest mypy ./$package
$environment/bin/mypy --strict $package/examples
$environment/bin/stubtest flatwire
FLATWIRE=$PWD/target/release/flatwire $environment/bin/pytest -q -p no:cacheprovider $package/tests
