#!/usr/bin/env python3
"""Times `import scl` and `configure` with one RTU for each alarm flow of a generated scenario.

Each site gets one gateway. The scenario's trips stay as the forecast, and its other flows are left out.
"""

import argparse
import itertools
import subprocess
import time
from collections import defaultdict
from pathlib import Path

from tables import read_rows, write_rows

POLICY = "sources,destinations,classes,max_flows,max_message_bytes,max_burst_messages,max_messages_per_second\n*,*,trip,,,,\n"


def time_command(label: str, *command: object) -> None:
    start = time.monotonic()
    result = subprocess.run(
        list(map(str, command)), check=False, capture_output=True, text=True
    )
    warnings = result.stderr.splitlines()
    print(f"{label}: {time.monotonic() - start:.2f} s, exit status {result.returncode}")
    print(f"  {len(warnings)} warnings", *warnings[:3], sep="\n  ")


def write_inventory(flatwire: Path, scenario: Path, inventory: Path) -> None:
    """Add the keys, addresses, gateways and services that a deployment has."""

    def generate_key(name: str) -> str:
        command = [str(flatwire), "key", "generate", f"{inventory}/keys/{name}.key"]
        return subprocess.check_output(command, text=True).strip()

    names = ["sites", "relays", "links", "endpoints", "flows"]
    tables = {name: list(read_rows(scenario / f"{name}.csv")) for name in names}
    site_relays = defaultdict(list)
    for relay in tables["relays"]:
        relay["public_key"] = generate_key(relay["name"])
        site_relays[relay["site"]].append(relay["name"])
    for index, link in enumerate(tables["links"]):
        for side, end in enumerate("ab", 1):
            link[f"{end}_address"] = f"10.{index // 256}.{index % 256}.{side}"
            link[f"{end}_interface"] = f"wan{index}"
            link[f"{end}_mac"] = "00:00:00:00:00:00"
    centers = [site["name"] for site in tables["sites"] if site["kind"] != "substation"]
    tables["planners"] = [
        {"name": site, "relay": site_relays[site][0], "public_key": generate_key(site)}
        for site in centers
    ]
    tables["endpoints"] += [
        {"name": site, "home_relays": ";".join(relays[:2])}
        for site, relays in site_relays.items()
    ]
    alarms = (flow for flow in tables["flows"] if flow["class"] == "alarm")
    sites = [
        [flow[column].partition("-")[0] for column in ["destinations", "source"]]
        for flow in alarms
    ]
    tables["services"] = [
        {
            "name": f"rtu-{index}",
            "profile": "iec104",
            # An RTU at its own control center is polled by another.
            "source": centers[centers.index(site) - 1] if site == center else center,
            "destinations": site,
            "listen": f"192.0.2.1:{10_000 + index}",
            "connect": f"172.16.{index // 250}.{index % 250 + 1}:2404",
        }
        for index, (center, site) in enumerate(sites)
    ]
    tables["flows"] = [flow for flow in tables["flows"] if flow["class"] == "trip"]
    for name, rows in tables.items():
        write_rows(inventory / f"{name}.csv", rows)
    (inventory / "policy.csv").write_text(POLICY)


def write_scl(directory: Path, ied_count: int) -> None:
    """Write IEDs that each subscribe to the next. One in ten of those is at another site."""
    addresses, ieds = [], []
    for index, publisher in itertools.pairwise([*range(ied_count), 0]):
        addresses.append(
            f'<ConnectedAP iedName="I{index}"><GSE ldInst="P" cbName="G"><Address>'
            f'<P type="MAC-Address">01-0C-CD-01-00-01</P><P type="APPID">{index:04X}</P>'
            "</Address><MinTime>4</MinTime><MaxTime>1000</MaxTime></GSE></ConnectedAP>"
        )
        data = [
            f'ldInst="P" lnClass="PTRC" lnInst="{i}" doName="Tr"' for i in range(20)
        ]
        members = "".join(f"<FCDA {item}/>\n" for item in data)
        inputs = "".join(f'<ExtRef iedName="I{publisher}" {item}/>\n' for item in data)
        ieds.append(
            f'<IED name="I{index}"><AccessPoint><Server><LDevice inst="P"><LN0>'
            f'<DataSet name="D">{members}</DataSet><Inputs>{inputs}</Inputs>'
            '<GSEControl name="G" datSet="D"/></LN0></LDevice></Server></AccessPoint></IED>'
        )
    communication = "<Communication><SubNetwork>{}</SubNetwork></Communication>"
    text = communication.format("\n".join(addresses)) + "\n".join(ieds)
    directory.mkdir()
    (directory / "grid.scd").write_text(f"<SCL>{text}</SCL>\n")
    rows = [{"ied": f"I{i}", "gateway": f"site-{i // 10}"} for i in range(ied_count)]
    write_rows(directory / "ieds.csv", rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("flatwire", type=Path)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    flatwire, directory = arguments.flatwire, arguments.output_directory
    inventory, key_file = directory / "inventory", directory / "authority.key"
    inventory.mkdir(parents=True)
    write_inventory(flatwire, arguments.scenario, inventory)
    services = list(read_rows(inventory / "services.csv"))
    write_scl(directory / "scl", len(services))
    command = [flatwire, "import", "scl", directory / "scl/grid.scd", "--inventory"]
    time_command(f"import of {len(services)} IEDs", *command, directory / "scl")
    command = [flatwire, "key", "generate", "--authority", key_file]
    subprocess.run(command, check=True, capture_output=True)
    command = [flatwire, "configure", inventory, f"--authority-key={key_file}"]
    command.append(f"--output-directory={directory}")
    time_command(f"first configure of {len(services)} RTUs", *command)
    for label, count in [("1 RTU", 1), ("100 RTUs at one site", 100)]:
        for index in range(len(services), len(services) + count):
            listen = f"192.0.2.1:{10_000 + index}"
            services.append({**services[0], "name": f"rtu-{index}", "listen": listen})
        write_rows(inventory / "services.csv", services)
        time_command(f"configure after adding {label}", *command)


if __name__ == "__main__":
    main()
