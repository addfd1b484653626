"""The fixture of this directory's cases: four relays, three planners and switched LANs, in throwaway namespaces.

w1 ---- e1      The relays use loopback. Endpoints `west*` have the homes w1 and w2,
|       |       endpoints `east*` have e1 and e2. Gateways and devices each have a network
w2 ---- e2      namespace, and LANs are bridges in the namespace `switch`.
"""

import contextlib
import ctypes
import json
import os
import re
import subprocess
import time

import case
from case import read_file, write_file

RELAYS = ["w1", "w2", "e1", "e2"]
PLANNER_RELAYS = ["w1", "e1", "e2"]
LINKS = [("w1", "e1"), ("w2", "e2"), ("w1", "w2"), ("e1", "e2")]
LIBC = ctypes.CDLL(None, use_errno=True)
SO_RCVBUFFORCE, SO_TIMESTAMPNS = 33, 35


def wait_until(condition, timeout_s=20, interval_s=0.01):
    return case.wait_until(condition, timeout_s, interval_s)


def run_shell(command, host=None, check=True):
    """Runs `command` in the network namespace `host`."""
    return case.run_process(
        command, check, ["ip", "netns", "exec", host] if host else []
    ).stdout.strip()


def run_case(main):
    case.run_isolated(main, Testbed)


@contextlib.contextmanager
def enter_host(host):
    """Sockets that are created in this block belong to the network namespace `host`."""
    with (
        open("/proc/thread-self/ns/net") as original,
        open(f"/run/netns/{host}") as target,
    ):
        assert LIBC.setns(target.fileno(), 0) == 0
        try:
            yield
        finally:
            LIBC.setns(original.fileno(), 0)


class Testbed:
    def __init__(self, binary):
        self.binary, self.processes, self.hosts, self.lans, self.gateway_hosts = (
            binary,
            {},
            set(),
            set(),
            {},
        )

    def start_cluster(
        self,
        schedule=(1400, 2000, 2),
        latency_ms=10,
        flow_rows=None,
        policy="*,*,*,,,,",
    ):
        """`schedule` is (cell_bytes, period_us, cells_per_slot). `flow_rows` is the text of flows.csv."""
        os.mkdir("inventory")
        self.run_cli("key generate --authority authority.key")
        generate_key = lambda relay, role: self.run_cli(
            f"key generate deployment/hosts/{relay}/keys/{role}.key"
        )
        tables = {
            "sites": ["name,kind", "site,control_center"],
            "relays": ["name,site,public_key"]
            + [f"{r},site,{generate_key(r, 'relay')}" for r in RELAYS],
            "planners": ["name,relay,public_key"]
            + [f"planner-{r},{r},{generate_key(r, 'planner')}" for r in PLANNER_RELAYS],
            "links": [
                "a,b,latency_ms,min_latency_ms,floor_latency_ms,capacity_bps,a_address,b_address"
            ]
            + [
                f"{a},{b},{latency_ms},0,1,100000000,127.0.0.1:{7000 + i},127.0.0.2:{7100 + i}"
                for i, (a, b) in enumerate(LINKS)
            ],
            "schedule": ["a,b,cell_bytes,period_us,cells_per_slot"]
            + [
                f"{x},{y},{','.join(map(str, schedule))}"
                for a, b in LINKS
                for x, y in [(a, b), (b, a)]
            ],
            "endpoints": [
                "name,home_relays",
                "west,w1;w2",
                "west2,w1;w2",
                "east,e1;e2",
                "east2,e1;e2",
            ],
            "policy": [
                "sources,destinations,classes,max_flows,max_message_bytes,max_burst_messages,max_messages_per_second",
                policy,
            ],
        }
        for name, rows in tables.items():
            write_file(f"inventory/{name}.csv", "\n".join(rows) + "\n")
        if flow_rows:
            write_file("inventory/flows.csv", flow_rows + "\n")
        self.configure_network()
        for relay in RELAYS:
            os.makedirs(f"state/{relay}")
            self.start_relay(relay)
        for relay in PLANNER_RELAYS:
            self.run_cli(f"planner init --config deployment/hosts/{relay}/planner.toml")
            self.start_planner(relay)
        is_ready = lambda relay: (
            subprocess.run(
                [self.binary, "status", "--relay", f"/run/{relay}/api.sock"],
                check=False,
                capture_output=True,
            ).returncode
            == 0
        )
        assert wait_until(lambda: all(map(is_ready, RELAYS)), 30), (
            "the cluster did not start in 30 s"
        )
        time.sleep(1)

    def configure_network(self):
        self.run_cli(
            "configure inventory --authority-key authority.key --output-directory deployment"
        )
        for relay in RELAYS:
            for role in ["relay", "planner"]:
                if os.path.exists(path := f"deployment/hosts/{relay}/{role}.toml"):
                    text = read_file(path).replace(
                        "/var/lib/flatwire", f"{os.getcwd()}/state/{relay}"
                    )
                    write_file(path, text.replace("/run/flatwire", f"/run/{relay}"))

    def run_cli(self, arguments, relay=None, check=True):
        return run_shell(
            f"{self.binary} {arguments}"
            + (f" --relay /run/{relay}/api.sock" if relay else ""),
            check=check,
        )

    def start_process(self, name, arguments, host=None):
        """Starts flatwired without real-time priority, with its output in NAME.log."""
        prefix = f"nsenter --net=/run/netns/{host} " if host else ""
        command = f"{prefix}setpriv --bounding-set -sys_nice {self.binary}d {arguments}"
        with open(f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                command.split(),
                stdout=log,
                stderr=log,
                env={**os.environ, "NO_COLOR": "1"},
            )
        return self.processes[name]

    def start_relay(self, relay):
        return self.start_process(
            relay, f"relay --config deployment/hosts/{relay}/relay.toml"
        )

    def start_planner(self, relay):
        return self.start_process(
            f"planner-{relay}",
            f"planner --config deployment/hosts/{relay}/planner.toml",
        )

    def add_host(self, host):
        if host not in self.hosts:
            self.hosts.add(host)
            run_shell(f"ip netns add {host}; ip -n {host} link set lo up")

    def write_gateway_config(self, name, endpoint, services, relays=None):
        relays = relays or [f"/run/{endpoint[0]}{index}/api.sock" for index in (1, 2)]
        write_file(
            f"gateway-{name}.toml",
            f'format_version = 1\nendpoint = "{endpoint}"\nrelays = {json.dumps(relays)}\n'
            f'syslog_socket = "/run/syslog-{name}"\n{services}',
        )

    def start_gateway(self, host, endpoint, services, relays=None):
        """Starts the gateway of `host`. Its process name is gateway-HOST, and its log starts empty."""
        self.add_host(host)
        self.write_gateway_config(host, endpoint, services, relays)
        write_file(f"gateway-{host}.log", "")
        return self.start_process(
            f"gateway-{host}", f"gateway --config gateway-{host}.toml", host
        )

    def read_alarms(self, host, kind=""):
        return [
            line
            for line in read_file(f"gateway-{host}.log").splitlines()
            if re.match(kind, line) and "total_count" in line
        ]
