# 19.11: a paused gateway logged its partner's trips as failed

**Found by** a model tester of 0.12.0.

**How it showed.** The active gateway was paused for 1 s, and its standby delivered all but 3 trips. The report counted about 20 as failed.

**Cause.** The resumed gateway read its socket before it learned of the fence, and reported each frame as rejected.

**Fix.** The relay's recorder keeps the time at which it fenced a gateway's session. A frame that arrived later is the partner's, and gets no row, whether the gateway reports or sends it. Earlier ones still count, since neither gateway has sent them.

**Test.** `fenced_gateway_fails_only_the_trips_from_before_the_fence`.

**Cost.** None.
