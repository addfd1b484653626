"""The alarms of the tutorial's grid at rsyslog and snmptrapd, and its alerts at Prometheus.

These need a fresh grid, so they run its first steps in namespaces of their own.
"""

import contextlib
import json
import os
import re
import time
from collections.abc import Iterator

import pytest
from conftest import Tutorial
from console_harness import REPOSITORY, wait_until
from record import Record
from stalls import Stalls, probe_cores

FLOWS = [
    "trip-goose-north-gateway+center-gateway",
    "trip-goose-center-gateway+north-gateway",
]
SYSLOG_CONFIG = """
module(load="imtcp") module(load="imudp")
template(name="fields" type="string" string="%protocol-version% %app-name% %syslogseverity-text% %msg%\\n")
ruleset(name="tcp") {{ action(type="omfile" file="{0}/tcp.log" template="fields") }}
ruleset(name="udp") {{ action(type="omfile" file="{0}/udp.log" template="fields") }}
input(type="imtcp" address="127.0.0.1" port="514" ruleset="tcp")
input(type="imudp" address="127.0.0.1" port="514" ruleset="udp")
"""
START_SYSLOG = 'rsyslogd -n -f "$PWD/rsyslog.conf" -i NONE & syslog=$!'
START_CONSOLE = "flatwire console --listen 127.0.0.1:9480 --alarm-file alarms.toml >>alarms.log 2>&1 & console=$!"

# The share of late slots that stalls below the probes' resolution may cause.
MAX_UNEXPLAINED_LATE_FRACTION = 0.01
# A trip is slow after 30 ms, and takes under 10 ms without a stall.
SLOW_TRIP_S, MIN_STALLED_S = 0.03, 0.005


@pytest.fixture(scope="module")
def stall_record(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Record]:
    directory = tmp_path_factory.mktemp("stalls")
    with probe_cores(directory, os.sched_getaffinity(0)):
        yield Record(directory)


@pytest.fixture(scope="module")
def grid(
    tmp_path_factory: pytest.TempPathFactory, stall_record: Record
) -> Iterator[Tutorial]:
    """Start the receivers, and a console with the files of docs/alarms.md."""
    prefix = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child"]
    grid = Tutorial(tmp_path_factory.mktemp("alarms"), *prefix, block_count=3)
    with contextlib.ExitStack() as stack:
        stack.callback(grid.shell.kill)
        text = (REPOSITORY / "docs/alarms.md").read_text()
        alarms, trap_config, _ = re.findall(
            r"^```\w+\n(.*?)^```", text, re.MULTILINE | re.DOTALL
        )
        alarms = re.sub(r"\w+\.example", "127.0.0.1", alarms)
        alarms += 'state_file = "boots"\n[[syslog]]\naddress = "127.0.0.1:514"\ntransport = "udp"\n'
        for name, content in [
            ("alarms.toml", alarms),
            ("snmptrapd.conf", trap_config),
            ("rsyslog.conf", SYSLOG_CONFIG.format(grid.directory)),
        ]:
            (grid.directory / name).write_text(content)
        grid.run_commands(f"""
            chmod 600 alarms.toml && touch tcp.log udp.log traps.log
            {START_SYSLOG}
            SNMP_PERSISTENT_DIR=$PWD/snmp snmptrapd -f -n -C -c snmptrapd.conf -Lf traps.log \\
                -M {REPOSITORY}/packaging/snmp -m FLATWIRE-MIB udp:127.0.0.1:162 &
            until (($(ss -Hlnu 'sport 162 or sport 514' | wc -l) == 2)); do sleep 0.1; done
            {START_CONSOLE}""")
        yield grid


def read_lines(grid: Tutorial, name: str, *texts: str) -> list[str]:
    lines = (grid.directory / name).read_text().splitlines()
    return [line for line in lines if all(text in line for text in texts)]


def list_actions(grid: Tutorial, *texts: str) -> list[list[str]]:
    """Return what each receiver has got about `texts`."""
    actions = [
        [line.split()[3] for line in read_lines(grid, name, *texts)]
        for name in ["tcp.log", "udp.log"]
    ]
    traps = "\n".join(read_lines(grid, "traps.log", *texts))
    names = re.findall(r"OID: FLATWIRE-MIB::flatwire(?:Alarm)?(\w+)", traps)
    return [*actions, [name.lower() for name in names]]


def test_freshly_planned_grid_has_no_alarm_and_no_alert(
    grid: Tutorial, stall_record: Record
) -> None:
    start = time.monotonic()
    config = (REPOSITORY / "packaging/prometheus/prometheus.yml").read_text()
    config = config.replace("15s", "1s").replace(
        "[]", '["127.0.0.1:9471", "127.0.0.1:9472"]'
    )
    (grid.directory / "prometheus.yml").write_text(config)
    grid.run_commands(
        f"cp {REPOSITORY}/packaging/prometheus/alerts.yml .\n"
        "prometheus --config.file=prometheus.yml --storage.tsdb.path=metrics --web.listen-address=127.0.0.1:9090 --log.level=error &"
    )

    def query_labels(expression: str, label: str) -> set[str]:
        command = f"promtool query instant -o json http://127.0.0.1:9090 '{expression}' || echo []"
        return {
            series["metric"][label] for series in json.loads(grid.run_commands(command))
        }

    wait_until(
        lambda: (
            len(
                query_labels(
                    "count_over_time(flatwire_link_reserved_ratio[1m]) > 8", "relay"
                )
            )
            == 4
        )
    )
    assert len(query_labels("flatwire_gateway_healthy == 1", "instance")) == 2
    # This includes the pending ones.
    alerts = query_labels("ALERTS", "alertname")
    stalls, end = Stalls(stall_record.read_events()), time.monotonic()
    if any(
        stalls.sum_stalled_time(first, first + SLOW_TRIP_S) >= MIN_STALLED_S
        for first, _ in stalls.intervals
    ):
        alerts.discard("FlatwireTripSlow")
    assert alerts <= {"FlatwireScheduleMissed"}
    # Only measured stalls excuse that alert's late slots.
    stalled_fraction = stalls.sum_stalled_time(start, end) / (end - start)
    assert not query_labels(
        "increase(flatwire_link_late_slots_total[5m]) / increase(flatwire_link_sent_cells_total[5m])"
        f" > {2 * stalled_fraction + MAX_UNEXPLAINED_LATE_FRACTION}",
        "relay",
    )
    assert list_actions(grid) == [["event"]] * 3


def test_cut_gives_one_alarm_and_one_clear_for_each_circuit(grid: Tutorial) -> None:
    with grid.cut_lines():
        time.sleep(10)
        assert all(list_actions(grid, flow) == [["raised"]] * 3 for flow in FLOWS)
    wait_until(lambda: all(len(list_actions(grid, flow)[2]) > 1 for flow in FLOWS))
    # The far gateway's alarms arrive only now, and repeat none of this.
    wait_until(
        lambda: read_lines(grid, "tcp.log", "message_", 'source="north-gateway"')
    )
    time.sleep(6)
    for text in [*FLOWS, "north-1>center-1"]:
        assert list_actions(grid, text) == [["raised", "cleared"]] * 3
    raised, cleared = read_lines(grid, "tcp.log", FLOWS[0])
    assert raised.startswith(
        '1 flatwire-console crit raised kind="circuit_outage" source="north-gateway"'
    )
    assert "NORTH_P1.PROT.Intertrip" in raised and " notice " in cleared
    assert re.findall(r"id=\d+", raised) == re.findall(r"id=\d+", cleared)
    trap = read_lines(grid, "traps.log", FLOWS[0])[0]
    assert "flatwireAlarmSeverity.0 = INTEGER: critical(1)" in trap
    assert f"flatwireAlarmSubject.0 = STRING: {FLOWS[0]}" in trap


def test_far_gateway_alarm_outlasts_restarts_of_the_console_and_of_rsyslog(
    grid: Tutorial,
) -> None:
    alarm = ["lan_down", "NORTH_P1.PROT.Intertrip", "north-lan"]
    grid.run_commands("kill $syslog; wait $syslog; ip link set north-ied down")
    wait_until(lambda: list_actions(grid, *alarm)[2] == ["raised"])
    grid.run_commands(START_SYSLOG)
    wait_until(lambda: list_actions(grid, *alarm)[0] == ["raised"])
    grid.run_commands(f"kill -KILL $console; wait $console || true; {START_CONSOLE}")
    wait_until(lambda: list_actions(grid, *alarm)[2] == ["raised"] * 2)
    grid.run_commands("ip link set north-ied up")
    expected = ["raised", "raised", "cleared"]
    wait_until(lambda: list_actions(grid, *alarm) == [expected, expected[1:], expected])
    assert list_actions(grid, "console_started") == [["event"] * 2] * 3
