"""Times simultaneous GOOSE states of many rows, and the 40 ms trips that cross while a version changes such rows.

Run it as root, in a network namespace of its own, with the suite's Python environment.
"""

import argparse
import contextlib
import multiprocessing
import resource
import socket
import statistics
import struct
import time

from measure_reload import BOUND_MS, read_cpu_time_s, send_trips
from test_contracts import build_state
from test_datagrams import WEST_GROUP
from test_services import Grid

from testbed import open_raw_socket, run_ip

HEADER = "name,profile,source,destinations,deadline_ms,group,app_id,max_message_bytes,burst_messages,peak_messages_per_second,max_time_ms,flow"
TRIP_ROW = f"trip,goose,west,east,{BOUND_MS},{WEST_GROUP},,100,8,250,60000,trip"
EVENT_COUNT = 20
SO_RCVBUFFORCE, SO_TIMESTAMPNS = 33, 35


def format_group(index: int, prefix: int = 2) -> str:
    return f"01:0c:cd:{prefix:02x}:{index >> 8:02x}:{index & 255:02x}"


def publish_rows(grid: Grid, rows: list[str]) -> None:
    grid.services_file.write_text("\n".join([HEADER, *rows]))
    grid.publish_rows(None)


def measure_events(
    grid: Grid, row_count: int, state_count: int, group_count: int
) -> None:
    """Let the first `state_count` of `row_count` rows publish a new state at once."""
    groups = [format_group(index % group_count) for index in range(row_count)]
    rows = [
        f"block-{index},goose,west,east,{BOUND_MS},{group},{index:#x},100,1,1,60000,blocks"
        for index, group in enumerate(groups)
    ]
    publish_rows(grid, rows)
    grid.wait_for_health(1)
    publisher, subscriber = (open_raw_socket(lan[1]) for lan in grid.lans.values())
    subscriber.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 24)
    subscriber.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    latencies_ms, missed_count = [], 0
    for state in range(EVENT_COUNT):
        body = build_state(1, 1, state, 0)
        frames = {
            bytes.fromhex(group.replace(":", ""))
            + body[6:14]
            + index.to_bytes(2)
            + body[16:]
            for index, group in enumerate(groups[:state_count])
        }
        start = time.time()
        for frame in frames:
            publisher.send(frame)
        time.sleep(1.1)
        event_latencies_ms = []
        with contextlib.suppress(BlockingIOError):
            while True:
                frame, controls, _, _ = subscriber.recvmsg(
                    2_048, 256, socket.MSG_DONTWAIT
                )
                if frame in frames:
                    seconds, nanoseconds = struct.unpack("qq", controls[0][2])
                    event_latencies_ms.append(
                        1e3 * (seconds + nanoseconds / 1e9 - start)
                    )
        missed_count += state_count - sum(
            value <= BOUND_MS for value in event_latencies_ms
        )
        latencies_ms.append(max(event_latencies_ms, default=float("inf")))
    print(
        f"{row_count} rows in {group_count} groups: {missed_count} of {EVENT_COUNT * state_count} states missed; an event's last"
        f" state took {statistics.median(latencies_ms):.1f} ms in the median, and at most {max(latencies_ms):.1f} ms"
    )


def measure_changes(grid: Grid, row_count: int, flow_count: int) -> None:
    """Add `row_count` rows, change them in each way, and remove them."""
    publish_rows(grid, [TRIP_ROW])
    grid.wait_for_health(1)
    pipe, requests = multiprocessing.Pipe()
    multiprocessing.Process(
        target=send_trips, args=(grid, requests), daemon=True
    ).start()

    def format_rows(name: str, prefix: int, max_time_ms: int) -> list[str]:
        return [
            f"{name}-{index},goose,west,east,4000,{format_group(index, prefix)},,100,1,1,{max_time_ms},idle-{index % flow_count}"
            for index in range(row_count)
        ]

    for change, rows in {
        "none": None,
        "add": format_rows("old", 2, 60_000),
        "idle": None,
        "change max_time_ms": format_rows("old", 2, 50_000),
        "change group": format_rows("old", 3, 50_000),
        "rename": format_rows("new", 3, 50_000),
        "remove": format_rows("new", 3, 50_000)[:flow_count],
    }.items():
        pipe.send(None)
        pipe.recv()
        start_time_s = read_cpu_time_s(grid.gateways[0].process.pid)
        if rows is not None:
            publish_rows(grid, [TRIP_ROW, *rows])
        time.sleep(3)
        pipe.send(None)
        latencies_ms = pipe.recv()
        missed_count = sum(latency_ms > BOUND_MS for latency_ms in latencies_ms)
        cpu_time_s = read_cpu_time_s(grid.gateways[0].process.pid) - start_time_s
        print(
            f"{change}: {missed_count} of {len(latencies_ms)} trips missed, slowest {max(latencies_ms):.0f} ms; {cpu_time_s:.2f} s of CPU time"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=["events", "changes"])
    parser.add_argument("--rows", type=int, default=1_000)
    parser.add_argument("--states", type=int, default=250)
    parser.add_argument("--groups", type=int, default=1)
    parser.add_argument("--flows", type=int, default=1)
    arguments = parser.parse_args()
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    run_ip("link set lo up")
    with contextlib.ExitStack() as stack:
        grid = Grid(stack, latency_ms=2)
        # A planned schedule would change with the rows.
        (grid.directory / "inventory/schedule.csv").write_text(
            "a,b,cell_bytes,period_us,cells_per_slot\nwest,east,1400,1000,7\neast,west,1400,1000,7\n"
        )
        if arguments.measurement == "events":
            measure_events(grid, arguments.rows, arguments.states, arguments.groups)
        else:
            measure_changes(grid, arguments.rows, arguments.flows)


if __name__ == "__main__":
    main()
