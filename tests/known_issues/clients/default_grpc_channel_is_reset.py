"""A client generated from relay.proto can call the relay on its Unix socket.

The channel has gRPC's default options. With --control, it overrides the `:authority` header.
"""

import grpc
from case import IS_CONTROL
from cluster import run_case


def main(cluster):
    cluster.start()
    options = [("grpc.default_authority", "localhost")] if IS_CONTROL else []
    channel = grpc.insecure_channel(
        f"unix://{cluster.get_socket('a1')}", options=options
    )
    document = b'{"command":"status"}'
    try:
        channel.unary_unary("/flatwire.v1.Relay/Manage")(
            bytes([0x0A, len(document)]) + document, timeout=5
        )
    except grpc.RpcError as error:
        return (
            False,
            f"grpcio {grpc.__version__}: Manage failed with {error.code().name}: {error.details()}",
        )
    return True, "Manage returned the status"


run_case(main)
