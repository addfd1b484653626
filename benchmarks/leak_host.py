#!/usr/bin/env python3
"""Runs one host of a bundle, captures both directions of its relay's links, and reduces the captures.

Needs root, and one relay on the host. No timer probe and no link emulator runs beside the relay.
The result is the file `evidence` in the output directory, for `flatwire audit pool`.
"""

import argparse
import json
import subprocess
import time
from pathlib import Path

from host_activity import count_activity
from tables import read_rows, write_rows

CAPTURE_DIRECTORIES = ("captures", "received")
CAPTURE_MARGIN_S = 1
PORTS_PER_LINK = 4


def list_source_ports(bundle: Path, address: str) -> dict[str, int]:
    """Return the UDP source port of each direction that starts or ends here, by capture path."""
    layout = json.loads((bundle / "bundle.json").read_text())
    relays = read_rows(bundle / "scenario/relays.csv")
    local_names = {
        relay["name"]
        for relay, host in zip(relays, layout["relay_hosts"])
        if layout["hosts"][host]["address"] == address
    }
    ports = {}
    for index, link in enumerate(read_rows(bundle / "scenario/links.csv")):
        ends = (link["a"], link["b"])
        for side in (0, 1):
            sender, receiver = ends[side], ends[1 - side]
            port = layout["first_port"] + 1 + PORTS_PER_LINK * index + side
            for subdirectory, name in zip(CAPTURE_DIRECTORIES, (sender, receiver)):
                if name in local_names:
                    ports[f"{subdirectory}/{sender}__{receiver}.pcap"] = port
    return ports


def record_activity(path: Path, pid: int, start_s: int, blocks: list[bool]) -> None:
    totals = []
    for index in range(len(blocks) + 1):
        time.sleep(max(0, start_s + index - time.time()))
        totals.append(count_activity(pid))
    rows = [
        {"is_storm": int(is_storm)} | {key: end[key] - start[key] for key in totals[0]}
        for is_storm, start, end in zip(blocks, totals, totals[1:])
    ]
    write_rows(path, rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bundle", type=Path)
    parser.add_argument("--flatwire", default="flatwire")
    parser.add_argument("--host", required=True)
    parser.add_argument("--start-time", type=int, required=True)
    parser.add_argument("--schedule", required=True)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument(
        "--count-activity",
        action="store_true",
        help="also write the host's counters in each block, for host_activity.py",
    )
    arguments = parser.parse_args()
    directory, start_s = arguments.output_directory, arguments.start_time
    for subdirectory in CAPTURE_DIRECTORIES:
        (directory / subdirectory).mkdir(parents=True)
    manifest = json.loads((arguments.bundle / "scenario/manifest.json").read_text())
    blocks = manifest["leak_blocks"]
    (directory / "windows.csv").write_text(
        "".join(
            f"{start_s + index},{start_s + index + 1},{int(is_storm)}\n"
            for index, is_storm in enumerate(blocks)
        )
    )
    lab = subprocess.Popen(
        [arguments.flatwire, "lab", "host", arguments.bundle, "--no-timer-probe"]
        + [f"--host={arguments.host}", f"--start-time={start_s}"]
        + [f"--work-directory={directory}/state", f"--output-directory={directory}/lab"]
    )
    time.sleep(max(0, start_s - CAPTURE_MARGIN_S - time.time()))
    captures = [
        subprocess.Popen(
            ["tcpdump", "-Zroot", "-iany", "-yLINUX_SLL", "-s64", "--nano"]
            + [f"-w{directory}/{path}", f"udp src port {port}"]
        )
        for path, port in list_source_ports(arguments.bundle, arguments.host).items()
    ]
    if captures and arguments.count_activity:
        pid = int(subprocess.check_output(["pgrep", f"-P{lab.pid}", "-f", " relay "]))
        record_activity(directory / "activity.csv", pid, start_s, blocks)
    time.sleep(max(0, start_s + len(blocks) + CAPTURE_MARGIN_S - time.time()))
    for capture in captures:
        capture.terminate()
        capture.wait()
    lab.wait()
    if captures:
        subprocess.run(
            [arguments.flatwire, "audit", "reduce", directory]
            + [
                f"--schedule={arguments.schedule}",
                f"--output-file={directory}/evidence",
            ],
            check=True,
        )


if __name__ == "__main__":
    main()
