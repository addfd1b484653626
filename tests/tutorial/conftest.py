"""One run of the tutorial, whose network all tests share."""

import contextlib
import csv
import os
import re
import select
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from console_harness import REPOSITORY, wait_until

END_MARKER = "--- the commands have ended"


class Tutorial:
    """A shell that has run the commands of docs/tutorial.md, or its first `block_count` blocks."""

    def __init__(
        self, directory: Path, *prefix: str, block_count: int | None = None
    ) -> None:
        self.shell = subprocess.Popen(
            [*prefix, "bash", "-e"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            cwd=REPOSITORY,
            env=os.environ | {"TMPDIR": str(directory)},
        )
        text = (REPOSITORY / "docs/tutorial.md").read_text()
        blocks = re.findall(r"^```sh\n(.*?)^```", text, re.MULTILINE | re.DOTALL)
        self.output = "".join(map(self.run_commands, blocks[:block_count]))
        self.directory = Path(self.run_commands("pwd").strip())

    def run_commands(self, commands: str) -> str:
        """Return the output of `commands`, each of which must succeed within 2 minutes."""
        assert self.shell.stdin and self.shell.stdout
        print(
            commands, "echo " + END_MARKER, sep="\n", file=self.shell.stdin, flush=True
        )
        signal.signal(signal.SIGALRM, lambda *_: pytest.fail(f"timeout: {commands}"))
        signal.alarm(120)
        output = ""
        while (line := self.shell.stdout.readline()) != END_MARKER + "\n":
            assert line, f"a command failed: {commands}\n{output}"
            output += line
        signal.alarm(0)
        print(output)
        return output

    def run_flatwire(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        """Run a command through the relay center-1."""
        command = ["flatwire", *arguments, "--relay=grid/hosts/center-1/api.sock"]
        return subprocess.run(
            command, cwd=self.directory, capture_output=True, text=True, check=False
        )

    def read_rows(self, *arguments: str) -> list[dict[str, str]]:
        """Return the CSV that a command prints."""
        result = self.run_flatwire(*arguments)
        assert result.returncode == 0, result.stderr
        return list(csv.DictReader(result.stdout.splitlines()))

    def find_pid(self, text: str) -> int | None:
        """Return the job of the tutorial's shell whose command line contains `text`."""
        pid = self.shell.pid
        for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
            with contextlib.suppress(OSError):
                if text in Path(f"/proc/{child}/cmdline").read_text().replace(
                    "\0", " "
                ):
                    return int(child)
        return None

    def send_signal(self, text: str, number: signal.Signals) -> None:
        """Signal the job that `find_pid` returns."""
        pid = self.find_pid(text)
        assert pid, f"no job has {text!r}"
        os.kill(pid, number)

    def stop_job(self, text: str, number: signal.Signals = signal.SIGKILL) -> None:
        """End the job that `find_pid` returns."""
        pid = self.find_pid(text)
        assert pid, f"no job has {text!r}"
        # An exiting process loses its command line before it releases its locks and ports.
        with os.fdopen(os.pidfd_open(pid)) as pidfd:
            os.kill(pid, number)
            wait_until(lambda: select.select([pidfd], [], [], 0)[0])

    def start_relay(self, name: str) -> None:
        """Start a relay again. `configure` has restored the paths of a real host in its file."""
        self.run_commands(
            f"host=$PWD/grid/hosts/{name}\n"
            'sed -i "s|/var/lib/flatwire|$host|; s|/run/flatwire|$host|" "$host"/*.toml\n'
            'flatwire relay --config "$host/relay.toml" 2>>"$host/relay.log" &'
        )

    def start_gateway(self, site: str) -> None:
        """Start a gateway again."""
        self.run_commands(
            f"flatwire gateway --config {site}-gateway.toml 2>>{site}-gateway.log &"
        )

    @contextlib.contextmanager
    def cut_lines(self) -> Iterator[None]:
        """Drop every cell between the two substations."""
        self.run_commands(
            "nft 'add table cut; add chain cut input { type filter hook input priority 0; };"
            " add rule cut input ip daddr 127.7.0.0/16 drop'"
        )
        try:
            yield
        finally:
            self.run_commands("nft delete table cut")


@pytest.fixture(scope="session")
def tutorial(tmp_path_factory: pytest.TempPathFactory) -> Tutorial:
    """Its processes end with the suite's PID namespace."""
    assert Path("/proc/net/route").read_text().count("\n") <= 1, (
        "run this through .ci/suites/tutorial.sh"
    )
    return Tutorial(tmp_path_factory.mktemp("tutorial"))
