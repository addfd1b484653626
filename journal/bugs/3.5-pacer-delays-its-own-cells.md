# 3.5: the pacer made its own cells late

**Found by** a model tester, on release 0.5.0.

| How it showed | Cause | Fix |
|---|---|---|
| Three new links delayed an unchanged one by 3 to 5 ms | Their queues were made resident inside a window | That happens in steps, in the first quarter of each sleep |
| Rate-limited interfaces made a quarter of another link's slots late | A call waited for its timestamp until 700 µs, and the other links' gaps followed | The wait leaves the planned time of the remaining calls |
| After 12 of 75 pauses, a cell left 300 ms late | A filled slot was sent whatever its age | It is checked just before its call, and its records are queued again |
| The log thread could run on the pacer's core | Only the thread that started the pacer left that core | All earlier threads do |

**Tests.** `memory_of_new_links_is_reserved_in_a_sleep_and_not_in_a_window`, `missing_transmit_timestamps_make_no_call_late` and
`slot_that_expires_between_its_fill_and_its_call_is_skipped`. The log thread's affinity needs real-time priority, so only the tester's script covers it.

**Cost.** Behind a busy interface queue, a gap can now be shorter than planned where it made the last calls late.

**Rejected.** Building the links in the event loop would delay trips by the same 3 to 5 ms.

**Limits.** A stall between the check and the system call, a few microseconds, still sends an expired slot. A larger schedule on a running link moves its record pool in one
step, and the graph for detours is still built in a window.
