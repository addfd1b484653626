"""The fixture of this directory's cases: five relays and one planner on loopback, in throwaway network and PID namespaces.

a1 ---- b1      Every relay also has a link to `hub`, which hosts the planner.
|        |      The endpoints `src*` have the homes a1 and a2, `dst*` the homes b1 and b2,
a2 ---- b2      and `RELAY-x`, `RELAY-y` and `RELAY-z` the single home RELAY.
"""

import json
import os
import signal
import socket
import subprocess
import threading
import time

import case
from case import read_file, run_shell, start_thread, write_file

RELAYS = ["a1", "a2", "b1", "b2", "hub"]
LINKS = [("a1", "a2"), ("b1", "b2"), ("a1", "b1"), ("a2", "b2")] + [
    (relay, "hub") for relay in RELAYS[:4]
]
POLICY_HEADER = "sources,destinations,classes,max_flows,max_message_bytes,max_burst_messages,max_messages_per_second\n"


def wait_until(condition, timeout_s=15, interval_s=0.05):
    return case.wait_until(condition, timeout_s, interval_s)


def run_case(main):
    case.run_isolated(main, Cluster)


def send_and_wait(flow, payload=b"OPEN"):
    """Returns the outcome of the first destination, or `rejected: REASON`."""
    import flatwire

    try:
        return flow.send(payload).wait_for_outcomes()[0]
    except flatwire.RejectedError as error:
        return f"rejected: {error}"


class Cluster:
    def __init__(self, binary):
        self.binary, self.processes = binary, {}

    def run_cli(self, arguments, check=True):
        return run_shell(f"{self.binary} {arguments}", check)

    def start(
        self,
        policy="*,*,*,,,,\n",
        users="",
        flows=None,
        latency_ms=20,
        schedule=(1400, 4000, 4),
        edit_config=None,
    ):
        """`schedule` is (cell_bytes, period_us, cells_per_slot)."""
        os.mkdir("inventory")
        self.edit_config = edit_config
        self.run_cli("key generate --authority authority.key")
        self.run_cli("key certificate inventory/client.crt client.pem")
        generate_key = lambda relay, role: self.run_cli(
            f"key generate deployment/hosts/{relay}/keys/{role}.key"
        )
        tables = {
            "sites": "name,kind\nsite,control_center\n",
            "relays": "name,site,public_key,tls_address\n"
            + "".join(
                f"{relay},site,{generate_key(relay, 'relay')},127.0.0.1:{self.get_tls_port(relay)}\n"
                for relay in RELAYS
            ),
            "planners": f"name,relay,public_key\nplanner,hub,{generate_key('hub', 'planner')}\n",
            "links": "a,b,latency_ms,min_latency_ms,capacity_bps,a_address,b_address\n"
            + "".join(
                f"{a},{b},{latency_ms},0,100000000,127.0.0.1:{7000 + 2 * index},127.0.0.1:{7001 + 2 * index}\n"
                for index, (a, b) in enumerate(LINKS)
            ),
            "schedule": "a,b,cell_bytes,period_us,cells_per_slot\n"
            + "".join(
                f"{x},{y},{','.join(map(str, schedule))}\n"
                for a, b in LINKS
                for x, y in [(a, b), (b, a)]
            ),
            "endpoints": "name,home_relays\n"
            + "".join(
                f"src{suffix},a1;a2\ndst{suffix},b1;b2\n" for suffix in ["", "2", "3"]
            )
            + "".join(
                f"{relay}-{suffix},{relay}\n" for relay in RELAYS for suffix in "xyz"
            ),
            "policy": POLICY_HEADER + policy,
            "users": "name,endpoints,role,certificate_file,relays\nclient,*,,client.crt,\n"
            + users,
        }
        if flows:
            tables["flows"] = flows
        for name, text in tables.items():
            write_file(f"inventory/{name}.csv", text)
        for relay in RELAYS:
            os.makedirs(f"{relay}/state")
            self.run_cli(
                f"key certificate deployment/hosts/{relay}/keys/api.crt deployment/hosts/{relay}/keys/api.pem"
            )
        self.configure()
        for relay in RELAYS:
            self.start_relay(relay)
        self.run_cli("planner init --config deployment/hosts/hub/planner.toml")
        self.start_planner()
        self.wait_until_ready()
        time.sleep(1)
        return self

    def configure(self):
        self.run_cli(
            "configure inventory --authority-key authority.key --output-directory deployment"
        )
        for relay in RELAYS:
            for role in ["relay", "planner"]:
                if os.path.exists(path := f"deployment/hosts/{relay}/{role}.toml"):
                    text = read_file(path).replace(
                        "/var/lib/flatwire", f"{os.getcwd()}/{relay}/state"
                    )
                    text = text.replace("/run/flatwire", f"{os.getcwd()}/{relay}")
                    write_file(
                        path,
                        self.edit_config(relay, text)
                        if self.edit_config and role == "relay"
                        else text,
                    )

    def wait_until_ready(self, relays=RELAYS):
        is_ready = lambda relay: (
            subprocess.run(
                [
                    self.binary,
                    "status",
                    "--timeout-s",
                    "2",
                    "--relay",
                    self.get_socket(relay),
                ],
                check=False,
                capture_output=True,
            ).returncode
            == 0
        )
        assert wait_until(lambda: all(map(is_ready, relays)), 30), (
            f"the relays {relays} are not ready after 30 s"
        )

    def spawn(self, name, arguments, prefix=""):
        """Starts flatwire without real-time priority, with its output in NAME.log."""
        command = f"{prefix} setpriv --bounding-set -sys_nice {self.binary} {arguments}"
        with open(f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                command.split(),
                stdout=log,
                stderr=log,
                env={**os.environ, "NO_COLOR": "1"},
            )
        return self.processes[name]

    def start_relay(self, relay, prefix=""):
        return self.spawn(
            relay, f"relay --config deployment/hosts/{relay}/relay.toml", prefix
        )

    def start_planner(self):
        return self.spawn(
            "planner", "planner --config deployment/hosts/hub/planner.toml"
        )

    def start_receiver(self, endpoint, sockets, name=None):
        """Starts `flatwire receive`, and returns once it reports ready."""
        name = name or f"receiver-{endpoint}"
        process = self.spawn(
            name, f"receive --endpoint {endpoint} --relay {','.join(sockets)}"
        )
        assert wait_until(
            lambda: "receiving as" in read_file(f"{name}.log"), interval_s=0.01
        ), f"{name} is not ready"
        return process

    def kill(self, name):
        self.processes[name].kill()
        self.processes[name].wait()

    def pause(self, name):
        self.processes[name].send_signal(signal.SIGSTOP)

    def resume(self, name):
        self.processes[name].send_signal(signal.SIGCONT)

    def get_socket(self, relay):
        return f"{os.getcwd()}/{relay}/api.sock"

    def get_sockets(self, *relays):
        return [self.get_socket(relay) for relay in relays]

    def get_tls_port(self, relay):
        return 7461 + RELAYS.index(relay)

    def list_flows(self):
        """Returns the identifier of each open flow, by name."""
        flows = json.loads(
            self.run_cli(f"flow list --json --relay {self.get_socket('hub')}")
        )
        return {flow["name"]: flow["flow"] for flow in flows}


class StreamProxy:
    """Stands for the LAN between a client and a relay. It can hold either direction and end its connections."""

    def __init__(self, name, target):
        self.path, self.target, self.connections, self.is_refusing = (
            os.path.abspath(f"{name}.sock"),
            target,
            [],
            False,
        )
        self.passes_requests, self.passes_events = threading.Event(), threading.Event()
        self.passes_requests.set(), self.passes_events.set()
        self.listener = socket.socket(socket.AF_UNIX)
        self.listener.bind(self.path)
        self.listener.listen()
        start_thread(self.accept_connections)

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            relay = socket.socket(socket.AF_UNIX)
            if self.is_refusing or relay.connect_ex(self.target):
                client.close(), relay.close()
                continue
            self.connections += [client, relay]
            start_thread(self.copy_bytes, client, relay, self.passes_requests)
            start_thread(self.copy_bytes, relay, client, self.passes_events)

    def copy_bytes(self, source, destination, gate):
        try:
            while data := source.recv(1 << 16):
                gate.wait()
                destination.sendall(data)
        except OSError:
            pass
        self.shut_down_sockets([source, destination])

    def end_connections(self):
        connections, self.connections = self.connections, []
        self.shut_down_sockets(connections)

    @staticmethod
    def shut_down_sockets(sockets):
        for stream in sockets:
            try:
                stream.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass
