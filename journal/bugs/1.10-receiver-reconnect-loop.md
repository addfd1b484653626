# An admitted burst detached its receiver repeatedly

**Found.** By a model tester: one reconnect during a burst of 24 MB lost the burst and 25 later trips.

**Cause.** The event queue had a fixed limit of 16 MiB, and the egress queued all stored messages in one step.

**Fix.** The limit grows by the client's recent admitted messages and receipts. The replay passes trips first, and other messages 64 at a time.

**Test.** `admitted_burst_above_16_mib_does_not_detach_its_receiver` in `crates/tools/flatwire/tests/api_limits.rs`.

**Cost.** A client that reads nothing holds up to 10 s of its admitted traffic in the relay's memory.
