# Flows and the homes that their clients reach

I8, M9, TA5, Y7, O2 and the limit of D1 had one cause: whatever chose routes took an endpoint's two homes for equivalent, and a relay corrected that afterwards.

**The rule.** No reroute takes a working route from a home that may be the only one of a client. `ClientHomes` holds it, and every search takes one. Its value is `Unknown`, which fixes both ends,
until both homes have answered `QueryClients`. So a repair after a failure and the moves for a new trip need no answer, and a stalled or new leader can only leave a flow where it is.

| Who chooses routes | What it does |
|---|---|
| Open without protection | Waits up to 500 ms for the receiver's homes |
| Repair of a failed route | Prefers the same ends, then the same ingress, then the same egress. A circuit waits up to 75 ms for the answers, so that it can take a planned replacement with other ends |
| Drain, a circuit's return, release of a third route | Asks, and asks again each second while a client has one home |
| Version that changes a circuit's ends | Holds the circuit on its route, from which it returns at once if the answers allow |
| Restore | Prefers the homes of the backup |
| `configure` | Keeps the previous circuit's homes |

**Rejected.** A timer that relays renew, as in 0.7.0: silence then means consent. Storing attachments in the ledger: each reconnection would be a commit.

**Leads that went with it.**

| Lead | Result |
|---|---|
| Senders of earlier releases, or with one configured home, never request a move | Their home now asks the other one, with `SenderQuery`. It misses a sender only if another process of that endpoint sends at the other home |
| More than 1,024 moves starve the last ones | True. Selections now rotate (`successive_selections_include_every_flow`), and a moved circuit needs no further request |
| A move for a new trip loses messages | It could change an unprotected flow's egress, as in TA5. It now keeps both ends, so no leg changes its ingress either |
| `add_gained_legs` may leave a route in use | Not found by reading: the next enabled installation replaces those legs, and a retired route is freed only after its ingress confirms that |
| `plan --previous` advised 12,194 Mbit/s against 868 | Not reproduced: we did not find the tester's inventory, and on five others the two plans advised similar rates, or `--previous` lower ones |

**Cost.** One round trip before the search of an unprotected flow to a dual-homed endpoint, shared by all opens within 500 ms, and 500 ms while a home is silent. A repair searches up to four times, and can take a longer route.
`drain` exits 1 for a flow whose client is attached only at that relay. One small message a second in each direction between the homes of a source with unprotected flows. Control protocol 5.

A repair can choose a crashed home whose last link is not reported yet. The next report corrects that, as for any other route: `flow_at_a_crashed_home_is_down_until_a_leader_reaches_the_other`.
