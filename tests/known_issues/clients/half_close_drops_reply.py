"""Each operation gets one reply.

A gRPC client sends `attach` and an open from a finite iterator, which half-closes the stream, and reads all events.
With --control, it half-closes 1 s later. The messages are encoded by hand, so that the case needs no generated code.
"""

import time
from collections.abc import Iterator

import grpc
from case import IS_CONTROL
from cluster import Cluster, run_case

PROTOCOL_VERSION = 2
REPLY_FIELD = 4


def encode_varint(value: int) -> bytes:
    return (
        bytes([value])
        if value < 128
        else bytes([value & 127 | 128]) + encode_varint(value >> 7)
    )


def encode_message(*fields: tuple[int, int | bytes]) -> bytes:
    """Takes (field_number, value) pairs, in which a value is an integer or bytes."""
    return b"".join(
        encode_varint(number << 3) + encode_varint(value)
        if isinstance(value, int)
        else encode_varint(number << 3 | 2) + encode_varint(len(value)) + value
        for number, value in fields
    )


def list_event_fields(batch: bytes) -> Iterator[int]:
    """Yields the field number of `Event.kind` for each event of an `EventBatch`."""
    while batch:
        length, offset = (
            (batch[1], 2) if batch[1] < 128 else (batch[1] & 127 | batch[2] << 7, 3)
        )
        yield batch[offset] >> 3
        batch = batch[offset + length :]


def main(cluster: Cluster) -> tuple[bool, str]:
    cluster.start()
    spec = encode_message(
        (1, b"a1-x"),
        (2, b"b1-x"),
        (3, 1),
        (4, 250_000_000),
        (5, 250),
        (6, 3),
        (7, 100_000_000),
    )
    attach_request = encode_message(
        (1, encode_message((1, PROTOCOL_VERSION), (2, b"a1-x")))
    )
    open_request = encode_message(
        (3, encode_message((1, 7), (2, encode_message((1, b"trip"), (2, spec)))))
    )

    def generate_batches() -> Iterator[bytes]:
        yield encode_message((1, attach_request))
        yield encode_message((1, open_request))
        time.sleep(1 if IS_CONTROL else 0)

    channel = grpc.insecure_channel(
        f"unix:{cluster.get_socket('a1')}",
        options=[("grpc.default_authority", "localhost")],
    )
    call = channel.stream_stream("/flatwire.v1.Relay/Attach")(
        generate_batches(), timeout=20
    )
    fields = [field for batch in call for field in list_event_fields(batch)]
    time.sleep(1)
    return (
        fields.count(REPLY_FIELD) == 1,
        f"""the stream ended with {call.code().name} after {fields.count(REPLY_FIELD)} replies;
        open flows: {list(cluster.list_flows())}""",
    )


run_case(main)
