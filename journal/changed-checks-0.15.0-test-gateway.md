# Changed checks of the gateway, the console and the package in 0.15.0

A model tester compared each with its form in release 0.14.0.

| Check | Change | Verdict |
|---|---|---|
| `udp-polls` | Ends with the expected failure of GU1 | Stricter. It waits for the same clients as before. A stall only starves more clients, so it cannot end the expected failure. It passes with `--safety-only` |
| `host_faults.sh`, `interface_stacks.sh` | The status line must have its suffix | Stricter. The deployment suite passes |
| `packaging.sh` | Also verifies the path unit | Stricter. The units' checks pass in a container with the package |
| `test_report_and_events_of_a_service_include_its_earlier_flow`, `frame_reaches_the_lan_of_its_row_or_none` | One more assertion each | Stricter |
| The console's synthetic overlay | Finds a scan's cursor by search | As strict. The old index was wrong for a circuit, whose identifier is no position in the list |

The new device tests gave their expected results in 4 of 4 runs, each on two cores of an overloaded host.
