"""`configure` ignores the order of rows.

Trigger: two rows of policy.csv for different sources are exchanged. Control: rows of endpoints.csv are.
"""

from case import IS_CONTROL
from deployment import Deployment, run_case


def main(binary):
    deployment = Deployment(binary, "a-b b-c a-c", "abc", {"first": "a", "second": "c"})
    deployment.policy = ["first,*,*,,,,", "second,*,*,,,,"]
    deployment.configure()
    if IS_CONTROL:
        deployment.endpoints = dict(reversed(deployment.endpoints.items()))
    else:
        deployment.policy.reverse()
    first_line = deployment.configure().stdout.splitlines()[0]
    return "unchanged" in first_line, first_line


run_case(main)
