# Recording and counting failed trips

## Problem

A `not_delivered` row had no cause, age or route, and nothing tied it to a GOOSE frame. A frame that waited in a paused
gateway beyond its bound was rejected inside the client library, so no relay had a row or a counter for it. The console
showed only flow states, which describe routes, and so stayed green while every trip failed for lack of a receiver.

## A trip that the sender rejects

| Option | Result |
|---|---|
| Send the expired trip anyway, and let the ingress reject it | Not built. It uses a sequence number, so a fresher frame of the same backlog would name it as its predecessor and wait for it at the receiver. It also covers only one cause. |
| A second event log in the gateway | Not built. It needs a disk, an export command and a merge, and does nothing for other clients. |
| A request that only the relay's log reads | Chosen. It uses no token and no sequence number, has normal priority, and covers each rejection of an open flow. |

## The frame's identity

A label in every message would change the API's message and, to reach the egress, the records inside cells. Both relays
already have the plaintext, so they read three fields with the parser that the gateway uses. They do so at once, because a
payload that waited for a stalled disk would keep its whole receive buffer alive. The trip path gains one allocation, a second
for a GOOSE frame, and one map entry at the ingress. That cost was not measured.

## Counting a trip once

Differences of the relays' counters would count a trip up to four times, and restart with the console. Each relay instead
reports its recent failures by flow. The first version took the largest count of any relay. That is wrong for a dual-homed
source: an isolated or restarting home rejects or fails to confirm trips that the other home delivers. Such failures now take
the smallest count of the homes that were running, and only final failures take the largest.

## A console that is cut off

It sees no planner, and the diagnosis for that suggests `planner restore`, while the planners may be healthy on the other
side. The banner and the metric therefore give no diagnosis while the console reaches under half of the relays or no other site.
