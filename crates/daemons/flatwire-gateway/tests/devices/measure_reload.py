"""Times a gateway's reload of a large services.csv, and the trips that cross meanwhile.

Run it as root, in a network namespace of its own, with the suite's Python environment.
"""

import argparse
import contextlib
import os
import resource
import socket
import threading
import time
from pathlib import Path

from inventory_cluster import run_flatwire
from test_contracts import build_state
from test_services import HEADER, Grid, format_trip

from testbed import open_raw_socket, run_ip

COLUMNS = ",reserved_messages_per_second,max_message_bytes"


def read_cpu_time_s(pid: int) -> float:
    """Return the CPU time of all threads of a process."""
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def measure_reloads(grid: Grid, device_count: int) -> None:
    """Publish `device_count` RTUs, and then one more, three times."""
    grid.publish_rows([format_trip("A")])
    publisher = open_raw_socket(grid.lans["west"][1])
    subscriber = open_raw_socket(grid.lans["east"][1])
    subscriber.settimeout(5)
    grid.wait_for_health(1)
    latencies_ms: list[float] = []

    def send_trips() -> None:
        for state in range(1 << 16):
            frame, start = build_state(1, ord("A"), state, 0), time.monotonic()
            publisher.send(frame)
            with contextlib.suppress(socket.timeout):
                while subscriber.recv(2_048) != frame:
                    pass
            latencies_ms.append(1e3 * (time.monotonic() - start))
            time.sleep(0.005)

    def report_trips(label: str) -> None:
        print(
            f"{label}; slowest of {len(latencies_ms)} trips {max(latencies_ms):.0f} ms"
        )
        latencies_ms.clear()

    threading.Thread(target=send_trips, daemon=True).start()
    time.sleep(5)
    report_trips("no RTU")
    for count in range(device_count, device_count + 4):
        rows = [
            f"rtu-{index},iec104,,west,east,4000,127.0.0.1:{20_000 + index},"
            f"127.1.{index // 250}.{index % 250 + 1}:2404,,,,1,64"
            for index in range(count)
        ]
        lines = [HEADER + COLUMNS, format_trip("A"), *rows]
        grid.services_file.write_text("\n".join(lines))
        grid.cluster.configure_network()
        [relay] = grid.cluster.summary["endpoints"]["west"]
        latencies_ms.clear()
        start = time.monotonic()
        run_flatwire("publish", grid.directory / "network.toml", "--relay", relay)
        while True:
            time.sleep(0.02)
            with socket.socket() as master:
                if master.connect_ex(("127.0.0.1", 20_000 + count - 1)) == 0:
                    break
        duration_s = time.monotonic() - start
        time.sleep(2)
        report_trips(f"{count} RTUs: listening {duration_s:.2f} s after publish began")
    pids = [gateway.process.pid for gateway in grid.gateways]
    start_times_s = list(map(read_cpu_time_s, pids))
    time.sleep(5)
    cores = [
        f"{(read_cpu_time_s(pid) - start_s) / 5:.2f}"
        for pid, start_s in zip(pids, start_times_s, strict=True)
    ]
    report_trips(f"idle: {cores[0]} cores listening, {cores[1]} connecting")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=12_000)
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    run_ip("link set lo up")
    # The listeners need the usual ephemeral ports.
    Path("/proc/sys/net/ipv4/ip_local_port_range").write_text("50000 60999")
    with contextlib.ExitStack() as stack:
        measure_reloads(Grid(stack), parser.parse_args().devices)


if __name__ == "__main__":
    main()
