# 11.10: `flatwire receive` took trips beside a gateway whose home was out of reach

- **Found** as a limit of [8.6](8.6-command-displaces-gateway.md), and reproduced in virtual time.
- **Cause.** A home admitted a yielding receiver over a protected one that had disconnected. Without a path to the other home, it took the missing answer for the gateway's absence.
- **Fix.** The home remembers that protected session until the other home reports that it has none. Without a path it refuses the yielding receiver. One that has passed the check keeps running when a home fails.
- **Tests.** `yielding_receiver_is_refused_while_the_home_of_the_protected_one_is_out_of_reach` and `yielding_receiver_that_has_found_no_protected_one_survives_the_loss_of_a_home`.
- **Cost.** While one home is down, `receive` needs `--force` at the other if the last receiver there was a gateway or an application, even one that has ended.
- **Open (YR1).** A home that has not served the gateway since its own start, or that confirmed `receive` before the gateway started, cannot tell this case from a crash of the other home.
  `yielding_receiver_is_refused_at_a_home_that_has_never_served_the_protected_one` is the expected failure.
- **Tried and undone.** Treating any session that the other home had asked about as protected. A query does not state the kind, so one `receive` could no longer replace another while a home is down.
- **Not built.** `protect_senders` for Python is a new option.

## YR1: refusing every unchecked `receive`

[The patch](../gateway-attempts.patch) refuses a yielding receiver whenever its home has not confirmed it and has no path to the other. The expected failure's receivers then take no trip.
But `yielding_receiver_that_has_found_no_protected_one_survives_the_loss_of_a_home` gets 0 of 10: no `receive` could start while a home is down, on an endpoint that never had a gateway.

No rule does better, for either half of the trigger. Take a run in which home A is cut off and a gateway then attaches only to A, and one in which A crashes at that time and no gateway exists.
Home B and `receive` have the same inputs in both, whether `receive` starts before or after the cut, and whether or not B has restarted. If the sender cannot reach A either, so has the sender.
`receive` therefore takes the trips in both runs or in neither, and the second breaks the promise that one home suffices. Where the sender does reach A, it already prefers the gateway.
