# Constant frames that hold a burst

**Problem.** Release 0.10.0 sent one frame a tick whatever the load, and [missed 3,805 of 6,600 burst alarms](tick-cost.md#the-alarm-burst). Release 0.11.0 added frames during a burst, so the site's LAN showed it (X15).
That weakened a promise.

**Result.** Each direction of an attachment has a constant 1 to 8 frames a tick, which the relay derives from the circuits in the signed network.

## Options

| Option | Assessment |
|---|---|
| **More frames of the same size, for each direction apart (chosen)** | Release 0.11.0 already reads any number of frames. A trip is in the first TLS record, so it does not wait for the others. One write carries them all |
| One larger frame | A TLS record holds 16 KB at most, and both directions must have one size: a control center's uplink would carry as much padding as its downlink |
| The largest count everywhere | 180 Mbit/s each way for each attachment, where most need 24 |
| Frames that grow with the online flows | A storm of setups would show |
| A count from the endpoints that are connected | A client that connects in a storm would show |
