"""The addresses and packet formats of the two station LANs. `site` is 0 for west and 1 for east."""

import hashlib

DEVICE, OTHER_DEVICE = 2, 3
# The last address byte of each member of a redundant pair.
MEMBERS = [1, 4]
HEARTBEAT_PORT = 9000
MULTICAST_ADDRESS = ("239.1.1.1", 4713)
# The ports at which a device receives.
UDP_PORT, SPARSE_PORT, FORBIDDEN_PORT, TRANSFER_PORT = 5000, 5001, 5002, 5003
UDP_LISTEN_PORT = 6000
# The port of each polled device, and of its service at every gateway.
POLL_PORTS = {"source-port": 7000, "fixed-port": 7001}
GOOSE_ETHER_TYPE = 0x88B8
# The first byte of the PDU in each kind of GOOSE stream. An opaque PDU cannot be parsed, like an encrypted one.
PDU_TAGS = {"goose": 0x61, "opaque": 0x00}
DEADLINE_MS = 400
IP_DEADLINE_MS = 1000
# Only the west gateway lists the first two: as a local prefix, and as the peer's.
CLAIMED_SOURCE, CLAIMED_DESTINATION, UNLISTED_SOURCE = (
    "10.3.0.2",
    "10.4.0.2",
    "10.5.0.2",
)


def format_ip(site: int, number: int) -> str:
    return f"10.{site + 1}.0.{number}"


def format_goose_group(kind: str, site: int) -> str:
    return f"01:0c:cd:01:{PDU_TAGS[kind]:02x}:0{site + 1}"


def create_payload(stream: str, index: int) -> bytes:
    """Return 48 bytes that start with `stream` and `index`, and end in their hash."""
    label = f"{stream} {index} ".encode()
    return (label + hashlib.sha512(label).digest())[:48]
