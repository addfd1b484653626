# Q3: senders named the dead receiver of a restarted home

**Found by** a model tester, before release. It is a regression of the fix for [K2](K2-two-receivers.md).

**How it showed.** During a partition, the preferred receiver failed and its home restarted. The other receiver then missed 157 trips in a row.

**Cause.** An ingress kept the advertisement of the previous boot for up to 8 s, and the new boot had nothing to withdraw.

**Fix.** An ingress removes a relay's advertisements when it learns of its restart.

**Test.** `restart_of_a_home_removes_its_advertisements`.

**Cost.** None.
