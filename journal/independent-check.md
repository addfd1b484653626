# Independent check of the promises

The simulator, the replay driver and the audit were written together with the product, and can share
its mistakes. `tests/promises/` was written from the requirements and the manual, by a model that
wrote none of the product. It uses only `flatwire lab up`, the Python client, the CLI and the
console's metrics.

```sh
cargo build --release && tests/promises/run.sh    # as root; --plans and --seed are optional
.ci/suites/upgrades.sh    # the upgrade plans; PREVIOUS_RELEASE names the commit on which they start
```

## Promises and checks

*Safety* checks hold under any host stall, given 40 s to recover. `.ci/suites/promises.sh` runs them
on nine plans, and `upgrades.sh` on four from release 0.12.0 and two from 0.14.0. *Timing* checks need a host that runs every process within about 250 ms.

| | Promise | `check_…` | Kind |
|---|---|---|---|
| P1 | Only UDP cells of the scheduled size cross a link | `cell_size` | safety |
| P1 | The cell rate is the scheduled one, in calm and storm | `cell_rate` | timing |
| P2 | A grant has the requested bound and protection; a refusal has a cause | `grants`, `disjoint_routes` | safety |
| P2 | No protection is granted while one of two homes is dead | `failed_homes` | timing |
| P2 | Booked payload fits each link | `booked_rate` | safety |
| P3 | No duplicate, reordering or corruption, also across sessions | `duplicates`, `order`, `integrity` | safety |
| P3 | Nothing older than its bound is delivered; a reported age is an upper limit | `age` | safety |
| P3 | `confirmed` was delivered; `rejected` and `not_delivered` were not | `outcomes` | safety |
| P3 | Each message gets a result | `silent_loss` | safety |
| P3 | It comes within the bound plus 1 s | `result_delay` | timing |
| P3, P4 | A flow with a surviving route loses nothing; forwarding and restarted senders need no planner | `owed_delivery` | timing |
| P3 | Senders see the state and the survived failures that the routes give | `flow_states` | timing |
| P3 | No flow list reports more than the routes give | `listed_health` | safety |
| P4 | The ledger holds exactly the published circuits; a revoked one delivers again only while every relay of its route is outdated | `listed_circuits`, `revoked_circuits` | safety |
| P4 | A close that the library repeats reports the flow as open | `close_results` | safety |
| P4 | No granted flow is dropped; no closed or refused one exists | `ledger_contents`, `spurious_close` | safety |
| P2, P4 | A repeated open makes one flow with one bound; identifiers are not reused | `flow_identity` | safety |
| P4 | Identifiers increase, also after quick elections and a rollback of every planner's disk | `identifier_order` | safety |
| P4 | A deposed leader lists nothing outdated | `ledger_contents` | safety |
| P4 | An earlier attempt of an answered open or close has no effect | `ledger_contents`, `spurious_close` | safety |
| P4 | A minority grants nothing, nor does a majority that needs an old or empty disk | `minority` | safety |
| P4 | Admission continues with a majority | `admission_delay` | timing |
| P4 | It resumes 150 ms after the leader's exit, and 1 s after its pause | `failover_delay` | timing |
| P4 | A restore returns no repaired flow to a failed relay, unless a core stalled for 50 ms | `restored_routes` | safety |
| P4 | Only trips keep a standby route for over 4 s; with any stalls, for over 15 s | `standby_expiry`; `standby_leak` | timing; safety |
| P4 | Closed flows free their reservations | `reservation_leak` | safety |
| P4 | The emptied grid admits as many flows as at first | `capacity_leak` | timing |
| P4 | No relay keeps a flow that the ledger lacks | `relay_flow_leak` | safety |
| Gateway | A UDP reply reaches only the client that asked, at most once | `udp_replies` | safety |
| Gateway | A frame or datagram arrives intact, at most once, in order and within its bound, and never returns to its LAN | `lan_order`, `lan_age` | safety |
| Gateway | No packet with an address outside the prefixes arrives, nor a datagram of another `publisher` | `lan_addresses` | safety |
| Gateway | A handover loses nothing, also while one relay or all planners fail; nor do trips and sparse connections beside a transfer | `lan_losses` | timing |
| Gateway | A selected frame or datagram that is lost raises an alarm | `lan_alarms` | timing |
| Report | A report that is `complete` counts every lost trip | `reported_failures` | safety |
| Report | Over 3 s of lost trips are an outage or a gap, and delivered ones are no outage | `reported_outages` | timing |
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
| `five-disks` | Old or empty disks on two of five planners, alone and in a full restart |
| `fenced` | A paused receiver is replaced in a storm, and then resumes |
| `failover`, `five-failover` | True and false failure hints: the leader, its relay or both fail; a lagging follower; the successor fails too |
| `retries` | Homes pause for about the 400 ms after which a client leaves them, with and without a leader crash; a second client closes a pending open |
| `restoration` | A transit relay and the leader crash together; a second transit relay crashes once protection is back |
| `lossy-links` | 40% loss takes every direct path out of service; delivery is owed once it ends |
| `backlog` | Bursts of 800 trips, alarms and telemetry messages on one connection; sessions end while their requests wait at a paused relay |
| `realtime` | The same bursts, pauses and crashes with the default pacer and a real-time event loop on three relays |
| `alarms` | 240 alarms and 80 trips at one instant, over links; a relay, the leader or the receiver fails inside the burst |
| `short-stalls` | A standby replaces a receiver that stalls for 10 to 900 ms |
| `one-home` | The same while one home is paused, cut off, dead or unknown to the standby |
| `lost-fence` | The same, and every home restarts before the predecessor reads its fence |
| `abandoned-close` | A paused home holds a close while a new client is granted that flow |
| `setup-storm` | 32 more threads open and close flows until every log is cut; the leader then fails, also while a follower needs a snapshot |
| `power-loss`, `short-power-loss` | In that storm one, two or all planners, and two homes, lose what they have not synced to their ext4 images |
| `full-links` | A relay and then the leader fail while idle flows take all capacity that becomes free |
| `slower-network` | In a setup storm, four versions lengthen the planners' round trips, so each restarts Raft; the leader fails after three of them |
| `frozen-routes` | With no planner, up to two relays and three links fail. All twelve flows must report exactly what trying each single failure on their listed routes gives |
| `weaker-network` | Versions put every link of both egresses in one risk group, or remove two links of a home by force; each is then undone |
| `late-restore` | A backup of full links is restored after a version with half the cells and a stricter policy, with the local relay running and stopped |
| `circuits` | With no planner: cold starts after a repair, with one transit relay missing, and a restart of each relay, in which circuits lose nothing |
| `circuit-changes` | Six versions drain a link under the circuits; a close and an open with another specification are refused |
| `circuit-disks` | Cold starts with no planner, on disks that lack one circuit and list a revoked one, and on empty disks of up to all relays |
| `outdated-routes` | Every relay of a revoked circuit starts on an old or empty disk while the control centers are paused. The circuit must stop once the homes have the later version |
| `first-messages` | Flows send one message as soon as they are granted, which is owed, while one relay or the leader is killed or paused |
| `double-failures` | With no planner, one relay or link of each route of a trip flow fails. It must be `down`, and its spare copies must deliver every trip |
| `repaired-restore` | A backup is restored after a transit relay has failed and the flows are repaired. They must lose nothing |
| `clock-pauses` | An ingress, also with its sender, a transit relay or an egress is paused with its clock for 2 ms to 1 s. A stall follows every second pause. Needs `cc` |
| `lost-proposals` | Both followers die in a setup storm, so egresses install flows that only the leader's log has. It then fails or loses its disk, beside a failed home |
| `unnamed-receivers` | A sender with generated gRPC stubs names no receiver. Each home fails; the receiver restarts while one egress is away; two receivers run across a partition; ingresses stop for about one lease |
| `proxies` | Every client and planner is behind a proxy, and no burst may add a frame. Proxies, their relays and their TCP connections fail inside bursts |
| `pre-shared-keys` | Every link gets a key. Five rotations, each while a relay is away, and then cold starts, also on empty disks |
| `udp-polls` | Three clients poll each of three devices: one replies to the source port, one to a fixed port, and one has no `connect`. Gateways and their homes fail |
| `availability` | A device sends 50 trips a second through 19 faults. Each fault's report is compared with what arrived |
| `handovers` | Two redundant pairs on bridged LANs carry GOOSE, multicast, datagrams and polls. One or both get `SIGTERM`, and up to 0.2 s later a transit relay, a home or every planner fails |
| `interrupted-handovers` | In a handover either gateway is killed or paused, or loses 30% of its partner's datagrams, the large ones or all |
| `routed-transfers` | TCP in both directions and a UDP flood fill an IP service, beside trips, a sparse connection and four kinds of forbidden addresses. Each relay and gateway fails |
| `deposed-leaders` | A paused leader resumes, often cut off, while flow lists wait at its relay; both followers fail |
| `quick-rollbacks` | Two leaders of five planners die in a row, and every disk is then rolled back |
| `proxy-stalls` | Both homes, or both proxies, pause for 2 to 256 ms under bursts of online flows; the homes restart with no planner |
| `mixed-releases` | Nodes fail in a grid of both releases, and each restart changes the release. The leader and a relay then fail during `upgrade finalize` |
| `upgrade` | All nodes at once, with a forgotten relay and planner that `status` must name. Configurations must pass `check`, and event logs must keep every old row |
| `upgrade-storm` | The same in a setup storm, with a snapshot and a cut log. Paused homes then make the old client repeat its closes |
| `upgrade-restore` | New planners restore an old backup |
| `downgrade` | An upgrade and a new version, and then the documented way back |

## Findings before 0.1.0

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

### All plans on one commit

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

### Review of corrected tests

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

## Findings before 0.2.0

| | Finding | Reproduction | Cause | State |
|---|---|---|---|---|
| 6 | A protected flow lost every route while its links still passed cells. New since 0.1.0 | `lossy-links`, side by side: `f22aab9` lost 98 owed deliveries, and 83 of 546 flow lists had a destination without a route. 0.1.0 lost none, with 0 of 497 | Since `d07a066`, a repair on full links first released every route that was out of service, the last one too | `09df1b0` keeps a leg's last routes for 10 s, or 1 s through an unreachable relay |
| 7 | **Safety:** a replaced receiver took messages older than its successor's. Also in 0.1.0 | `fenced`: 3 of 3 replacements of the dual-homed receiver, on `6f43107` and on 0.1.0 with its own client | After a pause, the application got a turn between the waiting messages and the fence behind them | `6d0f723` delivers nothing after a stall until a ping is answered. Stalls under 350 ms remain, as an assumption in the manual |

Both first appeared by chance, in `planners` and `replay`; the two plans were then written to repeat them.

### Runs

Seed 1, on 32 cores that also ran builds, simulations or CI, at load averages of up to 66. Each row is one
run of each of its plans.

| Commit | Plans passed | Faults | Offered messages | Failures |
|---|---|---|---|---|
| `dd415a8` | 11 of the 13 older plans | 187 | 267,563 | `planners`: finding 6. `long-pause`: `cell_rate`, 481 of 500 cells a second in storms |
| `dd415a8` | 4 of 11 new plans, as first written | 187 | 427,601 | `upgrade-cold`, `lossy-links`: errors of the check, below. `upgrade-planners-first`: finding 6. `upgrade-relays-first`, `backlog`, `realtime`: both an error of the check and starved relays. `five-failover`: `cell_rate` and `recovery`, with starved relays for all 40 s |
| `f22aab9` | 5 of the 6 corrected plans | 116 | 264,027 | `backlog`: `capacity_leak`, with a link out of service during the probe |
| `6f43107` | 15 of 24 | 386 | 633,695 | `replay`: finding 7. `lossy-links`: finding 6. With starved relays: `owed_delivery` in `clients`, `rolling`, `long-pause`, `failover` and `five-failover`, which also show finding 6, and in `long-partition`; `capacity_leak` in `disks` and `failover` |
| `09df1b0` | **25 of 25** | 395 | 629,740 | None. Both findings are fixed here |
| `09df1b0`, seed 2 | 8 of 8 | 210 | 253,859 | None |
| `8bed245` | **26 of 26** | 400 | 638,774 | None. It adds the second boot poll and `five-disks`; the longest recovery took 6.9 s |

*Starved* means that relays' logs show links leaving service for loss that no plan injected. The test links run
at over 90% of their capacity, so a late pacer skips slots, and the lab starts these relays without real-time
priority. That the host is the cause is an inference: two idle grids side by side skipped 41 slots on 0.1.0 and 31
on `dd415a8`, of 500,000 each.

`upgrade-relays-first` also passed on `6f43107` with the Python client of 0.1.0.

Wrong guesses and changes to the check itself:

- Four new plans did not wait for a recovery after their fault-free phase, so messages counted as owed while
  the next fault stopped their only home relay.
- A sender once kept opening flows for 30 s after SIGTERM. Its main thread, the only one that runs Python's signal
  handlers, waited without a timeout. It now wakes every 100 ms.
- `lossy-links` first dropped 10% of the cells and found nothing: a link leaves service at 25%.
- `nice` does not rank processes of different login sessions where the kernel's autogroup scheduling is on, so all clusters
  together had the CPU share of one build. From the third row on, their group has a nice value of -10. That did
  not end the starvation. No limit, seed or older workload changed.

### Review of changed tests and benchmarks

Every hunk from `ca933f7` to `8bed245` that alters a test, checker, workload or baseline was read.

| Commit | Change | As strict? |
|---|---|---|
| `9980de2` | An expired message is no evidence of a dropped flow | P4 is narrower, and rightly: the audit verifies the age, and the ingress tests the grant first. The message still breaks P3 and counts as missed |
| `973d371` | Slow echo exchanges became `set_latency_ms` faults | **No.** Relays can cause that delay themselves, and it excused P3. Replaced in `4ea0fda` |
| `4ea0fda` | They become `high_latency_ms` | P3 is as in 0.1.0. P4 excuses a flow that ended `down` only if each intact route had such a link |
| `927f5ef` | One clean control link became 20 | Yes: the same corrected 1%, with the old seed included. The control now runs beside one kind of leak, not each |
| `c39787e` | The simulator reports a crashed planner's closed socket; the limit fell from 1 s to 150 ms | Stricter. The figure holds for a process crash, not for a host's power loss |
| `574471a` | A delayed open is tested after each of two closes | Yes |
| `6edb5f9` | The latency compensator's test step fell from 20 to 11 µs | **No.** The product's range halved, to 20 µs; the manual says so |
| | The tests of `CellGaps` and `JobSize` went with their code; those of the send window, relay load and core layout follow new constants | Yes |
| `2b1dade` | The FIFO and WFQ baselines return their flows | Yes; they admit by the same rules |
| `5ddcf19` | The boot model merges equivalent states | Yes: the same bounds, and each planted defect is still found |
| `09df1b0` | A flow on full links gets its new route within 2 s, not 1 s | **No**, by design: it is the cost of fixing finding 6. The test now also asserts that no route is dropped in the first second |
| `d07a066` | A new test of a repair within 100 ms first waits 1.5 s | It shows nothing of a repair just after an election |
| `ec1a2f9` | The boot model polls twice, and one poll is a planted defect | Stricter. Five nodes with two boots are checked by default only from one prefix of steps |

These improve a figure without improving the product, so such figures do not compare with those of 0.1.0. On an idle
machine, the relays of 0.1.0 [also miss no trip](results-0.3.0/full-rate.md) under the new lab.

| Benchmark | Change |
|---|---|
| Full rate | The load driver has real-time priority and its own cores, trip endpoints have their own threads and connections, and event loops have their own cores |
| Full rate | Captures avoid two directions of one relay, so they are no longer the busiest ones |
| `bench api` | Devices, receivers and event loops are pinned |
| 400 relays, several hosts | 12 more storm seconds have no crash and no alarm flood, which dilutes the share of missed trips. On several hosts the real storm fell from 8 s to 4 s |
| 400 relays, several hosts | Deadlines are fitted for each trip, and schedules are planned for one in 100 other flows. On one host, links are loopback and periods at least 12 ms |
| `bench leak` | The lab's cores stay awake by default, which removes wake-ups that a real host has; `--halt-idle-cores` restores them |

## Findings since 0.2.0

| | Finding | Reproduction | Cause | State |
|---|---|---|---|---|
| 8 | **Safety:** in spite of the new lease, a replaced receiver took messages older than its successor's | `lost-fence`: 1 of 10 replacements, on both `c0f3f5f` and `834e7f5` | The unread fence ended with the homes' streams, and a restarted home renewed the predecessor's lease | [Fixed](receiver-replacement.md) in `1a606b2` |

Four new plans were also run where they must fail, and did.

| Plan | Control | Violations |
|---|---|---|
| `short-stalls` | Release 0.2.0 with its own client | 5 of `order` |
| `one-home` | The same | 13 of `order`, 2 of `duplicates`, 1 of `outcomes` |
| `abandoned-close` | The same | `ledger_contents`: a granted flow was missing |
| `power-loss` | `c0f3f5f` with `fsync` and `fdatasync` replaced by empty functions | `ledger_contents`, `flow_identity` |

### Runs

Seed 1, on 20 cores that also ran builds and simulations, at load averages of up to 230. **The clusters ran at raised
priority**, as the table gives; `realtime` never runs under `chrt`. A full run has 31 plans (30 on `834e7f5`), and 5 upgrades from each of 0.1.0 and 0.2.0.

| Commit | Clusters, priority | Plans passed | Failures |
|---|---|---|---|
| `c0f3f5f` | 7, default | 0 of 7 | No cluster became ready in 60 s |
| `c0f3f5f` | 3, default | 0 of 3 | Two failed `cell_rate` and `recovery`; one was stopped after 150 s |
| `c0f3f5f` | 6, autogroup nice -10 | 0 of 6 | Five failed `cell_rate` and `recovery` before their first fault; one was stopped after 146 s |
| `c0f3f5f` beside 0.2.0 | 2, the same | 0 of 2 | `rolling`: `cell_rate` on both, with 460 to 480 of 500 cells a second on one link. `c0f3f5f` also missed 48 owed deliveries, the first after a 0.2 s stall |
| `c0f3f5f` | 4, `chrt -r 1` | 5 of 7 | `lost-fence`: finding 8. `full-links`: an error of the check, which reused flow names with one bound |
| `834e7f5`, first part | 6, the same | 4 of 10 | `lost-fence`: finding 8. It, `full-links`, `setup-storm`, `power-loss` and both `upgrade-relays-first`: `cell_rate`, 477 to 491 in storms |
| `834e7f5`, the rest | 3, the same | 30 of 30 | None |
| `06ba0ac` | Up to 3, the same | 3 of 5 | `slower-network`, twice: its inventory lacked columns |
| `7e183de` | 4, the same | 4 of 4 | None. Finding 8 is fixed here |
| `cb5adca`, full run | 4, the same; 5 for one minute | **39 of 41** | `slower-network` and `realtime`, below |
| `cb5adca` | 1, default | 1 of 1 | None: `setup-storm` with the safety checks only |

The last run recorded 619 faults, 1,057,541 offered messages and 116,659 grants.

- `slower-network` failed by an error of the plan. A flow was routed through `c3`, so the version that slowed its links was
  refused, as the manual says. The plan now first forbids transit at the control centers. With that change it ran once on
  `cb5adca`, and passed.
- `realtime` failed `cell_rate`, with 477 to 494 cells a second from three relays without real-time priority, and
  `result_delay`, with three results after 1.66 to 1.69 s against a limit of 1.65 s. During each of the three, the sender
  recorded nothing for 0.43 s. This cluster ran at normal priority beside others under `chrt`; that they starved it is an
  inference. It was not repeated on that commit; [its record](#the-failed-realtime-run) was examined later.

On `834e7f5`, six clusters took 17 of the 20 cores, and their storms coincide. Two captures from each of two plans showed repeated gaps of about
52 ms, which fits the 50 ms a second that Linux reserves for normal threads; that cause is an inference. The run was
stopped, and the six plans in progress started again in the second part.

Most opens of the first setup storm were refused for capacity. Its deadlines now start at 1 s, not 150 ms, and half of its flows
cross no link. No limit, seed or workload of an older plan changed.

### Review of changed tests and benchmarks

Every hunk from `9ccfe3c` to `964399d` that alters an existing test or checker was read.

| Commit | Change | As strict? |
|---|---|---|
| `69b25a0` | A receiver that resumes beside a silent home takes its messages after 400 ms, not one round trip | **No**, and rightly: the old expectation permitted a duplicate. P3 owes no delivery in that time |
| `d4514dd` | The test of `InlineMap` compared one key, not all; the delivery harness ignored the new priorities | **No.** Both corrected in `885172e` |
| `d4514dd` | The test of the deferred queue's delay limit went with that limit | Yes |
| `3154179` | The latency compensator's test follows a new interface | Yes |
| `2c9371b` | The planner's harness repeats a request after `StaleEpoch` | Yes: delayed copies are still submitted once, and three new tests cover successors |
| `93b5ca2` | The boot model with five nodes and two boots starts from the initial state, with at most one late report | **No.** The test also lost a search with no such limit. It is ignored by default, and [neither search has finished](planner-boot-rule.md). It must now find the single-poll defect, and random walks were added |
| `eb814ae` | The simulated fill of a full cell fell from 600 to 400 ns, together with the padding that must cover it | **No.** The test is new since 0.2.0, and now holds only for hosts that fast |
| `1ef2447` | An initial flow that is refused as overloaded is requested again | Yes: it keeps the load |
| `c8391bd` | The replay filter's test spaces nonces by 20, since recent gaps are now kept | Yes |
| `7795e4d`, `cb5adca`, `7b7c125` | The tests of relay load and of a tightened survivor follow new constants | Yes |
| `19ab060` | The generator put at most 250 devices on a relay, because admission now refused the 770 of the largest grid | **No.** Reverted in `2ac8b4a`; such refusals now count in the run |

The shorter [hold time](../crates/core/flatwire-admission/src/proof.md#releasing-capacity) was derived independently, and its proof then read. It is sound
only because the planner computes the busy period again at the release. The independent derivation missed that the ingress can
postpone a message by one more bound; the product's hold time covers that.

These can improve a figure without improving the product, unless 0.2.0 is measured in the same way.

| Benchmark | Change |
|---|---|
| `bench capacity` | flatwire took its best of three slot sizes, not two (`8e58c56`). Reverted in `1504503` |
| `bench leak` | Links have larger cells and more cover, so a storm fills less of it (`3c55002`) |
| `bench relay` | Empty and full seconds alternate, the greatest lateness omits the warm-up, and the core with the fewest interrupts is measured |
| `bench api` | Cores are reserved for the applications. Its 12,000 alarms ask for 400 ms; admission now refuses that many at 40 ms |
| Full rate | The load driver spends less time between a message's timestamp and its hand-over (`1203692`) |
| Emulated links | Slots of long periods are no longer delayed to the emulator's tick (`1ef0d9e`) |
| `bench admission` | The clients avoid the relays' cores |
| `audit capture --line-rate-bps` | Removes gaps below a line's serialization time before the leak test. It is off by default, and its verdict is a model's |

## Final check of 0.3.0

A second model, which wrote neither the product nor these tests, ran every plan once on `8f9b68e`. **All 41 runs passed every
safety and timing check:** 31 plans, and 5 upgrades from each of 0.1.0 and 0.2.0. None was repeated. They recorded 623 faults,
1,082,161 offered messages and 121,470 grants. The longest recovery took 5.7 s, and the recorder's longest stall was 1.06 s.

The runs used seed 1 and a release build without link-time optimization, on 18 of 32 cores of a shared host. Four clusters ran
at once under `chrt -r 1`. `realtime` ran last, as the only one of these clusters and without `chrt`.

### The failed `realtime` run

| | `cb5adca`, beside clusters under `chrt` | `8f9b68e`, alone |
|---|---|---|
| Lowest median cell rate, of 500 a second | 477 | 500 |
| Latest result, after the bound | 1.29 s | 0.85 s |
| Gaps above 0.3 s in the dual-homed sender's record | 3, of 0.42 to 0.51 s | 0 |
| Relays without an injected fault that a neighbor reported silent | `a2`, `t2`, `t3` | None |
| Longest stall of the recorder | 0.49 s | 0.31 s |

The record supports starvation. Unrelated processes stalled at different times. During the two gaps that overlap the three late
results, no thread of that sender recorded anything, while the single-homed sender and the receivers continued. Without the gap, each result is
within its limit. Only relays of normal priority failed `cell_rate`. The record does not show what held the cores: there is no scheduler
trace, the captures were deleted, and the two runs differ in their commit. The failure stands as recorded.

### Review of changed tests

Every hunk from `cb5adca` to `8f9b68e` that alters a test was read, and also the test changes of `7b7c125`, `2c9371b` and `93b5ca2`
listed here and above.

| Commit | Change | As strict? |
|---|---|---|
| `3195018` | `slower-network` first forbids transit at the control centers, and restarts the senders around that version | Yes. Latencies, faults, limits and checks are unchanged, and every version must be accepted. The old plan could demand a version that breaks P2; `force_closes_a_denied_flow_but_never_breaks_a_bound` asserts that refusal |
| `40f9c86` | Simulated fills take 300 and 600 ns again | Stricter, but `eb814ae` is only partly undone: with 250 µs periods, equal send times are asserted only for 400 ns |
| `f9a2380` | The padding's test also records send calls | Yes: the same expected values. The new case shows no padding at 200,000 cells a second if a send call takes 100 µs |
| `2027150` | The first process of the reopening test has learned no epoch | Yes: the assertions are unchanged, and two other tests of successors cover both cases |
| `2c9371b` | `delayed_open_does_not_reopen_a_closed_flow` no longer submits a delayed open after the second close, or compares the epoch | **No**, by itself. `close_that_finds_nothing_cancels_the_pending_open_of_another_process` covers that open |
| `7b7c125` | The partner's latency rose from 5 to 5.625 ms | Yes. It counts twice, which equals the 1.25 ms added to the product's margin. The assertions are unchanged |
| `2ac8b4a` | The generator accepts a grid in which a home relay's processing limit refuses a trip or alarm | **No**, but the code that draws flows is that of 0.2.0. A refusal by a link still fails |
| `81741ba` | CI also runs `setup-storm` | Stricter |

### Promises without a check here

Each of P1 to P4 has checks in the first table. These clauses of `docs/promises.md` rest on the product's own tests.

| Clause | Test |
|---|---|
| Send times do not depend on the payload | `send_times_sizes_and_indices_do_not_depend_on_the_load`, and the leak test |
| The ingress polices a sender | `ingress_polices_a_sender_that_bypasses_the_library` |
| No synchronized clock or wall clock is needed | `clock_drift_jitter_and_wall_clock_steps_cost_nothing_over_8_hops` |
| Transit relays cannot read, forge or replay | `transit_relay_can_neither_read_nor_modify_nor_replay` |
| `full` survives a shared-risk group | `conduit_cut_costs_protected_flows_nothing` |

No test was found that asserts the cell rate towards a dead neighbor on real sockets; the median of `cell_rate` would hide a short
gap. It was measured once instead, from the captures of eight plans of this run: 499 to 501 of 500 cells a second, in each of
25 intervals of 1.5 to 4.3 s in which the receiving relay was dead.

## Check of 0.4.0

A third model, which wrote none of the product, added the six plans from `frozen-routes` on, and five checks. The grid now has fixed
schedules: those that 0.3.0 chose for the data links, and 512 bytes on the others. Otherwise the optimizer would have changed every plan's load.

### Findings

| | Finding | Reproduction | Cause | State |
|---|---|---|---|---|
| 9 | **Safety:** a pause of an ingress's virtual machine delivered stale messages of senders on other hosts: 31 in three pauses, up to 988 ms old with a bound of 400 | Preload a `clock_gettime` that subtracts the pause, and stop both ingresses for 0.06, 0.5 and 1 s in a storm. Nine such pauses of transit relays and egresses gave none | The ingress rejects only an origin that is a whole bound in its future, and moves an earlier one to the present. A message from the start of the pause to a receiver at the same relay meets no link that would show the pause. And until its next ping a sender states origins that are late by the pause, which hid a further stall of 50 ms | Narrowed: both cases fail in virtual time before the change and pass after it. One repeat of the emulation on `1a07192`, with six pauses of ingresses, delivered no stale message among 12,545. It failed `cell_rate` (links at 436 to 458 of 500 cells/s, with CI on the same host; not traced). The threshold is 3 ms (the simulator's 0.5% drift needs 2.5), a rejected sender pings early, and a receiver distrusts up to 50 ms of origins after the pong that showed the pause. Still open: a second stall as long as the pause before the sender's next ping. The ingress would have to learn of the pause from its pacer and reject each sender until it has measured again, but no request proves that: a ping overtakes messages and is also sent on a timeout. It needs a new field or a forced reconnect |
| 10 | A cluster of ten relays needs 3.2 cores, and needed 1 | An idle transit relay with six links at 2 ms: the pacer takes 35% of a core, and took 10% with `insecure_coalesce` | The window's waits also run under `--share-cores` | Pinned to two cores of a busy host, the cluster was not ready in 60 s; 0.3.0 was after 17 s. Since then a late pacer without real-time priority omits its waits, and the lab and planner fault tests pass on a two-core host. These plans were not tried there |
| 11 | A lab test failed once with `RoutesNotDisjoint` | Not reproduced; the cause is from reading | The test opens each permanent flow twice. A stall in between causes a repair, and the second answer has the degraded routes, as P2 permits. The audit accepts that only after an injected fault | An error of the test, fixed: the replay now makes the only request, and repeats it until the grant (`retries_initial_flows`). The audit is unchanged, so a repair between a flow's activation and its first answer would still fail the test |

`flow open` printed `down` for a new flow because the ingress still counted a restarted egress as starting. `444bbd7` makes the command wait
up to 1 s for the state; a client's `FlowInfo` still has the state of the first answer.

With the same preloaded library, slewing `CLOCK_MONOTONIC` and `CLOCK_BOOTTIME` of seven relays by ±8.3% for 6 s failed no check. It slews no sleep and no packet timestamp.

### Runs

Seed 1, on 32 cores at load averages of 100 to 240. Plans ran again only after the cause of their failure was found or the load was lowered.

| Commit | Clusters, priority | Passed every check | Failures |
|---|---|---|---|
| `2e2a68f` | 6, default; then 3 at nice -15 | 0 of 9 | `recovery` and `cell_rate`, down to a tenth of the cells, or no start. The hypervisor took 38% of the CPU time |
| `2e2a68f` | 5, `chrt -r 1` | 5 of 6 | `late-restore`: an error of the plan, whose larger schedule exceeded the lab's rate limit |
| `0a6e123`, with spare copies | 6, then 8, the same | 10 of 25 | `late-restore`: an error of the plan, as the restore rightly closed flows of a lower class than its probes. `replay`: the dropped check below. `fenced`: `cell_rate`. Twelve: `recovery` and `cell_rate`, three also `capacity_leak`, after eight clusters had saturated the host. The run was stopped |
| `0a6e123` | 3, the same | 7 of 7 | None |
| `c3d9780` | 2, the same | 0 of 9 | All: `cell_rate`. Four: `capacity_leak`. `five-failover`: three owed deliveries. `lost-fence` and `backlog`: `recovery`; the first also `result_delay` |

The runs recorded over a million offered messages, 52,000 grants and 600 faults. **No safety check other than `recovery` failed,** apart from finding 9 and the errors of the plan.
But these runs were incomplete: 22 of the 37 plans and none of the 3 upgrades passed every check, and `alarms`, `full-links`, `slower-network`, `realtime` and `upgrade-storm` never ran to their end.

In the last row the hypervisor took 3 to 18% of the CPU time when sampled, and gaps of 30 to 120 ms began at the same instants in both clusters.
`lost-fence` and `backlog` failed in the same 40 s, in which their recorders were stalled for 12 and 14 s and the relays sent about a quarter of their cells, so links stayed in `high_loss`.
The relays lost more time than the recorders; that the pacer catches up too slowly is an inference. The three missed deliveries were reported as `not_delivered`, and were not traced further.
Three of the failures of `capacity_leak` came while links were out of service or heartbeats failed. The fourth was 59 flows after an upgrade against 60 before it. A new grid of 0.4.0 admits 59 too,
so the check **no longer compares counts of different releases**.

`failed_homes` fired once, on a flow inside its destination's only home. The product [grants that deliberately](flow-state.md), so the check now exempts it, and P2 now states the exception.

Wrong guesses: `nice` has no effect between autogroups. The event loop seemed to cost as much as the pacer, but that row of `ps` was the process's total.
A check that the emptied grid admits no more flows than at first failed with 64 against 59, and was dropped: both sets fitted, and the route search had packed them differently.

### Repeat after the last fixes

The same plans and checks ran on the release build of `1a07192`, with seed 1, on 13 idle eight-core hosts with one cluster each.
**All 37 regular plans passed every check,** with about 876,000 offered messages. So the failures of `recovery` and `cell_rate` above do not occur without a loaded host.

| Upgrade plan | Result |
|---|---|
| `upgrade-restore` | Passed |
| `upgrade`, `upgrade-storm` | The comparison of event logs failed on the new, empty columns. That was an error of the check; `ec73aa1` replaces it, and a reviewer who did not write it found it as strict |
| The same two, with that check | **`close_results` fails.** 1 to 6 closes were sent about 40 ms before the grid stopped, and 0.3.0 committed them. It stores no id of a close, so 0.4.0 answered the repeated request with "was not open". The flows were closed. Not fixed: the ledger of 0.3.0 lacks the fact |

### Review of the stricter checkers

| Commit | As strict as before? | Planted fault |
|---|---|---|
| `a6a6058` | Yes. The classifier's statistic is unchanged. Two tests at 1% each give up to 2% of false alarms | Late and skipped slots in storm blocks |
| `8eae4a5` | Yes: it replaces a constant "not owed", and every cause that counted as a partial failure still does | Nine cases of loss, latency and pauses |
| `30fa5a5`, `a42fb51` | Stricter, with three exceptions. The reverse direction is no longer foreign, but audited itself. Cells in a recorded pause are not audited. One skipped slot before a timely cell is excused by any stall of the sender's cores, where it needed one of a period less 1 ms | Independently: real cells at exact times, with 10 ms, 20 ms or the storm removed. 0.3.0 passes all three, and 0.4.0 none; both pass the whole capture |
| `47a9855` | Yes | The test reads the step from the relay's log timestamps |
| `bea4772` | Only a message changes | |
| `78d9932` | Yes. `ConsoleDown` leaves gateways to `GatewayDown`, at the same severity and delay | The previous rules fail 13 of today's cases |

### Review of changed tests

Every hunk from release 0.3.0 to `1d1f84c` that removes a line of a test, a test module or a simulator check was read. No fault test changed its seed or a time limit.

| Change | As strict? |
|---|---|
| The pacer's tests of decoys, tick avoidance, latency steering, padding, throttling and the standby thread went with their code | Yes, but two properties remain and **lost their tests**: that send calls stay apart after a stall, and that links have different, bounded delays (`release_noise_is_bounded_and_differs_between_links`) |
| The two tests of a diverging follower and the two rolling upgrades are gone | Yes: releases refuse each other now, and `upgrade` asserts that. No plan goes back to the previous release any more |
| `capacity_stays_booked_until_the_ingress_has_stopped` closes through a second home, and expects one booked route, not two | Yes: only a home may close, and the other home's route is rightly released |
| Three tests in `reroutes.rs` expect `HomeUnavailable` where a flow was granted | Yes; each keeps a granted flow. The second search after an egress crash is now shown only without protection |
| Deadlines and latencies in `assert_flows_are_moved`, `repair_in_two_steps_does_not_wait_for_the_hold_time` and `survivor_is_tightened_before_a_partner_that_overstates_ages` | Yes: they recreate the situation under the new bound, and the assertions are unchanged |
| The admission oracle charges one booked record of blocking, not 340 bytes; the simulator's hop time calls `HopTiming::total_ns` | Yes: both follow the new bound |
| Planning tests ask for `FailureHeadroom::All`, and `route_bound_includes_the_replacement_routes` is gone | **No**, by design: by default only trips have room for a repair |
| The simulator's recovery check no longer compares final states, and skips flows that an operator's action affects | Yes: the check of flow states compares them throughout, and earlier profiles have no operator |
| `message_interval_ns` of the extreme request fell from `u64::MAX` to `MAX_REFILL_NS` | Yes: `contract_limits.rs` covers the refusal above it |
| The restart in `restarted_sender_gets_a_new_fit` is 0.5 s later | Yes: the assertions are unchanged |
| `random_faults.rs` of the edge draws from 15 faults, not 14 | Stricter, although its seeds now give other histories |

### Known faults of 0.3.0 without a test on real processes

The nine reproduction scripts of those faults pass on `737c83a`. Every other fault has a test of the project on real processes, except these.

| Fault | What there is |
|---|---|
| Trips beside alarms, and 2,711 endpoints, at one relay | `edge_load.rs` tests admission; delivery is only [measured](relay-processing-time.md) |
| A tiny rate; a list of risk groups; a carrier queue | Library or virtual-time tests. The scripts show them on real processes. Tests of `flow open` and `plan` for the first two were added afterwards |
| A slewed clock; a paused virtual machine | Virtual time, and the emulation above |
| A close from a relay that is no home | Virtual time |
| `List` scans the whole ledger | A unit test of the index, added afterwards; by reading, `List` takes one page of it |
| Both protection figures in the report; the checkers; three alert cases | Synthetic records, and promtool. Real runs show both figures in the demo, and a report that opens with "322 of 51621 trips were missed" |

Two rows were added on real processes last. A flow's page lost its state 1.9 s after both routes and the way to the leader failed, where 0.3.0 took 16 s.
The test of a refused schedule first failed with `EXDEV`: `nsenter --wd` leaves the working directory on a mount of another namespace, so a rename from an absolute to a relative path fails.

### A failure of the gateway suite

`test_iec104_commands_are_each_executed_once` failed once, while the emulation of finding 9 ran a second cluster on the same host. Both routes left service,
and the gateway reset the connection, as it must after a lost message. The other cluster lost a tenth of its cells in the same minute, so a starved host is the inferred cause.
One run of the suite alone passed all 40 tests. The test is unchanged.

## Check of 0.5.0

A fourth model, which wrote none of the product, added the five plans from `outdated-routes` on, and two checks.
`paused_clock.c` stops only `CLOCK_MONOTONIC_RAW`, so packet timestamps and sleeps continue through an emulated pause.

### Findings

| | Finding | Reproduction | State |
|---|---|---|---|
| 12 | A restore returned a repaired flow to a paused relay, although no flow was opened or closed after the backup. Every planner also logged that a link was overbooked | `repaired-restore`, 1 of 3 restores | `b6cda36` tests all moves at once; neither symptom recurred in six restores. In one of them the loaded host had put every link of both ingresses out of service, so the leader queried neither, and all twelve flows returned. The manual states that exception, so the check is of the timing kind |
| 13 | After a pause of a relay's clock, 15 alarms were delivered up to 1.37 s old, with a bound of 0.4 s. One more message reported 0.20 s at an age of 0.51 s | `clock-pauses`: a pause of 1 s at an ingress, 12 ms of running and a stall of 1 s; a pause of 0.5 s at an egress. The relay's log shows the pause growing in steps of 66 ms while it delivers | [Narrowed](clock-pauses.md#a-pause-that-is-only-partly-measured) by `08a9405`. A second run before it had 28 stale deliveries, and 83 ages that were up to 0.6 ms too low. One run after it had none. The manual still permits a stale message if a stall follows before the relay has read a cell, which the plan does not excuse |
| 14 | A client of 0.3.0 that repeats a close at its other home got "was not open" 19 times | `upgrade-storm`, with paused homes after the upgrade | That client identifies a close only while it holds the `Flow`. The plan now pauses the homes under such a sender, and passes |

### Runs

Seed 1, one cluster at a time, on 32 cores at load averages of 50 to 80. The hypervisor took 48% of the CPU time when sampled, and `cell_rate` failed in most runs. The table omits it.

| Plan | Other failures |
|---|---|
| `first-messages` | None |
| `double-failures` | `recovery` in one of two runs, while links carried 80% of their cells. Copies delivered every trip in all nine double failures |
| `outdated-routes` | `capacity_leak` in both runs, with links out of service or an unconfirmed installation. In the first the revoked circuit ran for about 4.5 s after each start, and then stopped |
| `repaired-restore` | Finding 12, and `capacity_leak` in one of three runs |
| `clock-pauses` | Finding 13, and `capacity_leak` in one of three runs. In two, three owed deliveries, 12 to 22 s after a pause and while recovery was slow; not traced |
| The upgrades from 0.4.0 | Three owed deliveries of `upgrade-storm`, 0.3 s before the recorder logged a stall of 0.8 s |
| The upgrades from 0.3.0 | `upgrade` failed `recovery` and `close_results` while the grid still ran 0.3.0, so it upgraded nothing |

Two errors of the new plans were corrected: one stopped a sender after its only home, and one expected deliveries on the revoked circuit.

### Review of changed tests

Every hunk from `1d1f84c` to `362aacd` that removes a line of a test or a checker was read, and every change of `.ci` since 0.4.0. No fault test changed its seed or a time limit.

| Change | As strict? |
|---|---|
| A pacer of normal priority is excused by its waits in the run queue | **No.** The waits include those behind the relay's own threads, which grow with the payload load. So such a run is no evidence for P1. Real-time pacers are judged as before |
| Copies of trips may delay control records in `flood_of_copies_changes_no_other_arrival` | **No**, by design. Guaranteed records are still compared, and a new test asserts the quarter that control keeps |
| The timer probe ticks at the relay's period, and has a second count with the release delay | No verdict uses the second count. It adds a constant 250 µs, so it is no reference for a target. The first does not compare with earlier releases |
| A capture with early cells is refitted to its earliest cells | Yes: every cell that is then late needs its own stall |
| A skipped slot needs a stall at its time; the simulator no longer excuses a restore; double failures run at the peak rate | Stricter |
| The tests of the flood's hop limit and fan-out | They went with the flood. New tests assert the paths and the counts of copies |
| Five control priorities share a saturated link, not four | Yes: the total and the tolerance are the same |
| `open_is_searched_again_when_one_of_two_egresses_crashes` no longer expects the phase `Booked` | Yes: it asserts that no answer and no route exist yet |
| The lab stops all nodes of one crash before it kills the first, and restarts only the leader that it crashed | Yes: the faults now match the record |
| `lab bundle --long-trip-deadline-ms` | An easier workload, only on request. A figure that uses it must say so |
| `.ci/run` runs its jobs in stages | Yes: every linter, test command and suite remains, and a failed command fails its job and the run |

## Check of 0.11.0

A further model, which wrote none of the product, added the seven plans from `lost-proposals` to `mixed-releases`, and four checks, for the code that this release changed.
It wrote the fix of the first finding itself. Each takes 1.5 to 4 minutes on eight cores, so CI runs only `udp-polls`, which found a wrong answer.

### Findings

| Finding | Reproduction | State |
|---|---|---|
| A UDP client got another's reply, after that one had repeated a request | `udp-polls`: 22 in one run, with a fixed-port device and one without `connect` | [Fixed](bugs/GU1-udp-replies.md#a-repeated-request): none in 2,903 replies of those devices |
| The availability report showed no outage while 148 trips were lost | `availability`: pause the source's gateway and one of its homes together | Fixed in `38501896`; the same fault then read `no_gateway` |
| It showed no failed trip and `complete` while the source's gateway was dead | The same plan: 187 trips lost | Fixed there too |
| Just after all flows have closed, the grid can admit as few as 44 of its 66 probe flows | `capacity_leak` in 10 of 51 runs on a quiet machine, also after faults of planners alone | [Fixed](bugs/X18-cached-routes.md) in 0.12.0. No reservation was listed. In the two runs that probed again, every link was in service, the routes avoided `t2` wholly or partly, and 66 flows fitted 12 s later. So it is no lasting leak. The cause was not traced, and 0.10.0 was not compared |

In the repeat of `availability`, each outage or gap began and ended within 0.5 s of the lost trips, and a `complete` row counted them and at most 6 more. The exception is a loss of only the source's incoming cells:
the circuit is `down` and 172 trips are unconfirmed, although all arrive. The first form of `reported_outages` failed for that, and now permits deliveries while a circuit is `down` in that one fault.

### Runs

Four clusters at a time, each on eight cores of an otherwise idle 32-core machine.

| Commit | Seed | Plans | Faults | Messages | Result |
|---|---|---|---|---|---|
| `124addc8` | 7201 | 27, with the seven new ones | 577 | 901,303 | 22 passed; 5 failed only `capacity_leak` |
| `3e3f16b6`, which changes failover and repairs | 7301 | 8 | 112 | 161,942 | 6 passed; 2 failed only `capacity_leak` |
| `c4774135`, which changes a new leader's identifiers | 7401 | 16, with those of old disks, restores and power loss | 275 | 402,888 | 13 passed; 3 failed only `capacity_leak` |

On `3e3f16b6` the 16 reproduction scripts of bugs 7.1 to 9.8 passed. The demo exited 0 in 10 of 10 runs on 32 cores, five of them without root, and in 3 of 3 on two cores without root, which ran side by side.
It missed none of 87,836 trips. P2 to P4 were `held` in all; P1 was `held` once, and `host_limited` twelve times.

Earlier runs had only four to six cores for a cluster, or shared them with builds, and stalled for up to 0.9 s. None failed a safety check other than by the findings above.
`unnamed-receivers`, `proxies` and `pre-shared-keys` missed 16 to 113 owed deliveries in five runs, which were not traced one by one; on eight cores they missed none.
Several also failed `result_delay`, `cell_counts` or a capacity check. One grid did not start, one run of `mixed-releases` exceeded its 300 s, one run was stopped, and `listed_health` once raised an error for a gateway's flow, which is corrected.

By reading, `c4774135` leaves a new leader's identifiers up to 250 ms ahead of the wall clock, so a rollback of the ledger within that time can still assign lower ones. No plan is that fast.

The shorter pacer window has only the checks of cell sizes and counts, and the demo's. No plan checks that a link really uses its pre-shared key, or the availability of GOOSE services and redundant pairs.

## Check of 0.12.0

A further model, which wrote none of the product, added the six plans from `handovers` to `proxy-stalls`, and six checks. None is in CI.
Each cluster had eight cores of a 32-core machine, whose other cores ran builds and tests.

### Findings

| Finding | Reproduction | State |
|---|---|---|
| A takeover lost GOOSE frames with an encrypted or malformed PDU, and did not report them. 0.11.0 has the same code | `interrupted-handovers`: 12 takeovers reported the other frames and the multicast datagrams, and none these | Fixed in `edd7dcf6`; 13 of 13 takeovers then reported all three |
| **A flow identifier is assigned twice** after a rollback of every planner's disk. 0.11.0 has the same code | `quick-rollbacks`: each rollback from the fourth on, once repeated epochs have put the identifiers ahead of the wall clock | `skip_revision` continued at the revision after the requesting client's, which the lost ledger had given to another client's flow. It now skips 2³² further. That fix is later than every run below, and has its own test. No message was affected; no relay was cut off with the lost flow |

The first run of `quick-rollbacks` passed, because one client opened every flow. Its last identifier exceeded the lost one by exactly 1, so the plan got a second client and two more rounds.

By reading: after a failed handover, the successor's sockets hold packets that the predecessor has sent. They are not sent twice only because the successor reads them before its flows are open. No run had a duplicate.

### Runs

The commit is that of the programs. `f7a5d1b0` has the release's code, except for the fix of the second finding and the expiry of one timer.

| Commit | Seed | Plan | Result |
|---|---|---|---|
| `10dbca2e` | 8101 | `handovers`, `routed-transfers`, `deposed-leaders`, `proxy-stalls`, the first form of `quick-rollbacks` | Passed. 18 rounds of handovers lost no packet, and none of 3,263 forbidden packets arrived |
| `10dbca2e` | 8101 | `interrupted-handovers` | **Failed** the first form of `lan_alarms`; see below |
| `10dbca2e` | 8102 | `quick-rollbacks` | **Failed** `identifier_order` three times. Also `capacity_excess`: the new grid admitted 44 probes, and the emptied one 65. The host stalled for up to 69 ms; not traced |
| `10dbca2e` | 8101 | An earlier `handovers` | Stopped before its first fault, since builds had its cores. After the restart of all relays it had no grant for 15 s, on cores that stalled 29% of the time; not traced |
| `10dbca2e` | 8101 | `proxies` | Stopped as it began, for the later commit |
| `f7a5d1b0` | 8201 | `handovers`, `interrupted-handovers`, `deposed-leaders`, `proxy-stalls`, `mixed-releases`, `failover`, `planners` | Passed |
| `f7a5d1b0` | 8201 | `quick-rollbacks` | **Failed** `identifier_order` three times |
| `f7a5d1b0` | 8201 | `lost-proposals` | **Failed** `recovery`: in a setup storm, after a restart of relay `a2` and a pause of `c1`, `status` at `a2` did not show every planner as trusted within 40 s. At the end it named the leader `unreachable`, while two other relays showed all three as trusted. Grants and messages continued; not traced |
| `f7a5d1b0` | 8201 | `proxies` | **Failed** `capacity_leak`: 62 probes after the faults, and 65 before, on other routes. No reservation was left, and no owed message missed; not traced |
| `f7a5d1b0` | 8201 | `routed-transfers` | **Failed** `lan_age`: one sparse IP packet took 1.23 s, between restarts of the two gateways. The promise of 1 s starts when the gateway sends it, which the record lacks, so it may have waited for the booked share. The check is unchanged |

The eleven runs on `f7a5d1b0` had 194 faults and 356,742 messages. None was duplicated, reordered, stale or wrongly reported, and no UDP client got another's reply. The other plans outside CI did not run on this release.

### A replaced check

The first form of `lan_alarms` required a printed alarm after each lost packet, and failed for 87. In the five handovers that were read in the record, the gateway had printed an alarm of that service under 1 s earlier, and its rules suppress the next ones for that time.
The check now also accepts such an alarm, if `alarms_total` has one further count for each packet that relies on it. That is **looser than the first form**, which demanded more than the manual promises.
A second model [reviewed](changed-checks.md) it before the count for each packet was added. A printed alarm still covers every loss of the 3 s before it, so the check did not find the first finding; the alarms' texts did.

## Not covered

- Delivery of 40 ms trips is not asserted, because Python on a shared host stalls for longer. They
  take part in every safety check. Owed delivery is asserted for bounds of 400 ms and more.
- Send times within 1 ms, and statistical leaks. Six link directions are captured.
- The admission test itself: `booked_rate` is only a necessary condition.
- Recovery times are printed, not asserted. Routes are short, mostly two hops.
- Torn or reordered writes within a disk's own cache, clock drift, added latency, `--lost-planner`, and network updates that change keys or members.
- IPv6, a pair with an IP service, IP behind proxies, a handover of 40 ms flows, and a rollback within 250 ms of an election.
- The gateway's TCP services, a circuit's burst after a restart or changed specification, and spare copies on long routes or full links.
- A pause of a receiver's clock, and that a revived circuit delays no other flow.
- Storms of more than about 300 grants a second, ledgers of more than a few hundred open flows, and an upgrade of a rotated event log.
- Two running receivers that reach different homes only, which the promise excludes.
- A repair on full links still releases a route that is out of service while the other is in service. No plan fails
  the other route before the replacement is booked.
- Site loss, conduit cuts, flapping links, wall-clock steps and the replacement of a planner. Only the
  product's own tests, listed in `docs/faults.md`, inject these.
- `grants` compares the protection level and not the route count, so it accepts a grant that arrives `degraded`.
- The [remaining limits of retries](retried-requests.md#what-remains). The first 33 runs also missed the five wrong
  results described there.

## The repeat for release 0.5.0

All 42 regular plans and the three upgrade plans from each of 0.3.0 and 0.4.0 ran once on commit 79109f9, one cluster at a time on sixteen 8-core virtual machines. Only renames and the limit of one whole core for a host followed.
**46 of 48 passed.** `slower-network` failed `cell_rate` by 1.6%. `upgrade-restore` from 0.4.0 failed `cell_rate` by 24%, and `recovery`; its machine had 147 s of steal time. Neither broke a safety check.
To tell the host from the product, each ran once more on a quiet 32-core machine, and passed.
