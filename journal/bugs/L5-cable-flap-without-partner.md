# L5: a cable flap while the partner was dead lost 2 s of frames

Found by a model tester who read the fix of 2.14.

- **Cause.** A gateway without heartbeats resigns when it loses most of its LAN. It then waited 2 s for its partner, even after the LAN had returned.
- **Fix.** The resignation ends with the fault, unless the relays show that the partner has taken over.
- **Test.** `resignation_ends_when_the_lan_returns`.
- **Remains.** The flap still resets TCP connections, and the gateway must attach again.
