# Replaying an earlier release's log under other admission rules

## Problem

Release 0.10.0 has a smaller envelope, other bound terms and host limits. A replica derives its ledger by applying the log, and `PublishNetwork` ran the admission
test each time. A version that 0.9.0 had refused could then be accepted on replay, or the reverse. Each entry also carries a summary of the leader's ledger, so all
replicas would have taken their ledgers for damaged at once.

## Options

| Option | Assessment |
|---|---|
| Keep each release's test, as `version_1.rs` and `version_2.rs` of the admission crate do | Every change of a constant would need a frozen copy. |
| Require a snapshot before the upgrade | The earlier release has no such command, and a crashed planner has no snapshot. |
| Record each publication's outcome during the migration (chosen) | It needs no knowledge of the earlier rules. |

Format 2 took the outcome from the network version of later batches. That is ambiguous for a batch that was proposed before the publication was applied. From format 3 on, each summary
names its log index, so the first one at or after the publication is exact. An accepted publication becomes `ReplayPublication`, which runs no test but closes the same flows for their
quotas. If the log ends before any such summary, the command is tested again; its leader had tested it before it entered the log. The migration then removes the old summaries.

Flows needed nothing: a committed flow is booked whatever the test says, and no sum of demands is stored. What replay still runs must not get stricter: the validation of routes, the policy,
and the checks of a network file.

## Fields

A field of the network file names the format that added it, `Since<4, V, T>`, and takes no byte in an earlier one, so old signatures hold. In the ledger, one frozen type
serves network formats 2 and 3, and its conversion is the only place that gives a later field its initial value. Release 0.9.0's code wrote the fixtures.
