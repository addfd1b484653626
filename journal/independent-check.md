# Independent check of the promises

The simulator, the replay driver and the audit were written together with the product, and can share
its mistakes. `tests/promises/` was written from the requirements and the manual, by a model that
wrote none of the product. It uses only `flatwire lab up`, the Python client, the CLI and the
console's metrics.

```sh
cargo build --release && tests/promises/run.sh    # as root; --plans, --seed and --jobs are optional
```

## Promises and checks

*Safety* checks hold under any host stall, given 40 s to recover. `.ci/suites/promises.sh` runs them
on the `short` plan. *Timing* checks need a host that runs every process within about 250 ms.

| | Promise | `check_…` | Kind |
|---|---|---|---|
| P1 | Only UDP cells of the scheduled size cross a link | `cell_size` | safety |
| P1 | The cell rate is the scheduled one, in calm and storm | `cell_rate` | timing |
| P2 | A grant has the requested bound and protection; a refusal has a cause | `grants`, `disjoint_routes` | safety |
| P2 | Booked payload fits each link | `booked_rate` | safety |
| P3 | No duplicate, reordering or corruption, also across sessions | `duplicates`, `order`, `integrity` | safety |
| P3 | Nothing older than its bound is delivered; a reported age is an upper limit | `age` | safety |
| P3 | `confirmed` was delivered; `rejected` and `not_delivered` were not | `outcomes` | safety |
| P3 | Each message gets a result | `silent_loss` | safety |
| P3 | It comes within the bound plus 1 s | `result_delay` | timing |
| P3, P4 | A flow with a surviving route loses nothing; forwarding and restarted senders need no planner | `owed_delivery` | timing |
| P3 | Senders see `degraded` and `down` | `flow_states` | timing |
| P4 | No granted flow is dropped; no closed or refused one exists | `ledger_contents`, `spurious_close` | safety |
| P2, P4 | A repeated open makes one flow with one bound; identifiers are not reused | `flow_identity` | safety |
| P4 | An earlier attempt of an answered open or close has no effect | `ledger_contents`, `spurious_close` | safety |
| P4 | A minority grants nothing, nor does a majority that needs an old or empty disk | `minority` | safety |
| P4 | Admission continues with a majority | `admission_delay` | timing |
| P4 | Closed flows free their reservations | `reservation_leak` | safety |
| P4 | The emptied grid admits as many flows as at first | `capacity_leak` | timing |
| | Traffic, protection, admission and every planner recover; no process exits | `recovery` | safety |

`test_checks.py` plants at least one fault for each check in a small valid record.

## Method

The grid has two ingress, three transit, two egress and three or five control-center relays, each in
a network namespace. Two senders and three receivers, single- and dual-homed, are separate processes
that append what they see to one file, on one monotonic clock. Twelve permanent flows run beside ten
threads that open, use and close flows until the links are full. One second in three is a storm, and
some bursts exceed the contract on purpose. The ledger is listed up to ten times a second, through
every relay in turn.

| Plans | Faults |
|---|---|
| `transit`, `edge` | Kill, pause, partition, one-way cut and wiped state of a relay; 10% loss; both homes; every route; the whole grid |
| `links` | Three links cut one way at once |
| `planners`, `five-planners` | Kill, pause and partition of the leader, a majority and all |
| `disks` | Old and empty disks: on the leader, beside a lagging follower, and on both followers |
| `clients` | Killed and paused senders and receivers; clients and relays that restart with no planner |
| `rolling` | Each home relay is killed as soon as the sender sees `protected` |
| `replay` | Sessions are replaced while a paused relay holds fresh copies |
| `long-pause`, `long-partition` | 72 s, which outlasts the ledger's memory of closed names |
| `random` | 64 faults, up to four at once |

## Findings

In 33 runs on successive versions, with 457 faults, 632,394 offered messages, 10,854 grants and 14,492
flow lists, no safety check failed. The timing checks and the records showed the following.

| | Finding | Reproduction | Cause | State |
|---|---|---|---|---|
| 1 | A dual-homed flow was `protected` while one relay was a single point of failure | Kill one home; 12 of 12 times. A rolling restart then lost messages | The state only counted routes | Fixed |
| 2 | A sender with one home cut off could not open or close flows | 5.08 s for an open; with a 2 s timeout, `pending` for all 72 s | The client changed homes only on the relay's own 5 s timeout | Fixed for repeated requests |
| 3 | The refusal for a dead destination named no relay | Kill its only home, then open a trip: "no routes" after 2.04 s, so a 2 s timeout never got an answer | It was treated as a temporary lack of routes | It names the relay |
| 4 | The leader leaked capacity until the next election | After faults of home relays the empty grid admitted 62 flows, not 63, while every reservation metric was 0 | A repair can add a route equal to one that it removes (4 of 1,555 random repairs). The leader's speculative ledger booked it again, and the replicated ledger did not | Fixed; the three plans that had shown it then passed once each |
| 5 | The manual said that a late pacer never changes the number of cells | 23 skipped slots, with at most 13 ms of lateness, on a nearly full link | Catching up is capped | Manual corrected |

Wrong guesses and changes to the check itself:

- The first capacity probe waited 3 s after closing all flows, and found 57 to 60 of 63. That was the
  hold time, which is several seconds on full links. It now waits until the metrics are 0.
- The probe was then replaced by the metrics alone, which looked more direct. They cannot show
  finding 4, so both are used.
- Seven clusters at once on 12 shared cores, at a load average near 100, lost owed messages in four
  plans. No safety check failed. The same plans passed with three or four clusters, so the default
  is three. The report prints the recorder's longest stall, and excuses nothing by it.
- The clients' operation timeout rose from 2 s to 2.5 s, above the documented 2 s of repeated searches.

## All plans on one commit

All 13 plans ran once on `cffd4d9`, with seed 1 and `--jobs 5`, on 32 cores shared with a CI run. They
recorded 186 faults, 257,930 offered messages, 3,960 grants and 4,851 flow lists. **Twelve passed, and
`disks` failed `recovery`.** No other check failed. The last fault and the leak checks of `disks` did not run.

After both followers restarted with empty disks, there was no leader and no grant for the 40 s until the
timeout. Open flows kept delivering, and the former leader kept its 12 flows. The recorder's longest stall
in that plan was 0.18 s. All three planners stayed in the first term of the new epoch, so no election began.

The cause was derived from the logs and openraft's source. `advance_epoch` in the boot rule created a vote
for `PlannerId::default()`, which is planner 0, and that planner was the running leader. When a leader
receives a higher vote for itself, openraft keeps its old leader state and sets no election timer. The
empty planners may not campaign. The line dates from the planner's first commit, `46df2f9`. The plan does not
choose the leader, so a run that passes need not have covered this case.

`9e71a75` fixes it: the vote that opens an epoch names planner 255, which cannot exist because a network has
at most 64. Its regression test, `admission_resumes_under_each_leader_after_both_followers_are_wiped`, runs
in virtual time with each of the three planners as leader. It failed before the fix and passes after it.

All 13 plans then ran once on `9e71a75`, with the same checks, limits, seed and `--jobs 5`, again beside a
CI run. They recorded 187 faults, 244,373 offered messages, 3,864 grants and 4,994 flow lists. **All 13
passed every safety and timing check.** The longest recovery took 6.0 s, in `random`, and the recorder's
longest stall was 0.30 s. In `disks`, recovery took 0.7 s after both followers restarted with empty disks.
The leader at that fault was planner 1, so this run did not repeat the failing case. The evidence for
planner 0 is the regression test alone.

## Review of corrected tests

A script listed each hunk in the history that changes or removes lines of a test, or adds lines
inside one, and those were read. Corrections made before a test's first commit are not in the history.

| Commit | Less strict because | Outcome |
|---|---|---|
| `867e8d4` | Moving flows for an alarm was no longer tested, or done | Restored in `5b77f57` |
| `95b46ea` | A link-state report covered one link, not all of a relay | Restored in `f31a3af` |
| `33f56ff` | Any selected line on the map passed for a second route | Restored in `f9b86a6` |
| `1571417`, `a9d2411` | The gateway tests got faster, shorter links | Kept; the assertions are unchanged |
| `e1cc90f` | The audit accepts paths that are not disjoint in a grant that arrives rerouted and `protected` | Kept; such paths are stale. `disjoint_routes` checks the ledger's |
| `c731538` | The least wait between the two steps of a repair fell from the bound to 20 ms | Kept; the product's rule changed in the same commit |
| `5045ddd` | The simulator's release timeout uses the longest hold seen while it waits, not the current one | Kept; a scheduled release keeps its time, and a permanent leak still fails |
| `2bd17c8` | Routes that share a home may end as `degraded`, and the product's own `needs_repair` decides that | Kept; an omitted repair now fails, and `recovery` here requires `protected` |
| `28993ba`, `e1c8f3a` | Test clusters run without real-time priority, and fewer at once | Kept; no assertion was weakened |

The revocation test on real processes removes the relay and no longer replaces its key. Two tests in
virtual time still assert that a replaced key loses its sessions, and the manual gives the 60 s that
this takes. The other changes in `flatwire-control` are as strict or stricter. The review ends at `b90affe`.

## Not covered

- Delivery of 40 ms trips is not asserted, because Python on a shared host stalls for longer. They
  take part in every safety check. Owed delivery is asserted for bounds of 400 ms and more.
- Send times within 1 ms, and statistical leaks. Six link directions are captured.
- The admission test itself: `booked_rate` is only a necessary condition.
- Recovery times are printed, not asserted. Routes are short, mostly two hops.
- Loss of unsynced writes, clock drift, added latency, `planner restore`, `--lost-planner` and
  network updates.
- Site loss, conduit cuts, flapping links, wall-clock steps and the replacement of a planner. Only the
  product's own tests, listed in `docs/faults.md`, inject these.
- `grants` compares the protection level and not the route count, so it accepts a grant that arrives `degraded`.
- The two [remaining limits of retries](retried-requests.md#what-remains). The clients repeat each request
  until it has a result. The 33 earlier runs also missed the five wrong results described there.
