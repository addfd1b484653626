#!/usr/bin/env bash
# Runs the demo outside the checkout and without root, from the Debian package and from
# `cargo install --git`. Needs root, and replaces any installed flatwire package.
set -euo pipefail
apt-get update -qq
apt-get install -y -qq --no-install-recommends systemd nftables iproute2 >/dev/null
work_directory=$(mktemp -d)
trap 'rm -r "$work_directory"; dpkg --purge flatwire' EXIT
chmod 777 "$work_directory"

# Exit status 1 is accepted, because a host stall can cause it; check_report.py checks the rest.
run_demo() {
    (cd "$work_directory" && setpriv --reuid nobody --regid nogroup --clear-groups "$1" demo) || [ $? = 1 ]
    python3 .ci/check_report.py "$work_directory/flatwire-demo/report.json"
    rm -r "$work_directory/flatwire-demo"
}

dpkg --install "$(packaging/build-deb.sh)"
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
run_demo /usr/bin/flatwire

cargo install --quiet --locked --git "file://$PWD" --root "$work_directory" flatwire
"$work_directory/bin/flatwired" --version
run_demo "$work_directory/bin/flatwire"
