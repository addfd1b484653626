#!/usr/bin/env bash
# Installs the Python client with pip, and runs it and the examples against a real cluster.
source "$(dirname "$0")/../suite.sh"

package=crates/api/flatwire-python

prepare_suite() {
    # pip selects other features than `cargo build --release`, which would then rebuild.
    CARGO_TARGET_DIR=$PWD/target/python-client create_environment pytest==9.2.0 mypy==2.5.0 ./$package
}

run_suite() {
    PATH=$suite_directory/venv/bin:$PATH
    mypy --strict --cache-dir "$suite_directory/cache" $package/examples
    stubtest flatwire
    FLATWIRE=$PWD/target/release/flatwire pytest -q -p no:cacheprovider $package/tests
}

dispatch_suite "$@"
