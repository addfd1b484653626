"""A real cluster for the tests. FLATWIRE names the binary."""

import json
import os
import subprocess

import pytest


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    lab = [os.environ["FLATWIRE"], "lab"]
    output_option = ["--output-directory", directory]
    subprocess.run([*lab, "generate", "--relays", "6", *output_option], check=True)
    with subprocess.Popen(
        [*lab, "up", directory, *output_option], stdout=subprocess.PIPE, text=True
    ) as process:
        assert any("is ready" in line for line in process.stdout)
        yield json.loads((directory / "cluster.json").read_text())
        process.terminate()
