# 4.8: the lab and the audit passed a dead relay, and failed healthy runs

Found by a model tester, with four scripts (`observer/lab_*`, `observer/audit_two_direction_capture`).

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| Exit status 0 after a relay aborted | A scheduled crash reaped the child and discarded its status | `kill` keeps an earlier exit for the next check | `exit_before_a_scheduled_crash_is_reported` |
| Silence at the start of captures | Each packet socket took 33 ms to open, within a lead of 200 ms | The sockets open before time 0 is chosen | The script only; it needs root and 20 captures |
| A listed pause violated P1 | The outage ended at the first cell, before the catch-up | It ends when the sender is on schedule again, after at most 1 s | `catch_up_belongs_to_the_pause_that_caused_it` |
| Wrong verdicts for two directions in one file | Each direction ended at its own last cell, a short one counted as foreign, and names ignored outages | Both are checked over the whole file, and outages count in the choice of names | `opposite_direction_shows_that_the_capture_outlasted_a_sender` |

Cost: late cells that directly follow a listed outage are exempt for 20 times their lateness, up to 1 s. A model that reviewed the first fix found that it exempted any lateness for the whole second. A sender that dies within its first 16 cells still
counts as foreign packets, which fails the audit.
