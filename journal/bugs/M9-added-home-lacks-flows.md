# M9: an added home denies a flow that it never got

- **Found by** a model tester. A version gave a source a second home. With the planners stopped, its restarted sender did not regain its unprotected flow.
- **Cause.** The holders of an online flow were listed only at its booking and reroutes. The new home lacked the flow, and so reported it as closed.
- **Fix.** `CompleteNetwork` adds the source's new homes to each flow's holders, and the leader instructs them. A migrated entry keeps its earlier result.
- **Test.** `added_home_gets_the_flows_of_its_source_that_keep_their_routes`.
- **Cost.** One pass over the open flows for each version.
- **Circuits** were left out, so the new home denied a replaced one. `CompleteTransition`, of ledger format 4, includes them. The test is
  `added_home_gets_the_circuits_of_its_source_and_their_predecessors`.
