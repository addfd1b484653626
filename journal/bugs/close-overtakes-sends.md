# A close could overtake earlier messages

- **Found by** a model tester, as a lead. Reproduced in virtual time.
- **Cause.** Requests keep their order at one home. A close through the other home reached the planners while the ingress was stalled, with the message unread.
- **Fix.** The library holds a close until each earlier message of its flow is accepted, rejected or expired.
- **Test.** `close_waits_for_a_message_on_its_way_to_the_other_home`.
- **Cost.** Such a close waits for at most one bound.
