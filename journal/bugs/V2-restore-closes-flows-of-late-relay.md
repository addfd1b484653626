# V2: a restore closed flows whose destination's relay started late

- **Found by** a model tester, on 0.6.0. A link had changed since the backup, and the egresses started 5 s after the planners. All 8 trip flows were closed.
- **Cause.** The recovery searched once, under the outages of that moment, and took "a relay is not up yet" for "no capacity".
- **Fix.** Before it closes a flow, it searches again as if everything were in service. The flow then waits for its relay, or for a repair, like any other.
- **Test.** `restore_closes_no_flow_because_its_egress_starts_late` failed before.
- **Cost.** Such a flow holds capacity that a flow of a lower class could have had.
