# 20.20: a flow to a gRPC receiver that pings rarely is shown as `down`

- **Found by** a model tester, after the fix of [16.1](16.1-client-at-one-home-listed-as-protected.md). With one home stopped and a ping every 3 s, the flow alternated between `degraded` and `down`, and every trip was confirmed. Release 0.12.0 showed `degraded`.
- **Cause.** A home takes 1 s without a ping for a lost connection. The gRPC steps named no interval; only the message format did.
- **Change.** The gRPC steps state the interval and what follows without it. The behavior is unchanged, so there is no test.
- **Option that lost.** Ignoring the silence of a plain gRPC client. Its flows would then look served after a real loss of its connection.
- **Cost.** A gRPC client must ping every 500 ms for correct flow states. Its messages are not affected.
