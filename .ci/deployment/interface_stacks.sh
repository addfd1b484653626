# Part of the deployment suite: wan0 of north-1 becomes a bridge, a macvlan, a bridge port and a TUN
# device while its relay runs. The line to center-1 must carry only cells, or a fault must say so.

# Sends 20 broadcasts from each of the interfaces $@ of north-1, and prints how many reach center-1.
count_leaked_frames() {
    python - "${host_pids[center-1]}" "${host_pids[north-1]}" "$@" <<'PYTHON'
import contextlib, ctypes, socket, sys

EXPERIMENTAL_ETHERTYPE, ETH_P_ALL = 0x88B5, 3

def open_socket(pid):
    with open(f"/proc/{pid}/ns/net") as namespace:
        assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0
    return socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)

observer, sender = map(open_socket, sys.argv[1:3])
observer.bind(("wan0", ETH_P_ALL))
for name in sys.argv[3:] * 20:
    with contextlib.suppress(OSError):
        sender.sendto(b"\x45 station event".ljust(60), (name, EXPERIMENTAL_ETHERTYPE, 0, 0, b"\xff" * 6))
frame_count = 0
observer.settimeout(0.1)
with contextlib.suppress(TimeoutError):
    for _ in range(200):
        frame_count += b"station event" in observer.recv(2048)
print(frame_count)
PYTHON
}

# Waits until the relay has filtered the interface $1, and requires that no frame of the others leaks.
expect_only_cells() {
    wait_until run_on north-1 nft list chain netdev flatwire "egress_$1" >/dev/null
    expect_recovery
    (($(count_leaked_frames "${@:2}") == 0))
}

# Runs the `ip` commands $@ on north-1.
run_ip_commands() {
    printf '%s\n' "$@" | run_on north-1 ip -batch -
}

check_interface_stacks() {
    local mac=02:00:00:00:01:02
    local start_wan0=("link set wan0 address $mac up" 'address add 10.1.0.2/30 dev wan0')
    echo "--- The link's interface becomes a bridge, and a guest joins it"
    run_ip_commands 'link set wan0 down' 'address flush dev wan0' 'link set wan0 name eth0 address 02:00:00:00:08:01 up' \
        'link add wan0 type bridge' 'link set eth0 master wan0' "${start_wan0[@]}" \
        'link add tap0 up type veth peer guest0' 'link set guest0 up' 'link set tap0 master wan0'
    expect_only_cells tap0 guest0 eth0 wan0

    echo "--- The bridge is deleted, and its port is still connected to the line"
    run_ip_commands 'link delete wan0'
    expect_link_fault 'wan0 does not exist'
    (($(count_leaked_frames eth0) == 0))

    echo "--- The link's interface is one of two macvlans"
    run_ip_commands 'link add wan0 link eth0 type macvlan' "${start_wan0[@]}" 'link add side0 link eth0 up type macvlan'
    stop_relay north-1
    run_on north-1 nft flush ruleset
    wait_until has_leak side0
    start_relay north-1
    expect_only_cells eth0 side0 eth0 wan0

    echo "--- The link's interface is a bridge port with a macvlan above"
    run_ip_commands 'link delete wan0' 'link delete side0' 'link set eth0 down' 'link set eth0 name wan0' "link set wan0 address $mac up" \
        'link add bridge0 up type bridge' 'link set wan0 master bridge0' 'link set tap0 master bridge0' \
        'address add 10.1.0.2/30 dev bridge0' 'link add side0 link bridge0 up type macvlan'
    expect_only_cells wan0 guest0 side0 bridge0
    # To center-1, this is a veth whose peer is in a bridge with other senders, in another namespace.
    wait_until status_matches center-1 '^fault: link to north-1, interface: the peer of wan0 is in the bridge bridge0'
    run_ip_commands 'link delete bridge0' 'address add 10.1.0.2/30 dev wan0'
    expect_recovery
    wait_until status_matches center-1 '^relay center-1: ready; its links can reveal its load$'

    echo "--- The interface's MTU is below the cells, and two links share its port"
    run_ip_commands 'link set wan0 mtu 500'
    expect_fault 'link to center-1, mtu: wan0 has MTU 500'
    run_ip_commands 'link set wan0 mtu 1500' 'link set wan1 down' 'link set wan1 name eth1' 'link add wan1 link wan0 up type macvlan'
    wait_until status_matches north-1 '^fault: link to east-1, risk group: it shares the port wan0'
    run_ip_commands 'link delete wan1' 'link set eth1 name wan1 up'
    expect_recovery

    echo "--- Frames bypass the firewall"
    run_on north-1 sh -c 'tc qdisc add dev guest0 clsact &&
        tc filter add dev guest0 egress u32 match u32 0 0 action mirred egress redirect dev wan0'
    wait_until has_counter_fault
    run_ip_commands 'link delete guest0'

    echo "--- The line has no link-layer addresses"
    run_on north-1 ip link delete wan0
    start_tun_line
    wait_until has_firewall center-1 10.1.0.2
    expect_only_cells wan0 wan0
    kill "$(<tun.pid)"
    wait_until create_wan0
    configure_interface north-1 10.1.0.2 wan0 $mac
    expect_recovery
}

has_leak() {
    (($(count_leaked_frames "$1") > 0))
}

has_counter_fault() {
    count_leaked_frames guest0
    status_matches north-1 '^fault: port wan0: it has sent packets other than'
}

# Joins center-1 and north-1 by two TUN devices named wan0, like the ends of a PPP line.
start_tun_line() {
    python -c 'import contextlib, fcntl, os, select, struct
TUNSETIFF, IFF_TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
ends = [os.open("/dev/net/tun", os.O_RDWR) for _ in range(2)]
for index, end in enumerate(ends):
    fcntl.ioctl(end, TUNSETIFF, struct.pack("16sH", b"tun%d" % index, IFF_TUN_WITHOUT_HEADER))
print(os.getpid(), flush=True)
while True:
    for end in select.select(ends, [], [])[0]:
        with contextlib.suppress(OSError):
            os.write(sum(ends) - end, os.read(end, 2048))' >tun.pid &
    wait_until test -s tun.pid
    local index host
    for index in 0 1; do
        host=${hosts[index]}
        ip link set "tun$index" netns "${host_pids[$host]}" name wan0
        run_on "$host" sh -c "ip address add 10.1.0.$((index + 1)) peer 10.1.0.$((2 - index)) dev wan0 && ip link set wan0 up"
    done
}
