"""Processes and a browser for the console tests."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import time
import urllib.parse
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from playwright.sync_api import Page, expect, sync_playwright

REPOSITORY = Path(__file__).resolve().parents[5]
FLATWIRE = os.environ.get("FLATWIRE_BINARY", REPOSITORY / "target/release/flatwire")
TIMEOUT_S = 60


@contextlib.contextmanager
def start_process(*command: str | Path) -> Iterator[subprocess.Popen[str]]:
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


def read_until(process: subprocess.Popen[str], text: str) -> str:
    """Returns the first output line that contains `text`."""
    assert process.stdout
    return next(line for line in process.stdout if text in line)


def read_url(console: subprocess.Popen[str]) -> str:
    return read_until(console, "http://").split()[-1]


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"condition is false after {TIMEOUT_S} s"
        time.sleep(0.2)


class Cluster:
    """The relays and planners of `flatwire lab up`."""

    def __init__(self, stack: contextlib.ExitStack, output_directory: Path) -> None:
        arguments = [
            Path(__file__).parent / "grid",
            f"--output-directory={output_directory}",
        ]
        lab = start_process(FLATWIRE, "lab", "up", *map(str, arguments))
        read_until(stack.enter_context(lab), "The cluster is ready")
        self.summary = json.loads((output_directory / "cluster.json").read_text())

    def get_endpoint_options(self, endpoint: str) -> list[str]:
        sockets = ",".join(self.summary["endpoints"][endpoint])
        return [f"--endpoint={endpoint}", f"--relay={sockets}"]

    def run_until_success(self, endpoint: str, *arguments: str) -> None:
        """Repeats a command, because a host stall can fail an open or a message."""
        command = [FLATWIRE, *arguments, *self.get_endpoint_options(endpoint)]
        wait_until(lambda: subprocess.run(command, check=False).returncode == 0)

    def crash_node(self, kind: str, name: str) -> None:
        os.kill(self.summary[kind][name]["pid"], signal.SIGKILL)

    def restart_relay(self, stack: contextlib.ExitStack, name: str) -> None:
        """Stops the relay cleanly, and starts it again."""
        relay = self.summary["relays"][name]
        command_file = Path(f"/proc/{relay['pid']}/cmdline")
        command = command_file.read_text().split("\0")[:-1]
        os.kill(relay["pid"], signal.SIGTERM)

        def has_exited() -> bool:
            with contextlib.suppress(OSError):
                return not command_file.read_text()
            return True

        wait_until(has_exited)
        relay["pid"] = stack.enter_context(start_process(*command)).pid


class Prometheus:
    """A server with the shipped configuration, at intervals of one second."""

    def __init__(
        self, stack: contextlib.ExitStack, directory: Path, console_url: str
    ) -> None:
        shutil.copytree(REPOSITORY / "packaging/prometheus", directory)
        config_file = directory / "prometheus.yml"
        target = urllib.parse.urlparse(console_url).netloc
        config = config_file.read_text().replace("127.0.0.1:9470", target)
        config_file.write_text(config.replace("15s", "1s"))
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.address = f"127.0.0.1:{listener.getsockname()[1]}"
        server = start_process(
            "prometheus",
            f"--config.file={config_file}",
            f"--storage.tsdb.path={directory}/data",
            f"--web.listen-address={self.address}",
            "--log.level=error",
        )
        stack.enter_context(server)

    def query_labels(self, expression: str, label: str) -> set[str]:
        """Returns the values of `label` in the result, which is empty during startup."""
        url = (
            f"http://{self.address}/api/v1/query?query={urllib.parse.quote(expression)}"
        )
        try:
            with urllib.request.urlopen(url, timeout=TIMEOUT_S) as response:
                return {
                    series["metric"][label]
                    for series in json.load(response)["data"]["result"]
                }
        except OSError:
            return set()


@contextlib.contextmanager
def open_page(url: str, **options: Any) -> Iterator[Page]:
    """Opens `url`. On exit, asserts that no script failed and no other origin was requested."""
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(
            executable_path=shutil.which("chromium"),
            args=["--disable-gpu", "--disable-quic"],
        )
        page = browser.new_page(viewport={"width": 1600, "height": 950}, **options)
        expect.set_options(timeout=TIMEOUT_S * 1000)
        errors: list[str] = []
        requested_urls: set[str] = set()
        page.on("pageerror", lambda error: errors.append(str(error)))
        page.on("request", lambda request: requested_urls.add(request.url))
        page.goto(url)
        try:
            yield page
        finally:
            assert not errors
        assert all(requested.startswith(url) for requested in requested_urls)


def save_screenshot(page: Page, name: str) -> None:
    page.screenshot(path=REPOSITORY / f"target/console-screenshots/{name}.png")
