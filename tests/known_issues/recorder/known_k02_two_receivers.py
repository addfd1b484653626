"""Each message is delivered once. Trigger: two receivers each reach one home. With --control both reach both."""

import time

from case import IS_CONTROL
from mesh import create_spec, run_case, start_stream


def main(mesh):
    mesh.build_deployment().start_grid()
    deliveries = [
        mesh.start_receiver("dual-b", None if IS_CONTROL else [home])
        for home in ("b1", "b2")
    ]
    stop_stream = start_stream(
        mesh.connect_client("dual-a").open_flow("f", **create_spec(["dual-b"])), 0.03
    )
    time.sleep(3)
    message_count = len(stop_stream())
    duplicates = set.intersection(
        *({message.sequence for _, message in items} for items in deliveries)
    )
    return (
        not duplicates,
        f"{len(duplicates)} of {message_count} trips were delivered twice",
    )


run_case(main)
