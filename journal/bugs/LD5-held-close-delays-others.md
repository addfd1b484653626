# LD5: one held close delayed the closes of other flows

- **Found by** a model that read [an earlier fix](close-overtakes-sends.md), and reproduced in virtual time. The delay was up to the first flow's bound.
- **Cause.** The library checked only its oldest held close, to keep the cost of an event constant.
- **Fix.** It also checks the newest, and all of them every 10 ms.
- **Test.** `close_that_waits_for_a_message_delays_no_close_of_another_flow`.
- **Cost.** A timer every 10 ms while a close is held.
