#!/usr/bin/env bash
# Runs the formatters and linters of Rust and Python.
source "$(dirname "$0")/../suite.sh"

prepare_suite() {
    create_environment mypy==2.5.0 ruff==0.17.9
}

run_suite() {
    local python_sources
    PATH=$suite_directory/venv/bin:$PATH
    cargo fmt --all --check
    ruff check .
    ruff format --check .
    mapfile -t python_sources < <(git ls-files '*.py' '*.pyi' ':!:*tests/*')
    mypy --ignore-missing-imports --disallow-untyped-defs "${python_sources[@]}"
    # Cargo locks a target directory, so clippy needs its own to run beside the build of the tests.
    cargo clippy --locked --workspace --all-targets --target-dir "$suite_directory/target" -- -D warnings
}

dispatch_suite "$@"
