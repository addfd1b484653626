# A cut-off home granted a closed flow

**Found.** By model testers: after a close through the second home, the first granted an open from its own table.

**Cause.** The answer meant for a lost majority of planners was also given by a relay that had only lost its links.

**Fix.** A home gives that answer only with a path to the other home, through which any close must pass, or to the relays of a majority of planners. An attach asks the other home if the first reports the flow down.

**Test.** `isolated_home_grants_no_flow_that_was_closed_through_the_other` in `crates/core/flatwire-edge/tests/delivery/requests.rs`.

**Cost.** An open ends `pending` while both homes are cut off from each other and from the majority. An attach to a down flow takes 50 ms longer.

**Remaining.** A home that missed a close, and rejoins the other home while no leader is in reach, still grants its copy. A client that compared both homes' tables would exclude that.
