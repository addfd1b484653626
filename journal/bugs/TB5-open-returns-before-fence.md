# TB5: an open returned before the previous sender was fenced

- **Found by** a model tester. Up to 13 later trips of the previous sender were delivered, and its successor's first 8 were not.
- **Cause.** When a home fell silent, the library asked the other to pass the claim on, and activated the session in the same step. The drain counted from the start of the open.
- **Fix.** The relay reports `ClaimForwarded` once the other home has acknowledged the claim, or has no path. The drain counts from the acknowledgement, which also lists the claims that outrank the reported ones.
- **Test.** `open_completes_only_after_the_fence_and_the_last_trip_at_a_home_that_falls_silent`. The tester's script passes 4 of 4 trials.
- **Cost.** An open at one of two homes takes one more round trip between them. Just after a home's crash it waits for the link state, and at most 2 s. Three tests that failed a home without any link state now supply it; `attach_waits_2_s_for_a_failed_home_whose_links_stay_in_service` covers their former case.

The same record had 11 failures at the start of two partitions. They were not owed: the event logs show the routes `a1>t1>b1` and `a2>t2>b2`, and both crossed each cut. The checker had counted a partition as one fault.
