# 1.9: a copy with an overstated age overrode the healthy route

**Found by** a model tester, on release 0.5.0.

**How it showed.** With the unused direction of one link cut, a `full` flow lost over 400 trips about 90 s later. The restart of a transit relay cost
2 to 4 trips that were on time on the slower route.

**Cause.** An age is an upper bound, and the receiver also used it as a lower one. A link without current reports, or with an unsettled filter, overstates
ages by more than the term `U` of the bound. Such a copy arrived first, and then either expired in the receiver, which failed the message for good, or
ended the gap before it. The same held for spare copies that the application took late, and for ages that included a clock pause.

**Fix.** Links mark an age that may exceed their allowance, in unused values of the age field. The egress delivers marked records, spare copies and
pause-corrected messages as provisional, and delivers again when a better copy arrives. The receiver commits a provisional copy only in the call in which the
application takes it. That replaces the egress's rules for holding spare copies, among them the first 900 ms of a session without copies.

**Tests.** `message_that_is_confirmed_without_a_damaged_route_is_confirmed_with_it` runs 150 seeded histories twice, with a damaged route and without it.
`imprecise_ages` checks the marks on real forwarders.

**Cost.** A new meaning of the age field, and the API field `is_provisional`. A trip whose spare copy comes first crosses the API twice. Clients of 0.5.0
ignore the mark and keep the bug, now for spare copies too. If all routes in service are imprecise, a lost message also costs the successors that look
expired before a healthy route could have brought it.

**Rejected.** Treating a marked age as unknown would stop an unprotected flow on a link whose floor is declared too low. Holding marked records at the
egress leaves the case of an application that takes the copy just too late. Never letting a provisional copy end a gap stops a steady stream for good,
because each dropped copy is the next gap. The first fix made a copy final while the egress's link state showed no route in service. A model tester broke it with an egress
behind a one-way link, whose link state stayed outdated. It now counts only for routes of which it reaches an end (`outdated_link_state_makes_no_imprecise_copy_final`).
A route that works again but is still held down counts as failed.

**Limit.** Only the round trip is measurable. A reverse direction that exceeds its floor by no more than the forward one is below its own stays unmarked.
