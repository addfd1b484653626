# GC1: a gRPC client's cancellations starve its own opens

- **Found by** a model developer, as the part of [14.1](14.1-repeated-opens-cancel-each-other.md) that the library's fix did not reach.
- **Cause.** Each put with `cancels_puts` raises the endpoint's floor, which makes its other puts stale. Only the library waited for their repetitions before the next one.
- **Fix.** The leader waits too, in `leader/cancellations.rs`. After a cancellation that has interrupted a put, the endpoint's next one is held until 1 s and three round trips have passed. A delay is safe, since the network can cause it too.
- **Option that lost,** by reasoning: holding a cancellation only while earlier puts are in progress. The canceller gets its stale answer first, so its next request arrives before their repetitions and finds none.
- **Test.** `client_that_cancels_without_a_pause_starves_none_of_its_opens`.
- **Cost.** A put that asks for such a second cancellation waits for up to that time, also if it is a trip's.
- **Open.** Two processes that send no request identifiers and repeat the same refused change still share a name's reservation, so the nearer one can starve the other. The leader has nothing to tell them apart by.
