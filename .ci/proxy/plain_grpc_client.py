"""Attaches, pings and reads the status with generated stubs: plain_grpc_client.py SOCKET ENDPOINT VERSION"""

import json
import queue
import sys

import grpc
import relay_pb2 as messages
from relay_pb2_grpc import RelayStub

TIMEOUT_S = 20
PING_TIME_NS = 123_456

socket, endpoint, version = sys.argv[1:]
channel = grpc.insecure_channel(f"unix:{socket}")
stub = RelayStub(channel)
requests: queue.Queue[messages.Request | None] = queue.Queue()
batches = (
    messages.RequestBatch(requests=[request]) for request in iter(requests.get, None)
)
events = (
    event for batch in stub.Attach(batches, timeout=TIMEOUT_S) for event in batch.events
)
attach = messages.Request.Attach(protocol_version=int(version), endpoint=endpoint)
requests.put(messages.Request(attach=attach))
assert (event := next(events)).HasField("attached"), event
requests.put(messages.Request(ping=PING_TIME_NS))
pong = next(event.pong for event in events if event.HasField("pong"))
assert pong.client_ns == PING_TIME_NS, pong
requests.put(None)
# The relay ends the stream after the half-close. Otherwise this raises at the timeout.
assert not any(event.HasField("detached") for event in events)
request = messages.JsonDocument(json=json.dumps({"command": "status"}))
host_input = json.loads(stub.Manage(request, timeout=TIMEOUT_S).json)["input"]
assert host_input["paced_attachment_count"] == 1, host_input
channel.close()
print("attached, pinged and read the status")
