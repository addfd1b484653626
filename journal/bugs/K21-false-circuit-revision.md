# K21: one relay's false circuit revision outlived that relay

**Found by** reading the code.

**How it showed.** In the link harness, one relay stated a revision that no version has. Every relay kept it, and gave circuits that restarted
without a planner only spare capacity, until all relays were stopped together.

**Cause.** Each relay stated the highest revision that it had ever heard of, so its neighbors taught it again after a restart.

**Fix.** A statement carries its distance from the origin, and reaches 16 links, as far as a route. A relay derives its own from the present
statements of its neighbors that are not silent. Without its origin, a revision counts up to 16 and disappears.

**Test.** `false_revision_ends_with_its_origin`.

**Cost.** Five bits of the status. For one status interval after a lost status, a record may count as current although its sender has forgotten the revision. The model in `outdated_rule.rs` does not cover that.

**Still open.** The statement has no proof, so it holds while its origin is connected; `revision_that_no_version_has_demotes_no_stored_route` shows that.
A proof would have to fit in the link status and be checked in the pacer, by relays whose old disks may not know the signer. A connected relay
can also fill any link with records of its own. This was not reproduced on real processes.

**Failed attempt.** We let a relay count only a revision whose version it has verified. The expected failure then passes, but a current flow misses its bound in
`released_route_delays_no_flow_although_all_its_relays_are_old`: its first record arrives 2 ms after the revision, and before any version could. That would trade a promise about
old disks for one about a compromised relay, so it is undone. A signed revision in the link status was not built.

**A proof alone would not protect the circuits.** Transit relays keep no state for a flow, so a connected relay can send guaranteed records with the earliest deadlines along any path of 16 links.
That delays every flow that its false revision can demote.
