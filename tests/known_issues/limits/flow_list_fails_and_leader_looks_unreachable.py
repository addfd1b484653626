"""During a storm of setups behind a 2 Mbit/s line, `flow list` never succeeds, and `status` calls the working leader unreachable.

This reproduces known issue X20, and gives its cause.

Promise (L.11, I.12, F.3; control_protocol.md, Priorities; queue/control.rs: "status queries pass in a setup storm"): a relay
answers `flow list` while a leader works, and `status` shows the true roles of the planners.

Trigger: the grid has 1,100 protected flows. Relay s is behind a 2.048 Mbit/s line (192 bytes every 1.25 ms, as in
docs/delay-bound.md), and one of its endpoints opens and closes flows from 200 threads. An operator runs `flow list` at s
three times, and `status` after each.
  --thin-line  There is no storm, and the line sends 192 bytes every 10 ms. `flow list` can then never succeed.
  --control    There is no storm.

Cause: a page always has up to 1,024 grants (flatwire-control/src/messages.rs:25), about 100 kB here, and travels at
`Telemetry` priority (flatwire-planner/src/leader/outbox.rs:156), which gets an eighth of the line beside setups. The relay
gives the operation up after a fixed 5 s (flatwire-control/src/agent/operations.rs:12) and discards the page when it arrives,
so every attempt fails, whatever `--timeout-s` is. The leader still sends each abandoned page for up to 20 s, and the
leader's answer to `status` waits behind them in the same first-in, first-out channel.
"""

import itertools
import json
import multiprocessing
import subprocess
import sys
import time

import flatwire
from case import IS_CONTROL, start_thread
from mesh import create_spec, open_flows, run_case

HAS_THIN_LINE = "--thin-line" in sys.argv
LINKS = [
    ("s", "t1"),
    ("t1", "t2"),
    ("t1", "t3"),
    ("t2", "t3"),
    ("c1", "t1"),
    ("c2", "t2"),
    ("d1", "t1"),
    ("d2", "t2"),
]
HOMES = {"site": ["s"], "panel": ["s"], "center": ["c1", "c2"], "archive": ["d1", "d2"]}


def run_storm(mesh, start_event, grant_count):
    start_event.wait()
    client = mesh.connect_client("site")

    def open_and_close_flows(thread_index):
        for index in itertools.count():
            try:
                client.open_flow(
                    name := f"storm-{thread_index}-{index}",
                    **create_spec(["panel"], "telemetry", 1000, 16, 1, 0.1, "none"),
                )
                grant_count.value += 1
                client.close_flow(name)
            except flatwire.FlatwireError:
                time.sleep(0.1)

    [
        thread.join()
        for thread in [
            start_thread(open_and_close_flows, index) for index in range(200)
        ]
    ]


def main(mesh):
    period_us = 10_000 if HAS_THIN_LINE and not IS_CONTROL else 1250
    mesh.build_deployment(
        LINKS,
        HOMES,
        schedule=lambda a, b: (192, period_us, 1) if "s" in (a, b) else (1400, 4000, 2),
    ).start_grid()
    start_event, grant_count = multiprocessing.Event(), multiprocessing.Value("i", 0)
    multiprocessing.Process(
        target=run_storm, args=(mesh, start_event, grant_count), daemon=True
    ).start()
    names = [
        f"substation-17/feeder-{index}/breaker-status/archive" for index in range(1100)
    ]
    _, errors = open_flows(
        mesh.connect_client("center"),
        names,
        lambda _: create_spec(["archive"], "telemetry", 1000, 16, 1, 0.1),
    )
    assert not errors, errors
    if not IS_CONTROL and not HAS_THIN_LINE:
        start_event.set()
    time.sleep(2)
    leader, errors, roles = mesh.find_leader(), [], []
    for _ in range(3):
        result = subprocess.run(
            [
                mesh.binary,
                "flow",
                "list",
                "--timeout-s",
                "30",
                "--relay",
                "/run/s/api.sock",
            ],
            capture_output=True,
            check=False,
            text=True,
        )
        errors += [result.stderr.strip()] if result.returncode else []
        status = json.loads(
            mesh.run_cli("status --json 2>/dev/null", ["s"], check=False)
        )
        roles += [
            planner["role"]
            for planner in status["planners"]
            if planner["name"] == leader
        ]
    assert mesh.find_leader() == leader and mesh.is_ready("t1"), (
        "the leader has changed"
    )
    return not errors and set(roles) == {"leader"}, (
        f"{len(errors)} of 3 lists failed {sorted(set(errors))}; `status` showed the leader as {roles}; "
        f"it granted {grant_count.value} setups at that relay meanwhile"
    )


run_case(main)
