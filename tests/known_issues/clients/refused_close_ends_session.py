"""A refused close changes nothing, so the circuit's sender can still send.

With --control, the sender does not try to close the circuit.
"""

import flatwire
from case import IS_CONTROL
from cluster import run_case, send_and_wait

FLOWS = (
    "name,source,destinations,class,deadline_ms,max_message_bytes,burst_messages,peak_messages_per_second,standing\n"
    "trip,a1-x,b1-x,trip,250,250,3,10,true\n"
)


def main(cluster):
    cluster.start(flows=FLOWS)
    cluster.start_receiver("b1-x", cluster.get_sockets("b1"))
    sender = flatwire.Client("a1-x", cluster.get_sockets("a1"))
    flow = sender.attach_flow("trip")
    assert send_and_wait(flow) == "confirmed"
    try:
        close_result = "not called" if IS_CONTROL else sender.close_flow("trip")
    except flatwire.RefusedError:
        close_result = "refused"
    outcome = send_and_wait(flow)
    return (
        outcome == "confirmed",
        f"close_flow: {close_result}; then state {flow.state!r} and trip {outcome!r}",
    )


run_case(main)
