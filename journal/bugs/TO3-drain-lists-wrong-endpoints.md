# TO3: `drain` listed the wrong endpoints as cut off

- **Found by** a model tester. With a planner on a stub relay, it omitted an endpoint that reached only that stub. With the sole planner's relay drained, it listed every endpoint.
- **Cause.** The search for the grid started at the planners' relays, and passed through its root even if that was a stub.
- **Fix.** It starts at the transit relays. Planners only decide between the parts that it finds.
- **Test.** `cut_off_endpoints_do_not_depend_on_a_stub_or_draining_relay_of_a_planner`, and the tester's script.
- **Cost.** None.
