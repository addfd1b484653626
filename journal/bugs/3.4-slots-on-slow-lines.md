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

## Written schedules

**Failed attempt.** `configure` refused a slot whose last cell starts over 1 ms after its first. That refused schedules that 0.7.0 ran, and the shared script
`admitted_burst_overflows_link_queue` (16 cells of 1,400 bytes on 100 Mbit/s) failed its set-up. Splitting such a slot automatically would raise the control share, and could break bookings.

**Cause.** The schedule gave all cells of a slot one time, which no line can keep. The delay bound always charged their serialization.

**Fix.** `flatwire schedule` publishes `cell_spacing_ns`, and a cell is due that long after its predecessor in the slot. The refusal is gone. The audit's tolerance stays 1 ms around that time.
A capture point ahead of the line sees the cells closer together, so the audit takes the capture's median spacing, and never more than the published one.
Plans still keep a slot within 1 ms.

**Tests.** `each_cell_of_a_long_slot_is_due_at_its_time_on_the_line` passes a cell that is 990 µs late, and fails one that is 1,010 µs late and a line that is slower than declared.
`written_slot_may_take_over_one_millisecond_of_its_line` replaces the test of the refusal.

**Cost.** The audit of such a slot needs the line rate, which `schedule --csv` and the lab write.

**A redefinition, not a change on the wire.** Two reviewing models judged that measuring each cell against its own time narrows "within 1 ms of its slot".
The cells of a long slot leave as before. It was kept because P1 refers to the time that the published schedule gives each cell, and a shared script needs such a slot.
