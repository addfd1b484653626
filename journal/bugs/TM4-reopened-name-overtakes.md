# TM4: a message of a reopened name overtook those sent before the close

- **Found by** a model tester, with a burst on slow links, a close and an open. The receiver got 15 older messages after the new one.
- **Cause.** A new session waited only for earlier sessions of the same flow identifier.
- **Fix.** It also waits until the messages of the closed online flows with its name are resolved or expired.
- **Test.** `reopened_name_waits_for_the_messages_of_its_closed_generation`.
- **Cost.** Such an open takes up to the closed flow's bound, if a message has no receipt.
