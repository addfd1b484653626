#!/usr/bin/env bash
# Follows "Run as services" in docs/deployment.md on three containers that boot systemd and have the
# Debian package installed. Needs root. The Debian root is kept for later runs.
source "$(dirname "$0")/../suite.sh"
source "$(dirname "$0")/../hosts.sh"

prepare_suite() {
    install_packages iproute2 debootstrap systemd-container curl
    create_host_environment
    if [[ ! -d $suite_directory/root ]]; then
        rm -rf "$suite_directory/partial-root"
        debootstrap --variant=minbase --include=systemd,dbus,nftables,iproute2 \
            "$(source /etc/os-release && echo "$VERSION_CODENAME")" "$suite_directory/partial-root" >/dev/null
        mv "$suite_directory/partial-root" "$suite_directory/root"
    fi
    packaging/build-deb.sh "$suite_directory/flatwire.deb"
}

run_suite() {
    work=$(mktemp -d)
    cgroup=$(findmnt -nfo TARGET -t cgroup2)$(sed -n 's/^0:://p' /proc/self/cgroup)/flatwire-test-$$
    mkdir "$cgroup"
    trap 'rm -rf "$work"; find "$cgroup" -depth -type d -delete' EXIT
    prepare_work_directory "$work"
    cp -a "$suite_directory/root" "$work/root"
    cp "$suite_directory/flatwire.deb" "$work/root"
    chroot "$work/root" dpkg --install /flatwire.deb
    (echo $BASHPID >"$cgroup/cgroup.procs" && run_isolated "$work")
}

if [[ ${1-} != --isolated ]]; then
    dispatch_suite "$@"
    exit
fi

# Like run_on, and also in the PID namespace, which systemctl requires.
run_in_container() {
    nsenter --target "${host_pids[$1]}" --net --mount --pid "${@:2}"
}

# Runs a program that the container lacks.
run_in_network() {
    nsenter --target "${host_pids[$1]}" --net "${@:2}"
}

# Writes a file with the layout of the VMClock device and generation $2. Like the device, only root can read it.
write_mock_vmclock() {
    python -c 'import struct, sys; sys.stdout.buffer.write(struct.pack("<4s20xQ72xQ", b"VCLK", 256, int(sys.argv[1])))' "$2" |
        run_in_container "$1" sh -c 'umask 077 && dd of=/dev/vmclock0 conv=notrunc status=none'
}

print_journals() {
    tail -n 20 ./*.log
    for host in "${!host_pids[@]}"; do run_in_container "$host" journalctl -n 30 -u 'flatwire-*' || true; done
}
trap '(($? == 0)) || print_journals' EXIT

create_host() {
    local cgroup=/sys/fs/cgroup$(sed -n 's/^0:://p' /proc/self/cgroup)/$1
    mkdir "$cgroup"
    cp -a root "$1"
    (echo $BASHPID >"$cgroup/cgroup.procs" &&
        exec systemd-nspawn --directory "$1" --boot --private-network --register=no --keep-unit) \
        </dev/null >"$1.log" 2>&1 &
    host_pids[$1]=$(wait_until pgrep --parent $! --exact systemd)
    wait_until run_in_container "$1" systemctl is-active multi-user.target
}

mount -t tmpfs none /run
mount -t cgroup2 none /sys/fs/cgroup
create_hosts
create_keys
cat >inventory/users.csv <<EOF
name,endpoints,role,relays
flatwire-gateway,center-gateway,,center-1
flatwire-gateway,north-gateway,,north-1
flatwire-console,,observer,center-1
EOF
flatwire configure inventory --authority-key authority.key --output-directory deployment

echo "--- The units carry an IEC 104 command"
for site in center north; do run_on "$site-1" cp "iec104/$site-gateway.toml" /etc/flatwire/gateway.toml; done
for host in "${hosts[@]}"; do run_on "$host" cp deployment/hosts/"$host"/* /etc/flatwire/; done
run_on center-1 flatwire planner init --config /etc/flatwire/planner.toml
run_on center-1 chown -R flatwire: /var/lib/flatwire
for host in "${hosts[@]}"; do
    run_on "$host" chown -R flatwire: /etc/flatwire/keys
    [[ $host != center-1 ]] || write_mock_vmclock "$host" 1
    run_in_container "$host" systemctl enable --quiet --now flatwire-relay flatwire-planner flatwire-gateway
done
run_in_network north-1 python iec104/device.py rtu >rtu.log &
wait_until grep listening rtu.log
send_command

echo "--- The unit's relay restores its firewall and neighbors"
run_on north-1 sh -c 'nft flush ruleset && ip neighbor flush dev wan0 nud all'
wait_until run_on north-1 nft list table netdev flatwire >/dev/null
wait_until run_on north-1 sh -c 'ip neighbor show dev wan0 | grep PERMANENT'

echo "--- The console reads the other relays"
run_in_container center-1 systemctl enable --quiet --now flatwire-console
wait_until run_in_network center-1 sh -c 'curl -fsS --noproxy "*" 127.0.0.1:9470/metrics | grep -m 1 "sent_cells_total{relay=.north-1"'

echo "--- The relay and the planner restart after a restore of their virtual machine"
write_mock_vmclock center-1 2
for unit in flatwire-relay flatwire-planner; do
    wait_until run_in_container center-1 sh -c "journalctl -u $unit | grep 'changed from 1 to 2'"
    wait_until run_in_container center-1 systemctl is-active "$unit"
done
send_command

echo "--- Killed services restart"
for host in "${hosts[@]}"; do pkill -KILL --parent "${host_pids[$host]}" --exact flatwired; done
send_command
