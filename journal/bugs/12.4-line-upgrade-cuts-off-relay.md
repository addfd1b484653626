# 12.4: publishing a faster line cuts off its relay

**Found by** a model tester, on release 0.12.0.

**How it showed.** One version raised a relay's only link from 2.048 to 100 Mbit/s, and its schedule to 8,000 cells a second. The relay never got the version. It lost half of the cells, with the link `in_service`.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| The neighbor switched first, and the relay limited its reads by the capacity in its own, outdated version | It reads an announced schedule up to 200,000 cells a second, or the declared capacity if that is more |
| It also computed the serialization of the announced slots from the outdated capacity: 46 ms for a period of 1 ms | A slot counts for at most its period |
| The socket overflowed in gaps of over 100 ms. Such a gap counted as an outage and not as loss, but the link was never silent | A gap is an outage only if the link was silent or the relay stalled since the previous one, and the loss is not high already |

The last rule also covers gaps of 100 to 150 ms between slots of 50 ms, which showed as neither silence nor loss.

**Tests.** `relay_with_an_older_version_reads_a_schedule_above_its_declared_capacity`, `socket_that_overflows_while_it_is_read_takes_a_link_out_of_service` and `gaps_too_short_to_show_as_silence_between_slow_slots_count_as_loss`.

**Cost.** An authenticated neighbor that announces a false schedule can make a relay read more than the declared capacity, if the line carries it.
