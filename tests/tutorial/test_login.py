"""A console on a site LAN address, and what the event log says about users."""

import base64
import contextlib
import ssl
import subprocess
import urllib.error
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import pytest
from conftest import Tutorial
from console_harness import open_page, read_until, start_process, wait_until
from playwright.sync_api import expect

ADDRESS = "192.0.2.10"
URL = f"https://{ADDRESS}:9470/"
PASSWORD = "grüße: from the control room"


def create_certificate(directory: Path) -> None:
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout console.pem -out console.crt"
    options = ["-subj", "/CN=console", "-addext", f"subjectAltName=IP:{ADDRESS}"]
    subprocess.run(
        [*command.split(), *options], cwd=directory, check=True, capture_output=True
    )


def format_user(name: str, password: str) -> str:
    return subprocess.check_output(
        ["flatwire", "console-password", name], input=password + "\r\n", text=True
    )


def list_options(directory: Path) -> list[str]:
    return [
        f"--listen={ADDRESS}:9470",
        f"--tls-certificate={directory}/console.crt",
        f"--tls-private-key={directory}/console.pem",
        f"--password-file={directory}/passwords",
    ]


@pytest.fixture(scope="module")
def directory(tutorial: Tutorial) -> Iterator[Path]:
    """Run a second console, whose files are in the result."""
    tutorial.run_commands(f"ip address add {ADDRESS} dev lo")
    create_certificate(tutorial.directory)
    (tutorial.directory / "passwords").write_text(format_user("anna", PASSWORD))
    relay = f"--relay={tutorial.directory}/grid/hosts/center-1/api.sock"
    with start_process(
        "flatwire", "console", relay, *list_options(tutorial.directory)
    ) as console:
        read_until(console, URL)
        yield tutorial.directory


def fetch_status(directory: Path, path: str, credentials: str = "") -> int:
    token = base64.b64encode(credentials.encode()).decode()
    headers = {"Authorization": f"Basic {token}"} if credentials else {}
    context = ssl.create_default_context(cafile=directory / "console.crt")
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    try:
        return opener.open(urllib.request.Request(URL + path, headers=headers)).status
    except urllib.error.HTTPError as error:
        return error.code


def read_changes(tutorial: Tutorial, event: str) -> str:
    rows = tutorial.read_rows("events", "changes")
    return "\n".join(row["detail"] for row in rows if row["event"] == event)


def test_console_off_loopback_requires_tls_and_a_password_file(
    tutorial: Tutorial, directory: Path
) -> None:
    listen, certificate, key, passwords = list_options(directory)
    (directory / "plain").write_text("# Users\nanna:secret\n")
    for options, expected in [
        ([], "are required"),
        ([passwords], "are required"),
        ([certificate, key], "are required"),
        (
            [certificate, key, "--password-file=plain"],
            "plain, line 2: expected NAME:HASH",
        ),
    ]:
        result = tutorial.run_flatwire("console", listen, *options)
        assert result.returncode == 2 and expected in result.stderr


def test_only_a_listed_user_gets_a_page_and_failures_are_recorded(
    tutorial: Tutorial, directory: Path
) -> None:
    for path in ["", "main.js", "metrics", "api/overview", "api/flows"]:
        assert fetch_status(directory, path) == 401
        assert fetch_status(directory, path, f"anna:{PASSWORD}") in [200, 503]
    for credentials in ["anna:wrong", "anna:", "nobody:", f"{PASSWORD}:anna"]:
        assert fetch_status(directory, "metrics", credentials) == 401
    for cause in ['wrong password for "anna"', "an unknown user"]:
        wait_until(
            lambda cause=cause: (
                f"{cause} from {ADDRESS}" in read_changes(tutorial, "login_failed")
            )
        )
    assert "grüße" not in read_changes(tutorial, "login_failed")
    credentials = {"username": "anna", "password": PASSWORD}
    with open_page(URL, http_credentials=credentials, ignore_https_errors=True) as page:
        expect(page.locator("#panel")).to_contain_text("NORTH_P1.PROT.Intertrip")


def test_new_password_and_certificate_apply_without_a_restart(directory: Path) -> None:
    assert fetch_status(directory, "metrics", f"anna:{PASSWORD}") == 200
    with (directory / "passwords").open("a") as file:
        file.write(format_user("anna", "a second password"))
    wait_until(lambda: fetch_status(directory, "metrics", f"anna:{PASSWORD}") == 401)
    create_certificate(directory)

    def is_renewed() -> bool:
        with contextlib.suppress(urllib.error.URLError):
            return fetch_status(directory, "metrics", "anna:a second password") == 200
        return False

    wait_until(is_renewed)


def test_event_log_names_who_published_what_and_a_refused_account(
    tutorial: Tutorial,
) -> None:
    expected = 'publish by "uid 0": version 2: add service north-rtu'
    assert expected in read_changes(tutorial, "operator_command")
    # It keeps the right to search the test's directories, which only root has.
    command = "setpriv --reuid=54321 --inh-caps=+dac_override --ambient-caps=+dac_override flatwire status"
    assert "54321" in tutorial.run_commands(f"! {command} 2>&1")
    wait_until(lambda: "user ID 54321" in read_changes(tutorial, "login_failed"))
