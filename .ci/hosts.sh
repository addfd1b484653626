# Three test hosts and the first steps of docs/deployment.md. A caller may redefine create_host, which
# records in host_pids a process in the host's namespaces.

create_host_environment() {
    create_environment c104==2.2.1
}

# Fills the directory $1 with the examples, and with links to the executables in bin.
prepare_work_directory() {
    local binary
    binary=$(realpath "${FLATWIRE_BINARY:-target/release/flatwire}")
    mkdir "$1/bin"
    ln -s "$binary" "$(dirname "$binary")/flatwired" "$1/bin"
    cp -r examples/inventory examples/iec104 "$1"
}

# Runs the calling script again in the directory $1. Every process and namespace ends with it.
run_isolated() {
    PATH=$1/bin:$suite_directory/venv/bin:$PATH unshare --net --pid --mount-proc --kill-child --wd="$1" bash "$(realpath "$0")" --isolated
}

hosts=(center-1 north-1 east-1)
declare -A host_pids
# The host of the IEC 104 master and its gateway.
master_host=center-1

# Gives a host its own /etc, /run, /var/lib and /dev/shm. faketime names a semaphore in /dev/shm after
# its PID and leaves it there when killed, and PIDs repeat in each new PID namespace.
create_host() {
    mkdir "$1"
    unshare --net --mount sh -ec "
        mount -t tmpfs none $1 && mkdir $1/upper $1/work
        mount -t overlay none -o lowerdir=/etc,upperdir=$1/upper,workdir=$1/work /etc
        mount -t tmpfs none /run && mount -t tmpfs none /var/lib && mount -t tmpfs none /dev/shm
        mkdir -p /etc/flatwire && mount -t tmpfs none /etc/flatwire
        ip link set lo up && touch $1.ready && exec sleep infinity" &
    host_pids[$1]=$!
    wait_until test -e "$1.ready"
}

run_on() {
    nsenter --target "${host_pids[$1]}" --net --mount --wd="$PWD" "${@:2}"
}

wait_until() {
    local deadline=$((SECONDS + 60))
    until "$@" >attempt.log 2>&1; do
        ((SECONDS < deadline)) || { echo "timeout: $*" && return 1; }
        sleep 0.1
    done
    cat attempt.log
}

# Succeeds if the RTU answers five IEC 104 test frames, which change nothing, on one connection.
probe_rtu() {
    nsenter --target "${host_pids[$master_host]}" --net python - <<'PYTHON'
import socket, time

with socket.create_connection(("127.0.0.1", 2404), 2) as connection:
    for _ in range(5):
        connection.sendall(bytes.fromhex("680443000000"))
        assert connection.makefile("rb").read(6) == bytes.fromhex("680483000000")
        time.sleep(0.1)
PYTHON
}

has_executed_commands() {
    (($(grep -c "breaker opened" rtu.log) == $1))
}

# Waits until the gateways connect the RTU. The command then has one attempt, and must be executed once.
send_command() {
    local executed_count
    executed_count=$(grep -c "breaker opened" rtu.log || true)
    wait_until probe_rtu
    nsenter --target "${host_pids[$master_host]}" --net timeout -s KILL 10 python iec104/device.py master
    wait_until has_executed_commands $((executed_count + 1))
}

configure_interface() {
    run_on "$1" ip address add "$2/30" dev "$3"
    run_on "$1" ip link set "$3" address "$4" up
}

create_hosts() {
    for host in "${hosts[@]}"; do create_host "$host"; done
    while IFS=, read -r a b _ _ _ _ a_address a_interface a_mac b_address b_interface b_mac; do
        ip link add "$a_interface" netns "${host_pids[$a]}" type veth peer "$b_interface" netns "${host_pids[$b]}"
        configure_interface "$a" "$a_address" "$a_interface" "$a_mac"
        configure_interface "$b" "$b_address" "$b_interface" "$b_mac"
    done < <(tail -n +2 inventory/links.csv)
}

# The planner's key is created on the host $1, by default its relay's.
create_keys() {
    flatwire key generate --authority authority.key
    for site in center north east; do
        key=$(run_on "$site-1" flatwire key generate /etc/flatwire/keys/relay.key)
        sed -i "s/${site^^}_KEY/$key/" inventory/relays.csv
    done
    key=$(run_on "${1-center-1}" flatwire key generate /etc/flatwire/keys/planner.key)
    sed -i "s/PLANNER_KEY/$key/" inventory/planners.csv
}
