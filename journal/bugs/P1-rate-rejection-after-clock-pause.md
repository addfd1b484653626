# P1: rate rejections after a home relay's clock pause

**Found by** `check_rate_rejections`, in each run of the plan `clock-pauses` (16 and 37 messages with seeds 7103 and 7104).

**How it showed.** Within about 1 s of a pause of its only home, a sender had messages rejected for `peak_messages_per_second` that were within the contract by its own clock.

**Cause.** The ingress's policer did not fill while its clock stood still. The notice of the pause also lowers the sender's origins, by more than the pause, and twice if a ping was answered first.

**Fix.** The policer gets the tokens of each reported pause. An origin that a pause covers may conform at any time up to that much later, but not after the present.
The shaper gets only the part that a negative round trip proves, so a false pause adds no demand to any link. The policer leads it by at most one bound.

**Tests.** `clock_pause_of_the_ingress_rejects_no_message_within_the_rate`, which was the expected failure, `burst_after_a_proven_pause_is_neither_rejected_nor_postponed` and
`false_pauses_give_a_greedy_sender_no_more_than_its_booked_demand`.

**Cost.** 24 bytes for each flow at its ingress.

**Rejected.** Filling both buckets by the notice gives every flow a fresh burst after a false pause. Filling only the policer postpones nominal arrivals without limit.
Taking the pause from the client's pings lets a client exceed its contract.

**Still open.** A pause that no link has shown therefore fills nothing. `clock_pause_that_no_link_shows_rejects_no_message_within_the_rate` is the expected failure.

**Rerun.** With seed 7103, `clock-pauses` had no such rejection in 24 pauses. It failed `check_cell_rate`, on a busy host with stalls of up to 0.26 s.
Seed 7104 had none either. It failed `check_owed_delivery` for two messages, 3.6 s after a pause. Their receiver took only about 25 messages in that half second, on saturated cores, so I infer that it was starved.

**Why the rest has no fix.** Compare a conforming sender during a pause of `p` with a sender that, without any pause, advances the clock in its pings by `p` and sends its next burst at once.
Until a link shows the pause, the relay has the same inputs at the same local times in both runs. It must reject the second burst, so it rejects the first. Waiting for the next cell would help
only a relay with a live link, for at most a period, and would delay every rejection.

**With the [round-trip rule](9.1-jitter-taken-for-pauses.md)** the argument is unchanged, so I built no further fix. A ping's round trip could show the pause, but the client chooses its times.
