#!/usr/bin/env bash
# Compares the admission test with pyRTA, an independent response-time analysis.
source "$(dirname "$0")/../suite.sh"

prepare_suite() {
    create_environment response-time-analysis==0.1.1 mypy==2.5.0 ruff==0.17.9
    # With --workspace the dependencies have the features of `cargo test`, which has built them.
    cargo build --quiet --workspace --example oracle_cases
}

run_suite() {
    local checker=crates/core/flatwire-admission/examples/check_oracle.py
    PATH=$suite_directory/venv/bin:$PATH
    ruff check --no-cache "$checker"
    mypy --strict --cache-dir "$suite_directory/cache" "$checker"
    target/debug/examples/oracle_cases | python "$checker"
}

dispatch_suite "$@"
