"""Controls the processes of one `flatwire lab up` cluster and of its endpoints.

A node is a relay name, an endpoint name, a key of `EXTRA_SENDERS` or of `Cluster.commands`, or `planner-` and a site name.
"""

import itertools
import json
import os
import select
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from grid import EXTRA_SENDERS, GRPC_SENDER, write_scenario
from record import Record

BINARY = os.environ.get("FLATWIRE", "target/release/flatwire")
# The directory with the Python client of the previous release, for the upgrade plans.
OLD_CLIENT = os.environ.get("FLATWIRE_OLD_CLIENT", "")
SUPERVISOR = ["setpriv", "--pdeathsig", "KILL"]
EXIT_TIMEOUT_S = 30
RECOVERY_TIMEOUT_S = 40


def wait_until_empty(list_unmet_conditions: Callable[[], list[str]]) -> None:
    deadline = time.monotonic() + RECOVERY_TIMEOUT_S
    while conditions := list_unmet_conditions():
        if time.monotonic() > deadline:
            raise TimeoutError(f"unmet after {RECOVERY_TIMEOUT_S} s: {conditions}")
        time.sleep(0.2)


def wait_for_exit(pidfd: int, timeout_s: float) -> bool:
    return bool(select.select([pidfd], [], [], timeout_s)[0])


def replace_directory(source: Path, target: Path) -> None:
    if target.exists():
        shutil.rmtree(target)
    sockets = [path.name for path in source.iterdir() if path.is_socket()]
    shutil.copytree(source, target, ignore=shutil.ignore_patterns(*sockets))


def run_command(*command: str | Path) -> str:
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 0, (
        f"{command} exited with {result.returncode}: {result.stdout[-500:]}{result.stderr}"
    )
    return result.stdout


class Cluster:
    def __init__(
        self,
        directory: Path,
        planner_count: int,
        seed: int,
        initial_binary: str,
        has_gateways: bool = False,
        cluster_version: int | None = None,
    ) -> None:
        """Without `cluster_version`, the network has the latest one of `initial_binary`."""
        self.directory, self.seed = directory, seed
        self.initial_binary = initial_binary
        self.record = Record(directory)
        write_scenario(directory / "scenario", planner_count, has_gateways)
        options = [
            "--network=netns",
            "--capture=6",
            "--share-cores",
            f"--schedule={directory}/scenario/schedule.csv",
            "--max-relay-cell-rate=4000",
        ]
        if cluster_version:
            options += [
                f"--cluster-version={cluster_version}",
                f"--node-executable={initial_binary}",
            ]
        with (directory / "lab.log").open("w") as log:
            self.lab = subprocess.Popen(
                [
                    *SUPERVISOR,
                    BINARY if cluster_version else initial_binary,
                    "lab",
                    "up",
                    f"{directory}/scenario",
                    f"--output-directory={directory}",
                    *options,
                ],
                stdout=log,
                stderr=log,
            )
        while "is ready" not in (output := (directory / "lab.log").read_text()):
            if self.lab.poll() is not None:
                raise RuntimeError(
                    f"lab up exited with {self.lab.returncode}: {output}"
                )
            time.sleep(0.1)
        self.summary = json.loads((directory / "cluster.json").read_text())
        self.relays: list[str] = list(self.summary["relays"])
        planners = {
            f"planner-{name}": node for name, node in self.summary["planners"].items()
        }
        self.planners = list(planners)
        self.nodes = self.summary["relays"] | planners
        # The executable of each node's next start.
        self.binaries = dict.fromkeys(self.nodes, initial_binary)
        # Additional environment variables of each node's next start.
        self.environments: dict[str, dict[str, str]] = {}
        self.pids = {name: node["pid"] for name, node in self.nodes.items()}
        self.pidfds = {name: os.pidfd_open(pid) for name, pid in self.pids.items()}
        self.namespaces = {
            name: os.open(f"/proc/{node['pid']}/ns/net", os.O_RDONLY)
            for name, node in self.nodes.items()
        }
        # The command of each proxy and gateway.
        self.commands: dict[str, list[str]] = {}
        self.sessions: dict[str, int] = {}
        self.session_indices = itertools.count()

    def get_namespace_prefix(self, node: str) -> list[str]:
        path = f"/proc/{os.getpid()}/fd/{self.namespaces[node]}"
        if os.path.samefile(path, "/proc/self/ns/net"):
            raise RuntimeError(f"node {node} has no network namespace of its own")
        return ["nsenter", f"--net={path}"]

    def get_python_command(self) -> list[str]:
        """Return the interpreter, with the client of the release on which the home relays start."""
        is_old = self.binaries["a1"] != BINARY
        return [*(["env", f"PYTHONPATH={OLD_CLIENT}"] * is_old), sys.executable, "-B"]

    def run_flow_tool(self, endpoint: str, *arguments: str) -> Any:
        """Run a command of flow_tool.py as `endpoint`, and return its result."""
        output = run_command(
            *self.get_python_command(),
            Path(__file__).with_name("flow_tool.py"),
            endpoint,
            json.dumps(self.summary["endpoints"][endpoint]),
            *arguments,
        )
        return json.loads(output)

    def list_running_clients(self) -> list[str]:
        return [name for name in self.pidfds if name not in self.nodes]

    def record_action(self, action: str, node: str, **fields: Any) -> None:
        self.record.append_event(
            "action",
            action=action,
            node=node,
            session=self.sessions.get(node),
            **fields,
        )

    def start_node(self, node: str, *standby_sockets: str) -> None:
        if node in self.nodes:
            role = "relay" if node in self.relays else "planner"
            command = [
                *self.get_namespace_prefix(node),
                self.binaries[node],
                role,
                "--config",
                self.nodes[node]["config_file"],
            ]
        elif node in self.commands:
            command = self.commands[node]
        else:
            self.sessions[node] = next(self.session_indices)
            scripts = dict.fromkeys(EXTRA_SENDERS, "extra_load.py")
            scripts[GRPC_SENDER] = "grpc_sender.py"
            script = Path(__file__).with_name(scripts.get(node, "endpoint.py"))
            command = [
                *self.get_python_command(),
                script,
                self.directory,
                node,
                str(self.sessions[node]),
                str(self.seed),
                *standby_sockets,
            ]
        self.record_action("start", node)
        with (self.directory / "logs" / f"started-{node}.log").open("a") as log:
            process = subprocess.Popen(
                [*SUPERVISOR, *command],
                stdout=log,
                stderr=log,
                env=os.environ | self.environments.get(node, {}),
            )
        self.pids[node] = process.pid
        self.pidfds[node] = os.pidfd_open(process.pid)

    def signal_node(self, node: str, signal_number: int) -> None:
        if wait_for_exit(self.pidfds[node], 0):
            self.record.append_event("failure", reason=f"node {node} exited by itself")
        else:
            signal.pidfd_send_signal(self.pidfds[node], signal_number)

    def kill_node(self, node: str, signal_number: int = signal.SIGKILL) -> None:
        start = time.monotonic()
        self.signal_node(node, signal_number)
        if not wait_for_exit(self.pidfds[node], EXIT_TIMEOUT_S):
            raise TimeoutError(
                f"node {node} still runs {EXIT_TIMEOUT_S} s after signal {signal_number}"
            )
        os.close(self.pidfds.pop(node))
        self.record_action(
            "kill" if signal_number == signal.SIGKILL else "terminate",
            node,
            start=start,
        )

    def pause_node(self, node: str) -> None:
        self.record_action("pause", node)
        self.signal_node(node, signal.SIGSTOP)

    def resume_node(self, node: str) -> None:
        self.signal_node(node, signal.SIGCONT)
        self.record_action("resume", node)

    def isolate_node(self, node: str, match: str = "", protocol: str = "udp") -> None:
        """Drop the packets that the relay of `node` receives and that satisfy the nft expression `match`."""
        rules = f"table ip fault {{ chain input {{ type filter hook input priority 0; meta l4proto {protocol} {match} drop; }}; }}"
        subprocess.run([*self.get_namespace_prefix(node), "nft", rules], check=True)
        self.record_action(f"isolate {match}".strip(), node)

    def reconnect_node(self, node: str) -> None:
        self.record_action("reconnect", node)
        subprocess.run(
            [
                *self.get_namespace_prefix(node),
                "nft",
                "add table ip fault; delete table ip fault",
            ],
            check=True,
        )

    def get_addresses(self, node: str) -> list[str]:
        output = subprocess.check_output(
            [*self.get_namespace_prefix(node), "ip", "-j", "-4", "address"]
        )
        return [
            item["addr_info"][0]["local"]
            for item in json.loads(output)
            if item["ifname"] != "lo"
        ]

    def remove_rate_limits(self) -> None:
        """Let every link carry more than the capacity with which the lab created it."""
        for relay in self.relays:
            prefix = self.get_namespace_prefix(relay)
            for qdisc in json.loads(run_command(*prefix, "tc", "-j", "qdisc")):
                if qdisc.get("root") and qdisc["kind"] != "noqueue":
                    run_command(
                        *prefix, "tc", "qdisc", "del", "dev", qdisc["dev"], "root"
                    )

    def partition_relays(self, side: list[str]) -> None:
        """Drop every cell between the relays in `side` and the others, in both directions."""
        addresses = ",".join(
            address for relay in side for address in self.get_addresses(relay)
        )
        for relay in self.relays:
            self.isolate_node(
                relay, f"ip saddr {'!=' if relay in side else '=='} {{ {addresses} }}"
            )

    def cut_link(self, sender: str, receiver: str, match: str = "") -> None:
        self.isolate_node(
            receiver, f"ip saddr {{ {','.join(self.get_addresses(sender))} }} {match}"
        )

    def heal_partition(self) -> None:
        for relay in self.relays:
            self.reconnect_node(relay)

    def get_state_directory(self, node: str) -> Path:
        return Path(self.nodes[node]["config_file"]).with_name("state")

    def save_disk(self, node: str) -> None:
        """Copy the state directory of `node`, which must not be running."""
        replace_directory(
            self.get_state_directory(node), self.directory / "disks" / node
        )

    def revert_disk(self, node: str) -> None:
        replace_directory(
            self.directory / "disks" / node, self.get_state_directory(node)
        )
        self.record_action("revert", node)

    def wipe_disk(self, node: str) -> None:
        shutil.rmtree(self.get_state_directory(node))
        self.get_state_directory(node).mkdir()
        self.record_action("wipe", node)

    def query_relay(self, relay: str, *arguments: str) -> Any:
        """Return the JSON output of a CLI command at `relay`, or None if it printed none."""
        command = [
            self.binaries[relay],
            *arguments,
            "--json",
            "--timeout-s=2",
            "--relay",
            self.nodes[relay]["socket"],
        ]
        output = subprocess.run(command, capture_output=True, check=False).stdout
        return json.loads(output) if output else None

    def stop_cluster(self) -> None:
        for node in list(self.pidfds):
            self.kill_node(node)
        for planner in self.planners:
            self.save_disk(planner)
        self.lab.terminate()
        self.lab.wait()
