"""The gateway has real-time priority, except while a device floods it."""

import contextlib
import itertools
import os
import socket
import subprocess
import time
from pathlib import Path

import pytest
from conftest import SERVICE, StartGateway
from test_datagrams import WEST_GROUP, format_goose

from testbed import (
    FLATWIRE,
    PORTS,
    Cluster,
    Gateway,
    build_frame,
    create_lan,
    format_table,
    open_raw_socket,
    run_ip,
    wait_until,
)

FLOOD_PROCESS_COUNT = 4
# With a pacer's window, this stays below the kernel's limit of 95%.
MAX_REALTIME_SHARE = 0.4


@pytest.mark.skipif(
    len(os.sched_getaffinity(0)) <= FLOOD_PROCESS_COUNT,
    reason="the gateway and each flooding process need a core",
)
def test_flood_suspends_realtime_priority(start_gateway: StartGateway) -> None:
    port = next(PORTS)
    table = format_table(
        "[[udp]]",
        name=SERVICE,
        peers=["east"],
        profile="dnp3",
        listen=f"127.0.0.1:{port}",
    )
    gateway = start_gateway("west", table)
    gateway.wait_until_protected()
    pid = gateway.process.pid
    wait_until(lambda: os.sched_getscheduler(pid) == os.SCHED_FIFO)
    with contextlib.ExitStack() as stack:
        device = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        device.connect(("127.0.0.1", port))
        for _ in range(FLOOD_PROCESS_COUNT):
            process = subprocess.Popen(
                ["dd", "if=/dev/zero", "bs=64"], stdout=device.fileno()
            )
            stack.enter_context(process)
            stack.callback(process.kill)
        wait_until(lambda: os.sched_getscheduler(pid) == os.SCHED_OTHER)
    wait_until(lambda: os.sched_getscheduler(pid) == os.SCHED_FIFO)


def test_flood_below_saturation_has_a_bounded_realtime_share(
    start_gateway: StartGateway,
) -> None:
    interface, device = create_lan(2)
    gateway = start_gateway("west", format_goose(interface, ["east"], WEST_GROUP))
    gateway.wait_until_protected()
    pid, raw, frame = (
        gateway.process.pid,
        open_raw_socket(device),
        build_frame(WEST_GROUP, 0),
    )

    def read_sample() -> tuple[bool, int]:
        """Return whether the gateway has real-time priority, and its CPU time in ns."""
        cpu_time_ns = int(Path(f"/proc/{pid}/schedstat").read_text().split()[0])
        return os.sched_getscheduler(pid) == os.SCHED_FIFO, cpu_time_ns

    for duty_cycle in [0.3, 0.5, 0.7, 1.0]:
        wait_until(lambda: read_sample()[0])
        start, samples = time.monotonic(), [read_sample()]
        while (now := time.monotonic()) < start + 0.6:
            while time.monotonic() < now + 0.002 * duty_cycle:
                raw.send(frame)
            time.sleep(0.002 * (1 - duty_cycle))
            samples.append(read_sample())
        realtime_ns = sum(
            second[1] - first[1]
            for first, second in itertools.pairwise(samples)
            if first[0] and second[0]
        )
        share = realtime_ns / 1e9 / (time.monotonic() - start)
        print(f"duty cycle {duty_cycle}: real-time share {share:.2f}")
        assert share < MAX_REALTIME_SHARE


def test_other_threads_have_normal_priority(start_gateway: StartGateway) -> None:
    [interface] = create_lan(1)
    gateway = start_gateway("west", format_goose(interface, ["east"], WEST_GROUP))
    gateway.wait_until_protected()
    pid = gateway.process.pid

    def list_thread_ids() -> set[int]:
        return {int(path.name) for path in Path(f"/proc/{pid}/task").iterdir()}

    wait_until(lambda: os.sched_getscheduler(pid) == os.SCHED_FIFO)
    # A new thread closes the socket of a deleted interface, and then idles for 10 s.
    thread_ids = list_thread_ids()
    run_ip(f"link delete {interface}")
    wait_until(lambda: list_thread_ids() - thread_ids)
    new_ids = list_thread_ids() - thread_ids
    wait_until(lambda: set(map(os.sched_getscheduler, new_ids)) == {os.SCHED_OTHER}, 5)


def test_full_log_device_stops_no_daemon(cluster: Cluster) -> None:
    """Without real-time priority, the gateway logs a warning at its start."""
    prefix = ["sh", "-c", 'exec "$@" >/dev/full 2>&1', "sh"]
    prefix += ["setpriv", "--bounding-set=-sys_nice", "prlimit", "--rtprio=0"]
    table = format_table("[[goose]]", name=SERVICE, interface="lo", peers=["east"])
    with contextlib.closing(Gateway(cluster, "west", table, *prefix)) as gateway:
        wait_until(lambda: gateway.read_metric("active"))
    port, relay = next(PORTS), cluster.summary["endpoints"]["west"][0]
    command = [FLATWIRE, "console", f"--listen=127.0.0.1:{port}", f"--relay={relay}"]
    with subprocess.Popen(prefix + command) as console, socket.socket() as client:
        try:
            client.settimeout(20)
            wait_until(lambda: client.connect_ex(("127.0.0.1", port)) == 0)
            client.sendall(b"GET / HTTP/1.0\r\nHost: localhost\r\n\r\n")
            assert client.recv(4) == b"HTTP"
        finally:
            console.kill()
    command = [FLATWIRE, "gateway", "--config", cluster.directory / "absent.toml"]
    assert subprocess.run(prefix + command, check=False).returncode == 2
