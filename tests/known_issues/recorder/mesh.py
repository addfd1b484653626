"""The fixture of this directory's cases: a grid of unchanged relay and planner processes on loopback, in throwaway namespaces.

Default topology: a1, a2, b1 and b2 each link to t1, t2 and t3, which form a triangle and host the planners.
"""

import itertools
import os
import shutil
import signal
import subprocess
import threading
import time

import case
from case import run_shell, start_thread

TRANSIT_RELAYS = ["t1", "t2", "t3"]
DEFAULT_LINKS = [
    *itertools.product(["a1", "a2", "b1", "b2"], TRANSIT_RELAYS),
    *itertools.combinations(TRANSIT_RELAYS, 2),
]
DEFAULT_HOMES = {
    "dual-a": ["a1", "a2"],
    "single-a": ["a1"],
    "dual-b": ["b1", "b2"],
    "single-b": ["b1"],
}
FLOW_COLUMNS = "name,source,destinations,class,deadline_ms,max_message_bytes,burst_messages,peak_messages_per_second,protection,standing"


def wait_until(condition, timeout_s=20, interval_s=0.05):
    return case.wait_until(condition, timeout_s, interval_s)


def run_case(main):
    case.run_isolated(main, Mesh, ["setpriv", "--bounding-set", "-sys_nice"])


def create_spec(
    destinations,
    flow_class="trip",
    deadline_ms=200,
    max_message_bytes=100,
    burst_messages=4,
    rate=50,
    protection="full",
):
    """Returns the keyword arguments of `Client.open_flow`."""
    return {
        "destinations": list(destinations),
        "flow_class": flow_class,
        "deadline_ms": deadline_ms,
        "max_message_bytes": max_message_bytes,
        "burst_messages": burst_messages,
        "peak_messages_per_second": rate,
        "protection": protection,
    }


def get_outcomes(send):
    """Returns the outcomes of the PendingMessage that `send` returns, or the rejection as one outcome."""
    import flatwire

    try:
        return send().wait_for_outcomes()
    except flatwire.RejectedError as error:
        return [f"rejected: {error}"]


def start_stream(flow, interval_s):
    """Sends the monotonic time every `interval_s`. Returns a function that stops and returns (time, outcome) pairs."""
    import flatwire

    messages, stop_event = [], threading.Event()

    def send_messages():
        while not stop_event.wait(interval_s):
            now = time.monotonic()
            try:
                messages.append((now, flow.send(repr(now).encode())))
            except flatwire.RejectedError as error:
                messages.append((now, f"rejected: {error}"))

    def stop_stream():
        stop_event.set(), thread.join()
        return [
            (
                now,
                pending
                if isinstance(pending, str)
                else get_outcomes(lambda pending=pending: pending)[0],
            )
            for now, pending in messages
        ]

    thread = start_thread(send_messages)
    return stop_stream


class Mesh:
    def __init__(self, binary):
        self.binary, self.processes, self.cuts = binary, {}, {}

    def build_deployment(
        self,
        links=DEFAULT_LINKS,
        homes=DEFAULT_HOMES,
        planners=TRANSIT_RELAYS,
        circuits=None,
        schedule=(1400, 4000, 1),
        latency_ms=5,
    ):
        """`circuits` maps (source, name) to a specification. `schedule` is (cell_bytes, period_us, cells_per_slot)."""
        self.links, self.homes, self.planners, self.circuits = (
            list(links),
            dict(homes),
            list(planners),
            dict(circuits or {}),
        )
        self.schedule, self.latency_ms, self.draining_links = (
            schedule,
            latency_ms,
            set(),
        )
        self.relays = sorted({relay for link in links for relay in link})
        os.mkdir("inventory")
        self.run_cli("key generate --authority authority.key")
        self.keys = {
            (host, role): self.run_cli(
                f"key generate deployment/hosts/{host}/keys/{role}.key"
            )
            for role, hosts in [("relay", self.relays), ("planner", self.planners)]
            for host in hosts
        }
        self.configure_version()
        return self

    def get_address(self, relay, neighbor):
        index = next(
            index
            for index, link in enumerate(self.links)
            if set(link) == {relay, neighbor}
        )
        return f"127.1.{index}.{self.links[index].index(relay) + 1}"

    def configure_version(self):
        get_schedule = (
            self.schedule if callable(self.schedule) else lambda a, b: self.schedule
        )
        get_latency_ms = (
            self.latency_ms
            if callable(self.latency_ms)
            else lambda a, b: self.latency_ms
        )
        tables = {
            "sites": ["name,kind"]
            + [
                f"{relay},{'control_center' if relay in self.planners else 'substation'}"
                for relay in self.relays
            ],
            "relays": ["name,site,public_key"]
            + [f"{relay},{relay},{self.keys[relay, 'relay']}" for relay in self.relays],
            "planners": ["name,relay,public_key"]
            + [
                f"planner-{relay},{relay},{self.keys[relay, 'planner']}"
                for relay in self.planners
            ],
            "links": [
                "a,b,latency_ms,min_latency_ms,capacity_bps,state,a_address,b_address,a_interface,b_interface,a_mac,b_mac"
            ]
            + [
                f"{a},{b},{get_latency_ms(a, b)},0,100000000,{'draining' if (a, b) in self.draining_links else 'active'},"
                f"{self.get_address(a, b)},{self.get_address(b, a)},wan{index},wan{index},02:00:00:00:{index:02x}:01,02:00:00:00:{index:02x}:02"
                for index, (a, b) in enumerate(self.links)
            ],
            "schedule": ["a,b,cell_bytes,period_us,cells_per_slot"]
            + [
                f"{a},{b},{','.join(map(str, get_schedule(a, b)))}"
                for link in self.links
                for a, b in itertools.permutations(link)
            ],
            "endpoints": ["name,home_relays"]
            + [f"{name},{';'.join(homes)}" for name, homes in self.homes.items()],
            "policy": [
                "sources,destinations,classes,max_flows,max_message_bytes,max_burst_messages,max_messages_per_second",
                "*,*,*,,,,",
            ],
            "flows": [FLOW_COLUMNS]
            + [
                f"{name},{source},{';'.join(spec['destinations'])},{','.join(map(str, list(spec.values())[1:]))},true"
                for (source, name), spec in self.circuits.items()
            ],
        }
        for name, rows in tables.items():
            with open(f"inventory/{name}.csv", "w") as file:
                file.write("\n".join(rows) + "\n")
        output = self.run_cli(
            "configure inventory --authority-key authority.key --output-directory deployment"
        )
        for relay in self.relays:
            if not os.path.exists(relay):
                # The host keeps the files of its installation. Without neighbors.ip it installs no firewall.
                shutil.copytree(
                    f"deployment/hosts/{relay}",
                    relay,
                    ignore=shutil.ignore_patterns("neighbors.ip", "firewall.nft"),
                )
                if not os.path.exists(f"{relay}/network.toml"):
                    shutil.copy("deployment/network.toml", relay)
                os.makedirs(f"{relay}/state")
                run_shell(
                    f"sed -i 's#/var/lib/flatwire#{os.getcwd()}/{relay}/state#; s#/run/flatwire#/run/{relay}#' "
                    f"{relay}/relay.toml $(ls {relay}/planner.toml 2>/dev/null)"
                )
        return output

    def publish_version(self, options="", relay=None, check=True):
        self.configure_version()
        return self.run_cli(
            f"publish deployment/network.toml {options}",
            [relay or self.planners[0]],
            check,
        )

    def run_cli(self, arguments, relays=(), check=True):
        return run_shell(
            f"{self.binary} {arguments}"
            + "".join(f" --relay /run/{relay}/api.sock" for relay in relays),
            check,
        )

    def spawn_process(self, name, command, environment=None):
        with open(f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                command,
                stdout=log,
                stderr=log,
                env={**os.environ, "NO_COLOR": "1", **(environment or {})},
            )

    def start_node(self, name, environment=None):
        role, host = (
            ("planner", name.removeprefix("planner-"))
            if name.startswith("planner-")
            else ("relay", name)
        )
        self.spawn_process(
            name, [self.binary, role, "--config", f"{host}/{role}.toml"], environment
        )

    def kill_node(self, name, signal_number=signal.SIGKILL):
        self.processes[name].send_signal(signal_number)
        self.processes.pop(name).wait()

    def pause_node(self, name):
        self.processes[name].send_signal(signal.SIGSTOP)

    def resume_node(self, name):
        self.processes[name].send_signal(signal.SIGCONT)

    def start_grid(self):
        for relay in self.relays:
            self.start_node(relay)
        for relay in self.planners:
            self.run_cli(f"planner init --config {relay}/planner.toml")
            self.start_node(f"planner-{relay}")
        self.wait_until_ready()
        return self

    def is_ready(self, relay):
        result = subprocess.run(
            [
                self.binary,
                "status",
                "--timeout-s",
                "2",
                "--relay",
                f"/run/{relay}/api.sock",
            ],
            check=False,
            capture_output=True,
            text=True,
        )
        return result.returncode == 0 and ", 0 of " in result.stdout

    def wait_until_ready(self, timeout_s=30):
        assert wait_until(lambda: all(map(self.is_ready, self.relays)), timeout_s), (
            "the grid is not ready: " + self.run_cli("status", self.relays[:1], False)
        )

    def connect_client(self, endpoint, homes=None, **options):
        import flatwire

        return flatwire.Client(
            endpoint,
            [f"/run/{home}/api.sock" for home in homes or self.homes[endpoint]],
            **options,
        )

    def start_receiver(self, endpoint, homes=None):
        """Returns a list that receives (monotonic time, message) for each delivery."""
        import flatwire

        client, deliveries = self.connect_client(endpoint, homes, receive=True), []

        def receive_messages():
            try:
                while True:
                    message = client.receive()
                    deliveries.append((time.monotonic(), message))
            except flatwire.FlatwireError:
                pass

        start_thread(receive_messages)
        return deliveries
