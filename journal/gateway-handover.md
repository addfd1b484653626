# Restarting a gateway without a loss

## Problem

A rolling upgrade lost no protected trip at any relay or planner, but each restart of an active gateway lost about 120 to 160 ms of them. The standby waited for six missing heartbeats, and then started new sessions.
`handover/mod.rs` of the gateway and `endpoint/snapshot.rs` of `flatwire-flow` have the resulting rules.

## Options

A trip has 40 ms, of which a route takes up to half. Only the last option was built.

| Option | Assessment |
|---|---|
| A last heartbeat that says "take over now" | Saves the 120 ms. A new sender still waits for its predecessor's receipts and 20 ms more, and a new receiver drops whatever was sent before its subscription |
| The standby buffers its frames and sends them once its sessions run | They are too old by then, and nothing saves the incoming ones |
| Two receivers of one endpoint overlap at the relays | New states in the protocol that carries "exactly once", a new model check, and a gate |
| The peers pause their trips | Needs a flow back to every peer, and delays trips by a round trip |
| The new process inherits the old one's sockets | Helps only on one host, and not for a reboot |
| **The standby continues the same sessions** | A home already lets a session reconnect, and then repeats its unacknowledged messages and its receipts. Relays need no change, so it works with those of 0.11.0 and at every cluster version |

**My guess in [the earlier entry](rolling-upgrades.md) was wrong:** a handover needs no two receivers. It needs one receiver that changes its host.
The export ends the sessions in the first process, and the snapshot is resumed at most once, so the model's assumption of one client for each session still holds. The move itself is not modeled; `tests/delivery/handover.rs` runs it in virtual time.

## What has to move

| State | Without it |
|---|---|
| Ranks | The homes would fence |
| The next sequence number of each incoming flow | A slower route's copy of a taken message would be taken again |
| The time since which the receiver is the only one | The first home's repeated messages would be dropped until the second has answered |
| Unresolved outgoing messages | Their failures would raise no alarm, and a claim on the new connection could overtake an unread message |
| The clock of the timestamps | The far receiver lowers a trip's age by the time since an earlier one, which another host's clock would falsify |
| When each home was attached | A home ignores a connection that is older than the session's latest, so the successor reconnects if its predecessor just has |

The snapshot holds messages, so it is encrypted, although the heartbeats are not.

## Dividing the LAN's packets

Both gateways hear each frame, and exactly one must send it.

| Option | Assessment |
|---|---|
| Cut at an agreed instant | The hosts share no clock, and a frame near the cut is sent twice or never |
| Name the last frame | Two publishers' frames reach two switch ports in either order, and a device may repeat the same bytes |
| **List the last 150 ms, and match by bytes and nearest time** | Exact for distinct packets that arrive within 50 ms of each other, and for equal ones whose distance exceeds twice that skew |

The successor leaves its packets in their sockets during the overlap, so it needs no buffer, and their kernel timestamps keep their ages true.

## Results

Two GOOSE publishers sent 200 frames a second, one in each direction, on the default 40 ms flow across 3 hops. Eight relays and three gateways shared four cores. The active gateway was restarted 30 times.

| Release | Outgoing frames lost | Incoming frames lost | Slowest frame of a restart, median and worst |
|---|---|---|---|
| 0.11.0 | 683 of 5,921 | 664 of 6,016 | 36.5 and 39.1 ms |
| 0.12.0 | **0** of 6,688 | **0** of 6,792 | 9.4 and 14.1 ms; without a restart, 8.4 and 13.0 |

None was duplicated or reordered. The old process exits after 0.28 s, against 0.08.

**Many flows.** I then added 400 idle flows in each direction to the same pair, whose state took about 100 kB, and restarted it 8 times. Other work shared the host in both runs, so they are not comparable, and no quiet one was measured.

| Build | Host's load | Frames lost in each direction, of about 1,500 | Age of the first frame |
|---|---|---|---|
| Every flow's tasks start at once | A full CI run on the same cores | 186 and 184 | 67 to 177 ms |
| They start after 40 ms, 4 in each millisecond | Load average 40 on 32 cores | 54 and 55 | About 50 to 60 ms |

The losses raised alarms. Nothing was duplicated or reordered, for the first build also with 5% of the handover's datagrams lost; with one flow, losing 20% of them cost no frame.
I suspect that the burst of work ends the gateway's real-time priority. Moving the trips' sessions first, and the others afterwards, would bound the pause by the number of trip flows. That was not built.

## Limits

- **A gateway of 0.11.0 cannot hand over.** It exits at once, and only it knew which messages it had taken. A successor that guessed would duplicate a trip or lose one. The upgrade from 0.11.0 therefore costs each pair one takeover.
- **TCP connections are reset,** and a reply to the old address is lost. Both belong to the host's address, which would have to move too.
