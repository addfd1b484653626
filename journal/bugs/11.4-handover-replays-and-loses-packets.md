# 11.4: a planned handover replayed, duplicated and lost packets

**Found by** model testers of 0.12.0, and a model reviewer. [The design](../handover-by-position.md) has the options.

| How it showed | Cause | Fix |
|---|---|---|
| After a pause of 63 ms, `stNum` 81 to 85 arrived twice | The predecessor dated the overlap from the moment at which it read `Ready`, and the successor matched packets only within 50 ms | The successor aligns each source's packets with the list by content (`handover/position.rs`). Times only choose among equal packets |
| Three equal datagrams in a row arrived 4 or 5 times | The first copy was matched to the nearest one, which was the last | The same |
| After a stall of the standby, 3 to 5 states were lost without an alarm | The upper limit of an age was taken for the true age | Each time is an interval. A packet that cannot be placed raises `message_failed` |
| After a stall of the predecessor, 27 to 86 datagrams were lost without an alarm | One yield did not let 100 readers run | `drain_sockets` waits until every reader has passed the time of `Ready` |
| With 7,000 rows or more, every handover became a takeover | The standby started its rows only then, at 16 for each timer tick, within 1 s | It starts them on standby and without pauses, and the predecessor's 2.6 s are the only limit. Becoming active is one write for each flow |
| With ten rows for one group, datagrams returned to their origin | Only eight source ports were recognized | All rows of a group share one port |
| A standby with a service in its file took the sessions without the published rows | It did not wait for its first table | It waits for the version that the heartbeats name. A takeover without that version raises `message_failed` |
| A stall of 160 ms in the standby's first steps caused a takeover, although the partner kept serving (found by random pauses of real processes) | After `SIGCONT`, the runtime fired the timeout before it had polled the socket | The heartbeats' socket is read without the runtime's readiness |
| After a failed handover, only the order of two steps prevented duplicates | The held packets were rejected only if they were read before the flow opened | After any takeover, the gate passes only what has arrived since the new session fenced the partner |

**Sibling call sites.** GOOSE, multicast and UDP each had their own mix of the gate and the standby's record. All three now call `Uplink::admit_packet`.
A buffer that overflows while the gate is closed is now reported. A gateway whose handover fails names the cause.

**Tests.** `handover/tests.rs` runs both state machines with a stall at every step. It found two mistakes in my first alignment. Further: `position.rs`, `test_published_pairs.py`, and
`standby_starts_thousands_of_services_without_a_pause` in `group.rs`.

**Cost.** No format changes, so a gateway of 0.12.0 hands over to this one. It does not empty its sockets first, so if it stalls during the handover, it can still lose datagrams, and those from before the overlap without an alarm. With over eight rows for one group it still has its datagrams returned.
A standby has the memory of an active gateway, and joins every multicast group.

**Left.** TCP connections are reset, and a reply to the old host's address is lost. Both need that address to move. Packets with equal bytes keep their count only if the gateways' arrival times differ by less than half of their interval.
