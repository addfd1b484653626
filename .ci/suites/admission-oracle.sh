#!/usr/bin/env bash
# Compares the admission test with pyRTA, an independent response-time analysis.
set -euo pipefail

environment=$(mktemp -d)
trap 'rm -rf "$environment"' EXIT
python3 -m venv "$environment"
"$environment/bin/pip" install --quiet response-time-analysis==0.1.1 mypy ruff

checker=crates/core/flatwire-admission/examples/check_oracle.py
"$environment/bin/ruff" check --no-cache "$checker"
"$environment/bin/mypy" --strict --cache-dir "$environment/cache" "$checker"
cargo run --quiet -p flatwire-admission --example oracle_cases | "$environment/bin/python" "$checker"
