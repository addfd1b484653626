# 11.8: multicast datagrams were lost without an alarm

**Found by** model testers of 0.12.0.

| How it showed | Cause | Fix |
|---|---|---|
| A takeover lost 6 or 7 `c37118` datagrams, and no alarm named them | A standby started no published service without trips, so it never joined the group | It starts every service |
| A changed row lost 45 ms of datagrams | All changed rows closed their sockets before the first opened its new one | The next version of a service reads the same socket (`Listener`), also on another flow. A multicast row runs until it is replaced |

**Sibling call sites.** A changed GOOSE row had the same gap, and now also keeps its socket.

**Tests.** `test_takeover_reports_the_datagrams_of_a_row_without_trips` and `test_changed_rows_miss_no_datagram`.

**Cost.** None measured. A changed UDP row still closes its socket for a few milliseconds, in which the host answers with an ICMP error.
