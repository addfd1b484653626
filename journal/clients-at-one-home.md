# How the grid learns of a client that reaches one home

## Problem

Every status interface showed `protected` for a flow with one dead proxy ([16.1](bugs/16.1-client-at-one-home-listed-as-protected.md)). The fact is a difference between two relays, and neither knows it alone.
It must reach the senders without a planner, and the leader within about 1 s, for 30,000 endpoints and 100,000 flows, also after a failover.

## Options

Only the last was built. The sizes are estimates.

| Option | Why it lost |
|---|---|
| The leader queries both homes for each list, with the existing `QueryClients` | 200,000 entries for each scan of the console, in pages of 128. Senders learn nothing |
| Each home reports all its clients, and the leader compares | Every open costs two more reports, and a failover 200,000 entries on the lines that the repairs need |
| The client says that it lacks a home | Plain gRPC clients and earlier libraries say nothing |
| The homes replicate their sets of claimed flows | Exact, but one stall of a control center's client sends all its flows twice, and the homes differ for as long as that takes |
| Report whole endpoints | One `flatwire send` through one socket would mark the flows of the endpoint's other processes |
| The homes compare connections, each by one of its flows, and report only differences | Chosen. A healthy grid sends nothing |

## Details

- A stalled client falls silent at its homes up to one ping interval apart, and a starting one connects to them in turn. A difference therefore counts only in two answers, and silence only if it is 1 s longer at one home.
- Reports go to every planner. The alternative was a new leader that holds its lists until each relay has answered.
- A report is a whole snapshot, with flows as runs of identifiers, so that a lost or reordered one needs no repair. Its rate and timeout follow its size.
- The new state changes no forwarding. A route to a home that lacks the receiver still carries messages, which a receiver that reconnects within the bound takes.

## Measured

One run on real processes, with a circuit and 1,500 online flows of one client over TLS. No run has 30,000 endpoints or 100,000 flows.

| Silent cut of one connection | Every flow listed `degraded` | First list after the leader's crash | Every flow `protected`, from the end of the cut |
|---|---|---|---|
| The sender's | 1.0 s | All `degraded` | 2.1 s, with the reconnection |
| The receiver's | 1.5 s | All `degraded` | 1.5 s |

## Limits

- A gRPC client that claims some flows of one connection at both homes and others at one is judged by its oldest flow.
- A planner that has restarted lacks a report for up to 2 s, or for one exchange with the relay once it leads.
- A relay that restarts while the other home is out of service knows of no receiver, so its flows look like those without one.
