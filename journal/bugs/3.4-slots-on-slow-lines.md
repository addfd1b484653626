# 3.4: planned slots took milliseconds on a slow line

**Found by** a model tester, on release 0.5.0.

**How it showed.** For a full line of 4 Mbit/s, the plan chose 3 cells every 8 ms. Behind the line they were 2.5 ms apart, and two thirds were over 1 ms from their slot.

**Cause.** The plan lengthened periods to save cell headers, and nothing limited the time that a slot takes on its line.

**Fix.** A slot of several cells takes at most 1 ms. A period is not lengthened if that limit would cost capacity that the link needs.

**Test.** `further_cells_of_a_slot_leave_a_full_line_within_one_millisecond`.

**Cost.** Full lines have shorter periods, and spend a few percent more on headers. With `--min-period-us` or a low cap of the cell rate, a line carries less.

**The lab hid it.** Its token bucket passed 32 slots at once, and a loopback capture gave a slot one timestamp. The bucket now holds one cell and 125 µs of the line, and loopback captures get the same spacing.
A bucket of one cell alone would lose the kernel timer's latency on every cell. The tests are `netns_link_spaces_cells_at_the_line_rate` and `loopback_capture_spaces_cells_at_the_line_rate`.
A slot that exceeds the bucket now costs the lab its segmentation and a timer for each further cell.

**Written schedules.** `configure` refuses a slot whose last cell starts over 1 ms after its first (`written_schedule_gives_no_slot_over_one_millisecond_of_its_line`).
One that is already running gets only a warning, so that it cannot block a revocation. Splitting it automatically would raise the control share, and could break bookings. The README lists it under K20.
