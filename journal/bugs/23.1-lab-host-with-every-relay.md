# 23.1: a run with all relays on one host and its clients on others always failed

**Found by** a developer who counted an attachment's packets with one relay host and several load hosts.

**How it showed.** The relays' host reported "no planner leads", and stopped its relays while the other hosts still recorded, so every flow ended `down`.

**Cause.** `lab host` took a host with every relay for the whole grid. It looked for the leader among its own planners, and waited only for the outcomes of its own endpoints.

**Fix.** The first check also requires every planner to be local, and the second every endpoint. `is_whole_grid` has no other caller.

**Test.** `host_with_every_relay_expects_no_local_leader_and_outlives_the_remote_endpoints`.

**Cost.** 22 s of the lab's suite.
