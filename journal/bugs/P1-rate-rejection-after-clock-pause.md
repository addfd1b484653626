# P1: rate rejections after a home relay's clock pause

**Open. Found by** the new `check_rate_rejections`, in each run of the plan `clock-pauses` (16 and 37 messages with seeds 7103 and 7104).

**Shows as** a rejection for `peak_messages_per_second` of a message that is within the contract by the sender's clock. In those two runs all came from the
single-homed sender, within about 1 s of a pause of its home. The sender is told, so nothing is lost silently.

**Probable cause,** not confirmed: the ingress's token bucket does not fill while its clock stands still. No fix was tried.

**Tests.** `clock_pause_of_the_ingress_rejects_no_message_within_the_rate` is the expected failure. The plan `clock-pauses` fails too, and CI does not run it.
