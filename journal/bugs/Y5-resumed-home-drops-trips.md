# Y5: a home that resumed after two replacements of the receiver dropped trips

- **Found by** a model tester. 3 to 5 trips were `unconfirmed`.
- **Cause.** The home read an old query about the intermediate session, and took it for a rival. It ended that hold with a second `Subscribed`, which raises the receiver's fence. Without a path to the other home, that carried the present time.
- **Fix.** `Subscribed` is repeated only with a later time that the other home, or the receiver, has stated. Until then the session is unconfirmed, which already keeps it from taking or failing a rival's messages.
- **Test.** `home_that_resumes_after_two_replacements_loses_no_trip`, with and without a path. The tester's script lost no trip in four trials.
- **Cost.** None.
