# 23.42: the lab requested a host's circuits up to 7 s late

- **Found by** a storm on 400 hosts, which reported that one load host's initial flows were not open at the start time.
- **Cause.** The load driver keeps a 64th of its flows in progress, so that a run on one host opens them in file order. On separate hosts, the request times keep that order, but each host still had a window of its own flows.
  That was about nine for a control center, whose host has 340 flows due in a second. Each waited 0.1 to 0.25 s for one overloaded home.
- **Fix.** With request times, the window is 2,048 flows. The load is therefore offered as the scenario states it, and is no lighter.
- **Test.** `paced_initial_flows_wait_for_their_times_and_for_no_answer`.
