# TM3: a flow was `down` while 50 of 50 messages were confirmed

- **Found by** a model tester; an earlier one had left it as a lead. A home that was also one destination's only home lost its links. It still served that destination, and the other home served the second.
- **Cause.** The other home counts every route of a relay without links as failed, and the library took the worse view.
- **Fix.** A destination with a route inside a home counts as served while that home reports the route and answers the client.
- **Test.** `flow_whose_homes_each_serve_one_destination_is_not_down`.
- **Failed attempt.** Overriding the state only if both views are `down`. The isolated home still counts the other's routes.
- **Cost.** If that home stalls instead, the flow is `down` after 400 ms of its silence, not after 100 ms.
