"""A `publish` that is repeated from another directory exits 0, although a link that its version changes is out of service."""

from case import run_shell
from deployment import Deployment, run_case


def main(binary):
    deployment = Deployment(
        binary, "a-b b-c a-c", "a", {"source": "a", "sink": "b"}
    ).start()
    deployment.cut_links(["b-c"])
    deployment.links["b-c"]["latency_ms"] += 1
    deployment.configure()
    first = deployment.run_cli(
        "publish deployment/network.toml --wait-s 3", "a", check=False
    )
    assert first.returncode != 0, first.stdout
    run_shell("mkdir copy; cp deployment/network.toml copy")
    second = deployment.run_cli(
        "publish copy/network.toml --wait-s 10", "a", check=False
    )
    return (
        second.returncode != 0,
        f"the repeated command exited {second.returncode} while the link b-c is cut",
    )


run_case(main)
