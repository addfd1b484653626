#!/usr/bin/env bash
# Runs the expected-failure test of each known issue on real processes. Needs root, ../shared/repro
# and the Git history. Arguments go to tests/known_issues/main.py.
source "$(dirname "$0")/../suite.sh"

release_0_3_0=388d85d
export GUEST_ROOT=$suite_directory/guest

# Some gateway cases boot a virtual machine. Installing its kernel would change this host.
unpack_guest_packages() (
    [[ ! -d $GUEST_ROOT/boot ]] || return 0
    mkdir -p "$GUEST_ROOT" && cd "$GUEST_ROOT"
    apt-get download -qq busybox-static "$(apt-cache depends linux-image-amd64 | awk '/Depends: linux-image/ { print $2 }')"
    for package in *.deb; do dpkg --extract "$package" .; done
)

prepare_suite() {
    install_packages iproute2 nftables e2fsprogs tcpdump strace socat cpio qemu-system-x86
    unpack_guest_packages
    CARGO_TARGET_DIR=$PWD/target/python-client create_environment pytest==9.2.0 grpcio==1.86.1 \
        grpcio-tools==1.86.1 numpy==2.4.6 scipy==1.17.1 ./crates/api/flatwire-python
    git archive --prefix 0.3.0/ $release_0_3_0 | tar -x -C "$suite_directory"
    CARGO_PROFILE_DEV_DEBUG=0 cargo build --quiet --locked --bin flatwire --manifest-path "$suite_directory/0.3.0/Cargo.toml"
}

run_suite() {
    PATH=$suite_directory/venv/bin:$PATH
    pytest -q -p no:cacheprovider tests/known_issues/test_runner.py
    FLATWIRE_0_3_0=$suite_directory/0.3.0/target/debug/flatwire python tests/known_issues/main.py target/release/flatwire "$@"
}

dispatch_suite "$@"
