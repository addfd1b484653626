# 2.4: messages behind a lost one expired on a working route

**Found by** two model testers, on release 0.5.0.

**How it showed.** A burst that was sent over a second after a lost message reached the application 2 ms before its bound. All but its first few messages expired while the application worked.

**Cause.** The receiver did not know when the missing message was sent, so it waited for as long as the successor could.

**Fix.** The sender states the time between a message and its predecessor, and the receiver waits only until that one has expired. The header has no spare
bit, and a longer one would change every booking. So the five bits of the predecessor distance now hold either a distance up to 16, or the gap as a power of two.

A reviewer found a related regression of [1.9](1.9-overstated-age.md): where all routes had imprecise ages, the trip behind a lost one was dropped. The gap now shows
when the lost one has certainly expired, and the records of a leg's only path are never provisional. That fix forgot the copies behind a second gap at each decision, which sweep seed 973 showed;
each copy now keeps its own time (`imprecise_messages_are_delivered_after_each_of_two_gaps`).

**Tests.** `message_waits_for_a_lost_one_only_until_that_has_expired`, `imprecise_message_is_delivered_once_its_lost_predecessor_has_certainly_expired` and
`imprecise_message_on_the_only_path_is_delivered_after_a_lost_one`.

**Cost.** The API field `predecessor_gap_ns`; senders and receivers of 0.5.0 keep the bug. A message after 16 to 30 rejected ones waits until its predecessor has expired.

**Limit.** A message that was sent together with a lost one still has only 2 ms, since a slower route may bring that one until then. With several routes that are all imprecise,
a successor is dropped if its delay and the error of its age exceed the gap: the receiver cannot tell that case from a healthy route that is slower.
