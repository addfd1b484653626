# N1: a restarted receiver spun forever

**Found by** a model tester, before release. It is a regression of the fix for [1.9](1.9-overstated-age.md).

**How it showed.** About 1 in 50 dual-homed receivers that started during a stream reported ready, and then used a whole core and took no message.

**Cause.** One home cleared a message's predecessor, which had arrived there before the session. The other did not. `take_message` released the first home's provisional copy,
and the resequencer kept the other one, which was not in order. Nothing changed, so the loop repeated.

**Fix.** A message is in order if any of its copies is. The release also removes the provisional copy first, so each iteration makes progress whatever the resequencer decides.

**Test.** `copy_without_a_predecessor_releases_the_waiting_copy_from_the_other_home`.

**Cost.** None.
