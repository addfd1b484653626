"""Stand-ins for the IEDs of line-7.scd, on libiec61850: `ied.py north` or `ied.py center`.

Each repeats its GOOSE state, and prints each new state of the other. SIGUSR1 toggles its state.
"""

import signal
import sys
from typing import NamedTuple

from pyiec61850.goose import GooseMessage, GoosePublisher, GooseSubscriber

GROUP = bytes.fromhex("010ccd010001")


class ControlBlock(NamedTuple):
    """What line-7.scd states about one control block."""

    reference: str
    app_id: int
    min_time_s: float
    max_time_s: float


CONTROL_BLOCKS = {
    "north": ControlBlock("NORTH_P1PROT/LLN0$GO$Intertrip", 0x10, 0.004, 1),
    "center": ControlBlock("CENTER_P1PROT/LLN0$GO$Block", 0x20, 0.01, 2),
}


def publish_states(interface: str, block: ControlBlock) -> None:
    """Sends a new state at once, and its repeats at doubling intervals."""
    with GoosePublisher(interface) as publisher:
        publisher.set_go_cb_ref(block.reference)
        publisher.set_data_set(block.reference.replace("$GO", ""))
        publisher.set_dst_mac(GROUP)
        publisher.set_app_id(block.app_id)
        publisher.set_time_allowed_to_live(round(2_000 * block.max_time_s))
        publisher.start()
        is_set, interval_s = False, block.max_time_s
        while True:
            publisher.publish([is_set])
            if signal.sigtimedwait([signal.SIGUSR1], interval_s):
                publisher.increase_st_num()
                is_set, interval_s = not is_set, block.min_time_s
            else:
                interval_s = min(2 * interval_s, block.max_time_s)


def run_ied(site: str) -> None:
    """Runs until the process is killed."""
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    [remote] = [block for name, block in CONTROL_BLOCKS.items() if name != site]
    state_number = None

    def print_state(message: GooseMessage) -> None:
        nonlocal state_number
        if message.st_num != state_number:
            state_number = message.st_num
            print(f"{remote.reference} = {message.values[0]}", flush=True)

    subscriber = GooseSubscriber(f"{site}-ied", remote.reference)
    subscriber.set_listener(print_state)
    subscriber.start()
    publish_states(f"{site}-ied", CONTROL_BLOCKS[site])


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["north" | "center" as site]:
            run_ied(site)
        case _:
            sys.exit(__doc__)
