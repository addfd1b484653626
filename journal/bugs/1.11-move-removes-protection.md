# 1.11: a trip's open removed an admitted flow's protection

**Found by** a model tester, on release 0.5.0.

**How it showed.** A trip did not fit on the only link of another flow's home relay. The leader moved both routes of that flow to its other
home, and refused the trip all the same. A crash of that home then cost 41 to 43 of 100 messages.

**Cause.** `find_moves` models the limiting link as an outage, and judged the move under that same outage. The home looked failed, so two
routes to the other home counted as complete.

**Fix.** A move is judged under the real outages too, with `assess_leg`: no leg may end with a worse state or survive fewer failures.

**Test.** `move_keeps_a_route_to_each_home_relay`.

**Cost.** None that was measured. The trips that such a move seemed to help were refused anyway.
