# Four leads about the operator's tools

**Found by** model testers, as leads on release 0.5.0. Each test below reproduces its lead without the fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After `api.sock` was deleted, no client could connect and the relay reported no fault | The relay bound its Unix sockets once | After each second without a connection it checks the file, binds again, and reports a fault while that fails. The planner's socket too | `deleted_socket_is_a_fault_until_it_is_recreated` |
| `status --json` named a dead planner as `relay.leader` | A relay notices only when one of its requests fails | `status` asks the planners anyway, and names none unless one leads a majority | `status_names_no_dead_leader` |
| `audit history` passed an owed miss whose flow had no row in `admissions.csv` | A flow without a grant is owed nothing | The violation `MissingAdmission` | `absent_admission_row_hides_no_owed_miss` |
| A report with missed alarms was green | Its first sentence and its colors counted only trips | It names the misses of each class, and any prevents green | `missed_alarms_prevent_green` |

**Cost.** One `stat` a second for each socket.

**Limit.** The relay's own answer to the management API still names the planner that last acted as leader. The console and its alerts ask the planners.
