# 21.12: going back to 0.12.0 stopped all routed IP, with no alarm

**Found by** a model tester of 0.13.0. A gateway ran that release once at cluster version 3, and was restarted on 0.12.0. None of 40 packets arrived.

**Cause.** The policy rule and the `unreachable` routes of [11.5](11.5-peer-prefixes-leave-in-the-clear.md) outlast the process, and outrank the route that 0.12.0 adds to the main table.

**Fix.** Below cluster version 4, the blocks are in the main table, with a high metric. They still outrank a default route. The stored list has that choice, for a boot and for the time until a relay answers.

**Rejected.** Removing the blocks at an exit would send the packets in the clear while the gateway restarts, and would not cover a crash.

**Test.** `test_blocks_below_cluster_version_4_yield_only_to_the_routes_of_the_earlier_release`.

**Cost.** Below cluster version 4, another program's route to a peer's prefix, or to a part of it, applies while the gateway does not run, as in 0.12.0.
A host that goes back directly from 0.13.0 still needs a reboot, or `ip rule delete priority 100` for both address families.
