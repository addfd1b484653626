# K21: what a node trusts about versions (partly open)

Found by reading the journal. The fixes of `init`, `restore` and route reports are in `K6-restore-returns-to-dead-routes.md`.

## One relay's false circuit revision demotes stored routes (open)

- **Cause.** A link status states a revision with no proof. It counts while its origin is connected (`K21-false-circuit-revision.md`).
- **Rejected.** Forgetting a revision that no version backs within some time: a download can take minutes on a slow line, and released routes
  would regain their priority meanwhile. Believing it only after the download has the same effect.
- **Not built.** A signature of each revision by the authority and a planner, in the link status. It changes the signed file, the proof and
  the link format, and puts a verification on the forwarder's thread.
- **Rejected.** A hash chain, with one element in each signed version, would fit in the status and be cheap to verify. But it proves only that a revision was signed, not that it
  was committed, so a refused version would still demote circuits. It also needs one secret that all authority keys share, and that outlives their rotation.
- **Test.** `revision_that_no_version_has_demotes_no_stored_route`, an expected failure.

## One planner signs a commit proof

A majority's signatures would add nothing. Raft tolerates no lying member: one false leader can make the others apply, and so sign, any version that an authority signed.

## A neighbor gives a relay with an empty disk an earlier version

A relay that reaches only that neighbor cannot tell it from a grid in which nothing later was committed. Its own file may be a refused
version, so it cannot prefer that either. Any other neighbor, or a file from `flatwire fetch`, corrects it.

The expected failure is `relay_with_an_empty_disk_takes_no_earlier_version_from_a_neighbor`. With a proof in the installed file, the same test shows that the offer is ignored.

## A relay that stops admission

Fixed; see [K28](K28-snapshot-with-memory.md).
