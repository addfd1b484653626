# 13.1: behind a proxy, other traffic expired admitted messages

- **Found by** a model tester, on real processes with no fault or a short stall. A model reviewer found the HTTP/2 window.
- **How it showed.** Six telemetry bursts expired 86 to 109 of 150 alarms. A burst of trips with a 2 s bound expired every trip of 200 ms. A stall of 1 s lost all messages for 4 s more. A resumed receiver, a sender over its contract and three exports each starved other programs.
- **Cause.** Admission assumed earliest deadline first. The frames used priority and round robin, and neither policed nor dropped. The proxy's copy of the relay's HTTP/2 settings lacked the connection window.
- **Fix.** [Both directions serve by deadline](../attachment-as-a-link.md). The proxy calls `create_server`. The ingress rejects an expired message that a later one has overtaken as `expired`.
- **Tests.** `flatwire-attachment/tests/bounds`, `proxy_announces_the_largest_connection_window`, `expired_message_that_a_later_one_has_overtaken_is_rejected_as_expired`.
- **Cost.** Each end decodes every item once more. A trip with a long bound no longer overtakes everything. An expired or excess message that is dropped in the frames ends `unconfirmed`, not rejected.
- **Remains.** The wait is no term of the bound; see the design's list.
