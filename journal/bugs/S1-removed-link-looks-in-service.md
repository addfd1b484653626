# S1: a removed link was in service for relays with an earlier version

**Found by** the simulator's sweep, seed 50318. It was not reproduced on real processes.

**How it showed.** A version removed a relay. An ingress that got the version 3 s late kept accepting alarms on the dead route, and did not report `down`.

**Cause.** A link is in service unless one of its ends advertises otherwise, and a relay omitted removed links from its advertisement.

**Fix.** It advertises them as down. Each receiver ignores the links that its own version has removed.

**Test.** `removed_link_is_out_of_service_for_a_relay_with_an_earlier_version`.

**Cost.** One more advertisement when a link in service is removed.
