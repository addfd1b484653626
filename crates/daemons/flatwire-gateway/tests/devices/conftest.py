"""One 8-hop cluster for all tests, and gateways for each."""

import contextlib
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from device_host import DeviceHost

from testbed import Cluster, Gateway

StartGateway = Callable[[str, str], Gateway]
SERVICE = "device"


@pytest.fixture(scope="session")
def cluster() -> Iterator[Cluster]:
    """Start 18 relays and 3 planners."""
    assert Path("/proc/net/route").read_text().count("\n") <= 1, (
        "run this through .ci/suites/gateway.sh"
    )
    with (
        tempfile.TemporaryDirectory() as directory,
        contextlib.closing(Cluster(Path(directory), 8)) as running,
    ):
        yield running


@pytest.fixture
def start_gateway(cluster: Cluster) -> Iterator[StartGateway]:
    """Return a function that starts a gateway, whose flow is closed after the test."""
    gateways: list[tuple[str, Gateway]] = []

    def start_process(endpoint: str, tables: str) -> Gateway:
        gateways.append((endpoint, Gateway(cluster, endpoint, tables)))
        return gateways[-1][1]

    yield start_process
    cluster.restart_relay()
    for _, gateway in gateways:
        gateway.close()
    for endpoint in dict(gateways):
        cluster.close_flow(endpoint, SERVICE)


@pytest.fixture
def host() -> Iterator[DeviceHost]:
    """Create a LAN with one device."""
    with contextlib.closing(DeviceHost()) as device_host:
        yield device_host
