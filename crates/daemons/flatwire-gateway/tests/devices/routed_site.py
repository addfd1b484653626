"""A site whose gateway and device each have a network namespace, so that only the overlay joins two sites."""

import concurrent.futures
import contextlib
import ctypes
import os
import socket
import subprocess
from typing import Any

from testbed import PORTS, Cluster, Gateway, format_table, run_ip, wait_until


class Host:
    """A network namespace, and the processes that run in it until `stack` closes."""

    def __init__(self, stack: contextlib.ExitStack) -> None:
        self.stack, self.prefix = stack, ["unshare", "--net"]
        self.pid = self.start_process("sleep", "infinity").pid
        self.namespace = f"/proc/{self.pid}/ns/net"
        wait_until(lambda: not os.path.samefile(self.namespace, "/proc/self/ns/net"))
        self.prefix = ["nsenter", f"--net={self.namespace}"]
        self.run_ip("link set lo up")
        self.run_command(
            "sh", "-c", "echo 0 >/proc/sys/net/ipv6/conf/default/accept_dad"
        )

    def start_process(self, *command: object, **options: Any) -> subprocess.Popen[Any]:
        """Start `command`, with the `options` of Popen."""
        process = subprocess.Popen([*self.prefix, *map(str, command)], **options)
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        return process

    def run_command(self, *command: object, **options: Any) -> str:
        """Return the output of `command`, which must succeed."""
        arguments = [*self.prefix, *map(str, command)]
        return str(
            subprocess.check_output(arguments, text=True, timeout=120, **options)
        )

    def run_ip(self, *commands: str) -> None:
        """Run `ip` commands."""
        self.run_command("ip", "-batch", "-", input="\n".join(commands))

    def wait_for_port(self, port: int) -> None:
        """Wait until a TCP or UDP socket listens at `port`."""
        wait_until(lambda: self.run_command("ss", "-Hltun", f"sport = :{port}"))

    def open_socket(
        self, address: str, port: int = 0, kind: socket.SocketKind = socket.SOCK_DGRAM
    ) -> socket.socket:
        """Return a socket that is bound to `address` on the interface `lan`."""

        def open_in_namespace() -> socket.socket:
            with open(self.namespace) as namespace:
                assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0
            return socket.socket(
                socket.AF_INET6 if ":" in address else socket.AF_INET, kind
            )

        with concurrent.futures.ThreadPoolExecutor() as executor:
            result = self.stack.enter_context(
                executor.submit(open_in_namespace).result()
            )
        result.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"lan")
        result.bind((address, port))
        result.settimeout(20)
        return result


class Router(Host):
    """A host that forwards packets, and whose monitor address the suite's namespace reaches."""

    def __init__(self, stack: contextlib.ExitStack) -> None:
        super().__init__(stack)
        port = next(PORTS)
        subnet = "10.{}.{}.".format(*port.to_bytes(2))
        self.monitor_ip = f"{subnet}2"
        run_ip(
            f"link add monitor{port} up type veth peer name monitor netns {self.pid}",
            f"address add {subnet}1/24 dev monitor{port}",
        )
        self.run_ip(
            f"address add {self.monitor_ip}/24 dev monitor", "link set monitor up"
        )
        for name in ["ipv4/ip_forward", "ipv6/conf/all/forwarding"]:
            self.run_command("sh", "-c", f"echo 1 >/proc/sys/net/{name}")

    def start_gateway(self, cluster: Cluster, endpoint: str, tables: str) -> Gateway:
        """Start a gateway on this host."""
        gateway = Gateway(cluster, endpoint, tables, *self.prefix, host=self.monitor_ip)
        self.stack.callback(gateway.close)
        return gateway


class Site:
    """The LAN `10.INDEX.0.0/24` and `fd00:INDEX::/64`. The router has address 1, and the device 2 and 3."""

    def __init__(self, stack: contextlib.ExitStack, endpoint: str, index: int) -> None:
        self.stack, self.endpoint = stack, endpoint
        self.router, self.device = Router(stack), Host(stack)
        self.subnet, self.ipv6_subnet = f"10.{index}.0.", f"fd00:{index}::"
        self.prefixes = [f"{self.subnet}0/24", f"{self.ipv6_subnet}/64"]
        self.device_ip = f"{self.subnet}2"
        self.device.run_ip("link add lan up type bridge mcast_snooping 0")
        for number in [2, 3]:
            self.add_addresses(self.device, number)
        self.connect_router(self.router, 1)
        self.device.run_ip(
            f"route add default via {self.subnet}1",
            f"route add default via {self.ipv6_subnet}1",
        )

    def add_addresses(self, host: Host, number: int) -> None:
        """Give the interface `lan` of `host` the addresses that end in `number`."""
        host.run_ip(
            f"address add {self.subnet}{number}/24 dev lan",
            f"address add {self.ipv6_subnet}{number}/64 dev lan",
        )

    def connect_router(self, router: Router, number: int) -> None:
        """Join the interface `lan` of `router` to the device's bridge."""
        self.device.run_ip(
            f"link add port{number} up master lan type veth peer name lan netns {router.pid}"
        )
        self.add_addresses(router, number)
        router.run_ip("link set lan up")

    def start_gateway(self, cluster: Cluster, tables: str) -> Gateway:
        """Start a gateway on the router."""
        return self.router.start_gateway(cluster, self.endpoint, tables)

    def start_pair(self, cluster: Cluster, tables: str) -> list[Gateway]:
        """Return an active gateway on the router, and its standby on a further router with address 4."""
        routers, gateways = [self.router, Router(self.stack)], []
        self.connect_router(routers[1], 4)
        addresses = [f"{self.subnet}{number}:9000" for number in [1, 4]]
        for router, listen, partner, is_active in zip(
            routers, addresses, addresses[::-1], [1, 0]
        ):
            header = format_table("[redundancy]", listen=listen, partner=partner)
            gateways.append(
                router.start_gateway(cluster, self.endpoint, header + tables)
            )
            wait_until(lambda: gateways[-1].read_metric("active") == is_active)  # noqa: B023
        return gateways

    def join_group(self, group: str, port: int) -> socket.socket:
        """Return a socket of the device that gets the datagrams of other hosts to `group`."""
        subscriber = self.device.open_socket(group, port)
        request = socket.inet_pton(subscriber.family, group)
        if subscriber.family == socket.AF_INET:
            subscriber.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_LOOP, 0)
            request += socket.inet_aton(self.device_ip)
            subscriber.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, request)
        else:
            subscriber.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_MULTICAST_LOOP, 0)
            subscriber.setsockopt(
                socket.IPPROTO_IPV6, socket.IPV6_JOIN_GROUP, request + bytes(4)
            )
        return subscriber

    def format_ip_table(self, peer: "Site", name: str) -> str:
        """Return the table of an IP service to `peer`."""
        return format_table(
            "[[ip]]",
            name=name,
            peer=peer.endpoint,
            local_prefixes=self.prefixes,
            peer_prefixes=peer.prefixes,
        )


def count_padding_packets(gateway: Gateway, direction: str = "received") -> int:
    """Return the packets that `gateway` has `sent` or `received` in the idle padding."""
    return gateway.read_metric(f'messages_total.*"{direction}_in_padding"') or 0


def wait_for_padding(source: Site, destination: Site, gateway: Gateway) -> None:
    """Send bursts of pings until the source's `gateway` gets replies in the idle padding."""
    command = [
        *source.device.prefix,
        "ping",
        "-qc8",
        "-l8",
        "-w1",
        destination.device_ip,
    ]
    count = count_padding_packets(gateway)

    def has_padding() -> bool:
        subprocess.run(command, stdout=subprocess.DEVNULL, check=False)
        return count_padding_packets(gateway) > count

    wait_until(has_padding)
