"""Two relays and a planner that `flatwire configure` sets up, as an operator would."""

import subprocess
from pathlib import Path

from testbed import FLATWIRE, PORTS, Cluster, wait_until

HOSTS = ["west", "east"]


def run_flatwire(*arguments: object) -> str:
    """Run a command that must succeed, and return its output."""
    return subprocess.check_output([FLATWIRE, *map(str, arguments)], text=True).strip()


class InventoryCluster(Cluster):
    """Each relay is the home of the endpoint of its name. `flow_rows` are the flows.csv."""

    def __init__(
        self, directory: Path, flow_rows: list[str], latency_ms: int = 100
    ) -> None:
        self.directory, self.processes, self.latency_ms = directory, [], latency_ms
        run_flatwire("key", "generate", "--authority", directory / "authority.key")
        self.write_inventory(directory / "inventory", flow_rows)
        self.configure_network()
        for config_file in directory.glob("hosts/*/*.toml"):
            text = config_file.read_text()
            for system_directory in ["/var/lib/flatwire", "/run/flatwire"]:
                text = text.replace(system_directory, str(config_file.parent))
            config_file.write_text(text)
        sockets = {host: [f"{directory}/hosts/{host}/api.sock"] for host in HOSTS}
        self.summary = {"endpoints": sockets}

    def configure_network(self) -> None:
        """Sign the next network version."""
        options = [
            f"--authority-key={self.directory}/authority.key",
            f"--output-directory={self.directory}",
        ]
        run_flatwire("configure", self.directory / "inventory", *options)

    def publish_flows(self, flow_rows: list[str]) -> None:
        """Replace the flows.csv of the running network."""
        (self.directory / "inventory/flows.csv").write_text("\n".join(flow_rows) + "\n")
        self.publish_inventory()

    def publish_inventory(self) -> None:
        """Make the present tables the next version of the running network."""
        self.configure_network()
        [relay] = self.summary["endpoints"]["west"]
        run_flatwire("publish", self.directory / "network.toml", "--relay", relay)

    def write_inventory(self, inventory: Path, flow_rows: list[str]) -> None:
        """Write the tables, and each node's key."""

        def generate_key(host: str, role: str) -> str:
            return run_flatwire(
                "key", "generate", self.directory / f"hosts/{host}/keys/{role}.key"
            )

        tables = {
            "sites": ["name,kind", "center,control_center"],
            "relays": ["name,site,public_key"]
            + [f"{host},center,{generate_key(host, 'relay')}" for host in HOSTS],
            "planners": [
                "name,relay,public_key",
                f"planner,west,{generate_key('west', 'planner')}",
            ],
            "links": [
                "a,b,latency_ms,min_latency_ms,capacity_bps,a_address,b_address",
                f"west,east,{self.latency_ms},0,100000000,127.0.0.1:{next(PORTS)},127.0.0.2:{next(PORTS)}",
            ],
            "endpoints": ["name,home_relays"] + [f"{host},{host}" for host in HOSTS],
            "policy": [
                "sources,destinations,classes,max_flows,max_message_bytes,max_burst_messages,max_messages_per_second",
                "*,*,*,,,,",
            ],
            "flows": flow_rows,
        }
        inventory.mkdir()
        for name, rows in tables.items():
            (inventory / f"{name}.csv").write_text("\n".join(rows) + "\n")

    def start_nodes(self) -> None:
        """Start the processes, and wait until both relays are ready."""
        run_flatwire(
            "planner", "init", "--config", self.directory / "hosts/west/planner.toml"
        )
        for host, role in [("west", "relay"), ("east", "relay"), ("west", "planner")]:
            config_file = self.directory / f"hosts/{host}/{role}.toml"
            self.processes.append(
                subprocess.Popen([FLATWIRE, role, "--config", config_file])
            )
        commands = [
            [FLATWIRE, "status", "--relay", path]
            for [path] in self.summary["endpoints"].values()
        ]
        wait_until(
            lambda: (
                not any(
                    subprocess.run(command, capture_output=True, check=False).returncode
                    for command in commands
                )
            ),
            60,
        )
