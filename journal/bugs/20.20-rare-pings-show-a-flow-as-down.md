# 20.20: a flow to a gRPC receiver that pings rarely is shown as `down`

- **Found by** a model tester, after the fix of [16.1](16.1-client-at-one-home-listed-as-protected.md). With one home stopped and a ping every 3 s, the flow alternated between `degraded` and `down`, and every trip was confirmed. Release 0.12.0 showed `degraded`.
- **Cause.** A home takes 1 s without a ping for a lost connection. The gRPC steps named no interval; only the message format did.
- **Fix.** A home learns the interval of a receiver that does not confirm pauses, and so is not asked for pings. It takes twice that interval of silence, from 1 to 20 s, for a lost connection, and 20 s before the second ping.
  The libraries keep 1 s. The leader's queries and the comparison of the homes read the same function.
- **Option that lost.** Ignoring the silence of a plain gRPC client. Its flows would then look served after a real loss of its connection. Release 0.13.0 only documented the interval.
- **Test.** `receiver_is_missing_only_once_it_is_silent_for_twice_its_own_interval`.
- **Cost.** The silent loss of such a receiver shows later. After a stall it counts as a slow pinger for some pings.
