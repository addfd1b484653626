# TO8: a restore double-booked the link of a replaced circuit

- **Found by** a model tester. The restore reopened a replaced circuit on capacity that a running flow had taken, and 40% of that flow's trips failed. It also reopened a closed flow on the capacity of a replaced circuit that still ran.
- **Cause.** The recovery released every revoked route, and booked a flow's routes only where they differed from its standing ones, revoked ones included. A replaced circuit runs on revoked routes, so it was tested with none.
- **Fix.** Only the routes that the version lists are exempt from the test, and a revoked route is released only if the grant does not use it.
- **Test.** `restore_books_a_replaced_circuit_like_an_online_flow`, and the tester's two scripts.
- **Cost.** None.
