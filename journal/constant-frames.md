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

A direction's *need* is the least rate that carries all peak rates, and each burst within half of its bound. The frames carry twice the circuits' need, so a circuit's burst takes a quarter of its bound, and online flows have as much again.
The relay states the proxy's count on a stream that is never opened, which release 0.11.0 ignores. A proxy that gets no count sends 8 KB a millisecond.

| 1,100 alarms at once, six times, on two relays behind proxies; one run each on four shared cores | Frames a tick, toward / against the alarms | Missed | Alarms, p50 / slowest, ms | Slowest trip, ms |
|---|---|---|---|---|
| Release 0.11.0 | 1 in calm and 8 in the burst / 1 | 0 of 6,600 | 11.3 / 17.1 | 4.4 |
| Constant frames | 7 / 1 | 0 | 11.9 / 16.0 | 5.7 |

The price is bytes: such an attachment takes 160 Mbit/s in one direction, all the time. A relay with under about 90 alarm circuits of 40 ms keeps one frame.

**My wrong guess** was that the other direction could keep one frame. On 100 hosts, a control center's uplinks then refused 1,800 of 84,000 setups, while closes lagged behind the opens.
Each direction now has at least half the frames of the other, which the table's run predates. That gives those uplinks 2.5 times the room for online flows.

## Refusing what does not fit

The ledger does not know which endpoint is behind which proxy, nor the frames' size, and the signed network does not say.

| Option | Assessment |
|---|---|
| **The relay marks the put, or its reply to the installation, and the leader refuses (chosen)** | It covers all four homes, adds no round trip, and uses the leader's existing abort |
| The source's home refuses by itself | Wrong if an earlier attempt through the other home was granted, and blind to the destination, where a burst is largest |
| Frames in the signed network, and in the ledger's test | It would also cover a client that attaches later. But each change of a proxy would need a new network version |

**Flows that cannot be refused** are those from before their client attached, from before cluster version 3, and replacements at another home than the submitting one. My first version only counted them.
A review showed that an upgrade then cut their bursts from 22 KB a millisecond to 2.7, without any report. Now the frames rise to carry them, and never fall while the proxy is attached. That one step shows on the LAN, but no message does.
The wait for frames, like that for the event loop, is no term of the bound's proof.

[On small hosts](client-host-load.md), 7 and 4 frames in place of one each way added 0.5 to 1.5 ms to the median, and missed 7 to 45 times as many trips.
