# N3: a gRPC receiver written for 0.5.0 got trips twice

**Found by** a model tester, before release. It is a regression of the fix for [1.9](1.9-overstated-age.md).

**How it showed.** With no fault, a receiver that used no library got about half of its trips twice on one stream.

**Cause.** The egress repeated a provisional delivery when the booked copy arrived. The manual of 0.5.0 says that the egress removes duplicates.

**Fix.** Only a session with a rank gets a repetition.

**Test.** `receiver_without_a_rank_gets_no_spare_copy_behind_a_gap` now compares all deliveries.

**Cost.** None. Such a receiver keeps the first copy's age, as in 0.5.0.
