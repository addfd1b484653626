"""Writes random small inventories, and plans them."""

import random
import shutil

from deployment import read_rows, write_rows

HEADER_BYTES = 66  # Ethernet, IPv4 and UDP overhead, as `flatwire schedule` counts it.


def write_random_inventory(deployment, seed):
    generator = random.Random(seed)
    sites = ["center"] + [f"sub{index}" for index in range(generator.randint(2, 5))]
    relays = {
        site: [
            f"{site}-{index + 1}"
            for index in range(2 if site == "center" else generator.randint(1, 2))
        ]
        for site in sites
    }
    links = [tuple(names) for names in relays.values() if len(names) == 2]
    links += [
        (relays[a][-1], relays[b][0]) for a, b in zip(sites, sites[1:] + sites[:1])
    ]
    for _ in range(generator.randint(0, 3)):
        a, b = (generator.choice(relays[site]) for site in generator.sample(sites, 2))
        links += [(a, b)] * ((a, b) not in links and (b, a) not in links)
    endpoints = {
        f"{site}-ied{index}": names[: generator.randint(1, 2)]
        for site, names in relays.items()
        for index in range(2)
    }
    deployment.write_inventory(links, endpoints, ["center-1"], schedule=None)
    rows = read_rows("inventory/links.csv")
    for row in rows:
        is_local = row["a"].split("-")[0] == row["b"].split("-")[0]
        row.update(
            latency_ms=0.1 if is_local else generator.choice([0.5, 1, 2, 3]),
            capacity_bps=10**9
            if is_local
            else generator.choice(
                [1_544_000, 2_048_000, 2_048_000, 4_000_000, 10_000_000, 34_000_000]
            ),
        )
    write_rows("inventory/links.csv", rows)
    standing_share, flows = generator.choice([0, 0.5, 1, 1]), []
    for index in range(generator.randint(5, 50)):
        source, *destinations = generator.sample(
            list(endpoints), generator.choice([2, 2, 2, 3])
        )
        flow_class, deadline_ms = generator.choice(
            [
                ("trip", 40),
                ("trip", 40),
                ("alarm", 40),
                ("control", 100),
                ("telemetry", 1000),
            ]
        )
        flows.append(
            {
                "name": f"flow-{index}",
                "source": source,
                "destinations": ";".join(destinations),
                "class": flow_class,
                "deadline_ms": deadline_ms,
                "max_message_bytes": generator.choice([64, 250, 512, 1400]),
                "burst_messages": generator.choice([1, 3, 8]),
                "peak_messages_per_second": generator.choice([1, 10, 100]),
                "standing": generator.random() < standing_share,
            }
        )
    write_rows("inventory/flows.csv", flows)


def run_plan(deployment, inventory, output, *options):
    text = deployment.run_cli(
        "plan", inventory, "--output-directory", output, *options
    ).stdout
    return text, {
        row["flow"]: row
        for row in read_rows(f"{output}/admissions.csv")
        if row["outcome"] == "admitted"
    }


def copy_with_rates(name, rates):
    shutil.copytree("inventory", name)
    write_rows(
        f"{name}/links.csv",
        [
            {
                **row,
                "capacity_bps": rates.get((row["a"], row["b"]), row["capacity_bps"]),
            }
            for row in read_rows("inventory/links.csv")
        ],
    )
