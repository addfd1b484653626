"""IEC 104 and DNP3 connections across 8 hops, which must outlive a relay crash."""

import asyncio
import socket

import c104
import dpkt
import pytest
from conftest import SERVICE, StartGateway
from dnp3.database import AnalogInputConfig, Database
from dnp3.master import DefaultSOEHandler, Master, MasterConfig, MasterTcpRunner
from dnp3.outstation import Outstation, OutstationConfig, OutstationTcpRunner
from test_datagrams import read_capture

from testbed import PORTS, Cluster, format_table, wait_until

HOST = "127.0.0.1"


class Tunnel:
    """Two gateways that carry connections from `client_port` to `server_port`."""

    def __init__(self, start_gateway: StartGateway, profile: str) -> None:
        self.client_port, self.server_port = next(PORTS), next(PORTS)
        # With the longest bound, a host stall does not reset the connection.
        table = (
            format_table("[[tcp]]", name=SERVICE, profile=profile)
            + "flow.deadline_ms = 4000\n"
        )
        self.gateways = [
            start_gateway(
                "west",
                table
                + format_table("", peer="east", listen=f"{HOST}:{self.client_port}"),
            ),
            start_gateway(
                "east",
                table
                + format_table("", peer="west", connect=f"{HOST}:{self.server_port}"),
            ),
        ]
        for gateway in self.gateways:
            gateway.wait_until_protected()

    def check_crash_was_survived(self) -> None:
        for gateway in self.gateways:
            gateway.read_alarm("flow_degraded")
            assert gateway.count_alarms("stream_reset") == 0


def test_iec104_commands_are_each_executed_once(
    cluster: Cluster, start_gateway: StartGateway
) -> None:
    tunnel = Tunnel(start_gateway, "iec104")
    executed: list[bool] = []

    def execute_command(
        point: c104.Point,
        previous_info: c104.Information,
        message: c104.IncomingMessage,
    ) -> c104.ResponseState:
        executed.append(bool(point.value))
        return c104.ResponseState.SUCCESS

    server = c104.Server(ip=HOST, port=tunnel.server_port)
    server.add_station(common_address=1).add_point(
        io_address=7, type=c104.Type.C_SC_NA_1
    ).on_receive(execute_command)
    client = c104.Client()
    connection = client.add_connection(
        ip=HOST, port=tunnel.client_port, init=c104.Init.MUTED
    )
    breaker = connection.add_station(common_address=1).add_point(
        io_address=7, type=c104.Type.C_SC_NA_1
    )
    commands = [index % 3 == 0 for index in range(30)]
    server.start()
    client.start()
    try:
        # Left to itself, c104 2.2.1 sometimes never sends STARTDT.
        wait_until(lambda: connection.state == c104.ConnectionState.OPEN_MUTED)
        connection.unmute()
        wait_until(lambda: connection.state == c104.ConnectionState.OPEN)
        for index, command in enumerate(commands):
            if index == 10:
                cluster.crash_relay()
            breaker.value = command
            assert breaker.transmit(cause=c104.Cot.ACTIVATION)
        wait_until(lambda: len(executed) >= len(commands))
        assert executed == commands
        tunnel.check_crash_was_survived()
    finally:
        client.stop()
        server.stop()


def test_dnp3_polls_return_current_values(
    cluster: Cluster, start_gateway: StartGateway
) -> None:
    tunnel = Tunnel(start_gateway, "dnp3")
    database, handler = Database(), DefaultSOEHandler()
    for index in range(100):
        database.add_analog_input(index, AnalogInputConfig())
    outstation = Outstation(database=database, config=OutstationConfig(address=1))
    master = Master(
        handler=handler, config=MasterConfig(address=2, outstation_address=1)
    )

    async def poll_outstation() -> None:
        server = asyncio.create_task(
            OutstationTcpRunner(
                outstation=outstation, host=HOST, port=tunnel.server_port
            ).run()
        )
        await asyncio.sleep(0.2)
        async with MasterTcpRunner(
            master=master, host=HOST, port=tunnel.client_port
        ) as runner:
            for value in range(15):
                if value == 5:
                    cluster.crash_relay()
                database.update_analog_input(99, value=value)
                await runner.integrity_poll()
                assert handler.analog_inputs[99].value == value
            tunnel.check_crash_was_survived()
        server.cancel()

    asyncio.run(poll_outstation())


@pytest.mark.parametrize(
    ("capture", "profile", "server_port"),
    [
        ("090813_diverse.pcap", "iec104", 2404),
        ("dnp3_select_operate.pcap", "dnp3", 20000),
    ],
)
def test_captured_conversation_is_unchanged(
    cluster: Cluster,
    start_gateway: StartGateway,
    capture: str,
    profile: str,
    server_port: int,
) -> None:
    packets = [
        dpkt.ethernet.Ethernet(frame).data.data for frame in read_capture(capture)
    ]
    segments = [
        packet for packet in packets if isinstance(packet, dpkt.tcp.TCP) and packet.data
    ]
    tunnel = Tunnel(start_gateway, profile)
    client, server = connect_devices(tunnel)
    for index, segment in enumerate(segments):
        source, sink = (
            (client, server) if segment.dport == server_port else (server, client)
        )
        source.sendall(segment.data)
        if index == len(segments) // 2:
            cluster.crash_relay()
        assert sink.makefile("rb").read(len(segment.data)) == segment.data
    for source, sink in [(client, server), (server, client)]:
        source.shutdown(socket.SHUT_WR)
        assert sink.recv(1) == b""
    tunnel.check_crash_was_survived()


def test_bulk_transfer_is_paced_and_a_gateway_crash_resets_both_devices(
    start_gateway: StartGateway,
) -> None:
    tunnel = Tunnel(start_gateway, "management")
    client, server = connect_devices(tunnel)
    data = bytes(range(251)) * 400
    client.sendall(data)
    assert server.makefile("rb").read(len(data)) == data
    assert tunnel.gateways[0].count_alarms("message_rejected") == 0
    tunnel.gateways[0].close()
    for device in [client, server]:
        with pytest.raises(ConnectionResetError):
            device.recv(1)


def connect_devices(tunnel: Tunnel) -> tuple[socket.socket, socket.socket]:
    """Return the client's and the server's end of a connection through `tunnel`."""
    with socket.create_server((HOST, tunnel.server_port)) as listener:
        listener.settimeout(20)
        client = socket.create_connection((HOST, tunnel.client_port), timeout=20)
        server, _ = listener.accept()
        server.settimeout(20)
        return client, server
