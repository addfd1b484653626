# 12.4: a line that reorders cells carries no flow

**Found by** a model tester, on release 0.12.0.

**How it showed.** Four cells of a slot took 1 to 1.2 ms each, within the declared 1 to 5 ms. 40% counted as lost and replayed, and the link was `high_loss`.

**Cause.** The replay rule accepted only increasing cell indices.

**Fix.** A cell that follows a gap waits until the gap is filled, or until the missing cell would exceed the link's latency limit. That is no later than the nominal start of the waiting records, so the bound does not change.
An index is still accepted once: it is a replay if it has been read, has been given up, or waits. No format changes.

| Option | Verdict |
|---|---|
| A replay window alone, with cells read as they arrive | Records span cells, and the bound's proof needs a path's records in order |
| Wait only on a link that has reordered before | The first overtaken cell would be lost, although it kept the declared latencies |
| **Always wait** | Chosen. Until a link has reordered, the retransmission is requested at once as before, so waiting does not delay it |

The clock filter gets each latest cell at its arrival, so a waiting cell hides no pause. The previous keys and the previous timeline stay until the cells that need them have been read.

**Wrong guess.** I first dropped the previous keys when a cell that had arrived under the current ones was read. That cell could have waited through the rekey, which then lost six cells.

**Tests.** `reordering.rs`, and the reordering lines of `no_age_is_understated_on_a_line_that_keeps_its_least_latency`.

**Cost.** After a lost cell, the next ones wait for up to the link's limit less its least latency. A link reserves 9 MB of address space for 1,024 cells, of which at most 64 cells are resident in advance.
