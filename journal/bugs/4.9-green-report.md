# 4.9: the report opened in green although trips were corrupted or rejected

Found by a model tester, in a browser, after `lab simulate` with truncation planted, with a peak rate of 1, and with one long deadline.

The first sentence counted only conforming trips that were late or absent. A corrupted delivery counted as arrived, and a trip outside its
contract did not count at all. The plot and the table showed the largest granted bound.

A corrupted message is now a miss. The sentence also counts failed trips outside their contract, and duplicated, reordered or misdirected
messages. With several bounds, the plot shows the shortest and the table the largest ratio of latency to bound. It costs nothing.

Tests: `corrupted_and_nonconforming_messages_are_counted`, `corrupted_or_rejected_trips_open_the_report`,
`longest_of_several_bounds_is_not_shown_as_the_bound`.
