# TD7: the console could not show a circuit after its row was edited

A model tester saw `several endpoints have a flow` in Chromium, although the address had the source.

Cause: the view assumed one flow for each source and name. A replaced circuit shares both with its successor until the sender attaches.

Fix: the view shows each of them. Counts and `flow list` still include both, since both hold capacity and either can fail.

Test: `check_replaced_circuit` in the browser suite. Cost: one more query for each refresh of such a view.
