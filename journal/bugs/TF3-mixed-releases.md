# TF3: costs of the edge's fixes for clients of other releases

**Found by** a model tester, before release. None of the four was changed in the code.

| How it showed | Cause | Decision |
|---|---|---|
| A sender of 0.5.0 is rejected after the loss of one home of each endpoint and a restart of the receiver | [K2](K2-two-receivers.md#senders-that-name-nobody), where serving it is shown to be unsafe | A known issue. Its expected failure is `restarted_receiver_is_served_while_one_home_of_each_endpoint_is_down` |
| A receiver of 0.5.0 that starts in a partition misses about 150 ms more, before it is ready | The wait for [Y2](Y2-earlier-receivers-are-unconfirmed.md) | In the changelog. An answer at the first named message would again lose other senders' trips after `ready` |
| The new library waits 2 s on relays of 0.7.0 while a home is down | They send no `ClaimForwarded` ([TB5](TB5-open-returns-before-fence.md)) | The changelog has the order of the upgrade |
| A gRPC session that starts just below its predecessor at the other home gets no receipt | The check for [TE2](TE2-restarted-grpc-sender.md) is local to an ingress | The API requires a random start of 62 bits, and now says which relay rejects another |
