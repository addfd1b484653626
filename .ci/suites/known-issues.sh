#!/usr/bin/env bash
# Runs the expected-failure test of each known issue on real processes. Needs root.
# Arguments go to tests/known_issues/main.py.
source "$(dirname "$0")/../suite.sh"

prepare_suite() {
    install_packages iproute2 nftables e2fsprogs tcpdump strace socat
    CARGO_TARGET_DIR=$PWD/target/python-client create_environment pytest==9.2.0 grpcio==1.86.1 \
        grpcio-tools==1.86.1 numpy==2.4.6 scipy==1.17.1 ./crates/api/flatwire-python
}

run_suite() {
    PATH=$suite_directory/venv/bin:$PATH
    pytest -q -p no:cacheprovider tests/known_issues/test_runner.py
    python tests/known_issues/main.py target/release/flatwire "$@"
}

dispatch_suite "$@"
