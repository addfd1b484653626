"""A device with its own network namespace, so that its packets cross a switch."""

import concurrent.futures
import ctypes
import os
import socket
import subprocess

from testbed import PORTS, create_lan, run_ip, wait_until


class DeviceHost:
    """A LAN on which the suite's namespace has `gateway_ip`, and the device has `device_ip`."""

    def __init__(self) -> None:
        self.gateway_interface, self.device_interface = create_lan(2)
        subnet = "10.{}.{}".format(*next(PORTS).to_bytes(2))
        self.gateway_ip, self.device_ip = f"{subnet}.1", f"{subnet}.2"
        self.process = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
        self.namespace = f"/proc/{self.process.pid}/ns/net"
        wait_until(lambda: not os.path.samefile(self.namespace, "/proc/self/ns/net"))
        run_ip(
            f"address add {self.gateway_ip}/24 dev {self.gateway_interface}",
            f"link set {self.device_interface} netns {self.process.pid}",
        )
        for command in [
            f"address add {self.device_ip}/24 dev {self.device_interface}",
            f"link set {self.device_interface} up",
        ]:
            self.run_ip(command)

    def run_ip(self, command: str) -> None:
        """Run an `ip` command on the device."""
        subprocess.run(
            ["nsenter", f"--net={self.namespace}", "ip", *command.split()], check=True
        )

    def open_socket(
        self, kind: socket.SocketKind, ipv6_address: str = ""
    ) -> socket.socket:
        """Return a socket of the device that is bound to a new port."""

        def open_in_namespace() -> socket.socket:
            with open(self.namespace) as namespace:
                assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0
            return socket.socket(
                socket.AF_INET6 if ipv6_address else socket.AF_INET, kind
            )

        with concurrent.futures.ThreadPoolExecutor() as executor:
            device = executor.submit(open_in_namespace).result()
        device.bind((ipv6_address or self.device_ip, next(PORTS)))
        device.settimeout(20)
        return device

    def set_device_cable(self, is_connected: bool) -> None:
        """Change the device's switch port. The gateway's interface keeps its carrier."""
        run_ip(f"link set {self.device_interface}s {'up' if is_connected else 'down'}")

    def set_gateway_cable(self, is_connected: bool) -> None:
        """Change the gateway's switch port."""
        run_ip(f"link set {self.gateway_interface}s {'up' if is_connected else 'down'}")

    def close(self) -> None:
        """End the process that holds the namespace."""
        self.process.kill()
        self.process.wait()
