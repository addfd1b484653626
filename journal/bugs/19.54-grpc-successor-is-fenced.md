# 19.54: a gRPC session without `started_ns` lost against the session that it should replace

- **Found by** a model tester, who followed the documented steps on 0.12.0.
- **Cause.** The absent field was read as the zero of the relay's clock. The earlier session had thus "started later", and raised its generation.
- **Fix.** An absent start is the arrival of the session's first request at that relay. `claim` and `subscribe` share the conversion.
- **Test.** `rank_without_a_start_has_the_latest_one`.
- **Cost.** None.
