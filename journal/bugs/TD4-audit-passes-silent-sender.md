# TD4: the capture audit passed a silent sender, and excused too much catch-up

**Found by** a model tester on release 0.7.0; the last row by a model's review of the checks.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A two-way capture of a dead relay's link passed | The only direction in a file got the file's name | `schedule --csv` states each sender's address, and the audit uses it | `capture_of_only_the_opposite_direction_shows_a_silent_sender` |
| A silence in `A__B.pcap1` passed | Other extensions were skipped | Rotated and compressed captures are refused | `rotated_or_compressed_capture_is_refused` |
| After an outage, cells could be late for 1 s | The allowance assumed that every line is 95% full | It follows from the line rate and the first cell's lateness, up to the pacer's 250 ms | `catch_up_takes_no_longer_than_its_line_requires` |

Release 0.5.0 had no allowance, and so [failed healthy runs](4.8-lab-and-audit-verdicts.md). On a fast line, 50 ms of lateness now get 117 ms, which a pacer that is 70% busy needs.

**Without `sender_address`.** The audit now uses the two other sources that it can have: the `links.csv` of an inventory beside `schedule.csv`, and the file of the opposite direction, which must not hold
the same cells. The test is `inventory_or_the_opposite_file_shows_a_silent_sender`. An address of `links.csv` refuses no file, since translation may have changed it.
A model tester found that the first version ignored an address without a port (TQ5); the audit now shares the inventory's parser.

**Limit.** With a single file and no address anywhere, the input is byte for byte that of a correct capture of a link whose addresses are swapped, so no check can separate them. Refusing both would refuse
every one-way capture that follows the manual of 0.7.0. A direction bit in `cell_index` would change the link protocol, and would not help existing captures.
Release 0.9.0 refuses both after all, since a wrong pass costs more than one export of the schedule. The lab lists its senders in `captures/senders.csv`. The test is `single_direction_without_a_sender_address_is_refused`.

Another model tester then passed the capture of a different link (TH3). A source that contradicts the stated addresses is now refused; the first test covers that.
