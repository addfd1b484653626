# A client's clock pauses

**Problem.** A model tester paused clients with their clocks, and got stale trips, a successor that was fenced, and lost trips (19.50 to 19.53). The library converted every instant
with the latest offset, and compared offsets only within one connection.

**Rule.** A rise of a home's offset is a pause of the client's clock, at an unknown time before the round trip that shows it. Every instant up to then is converted without the rise.
No offset is trusted for an age until a ping from after the evidence is answered, because the round trip that shows a pause may span it.

| Option | Result |
|---|---|
| Repeat no message after a reconnect | Loses the trips that a quick reconnect saves. Not built |
| Keep each message's first converted origin | Misses a packet that waited in a gateway's socket, the inbox and the rank. Not built |
| One list of pauses for both homes | Counts each pause twice, so a pause of 25 ms would fail a trip with a bound of 40 ms. Not built |
| A list for each home | Chosen. A trip survives a pause of 25 ms, and not one of 45 ms |
| Every rise moves a session's start | Failed an existing test, in which a relay returns with another clock. See [19.51](bugs/19.51-paused-client-fences-successor.md) |

A relay whose clock has fallen back hides any pause. Unknown is not good, so the client then repeats nothing, and drops what waits unless its other home can still show the pause.
