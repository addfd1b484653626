# Link protocol

`docs/wire-format.md` states the result. [A later entry](bound-without-double-counting.md) revises blocking, the guard, ages and link state.
 Unless a figure is given, a choice below rests on the argument
and on the named test in `crates/core/flatwire-proto/tests/link`; the alternative was not built.

## Three byte streams per cell

With one stream, a record in progress cannot be interrupted. A guaranteed record can then wait for a
control record that started in spare capacity and for another that overshoots the control share. The
admission test first booked 2 × 344 bytes for that, about 2 ms each per hop at 1.5 Mbit/s.

Giving control, guaranteed and spare traffic a stream each makes the other two preemptible at every cell.
Blocking fell to 340 bytes, and the control share became exact per slot, with no credit counter. It costs a
3-byte header per control segment: a tenth of the control share on a link with one 512-byte cell per slot.
Preempting guaranteed records too would remove the rest, but the receiver would need a stack of partial
records that survives loss.

## Retransmit records, not cells

A resent cell would need a whole spare cell, would carry stale slack, and would force the receiver to
keep partial records on both sides of the gap. Instead the receiver discards what a gap touched, and the
sender queues those records again with fresh slack. One that reaches the next relay before its nominal
start is guaranteed again. With 1% loss on all 8 links in both directions, 3,000 of 3,000 records arrived
once and within the bound on a single route.

Replay protection is then one comparison, at the price that a reordered cell counts as lost. Leased
lines do not reorder; a path that reorders over a quarter of its cells goes out of service.

## Ages from the outbound offset

The obvious age is `arrival − declared latency`, read from the inbound minimum filter. Latency added at
under 500 ppm looks like drift to that filter, so records look fresh until the round-trip check fires. On
a link that is faster than declared, the check has milliseconds of slack.

The offset that the *neighbor* measures bounds the clock difference from the other side, and inbound
delay cannot lower it. Alone it would charge a whole round trip per hop, so the least outbound delay
(least round trip less declared inbound latency) is credited back. The cost: added latency on the reverse
direction also raises forward ages. The test harness checks `reported age ≥ true age` on every delivery.

That credit was first granted from the first cell on, and the test with real sockets failed once on a busy
host. A virtual-time test reproduced the likely cause: when a stall delays all of a link's first cells, their
delay is credited to the other direction (3.1 ms reported, 4.9 ms true). The credit now waits for 16 timely
samples.

A clock that stands still (a suspended virtual machine) makes the round trip negative. Ages are then
unknown until both filters have stepped.

## The cell states its own send delay

The release noise has a slow component of up to 175 µs per direction. A minimum filter follows it, which
would use up the 300 µs round-trip margin. One sealed byte gives the delay from slot time to release, so
the filter sees only the link. This broke once: the coalescing pacer filled a cell, slept, and sent it up
to 340 µs later than stated, and links in the demo went out of service 250 times. It now fills after waking.

## Overdue means "missed a slot on which it had a claim"

Comparing the arrival time with the nominal start is wrong for a sleeping pacer, which sees every record
late. The scheduler cannot tell two arrivals apart if no slot was filled between them, so it demotes a record
only if a slot at or after `nominal start + guard` is already filled. This also covers local records.

## Link state

Timers count only time in which the relay itself ran; otherwise a resuming relay would declare all of its
neighbors dead. The first hold-down ended on a timer. The flapping test (150 ms up, 150 ms down) showed a
200 ms hold-down expiring inside the 100 ms silence timeout, which put a dead link in service. Now only a
received cell ends it.

## Handshake cells

A bare Noise message shows a curve point, and a retry repeats it. Both would mark the cell. The message is
therefore sealed under a key derived from the static keys, with a random nonce, since cell indices repeat
after a reboot. Such cells are ignored while a session works, so a replay cannot disturb a live link.

A handshake cell first waited for an empty guaranteed queue, to spare a direction that still works. The
simulator found steady traffic keeping a restarted neighbor out for as long as it lasted. A retry now takes
the next cell.

## Fuzzing

Seven targets ran for 100 s each with overflow checks and found no crash (127,000 to 70 million inputs per
target). `link_cells` seals the fuzzer's bytes with valid keys, so it reaches the code behind authentication.
