"""Runs the cases of cases.toml. Exits 1 unless those of open bugs show them, and those of fixed bugs pass."""

import argparse
import os
import queue
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
sys.path.append(str(DIRECTORY.with_name("promises")))

from core_sets import split_cores
from record import Record
from stalls import LONG_STALL_S, Stalls, probe_cores

CORES_PER_CASE = 4
# A race need not show in every run. Its case passes only if all of these runs do.
RUN_COUNT = 4
TIMEOUT_S = 400
# Some scripts run relays with the default state directory, which must be neither shared nor the host's.
ISOLATION_COMMAND = [
    *["unshare", "--mount", "sh", "-c"],
    'mkdir -p /var/lib/flatwire && mount -t tmpfs none /var/lib/flatwire && exec "$@"',
    "sh",
]


def run_script(command, environment):
    """Returns the exit status and the output of `command`."""
    with subprocess.Popen(
        command,
        env=environment,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
        start_new_session=True,
    ) as process:
        try:
            output = process.communicate(timeout=TIMEOUT_S)[0]
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGKILL)
            output = f"no result within {TIMEOUT_S} s"
    return process.returncode, output


def evaluate_case(run_once):
    """Returns XFAIL, XPASS or ERROR, and the relevant output. `run_once` returns what `run_script` does."""
    for _ in range(RUN_COUNT):
        exit_code, output = run_once()
        last_line = output.strip().rpartition("\n")[2]
        if exit_code == 1 and last_line.startswith("FAIL"):
            return "XFAIL", last_line[:300]
        if exit_code != 0 or not last_line.startswith("PASS"):
            return "ERROR", output[-6000:]
    return (
        "XPASS",
        f"{last_line}\nRemove the case from cases.toml, and its bug from docs/known-issues.md.",
    )


def run_probed(run_once, cores):
    """Returns the result of `run_once`, and the longest stall of `cores` meanwhile, in seconds."""
    with tempfile.TemporaryDirectory() as directory:
        with probe_cores(Path(directory), cores):
            result = run_once()
        events = Record(Path(directory)).read_events()
    return *result, Stalls(events).find_longest_stall()


def evaluate_regression(exit_code, output, stall_s, is_timed):
    """Returns PASS, STALLED or ERROR for the only run of a fixed bug's case, and the relevant output.

    A long stall excuses a failed set-up, and the verdict FAIL only if the case `is_timed`.
    """
    last_line = output.strip().rpartition("\n")[2]
    if exit_code == 0 and last_line.startswith("PASS"):
        return "PASS", last_line[:300]
    is_excusable = exit_code == 2 or (is_timed and last_line.startswith("FAIL"))
    verdict = "STALLED" if is_excusable and stall_s >= LONG_STALL_S else "ERROR"
    return verdict, f"{stall_s=:.3f}\n{output[-6000:]}"


def run_case(case, options, core_sets):
    """Runs `case`, which is AREA/SCRIPT and its arguments. Returns whether its result is the expected one."""
    name, *arguments = case.split()
    script = DIRECTORY / f"{name}.py"
    environment = {**os.environ, "PYTHONPATH": str(DIRECTORY)}
    cores = core_sets.get()
    command = [
        *ISOLATION_COMMAND,
        "taskset",
        "-c",
        ",".join(map(str, cores)),
        sys.executable,
        "-B",
        script,
        options.flatwire.resolve(),
        *arguments,
    ]
    start_s = time.monotonic()
    run_once = partial(run_script, command, environment)
    if case in options.regression_cases:
        verdict, output = evaluate_regression(
            *run_probed(run_once, cores), case in options.timed_cases
        )
    else:
        verdict, output = evaluate_case(run_once)
    core_sets.put(cores)
    print(
        f"{verdict} {case} ({time.monotonic() - start_s:.0f} s) {output}\n",
        end="",
        flush=True,
    )
    return verdict in ["XFAIL", "PASS", "STALLED"]


def run_cases(cases, options):
    """Returns how many of `cases` had an unexpected result."""
    core_sets = queue.Queue()
    for cores in split_cores(CORES_PER_CASE):
        core_sets.put(cores[:CORES_PER_CASE])
    with ThreadPoolExecutor(core_sets.qsize()) as executor:
        return list(
            executor.map(lambda case: run_case(case, options, core_sets), cases)
        ).count(False)


def main():
    manifest = tomllib.loads((DIRECTORY / "cases.toml").read_text())
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "flatwire", type=Path, help="the executable, with flatwired beside it"
    )
    bugs = list(manifest["bugs"] | manifest["fixed_bugs"])
    parser.add_argument("--bugs", nargs="+", choices=bugs, default=bugs)
    options = parser.parse_args()
    options.timed_cases = manifest["timed_cases"]
    cases, options.regression_cases = (
        [case for bug in options.bugs for case in manifest[table].get(bug, [])]
        for table in ["bugs", "fixed_bugs"]
    )
    error_count = run_cases(cases + options.regression_cases, options)
    print(
        f"{len(cases)} cases of open bugs, {len(options.regression_cases)} of fixed bugs, {error_count} unexpected results"
    )
    return int(error_count > 0)


if __name__ == "__main__":
    sys.exit(main())
