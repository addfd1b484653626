"""The exchange of values and result files between the hosts of a run and their collector.

It has no authentication, so it is for a test network only.
"""

import io
import json
import socket
import tarfile
import threading
import time
from pathlib import Path
from socketserver import StreamRequestHandler, ThreadingTCPServer
from typing import Any

RETRY_INTERVAL_S = 0.5
CONNECT_TIMEOUT_S = 10
# The longest that a host tries to reach the collector, or waits for its reply
REPLY_TIMEOUT_S = 300
UPLOAD_ROUND = "upload"

Address = tuple[str, int]
# The time at which a round ended, and the value of each host that took part
Reply = tuple[float, dict[str, Any]]


class Collector(ThreadingTCPServer):
    """Collects one value of each host in each round, and gives every host all of them."""

    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = 1024

    def __init__(self, address: Address, upload_directory: Path) -> None:
        super().__init__(address, RequestHandler)
        self.upload_directory = upload_directory
        self.changed = threading.Condition()
        self.values: dict[str, dict[str, Any]] = {}
        self.replies: dict[str, Reply] = {}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def finish_round(self, name: str, host_count: int, timeout_s: float) -> Reply:
        """Waits for `host_count` values, or for `timeout_s`, and then answers the hosts."""
        with self.changed:
            values = self.values.setdefault(name, {})
            self.changed.wait_for(lambda: len(values) >= host_count, timeout_s)
            self.replies[name] = (time.time(), dict(values))
            self.changed.notify_all()
        return self.replies[name]


class RequestHandler(StreamRequestHandler):
    """A request is a line of JSON, which an upload's archive follows."""

    server: Collector

    def handle(self) -> None:
        name, host, value = json.loads(self.rfile.readline())
        collector = self.server
        if name == UPLOAD_ROUND:
            with tarfile.open(fileobj=io.BytesIO(self.rfile.read())) as archive:
                directory = collector.upload_directory / Path(host).name
                archive.extractall(directory, filter="data")
        with collector.changed:
            collector.values.setdefault(name, {})[host] = value
            collector.changed.notify_all()
            collector.changed.wait_for(
                lambda: name == UPLOAD_ROUND or name in collector.replies
            )
        self.wfile.write(json.dumps(collector.replies.get(name, (0, {}))).encode())


def exchange_value(
    collector: Address, name: str, host: str, value: Any, body: bytes = b""
) -> Reply:
    """Submits `value` to the round `name`, and waits for its end."""
    deadline_s = time.monotonic() + REPLY_TIMEOUT_S
    while True:
        try:
            with socket.create_connection(collector, CONNECT_TIMEOUT_S) as connection:
                connection.settimeout(REPLY_TIMEOUT_S)
                line = json.dumps([name, host, value]) + "\n"
                connection.sendall(line.encode() + body)
                connection.shutdown(socket.SHUT_WR)
                end_time_s, values = json.load(connection.makefile("rb"))
                return end_time_s, values
        except (OSError, json.JSONDecodeError):
            if time.monotonic() > deadline_s:
                raise
            time.sleep(RETRY_INTERVAL_S)


def upload_directory(collector: Address, host: str, directory: Path) -> None:
    """Copies the contents of `directory` to the collector's subdirectory `host`."""
    body = io.BytesIO()
    with tarfile.open(fileobj=body, mode="w:gz", compresslevel=1) as archive:
        archive.add(directory, ".")
    exchange_value(collector, UPLOAD_ROUND, host, None, body.getvalue())
