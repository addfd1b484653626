# L3: a TCP reader with a small buffer was reset when it resumed

Found by a model tester who read the fix of 1.15.

- **Cause.** The reader had dropped a segment for lack of memory, and the kernel waited 3.2 s to retransmit into the open window.
  The gateway took that for a device that had stopped acknowledging, or raised `device_error` for late data.
- **Fix.** After a closed window, only an unanswered transmission starts the timeout, which is then 8 s.
- **Test.** `wait_after_backpressure_starts_with_the_next_transmission`.
- **Failed attempt.** With the usual timeout after that transmission, the case still failed in one run of two.
- **Cost.** A device that fails before it has acknowledged its backlog is reset only after 8 s.
