#!/usr/bin/env bash
# Checks the promises on real clusters under faults. Run it as root from the repository root, after
# `cargo build --release`. Needs cc, e2fsprogs, iproute2, nftables and util-linux. Arguments go to main.py.
# .ci/suites/upgrades.sh runs the plans that start on the previous release.
source "$(dirname "$0")/../../.ci/suite.sh"
suite_directory=$PWD/target/ci/promises

prepare_suite() {
    CARGO_TARGET_DIR=$PWD/target/python-client create_environment pytest==9.2.0 grpcio-tools==1.86.1 ./crates/api/flatwire-python
}

run_suite() {
    local output_directory=target/promises
    "$suite_directory/venv/bin/pytest" -q -p no:cacheprovider tests/promises
    rm -rf $output_directory
    # The mounts of the power-loss plan end with this mount namespace.
    exec unshare --mount "$suite_directory/venv/bin/python" tests/promises/main.py --output-directory $output_directory "$@"
}

dispatch_suite "$@"
