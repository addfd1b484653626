# C10: a GOOSE control block does not get its share

A model tester reported that the shares of GW3 do not hold. Its script was lost, so both cases below come from reading the scheduler again, and run in virtual time.

**Fixed: a storm took the others' shares.** A control block above its share could use a quarter of the burst, which exceeds one share if there are over four.
With five publishers and one storm, another's seventh new state of eight was rejected. Excess frames now use one share, and at most a quarter.
`storm_leaves_every_other_control_block_its_whole_share` failed before. Cost: with over four control blocks, one of them can borrow less of the burst; its rate is unchanged.

**Open: more control blocks than the configuration shows.** The default burst is 8 for each group or publisher, and each control block is promised 4.
`control_blocks_that_the_file_does_not_count_keep_their_simultaneous_states` is the expected failure. No fix was kept:

| Option | Why not |
|---|---|
| A larger default | Any fixed burst fails at some count, and every existing gateway circuit would become outdated |
| Enlarge the flow when a control block appears | A standing circuit changes only with a signed version, and the switch of an online flow loses frames |
| Queue new states until the bucket refills | Tried in the scheduler's test harness, with one simultaneous new state of 8 to 16 control blocks and repeats after 4, 8 and 32 ms. On a 5 ms route at most 11 arrive in time, with or without the queue, because a repeat already retries a rejected state. On a 20 ms route it is 10 against 8, the tenth exactly at its bound. It only moves the limit, and takes the tokens of later states |

**No fix covers every count.** A flow is admitted for a burst `b` and a rate `r` before any frame is seen, so at most `b + r × bound` frames that arrive together can be delivered in time.
The configuration names addresses, and one address can carry any number of control blocks. Only the operator knows that number, and `burst_messages` states it.
