# The frames in the bound

**Problem.** Admission let a burst wait for a proxy's frames for half of its bound at each end, while the route could use all of it ([X21](bugs/X21-frames-outside-the-bound.md)). And a flow that the relay could not refuse made the frames rise
([X15](bugs/X15-frames-rise.md)). The frames had to keep their default rate, and no deployment could get a new setting.

**Result.** From cluster version 5 on, the wait is a term of an online flow's bound, with [a proof](../crates/core/flatwire-admission/src/proof.md#the-frames-of-proxies). No format of a grant changed.
**Circuits do not have the term**, for the cost below.

## What the term would cost the reference grid

All of its trips and alarms are circuits. With one proxy for each relay and default frames, their bursts take this long, in ms (`lab generate --relays 400`, seed 1):

| Burst | Median relay | 90% | Worst |
|---|---|---|---|
| Trips at the source | 0.5 | 1.5 | 4.0 |
| Trips at the destination | 0.6 | 1.5 | 3.0 |
| Trips and alarms at the source | 1.7 | 5.4 | 10.2 |
| The same at the 33 relays that receive alarms | 10.0 | 10.6 | 10.7 |

I subtracted these from the deadlines in `flows.csv`, and ran `flatwire plan` of release 0.13.0. A shorter deadline also shortens the relay's own window, so the last three rows double `speed_percent`.

| Deadlines | Alarms admitted | Cover between sites, Mbit/s | Leased lines above 100 Mbit/s | Hosts that stall with two cores |
|---|---|---|---|---|
| 40 ms | 12,000 | 8,781 | 9 | 117 |
| 30 ms for alarms | 11,891 | 11,732 | 22 | 134 |
| 25 ms for alarms | 9,465 | 14,250 | 36 | 161 |
| 40 ms, doubled speeds | 12,000 | 8,760 | 9 | 117 |
| Less each flow's own wait at the destination | 12,000 | 11,263 | 21 | 132 |
| Less its own waits at both ends | 12,000 | **14,369** | 32 | 151 |

So the term is feasible at 40 ms, but takes **64% more cover**, and overloads 34 more hosts, which miss trips for that. Every deployment with a certificate would pay it at its next `configure`, with or without proxies,
or lose circuits where its lines are full. I did not build that. Larger frames are the cheap way to shorten the term, since they cost only the site's LAN, but their default rate may not rise.

## Options for online flows

| Question | Option | Assessment |
|---|---|---|
| Where the window is stored | Frames and endpoints in the signed network, windows in the grant (the earlier plan) | The network does not know `--frame-bytes`, so it needs a new setting. A new field of `Grant` changes every control message and stored format that has one |
| | A fixed part of the bound | An 8-hop trip has 1 to 3 ms to spare, and `event_exports_expire_alarms` needs 43% of its bound at one end |
| | **What the routes leave (chosen)** | Each relay derives it from the grant, so it survives restarts and needs no format |
| How two ends share it | Half each | They cannot know of each other. That script's burst needs 86 ms, and half of what its route can leave is about 70 |
| | **Half each, and a burst is spaced (chosen)** | Two shapers in series delay a burst only once, as on the links. A burst gets three quarters of the time at each end |
| How much the routes leave | The relay declines, and the leader searches again | Routes leave next to nothing by default, so most opens would take two rounds |
| | A fixed share of the free time | It costs the links the same whether the frames are idle or full |
| | **Twice the time for the bursts at those relays, at the default rate (chosen)** | The ledger knows those. It applies only where a certificate permits an end, and never refuses a flow: the relay's test decides |
| Who tests the source's end | The put, before there are routes | It stays as a first test |
| | **The submitting ingress also prepares the flow (chosen)** | One more request, beside that to the egress |
| A replacement | Install it before its commit | Its revision would be out of order, and the speculative ledger would hold routes that no command has |
| | **Search, release, ask the ends, and search again (chosen)** | A second search and one round trip, only where a certificate permits an end |
| A flow for an endpoint that has not attached | Test it against default frames wherever a certificate permits a proxy | That would refuse flows of deployments that have only direct TLS clients |
| | **Test it against the largest connected proxy that may serve it (chosen)** | A proxy that connects later is sized for such flows from its start |
| A flow that stays and does not fit | Raise the frames (until now); refuse its client; close it | The first shows on the LAN. The second stops the client's trips too, and the third drops an admitted flow |
| | **It has no booking, and the relay reports a fault (chosen)** | The others keep their bounds, and it gets what they leave. Circuits beyond eight frames are treated alike |

**Wrong guesses.** I first estimated only with the default frames, and kept a burst's whole wait within half of its bound. Two existing tests with frames of 256 and 512 bytes were then refused flows that fit.
The routes now also leave the time of the flow's own burst in the smallest frames, and a spaced burst may take three quarters of what they leave.

## Costs

Two relays with one link of 1 ms, both ends behind default frames, and equal unprotected flows until the first refusal. One run each in the `dev` profile, on shared cores; the new one ran beside two other scripts.

| Flows | Release 0.13.0 | Now |
|---|---|---|
| Default trips, 40 ms | 55 | 35 |
| Alarms of 128 bytes, 40 ms | 267 | 207 |
| Alarms of 1,000 bytes, 200 ms | 222 | 211 |
| The same with bursts of 20 | 11 | 14 |
| Telemetry with bursts of 10, 1 s | 111 | 131 |
| Median time of an open, ms | 7.0 to 8.5 | 9.9 to 12.8 |

The frames refused each time. A longer route leaves less, down to one tick's frames for all flows that need their whole bound. The order of a lone message has not changed, and I did not measure its latency.
Where a certificate permits an end, the links' budgets also lose an eighth of the bound or more, which I did not measure in admitted flows. `flatwire plan` assumes no certificate, so the reference grid's plan is the same.

## What remains

- **The rise is back as a last resort** ([22.30](bugs/22.30-admitted-flow-loses-its-frames.md)): without it, a relay's restart took the bound from admitted flows. A flow has no booking only beyond the largest number of frames.
- On a link that leaves only 4 ms of a default trip's 40 ms, 8 such trips fit the default frames, where 55 did.
- **Circuits** have a window of half their bound at each end, outside the proof, and those beyond eight frames are a fault, not a refusal of their version. For the latter, `publish` would have to ask every relay before the commit.
- A repair leaves the same time where its links allow, but takes a route that leaves less in place of none. A later network version can also use up that time. The flow then keeps its earlier window.
- With frames below the default size, the routes of many small flows leave too little time, so those are refused earlier than needed. The leader should search again after a relay has declined.
- A replacement holds no booking between the question and its installation, so a concurrent open can take its room. It then has no booking.
