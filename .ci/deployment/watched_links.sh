# Part of the deployment suite: other programs and later versions change the rules and routes of
# north-1, whose wan0 leads to center-1.

has_direct_route() {
    run_on north-1 ip route get 10.1.0.1 | grep '^10.1.0.1 dev wan0'
}

check_diverted_routes() {
    echo "--- Another route takes precedence over the relay's"
    local change
    for change in 'replace 10.1.0.1 via 10.9.0.1 dev wan0 onlink' 'prepend 10.1.0.1 dev wan1'; do
        run_on north-1 ip route $change
        wait_until has_direct_route
    done
    run_on north-1 ip route add default dev wan1 table 7
    for change in 'from 10.1.0.2' 'from 10.1.0.2 ipproto 17 sport 7460 dport 7460'; do
        run_on north-1 ip rule add $change table 7
        expect_link_fault 'routing rule diverts the cells from wan0'
        run_on north-1 ip rule delete table 7
        expect_recovery
    done
}

check_shared_firewall() {
    echo "--- The table is made dormant"
    run_on north-1 nft 'add table netdev flatwire { flags dormant; }'
    wait_until has_firewall north-1 10.1.0.1

    echo "--- The rules of another relay of the host are loaded again and again"
    run_on north-1 ip link add other0 type veth peer other1
    { echo 'flush ruleset' && sed s/wan/other/g deployment/hosts/east-1/firewall.nft; } >other.nft
    run_on north-1 sh -c 'for _ in $(seq 40); do nft -f other.nft; sleep 0.02; done'
    wait_until has_firewall north-1 10.1.0.1
    run_on north-1 nft list chain netdev flatwire egress_other0 | grep 'policy drop'
    run_on north-1 sh -c 'ip link delete other0 && nft flush ruleset'
    wait_until has_firewall north-1 10.1.0.1
    expect_recovery
}

check_unlisted_link() {
    echo "--- After a reboot, neighbors.ip lists only a later address for the interface of a link"
    stop_relay north-1
    run_on north-1 sed -i 's/10\.1\.0\./10.9.0./' /etc/flatwire/neighbors.ip
    run_on north-1 sh -c 'nft flush ruleset && ip neighbor flush dev wan0 nud all'
    # The neighbor answers ARP only if its own link is unlisted too.
    run_on center-1 sed -i 's/10\.1\.0\./10.9.0./' /etc/flatwire/neighbors.ip
    wait_until status_matches center-1 'does not list its address'
    run_on center-1 ip neighbor flush dev wan0 nud all
    start_relay north-1
    expect_fault 'does not list its address'
    wait_until status_matches north-1 '^center-1 +InService'
    for host in center-1 north-1; do run_on $host cp deployment/hosts/$host/neighbors.ip /etc/flatwire; done
    expect_recovery
}

check_first_cell() {
    echo "--- The rules for a link's new port precede its first cell"
    local port
    cp inventory/links.csv links.csv.original
    for port in 7470 7460; do
        run_on north-1 nft -f - <<RULES
table netdev probe {
    chain before_firewall {
        type filter hook egress device wan0 priority -100
        udp dport $port limit rate 1/day burst 1 packets meta mark set 1
    }
    chain after_firewall {
        type filter hook egress device wan0 priority 100
        meta mark 1 counter
    }
}
RULES
        sed -E "s/(10\.1\.0\.[12]),/\1:$port,/g" links.csv.original >inventory/links.csv
        flatwire configure inventory --authority-key authority.key --output-directory deployment
        wait_until status_matches center-1 ', 0 of '
        run_on center-1 flatwire publish "$PWD/deployment/network.toml"
        wait_until run_on north-1 sh -c 'nft list table netdev probe | grep "counter packets 1 "'
        run_on north-1 nft delete table netdev probe
        expect_recovery
    done
}
