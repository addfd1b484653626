# Part of the deployment suite: resources of north-1 fail. Its relay must run on the others, name
# the cause, and recover with no help. Its wan0 leads to center-1, and its wan1 to east-1.

status_matches() {
    { run_on "$1" flatwire status --timeout-s 2 || true; } | grep -E "$2"
}

# Waits until north-1 reports the cause $1 in its status and log, with its other link in service.
expect_fault() {
    wait_until status_matches north-1 "^fault: .*$1"
    wait_until grep -q -E "fault: .*$1" north-1.log
    wait_until status_matches north-1 '^east-1 +InService'
}

expect_link_fault() {
    expect_fault "link to center-1, .*$1"
    wait_until status_matches north-1 '^center-1 +(Connecting|Silent|OneWay)'
}

# A state other than "ready" alone would mention the faults. The suffix is due to the gateway, which has no proxy.
expect_recovery() {
    wait_until status_matches north-1 '^center-1 +InService'
    wait_until status_matches north-1 '^relay north-1: ready; its links can reveal its load$'
}

# Succeeds if the host $1 fails to send a foreign packet on wan0, which its firewall then counts.
has_firewall() {
    local count_before=$(count_dropped_packets "$1")
    run_on "$1" bash -c "echo >/dev/udp/$2/9" 2>/dev/null || true
    (($(count_dropped_packets "$1") > count_before))
}

count_dropped_packets() {
    run_on "$1" nft list chain netdev flatwire egress_wan0 | sed -n 's/.*counter packets \([0-9]*\).*/\1/p'
}

create_wan0() {
    ip link add wan0 netns "${host_pids[center-1]}" type veth peer wan0 netns "${host_pids[north-1]}"
    configure_interface center-1 10.1.0.1 wan0 02:00:00:00:01:01
}

check_interface_faults() {
    echo "--- An interface appears late"
    stop_relay north-1
    run_on north-1 sh -c 'nft flush ruleset && ip link delete wan0'
    start_relay north-1
    expect_link_fault 'wan0 does not exist'
    create_wan0
    expect_link_fault 'wan0 is down'
    run_on north-1 ip link set wan0 address 02:00:00:00:01:02 up
    expect_link_fault 'wan0 lacks the address 10.1.0.2'
    run_on north-1 ip address add 10.1.0.2/30 dev wan0
    expect_recovery
    has_firewall north-1 10.1.0.1

    echo "--- An interface loses carrier, and a network manager flushes it"
    run_on center-1 ip link set wan0 down
    expect_link_fault 'wan0 has no carrier'
    run_on north-1 sh -c 'ip address flush dev wan0 && ip neighbor flush dev wan0 nud all'
    run_on center-1 ip link set wan0 up
    run_on north-1 ip address add 10.1.0.2/30 dev wan0
    expect_recovery

    echo "--- An interface goes down and up, and its cells must not take the default route"
    run_on north-1 sh -c 'ip route add default dev wan1 && ip link set wan0 down'
    expect_link_fault 'cannot send to 10.1.0.1:7460: No route to host'
    run_on north-1 sh -c 'ip route delete default && ip link set wan0 up'
    expect_recovery

    echo "--- An interface is deleted and created again"
    run_on north-1 ip link delete wan0
    expect_link_fault 'wan0 does not exist'
    create_wan0
    configure_interface north-1 10.1.0.2 wan0 02:00:00:00:01:02
    expect_recovery
    has_firewall north-1 10.1.0.1
    has_firewall center-1 10.1.0.2

    echo "--- The firewall is flushed or changed"
    run_on north-1 nft flush ruleset
    wait_until has_firewall north-1 10.1.0.1
    run_on north-1 nft insert rule netdev flatwire egress_wan0 accept
    wait_until has_firewall north-1 10.1.0.1
    wait_until grep -m 1 'removed or changed the firewall' north-1.log

    echo "--- Every send fails"
    run_on north-1 nft 'table ip site { chain output { type filter hook output priority 0; ip daddr 10.1.0.1 drop; }; }'
    expect_link_fault 'cannot send to 10.1.0.1:7460: Operation not permitted'
    run_on north-1 nft delete table ip site
    expect_recovery
}

check_damaged_event_log() {
    echo "--- A sector of the event log is zeroed"
    stop_relay north-1
    run_on north-1 flatwire events trips --state-directory /var/lib/flatwire/relay >intact.csv
    run_on north-1 dd if=/dev/zero of=/var/lib/flatwire/relay/events/trips/00000000.jsonl seek=8 count=1 conv=notrunc status=none
    start_relay north-1
    expect_recovery
    run_on north-1 flatwire events trips >damaged.csv
    # The sector touches at most 4 rows.
    (($(grep -c -v -x -F -f damaged.csv intact.csv) <= 4))
    [[ $(grep -v -x -F -f intact.csv damaged.csv | cut -d, -f2) == gap ]]
}

check_start_faults() {
    echo "--- Another program has a link's port, and the TLS address is missing"
    stop_relay north-1
    run_on north-1 cp /etc/flatwire/relay.toml relay.toml.original
    run_on north-1 flatwire key certificate /etc/flatwire/keys/api.{crt,pem} >/dev/null
    printf '%s\n' '[api.tls]' 'listen_address = "192.168.1.10:7461"' 'certificate_file = "keys/api.crt"' \
        'private_key_file = "keys/api.pem"' | run_on north-1 tee -a /etc/flatwire/relay.toml >/dev/null
    run_on north-1 python -c 'import os, signal, socket
port = socket.socket(type=socket.SOCK_DGRAM)
port.bind(("10.1.0.2", 7460))
print(os.getpid(), flush=True)
signal.pause()' >port.pid &
    wait_until test -s port.pid
    start_relay north-1
    expect_link_fault 'cannot bind 10.1.0.2:7460: Address already in use'
    expect_fault 'cannot listen on 192.168.1.10:7461'
    kill "$(<port.pid)"
    run_on north-1 ip address add 192.168.1.10/32 dev lo
    expect_recovery
    run_on north-1 bash -c ': </dev/tcp/192.168.1.10/7461'
    stop_relay north-1
    run_on north-1 cp relay.toml.original /etc/flatwire/relay.toml

    echo "--- The relay may not load the firewall"
    start_relay north-1 setpriv --bounding-set -net_admin
    expect_fault 'firewall: .*CAP_NET_ADMIN'
    stop_relay north-1

    echo "--- The disk is read-only, then full"
    run_on north-1 mount -t tmpfs -o ro,size=1m none /var/lib/flatwire
    start_relay north-1
    expect_fault 'event log: .*Read-only file system'
    run_on north-1 mount -o remount,rw /var/lib/flatwire
    expect_recovery
    stop_relay north-1
    run_on north-1 rm -r /var/lib/flatwire/relay/events
    run_on north-1 sh -c '! cat /dev/zero >/var/lib/flatwire/filler 2>/dev/null'
    start_relay north-1
    expect_fault 'event log: .*No space left on device'
    run_on north-1 rm /var/lib/flatwire/filler
    expect_recovery
    run_on north-1 flatwire events changes | grep 'relay started'
}

check_idle_connections() {
    echo "--- An account without a role leaves many connections idle"
    run_on north-1 prlimit --pid "$(<north-1.pid)" --nofile=128:128
    run_on north-1 python -c 'import os, signal, socket
os.setuid(65534)
connections = [socket.socket(socket.AF_UNIX) for _ in range(300)]
for connection in connections:
    connection.connect("/run/flatwire/api.sock")
print(os.getpid(), flush=True)
signal.pause()' >idle.pid &
    wait_until test -s idle.pid
    expect_recovery
    kill "$(<idle.pid)"
}

check_translated_address() {
    echo "--- A NAT changes the address and port of north-1"
    stop_relay center-1
    run_on north-1 nft -f - <<'RULES'
table netdev nat {
    chain egress {
        type filter hook egress device wan0 priority 100
        ip saddr set 192.0.2.1 udp sport set 17460
    }
    chain ingress {
        type filter hook ingress device wan0 priority -100
        ip daddr 192.0.2.1 udp dport 17460 ip daddr set 10.1.0.2 udp dport set 7460 accept
        drop
    }
}
RULES
    printf '%s\n' '[[link_overrides]]' 'neighbor = "north-1"' 'local_address = "10.1.0.1:7460"' \
        'remote_address = "192.0.2.1:17460"' | run_on center-1 tee -a /etc/flatwire/relay.toml >/dev/null
    start_relay center-1
    wait_until status_matches center-1 '^north-1 +InService'
    has_firewall center-1 192.0.2.1
}
