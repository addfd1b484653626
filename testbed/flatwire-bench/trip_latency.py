"""Measures 8-hop trip latency above propagation, and relay memory, on gigabit links.

Usage: trip_latency.py FLATWIRE [PERIOD_US]

Twelve relays form a ring. Trips cross it over 8 hops of 1 ms and 4 hops of 4 ms, beside 3,000 alarm
flows in a storm. A relay on the second route crashes. Without PERIOD_US, `flatwire plan` chooses the schedules.
"""

import json
import random
import subprocess
import sys
import tempfile
from collections.abc import Iterable
from pathlib import Path

RELAYS = range(12)
LINKS = [(index, (index + 1) % len(RELAYS)) for index in RELAYS]
PROPAGATION_MS = 8
DURATION_S = 8
TRIPS = [f"trip{index}" for index in range(40)]
ALARMS = [f"alarm{index}" for index in range(3000)]


def create_messages(flows: list[str], interval_s: float) -> list[tuple[float, str]]:
    """Returns one message per flow and `interval_s`, at a random time in the interval's first half."""
    indices = range(int(DURATION_S / interval_s))
    return [
        ((index + random.random() / 2) * interval_s, flow)
        for flow in flows
        for index in indices
    ]


def write_table(path: Path, header: str, rows: Iterable[str]) -> None:
    """Writes `header` and `rows` to `path` with the suffix `.csv`."""
    path.with_suffix(".csv").write_text("\n".join([header, *rows, ""]))


def write_scenario(directory: Path) -> None:
    """Writes the inventory, the load and the fault."""
    kinds = [
        "control_center" if index in (2, 4, 6) else "substation" for index in RELAYS
    ]
    messages = sorted(create_messages(TRIPS, 0.025) + create_messages(ALARMS, 1.0))
    write_table(
        directory / "sites",
        "name,kind,x_km,y_km",
        (f"s{i},{kinds[i]},{i},0" for i in RELAYS),
    )
    write_table(directory / "relays", "name,site", (f"r{i},s{i}" for i in RELAYS))
    write_table(
        directory / "links",
        "a,b,latency_ms,capacity_bps,shared_risk_group,loss_rate",
        (f"r{a},r{b},{1 if a < 8 else 4},1000000000,,0" for a, b in LINKS),
    )
    write_table(
        directory / "endpoints",
        "name,home_relays",
        ["trip,r0", "alarm,r0", "breaker,r8", "scada,r8"],
    )
    write_table(
        directory / "flows",
        "name,source,destinations,class,deadline_ms,max_message_bytes,burst_messages,"
        "peak_messages_per_second,open_time_s,close_time_s",
        [f"{flow},trip,breaker,trip,40,128,1,100,0," for flow in TRIPS]
        + [f"{flow},alarm,scada,alarm,2000,128,1,2,0," for flow in ALARMS],
    )
    write_table(
        directory / "messages",
        "time_s,flow,bytes",
        (f"{time_s:.6f},{flow},128" for time_s, flow in messages),
    )
    write_table(
        directory / "faults",
        "time_s,action,target,value",
        [f"{DURATION_S / 2},crash_relay,r10,"],
    )
    manifest = {"duration_s": DURATION_S, "storm_start_s": 0, "storm_end_s": DURATION_S}
    (directory / "manifest.json").write_text(json.dumps(manifest))


def write_schedule(directory: Path, period_us: int) -> None:
    """Writes a schedule of 4,000 cells a second on each link."""
    write_table(
        directory / "schedule",
        "a,b,cell_bytes,period_us,cells_per_slot",
        (
            f"r{a},r{b},1400,{period_us},{period_us // 250}"
            for link in LINKS
            for a, b in (link, link[::-1])
        ),
    )


def main() -> None:
    """Runs the scenario; the lab prints the figures."""
    random.seed(1)
    with tempfile.TemporaryDirectory() as directory:
        write_scenario(Path(directory))
        options = ["--output-directory", f"{directory}/output"]
        if len(sys.argv) > 2:
            write_schedule(Path(directory), int(sys.argv[2]))
            options += ["--schedule", f"{directory}/schedule.csv"]
        print(f"Propagation: {PROPAGATION_MS} ms", flush=True)
        sys.exit(
            subprocess.run(
                [sys.argv[1], "lab", "run", directory, *options], check=False
            ).returncode
        )


if __name__ == "__main__":
    main()
