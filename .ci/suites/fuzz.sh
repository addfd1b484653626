#!/usr/bin/env bash
# Runs each fuzz target for FUZZ_SECONDS (default 5). A crashing input is saved in fuzz/artifacts.
source "$(dirname "$0")/../suite.sh"

# Sanitizers need a nightly compiler, and the fuzzed crates have no unsafe code.
options=(--sanitizer none --debug-assertions --codegen-units 16)
# Debug information would take half of the build's disk space.
export RUSTFLAGS=-Cdebuginfo=0

prepare_suite() {
    command -v cargo-fuzz >/dev/null || cargo install --locked --debug cargo-fuzz --version 0.13.2
    # The targets use the workspace's dependency versions.
    cp Cargo.lock fuzz/Cargo.lock
    cargo fuzz build "${options[@]}"
}

run_suite() {
    cargo fuzz list | xargs -P "$(nproc)" -I TARGET cargo fuzz run "${options[@]}" TARGET -- \
        -seed="${FUZZ_SEED:-1}" -max_total_time="${FUZZ_SECONDS:-5}" -verbosity=0 -print_funcs=0 -print_final_stats=1
}

dispatch_suite "$@"
