#!/usr/bin/env bash
# Runs the demo outside the checkout and without root, from the Debian package and from
# `cargo install --git`. Needs root, and replaces any installed flatwire package.
source "$(dirname "$0")/../suite.sh"

prepare_suite() {
    install_packages systemd nftables iproute2
    cargo install --quiet --force --locked --git "file://$PWD" --root "$suite_directory" flatwire
    packaging/build-deb.sh "$suite_directory/flatwire.deb"
}

# Exit status 1 is accepted, because a host stall can cause it; check_report.py checks the rest.
run_demo() {
    (cd "$work_directory" && setpriv --reuid nobody --regid nogroup --clear-groups "$@" demo) || [ $? = 1 ]
    python3 .ci/check_report.py "$work_directory/flatwire-demo/report.json"
    rm -r "$work_directory/flatwire-demo"
}

run_suite() {
    work_directory=$(mktemp -d)
    trap 'rm -r "$work_directory"; dpkg --purge flatwire' EXIT
    chmod 777 "$work_directory"

    dpkg --install "$suite_directory/flatwire.deb"
    for file in man/man1/flatwire-flow-open.1.gz bash-completion/completions/flatwire; do
        dpkg --listfiles flatwire | grep -x "/usr/share/$file"
    done
    for unit in /usr/lib/systemd/system/flatwire-*.service; do
        read -ra command < <(sed -n 's/^ExecStart=//p' "$unit")
        [ "${command[0]}" = /usr/bin/flatwired ]
        "${command[@]}" --help >/dev/null
        systemd-analyze verify --man=no "$unit"
        systemd-analyze security --offline=true --threshold=25 "$unit" | tail -1
    done
    systemd-analyze verify --man=no /usr/lib/systemd/system/flatwire-gateway-block.path
    run_demo /usr/bin/flatwire

    cp -r "$suite_directory/bin" "$work_directory"
    "$work_directory/bin/flatwired" --version
    two_cores=$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[:2], sep=",")')
    run_demo taskset --cpu-list "$two_cores" "$work_directory/bin/flatwire"
}

dispatch_suite "$@"
