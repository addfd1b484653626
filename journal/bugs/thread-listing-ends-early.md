# The lab's list of threads could omit some

- **Found by** one failure of `thread_description_names_each_thread` on a busy host: the calling thread itself was missing.
- **Cause**, by reading: Linux can end a listing of `/proc/PID/task` at a thread that exits, and other tests' threads do.
- **Fix:** list until two listings agree. The test is unchanged.
- **Cost:** one more listing in an error report.
