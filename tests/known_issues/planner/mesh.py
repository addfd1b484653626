"""The fixture of this directory's cases: relays and planners of any topology on loopback, in throwaway namespaces."""

import json
import os
import subprocess
import sys
import time

import case
from case import read_file, run_shell, write_file

LINK_DEFAULTS = {
    "latency_ms": 10,
    "schedule": (1400, 4000, 1),
    "group": "",
    "is_proxied": False,
    "delay_ms": 0,
}


def wait_until(condition, timeout_s=15, interval_s=0.05):
    return case.wait_until(condition, timeout_s, interval_s)


def run_case(main):
    case.run_isolated(main, Mesh)


class Mesh:
    """A node is a relay name, or `planner-` and the name of the planner's relay."""

    def __init__(self, binary):
        self.binary, self.processes, self.drop_rules = binary, {}, {}

    def build_deployment(
        self,
        links,
        planners,
        endpoints,
        circuits="",
        policy="*,*,*,,,,",
        **link_defaults,
    ):
        """`links` has "a-b" or ("a-b", options) items. `endpoints` maps a name to its home relays."""
        items = [(link, {}) if isinstance(link, str) else link for link in links]
        self.links = {
            name: {**LINK_DEFAULTS, **link_defaults, **options, "index": index}
            for index, (name, options) in enumerate(items, 1)
        }
        self.relays = sorted(
            {relay for name in self.links for relay in name.split("-")}
        )
        self.planners, self.endpoints = (
            [f"planner-{relay}" for relay in planners],
            endpoints,
        )
        os.mkdir("inventory")
        run_shell(f"{self.binary} key generate --authority authority.key")
        generate_key = lambda relay, role: run_shell(
            f"{self.binary} key generate deployment/hosts/{relay}/keys/{role}.key"
        )
        link_rows = "a,b,latency_ms,min_latency_ms,capacity_bps,shared_risk_group,a_address,a_interface,a_mac,b_address,b_interface,b_mac\n"
        schedule_rows = "a,b,cell_bytes,period_us,cells_per_slot\n"
        for name, link in self.links.items():
            (a, b), index = name.split("-"), link["index"]
            ends = "".join(
                f",127.1.{index}.{end},wan{index},02:00:00:00:{index:02x}:0{end}"
                for end in (1, 2)
            )
            link_rows += (
                f"{a},{b},{link['latency_ms']},0,100000000,{link['group']}{ends}\n"
            )
            for sender, receiver, schedule in [
                (a, b, link["schedule"]),
                (b, a, link.get("reverse_schedule", link["schedule"])),
            ]:
                schedule_rows += f"{sender},{receiver},{','.join(map(str, schedule))}\n"
        tables = {
            "links": link_rows,
            "schedule": schedule_rows,
            "sites": "name,kind\n"
            + "".join(
                f"{r},{'control_center' if r in planners else 'substation'}\n"
                for r in self.relays
            ),
            "relays": "name,site,public_key\n"
            + "".join(f"{r},{r},{generate_key(r, 'relay')}\n" for r in self.relays),
            "planners": "name,relay,public_key\n"
            + "".join(
                f"planner-{r},{r},{generate_key(r, 'planner')}\n" for r in planners
            ),
            "endpoints": "name,home_relays\n"
            + "".join(
                f"{name},{';'.join(homes)}\n" for name, homes in endpoints.items()
            ),
            "policy": f"sources,destinations,classes,max_flows,max_message_bytes,max_burst_messages,max_messages_per_second\n{policy}\n",
        }
        if circuits:
            tables["flows"] = (
                "name,source,destinations,class,deadline_ms,max_message_bytes,burst_messages,"
                f"peak_messages_per_second,protection,standing\n{circuits}\n"
            )
        for name, text in tables.items():
            write_file(f"inventory/{name}.csv", text)
        run_shell(
            f"{self.binary} configure inventory --authority-key authority.key --output-directory deployment"
        )
        # Loopback links have no interface of their own, and so no firewall and no static neighbors.
        run_shell(
            "rm -f deployment/hosts/*/neighbors.ip deployment/hosts/*/firewall.nft"
        )
        for node in self.relays + self.planners:
            relay, path = node.removeprefix("planner-"), self.get_config_file(node)
            os.makedirs(f"state/{relay}", exist_ok=True)
            text = (
                read_file(path)
                .replace("/var/lib/flatwire", f"{os.getcwd()}/state/{relay}")
                .replace("/run/flatwire", f"/run/{relay}")
            )
            for name, link in self.links.items():
                if link["is_proxied"] and node in (ends := name.split("-")):
                    end = ends.index(node)
                    text += (
                        f'\n[[link_overrides]]\nneighbor = "{ends[1 - end]}"\nlocal_address = "127.1.{link["index"]}.{end + 1}:7460"\n'
                        f'remote_address = "127.2.{link["index"]}.{2 - end}:7460"\n'
                    )
            write_file(path, text)
        return self

    def get_config_file(self, node):
        return f"deployment/hosts/{node.removeprefix('planner-')}/{'planner' if node in self.planners else 'relay'}.toml"

    def get_sockets(self, endpoint):
        return [f"/run/{relay}/api.sock" for relay in self.endpoints[endpoint]]

    def start_node(self, node):
        """Starts `node` without real-time priority, with its output in NODE.log."""
        role = "planner" if node in self.planners else "relay"
        command = [
            "setpriv",
            "--bounding-set",
            "-sys_nice",
            self.binary,
            role,
            "--config",
            self.get_config_file(node),
        ]
        with open(f"{node}.log", "a") as log:
            self.processes[node] = subprocess.Popen(
                command, stdout=log, stderr=log, env={**os.environ, "NO_COLOR": "1"}
            )

    def start_all(self):
        if indices := [
            str(link["index"]) for link in self.links.values() if link["is_proxied"]
        ]:
            script = os.path.join(
                os.path.dirname(os.path.abspath(__file__)), "delay_proxy.py"
            )
            self.proxy = subprocess.Popen(
                [sys.executable, "-B", script, *indices],
                stdin=subprocess.PIPE,
                bufsize=0,
            )
            for name, link in self.links.items():
                self.set_delay([name], link["delay_ms"])
        for planner in self.planners:
            run_shell(
                f"{self.binary} planner init --config {self.get_config_file(planner)}"
            )
        for node in self.relays + self.planners:
            self.start_node(node)
        assert wait_until(self.is_healthy, 30), "the mesh did not start"
        time.sleep(1)
        return self

    def run_cli(self, arguments, relays):
        """Returns the exit status and the output of a command at the sockets of `relays`."""
        options = [f"--relay=/run/{relay}/api.sock" for relay in relays]
        result = subprocess.run(
            [self.binary, *arguments.split(), *options],
            check=False,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        return result.returncode, result.stdout.strip()

    def is_healthy(self):
        return all(
            self.run_cli("status --timeout-s 2", [relay])[0] == 0
            for relay in self.relays
            if relay in self.processes
        )

    def list_flows(self, relay):
        exit_status, text = self.run_cli("flow list --json", [relay])
        assert exit_status == 0, text
        return json.loads(text)

    def set_loss(self, links, loss_percent, receiver=None):
        """Drops `loss_percent` of the cells on `links`: toward `receiver`, or in both directions."""
        for name in links:
            for end, relay in enumerate(name.split("-"), 1):
                if receiver in (None, relay):
                    self.drop_rules[f"127.1.{self.links[name]['index']}.{end}"] = (
                        loss_percent
                    )
        rules = "".join(
            f"ip daddr {address} {'' if percent == 100 else f'numgen random mod 100 < {percent}'} drop;"
            for address, percent in self.drop_rules.items()
            if percent
        )
        subprocess.run(
            [
                "nft",
                (
                    "add table ip fault; delete table ip fault; table ip fault { chain input { "
                    f"type filter hook input priority 0; {rules} }}; }}"
                ),
            ],
            check=True,
        )

    def set_delay(self, links, delay_ms):
        """Sets the one-way delay of `links`, which must have the option `is_proxied`."""
        self.proxy.stdin.write(
            "".join(
                f"{self.links[name]['index']} {delay_ms}\n" for name in links
            ).encode()
        )

    def connect_client(self, endpoint, **options):
        import flatwire

        return flatwire.Client(endpoint, self.get_sockets(endpoint), **options)
