# A publication still raised `admission_stopped` now and then

- **Found by** a model tester: "the planners have not elected a leader" for 3 s, 9 times when 8 consoles watched 20 publications, and never without one.
- **Cause.** The planner's log shows that it gives up the lead twice for each version, for 40 to 80 ms each. A poll in that time finds no leader, and the console raised the alarm from one poll.
- **Fix.** While every planner answers, the lack of a leader counts from the second consecutive poll, which follows after 1 s.
- **Test.** `short_time_without_a_leader_stops_no_admission`.
- **Cost.** That cause is notified 1 s later. While a planner is unreachable, one poll still suffices, so the false alarm remains possible then.
