"""Send one trip and receive it: trip.py SENDER SENDER_SOCKET RECEIVER RECEIVER_SOCKET"""

import sys

from flatwire import Client

sender_name, sender_socket, receiver_name, receiver_socket = sys.argv[1:]

with (
    Client(receiver_name, [receiver_socket], receive=True) as receiver,
    Client(sender_name, [sender_socket]) as sender,
):
    flow = sender.open_flow(
        "example", [receiver_name], flow_class="trip", deadline_ms=500
    )
    pending = flow.send(b"OPEN")
    message = receiver.receive(timeout_s=2)
    print(f"received {message.payload.decode()} after at most {message.age_ms:.1f} ms")
    print(*pending.wait_for_outcomes())
    sender.close_flow("example")
