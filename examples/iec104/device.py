"""Stand-ins for an IEC 104 RTU and its master: `device.py rtu [ADDRESS]` or `device.py master`."""

import queue
import sys
import time

import c104

HOST = "127.0.0.1"
BREAKER_ADDRESS = 7
TIMEOUT_S = 5


def run_rtu(address: str = HOST) -> None:
    """Prints each command for the breaker, until interrupted."""
    commands: queue.Queue[bool] = queue.Queue()

    def accept_command(
        point: c104.Point,
        previous_info: c104.Information,
        message: c104.IncomingMessage,
    ) -> c104.ResponseState:
        commands.put(bool(point.value))
        return c104.ResponseState.SUCCESS

    server = c104.Server(ip=address)
    station = server.add_station(common_address=1)
    station.add_point(BREAKER_ADDRESS, c104.Type.C_SC_NA_1).on_receive(accept_command)
    server.start()
    print("listening", flush=True)
    while True:
        print("breaker closed" if commands.get() else "breaker opened", flush=True)


def wait_for_state(connection: c104.Connection, state: c104.ConnectionState) -> None:
    """Exits unless `connection` reaches `state` in time."""
    deadline = time.monotonic() + TIMEOUT_S
    while connection.state != state:
        if time.monotonic() > deadline:
            sys.exit(f"no connection within {TIMEOUT_S} s")
        time.sleep(0.1)


def run_master() -> None:
    """Commands the breaker to open, and waits for the confirmation."""
    client = c104.Client()
    connection = client.add_connection(ip=HOST, init=c104.Init.MUTED)
    station = connection.add_station(common_address=1)
    breaker = station.add_point(BREAKER_ADDRESS, c104.Type.C_SC_NA_1)
    breaker.value = False
    client.start()
    # Left to itself, c104 2.2.1 sometimes never sends STARTDT.
    wait_for_state(connection, c104.ConnectionState.OPEN_MUTED)
    connection.unmute()
    wait_for_state(connection, c104.ConnectionState.OPEN)
    if not breaker.transmit(cause=c104.Cot.ACTIVATION):
        sys.exit("the RTU did not confirm the command")
    client.stop()
    print("command confirmed")


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["rtu", *addresses] if len(addresses) <= 1:
            run_rtu(*addresses)
        case ["master"]:
            run_master()
        case _:
            sys.exit(__doc__)
