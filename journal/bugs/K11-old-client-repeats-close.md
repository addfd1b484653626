# A 0.3.0 client's repeated close was answered "was not open"

**Found.** By the independent check of an upgrade, and shown by a model tester with a proxy that drops the reply.

**Cause.** That client sends no `close_id`, so each home invented another.

**Fix.** It keeps its request number and increments its epoch when it retries. The homes derive the identifier from those, and the leader recognizes one that follows the tombstone's while the name is closed.

**Test.** `close_without_an_identifier_that_is_retried_at_the_other_home_reports_the_flow_as_open` in `crates/daemons/flatwire-planner/tests/cluster/request_order.rs`.

**Remaining.** A retry that overtakes the commit of its first attempt can get a new epoch, and is then not recognized. For 60 s after a migration from format 1, a real second close is still answered "was open": that format stores nothing that tells it from a retry.
