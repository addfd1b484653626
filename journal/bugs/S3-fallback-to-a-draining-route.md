# S3: a circuit was `protected` at its ingress and `degraded` in the ledger

**Found by** the simulator's sweep, seed 712781, on release 0.6.0.

**Cause.** A repair had moved the circuit off its own route, which crossed a draining link. When the failure ended, the ingress returned to that route, the only one
that protects the circuit. The leader did not, so `drain` also omitted a flow that used the link.

**Fix.** If no other repair exists, the leader applies the ingress's rule: a leg returns to its own routes if they give a better state.

**Test.** `ledger_follows_an_ingress_that_returns_to_a_draining_route`.

**Cost.** A drain that had completed can name that circuit again.
