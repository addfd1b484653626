# 23.3: a `protected` flow whose routes share a relay

**Found by** the audit of [the storms on 100 hosts](../where-the-time-goes.md#three-releases-in-turn-on-100-hosts), in which several backbone relays lost half of their time. **Open, and not traced.**

**How it showed.** P2 failed with `RoutesNotDisjoint` for flows whose state was `protected`: three in one of three runs of 0.12.0, and one in one of four of 0.14.0. The four runs of 0.15.0 had none, but no change was aimed at it.

| Release | The recorded routes |
|---|---|
| 0.14.0, trip-389 | `cc01-r1>sub02-r1>sub03-r1>sub03-r0>cc04-r0>cc04-r5`, `cc01-r1>cc01-r2>sub02-r2>sub03-r2>cc04-r2>cc04-r4` and `cc01-r0>sub02-r0>sub03-r0>cc04-r0>cc04-r4` |
| 0.12.0, telemetry-399 | `sub03-r0>sub03-r1>sub03-r2>cc04-r2>cc04-r5` and `sub03-r0>sub03-r2>cc04-r2>cc04-r6` |

**Lead.** These are circuits that were attached while their links left and entered service. Three routes suggest that the client merged the two homes' reports from different steps of a repair, as in [X1](X1-audit-findings.md).
Whether the flow really lacked disjoint routes is not known.

**Test.** None.
