"""The fixture of this directory's cases: a grid of real relays and one planner, in throwaway namespaces.

Link N passes the bridge `lineN` in the namespace `carrier`. Its end E (1 or 2) is the interface `wanN` with the
address 10.(N+1).0.E, and is joined to the bridge port `portNxE`.
"""

import os
import re
import signal
import struct
import subprocess
import time

import case
from case import (
    read_file,
    wait_until,
    write_file,
)


def run_shell(command, host=None, check=True):
    """Runs `command` in the network namespace `host`."""
    return case.run_process(
        command, check, ["nsenter", f"--net=/run/netns/{host}"] if host else []
    ).stdout.strip()


def run_case(main):
    case.run_isolated(main, Mesh)


class Link:
    """`schedule` is (cell_bytes, period_us, cells_per_slot), or None for a planned one."""

    def __init__(
        self, a, b, schedule=(1400, 2000, 1), capacity_bps=1_000_000_000, latency_ms=10
    ):
        self.a, self.b, self.schedule, self.capacity_bps, self.latency_ms = (
            a,
            b,
            schedule,
            capacity_bps,
            latency_ms,
        )
        self.is_listed = True


class Mesh:
    def __init__(self, binary):
        self.binary, self.processes, self.realtime_cores = binary, {}, {}
        # Without it, a capture shows the cells of one send call as one datagram.
        self.is_segmenting = True

    def build_grid(self, links, planner, tables=None):
        """Creates hosts, lines, keys and configuration. Each relay is a site, with the endpoint NAME-app."""
        self.links, self.planner = links, planner
        self.relays = list(
            dict.fromkeys(name for link in links for name in (link.a, link.b))
        )
        for host in ["carrier", *self.relays]:
            run_shell(f"ip netns add {host}; ip -n {host} link set lo up")
        run_shell("echo 1 >/proc/sys/net/ipv6/conf/default/disable_ipv6", "carrier")
        for index in range(len(links)):
            run_shell(
                f"ip link add line{index} up type bridge mcast_snooping 0", "carrier"
            )
            self.create_interface(index, 1), self.create_interface(index, 2)
        os.mkdir("inventory")
        self.run_cli("key generate --authority authority.key")
        create_key = lambda relay, role: self.run_cli(
            f"key generate deployment/hosts/{relay}/keys/{role}.key"
        )
        tables = {
            "sites": "name,kind\n"
            + "".join(f"{name},substation\n" for name in self.relays).replace(
                f"{planner},substation", f"{planner},control_center"
            ),
            "relays": "name,site,public_key\n"
            + "".join(
                f"{name},{name},{create_key(name, 'relay')}\n" for name in self.relays
            ),
            "planners": f"name,relay,public_key\nplanner,{planner},{create_key(planner, 'planner')}\n",
            "endpoints": "name,home_relays\n"
            + "".join(f"{name}-app,{name}\n" for name in self.relays),
            "policy": "sources,destinations,classes,max_flows,max_message_bytes,max_burst_messages,max_messages_per_second\n*,*,*,,,,\n",
            **(tables or {}),
        }
        for name, text in tables.items():
            write_file(f"inventory/{name}.csv", text)
        for relay in self.relays:
            os.makedirs(f"{relay}/state")
        self.configure_version()
        return self

    def create_interface(self, index, end):
        relay = [self.links[index].a, self.links[index].b][end - 1]
        run_shell(
            f"ip link add wan{index} address 02:00:00:00:{index + 1:02x}:0{end} netns {relay} type veth peer port{index}x{end} netns carrier;"
            f"ip -n carrier link set port{index}x{end} master line{index} up;"
            f"ip -n {relay} address add 10.{index + 1}.0.{end}/30 dev wan{index}; ip -n {relay} link set wan{index} up"
            + (" gso_max_segs 1" if self.is_segmenting else "")
        )

    def configure_version(self):
        """Writes links.csv and schedule.csv from `self.links`, and signs the next version."""
        links = "a,b,latency_ms,min_latency_ms,capacity_bps,a_address,a_interface,a_mac,b_address,b_interface,b_mac\n"
        schedules = "a,b,cell_bytes,period_us,cells_per_slot\n"
        for index, link in enumerate(self.links):
            if link.is_listed:
                ends = "".join(
                    f",10.{index + 1}.0.{end},wan{index},02:00:00:00:{index + 1:02x}:0{end}"
                    for end in (1, 2)
                )
                links += (
                    f"{link.a},{link.b},{link.latency_ms},0,{link.capacity_bps}{ends}\n"
                )
                for sender, receiver in (
                    [(link.a, link.b), (link.b, link.a)] if link.schedule else []
                ):
                    schedules += (
                        f"{sender},{receiver},{','.join(map(str, link.schedule))}\n"
                    )
        (
            write_file("inventory/links.csv", links),
            write_file("inventory/schedule.csv", schedules),
        )
        output = self.run_cli(
            "configure inventory --authority-key authority.key --output-directory deployment"
        )
        for relay in self.relays:
            for role in ["relay", "planner"]:
                if os.path.exists(path := f"deployment/hosts/{relay}/{role}.toml"):
                    text = read_file(path).replace(
                        "/var/lib/flatwire", f"{os.getcwd()}/{relay}/state"
                    )
                    if (
                        role == "relay"
                        and relay in self.realtime_cores
                        and "\ncore =" not in text
                    ):
                        text = (
                            text.replace("[pacer]\n", "")
                            + f"\n[pacer]\ncore = {self.realtime_cores[relay][-1]}\n"
                        )
                    write_file(path, text.replace("/run/flatwire", f"/run/{relay}"))
        return output

    def publish_version(self, options=""):
        return self.run_cli(f"publish deployment/network.toml {options}", self.planner)

    def run_cli(self, arguments, relay=None, check=True):
        return run_shell(
            f"{self.binary} {arguments}"
            + (f" --relay /run/{relay}/api.sock" if relay else ""),
            check=check,
        )

    def spawn_process(self, name, host, command):
        with open(f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                ["nsenter", f"--net=/run/netns/{host}", *command.split()],
                stdout=log,
                stderr=log,
            )
        return self.processes[name]

    def stop_process(self, name, signal_number=signal.SIGTERM):
        self.processes[name].send_signal(signal_number)
        self.processes[name].wait()

    def start_relay(self, relay):
        """Only a relay with reserved cores gets real-time priority."""
        cores = self.realtime_cores.get(relay)
        prefix = (
            f"taskset -c {','.join(map(str, cores))}"
            if cores
            else "setpriv --bounding-set -sys_nice"
        )
        return self.spawn_process(
            relay,
            relay,
            f"{prefix} {self.binary} relay --config deployment/hosts/{relay}/relay.toml",
        )

    def start_planner(self):
        self.spawn_process(
            "planner",
            self.planner,
            f"{self.binary} planner --config deployment/hosts/{self.planner}/planner.toml",
        )

    def start_grid(self):
        for relay in self.relays:
            self.start_relay(relay)
        self.run_cli(
            f"planner init --config deployment/hosts/{self.planner}/planner.toml"
        )
        self.start_planner()
        assert wait_until(lambda: all(map(self.is_healthy, self.relays)), 30), (
            "the grid did not start"
        )
        return self

    def get_status(self, relay):
        return self.run_cli("status --timeout-s 2", relay, check=False)

    def is_healthy(self, relay):
        text = self.get_status(relay)
        link_count = sum(
            link.is_listed and relay in (link.a, link.b) for link in self.links
        )
        return (
            ": ready" in text
            and len(re.findall(r"InService|in.service", text)) >= link_count
        )

    def start_capture(self, name, index, end, direction="in", snapshot_bytes=64):
        """Captures into NAME.pcap what `end` of link `index` sends, or with direction="inout" both directions."""
        self.spawn_process(
            f"capture-{name}",
            "carrier",
            f"tcpdump -Z root -n -B 65536 -i port{index}x{end} -Q {direction} "
            f"-s {snapshot_bytes} --time-stamp-precision nano -w {name}.pcap",
        )
        assert wait_until(lambda: "listening" in read_file(f"capture-{name}.log")), (
            "tcpdump did not start"
        )

    def stop_captures(self):
        time.sleep(1.1)  # tcpdump reads its ring once a second.
        for name in [name for name in self.processes if name.startswith("capture-")]:
            self.stop_process(name, signal.SIGINT)
            assert "\n0 packets dropped by kernel" in read_file(f"{name}.log"), (
                f"{name} dropped packets"
            )
            del self.processes[name]
            os.remove(f"{name}.log")


def iter_packets(path):
    """Yields (time_ns, wire_bytes, frame) for each packet of a nanosecond pcap file."""
    with open(path, "rb") as file:
        data = file.read()
    offset = 24
    while offset + 16 <= len(data):
        seconds, nanoseconds, captured_bytes, wire_bytes = struct.unpack_from(
            "<IIII", data, offset
        )
        yield (
            seconds * 10**9 + nanoseconds,
            wire_bytes,
            data[offset + 16 : offset + 16 + captured_bytes],
        )
        offset += 16 + captured_bytes
