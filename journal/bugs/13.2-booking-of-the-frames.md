# 13.2: the frames were booked wrongly

**Found by** a model tester, on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Of two opens that are each refused alone, the second was granted | A declined flow stayed booked until its abort, and a flow was admitted if it did not raise the maximum over all windows | A declined flow has no booking. A flow must fit in every window that it can delay | `declined_flow_neither_hides_the_need_of_another_nor_takes_its_room`, `flow_that_stays_above_the_limit_hides_no_need_of_a_later_one` |
| A repeated refused open got 84 of 100 trip flows refused | The same | The same | The first of those |
| A trip flow at 82% of the frames overflowed them | Outcome reports were not booked, nor any burst of replies | Reports with the flow's name, answers, receipts and acknowledgements each have a burst and a rate | `trip_books_a_report_with_its_name_for_each_destination`, `bounds_hold_among_admitted_flows` |
| A protected flow took twice its share | The provisional and the booked copy were both urgent | One copy takes the booking | `bounds_hold_with_a_spare_copy_of_each_delivery` |
| An open in the batch of `attach` skipped the test | The core learned of the endpoint in the next tick | The limits are brought up to date before each open | `open_in_the_batch_of_attach_is_tested_against_the_frames` |
| One `flow list` through another proxy limited the endpoint for good | The set of endpoints never shrank | An endpoint that has left counts only if it used flows there, and until it uses them elsewhere | `frames_do_not_limit_a_departed_endpoint_that_used_no_flow`, `frames_limit_a_departed_receiver_until_it_subscribes_elsewhere` |

**Cost.** Trips can book fifteen sixteenths of the frames instead of all, and replies take more of them. The generated grid of 400 relays keeps every relay's frames.

**Is the booking too high?** `outcome_reports_overflow_frames` passes by a refusal. Each of its trips is booked with 563 bytes, and each of four reports with 86. By the fields of `relay.proto` they take at least 530 and 70,
so the script's 3,920 trips a second need 3,175 bytes a millisecond, and the whole frame has 2,763. The refusal is right; the booking is at most 12% high.

**Remains.** See [X15](X15-frames-rise.md).
