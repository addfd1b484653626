# Upgrades without a stop

## Problem

Every upgrade stopped all relays, and SSH to them crosses the overlay. Each boundary had one version, compared for equality, and a planner migrated its ledger
for good when it started. `flatwire_model::cluster_version` has the resulting rules.

## Which two builds

| Option | Assessment |
|---|---|
| One more full stop, and a test against an unreleased commit that has the gate | The plan at first. The test would have shown that the code agrees with itself, and users would have stopped once more |
| The same code with its latest version switched off | Tests no old decoder at all |
| **Cluster version 1 is exactly release 0.10.0** | Chosen. Every other change of this release had to be gated, which took an attribute or a condition each. The test runs the real 0.10.0 |

0.10.0 knows nothing of the gate. It is recognized by what it does with an unknown request: a relay sends an empty reply, a planner drops it but answers
the next, and a gateway omits a field of its poll.

## Encodings

| Option | Assessment |
|---|---|
| A frozen copy of each old type, as for ledger formats 1 to 7 | One new counter would copy the six types of a relay's report, with conversions both ways. Not built |
| JSON between relays | Estimated at three times the console's traffic even with compression, which would run on the event loop. Not built |
| A version for each control session | Unnecessary: a sender uses a new variant only after finalization, when every receiver can read it, whatever version that has heard of |
| **One attribute on a new field, and a thread-local version while serde runs** | Chosen. Hidden state is the price: a forgotten scope writes the latest encoding. The recorded bytes and the mixed grid are the check |

The recorded values come from a deserializer that invents its input, so nobody writes samples, and openraft's types are covered. They do not show that a new variant
is *sent* too early. One such change, a tag in the gateways' UDP header, was found by reading the other changes.

My first version encoded every management reply in the version in effect. Between two upgraded relays that dropped the new columns of the event log, which the
availability report needs. The latest encoding is now tried first.

## The ledger

Every replica reran the admission test on a publication, and one that disagreed with the leader discarded its ledger.

| Option | Assessment |
|---|---|
| Keep each release's admission test | Exact only while every change of a constant is noticed |
| Commit only if the ledger is unchanged since the test | Starves in a setup storm |
| A fence in the ledger | Needs stored state, and a new leader must lift it |
| **The leader holds back its batches until the last is applied, tests, and logs the outcome** | Chosen for version 2. It costs one commit of waiting, and each replica books the flows anew |

Version 1 keeps the old command. A starting planner replaces it in memory by the outcome that later summaries show, as migrations did on disk. Two reruns remain: a
publication in version 1 while the planners' releases differ, and the supply test at the end of a transition, which a stricter release could fail. Making that test stricter needs a gate.

## The link handshake

Version 2 uses Noise `KKpsk0`, with zeros for a link without a key. A relay must be able to fetch the version that it missed, so it accepts any suite that is at least as
strong as its own version's, and none that is weaker. That also keeps a relay that was not upgraded out.

- Alternating suites with each initiation, as alternate keys do, cannot work. Both may be acceptable, a responder keeps only its latest session, and on a link with a round trip
  above the retry interval the two ends would never hold the same one. I found that by reading; the test has a link of 150 ms. A suite now lasts 0.5 s beyond a round trip.
- On real processes a rotation stayed on the old key for the 120 s until the next rekey: the file is read every 2 s, and had come after the version. My first fix rekeyed when the file
  arrived, and failed in the same test, because the fallback handshake was already under way. Now any session on another suite than the required one is renewed after 5 s.
- ML-KEM would need no distribution of keys, but its 1,184-byte message does not fit the smallest cells. Not built.
- Key files without an entry in the network would be simpler, but a deleted file would silently remove the protection.

## Batches

Batches color a hypergraph, with a connectivity test on top. The figures are for `lab generate --relays 400` with its 18,000 circuits, on one core.

| Grid | Batches | Lower bound (a clique) | Time |
|---|---|---|---|
| Mesh | 16 | 15 | 1.8 s |
| Rings | 10 | Not computed | 1.5 s |

A plan is valid only until the first restart, since repairs move flows. The command is therefore made to be repeated, and waits for the grid to recover.
In the mesh, 11,567 of the 12,000 endpoints have one home, so their relay's restart interrupts them in any order.

## Results

`.ci/suites/upgrades.sh --run --plans rolling-upgrade` on 8 cores: 12 relays, 3 planners and 4 gateways go from 0.10.0 to this release, back, forward again, and finalize. The senders use the library of 0.10.0.

| Seed | Batches in all | Accepted messages of three protected dual-homed flows, and lost | Longest time without a grant or close | Gateway takeovers, and trips lost in each | Duration |
|---|---|---|---|---|---|
| 1 | 14 | 4,553; 0 | 0.62 s | 4; 9 or 10 | 112 s |
| 2 | 16 | 5,495; 0 | 0.97 s | 6; 8 or 9 | 128 s |
| 3, with the final checks | 18 | 5,682; 0 | Under 0.6 s | 5; 8 to 11 | 134 s |
| 1, on a host that stalled 5% of the time | 17 | 7,760; 0 | 3.9 s | 6; 8 to 10 | 176 s |

- **Restarting an active gateway loses the trips of about 160 ms**, at 50 a second, with an alarm. The standby needs 120 ms of silence, and then a new session. A handover without a loss needs two receivers of one
  endpoint to overlap, which the session protocol forbids. ([That was wrong](gateway-handover.md).) My first procedure restarted gateways with their relays, and lost 0.5 to 1.2 s on a starved host.
- The 0.97 s had no election: all of the test's ten threads were idle or waiting on opens toward a relay that had just stopped. The check now has one limit for any answer of the leader, and one for grants.
- The third run failed the first form of that check. Stalls of 5 to 20 ms made the links of a home relay flap as `HighLatency`, from before its restart, so opens were refused or pending. The leader
  answered at least every 0.46 s.
- On 4 cores the grid starves, with stalls of 0.9 s, and loses messages with or without a restart. Those two runs are no evidence either way.

## From 0.11.0 to 0.12.0

Release 0.12.0 still runs cluster version 1. Dropping it would have made a grid that never finalized 0.11.0 do so first. CI runs the plan from both versions: the step from 2 to 3 is the usual one,
and the step from 1 changes the Noise pattern and the ledger's rules. Two homes have proxies, which change their release only after all relays, so both mixed pairs run.

**Where admission pauses.** The senders' own gaps could not show that, since each of their threads waits for its open. `admission_probe.py` starts opens at a fixed rate. Three runs on 8 cores gave:

| Situation | Longest time without a decision | Cause |
|---|---|---|
| The leader or its relay stops | 0.31 s | The election |
| Another relay stops | 0.20 s | Its neighbors notice the silence after 100 ms, and requests that crossed it are repeated |
| A home of the probe's destination starts | 0.55 s, only for opens that end there | The ledger lists the flows at once, and their opens complete together when that relay is ready. Opens elsewhere are granted meanwhile |

I had expected only the first two, and the new check failed on the third. It also explains the 0.97 s above: protected opens wait through the home's whole restart. The check now has probes that need only one of two homes,
with limits of 0.3 s, and 0.6 s in an election. A stopping relay could withdraw its links first, which would remove the second row; that was not built.
