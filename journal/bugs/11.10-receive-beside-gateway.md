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
