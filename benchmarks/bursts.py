#!/usr/bin/env python3
"""Replaces the messages of a generated scenario with the full burst of every open flow.

The bursts are sent at once, and then staggered over 5, 15 and 30 ms. All rounds lie in the storm,
before the relay crash, so the flows and therefore the plan stay as they are.
"""

import argparse
import json
import random
from pathlib import Path

from tables import read_rows, write_rows

SPREADS_S = (0, 0.005, 0.015, 0.030)
# Every token bucket of a generated flow refills within this time.
ROUND_S = 0.3
# An online flow sends only if it was requested this long before a round.
SETUP_TIMEOUT_S = 0.5


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    scenario = parser.parse_args().scenario
    manifest = json.loads((scenario / "manifest.json").read_text())
    crash_s = (manifest["storm_start_s"] + manifest["storm_end_s"]) / 2
    flows = list(read_rows(scenario / "flows.csv"))
    generator = random.Random(0)
    messages: list[tuple[float, str, str]] = []
    for round_index, spread_s in enumerate(SPREADS_S):
        start_s = crash_s - (len(SPREADS_S) - round_index) * ROUND_S
        for flow in flows:
            open_s = float(flow["open_time_s"]) + SETUP_TIMEOUT_S
            if open_s < start_s < float(flow["close_time_s"] or "inf") - ROUND_S:
                time_s = round(start_s + generator.uniform(0, spread_s), 6)
                message = (time_s, flow["name"], flow["max_message_bytes"])
                messages += [message] * int(flow["burst_messages"])
    columns = ("time_s", "flow", "bytes")
    rows = [dict(zip(columns, message, strict=True)) for message in sorted(messages)]
    write_rows(scenario / "messages.csv", rows)


if __name__ == "__main__":
    main()
