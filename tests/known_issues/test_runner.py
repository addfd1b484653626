"""Only a case's own verdict counts as the expected failure, and the README lists each bug."""

import re
import tomllib

import pytest
from main import DIRECTORY, RUN_COUNT, evaluate_case, evaluate_regression

PASS, FAIL = (0, "PASS: delivered\n"), (1, "log\nFAIL: lost\n")


@pytest.mark.parametrize(
    ("results", "expected"),
    [
        ([FAIL], "XFAIL"),
        ([PASS, FAIL], "XFAIL"),
        ([PASS] * RUN_COUNT, "XPASS"),
        ([(2, "SET-UP FAILED"), FAIL], "ERROR"),
        ([(1, "Traceback\nImportError")], "ERROR"),
        ([(0, "")], "ERROR"),
    ],
)
def test_verdict(results, expected):
    assert evaluate_case(iter(results).__next__)[0] == expected


@pytest.mark.parametrize("result", [PASS, FAIL, (2, "SET-UP FAILED"), (0, "")])
@pytest.mark.parametrize(("stall_s", "failure"), [(0.04, "ERROR"), (0.06, "STALLED")])
def test_fixed_bug_must_pass_unless_its_cores_stalled(result, stall_s, failure):
    verdict, _ = evaluate_regression(*result, stall_s)
    assert verdict == ("PASS" if result == PASS else failure)


def test_readme_lists_each_bug():
    section = (DIRECTORY / "../../README.md").read_text().split("## Known issues")[1]
    bugs = tomllib.loads((DIRECTORY / "cases.toml").read_text())["bugs"]
    assert set(bugs) <= set(re.findall(r"^\| (\S+) \|", section, re.MULTILINE))
