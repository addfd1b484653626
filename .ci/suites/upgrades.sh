#!/usr/bin/env bash
# Builds an earlier release from the history, and runs the upgrade plans of tests/promises with its
# programs, data and client. PREVIOUS_RELEASE selects another commit. Arguments go to main.py.
source "$(dirname "$0")/../suite.sh"

# Release 0.14.0.
previous_release=${PREVIOUS_RELEASE:-77acf34d}
suite_directory=$suite_directory/$previous_release
source_directory=$suite_directory/source

if ! git cat-file -e "$previous_release^{commit}"; then
    echo "SKIPPED: this checkout lacks commit $previous_release"
    exit 0
fi

prepare_suite() {
    install_packages iproute2 nftables
    mkdir -p "$source_directory"
    git archive "$previous_release" | tar --extract --directory "$source_directory"
    # Two releases may be prepared at the same time, and the builds of this client share a directory.
    { flock 9 && CARGO_TARGET_DIR=$PWD/target/python-client create_environment ./crates/api/flatwire-python; } 9<"$0"
    export CARGO_TARGET_DIR=$source_directory/target CARGO_PROFILE_RELEASE_LTO=false
    cargo build --quiet --locked --release --manifest-path "$source_directory/Cargo.toml"
    "$suite_directory/venv/bin/pip" install --quiet --disable-pip-version-check --upgrade \
        --target "$source_directory/client" "$source_directory/crates/api/flatwire-python"
}

run_suite() {
    # The plans create Unix sockets in it, whose paths have at most 107 bytes.
    local output_directory=target/upgrades/$previous_release
    rm -rf "$output_directory"
    export FLATWIRE_OLD_CLIENT=$source_directory/client
    "$suite_directory/venv/bin/python" -B tests/promises/main.py --safety-only --plans rolling-upgrade upgrade-restore \
        --output-directory "$output_directory" --old-binary "$source_directory/target/release/flatwire" "$@"
}

dispatch_suite "$@"
