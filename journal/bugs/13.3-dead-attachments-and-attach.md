# 13.3: dead attachments locked proxies out, and a ping overtook `attach`

- **Found by** a model tester; a model reviewer also found the first.
- **How it showed.** After a LAN outage of 7 s, four of six proxies were refused for 6.4 s more. Through a proxy, 20 of 50 gRPC streams that sent `attach` and an urgent `ping` were detached.
- **Causes.** A proxy reconnects after 4 s of silence, and the relay counted the old connection toward its 8 for 20 s. The proxy put urgent batches ahead of a stream's first one.
- **Fixes.** At the limit, a new attachment ends those that have been silent for 3 s; the value derives from the proxy's timeout. A stream's first request is a session item, which nothing overtakes.
- **Rejected.** A timeout of 4 s at the relay, which would end the streams of a proxy that has only stalled.
- **Tests.** `silent_attachment_yields_to_a_proxy_at_the_limit`, `nothing_overtakes_attach`.
- **Cost.** With eight attachments, a ninth proxy displaces one that stalls for over 3 s.
