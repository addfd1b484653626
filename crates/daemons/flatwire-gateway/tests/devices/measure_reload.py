"""Times a gateway's reload of a large services.csv, and the 40 ms trips that cross meanwhile.

Run it as root, in a network namespace of its own, with the suite's Python environment.
"""

import argparse
import contextlib
import multiprocessing
import os
import resource
import socket
import time
from multiprocessing.connection import Connection
from pathlib import Path

from inventory_cluster import run_flatwire
from test_contracts import build_state
from test_services import HEADER, Grid, format_trip

from testbed import open_raw_socket, run_ip

COLUMNS = ",reserved_messages_per_second,max_message_bytes,flow"
BOUND_MS = 40
TRIP_INTERVAL_S = 0.005


def read_cpu_time_s(pid: int) -> float:
    """Return the CPU time of all threads of a process."""
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def send_trips(grid: Grid, requests: Connection) -> None:
    """Send one trip after another, and answer each request with the latencies since the last.

    The devices stand for other hardware, so they have a process with real-time priority.
    """
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    publisher = open_raw_socket(grid.lans["west"][1])
    subscriber = open_raw_socket(grid.lans["east"][1])
    subscriber.settimeout(2 * BOUND_MS / 1e3)
    latencies_ms: list[float] = []
    for state in range(1 << 16):
        frame, start = build_state(1, ord("A"), state, 0), time.monotonic()
        publisher.send(frame)
        with contextlib.suppress(TimeoutError):
            while subscriber.recv(2_048) != frame:
                pass
        latencies_ms.append(1e3 * (time.monotonic() - start))
        if requests.poll(TRIP_INTERVAL_S):
            requests.recv()
            requests.send(latencies_ms)
            latencies_ms = []


def measure_reloads(grid: Grid, device_count: int, flow_count: int) -> None:
    """Publish `device_count` RTUs, then one more three times, and then none."""
    trip_row = format_trip("A", BOUND_MS)
    grid.publish_rows([trip_row])
    grid.wait_for_health(1)
    pipe, requests = multiprocessing.Pipe()
    multiprocessing.Process(
        target=send_trips, args=(grid, requests), daemon=True
    ).start()

    def describe_trips() -> str:
        pipe.send(None)
        latencies_ms = pipe.recv()
        missed_count = sum(latency_ms > BOUND_MS for latency_ms in latencies_ms)
        return f"{missed_count} of {len(latencies_ms)} trips missed, slowest {max(latencies_ms):.0f} ms"

    def publish_devices(count: int, port: int) -> None:
        rows = [
            f"rtu-{index},iec104,,west,east,4000,127.0.0.1:{20_000 + index},"
            f"127.1.{index // 250}.{index % 250 + 1}:2404,,,,1,64,site-{index % flow_count}"
            for index in range(count)
        ]
        grid.services_file.write_text("\n".join([HEADER + COLUMNS, trip_row, *rows]))
        grid.cluster.configure_network()
        [relay] = grid.cluster.summary["endpoints"]["west"]
        describe_trips()
        start = time.monotonic()
        run_flatwire("publish", grid.directory / "network.toml", "--relay", relay)
        while True:
            time.sleep(0.02)
            with socket.socket() as master:
                if (master.connect_ex(("127.0.0.1", port)) == 0) == (count > 0):
                    break
        duration_s = time.monotonic() - start
        time.sleep(2)
        print(
            f"{count} RTUs: applied {duration_s:.2f} s after publish began; {describe_trips()}"
        )

    time.sleep(5)
    print(f"no RTU: {describe_trips()}")
    for count in range(device_count, device_count + 4):
        publish_devices(count, 20_000 + count - 1)
    pids = [gateway.process.pid for gateway in grid.gateways]
    start_times_s = list(map(read_cpu_time_s, pids))
    time.sleep(5)
    cores = [
        f"{(read_cpu_time_s(pid) - start_s) / 5:.2f}"
        for pid, start_s in zip(pids, start_times_s, strict=True)
    ]
    print(
        f"idle: {cores[0]} cores listening, {cores[1]} connecting; {describe_trips()}"
    )
    publish_devices(0, 20_000)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=12_000)
    parser.add_argument("--flows", type=int, default=60)
    arguments = parser.parse_args()
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    run_ip("link set lo up")
    # The listeners need the usual ephemeral ports.
    Path("/proc/sys/net/ipv4/ip_local_port_range").write_text("50000 60999")
    with contextlib.ExitStack() as stack:
        measure_reloads(Grid(stack, latency_ms=2), arguments.devices, arguments.flows)


if __name__ == "__main__":
    main()
