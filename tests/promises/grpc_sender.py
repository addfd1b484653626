"""A dual-homed sender with generated gRPC stubs, which names no receiver. It follows docs/api.md.

Usage: grpc_sender.py DIRECTORY NAME SESSION SEED
"""

import itertools
import json
import queue
import random
import signal
import sys
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import grpc
from endpoint import compute_digest
from grid import EXTRA_SENDERS, GRPC_FLOWS
from record import Record

sys.path.append(
    str(Path(__file__).parents[2] / "crates/api/flatwire-api/proto/flatwire/v1")
)
messages, services = grpc.protos_and_services("relay.proto")

PROTOCOL_VERSION = 2
PING_INTERVAL_S = 0.1
# Twice the drift limit of one clock, for one ping interval.
MAX_DRIFT_NS = 20_000
SEND_INTERVAL_S = 0.03
RECEIPT_TIMEOUT_S = 0.85
RECONNECT_OPTIONS = [
    (f"grpc.{name}_reconnect_backoff_ms", 100) for name in ["initial", "max"]
]


@dataclass
class Home:
    socket: str
    # Ends the stream with None.
    requests: "queue.Queue[Any]" = field(default_factory=queue.Queue)
    # A lower limit of the relay's clock less this host's. None while no stream is attached.
    offset_ns: int | None = None
    claimed_flows: set[int] = field(default_factory=set)

    def send_request(self, **kind: Any) -> None:
        self.requests.put(messages.RequestBatch(requests=[messages.Request(**kind)]))


@dataclass
class PendingMessage:
    name: str
    sent: float
    bound_s: float
    outcomes: list[str | None]
    # For each home that got the message, the destinations that it will not reach.
    excluded_legs: dict[str, set[int]]
    rejections: list[str] = field(default_factory=list)


class Sender:
    """One thread runs every method but `read_stream`."""

    def __init__(self, directory: Path, name: str, session: int, seed: str) -> None:
        self.name, self.session, self.record = name, session, Record(directory)
        self.rng = random.Random(f"{seed}/{session}")
        self.rank = {
            "generation": int(time.time() * 1e3),
            "session": self.rng.getrandbits(63),
        }
        self.start_ns = time.monotonic_ns()
        self.message_indices = itertools.count()
        self.events: queue.Queue[tuple[Home, Any, int]] = queue.Queue()
        self.flows: dict[int, Any] = {}
        self.next_sequences: dict[int, int] = {}
        self.pending: dict[tuple[int, int], PendingMessage] = {}
        summary = json.loads((directory / "cluster.json").read_text())
        self.homes = [Home(socket) for socket in summary["endpoints"][name]]
        for home in self.homes:
            threading.Thread(target=self.read_stream, args=[home], daemon=True).start()

    def read_stream(self, home: Home) -> None:
        """Pass on the events of each stream to `home`, and None at its end."""
        channel = grpc.insecure_channel(f"unix:{home.socket}", RECONNECT_OPTIONS)
        while True:
            requests: queue.Queue[Any] = queue.Queue()
            attach = {"protocol_version": PROTOCOL_VERSION, "endpoint": self.name}
            requests.put(messages.RequestBatch(requests=[{"attach": attach}]))
            self.events.put((home, requests, 0))
            try:
                stub = services.RelayStub(channel)
                for batch in stub.Attach(iter(requests.get, None)):
                    for event in batch.events:
                        self.events.put((home, event, time.monotonic_ns()))
            except grpc.RpcError:
                pass
            requests.put(None)
            self.events.put((home, None, 0))
            time.sleep(0.05)

    def lacks_home(self) -> bool:
        return any(home.offset_ns is None for home in self.homes)

    def claim_flow(self, home: Home, flow: int) -> None:
        if home.offset_ns is not None:
            rank = self.rank | {"started_ns": self.start_ns + home.offset_ns}
            home.send_request(
                claim={"flow": flow, "rank": rank, "is_sole_home": self.lacks_home()}
            )

    def handle_event(self, home: Home, event: Any, arrival_ns: int) -> None:
        if event is None:
            home.offset_ns = None
            home.claimed_flows.clear()
            return
        if isinstance(event, queue.Queue):
            home.requests = event
            return
        kind = event.WhichOneof("kind")
        body = getattr(event, kind)
        assert kind not in ["detached", "outranked"], event
        if kind == "attached":
            home.offset_ns = body.relay_ns - arrival_ns
            for flow in self.flows:
                self.claim_flow(home, flow)
        elif kind == "pong" and home.offset_ns is not None:
            home.offset_ns = max(
                home.offset_ns - MAX_DRIFT_NS, body.relay_ns - arrival_ns
            )
        elif kind == "claimed":
            home.claimed_flows.add(body.flow)
            self.next_sequences.setdefault(body.flow, body.first_sequence)
        elif kind in ["rejected", "receipt"]:
            self.handle_verdict(home, kind, body)

    def handle_verdict(self, home: Home, kind: str, body: Any) -> None:
        key = (body.flow, body.sequence)
        if not (message := self.pending.get(key)):
            return
        excluded_legs = message.excluded_legs[home.socket]
        if kind == "rejected":
            message.rejections.append(messages.Rejection.Name(body.rejection))
            excluded_legs.update(range(len(message.outcomes)))
        elif body.verdict == messages.VERDICT_DISCARDED:
            excluded_legs.add(body.leg_index)
        else:
            is_delivered = body.verdict == messages.VERDICT_DELIVERED
            outcome = "confirmed" if is_delivered else "not_delivered"
            assert message.outcomes[body.leg_index] in [None, outcome], (message, body)
            message.outcomes[body.leg_index] = outcome
        for index in set.intersection(*message.excluded_legs.values()):
            message.outcomes[index] = message.outcomes[index] or "not_delivered"
        if all(message.outcomes):
            self.record_result(key)

    def record_result(self, key: tuple[int, int]) -> None:
        message = self.pending.pop(key)
        result: dict[str, Any] = {
            "outcomes": [outcome or "unconfirmed" for outcome in message.outcomes]
        }
        if len(message.rejections) == len(message.excluded_legs):
            result = {"rejection": " ".join(sorted(message.rejections))}
        self.record.append_event(
            "result", message=message.name, sent=message.sent, **result
        )

    def open_flow(self, name: str, spec: dict[str, Any]) -> None:
        self.record.append_event("request", flow=f"{self.name}/{name}")
        request = {
            "name": name,
            "open_id": self.rng.getrandbits(63),
            "spec": {
                "source": self.name,
                "destinations": spec["destinations"],
                "flow_class": f"FLOW_CLASS_{spec['flow_class'].upper()}",
                "deadline_ns": int(spec["deadline_ms"] * 1e6),
                "max_message_bytes": spec["max_message_bytes"],
                "burst_messages": 3,
                "message_interval_ns": 10**9 // spec["peak_messages_per_second"],
            },
        }
        while True:
            self.homes[0].send_request(operation={"open": request})
            while not (item := self.events.get())[1].HasField("reply"):
                self.handle_event(*item)
            reply = item[1].reply
            if reply.HasField("granted"):
                break
            # The flows of the other senders fill the links at times.
            time.sleep(0.1 * reply.HasField("refused"))
            request["revision"] = reply.stale_revision or request.get("revision", 0)
        self.flows[reply.granted.flow] = reply.granted
        self.record.append_event(
            "grant",
            flow=f"{self.name}/{name}",
            spec=spec,
            bound_ms=reply.granted.bound_ns / 1e6,
            protection=spec["protection"],
        )

    def send_message(self, flow: Any) -> None:
        homes = [home for home in self.homes if flow.flow in home.claimed_flows]
        if not homes:
            return
        name, bound_s = (
            f"{self.session}.{next(self.message_indices)}",
            flow.bound_ns / 1e9,
        )
        payload = f"{name} ".encode() + self.rng.randbytes(8)
        self.record.append_event(
            "offer",
            message=name,
            flow=f"{self.name}/{flow.name}",
            session=self.session,
            destinations=list(flow.spec.destinations),
            bound_s=bound_s,
            digest=compute_digest(payload),
        )
        now_ns, sequence = time.monotonic_ns(), self.next_sequences[flow.flow]
        self.next_sequences[flow.flow] += 1
        request = {"flow": flow.flow, "sequence": sequence, "payload": payload}
        for (other_flow, other_sequence), other in self.pending.items():
            if other_flow == flow.flow and now_ns / 1e9 < other.sent + bound_s:
                request["predecessor_distance"] = sequence - other_sequence
                request["predecessor_gap_ns"] = now_ns - int(other.sent * 1e9)
        request["is_sole_home"] = len(homes) == 1
        for home in homes:
            home.send_request(
                send=request | {"origin_ns": now_ns + (home.offset_ns or 0)}
            )
        self.pending[flow.flow, sequence] = PendingMessage(
            name,
            now_ns / 1e9,
            bound_s,
            [None] * len(flow.spec.destinations),
            {home.socket: set() for home in homes},
        )

    def handle_events(self, duration_s: float) -> None:
        end = time.monotonic() + duration_s
        while (timeout_s := end - time.monotonic()) > 0:
            try:
                self.handle_event(*self.events.get(timeout=timeout_s))
            except queue.Empty:
                break
        for key, message in list(self.pending.items()):
            if end > message.sent + message.bound_s + RECEIPT_TIMEOUT_S:
                self.record_result(key)

    def run_flows(self, stop: threading.Event) -> None:
        while self.lacks_home():
            self.handle_events(PING_INTERVAL_S)
        for name, spec in GRPC_FLOWS.items():
            self.open_flow(name, spec)
        for home, flow in itertools.product(self.homes, self.flows):
            self.claim_flow(home, flow)
        # A new session starts with an empty token bucket.
        self.handle_events(1)
        ping_time = 0.0
        while self.pending or not stop.is_set():
            if time.monotonic() > ping_time:
                ping_time = time.monotonic() + PING_INTERVAL_S
                for home in self.homes:
                    if home.offset_ns is not None:
                        home.send_request(ping=time.monotonic_ns())
            for flow in [] if stop.is_set() else self.flows.values():
                self.send_message(flow)
            self.handle_events(SEND_INTERVAL_S)


if __name__ == "__main__":
    directory, node, session, seed = sys.argv[1:]
    stop = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    Sender(Path(directory), EXTRA_SENDERS[node], int(session), seed).run_flows(stop)
