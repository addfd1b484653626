"""The fixture of this directory's cases: a deployment that `flatwire configure` generates, on loopback in throwaway namespaces."""

import collections
import json
import os
import queue
import signal
import subprocess
import threading
import time

import case
import flatwire
from case import (
    read_file,
    run_process,
    wait_until,
    write_file,
)

POLICY_COLUMNS = "sources,destinations,classes,max_flows,max_message_bytes,max_burst_messages,max_messages_per_second"
FLOW_COLUMNS = "name,source,destinations,class,deadline_ms,max_message_bytes,burst_messages,peak_messages_per_second,protection,standing"


def run_case(main):
    case.run_isolated(main, str)


def create_spec(destinations, **overrides):
    """Return the keyword arguments of `Client.open_flow`."""
    return {
        "destinations": destinations,
        "flow_class": "trip",
        "deadline_ms": 500,
        "max_message_bytes": 100,
        "burst_messages": 4,
        "peak_messages_per_second": 50,
        "protection": "full",
        **overrides,
    }


class Deployment:
    """The inventory is in the attributes; `configure` writes it. `hosts/NAME` is the disk of a host."""

    def __init__(
        self, binary, links, planner_hosts, endpoints, schedule=(1400, 5000, 1)
    ):
        self.binary, self.processes, self.default_schedule = binary, {}, schedule
        self.relays, self.links, self.planners, self.circuits = {}, {}, {}, {}
        self.endpoints, self.policy, self.authority_key = (
            dict(endpoints),
            ["*,*,*,,,,"],
            "authority.key",
        )
        self.link_count, self.users = 0, None
        os.mkdir("inventory")
        self.authority_public_key = self.run_cli(
            "key generate --authority authority.key"
        ).stdout.strip()
        for link in links.split():
            self.add_link(link)
        for host in planner_hosts:
            self.add_planner(f"planner-{host}", host)

    def generate_key(self, host, name):
        return self.run_cli(f"key generate hosts/{host}/keys/{name}.key").stdout.strip()

    def add_link(self, link, **overrides):
        for relay in link.split("-"):
            if relay not in self.relays:
                self.relays[relay] = {
                    "key": self.generate_key(relay, f"relay-{self.link_count}"),
                    "state": "",
                    "transit": "true",
                }
        self.link_count += 1
        self.links[link] = {
            "index": self.link_count,
            "latency_ms": 20,
            "state": "",
            "group": "",
            "schedule": self.default_schedule,
            **overrides,
        }

    def add_planner(self, name, host):
        self.planners[name] = {
            "host": host,
            "key": self.generate_key(host, f"{name}-{time.monotonic_ns()}"),
        }

    def configure(self, options="", check=True):
        links, schedules, flows = [], [], []
        for name, link in self.links.items():
            a, b = name.split("-")
            links.append(
                f"{a},{b},{link['latency_ms']},0,100000000,{link['group']},{link['state']},"
                f"127.1.{link['index']}.1,127.1.{link['index']}.2"
            )
            if link["schedule"]:
                schedules += [
                    f"{x},{y},{','.join(map(str, link['schedule']))}"
                    for x, y in [(a, b), (b, a)]
                ]
        for (source, name), spec in self.circuits.items():
            flows.append(
                f"{name},{source},{';'.join(spec['destinations'])},{spec['flow_class']},{spec['deadline_ms']},"
                f"{spec['max_message_bytes']},{spec['burst_messages']},{spec['peak_messages_per_second']},{spec['protection']},true"
            )
        tables = {
            "sites": ["name,kind", "site,control_center"],
            "relays": [
                "name,site,public_key,state,transit",
                *(
                    f"{n},site,{r['key']},{r['state']},{r['transit']}"
                    for n, r in self.relays.items()
                ),
            ],
            "planners": [
                "name,relay,public_key",
                *(f"{n},{p['host']},{p['key']}" for n, p in self.planners.items()),
            ],
            "links": [
                "a,b,latency_ms,min_latency_ms,capacity_bps,shared_risk_group,state,a_address,b_address",
                *links,
            ],
            "schedule": ["a,b,cell_bytes,period_us,cells_per_slot", *schedules],
            "endpoints": [
                "name,home_relays",
                *(f"{n},{';'.join(homes)}" for n, homes in self.endpoints.items()),
            ],
            "policy": [POLICY_COLUMNS, *self.policy],
        }
        if flows or os.path.exists("inventory/flows.csv"):
            tables["flows"] = [FLOW_COLUMNS, *flows]
        if self.users is not None:
            tables["users"] = [
                "name,endpoints,role,certificate_file,relays",
                *self.users,
            ]
        for name, rows in tables.items():
            write_file(f"inventory/{name}.csv", "\n".join(rows) + "\n")
        return self.run_cli(
            f"configure inventory --authority-key {self.authority_key} --output-directory deployment {options}",
            check=check,
        )

    def install_host_files(self, host):
        """Copy the output of `configure` to the host, as at its installation."""
        for name in ["relay.toml", "planner.toml", "network.toml"]:
            if os.path.exists(path := f"deployment/hosts/{host}/{name}"):
                text = read_file(path).replace(
                    "/var/lib/flatwire", f"{os.getcwd()}/hosts/{host}/state"
                )
                write_file(
                    f"hosts/{host}/{name}",
                    text.replace("/run/flatwire", f"/run/{host}"),
                )
        os.makedirs(f"hosts/{host}/state", exist_ok=True)
        os.makedirs(f"/run/{host}", exist_ok=True)

    def run_cli(self, arguments, relay=None, check=True):
        return run_process(
            f"{self.binary} {arguments}"
            + (f" --relay /run/{relay}/api.sock" if relay else ""),
            check,
        )

    def publish(self, relay, options="", check=True, configure_options=""):
        """Sign the next version and publish it through `relay`. The output includes that of `configure`."""
        configure_output = self.configure(configure_options).stdout
        result = self.run_cli(
            f"publish deployment/network.toml --wait-s 10 {options}", relay, check
        )
        result.stdout = configure_output + result.stdout
        return result

    def run_planner_command(self, host, arguments, check=True):
        return self.run_cli(
            f"planner {arguments} --config hosts/{host}/planner.toml", check=check
        )

    def start_process(self, name, arguments):
        """Start a daemon without real-time priority, with its output in NAME.log."""
        daemon = self.binary + "d" if os.path.exists(self.binary + "d") else self.binary
        with open(f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                f"setpriv --bounding-set -sys_nice {daemon} {arguments}".split(),
                stdout=log,
                stderr=log,
                env={**os.environ, "NO_COLOR": "1"},
            )

    def start_relay(self, name):
        self.start_process(name, f"relay --config hosts/{name}/relay.toml")

    def start_planner(self, name, options=""):
        self.start_process(
            name,
            f"planner --config hosts/{self.planners[name]['host']}/planner.toml {options}",
        )

    def stop_process(self, name, signal_number=signal.SIGKILL):
        self.processes[name].send_signal(signal_number)
        self.processes.pop(name).wait()

    def start(self):
        self.configure()
        for relay in self.relays:
            self.install_host_files(relay)
            self.start_relay(relay)
        for name, planner in self.planners.items():
            self.run_planner_command(planner["host"], "init")
            self.start_planner(name)
        assert self.wait_until_ready(), "the deployment did not start"
        time.sleep(1)
        return self

    def is_ready(self, relay):
        return self.run_cli("status --timeout-s 2", relay, check=False).returncode == 0

    def wait_until_ready(self, timeout_s=30):
        return wait_until(
            lambda: all(
                self.is_ready(relay) for relay in self.relays if relay in self.processes
            ),
            timeout_s,
        )

    def find_leader(self):
        """Return the running planner that leads in the highest term, or None."""
        statuses = [
            (
                json.loads(
                    read_file(f"hosts/{planner['host']}/state/planner/status.json")
                ),
                name,
            )
            for name, planner in self.planners.items()
            if name in self.processes
        ]
        return max(
            (
                (status["term"], name)
                for status, name in statuses
                if status["is_leader"]
            ),
            default=(0, None),
        )[1]

    def restore_backup(self, host, backup_file):
        """Follow docs/planner.md: stop all planners, delete each ledger, restore on one, start all."""
        for name, planner in self.planners.items():
            if name in self.processes:
                self.stop_process(name)
            run_process(f"rm -f hosts/{planner['host']}/state/planner/ledger.redb")
        output = self.run_planner_command(host, f"restore {backup_file}").stdout
        for name in self.planners:
            self.start_planner(name)
        time.sleep(1)
        assert self.wait_until_ready(), "admission did not resume after the restore"
        return output

    def cut_links(self, links):
        """Drop all datagrams of `links`, and of no other link."""
        rules = "".join(
            f"ip daddr 127.1.{self.links[link]['index']}.0/24 drop;" for link in links
        )
        run_process(
            "nft 'flush ruleset; table ip faults { chain input { type filter hook input priority 0; "
            + rules
            + " }; }'"
        )

    def list_flows(self, relay):
        output = self.run_cli("flow list --json", relay).stdout.strip()
        return (
            json.loads(output)
            if output.startswith("[")
            else [json.loads(line) for line in output.splitlines()]
        )

    def connect_client(self, endpoint, homes=None, **options):
        return flatwire.Client(
            endpoint,
            [f"/run/{home}/api.sock" for home in homes or self.endpoints[endpoint]],
            **options,
        )


class Receiver:
    """Records the payloads that an endpoint receives, for each (source, flow)."""

    def __init__(self, deployment, endpoint, homes=None):
        self.client, self.payloads = (
            deployment.connect_client(endpoint, homes, receive=True),
            collections.defaultdict(list),
        )
        self.is_running, self.error = True, None
        self.thread = threading.Thread(target=self.receive_messages, daemon=True)
        self.thread.start()

    def receive_messages(self):
        while self.is_running:
            try:
                message = self.client.receive(0.2)
                self.payloads[message.source, message.flow].append(message.payload)
            except TimeoutError:
                pass
            except flatwire.FlatwireError as error:
                self.error = error
                return

    def stop(self):
        self.is_running = False
        self.thread.join()
        self.client.close()


class Sender:
    """Sends numbered messages on `flow`. `results` holds (send time, payload, result) of each."""

    def __init__(self, flow, interval_s=0.05, message_bytes=0):
        self.flow, self.interval_s, self.message_bytes = flow, interval_s, message_bytes
        self.results, self.pending, self.is_running = [], queue.Queue(), True
        self.threads = [
            threading.Thread(target=target, daemon=True)
            for target in [self.send_messages, self.collect_results]
        ]
        for thread in self.threads:
            thread.start()

    def send_messages(self):
        while self.is_running:
            payload = str(time.monotonic_ns()).encode().ljust(self.message_bytes)
            try:
                self.pending.put((time.monotonic(), payload, self.flow.send(payload)))
            except flatwire.FlatwireError as error:
                self.pending.put((time.monotonic(), payload, f"rejected: {error}"))
            time.sleep(self.interval_s)
        self.pending.put(None)

    def collect_results(self):
        while item := self.pending.get():
            send_time, payload, result = item
            try:
                result = (
                    result
                    if isinstance(result, str)
                    else ",".join(result.wait_for_outcomes())
                )
            except flatwire.FlatwireError as error:
                result = f"rejected: {error}"
            self.results.append((send_time, payload, result))

    def count_results(self, start_time=0):
        return dict(
            collections.Counter(
                result
                for send_time, _, result in self.results
                if send_time >= start_time
            )
        )

    def stop(self):
        self.is_running = False
        for thread in self.threads:
            thread.join()
        return self.count_results()
