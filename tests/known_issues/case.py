"""Runs one case in throwaway network, mount and PID namespaces, so that all of its processes and rules end with it.

A case is started as `SCRIPT FLATWIRE [--control]`. With `--control` it omits its trigger, and must pass.
"""

import os
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

IS_CONTROL = "--control" in sys.argv


def run_isolated(main, create_fixture, prefix=()):
    """Exits 0 if `main(create_fixture(FLATWIRE))` returns (True, text), 1 for (False, text), and 2 if it raises.

    `prefix` is a command that wraps the case's interpreter.
    """
    if "CASE_DIRECTORY" not in os.environ:
        with tempfile.TemporaryDirectory(prefix="flatwire-case-") as directory:
            command = [
                *["unshare", "--net", "--pid", "--mount-proc", "--kill-child", *prefix],
                *[
                    sys.executable,
                    "-uB",
                    *map(os.path.abspath, sys.argv[:2]),
                    *sys.argv[2:],
                ],
            ]
            environment = {
                **os.environ,
                "CASE_DIRECTORY": directory,
                "OPENBLAS_NUM_THREADS": "1",
            }
            sys.exit(subprocess.call(command, cwd=directory, env=environment))
    try:
        assert os.getpid() == 1, "CASE_DIRECTORY is set outside the case's namespaces"
        run_shell("mount -t tmpfs none /run; ip link set lo up")
        has_passed, finding = main(create_fixture(sys.argv[1]))
    except Exception:  # noqa: BLE001
        traceback.print_exc()
        print(run_shell("tail -n 6 *.log", check=False), "\nSET-UP FAILED")
        os._exit(2)
    print("PASS:" if has_passed else "FAIL:", " ".join(finding.split()))
    os._exit(0 if has_passed else 1)


def run_process(command, check=True, prefix=()):
    """Runs the shell command `command`, and returns the process with its merged output."""
    result = subprocess.run(
        [*prefix, "sh", "-ec", command],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        check=False,
    )
    if check and result.returncode:
        raise RuntimeError(
            f"{command}: exit status {result.returncode}: {result.stdout}"
        )
    return result


def run_shell(command, check=True):
    return run_process(command, check).stdout.strip()


def wait_until(condition, timeout_s=15, interval_s=0.1):
    """Returns the first true result of `condition`, or its last one at the timeout."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return result


def write_file(path, text):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    Path(path).write_text(text)


def read_file(path):
    return Path(path).read_text()


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread
