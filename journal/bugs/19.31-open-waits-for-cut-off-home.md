# 19.31: an open waits 5 s at a home that has just lost its links

- **Found by** a model tester, with `open_waits_for_cut_off_home`. The client's other home had the leader.
- **Cause.** A relay tested for a partition only when a request arrived. It still answered pings, so the client waited for the relay's timeout.
- **Fix.** Each change of the link state repeats that test for the submitted puts and lists, and answers them as `pending`. The client repeats them at its other home.
- **Test.** `submitted_request_moves_to_the_other_home_once_its_own_is_cut_off`.
- **Cost.** None.
