"""One sender or receiver process. Usage: endpoint.py DIRECTORY NAME SESSION SEED [SOCKET...]

With SOCKET arguments it is a standby: it stops itself, and attaches to those homes on SIGCONT.
SIGUSR1 stops a receiver between two calls of `receive`, when it has recorded every message taken.
"""

import hashlib
import itertools
import json
import os
import random
import signal
import sys
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import flatwire
from grid import PERMANENT_FLOWS, RECEIVERS, create_spec
from record import Record, is_storm

CHURN_THREAD_COUNT = 5
# Above the 2 s for which a planner may repeat a search, and short enough to cause retries.
OPERATION_TIMEOUT_S = 2.5


def compute_digest(payload: bytes) -> str:
    return hashlib.sha256(payload).hexdigest()[:16]


def list_survived_failures(flow: flatwire.Flow) -> list[str]:
    return sorted(flow.survives)


class Endpoint:
    def __init__(
        self, directory: Path, name: str, session: int, seed: str, sockets: list[str]
    ) -> None:
        self.name, self.session, self.seed = name, session, seed
        self.record = Record(directory)
        self.stop = threading.Event()
        self.message_indices = itertools.count()
        signal.signal(signal.SIGTERM, lambda *_: self.stop.set())
        self.pause = threading.Event()
        signal.signal(signal.SIGUSR1, lambda *_: self.pause.set())
        sockets = (
            sockets
            or json.loads((directory / "cluster.json").read_text())["endpoints"][name]
        )
        while True:
            try:
                self.client = flatwire.Client(
                    name,
                    sockets,
                    receive=name in RECEIVERS,
                    timeout_s=OPERATION_TIMEOUT_S,
                )
                return
            except flatwire.ConnectError:
                time.sleep(0.1)

    def receive_messages(self) -> None:
        while not self.stop.is_set():
            if self.pause.is_set():
                self.pause.clear()
                # Messages accumulate in the library, and then in the socket.
                time.sleep(0.01)
                signal.raise_signal(signal.SIGSTOP)
            # The short timeout makes `start` a tight lower limit of the delivery time.
            start = time.monotonic()
            try:
                message = self.client.receive(0.005)
            except TimeoutError:
                continue
            except flatwire.FlatwireError:
                self.record.append_event(
                    "fenced", endpoint=self.name, session=self.session
                )
                return
            self.record.append_event(
                "delivery",
                start=start,
                message=message.payload.split(b" ")[0].decode(errors="replace"),
                flow=f"{message.source}/{message.flow}",
                endpoint=self.name,
                session=self.session,
                digest=compute_digest(message.payload),
                age_s=message.age_ms / 1e3,
            )

    def record_result(
        self, message: str, sent: float, pending: flatwire.PendingMessage
    ) -> None:
        try:
            outcomes = pending.wait_for_outcomes()
            self.record.append_event(
                "result", message=message, sent=sent, outcomes=outcomes
            )
        except flatwire.RejectedError as error:
            self.record.append_event(
                "result", message=message, sent=sent, rejection=str(error)
            )

    def send_message(
        self,
        flow: flatwire.Flow,
        spec: dict[str, Any],
        rng: random.Random,
        result_executor: ThreadPoolExecutor,
    ) -> None:
        message = f"{self.session}.{next(self.message_indices)}"
        size = rng.randint(16, spec["max_message_bytes"])
        payload = (f"{message} ".encode() + rng.randbytes(size))[:size]
        self.record.append_event(
            "offer",
            message=message,
            flow=f"{self.name}/{flow.info.name}",
            session=self.session,
            destinations=spec["destinations"],
            bound_s=flow.info.bound_ms / 1e3,
            digest=compute_digest(payload),
        )
        try:
            pending = flow.send(payload)
            result_executor.submit(
                self.record_result, message, time.monotonic(), pending
            )
        except flatwire.RejectedError as error:
            self.record.append_event(
                "result",
                message=message,
                sent=time.monotonic(),
                rejection=str(error),
            )

    def send_messages(
        self, flow: flatwire.Flow, spec: dict[str, Any], end: float, rng: random.Random
    ) -> None:
        """Send bursts, some of which exceed the contract, until monotonic time `end`."""
        name, health = f"{self.name}/{flow.info.name}", None
        with ThreadPoolExecutor(1) as result_executor:
            while time.monotonic() < end and not self.stop.is_set():
                if health != (health := (flow.state, list_survived_failures(flow))):
                    self.record.append_event(
                        "state", flow=name, state=health[0], survives=health[1]
                    )
                for _ in range(rng.choice([1, 1, 1, 1, 2, 3, 5])):
                    self.send_message(flow, spec, rng, result_executor)
                rate = spec["peak_messages_per_second"] / (
                    1 if is_storm(time.monotonic()) else 20
                )
                time.sleep(min(rng.expovariate(rate), 0.25))

    def open_flow(self, name: str, spec: dict[str, Any]) -> flatwire.Flow | None:
        """Repeat the request until it is granted or refused."""
        key = f"{self.name}/{name}"
        self.record.append_event("request", flow=key)
        while True:
            try:
                flow = self.client.open_flow(name, **spec)
            except flatwire.RefusedError as error:
                self.record.append_event("refusal", flow=key, reason=str(error))
                return None
            except flatwire.FlatwireError as error:
                self.record.append_event("retry", flow=key, reason=str(error))
                time.sleep(0.1)
                continue
            self.record.append_grant(key, spec, flow.info)
            return flow

    def close_flow(self, name: str) -> None:
        key = f"{self.name}/{name}"
        self.record.append_event("request", flow=key)
        while True:
            try:
                self.record.append_event(
                    "close", flow=key, was_open=self.client.close_flow(name)
                )
                return
            except flatwire.FlatwireError as error:
                self.record.append_event("retry", flow=key, reason=str(error))
                time.sleep(0.1)

    def run_permanent_flow(self, name: str, is_open: bool) -> None:
        spec, flow = PERMANENT_FLOWS[name], None
        while flow is None:
            try:
                flow = (
                    self.client.attach_flow(name)
                    if is_open
                    else self.open_flow(name, spec)
                )
            except flatwire.FlatwireError as error:
                self.record.append_event(
                    "retry", flow=f"{self.name}/{name}", reason=str(error)
                )
            time.sleep(0.05)
        self.send_messages(
            flow,
            spec,
            float("inf"),
            random.Random(f"{self.seed}/{self.session}/{name}"),
        )

    def run_churn(self, thread_index: int) -> None:
        """Open, use and close flows. The deadline identifies each flow of a name."""
        prefix = f"churn-{self.session}-{thread_index}"
        rng = random.Random(f"{self.seed}/{prefix}")
        for deadline_ms in itertools.count(150):
            name = f"{prefix}-{deadline_ms if thread_index % 2 == 0 else 'reused'}"
            if self.stop.wait(rng.uniform(0, 0.3)):
                return
            spec = create_spec(
                rng.sample(list(RECEIVERS), rng.choice([1, 1, 2])),
                rng.choice(["trip", "alarm", "control", "telemetry"]),
                deadline_ms,
                rng.choice([40, 250, 700, 2500]),
                rng.choice(["full", "relay", "none"]),
            )
            if flow := self.open_flow(name, spec):
                self.send_messages(
                    flow,
                    spec,
                    time.monotonic() + rng.uniform(0, 0.1 * 2**thread_index),
                    rng,
                )
                self.close_flow(name)

    def run_sender(self) -> None:
        with self.record.path.open() as lines:
            granted = {
                json.loads(line)["flow"]
                for line in lines
                if '"grant"' in line and line.endswith("\n")
            }
        threads = [
            threading.Thread(
                target=self.run_permanent_flow,
                args=(name, f"{self.name}/{name}" in granted),
            )
            for name in PERMANENT_FLOWS
        ] + [
            threading.Thread(target=self.run_churn, args=(index,))
            for index in range(CHURN_THREAD_COUNT)
        ]
        run_threads(threads)


def run_threads(threads: list[threading.Thread]) -> None:
    threading.excepthook = exit_on_exception
    for thread in threads:
        thread.start()
    for thread in threads:
        # Python runs signal handlers only in this thread, and only when it wakes.
        while thread.is_alive():
            thread.join(0.1)


def exit_on_exception(arguments: threading.ExceptHookArgs) -> None:
    traceback.print_exception(arguments.exc_value)
    os._exit(1)


def create_endpoint(name: str) -> Endpoint:
    """Attach as `name`, with the other parameters from the command line."""
    directory, _, session, seed, *sockets = sys.argv[1:]
    if sockets:
        signal.raise_signal(signal.SIGSTOP)
    return Endpoint(Path(directory), name, int(session), seed, sockets)


if __name__ == "__main__":
    endpoint = create_endpoint(sys.argv[2])
    with endpoint.client:
        if endpoint.name in RECEIVERS:
            endpoint.receive_messages()
        else:
            endpoint.run_sender()
