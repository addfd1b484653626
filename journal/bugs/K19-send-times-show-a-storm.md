# K19: send times reveal a storm on busy relays and small hosts (open)

**Found by** the runs in [busy-relay](../busy-relay.md), and by a model tester on release 0.5.0.

**How it shows.** At 200,000 filled cells a second, a classifier reaches an AUC of 0.79 to 0.88. Relays with one or two cores and clients or a planner leak too.

**Likely causes.** With short periods, the send calls leave no time for a guard that covers full cells. A pacer that shares its core waits for the storm's other work. The kernel
times the cells within one call.

**Causes removed.** The pacer's work no longer depends on the size of a client's burst ([3.2](3.2-client-bursts-shift-cells.md)). With 250 µs periods, the guard was shorter than the fill of full cells at the
usual speed. It now gets its share of the time that the lead had, so `send_times_after_stalls_are_the_same_for_empty_and_full_cells` uses full cells for every schedule. Such a relay's lead is shorter by as much.

**Runs.** These were chosen in advance, on four cores of a busy host, with a development build. The relay has two links of 1,000 cells a second. Each run has 110 blocks, and a storm raises 100 messages a second to 2,000.
The control carries that storm on the other two relays. The figures are the p-values of the classifier and of the late-cell test.

| Relay's cores | With clients | Idle control |
|---|---|---|
| 4 | 0.10; 0.33 | 0.15; 0.045 |
| 2 | 0.66; 0.039 | 0.65; 0.73 |
| 1 | 0.26; 0.28 | 0.91; 0.37 |

Four earlier runs of 120 blocks, before the change of the guard, had p ≥ 0.18. The published leaks took 1,500 blocks, so these runs do not show that they are gone. The full-rate run needs more cores.

**Not built.** On two cores, the pacer's call that wakes the event loop [causes stalls](../pacer-stalls.md) in a storm. The waker thread would avoid it, but keeps the second core awake, which
[made small hosts worse](../pacer-core.md) when the pacer's core did that. No run here could have shown a gain.

**Test.** `send_times_of_a_busy_relay_are_the_same_for_cells_that_exceed_its_guard` is the expected failure. It now has a host at half its speed.

**Failed attempt.** We gave the guard its whole estimate before the lead and the gaps got any time. The expected failure still failed, and a relay with 8 links of 50 cells a millisecond lost its gaps
and exceeded the 70% that lets it catch up.

## The spacing within a slot is the host's

`bench leak --network netns --snapshot-bytes 64 --watch ingress,control-center,transit,idle --blocks 190` ran six times on a quiet host with 32 cores. Every run found a leak (p = 0.001), always in
`cell_spacing`, and no excess of late cells. The table has the highest z, and that row's AUC.

| Release | Relay without any flow | Loaded relays |
|---|---|---|
| 0.5.0 | 4.7 (0.56); 4.8 (0.54); 6.0 (0.59) | 7.7 (0.60); 9.0 (0.65); 10.1 (0.65) |
| 0.7.0 | 9.9 (0.66); 10.4 (0.70); 4.9 (0.60) | 7.7 (0.59); 10.0 (0.63); 8.5 (0.68) |

A second control had none of the product. A C program sent 8 constant cells in one call every 4 ms over a veth pair, while three other cores copied memory in a random half of 600 blocks of 0.5 s.
Its one run, on a busy host, leaked in `cell_spacing` too (z = 5.1, AUC 0.56, p = 0.001).

So the host's load suffices: the spacing is the kernel's time for one segment, [as found earlier](../pacer-gaps.md). The runs do not exclude a further effect of a relay's own load, since the
loaded relays scored higher in four of six, although as the maximum over three times as many links. A physical line removes the channel.

## Constant input

A test that pools hosts and also captures at the receiving end finds the leak of release 0.8.0 in 120 blocks. With clients and planners behind a proxy, it needed 1,500 blocks on 20 two-core hosts. [constant-input](../constant-input.md) has the runs.
`storm_behind_a_proxy_adds_no_packet_wake_up_or_system_call_at_the_relay` counts the input, and shows that its counter detects a client without a proxy.

**Later.** [A shorter window](../short-window.md) has the runs of release 0.11.0, in which two-core relays behind proxies passed narrowly.

[A guard](../tick-guard.md) made the ticks of calm and storm equally long, but 1,500 blocks still revealed the storm.
