# `flatwire receive` confirmed a late write to a terminal

**Found.** By a model tester of the fix of 1.13: a trip with a bound of 150 ms was printed after 875 ms, and confirmed.

**Cause.** A terminal is writable with one free byte, so the write blocked. The deadline was checked only before `poll`.

**Fix.** A terminal is opened again as non-blocking. The deadline is checked after `poll` and after the write. A line whose write returns late, as on a hung disk, is `unconfirmed`.

**Test.** `receiver_exits_if_its_terminal_stalls_inside_a_line` in `crates/tools/flatwire/tests/receiver_output.rs`.

**Remaining.** A blocked write to a regular file, or to a terminal that the account may not open, still prints the line late.

## An exit with a healthy output (F5)

The same tester saw the command exit 2 after a stall, with lines above 4,096 bytes: the deadline passed between two writes of one line.
A started line is now finished while the output is writable, and is `unconfirmed` if that ends late. The unit test in `receive.rs` shows it.
