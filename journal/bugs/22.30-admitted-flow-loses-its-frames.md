# 22.30: an admitted flow lost a third of each burst after its relay's restart

- **Found by** a model tester, before release 0.14.0; 0.13.0 passed. A flow that needs more than the default frames lost about 65 of 200 messages in every burst, with a fault, until the proxy restarted.
- **Triggers.** The relay restarts, and the proxy reconnects before the relay has read its flows. Or the receiver moves to a standby proxy with the same options.
- **Cause.** The fix of [X15](X15-frames-rise.md) sized an attachment's frames only at its start, and never raised them.
- **Fix.** The frames rise once again if the flows of attached endpoints, or the circuits with their replies, exceed them. The new refusals stay, so that is rarer than in 0.13.0.
- **Test.** `admitted_flow_keeps_its_bound_if_its_receiver_moves_to_smaller_frames`.
- **Cost.** The site's LAN shows that rise. It follows an attachment or a route, and no message.
