# Two receivers at different homes both delivered

**Found.** Known from receiver-replacement.md; a model tester saw 98 of 98 trips twice.

**Cause.** Only a common home could fence a receiver.

**Fix.** The homes query each other about their receivers, and each fences its own if it is outranked. A home holds the messages of a returning receiver for which it knows a rival. A new receiver with one home waits out the lease of the other home's last receiver.

**Test.** The two tests about a receiver's other home in `crates/core/flatwire-edge/tests/delivery/sessions.rs`.

**Cost.** A control session between the homes, and a query for each subscription. A receiver that starts before the other home's failure is detected is ready after 870 ms.

**Remaining.** Duplicates remain possible while the homes cannot exchange messages, and until their first exchange after that or after a restart. `receivers_at_homes_without_a_path_between_them_take_each_trip_once` is the expected failure.
To a new receiver, that partition looks like the crash of its other home, so it must deliver. Only the sender reaches both sides. It would have to learn each change of receiver
on each flow, and name the receiver in each message's header. That was designed but not built.

**After a pause (F7).** A model tester saw duplicates when a receiver started at a home that had just resumed. That home had no links yet, and reported the other as failed.
It now makes the receiver wait out a lease. The test is `receiver_at_an_isolated_home_waits_for_the_exchange_with_the_other`. A first exchange that takes over 850 ms still causes duplicates.
