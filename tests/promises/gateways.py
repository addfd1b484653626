"""Two redundant pairs of gateways, and a device that sends numbered trips through them."""

import json
import random
import socket
import subprocess
import threading
import time
from urllib.request import urlopen

from cluster import BINARY, SUPERVISOR, Cluster, wait_until_empty
from grid import GATEWAY_HOMES

SEND_INTERVAL_S = 0.02
SERVICE_NAME = "gateway-trip"


def create_address() -> tuple[str, int]:
    """Return a random loopback address, so that concurrent runs do not compete for ports."""
    host = ".".join(str(random.randint(1, 254)) for _ in range(3))
    return f"127.{host}", random.randint(2_000, 10_000)


def format_address(address: tuple[str, int]) -> str:
    return f'"{address[0]}:{address[1]}"'


class Gateways:
    """Each home relay of a gateway's endpoint has one member of the pair on its host."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.device = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.device.bind(create_address())
        self.listen_addresses: list[tuple[str, int]] = []
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        # The executable of each running process.
        self.binaries: dict[str, str] = {}
        self.monitor_addresses = {
            relay: create_address() for relay in self.list_hosts()
        }
        self.send_times: list[float] = []
        self.received_indices: list[int] = []
        self.stop = threading.Event()
        self.write_configs()
        for relay in self.list_hosts():
            self.start_gateway(relay)
        self.threads = [
            threading.Thread(target=target, daemon=True)
            for target in [self.send_trips, self.receive_trips]
        ]
        for thread in self.threads:
            thread.start()
        wait_until_empty(lambda: [] if self.received_indices else ["a gateway's trip"])
        self.start_time = time.monotonic()

    @staticmethod
    def list_hosts() -> list[str]:
        return [relay for homes in GATEWAY_HOMES.values() for relay in homes]

    def write_configs(self) -> None:
        source, destination = GATEWAY_HOMES
        for endpoint, homes in GATEWAY_HOMES.items():
            heartbeat_addresses = [create_address(), create_address()]
            for index, relay in enumerate(homes):
                if endpoint == source:
                    self.listen_addresses.append(create_address())
                    address = format_address(self.listen_addresses[-1])
                    service = f'peers = ["{destination}"]\nlisten = {address}'
                else:
                    address = format_address(self.device.getsockname())
                    service = f'peers = ["{source}"]\nconnect = {address}\nreceive_only = true'
                (self.cluster.directory / f"gateway-{relay}.toml").write_text(f"""
                    format_version = 1
                    endpoint = "{endpoint}"
                    relays = {json.dumps(self.cluster.summary["endpoints"][endpoint])}
                    monitor_address = {format_address(self.monitor_addresses[relay])}
                    syslog_socket = "{self.cluster.directory}/no-syslog"
                    [redundancy]
                    listen = {format_address(heartbeat_addresses[index])}
                    partner = {format_address(heartbeat_addresses[1 - index])}
                    [[udp]]
                    name = "{SERVICE_NAME}"
                    profile = "goose_compact"
                    flow = {{ max_message_bytes = 32, deadline_ms = 400 }}
                    {service}
                """)

    def start_gateway(self, relay: str) -> None:
        """Start the gateway on the host of `relay`, with that relay's release."""
        directory = self.cluster.directory
        command = ["gateway", f"--config={directory}/gateway-{relay}.toml"]
        self.binaries[relay] = self.cluster.binaries[relay]
        with (directory / "logs" / f"gateway-{relay}.log").open("a") as log:
            self.processes[relay] = subprocess.Popen(
                [*SUPERVISOR, self.binaries[relay], *command], stderr=log
            )

    def is_active(self, relay: str) -> bool:
        host, port = self.monitor_addresses[relay]
        try:
            with urlopen(f"http://{host}:{port}/metrics") as response:
                return b"\nflatwire_gateway_active 1\n" in response.read()
        except OSError:
            return False

    def list_active_hosts(self) -> list[str]:
        return list(filter(self.is_active, self.list_hosts()))

    def restart_gateways(self, relays: list[str]) -> None:
        """Do what `systemctl restart` does. Only two gateways of this release can hand over."""
        for relay in sorted(self.processes.keys() & relays):
            assert self.processes[relay].poll() is None, f"gateway at {relay} exited"
            [pair] = [homes for homes in GATEWAY_HOMES.values() if relay in homes]
            can_hand_over = all(self.binaries[host] == BINARY for host in pair)
            change = "handover" if can_hand_over else "takeover"
            self.cluster.record.append_event(
                "gateway_restart",
                relay=relay,
                change=change if self.is_active(relay) else None,
            )
            self.processes[relay].terminate()
            self.processes[relay].wait()
            self.start_gateway(relay)

    def send_trips(self) -> None:
        """Only the active gateway listens, so each trip goes to both."""
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
            while not self.stop.wait(SEND_INTERVAL_S):
                for address in self.listen_addresses:
                    sender.sendto(len(self.send_times).to_bytes(4), address)
                self.send_times.append(time.monotonic())

    def receive_trips(self) -> None:
        self.device.settimeout(1)
        while True:
            try:
                self.received_indices.append(int.from_bytes(self.device.recv(64)))
            except TimeoutError:
                if self.stop.is_set():
                    return

    def close(self) -> None:
        """Record the trips, stop the gateways and close their flow."""
        self.stop.set()
        for thread in self.threads:
            thread.join()
        self.cluster.record.append_event(
            "gateway_trips",
            start=self.start_time,
            send_times=self.send_times,
            received_indices=self.received_indices,
        )
        for process in self.processes.values():
            process.terminate()
            process.wait()
        self.cluster.run_flow_tool(next(iter(GATEWAY_HOMES)), "close", "")
