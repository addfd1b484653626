"""The fixture of this directory's cases: a deployment by docs/deployment.md with any topology, in throwaway namespaces."""

import csv
import io
import json
import os
import subprocess

import case
from case import (
    read_file,
    run_shell,
    wait_until,
    write_file,
)

POLICY_HEADER = "sources,destinations,classes,max_flows,max_message_bytes,max_burst_messages,max_messages_per_second\n"
FLOW_HEADER = "name,source,destinations,class,deadline_ms,max_message_bytes,burst_messages,peak_messages_per_second"
# A relay's site is its name up to the last dash. The site "center" is a control center.
TRIANGLE = {
    "links": [("center-1", "north-1"), ("center-1", "east-1"), ("north-1", "east-1")],
    "endpoints": {"scada": ["center-1"], "breaker": ["north-1"], "meter": ["east-1"]},
    "planners": ["center-1"],
}
# Both endpoints are dual-homed.


def run_case(main):
    case.run_isolated(main, Deployment)


def write_rows(path, rows):
    buffer = io.StringIO()
    writer = csv.DictWriter(buffer, list(rows[0]), lineterminator="\n")
    writer.writeheader()
    writer.writerows(rows)
    write_file(path, buffer.getvalue())


def read_rows(path):
    return list(csv.DictReader(io.StringIO(read_file(path))))


class Deployment:
    def __init__(self, executable):
        self.executable, self.processes = executable, {}

    def run_cli(self, *arguments, relay=None, check=True):
        """Returns the completed process. `relay` selects the API socket."""
        command = [
            self.executable,
            *map(str, arguments),
            *(["--relay", self.get_socket(relay)] if relay else []),
        ]
        result = subprocess.run(
            command, check=False, capture_output=True, text=True, timeout=300
        )
        if check and result.returncode:
            raise RuntimeError(
                f"{command}: exit status {result.returncode}: {result.stdout}{result.stderr}"
            )
        return result

    def write_inventory(
        self,
        links,
        endpoints,
        planners,
        schedule=(1400, 4000, 1),
        stubs=(),
        latency_ms=20,
    ):
        self.links, self.endpoints, self.planners = links, endpoints, planners
        self.relays = sorted({relay for link in links for relay in link})
        get_site = lambda relay: relay.rsplit("-", 1)[0]
        create_key = lambda relay, role: self.run_cli(
            "key", "generate", f"deployment/hosts/{relay}/keys/{role}.key"
        ).stdout.strip()
        self.run_cli("key", "generate", "--authority", "authority.key")
        write_rows(
            "inventory/sites.csv",
            [
                {
                    "name": site,
                    "kind": "control_center" if site == "center" else "substation",
                }
                for site in sorted(set(map(get_site, self.relays)))
            ],
        )
        write_rows(
            "inventory/relays.csv",
            [
                {
                    "name": relay,
                    "site": get_site(relay),
                    "public_key": create_key(relay, "relay"),
                    "transit": relay not in stubs,
                }
                for relay in self.relays
            ],
        )
        write_rows(
            "inventory/planners.csv",
            [
                {
                    "name": f"planner-{index}",
                    "relay": relay,
                    "public_key": create_key(relay, "planner"),
                }
                for index, relay in enumerate(planners)
            ],
        )
        write_rows(
            "inventory/endpoints.csv",
            [
                {"name": name, "home_relays": ";".join(homes)}
                for name, homes in endpoints.items()
            ],
        )
        write_rows(
            "inventory/links.csv",
            [
                {
                    "a": a,
                    "b": b,
                    "latency_ms": latency_ms,
                    "min_latency_ms": 0,
                    "capacity_bps": 100_000_000,
                    "shared_risk_group": "",
                    "a_address": f"10.{index}.0.1",
                    "a_interface": f"wan{index}",
                    "a_mac": f"02:00:00:00:{index:02x}:01",
                    "b_address": f"10.{index}.0.2",
                    "b_interface": f"wan{index}",
                    "b_mac": f"02:00:00:00:{index:02x}:02",
                }
                for index, (a, b) in enumerate(links)
            ],
        )
        if schedule:
            write_rows(
                "inventory/schedule.csv",
                [
                    dict(
                        zip(
                            ["a", "b", "cell_bytes", "period_us", "cells_per_slot"],
                            [*ends, *schedule],
                        )
                    )
                    for link in links
                    for ends in [link, link[::-1]]
                ],
            )
        write_file("inventory/policy.csv", POLICY_HEADER + "*,*,*,,,,\n")
        return self

    def run_configure(self, *options, check=True):
        result = self.run_cli(
            "configure",
            "inventory",
            "--authority-key",
            "authority.key",
            "--output-directory",
            "deployment",
            *options,
            check=check,
        )
        for index, relay in enumerate(self.relays):
            for role in ["relay", "planner"]:
                if os.path.exists(path := f"deployment/hosts/{relay}/{role}.toml"):
                    text = read_file(path).replace(
                        "/var/lib/flatwire", f"{os.getcwd()}/state{index}"
                    )
                    write_file(path, text.replace("/run/flatwire", f"/run/host{index}"))
        return result

    def get_socket(self, relay):
        return f"/run/host{self.relays.index(relay)}/api.sock"

    def get_host(self, relay):
        return f"host{self.relays.index(relay)}"

    def start_cluster(self):
        """Creates a network namespace for each relay and a bridge for each link, and starts every node."""
        self.run_configure()
        commands = [
            f"ip netns add {host}; ip -n {host} link set lo up"
            for host in ["carrier", *map(self.get_host, self.relays)]
        ]
        for index, link in enumerate(self.links):
            commands.append(f"ip -n carrier link add line{index} up type bridge")
            for end, host in enumerate(map(self.get_host, link), 1):
                commands.append(
                    f"ip link add wan{index} address 02:00:00:00:{index:02x}:0{end} netns {host} type veth peer port{index}e{end} netns carrier;"
                    f"ip -n carrier link set port{index}e{end} master line{index} up;"
                    f"ip -n {host} address add 10.{index}.0.{end}/30 dev wan{index}; ip -n {host} link set wan{index} up"
                )
        run_shell(";".join(commands))
        for relay in self.relays:
            self.start_relay(relay)
        for relay in self.planners:
            self.run_cli(
                "planner", "init", "--config", f"deployment/hosts/{relay}/planner.toml"
            )
            self.start_planner(relay)
        assert wait_until(lambda: all(map(self.is_healthy, self.relays)), 30), (
            "the cluster did not start within 30 s"
        )
        return self

    def start_process(self, name, command):
        with open(f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)
        return self.processes[name]

    def start_daemon(self, name, relay, role):
        """Starts `flatwired ROLE` without real-time priority."""
        return self.start_process(
            name,
            [
                "ip",
                "netns",
                "exec",
                self.get_host(relay),
                "setpriv",
                "--bounding-set",
                "-sys_nice",
                self.executable + "d",
                role,
                "--config",
                f"deployment/hosts/{relay}/{role}.toml",
            ],
        )

    def start_relay(self, relay):
        return self.start_daemon(relay, relay, "relay")

    def start_planner(self, relay):
        return self.start_daemon(f"{relay}-planner", relay, "planner")

    def get_status(self, relay):
        return json.loads(
            self.run_cli(
                "status", "--json", "--timeout-s", 5, relay=relay, check=False
            ).stdout
            or "null"
        )

    def is_healthy(self, relay):
        status = self.get_status(relay)
        return (
            bool(status)
            and status["is_ready"]
            and all(
                link["state"].lower().replace("_", "") == "inservice"
                for link in status["relay"]["links"]
            )
        )
