"""Two station LANs, whose gateways and devices each have a network namespace."""

import ctypes
import json
import os
import re
import signal
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection, HTTPException
from pathlib import Path

import lan
from cluster import BINARY, Cluster, wait_until_empty
from faults import apply_fault
from grid import GATEWAY_HOMES, SENDERS
from lan import DEVICE, MEMBERS, format_ip
from record import select_events

CLONE_NEWNET = 0x40000000
MONITOR_PORT = 9471
ENDPOINTS = list(GATEWAY_HOMES)
STREAM_FLOW = f"flow = {{ deadline_ms = {lan.DEADLINE_MS}, max_message_bytes = 96, burst_messages = 16, peak_messages_per_second = 150 }}"
OPAQUE_FLOW = f"flow = {{ deadline_ms = {lan.DEADLINE_MS}, max_message_bytes = 96, peak_messages_per_second = 40 }}"
POLL_FLOW = "flow = { deadline_ms = 900, max_message_bytes = 32 }"


def format_table(header: str, last_line: str = "", **values: object) -> str:
    lines = [f"{key} = {json.dumps(value)}" for key, value in values.items()]
    return "\n".join([header, *lines, last_line, ""])


def format_group_services(site: int, **multicast_values: str) -> str:
    common = {"peers": [ENDPOINTS[1 - site]], "profile": "goose", "interface": "lan"}
    tables = (
        format_table(
            "[[goose]]",
            flow,
            name=f"gateway-{kind}",
            groups=[lan.format_goose_group(kind, site)],
            **common,
        )
        for kind, flow in [("goose", STREAM_FLOW), ("opaque", OPAQUE_FLOW)]
    )
    return "".join(tables) + format_table(
        "[[multicast]]",
        STREAM_FLOW,
        name="gateway-multicast",
        group="{}:{}".format(*lan.MULTICAST_ADDRESS),
        **common,
        **multicast_values,
    )


def format_pair_tables(site: int, member: int) -> str:
    own_ip, device_ip = format_ip(site, member), format_ip(site, DEVICE)
    partner_ip, peers = format_ip(site, sum(MEMBERS) - member), [ENDPOINTS[1 - site]]
    tables = [
        format_table(
            "[redundancy]",
            listen=f"{own_ip}:{lan.HEARTBEAT_PORT}",
            partner=f"{partner_ip}:{lan.HEARTBEAT_PORT}",
        ),
        format_group_services(site),
        format_table(
            "[[udp]]",
            STREAM_FLOW,
            name=f"gateway-udp-{site}",
            peers=peers,
            profile="goose",
            listen=f"{own_ip}:{lan.UDP_LISTEN_PORT}",
        ),
        format_table(
            "[[udp]]",
            name=f"gateway-udp-{1 - site}",
            peers=peers,
            profile="goose",
            connect=f"{device_ip}:{lan.UDP_PORT}",
            receive_only=True,
        ),
    ]
    tables += [
        format_table(
            "[[udp]]",
            POLL_FLOW,
            name=f"gateway-{kind}",
            peers=peers,
            profile="modbus",
            listen=f"{own_ip}:{port}",
            **({"connect": f"{device_ip}:{port}"} if site else {}),
        )
        for kind, port in lan.POLL_PORTS.items()
    ]
    return "".join(tables)


def format_routed_tables(site: int, _: int) -> str:
    """The west gateway claims a subnet, and routes to another, that the east one does not list."""
    local, remote = ([f"{format_ip(index, 0)}/24"] for index in [site, 1 - site])
    if not site:
        local.append(f"{lan.CLAIMED_SOURCE}/32")
        remote.append(f"{lan.CLAIMED_DESTINATION}/32")
    return format_group_services(
        site, publisher=format_ip(site, DEVICE)
    ) + format_table(
        "[[ip]]",
        name="gateway-ip",
        peer=ENDPOINTS[1 - site],
        local_prefixes=local,
        peer_prefixes=remote,
    )


def enter_new_namespace() -> tuple[int, int]:
    """Give this thread a network namespace, and return the thread's identifier and the namespace's descriptor."""
    assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "unshare(CLONE_NEWNET) failed"
    return threading.get_native_id(), os.open("/proc/thread-self/ns/net", os.O_RDONLY)


def request_metrics() -> str:
    try:
        with closing(HTTPConnection("127.0.0.1", MONITOR_PORT, timeout=2)) as monitor:
            monitor.request("GET", "/metrics")
            return monitor.getresponse().read().decode()
    except (OSError, HTTPException):
        return ""


class Sites:
    """`mode` is `pair` for two redundant pairs, or `routed` for two gateways with an IP service."""

    def __init__(self, cluster: Cluster, mode: str) -> None:
        self.cluster, self.mode = cluster, mode
        # Each has one thread, which runs in the node's namespace.
        self.executors: dict[str, ThreadPoolExecutor] = {}
        self.gateways: list[list[str]] = [[], []]
        self.devices = [f"device-{site}" for site in range(2)]
        # Short-lived flows would hold the capacity.
        start_senders = apply_fault(cluster, "terminate", list(SENDERS))
        for site in range(2):
            self.create_site(site)
        wait_until_empty(self.list_unready_gateways)
        start_senders()
        for device in self.devices:
            cluster.start_node(device)
        self.wait_for_traffic()

    def create_host(self, node: str) -> int:
        """Return the identifier of a thread in the new namespace of `node`."""
        self.executors[node] = ThreadPoolExecutor(1)
        thread_id, descriptor = (
            self.executors[node].submit(enter_new_namespace).result()
        )
        self.cluster.namespaces[node] = descriptor
        self.run_ip(node, "link set lo up")
        return thread_id

    def run_ip(self, node: str, *commands: str) -> None:
        command = [*self.cluster.get_namespace_prefix(node), "ip", "-batch", "-"]
        subprocess.run(command, input="\n".join(commands), text=True, check=True)

    def create_site(self, site: int) -> None:
        cluster, device = self.cluster, self.devices[site]
        self.create_host(device)
        addresses = [
            f"{format_ip(site, item)}/24" for item in [DEVICE, lan.OTHER_DEVICE]
        ]
        addresses += (
            [lan.CLAIMED_DESTINATION]
            if site
            else [lan.CLAIMED_SOURCE, lan.UNLISTED_SOURCE]
        )
        self.run_ip(
            device,
            f"link add lan address 02:00:00:00:00:0{site + 1} up type bridge mcast_snooping 0",
            *(f"address add {address} dev lan" for address in addresses),
            f"route add default via {format_ip(site, MEMBERS[0])}",
        )
        cluster.commands[device] = [
            *cluster.get_namespace_prefix(device),
            *cluster.get_python_command(),
            str(Path(__file__).with_name("lan_device.py")),
            str(cluster.directory),
            str(site),
            self.mode,
        ]
        syslog = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        syslog.bind(f"{cluster.directory}/syslog-{site}")
        threading.Thread(
            target=self.record_alarms, args=[site, syslog], daemon=True
        ).start()
        for member in MEMBERS[: 1 + (self.mode == "pair")]:
            self.create_gateway(site, member)

    def create_gateway(self, site: int, member: int) -> None:
        cluster, node = self.cluster, f"{ENDPOINTS[site]}-{member}"
        self.gateways[site].append(node)
        self.run_ip(
            self.devices[site],
            f"link add port{member} up master lan type veth peer name lan netns {self.create_host(node)}",
        )
        self.run_ip(
            node,
            f"address add {format_ip(site, member)}/24 dev lan",
            "link set lan up",
        )
        prefix = cluster.get_namespace_prefix(node)
        if self.mode == "routed":
            # Only the gateways may stop a packet with a forbidden address.
            if site:
                self.run_ip(node, f"route add {lan.CLAIMED_DESTINATION} dev lan")
            script = "cd /proc/sys/net/ipv4; echo 1 >ip_forward; for file in conf/*/rp_filter; do echo 0 >$file; done"
            subprocess.run([*prefix, "sh", "-ec", script], check=True)
        format_tables = {"pair": format_pair_tables, "routed": format_routed_tables}
        path = cluster.directory / f"{node}.toml"
        path.write_text(
            format_table(
                "",
                format_tables[self.mode](site, member),
                format_version=1,
                endpoint=ENDPOINTS[site],
                relays=cluster.summary["endpoints"][ENDPOINTS[site]],
                syslog_socket=f"{cluster.directory}/syslog-{site}",
            )
        )
        cluster.commands[node] = [*prefix, BINARY, "gateway", f"--config={path}"]
        cluster.start_node(node)

    def record_alarms(self, site: int, syslog: socket.socket) -> None:
        while line := syslog.recv(4096).decode():
            pid, text = line.split("[", 1)[1].split("]: ", 1)
            self.cluster.record.append_event(
                "gateway_alarm", site=site, pid=int(pid), text=text
            )

    def read_metric(self, node: str, name: str) -> list[str]:
        text = self.executors[node].submit(request_metrics).result()
        return re.findall(rf"^flatwire_gateway_{name}\b.* (\d+)$", text, re.MULTILINE)

    def record_alarm_totals(self) -> None:
        """Record each gateway's `alarms_total`, which includes the alarms that it does not print."""
        for node in self.gateways[0] + self.gateways[1]:
            text = self.executors[node].submit(request_metrics).result()
            pattern = r'alarms_total\{service="(.*)",kind="(.*)"\} (\d+)'
            totals = {
                f"{kind} {service}": int(count)
                for service, kind, count in re.findall(pattern, text)
            }
            self.cluster.record.append_event(
                "alarm_totals", pid=self.cluster.pids[node], totals=totals
            )

    def sort_gateways(self, site: int) -> list[str]:
        """Return the gateways of `site`, with the active one first."""
        nodes = self.gateways[site]
        return sorted(nodes, key=lambda node: self.read_metric(node, "active") != ["1"])

    def list_unready_gateways(self) -> list[str]:
        conditions = []
        for site in range(2):
            active, *standbys = self.sort_gateways(site)
            if set(self.read_metric(active, "flow_state")) != {"0"}:
                conditions.append(f"protection of the flows of {active}")
            conditions += [
                f"standby {node}"
                for node in standbys
                if self.read_metric(node, "active") != ["0"]
            ]
        return conditions

    def wait_for_traffic(self) -> None:
        """Wait until the gateways are ready, and each stream, transfer and poll passes."""
        start, is_pair = time.monotonic(), self.mode == "pair"
        kinds = [
            *lan.PDU_TAGS,
            "multicast",
            *(["udp"] if is_pair else ["ip", "transfer"]),
        ]
        expected = {f"{kind}/{site}" for kind in kinds for site in range(2)}
        expected |= set(lan.POLL_PORTS if is_pair else [])

        def list_missing_traffic() -> list[str]:
            events = self.cluster.record.read_events()[-5000:]
            recent = [event for event in events if event["time"] > start]
            seen = {event["stream"] for event in select_events(recent, "lan_arrival")}
            for event in select_events(recent, "transfer"):
                seen.add(f"transfer/{event['site']}")
            for event in select_events(recent, "udp_reply"):
                seen.add(event["client"].split("/")[0])
            return sorted(expected - seen)

        wait_until_empty(lambda: list_missing_traffic() or self.list_unready_gateways())

    def close(self) -> None:
        # The last period's packets and alarms are still due.
        time.sleep(1.5)
        for device in self.devices:
            self.cluster.kill_node(device, signal.SIGTERM)
        for endpoint, nodes in zip(ENDPOINTS, self.gateways):
            for node in nodes:
                self.cluster.kill_node(node)
            self.cluster.run_flow_tool(endpoint, "close", "")
