"""Only a case's own verdict counts as the expected failure, and the manual lists each bug."""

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


@pytest.mark.parametrize(
    ("result", "stall_s", "is_timed", "expected"),
    [
        (PASS, 0.06, True, "PASS"),
        (FAIL, 0.04, True, "ERROR"),
        (FAIL, 0.06, True, "STALLED"),
        (FAIL, 0.06, False, "ERROR"),
        ((2, "SET-UP FAILED"), 0.04, False, "ERROR"),
        ((2, "SET-UP FAILED"), 0.06, False, "STALLED"),
        ((1, "Traceback\nImportError"), 0.06, True, "ERROR"),
        ((0, ""), 0.06, True, "ERROR"),
    ],
)
def test_verdict_of_a_fixed_bug(result, stall_s, is_timed, expected):
    assert evaluate_regression(*result, stall_s, is_timed)[0] == expected


def test_manual_lists_each_bug():
    section = (DIRECTORY / "../../docs/known-issues.md").read_text()
    bugs = tomllib.loads((DIRECTORY / "cases.toml").read_text())["bugs"]
    assert set(bugs) <= set(re.findall(r"^\| (\S+) \|", section, re.MULTILINE))
