# 23.60: the fuzz target `link_cells` could fail without a bug

- **Found by** the review of [the changed checks](../changed-checks-0.13.0.md).
- **Cause.** A second forwarder checked the relay's cells. It also acted on their statuses, which acknowledge the input's cells, and took a high index for a rollback. And after an acknowledgement of an unsent cell the relay restarts its link,
  as it must, and nobody gave it new keys. Both made every later cell count as rejected.
- **Fix.** A decoder without link state reads each cell, down to its link messages. A restarted link gets its session again. A cell may have another key only in the slot after that restart.
- **A second fault.** The test for the first case passed without the fix. The first cell lacked its status, because the queue that should write it wrote nothing, so inputs had to complete the link's set-up themselves.
  With the status, the fuzzer covers 2,271 edges in place of 1,697.
- **Tests.** `acknowledgement_of_an_unsent_cell_does_not_panic` and `timeline_with_a_high_cell_index_does_not_panic` fail with the old observer. The fuzzer found nothing in over a million inputs.
